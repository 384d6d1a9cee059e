//! Lets an aggregate's exchange also serve the next operator, which groups by some of its keys.
//!
//! Invariant: a preference never changes a result. Any nonempty subset of an aggregate's keys keeps each group in one task.

use coldq_fragment::{Expression, Plan};
use datafusion::error::Result;

use crate::columns::{create_column, get_column_indices};
use crate::distribute::Distributor;

/// With fewer values, the keys that two operators share would balance their tasks worse than each one's own keys.
const MIN_SHARED_KEY_COUNT: f64 = 1000.0;

/// The columns by which a node's parent would partition its rows. Only the first 64 columns can be members.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct PreferredKeys(u64);

impl PreferredKeys {
    pub const NONE: Self = Self(0);

    fn from_columns(column_indices: impl IntoIterator<Item = usize>) -> Self {
        Self(column_indices.into_iter().filter(|&index| index < 64).fold(0, |mask, index| mask | 1 << index))
    }

    /// Returns the column indices in ascending order.
    pub fn iterate_columns(self) -> impl Iterator<Item = usize> {
        (0..64).filter(move |index| self.0 >> index & 1 == 1)
    }

    /// Returns the keys on the input of a node whose output column `i` copies `source_columns[i]`.
    pub fn map_to_input(self, source_columns: &[Option<usize>]) -> Self {
        Self::from_columns(self.iterate_columns().filter_map(|index| *source_columns.get(index)?))
    }
}

impl Distributor {
    /// Returns the preference of an operator that groups `input` by `keys`. `inherited` is its parent's, on `input`.
    pub fn choose_preferred_keys(
        &mut self,
        keys: &[Expression],
        inherited: PreferredKeys,
        input: &Plan,
    ) -> Result<PreferredKeys> {
        let own = PreferredKeys::from_columns(get_column_indices(keys));
        let shared = PreferredKeys(own.0 & inherited.0);
        let columns = Vec::from_iter(shared.iterate_columns().map(|index| create_column(&input.schema(), index)));
        Ok(if self.estimator.estimate_distinct_count(&columns, input)? >= MIN_SHARED_KEY_COUNT { shared } else { own })
    }
}
