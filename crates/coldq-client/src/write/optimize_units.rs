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

pub(super) struct Unit {
    /// In dataset order.
    pub files: Vec<DataFile>,
    /// True if all rows have the same value of the first partition column, which then need not be a sort key.
    pub is_one_partition: bool,
}

/// `files` has the statistics of the first partition column, if there is one.
pub(super) fn divide_into_units(files: &TableFiles, parts: &[Part]) -> Result<Vec<Unit>> {
    let data_files = files.iterate_files().collect_vec();
    let Some(statistics) = files.statistics.columns.first() else {
        return Ok(vec![Unit { files: data_files.into_iter().cloned().collect(), is_one_partition: false }]);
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
    let (mut units, mut upper, mut last_part_index) = (Vec::<Vec<&FileRange>>::new(), &Bound::Null, 0);
    for (index, range) in ranges.iter().enumerate() {
        match units.last_mut() {
            Some(unit) if range.lower <= *upper || index <= last_part_index => unit.push(range),
            _ => units.push(vec![range]),
        }
        if range.upper > *upper {
            upper = &range.upper;
        }
        last_part_index = last_part_index.max(find_part(range).map_or(0, |part_index| last_indices[part_index]));
    }
    let create_unit = |ranges: Vec<&FileRange>| Unit {
        files: ranges.iter().map(|range| range.file_index).sorted().map(|index| data_files[index].clone()).collect(),
        // The bounds of floats omit NaN.
        is_one_partition: !minimums.data_type().is_floating()
            && ranges.iter().flat_map(|range| [&range.lower, &range.upper]).all_equal(),
    };
    Ok(units.into_iter().map(create_unit).collect())
}
