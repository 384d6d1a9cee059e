//! Finds the columns in which a file that format 2 wrote may have other values than today's reading of its inputs.
//!
//! That format recorded only the keys and ETags of a copy's originals. But version records are never deleted, and they
//! have the layouts of all files and the columns with which each copy was made. So no rule needs an original.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{Array, make_comparator};
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use bytes::Bytes;
use coldq_encoding::list_leaf_types;
use futures::StreamExt;
use itertools::Itertools;
use parquet::basic::Type as PhysicalType;

use super::decoding::is_uuid_or_enum;
use super::misindexed_tables::URL_CAUSE;
use super::writes::LegacyWrite;
use super::{Origin, Refusals};
use crate::columns::hive::{find_directory_value, infer_partitions};
use crate::columns::substituted_types::{has_substituted_leaf, is_uuid, list_stored_leaves};
use crate::tables::table_builder::{decode_layouts, remove_hint};
use crate::versions::version::CONCURRENT_VERSION_COUNT;
use crate::{Catalog, CatalogError, ColumnStatistics, FileLayout, ManifestRecord, Result, TableColumn, TableRecord};

pub(super) const UUID_CAUSE: &str = "it wrote UUIDs or enums without their type";
const NESTED_CAUSE: &str = "it copied a nested INT96, UUID or enum, or fields whose names differ only in case";
const TYPE_CAUSE: &str = "it copied the column under another declared type";
const NAME_CAUSE: &str = "it copied columns whose names differ only in the case of letters outside ASCII";
const DIRECTORY_CAUSE: &str = "its copy may lack the values of the originals' directories";

/// What the versions of formats 1 and 2 recorded of one table.
#[derive(Default)]
pub(super) struct Format2History {
    layouts: Vec<FileLayout>,
    /// The distinct definitions that the columns had in the steps of `table optimize`.
    copied_columns: Vec<TableColumn>,
    /// See [`Origin::url_columns`].
    url_columns: BTreeSet<String>,
    /// The manifests before each run of steps, which have its originals, each with its record.
    pub input_manifests: HashMap<ManifestRecord, Arc<TableRecord>>,
}

/// Returns false if `record` alone shows that the history is not needed. A refresh by format 3 restored the types of flat
/// columns, and their values unless they were rounded or NULL.
pub(super) fn may_have_misread_columns(record: &TableRecord, origin: &Origin) -> Result<bool> {
    if record.snapshot.is_some() || record.is_created() || origin.listing_format == 1 {
        return Ok(false);
    }
    let is_suspect =
        |column: &TableColumn| column.is_declared || column.data_type.is_nested() || column.data_type.is_binary();
    let partitions =
        record.describe_manifests(&record.columns.iter().positions(|column| column.is_partition).collect_vec())?;
    Ok(origin.listing_format == 2
        || record.columns.iter().any(is_suspect)
        || iterate_renamed_columns(record).next().is_some()
        || partitions.columns.iter().any(may_have_nulls))
}

/// Format 2 wrote the second of the columns `Δ` and `δ` as `δ_1`, so a copy has only NULLs in it.
fn iterate_renamed_columns(record: &TableRecord) -> impl Iterator<Item = &str> {
    let mut names = HashSet::new();
    record.columns.iter().map(|column| column.name.as_str()).filter(move |name| !names.insert(name.to_lowercase()))
}

fn may_have_nulls(statistics: &ColumnStatistics) -> bool {
    statistics.null_counts.iter().any(|count| count != Some(0))
}

/// With the fields `b` and `B`, format 2 gave both the value of a file's only one.
fn has_fields_differing_in_case(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(field) | DataType::Map(field, _) => has_fields_differing_in_case(field.data_type()),
        DataType::Struct(fields) => {
            !fields.iter().map(|field| field.name().to_ascii_lowercase()).all_unique()
                || fields.iter().any(|field| has_fields_differing_in_case(field.data_type()))
        }
        _ => false,
    }
}

impl Catalog {
    /// Returns the history that led to `record`. Ignores the versions after `last_number`, in which the table may have
    /// been changed, and those after a removal that `table restore` has undone.
    pub(super) async fn read_format_2_history(
        &self,
        (table_name, record): (&str, &TableRecord),
        last_number: u64,
    ) -> Result<Format2History> {
        let (mut history, mut layouts) = (Format2History::default(), BTreeSet::new());
        let mut previous: Option<Arc<TableRecord>> = None;
        let (mut follows_step, mut has_reached_record) = (false, false);
        let versions = futures::stream::iter(1..=last_number).map(|number| self.load_numbered_version(number));
        let mut versions = versions.buffered(CONCURRENT_VERSION_COUNT);
        while let Some(version) = versions.next().await {
            let table = match version {
                Ok(version) if version.format <= 2 => version.find_table(table_name).cloned(),
                Ok(_) | Err(CatalogError::VersionNotFound(_)) => break,
                Err(error) => return Err(error),
            };
            match (&previous, &table) {
                (_, None) if has_reached_record => break,
                (_, None) => (history, layouts) = Default::default(),
                (Some(previous), Some(table)) if may_be_optimization(previous, table) => {
                    history.add_copy(&decode_layouts(&previous.layouts)?, table);
                    if !std::mem::replace(&mut follows_step, true) {
                        let records = std::iter::repeat(Arc::clone(previous));
                        history.input_manifests.extend(previous.manifests.iter().cloned().zip(records));
                    }
                }
                _ => follows_step &= previous == table,
            }
            layouts.extend(table.iter().flat_map(|table| table.layouts.clone()));
            has_reached_record |= table.as_ref().is_some_and(|table| have_same_files(table, record));
            previous = table;
        }
        Ok(Format2History { layouts: decode_layouts(&Vec::from_iter(layouts))?, ..history })
    }
}

fn have_same_files(left: &TableRecord, right: &TableRecord) -> bool {
    let [left, right] = [left, right].map(|table| table.manifests.iter().map(|manifest| &manifest.storage));
    left.eq(right)
}

fn may_be_optimization(previous: &TableRecord, table: &TableRecord) -> bool {
    previous.get_row_count() == table.get_row_count()
        && previous.manifests != table.manifests
        && previous.columns.iter().map(remove_hint).eq(table.columns.iter().map(remove_hint))
}

impl Format2History {
    fn add_copy(&mut self, input_layouts: &[FileLayout], table: &TableRecord) {
        // Declaring the integer type that all inputs have changed no value. Every column of format 1 was declared so.
        let columns = table.columns.iter().map(remove_hint).update(|column| {
            let mut inputs =
                input_layouts.iter().filter_map(|layout| Some(&layout.columns[layout.find_column(&column.name)?]));
            let is_exact = column.data_type.is_integer() && inputs.all(|input| input.stored_type == column.data_type);
            column.is_declared &= column.is_partition || !is_exact;
        });
        let new_columns = columns.filter(|column| !self.copied_columns.contains(column)).collect_vec();
        self.copied_columns.extend(new_columns);
        self.url_columns.extend(table.upgrade.origin.iter().flat_map(|origin| origin.url_columns.clone()));
    }

    /// Returns false if no rule can find a column, whatever the table's writes are.
    pub fn has_evidence(&self) -> bool {
        let mut leaves = self.layouts.iter().flat_map(|layout| layout.schema.columns());
        !self.copied_columns.is_empty() || leaves.any(is_uuid_or_enum)
    }

    /// Returns the layouts that [`super::UpgradeState::original_layouts`] lacks. A refresh by format 3 stored them.
    pub fn list_original_layouts(&self, origin: &Origin, writes: &[LegacyWrite]) -> Vec<Bytes> {
        let is_needed = origin.listing_format == 2 && writes.iter().any(LegacyWrite::has_format_2_copy);
        let layouts = self.layouts.iter().filter(|layout| is_needed && has_substituted_leaf(layout));
        layouts.flat_map(FileLayout::encode).collect()
    }

    pub fn has_uuids(&self, column: &TableColumn) -> bool {
        list_stored_leaves(column, &self.layouts).iter().flatten().any(is_uuid)
    }

    pub fn find_misread_columns(&self, table: &TableRecord, write: &LegacyWrite) -> Result<Refusals> {
        let mut causes = Vec::new();
        for column in &table.columns {
            let leaves = list_stored_leaves(column, &self.layouts);
            let has_untyped_leaf = std::iter::zip(list_leaf_types(&column.data_type), &leaves)
                .any(|(leaf_type, leaves)| leaf_type.is_binary() && leaves.iter().any(is_uuid_or_enum));
            causes.extend(has_untyped_leaf.then_some((column.name.as_str(), UUID_CAUSE)));
        }
        if write.has_format_2_copy() {
            causes.extend(table.columns.iter().filter_map(|column| Some((&*column.name, self.find_cause(column)?))));
            causes.extend(iterate_renamed_columns(table).map(|name| (name, NAME_CAUSE)));
            for partition in infer_partitions(write.record.replaced_files.keys().map(String::as_str)) {
                let is_confirmed = self.has_directory_values(table, write, partition.name)?;
                causes.extend((!is_confirmed).then_some((partition.name, DIRECTORY_CAUSE)));
            }
        }
        Ok(causes.into_iter().map(|(name, cause)| (name.to_ascii_lowercase(), cause.to_owned())).collect())
    }

    /// Returns why every copy of format 2 may be wrong in `column`.
    fn find_cause(&self, column: &TableColumn) -> Option<&'static str> {
        let mut leaves = list_stored_leaves(column, &self.layouts).into_iter().flatten();
        let mut file_columns =
            self.layouts.iter().filter_map(|layout| Some(&layout.columns[layout.find_column(&column.name)?]));
        if column.data_type.is_nested()
            && (leaves.any(|leaf| leaf.physical_type() == PhysicalType::INT96 || is_uuid_or_enum(&leaf))
                || file_columns.any(|stored| has_fields_differing_in_case(&stored.stored_type)))
        {
            Some(NESTED_CAUSE)
        } else if self.list_definitions(&column.name).any(|old| old.is_declared && old.data_type != column.data_type) {
            Some(TYPE_CAUSE)
        } else {
            self.url_columns.contains(&column.name.to_ascii_lowercase()).then_some(URL_CAUSE)
        }
    }

    fn list_definitions(&self, name: &str) -> impl Iterator<Item = &TableColumn> {
        self.copied_columns.iter().filter(move |column| column.name.eq_ignore_ascii_case(name))
    }

    /// Returns true if the bounds of `copy` include each value of its originals' directories `name`, and none of its
    /// NULLs can stand for such a value.
    fn has_directory_values(&self, table: &TableRecord, copy: &LegacyWrite, name: &str) -> Result<bool> {
        let mut columns =
            copy.directory_statistics.iter().map(|(index, statistics)| (&table.columns[*index], statistics));
        let Some((column, statistics)) = columns.find(|(column, _)| column.name.eq_ignore_ascii_case(name)) else {
            return Ok(false);
        };
        let statistics @ ColumnStatistics { minimums, maximums, .. } = &statistics.columns[0];
        let column = TableColumn { is_partition: true, ..column.clone() };
        for key in copy.record.replaced_files.keys().unique_by(|key| find_directory_value(key, name)) {
            let Ok(value) = column.parse_constant(key) else { return Ok(false) };
            let compare_bound =
                |bounds| make_comparator(bounds, &value, SortOptions::default()).map(|compare| compare(0, 0));
            // An unknown bound sorts first, so an unknown maximum confirms nothing.
            if value.logical_null_count() == 0 && (compare_bound(minimums)?.is_gt() || compare_bound(maximums)?.is_lt())
            {
                return Ok(false);
            }
        }
        Ok(!may_have_nulls(statistics) || self.list_definitions(name).all(|old| old.is_partition))
    }
}
