//! Divides a table's files into the units that `table optimize` sorts and commits one at a time.
//!
//! Invariant: rows with equal values of the first partition column are in one unit, so ties keep their order.

use std::collections::HashMap;

use arrow::array::{Array, ArrayRef};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use coldq_catalog::{DataFile, TableFiles};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use itertools::Itertools;

/// NULL is the least value.
#[derive(Debug, Clone, PartialEq, PartialOrd)]
enum Bound {
    Null,
    Value(ScalarValue),
    Unbounded,
}

fn read_bound(values: &ArrayRef, index: usize) -> Result<Option<Bound>> {
    values.is_valid(index).then(|| ScalarValue::try_from_array(values, index).map(Bound::Value)).transpose()
}

struct FileRange {
    file_index: usize,
    lower: Bound,
    upper: Bound,
    /// The UTC date of a lower bound that is a timestamp.
    first_date: Option<Bound>,
}

/// `files` has the statistics of the first partition column, if there is one. Each unit is in dataset order.
pub(super) fn divide_into_units(files: &TableFiles) -> Result<Vec<Vec<DataFile>>> {
    let data_files = files.iterate_files().collect_vec();
    let Some(statistics) = files.statistics.columns.first() else {
        return Ok(vec![data_files.into_iter().cloned().collect()]);
    };
    let is_timestamp = matches!(statistics.minimums.data_type(), DataType::Timestamp(..));
    let dates = is_timestamp.then(|| cast(&statistics.minimums, &DataType::Date32)).transpose()?;
    let mut ranges = Vec::new();
    for (file_index, file) in data_files.iter().enumerate().filter(|(_, file)| file.row_count > 0) {
        let null_count = statistics.null_counts.is_valid(file_index).then(|| statistics.null_counts.value(file_index));
        let missing_upper = if null_count == Some(file.row_count) { Bound::Null } else { Bound::Unbounded };
        ranges.push(FileRange {
            file_index,
            lower: read_bound(&statistics.minimums, file_index)?
                .filter(|_| null_count == Some(0))
                .unwrap_or(Bound::Null),
            upper: read_bound(&statistics.maximums, file_index)?.unwrap_or(missing_upper),
            first_date: dates.as_ref().map_or(Ok(None), |dates| read_bound(dates, file_index))?,
        });
    }
    ranges.sort_by(|left, right| left.lower.partial_cmp(&right.lower).expect("the bounds have one type"));

    // The copy of some originals stays in one unit, so that it can be dropped whole if an original changes.
    let find_original =
        |range: &FileRange| files.find_write(data_files[range.file_index])?.replaced_files.keys().next();
    let last_indices: HashMap<&String, usize> =
        ranges.iter().enumerate().filter_map(|(index, range)| Some((find_original(range)?, index))).collect();
    let (mut units, mut upper, mut last_copy_index) = (Vec::<Vec<usize>>::new(), &Bound::Null, 0);
    for (index, range) in ranges.iter().enumerate() {
        let has_same_date = || range.first_date.is_some() && range.first_date == ranges[index - 1].first_date;
        match units.last_mut() {
            Some(unit) if range.lower <= *upper || index <= last_copy_index || has_same_date() => {
                unit.push(range.file_index)
            }
            _ => units.push(vec![range.file_index]),
        }
        if range.upper > *upper {
            upper = &range.upper;
        }
        last_copy_index = last_copy_index.max(find_original(range).map_or(0, |key| last_indices[key]));
    }
    Ok(units
        .into_iter()
        .map(|unit| unit.into_iter().sorted().map(|index| data_files[index].clone()).collect())
        .collect())
}
