//! Finds the output of a producer's compaction whose input is not deleted yet.
//!
//! The table has such rows twice until a refresh sees the deletion. A copy of both would have them twice for good.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use arrow::array::{Array, ArrayRef, DynComparator, make_comparator};
use arrow::compute::SortOptions;
use coldq_catalog::{DataFile, TableColumn, TableFiles, TableRecord};
use datafusion::error::Result;
use itertools::Itertools;

use super::optimize_overlaps::{FILE_START, create_column_aliases};

/// Older files that repeat other files' rows are taken for intended.
pub(super) const MAX_COMPACTION_AGE: Duration = Duration::from_hours(24);
pub(super) const MAX_COMPARED_COLUMN_COUNT: usize = 64;
const MAX_OUTPUT_FILE_COUNT: usize = 32;

/// Two sets of files, of which the inputs may have all rows of the outputs.
pub(super) struct Compaction {
    pub output_keys: HashSet<String>,
    pub input_keys: HashSet<String>,
}

/// Returns a query for the rows of each file of the table `inputs` that has no row more often than `outputs` has it.
pub(super) fn create_contained_files_query(outputs: &TableRecord) -> String {
    let aliases = create_column_aliases(outputs).join(", ");
    format!(
        "SELECT * FROM inputs AS inputs({aliases}) WHERE {FILE_START} NOT IN (
            SELECT file_start FROM (
                SELECT *, count(*) AS row_count FROM (
                    SELECT *, {FILE_START} AS file_start FROM inputs AS inputs({aliases})
                    UNION ALL SELECT *, -1 FROM outputs
                ) GROUP BY ALL
            ) QUALIFY row_count > max(if(file_start = -1, row_count, 0)) OVER (PARTITION BY {aliases})
        )"
    )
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
    /// Lacks the files that have only inserted rows, which may repeat any others.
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
            file.row_count > 0 && !files.find_write(file).is_some_and(|write| write.replaced_files.is_empty())
        };
        let indices = files.iterate_files().zip(0..).filter(|(file, _)| is_comparable(file));
        let indices_by_key = indices.map(|(file, index)| (&file.key, index)).collect();
        Ok(Self { table: files, files: files.iterate_files().collect(), indices_by_key, bounds })
    }

    /// `ages` has the age of each of the user's files in `unit`, by key. `originals` are those of its copies.
    pub fn find_compaction(
        &self,
        unit: &[DataFile],
        originals: &[DataFile],
        ages: &HashMap<String, Duration>,
    ) -> Option<Compaction> {
        let indices = unit.iter().filter_map(|file| self.indices_by_key.get(&file.key).copied()).collect_vec();
        let get_age = |&index: &usize| ages.get(&self.files[index].key).filter(|&&age| age < MAX_COMPACTION_AGE);
        let recent_indices = indices.iter().copied().filter(|index| get_age(index).is_some());
        let newest_indices = recent_indices.sorted_by_key(get_age).take(MAX_OUTPUT_FILE_COUNT).collect_vec();
        let newest_groups = (2..=newest_indices.len()).map(|count| &newest_indices[..count]);
        let groups = newest_indices.chunks(1).chain(newest_groups);
        // Unrelated files may have arrived after the outputs.
        let mut earlier_groups = (2..newest_indices.len()).flat_map(|count| newest_indices[1..].windows(count));
        let has_inserted_rows =
            |index: usize| self.table.find_write(self.files[index]).is_some_and(|write| write.has_inserted_rows);
        let exact_candidates = indices.iter().copied().filter(|&index| !has_inserted_rows(index)).collect_vec();
        (groups.clone().find_map(|outputs| self.match_inputs(outputs, &exact_candidates)))
            .or_else(|| groups.clone().find_map(|outputs| self.match_consecutive_inputs(outputs, &indices, originals)))
            .or_else(|| earlier_groups.find_map(|outputs| self.match_inputs(outputs, &exact_candidates)))
    }

    /// Returns each known bound of `outputs`, with the file that has it.
    fn find_limits(&self, outputs: &[usize]) -> Vec<(&Bounds, usize)> {
        self.bounds.iter().filter_map(|bounds| Some((bounds, bounds.find_outermost(outputs)?))).collect()
    }

    fn count_rows(&self, indices: &[usize]) -> u64 {
        indices.iter().map(|&index| self.files[index].row_count).sum()
    }

    fn create_compaction(&self, outputs: &[usize], inputs: &[usize]) -> Compaction {
        let list_keys = |indices: &[usize]| indices.iter().map(|&index| self.files[index].key.clone()).collect();
        Compaction { output_keys: list_keys(outputs), input_keys: list_keys(inputs) }
    }

    /// Takes the copies among `candidates`, and the other files within the bounds of `outputs`, for a superset of their
    /// inputs. Of those files and the `originals` of the copies, some with consecutive keys must have the row count of
    /// `outputs`: among many files, an arbitrary subset nearly always has it.
    fn match_consecutive_inputs(
        &self,
        outputs: &[usize],
        candidates: &[usize],
        originals: &[DataFile],
    ) -> Option<Compaction> {
        let limits = self.find_limits(outputs);
        let is_copy = |index: usize| self.table.find_write(self.files[index]).is_some();
        let is_input = |index: &usize| !outputs.contains(index) && (is_copy(*index) || is_within(&limits, *index));
        let inputs = candidates.iter().copied().filter(is_input).collect_vec();
        let covers_limit = |(bounds, limit): &(&Bounds, usize)| {
            bounds.find_outermost(&inputs).is_none_or(|index| (bounds.compare)(index, *limit).is_le())
        };
        if !has_evidence(&limits) || !limits.iter().all(covers_limit) {
            return None;
        }
        let files = inputs.iter().filter(|&&index| !is_copy(index)).map(|&index| self.files[index]).chain(originals);
        let row_counts = files.sorted_by_key(|file| &file.key).map(|file| file.row_count).collect_vec();
        has_run_with_sum(&row_counts, self.count_rows(outputs), outputs.len() + 1)
            .then(|| self.create_compaction(outputs, &inputs))
    }

    /// Takes the files of `candidates` within the bounds of `outputs` for their inputs.
    fn match_inputs(&self, outputs: &[usize], candidates: &[usize]) -> Option<Compaction> {
        let limits = self.find_limits(outputs);
        let is_input = |index: &usize| !outputs.contains(index) && is_within(&limits, *index);
        let inputs = candidates.iter().copied().filter(is_input).collect_vec();
        let reaches_limit = |(bounds, limit): &(&Bounds, usize)| {
            bounds.find_outermost(&inputs).is_none_or(|index| (bounds.compare)(index, *limit).is_eq())
        };
        // A copy stands for any number of originals.
        let is_merged = inputs.len() > outputs.len()
            || inputs.iter().any(|&index| self.table.find_write(self.files[index]).is_some());
        let has_row_count = self.count_rows(&inputs) == self.count_rows(outputs);
        (has_evidence(&limits) && is_merged && has_row_count && limits.iter().all(reaches_limit))
            .then(|| self.create_compaction(outputs, &inputs))
    }
}

fn is_within(limits: &[(&Bounds, usize)], index: usize) -> bool {
    limits.iter().all(|(bounds, limit)| bounds.values.is_null(index) || (bounds.compare)(index, *limit).is_ge())
}

fn has_evidence(limits: &[(&Bounds, usize)]) -> bool {
    limits.iter().any(|(bounds, _)| !bounds.is_partition)
}

/// Returns true if `min_length` or more consecutive `values` add up to `expected_sum`.
fn has_run_with_sum(values: &[u64], expected_sum: u64, min_length: usize) -> bool {
    let (mut start, mut sum) = (0, 0);
    values.iter().enumerate().any(|(end, value)| {
        sum += value;
        while sum > expected_sum {
            sum -= values[start];
            start += 1;
        }
        sum == expected_sum && end + 1 - start >= min_length
    })
}
