//! Immutable dataset versions of Parquet tables.
//!
//! A version record names the manifests of every table. A manifest holds the statistics and byte ranges of a run of
//! files and of their row groups, so that a query is planned, and its first data byte requested, without a footer.

mod add_tables;
mod bounds;
mod column_types;
mod encoding;
mod error;
mod footer;
mod footer_repair;
mod hints;
mod hive;
mod index_stage;
mod layout;
mod listing;
mod manifest;
mod ranges;
mod schema_merge;
mod statistics;
mod table;
mod table_builder;
mod version;

pub use add_tables::{AddedTable, AddedTables, TableSource, add_tables, index_url, remove_tables};
pub use bounds::{RawBounds, decode_bounds};
pub use column_types::convert_to_table_type;
pub use error::{CatalogError, Result};
pub use footer::{ChunkLocation, FileIndex, read_footer, read_footer_with_metadata};
pub use hive::parse_partition_value;
pub use index_stage::{create_index_schema, run_index_task};
pub use layout::{FileColumn, FileLayout};
pub use manifest::{DataFile, Granularity, ManifestContents, ManifestRecord};
pub use ranges::{FetchedRanges, RangePolicy, fetch_ranges, merge_ranges};
pub use statistics::{ColumnStatistics, Containers, describe_row_groups};
pub use table::{TableColumn, TableRecord};
pub use table_builder::index_objects;
pub use version::{Catalog, DatasetVersion};
