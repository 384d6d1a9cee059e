//! Finds the output of a producer's compaction whose input is not deleted yet.
//!
//! The table has such rows twice until a refresh sees the deletion. A copy of both would have them twice for good.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use arrow::array::{Array, ArrayRef, DynComparator, make_comparator};
use arrow::compute::SortOptions;
use coldq_catalog::{DataFile, TableColumn, TableFiles};
use datafusion::error::Result;
use itertools::Itertools;

/// Older files that repeat other files' rows are taken for intended.
pub(super) const MAX_COMPACTION_AGE: Duration = Duration::from_hours(24);
pub(super) const MAX_COMPARED_COLUMN_COUNT: usize = 64;
const MAX_OUTPUT_FILE_COUNT: usize = 32;

/// Two sets of files with the same row count and bounds.
pub(super) struct Compaction {
    pub output_keys: HashSet<String>,
    pub input_keys: HashSet<String>,
}

/// The minimums or the maximums of one column, for each file.
struct Bounds {
    values: ArrayRef,
    /// The outermost bound is the least.
    compare: DynComparator,
    is_partition: bool,
}

impl Bounds {
    /// Returns the file with the outermost bound, unless that is unknown.
    fn find_outermost(&self, indices: &[usize]) -> Option<usize> {
        indices
            .iter()
            .copied()
            .min_by(|&left, &right| (self.compare)(left, right))
            .filter(|&index| self.values.is_valid(index))
    }
}

pub(super) struct CompactionFinder<'a> {
    table: &'a TableFiles<'a>,
    files: Vec<&'a DataFile>,
    /// Lacks the files with inserted rows, which may repeat any others.
    indices_by_key: HashMap<&'a String, usize>,
    bounds: Vec<Bounds>,
}

impl<'a> CompactionFinder<'a> {
    /// `files` has the statistics of the first `columns`.
    pub fn new(files: &'a TableFiles<'a>, columns: &[TableColumn]) -> Result<Self> {
        let mut bounds = Vec::new();
        for (statistics, column) in std::iter::zip(&files.statistics.columns, columns) {
            // The maximum of a float is NaN unless the file's writer counts those.
            let maximums = (!column.data_type.is_floating()).then_some((&statistics.maximums, true));
            for (values, descending) in [(&statistics.minimums, false)].into_iter().chain(maximums) {
                if values.null_count() < values.len() {
                    let compare = make_comparator(values, values, SortOptions { descending, nulls_first: true })?;
                    bounds.push(Bounds { values: values.clone(), compare, is_partition: column.is_partition });
                }
            }
        }
        let is_comparable = |file: &DataFile| {
            file.row_count > 0 && !files.find_write(file).is_some_and(|write| write.has_inserted_rows)
        };
        let indices = files.iterate_files().zip(0..).filter(|(file, _)| is_comparable(file));
        let indices_by_key = indices.map(|(file, index)| (&file.key, index)).collect();
        Ok(Self { table: files, files: files.iterate_files().collect(), indices_by_key, bounds })
    }

    /// `ages` has the age of each of the user's files in `unit`, by key.
    pub fn find_compaction(&self, unit: &[DataFile], ages: &HashMap<String, Duration>) -> Option<Compaction> {
        let indices = unit.iter().filter_map(|file| self.indices_by_key.get(&file.key).copied()).collect_vec();
        let get_age = |&index: &usize| ages.get(&self.files[index].key).filter(|&&age| age < MAX_COMPACTION_AGE);
        let recent_indices = indices.iter().copied().filter(|index| get_age(index).is_some());
        let newest_indices = recent_indices.sorted_by_key(get_age).take(MAX_OUTPUT_FILE_COUNT).collect_vec();
        let newest_groups = (2..=newest_indices.len()).map(|count| &newest_indices[..count]);
        newest_indices.chunks(1).chain(newest_groups).find_map(|outputs| self.match_inputs(outputs, &indices))
    }

    /// Takes the files of `candidates` within the bounds of `outputs` for their inputs.
    fn match_inputs(&self, outputs: &[usize], candidates: &[usize]) -> Option<Compaction> {
        let limits =
            self.bounds.iter().filter_map(|bounds| Some((bounds, bounds.find_outermost(outputs)?))).collect_vec();
        let is_within = |index: usize| {
            limits.iter().all(|(bounds, limit)| bounds.values.is_null(index) || (bounds.compare)(index, *limit).is_ge())
        };
        let inputs =
            candidates.iter().copied().filter(|index| !outputs.contains(index) && is_within(*index)).collect_vec();
        let count_rows = |indices: &[usize]| indices.iter().map(|&index| self.files[index].row_count).sum::<u64>();
        let reaches_limit = |(bounds, limit): &(&Bounds, usize)| {
            bounds.find_outermost(&inputs).is_none_or(|index| (bounds.compare)(index, *limit).is_eq())
        };
        let has_evidence = limits.iter().any(|(bounds, _)| !bounds.is_partition);
        // A copy stands for any number of originals.
        let is_merged = inputs.len() > outputs.len()
            || inputs.iter().any(|&index| self.table.find_write(self.files[index]).is_some());
        let list_keys = |indices: &[usize]| indices.iter().map(|&index| self.files[index].key.clone()).collect();
        (has_evidence && is_merged && count_rows(&inputs) == count_rows(outputs) && limits.iter().all(reaches_limit))
            .then(|| Compaction { output_keys: list_keys(outputs), input_keys: list_keys(&inputs) })
    }
}
