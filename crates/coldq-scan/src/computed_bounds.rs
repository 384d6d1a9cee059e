//! Bounds of expressions in each split, and of string concatenations in particular.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringViewArray};
use arrow::buffer::BooleanBuffer;
use coldq_fragment::Expression;
use coldq_functions::{KernelId, parse_call};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::utils::reassign_expr_columns;
use itertools::{Itertools, izip};

use crate::TableScanExec;
use crate::definition::create_schema;
use crate::pruning::{Evaluator, ValueRanges, get_literal, get_successor};

impl TableScanExec {
    /// Returns the minimums and maximums of `expression` in each split, which are null where unknown. Its columns are
    /// matched by name. `None` if statistics say nothing about such an expression, and on a worker.
    pub fn compute_bounds(&self, expression: &Expression) -> Option<(ArrayRef, ArrayRef)> {
        let expression =
            reassign_expr_columns(Arc::clone(expression), &create_schema(&self.definition.columns)).ok()?;
        let ranges = Evaluator::new(&self.planning.as_ref()?.containers).compute_ranges(&expression)?;
        ranges.minimums.into_array(self.splits.len()).ok().zip(ranges.maximums.into_array(self.splits.len()).ok())
    }
}

/// Returns the strings that `expression` concatenates, or itself. The flag says that a NULL is skipped, as by `concat`.
fn list_parts(expression: &Expression) -> Vec<(&Expression, bool)> {
    match parse_call(expression) {
        Some((KernelId::Concat, parts)) => parts.iter().flat_map(list_parts).collect(),
        Some((KernelId::ConcatWithSeparator, [separator, parts @ ..]))
            if get_literal(separator).and_then(ScalarValue::try_as_str) == Some(Some("")) =>
        {
            parts.iter().map(|part| (part, true)).collect()
        }
        _ => vec![(expression, false)],
    }
}

impl Evaluator<'_> {
    /// Returns `None` unless `expression` concatenates several strings.
    pub fn compute_concatenated_ranges(&self, expression: &Expression) -> Option<ValueRanges> {
        let parts = Some(list_parts(expression)).filter(|parts| parts.len() > 1)?;
        let mut ranges = parts.into_iter().rev().map(|(part, skips_null)| {
            let ranges =
                self.compute_ranges(part).filter(|ranges| !skips_null || ranges.may_be_null.count_set_bits() == 0);
            ranges.unwrap_or_else(|| ValueRanges {
                minimums: ScalarValue::Utf8View(None).into(),
                maximums: ScalarValue::Utf8View(None).into(),
                may_be_null: self.fill_bits(!skips_null),
                may_be_value: self.fill_bits(true),
            })
        });
        let last_ranges = ranges.next()?;
        ranges.try_fold(last_ranges, |suffix, prefix| concatenate_ranges(prefix, suffix))
    }
}

fn concatenate_ranges(prefix: ValueRanges, suffix: ValueRanges) -> Option<ValueRanges> {
    let may_be_null: BooleanBuffer = &prefix.may_be_null | &suffix.may_be_null;
    let get_strings = |bounds: ColumnarValue| bounds.into_array(may_be_null.len()).ok()?.as_string_view_opt().cloned();
    let [minimums, maximums, suffix_maximums] =
        [prefix.minimums.clone(), prefix.maximums, suffix.maximums].map(get_strings);
    let find_maximum = |(minimum, maximum, suffix_maximum): (Option<&str>, Option<&str>, Option<&str>)| {
        // A suffix can take a string past `maximum` only if `maximum` starts with that string: 'A' || '_' > 'AB'.
        let maximum = maximum?;
        let lengths = maximum.char_indices().map(|(length, _)| length).chain([maximum.len()]);
        let prefixes = lengths.map(|length| &maximum[..length]).filter(|&prefix| Some(prefix) >= minimum);
        let append_suffix =
            |prefix| suffix_maximum.map(|suffix| [prefix, suffix].concat()).or_else(|| get_successor(prefix));
        prefixes.map(append_suffix).fold_options(String::new(), String::max)
    };
    let maximums: StringViewArray = izip!(&minimums?, &maximums?, &suffix_maximums?).map(find_maximum).collect();
    let may_be_value = &prefix.may_be_value & &suffix.may_be_value;
    Some(ValueRanges {
        minimums: prefix.minimums,
        maximums: ColumnarValue::Array(Arc::new(maximums)),
        may_be_null,
        may_be_value,
    })
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    /// `values` ascend.
    fn describe_values(values: &[&str]) -> ValueRanges {
        let [minimums, maximums] = [values[0], values[values.len() - 1]]
            .map(|bound| ColumnarValue::Scalar(ScalarValue::Utf8View(Some(bound.to_owned()))));
        ValueRanges {
            minimums,
            maximums,
            may_be_null: BooleanBuffer::new_unset(1),
            may_be_value: BooleanBuffer::new_set(1),
        }
    }

    fn compute_bounds(prefixes: &[&str], suffixes: &[&str]) -> [String; 2] {
        let ranges = concatenate_ranges(describe_values(prefixes), describe_values(suffixes)).unwrap();
        [ranges.minimums, ranges.maximums]
            .map(|bounds| bounds.into_array(1).unwrap().as_string_view().value(0).to_owned())
    }

    #[test]
    fn bounds_contain_every_concatenation() {
        let strings = ["", ".", ".X", "A", "A.", "A.B", "AB", "ABé", "A_", "Aé", "B", "_", "é"];
        let subranges = (0..=strings.len()).array_combinations().map(|[start, end]| &strings[start..end]).collect_vec();
        for (&prefixes, &suffixes) in iproduct!(&subranges, &subranges) {
            let [minimum, maximum] = compute_bounds(prefixes, suffixes);
            for value in iproduct!(prefixes, suffixes).map(|(prefix, suffix)| format!("{prefix}{suffix}")) {
                assert!(minimum <= value && value <= maximum, "{value:?} is outside {minimum:?}..={maximum:?}");
            }
        }
        assert_eq!(compute_bounds(&["AZ", "BA"], &[".A", ".X"]), ["AZ", "BA.X"]);
    }

    #[test]
    fn a_known_prefix_bounds_an_unknown_suffix() {
        let unknown = ValueRanges { maximums: ScalarValue::Utf8View(None).into(), ..describe_values(&[""]) };
        let ranges = concatenate_ranges(describe_values(&["AB", "ACD"]), unknown).unwrap();
        assert_eq!(ranges.maximums.into_array(1).unwrap().as_string_view().value(0), "AD");
    }
}
