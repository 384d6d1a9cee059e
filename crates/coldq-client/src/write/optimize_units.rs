//! Divides a table's files into the units that `table optimize` sorts and commits one at a time.
//!
//! Invariant: rows with equal values of the first partition column, or with equal UTC dates of a timestamp, are in one
//! unit, so ties keep their order.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, MILLISECONDS_IN_DAY, NANOSECONDS_IN_DAY, SECONDS_IN_DAY};
use coldq_catalog::{DataFile, TableFiles, WriteRecord};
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
}

/// Replaces timestamps by the numbers of their UTC dates.
fn convert_to_partition_values(bounds: &ArrayRef) -> Result<ArrayRef> {
    let DataType::Timestamp(unit, _) = bounds.data_type() else { return Ok(Arc::clone(bounds)) };
    let units_per_day = match unit {
        TimeUnit::Second => SECONDS_IN_DAY,
        TimeUnit::Millisecond => MILLISECONDS_IN_DAY,
        TimeUnit::Microsecond => MICROSECONDS_IN_DAY,
        TimeUnit::Nanosecond => NANOSECONDS_IN_DAY,
    };
    let times = cast(bounds, &DataType::Int64)?;
    Ok(Arc::new(times.as_primitive::<Int64Type>().unary::<_, Int64Type>(|time| time.div_euclid(units_per_day))))
}

/// `files` has the statistics of the first partition column, if there is one. Each unit is in dataset order.
pub(super) fn divide_into_units(files: &TableFiles) -> Result<Vec<Vec<DataFile>>> {
    let data_files = files.iterate_files().collect_vec();
    let Some(statistics) = files.statistics.columns.first() else {
        return Ok(vec![data_files.into_iter().cloned().collect()]);
    };
    let minimums = convert_to_partition_values(&statistics.minimums)?;
    let maximums = convert_to_partition_values(&statistics.maximums)?;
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

    // The copy of some originals stays in one unit, so that it can be dropped whole if an original changes.
    let find_copy = |range: &FileRange| {
        let write = files.find_write(data_files[range.file_index]);
        write.filter(|write| !write.replaced_files.is_empty()).map(std::ptr::from_ref)
    };
    let last_indices: HashMap<*const WriteRecord, usize> =
        ranges.iter().enumerate().filter_map(|(index, range)| Some((find_copy(range)?, index))).collect();
    let (mut units, mut upper, mut last_copy_index) = (Vec::<Vec<usize>>::new(), &Bound::Null, 0);
    for (index, range) in ranges.iter().enumerate() {
        match units.last_mut() {
            Some(unit) if range.lower <= *upper || index <= last_copy_index => unit.push(range.file_index),
            _ => units.push(vec![range.file_index]),
        }
        if range.upper > *upper {
            upper = &range.upper;
        }
        last_copy_index = last_copy_index.max(find_copy(range).map_or(0, |write| last_indices[&write]));
    }
    Ok(units
        .into_iter()
        .map(|unit| unit.into_iter().sorted().map(|index| data_files[index].clone()).collect())
        .collect())
}
