//! Resolves snapshots of Delta Lake and Iceberg tables.
