//! The state of a table, and the commands that change it.

pub(crate) mod add_tables;
mod compared_statistics;
pub(crate) mod deleted_rows;
pub(crate) mod position_gaps;
pub(crate) mod restored_files;
pub(crate) mod state;
mod state_storage;
pub(crate) mod table;
pub(crate) mod table_builder;
pub(crate) mod table_changes;
pub(crate) mod table_deletion;
pub(crate) mod table_files;
pub(crate) mod table_refresh;
pub(crate) mod write_record;
