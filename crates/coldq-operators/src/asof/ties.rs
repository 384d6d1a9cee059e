//! Decides between right rows with equal keys and times.
//!
//! A row's priority is an integer from its first tie breaker, and the higher one wins. A table's position decides every
//! tie that way. Only rows with equal priorities are compared by all tie breakers.

use coldq_fragment::{compute_key_prefixes, evaluate_expressions};
use datafusion::arrow::array::{ArrayRef, DynComparator, RecordBatch, make_comparator};
use datafusion::arrow::compute::SortOptions;
use datafusion::error::Result;

use super::{AsofSpecification, Direction};

/// The tie breakers of a batch, with the options under which the greatest row wins.
pub(super) struct TieBreakers(Vec<(ArrayRef, SortOptions)>);

impl TieBreakers {
    pub fn evaluate(specification: &AsofSpecification, rows: &RecordBatch) -> Result<Self> {
        let keys = &specification.tie_breakers;
        let options = keys
            .iter()
            .map(|key| if specification.direction == Direction::Forward { !key.options } else { key.options });
        Ok(Self(evaluate_expressions(keys.iter().map(|key| &key.expr), rows)?.into_iter().zip(options).collect()))
    }

    pub fn compute_priorities(&self, row_count: usize) -> Vec<i64> {
        self.0.first().map_or_else(|| vec![0; row_count], |(values, options)| compute_key_prefixes(values, *options))
    }

    /// Compares a row of `self` with a row of `other`.
    pub fn create_comparator(&self, other: &Self) -> DynComparator {
        let comparators: Vec<_> = std::iter::zip(&self.0, &other.0)
            .map(|((left, options), (right, _))| {
                make_comparator(left, right, *options).expect("sort keys are comparable")
            })
            .collect();
        Box::new(move |left, right| {
            comparators
                .iter()
                .fold(std::cmp::Ordering::Equal, |ordering, compare| ordering.then_with(|| compare(left, right)))
        })
    }
}
