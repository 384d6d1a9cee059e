//! Immutable dataset versions of Parquet tables.
//!
//! A version record names the manifests of every table. A manifest holds the statistics and byte ranges of a run of
//! files and of their row groups, so that a query is planned, and its first data byte requested, without a footer.

mod columns;
mod deadline;
mod encoding;
mod error;
mod footers;
mod listing;
mod manifests;
mod tables;
mod upgrade;
mod versions;
mod views;

pub use columns::conversion::convert_to_table_type;
pub use columns::hive::{NULL_DIRECTORY_VALUE, infer_partitions};
pub use columns::nested_constants::NestedConstant;
pub use columns::schema_merge::SchemaOptions;
pub use columns::substituted_types::ColumnSubstitution;
pub use deadline::Deadline;
pub use encoding::{decode_arrays, encode_arrays};
pub use error::{CatalogError, Result, SchemaConflict, format_day_hint};
pub use footers::bounds::{RawBounds, decode_bounds};
pub use footers::footer::{ChunkLocation, FileIndex, is_dictionary_encoding, read_footer};
pub use footers::index_stage::{PinnedObject, create_index_schema, index_object, plan_object_stage, run_index_task};
pub use footers::layout::{FileColumn, FileLayout};
pub use footers::ranges::{FetchedRanges, ObjectReader, RangePolicy, clip_ranges, merge_ranges};
pub use footers::url_tables::{FileFooter, index_urls, map_footers};
pub use footers::value_traits::has_nanoseconds;
pub use listing::export_listing::EXPORT_MARKER_STEM;
pub use listing::objects::list_matching_objects;
pub use listing::snapshot::{
    ResolveSnapshot, Snapshot, SnapshotFile, SnapshotRecord, SnapshotRequest, SnapshotSelection,
};
pub use listing::snapshot_schema::{FieldType, SnapshotField};
pub use listing::table_formats::{TableFormat, TableLog, find_enclosing_logs, is_iceberg_metadata, starts_with_uuid};
pub use manifests::manifest::{DataFile, Granularity, ManifestContents, ManifestRecord, locate_file};
pub use manifests::statistics::{ColumnStatistics, Containers, describe_row_groups};
pub use tables::add_tables::{AddedTables, TableSelection, add_tables, remove_tables};
pub use tables::deleted_rows::{MAX_BITMAP_BYTES, SelectedRows};
pub use tables::position_gaps::PositionGaps;
pub use tables::state::{MissingFiles, Part, PartSelection, RefreshChoices, TableOrder, TableState};
pub use tables::table::{TableColumn, TableRecord, TableSettings};
pub use tables::table_builder::{IndexedFile, index_objects};
pub use tables::table_changes::{Promotion, TableChange};
pub use tables::table_deletion::PlannedDeletion;
pub use tables::table_files::TableFiles;
pub use tables::table_refresh::{AddedTable, TableSource};
pub use tables::write_record::WriteRecord;
pub use versions::private_version::{PrivateVersion, ReadSet};
pub use versions::read_log::ReadLog;
pub use versions::reservations::Reservations;
pub use versions::restore::Restoration;
pub use versions::version::{Catalog, DatasetVersion};
pub use views::{
    ComputedPartitions, InputFiles, Materialization, NULL_VALUE, PartitionRange, PartitionStates, StoredPartitions,
    VALUE_RANGE, ViewContext, read_partition_values,
};
