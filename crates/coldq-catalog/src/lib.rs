//! Immutable dataset versions of Parquet tables.
//!
//! A version record names the manifests of every table. A manifest holds the statistics and byte ranges of a run of
//! files and of their row groups, so that a query is planned, and its first data byte requested, without a footer.

mod add_tables;
mod bounds;
mod column_types;
mod conditional_create;
mod conversion;
mod deadline;
mod encoding;
mod error;
mod expiration;
mod footer;
mod footer_repair;
mod format_1;
mod garbage;
mod hints;
mod hive;
mod index_stage;
mod layout;
mod listing;
mod manifest;
mod ranges;
mod schema_merge;
mod snapshot;
mod snapshot_schema;
mod statistics;
mod substituted_types;
mod table;
mod table_builder;
mod table_files;
mod table_formats;
mod url_tables;
mod value_traits;
mod version;
mod write_record;
mod writer_defects;
mod written_paths;

pub use add_tables::{AddedTable, AddedTables, TableSource, add_tables, remove_tables};
pub use bounds::{RawBounds, decode_bounds};
pub use conditional_create::create_object;
pub use conversion::convert_to_table_type;
pub use deadline::Deadline;
pub use encoding::{decode_arrays, encode_arrays};
pub use error::{CatalogError, Result, SchemaConflict};
pub use footer::{ChunkLocation, FileIndex, read_footer};
pub use hive::NULL_DIRECTORY_VALUE;
pub use index_stage::{PinnedObject, create_index_schema, index_object, plan_object_stage, run_index_task};
pub use layout::{FileColumn, FileLayout};
pub use manifest::{DataFile, Granularity, ManifestContents, ManifestRecord, locate_file};
pub use ranges::{FetchedRanges, ObjectReader, RangePolicy, clip_ranges, merge_ranges};
pub use schema_merge::SchemaOptions;
pub use snapshot::{ResolveSnapshot, Snapshot, SnapshotFile, SnapshotRecord, SnapshotRequest, SnapshotSelection};
pub use snapshot_schema::{FieldType, SnapshotField};
pub use statistics::{ColumnStatistics, Containers, describe_row_groups};
pub use substituted_types::{SubstitutedType, format_uuid};
pub use table::{TableColumn, TableRecord};
pub use table_builder::{IndexedFile, index_objects};
pub use table_files::TableFiles;
pub use table_formats::{TableFormat, TableLog, find_enclosing_logs};
pub use url_tables::{FileFooter, index_urls, map_footers};
pub use value_traits::has_nanoseconds;
pub use version::{Catalog, DatasetVersion};
pub use write_record::{TableOrder, WriteRecord};
