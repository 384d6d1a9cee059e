//! Skips the rows that cannot be among the first few in an order, for `ORDER BY ... LIMIT`, `min` and `max`.
//!
//! Once `count` rows are known to reach a threshold, no row that sorts strictly after it is needed. The client finds a
//! threshold in the splits' bounds, and each task finds a better one in the rows that it has emitted. Ties are kept,
//! because further sort keys may decide them. A task reads the row groups with the best bounds first, and fetches none
//! whose bound is past its threshold.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{SortOptions, concat, sort_limit, sort_to_indices};
use arrow::row::{RowConverter, Rows, SortField};
use coldq_catalog::Containers;
use coldq_fragment::Expression;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, is_null, lit};
use datafusion::physical_expr::utils::reassign_expr_columns;
use itertools::Itertools;

use crate::Split;
use crate::definition::{Conjunct, ScanDefinition, create_schema};
use crate::pruning::{Evaluator, evaluate_on_arrays, prune_containers, renumber_columns, select_true_rows};

/// A key in Arrow's row format, whose bytes have the key's order. `None` is unknown, and so precedes every key.
pub(crate) type EncodedKey = Option<Box<[u8]>>;

/// A task's best keys are outside the memory pool. Beyond this size it keeps the threshold that it has.
const MAX_KEY_BYTES: usize = 8 << 20;

/// The first `count` rows in the order of `key`.
#[derive(Debug, Clone)]
pub struct TopRows {
    /// Deterministic, and not of a nested type.
    pub key: PhysicalSortExpr,
    pub count: usize,
}

impl TopRows {
    /// Makes the key read the scan's columns of the same names.
    pub(crate) fn bind_columns(&self, definition: &ScanDefinition) -> Result<Self> {
        let expression = reassign_expr_columns(Arc::clone(&self.key.expr), &create_schema(&definition.columns))?;
        Ok(Self { key: PhysicalSortExpr::new(expression, self.key.options), count: self.count })
    }

    fn get_value_order(&self) -> SortOptions {
        SortOptions { nulls_first: false, ..self.key.options }
    }

    fn encode_keys(&self, keys: ArrayRef) -> Option<Rows> {
        let field = SortField::new_with_options(keys.data_type().clone(), self.key.options);
        RowConverter::new(vec![field]).ok()?.convert_columns(&[keys]).ok()
    }

    /// Returns for each container a key that none of its rows precedes.
    pub(crate) fn encode_best_keys(&self, containers: &Containers) -> Option<Vec<EncodedKey>> {
        let ranges = Evaluator::new(containers).compute_ranges(&self.key.expr)?;
        let values = if self.key.options.descending { &ranges.maximums } else { &ranges.minimums };
        let values = values.to_array(containers.get_container_count()).ok()?;
        let is_known =
            |index| values.is_valid(index) && !(self.key.options.nulls_first && ranges.may_be_null.value(index));
        let keys = self.encode_keys(Arc::clone(&values))?;
        Some(keys.iter().enumerate().map(|(index, key)| is_known(index).then(|| key.data().into())).collect())
    }

    /// Returns a predicate that holds unless `operand` sorts strictly after `threshold`.
    fn build_predicate(&self, operand: &Expression, threshold: ScalarValue) -> Result<Expression> {
        let operator = if self.key.options.descending { Operator::GtEq } else { Operator::LtEq };
        let comparison = Arc::new(BinaryExpr::new(Arc::clone(operand), operator, lit(threshold)));
        if !self.key.options.nulls_first {
            return Ok(comparison);
        }
        Ok(Arc::new(BinaryExpr::new(comparison, Operator::Or, is_null(Arc::clone(operand))?)))
    }

    /// Returns a value that statistics prove `count` rows to reach. `key` reads the columns of `containers`.
    fn find_threshold(
        &self,
        definition: &ScanDefinition,
        splits: &[Split],
        containers: &Containers,
    ) -> Option<ScalarValue> {
        let ranges = Evaluator::new(containers).compute_ranges(&self.key.expr)?;
        let worst_values = if self.key.options.descending { &ranges.minimums } else { &ranges.maximums };
        let worst_values = worst_values.to_array(splits.len()).ok()?;
        let order = sort_to_indices(&worst_values, Some(self.get_value_order()), None).ok()?;
        let is_proven = |&index: &usize| {
            worst_values.is_valid(index)
                && !ranges.may_be_null.value(index)
                && definition.list_open_conjuncts(splits[index].satisfied).next().is_none()
        };
        let mut row_count = 0;
        let last_index = order.values().iter().map(|&index| index as usize).filter(is_proven).find(|&index| {
            row_count += splits[index].row_count;
            row_count >= self.count as u64
        })?;
        ScalarValue::try_from_array(&worst_values, last_index).ok()
    }

    /// Returns the index of a split whose rows all pass the filter, and have a key that no other row precedes.
    pub(crate) fn find_constant_extreme(
        &self,
        definition: &ScanDefinition,
        splits: &[Split],
        containers: &Containers,
    ) -> Option<usize> {
        let ranges = Evaluator::new(containers).compute_ranges(&self.key.expr)?;
        let worst_values = if self.key.options.descending { &ranges.minimums } else { &ranges.maximums };
        let worst_values =
            worst_values.to_array(splits.len()).ok().filter(|values| !values.data_type().is_floating())?;
        let best_key = self.encode_best_keys(containers)?.into_iter().min()??;
        let worst_keys = self.encode_keys(worst_values)?;
        (0..splits.len()).find(|&index| {
            *worst_keys.row(index).data() == *best_key
                && !ranges.may_be_null.value(index)
                && definition.list_open_conjuncts(splits[index].satisfied).next().is_none()
        })
    }

    /// Returns for each split whether it may have one of the rows. Container `i` describes split `i`.
    pub(crate) fn find_candidate_splits(
        &self,
        definition: &ScanDefinition,
        splits: &[Split],
        containers: &Containers,
    ) -> Result<BooleanBuffer> {
        let Some(threshold) = self.find_threshold(definition, splits, containers) else {
            return Ok(BooleanBuffer::new_set(splits.len()));
        };
        let conjunct = Conjunct::new(self.build_predicate(&self.key.expr, threshold)?);
        Ok(prune_containers(&[conjunct], containers).iter().map(Option::is_some).collect())
    }
}

/// Tracks the best keys that one task has emitted.
pub(crate) struct TopRowsFilter {
    /// Its key reads a batch of only `column_indices`.
    top_rows: TopRows,
    pub column_indices: Vec<usize>,
    /// The best keys at the last update of `predicate`, and the keys since then.
    keys: Vec<ArrayRef>,
    new_key_count: usize,
    key_bytes: usize,
    /// Reads a batch of keys.
    predicate: Option<Expression>,
    threshold: EncodedKey,
}

impl TopRowsFilter {
    pub fn new(top_rows: &TopRows) -> Result<Self> {
        let Conjunct { expression, column_indices } = Conjunct::new(Arc::clone(&top_rows.key.expr));
        let key = PhysicalSortExpr::new(renumber_columns(&expression, &column_indices)?, top_rows.key.options);
        Ok(Self {
            top_rows: TopRows { key, ..*top_rows },
            column_indices,
            keys: Vec::new(),
            new_key_count: 0,
            key_bytes: 0,
            predicate: None,
            threshold: None,
        })
    }

    pub fn is_outranked(&self, key: &EncodedKey) -> bool {
        self.threshold.is_some() && *key > self.threshold
    }

    pub fn has_threshold(&self) -> bool {
        self.predicate.is_some()
    }

    /// Returns the rows that reach the threshold. A key that fails gives `None`: the filter may yet reject its row.
    pub fn select_candidates(&self, columns: Vec<ArrayRef>, row_count: usize) -> Option<BooleanBuffer> {
        let keys = evaluate_on_arrays(&self.top_rows.key.expr, columns, row_count).ok()?;
        Some(select_true_rows(&evaluate_on_arrays(self.predicate.as_ref()?, vec![keys], row_count).ok()?))
    }

    pub fn record_emitted_rows(&mut self, columns: Vec<ArrayRef>, row_count: usize) -> Result<()> {
        let count = self.top_rows.count;
        if self.key_bytes > MAX_KEY_BYTES {
            self.keys.clear();
            return Ok(());
        }
        let mut keys = evaluate_on_arrays(&self.top_rows.key.expr, columns, row_count)?;
        if let Some(strings) = keys.as_string_view_opt() {
            self.key_bytes += strings.total_buffer_bytes_used();
            keys = Arc::new(strings.gc());
        }
        self.keys.push(keys);
        self.new_key_count += row_count;
        // An update sorts `count` keys, so it waits for a proportional number of new ones.
        if 4 * self.new_key_count < count {
            return Ok(());
        }
        let keys = concat(&self.keys.iter().map(AsRef::as_ref).collect_vec())?;
        let mut best_keys = sort_limit(&keys, Some(self.top_rows.get_value_order()), Some(count))?;
        if let Some(strings) = best_keys.as_string_view_opt() {
            self.key_bytes = strings.total_buffer_bytes_used();
            best_keys = Arc::new(strings.gc());
        }
        if count > 0 && best_keys.len() == count && best_keys.is_valid(count - 1) {
            let (operand, threshold) =
                (Arc::new(Column::new("", 0)) as Expression, ScalarValue::try_from_array(&best_keys, count - 1)?);
            self.threshold =
                self.top_rows.encode_keys(best_keys.slice(count - 1, 1)).map(|keys| keys.row(0).data().into());
            self.predicate = Some(self.top_rows.build_predicate(&operand, threshold)?);
        }
        (self.keys, self.new_key_count) = (vec![best_keys], 0);
        Ok(())
    }
}
