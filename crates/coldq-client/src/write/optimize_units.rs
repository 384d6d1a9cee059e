//! Divides a table's files into the units that `table optimize` sorts independently.
//!
//! Invariant: rows with equal values of the first partition column, or with equal UTC dates of a timestamp, are in one
//! unit, so ties keep their order.

use std::collections::HashMap;

use arrow::array::{Array, ArrayRef};
use coldq_catalog::{DataFile, Part, TableFiles};
use datafusion::common::ScalarValue;
use itertools::Itertools;

use crate::Result;

/// NULL is the least value.
#[derive(Debug, Clone, PartialEq, PartialOrd)]
enum Bound {
    Null,
    Value(ScalarValue),
    Unbounded,
}

fn read_bound(values: &ArrayRef, index: usize) -> Result<Option<Bound>> {
    Ok(values.is_valid(index).then(|| ScalarValue::try_from_array(values, index).map(Bound::Value)).transpose()?)
}

struct FileRange {
    file_index: usize,
    lower: Bound,
    upper: Bound,
}

/// `files` has the statistics of the first partition column, if there is one. Each unit is in dataset order.
pub(super) fn divide_into_units(files: &TableFiles, parts: &[Part]) -> Result<Vec<Vec<DataFile>>> {
    let data_files = files.iterate_files().collect_vec();
    let Some(statistics) = files.statistics.columns.first() else {
        return Ok(vec![data_files.into_iter().cloned().collect()]);
    };
    let (minimums, maximums) = statistics.compute_partition_bounds()?;
    let mut ranges = Vec::new();
    for (file_index, file) in data_files.iter().enumerate().filter(|(_, file)| file.row_count > 0) {
        let null_count = statistics.null_counts.is_valid(file_index).then(|| statistics.null_counts.value(file_index));
        let missing_upper = if null_count == Some(file.row_count) { Bound::Null } else { Bound::Unbounded };
        ranges.push(FileRange {
            file_index,
            lower: read_bound(&minimums, file_index)?.filter(|_| null_count == Some(0)).unwrap_or(Bound::Null),
            upper: read_bound(&maximums, file_index)?.unwrap_or(missing_upper),
        });
    }
    ranges.sort_by(|left, right| left.lower.partial_cmp(&right.lower).expect("the bounds have one type"));

    // A part stays in one unit, because each of its files may have rows of each of its sources.
    let part_indices: HashMap<&String, usize> = (parts.iter().enumerate())
        .flat_map(|(index, part)| part.files.iter().map(move |indexed| (&indexed.file.key, index)))
        .collect();
    let find_part = |range: &FileRange| part_indices.get(&data_files[range.file_index].key);
    let last_indices: HashMap<&usize, usize> =
        ranges.iter().enumerate().filter_map(|(index, range)| Some((find_part(range)?, index))).collect();
    let (mut units, mut upper, mut last_part_index) = (Vec::<Vec<usize>>::new(), &Bound::Null, 0);
    for (index, range) in ranges.iter().enumerate() {
        match units.last_mut() {
            Some(unit) if range.lower <= *upper || index <= last_part_index => unit.push(range.file_index),
            _ => units.push(vec![range.file_index]),
        }
        if range.upper > *upper {
            upper = &range.upper;
        }
        last_part_index = last_part_index.max(find_part(range).map_or(0, |part_index| last_indices[part_index]));
    }
    Ok(units
        .into_iter()
        .map(|unit| unit.into_iter().sorted().map(|index| data_files[index].clone()).collect())
        .collect())
}
