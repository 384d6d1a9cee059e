//! Decides from statistics whether a filter is true for no row, or for every row, of each container.
//!
//! An expression is evaluated to the set of truth values that it may have in a container. Every rule may only
//! overestimate that set, and an expression without a rule may have all three.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{SortOptions, nullif, take};
use arrow::datatypes::{DataType, Field, Schema};
use coldq_catalog::Containers;
use coldq_fragment::Expression;
use coldq_functions::{KernelId, parse_call};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::sort_properties::{ExprProperties, SortProperties};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CastExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, LikeExpr, Literal, NotExpr,
};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::datum::apply_cmp;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use itertools::Itertools;

use crate::cyclic_ranges::keep_bounds_within_period;
use crate::definition::{Conjunct, ConjunctSet};
use crate::join_filter::JoinFilter;
use crate::join_keys::search_near;

/// A longer list is tested by binary search instead of by one comparison for each value.
const MAX_EXPANDED_LIST_LENGTH: usize = 4;

/// Returns `None` for each container in which no row passes, and otherwise the conjuncts that every row satisfies.
pub(crate) fn prune_containers(conjuncts: &[Conjunct], containers: &Containers) -> Vec<Option<ConjunctSet>> {
    prune_by_later_conjuncts(conjuncts, 0, containers)
}

/// Like [`prune_containers`], but ignores the conjuncts before `first_index`.
pub(crate) fn prune_by_later_conjuncts(
    conjuncts: &[Conjunct],
    first_index: usize,
    containers: &Containers,
) -> Vec<Option<ConjunctSet>> {
    let evaluator = Evaluator::new(containers);
    let mut pruning_results =
        containers.row_counts.iter().map(|&count| (count > 0).then(ConjunctSet::default)).collect_vec();
    for (conjunct_index, conjunct) in conjuncts.iter().enumerate().skip(first_index) {
        let outcomes = evaluator.evaluate_predicate(&conjunct.expression);
        for (index, pruning_result) in pruning_results.iter_mut().enumerate() {
            match pruning_result {
                Some(_) if !outcomes.may_be_true.value(index) => *pruning_result = None,
                Some(satisfied) if !outcomes.may_be_false.value(index) && !outcomes.may_be_null.value(index) => {
                    satisfied.insert(conjunct_index);
                }
                _ => {}
            }
        }
    }
    pruning_results
}

/// Each field has one bit for each container.
pub(crate) struct Outcomes {
    pub may_be_true: BooleanBuffer,
    pub may_be_false: BooleanBuffer,
    pub may_be_null: BooleanBuffer,
}

impl Outcomes {
    fn negate(self) -> Self {
        Self { may_be_true: self.may_be_false, may_be_false: self.may_be_true, may_be_null: self.may_be_null }
    }

    fn negate_if(self, is_negated: bool) -> Self {
        if is_negated { self.negate() } else { self }
    }

    fn conjoin(self, other: Self) -> Self {
        Self {
            may_be_true: &self.may_be_true & &other.may_be_true,
            may_be_false: &self.may_be_false | &other.may_be_false,
            may_be_null: &self.may_be_null | &other.may_be_null,
        }
    }

    fn disjoin(self, other: Self) -> Self {
        self.negate().conjoin(other.negate()).negate()
    }
}

/// What a scalar expression may evaluate to in each container. A null bound is unknown.
pub(crate) struct ValueRanges {
    pub minimums: ColumnarValue,
    pub maximums: ColumnarValue,
    pub may_be_null: BooleanBuffer,
    pub may_be_value: BooleanBuffer,
}

pub(crate) struct Evaluator<'a> {
    containers: &'a Containers,
    container_count: usize,
}

pub(crate) fn get_literal(expression: &Expression) -> Option<&ScalarValue> {
    expression.downcast_ref::<Literal>().map(Literal::value)
}

impl<'a> Evaluator<'a> {
    pub fn new(containers: &'a Containers) -> Self {
        Self { containers, container_count: containers.get_container_count() }
    }

    pub fn fill_bits(&self, value: bool) -> BooleanBuffer {
        if value {
            BooleanBuffer::new_set(self.container_count)
        } else {
            BooleanBuffer::new_unset(self.container_count)
        }
    }

    pub fn evaluate_predicate(&self, expression: &Expression) -> Outcomes {
        self.apply_rule(expression).unwrap_or_else(|| {
            self.evaluate_on_constants(expression).unwrap_or_else(|| Outcomes {
                may_be_true: self.fill_bits(true),
                may_be_false: self.fill_bits(true),
                may_be_null: self.fill_bits(true),
            })
        })
    }

    fn apply_rule(&self, expression: &Expression) -> Option<Outcomes> {
        if let Some(binary) = expression.downcast_ref::<BinaryExpr>() {
            let (left, right) = (binary.left(), binary.right());
            return match binary.op() {
                Operator::And => Some(self.evaluate_predicate(left).conjoin(self.evaluate_predicate(right))),
                Operator::Or => Some(self.evaluate_predicate(left).disjoin(self.evaluate_predicate(right))),
                operator => self.compare_ranges(&self.compute_ranges(left)?, *operator, &self.compute_ranges(right)?),
            };
        }
        if let Some(filter) = expression.downcast_ref::<JoinFilter>() {
            let may_be_true = filter.test_containers(self, self.container_count);
            return Some(Outcomes {
                may_be_true,
                may_be_false: self.fill_bits(true),
                may_be_null: self.fill_bits(false),
            });
        }
        if let Some(not) = expression.downcast_ref::<NotExpr>() {
            return Some(self.evaluate_predicate(not.arg()).negate());
        }
        if let Some(is_null) = expression.downcast_ref::<IsNullExpr>() {
            return self.test_for_null(is_null.arg());
        }
        if let Some(is_not_null) = expression.downcast_ref::<IsNotNullExpr>() {
            return self.test_for_null(is_not_null.arg()).map(Outcomes::negate);
        }
        if let Some(in_list) = expression.downcast_ref::<InListExpr>() {
            return Some(self.test_membership(in_list)?.negate_if(in_list.negated()));
        }
        if let Some(like) = expression.downcast_ref::<LikeExpr>() {
            return Some(self.match_prefix(like)?.negate_if(like.negated()));
        }
        let true_range = self.create_literal_range(&ScalarValue::Boolean(Some(true)));
        self.compare_ranges(&self.compute_ranges(expression)?, Operator::Eq, &true_range)
    }

    fn test_for_null(&self, argument: &Expression) -> Option<Outcomes> {
        let ranges = self.compute_ranges(argument)?;
        Some(Outcomes {
            may_be_true: ranges.may_be_null,
            may_be_false: ranges.may_be_value,
            may_be_null: self.fill_bits(false),
        })
    }

    /// Returns where `left operator right` is true, or unknown because of an unknown bound.
    fn compare_bounds(&self, left: &ColumnarValue, operator: Operator, right: &ColumnarValue) -> Option<BooleanBuffer> {
        let result = apply_cmp(operator, left, right).ok()?.into_array(self.container_count).ok()?;
        let result = result.as_boolean();
        Some(result.nulls().map_or_else(|| result.values().clone(), |nulls| result.values() | &!nulls.inner()))
    }

    fn compare_ranges(&self, left: &ValueRanges, operator: Operator, right: &ValueRanges) -> Option<Outcomes> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let may_be_below = |operator| self.compare_bounds(&left.minimums, operator, &right.maximums);
        let may_be_above = |operator| self.compare_bounds(&left.maximums, operator, &right.minimums);
        let (may_be_true, may_be_false) = match operator {
            Lt => (may_be_below(Lt)?, may_be_above(GtEq)?),
            LtEq => (may_be_below(LtEq)?, may_be_above(Gt)?),
            Eq => (&may_be_below(LtEq)? & &may_be_above(GtEq)?, &may_be_below(Lt)? | &may_be_above(Gt)?),
            Gt | GtEq | NotEq => return self.compare_ranges(left, operator.negate()?, right).map(Outcomes::negate),
            _ => return None,
        };
        let may_be_value = &left.may_be_value & &right.may_be_value;
        Some(Outcomes {
            may_be_true: &may_be_true & &may_be_value,
            may_be_false: &may_be_false & &may_be_value,
            may_be_null: &left.may_be_null | &right.may_be_null,
        })
    }

    fn test_membership(&self, in_list: &InListExpr) -> Option<Outcomes> {
        let ranges = self.compute_ranges(in_list.expr())?;
        let values: Vec<&ScalarValue> = in_list.list().iter().map(get_literal).collect::<Option<_>>()?;
        let data_type = ranges.minimums.data_type();
        if values.len() <= MAX_EXPANDED_LIST_LENGTH || data_type.is_floating() {
            let compare_value = |value| self.compare_ranges(&ranges, Operator::Eq, &self.create_literal_range(value));
            return values
                .into_iter()
                .map(compare_value)
                .collect::<Option<Vec<_>>>()?
                .into_iter()
                .reduce(Outcomes::disjoin);
        }
        let values = ScalarValue::iter_to_array(values.into_iter().cloned()).ok()?;
        let sorted =
            arrow::compute::sort(&values, None).ok()?.slice(values.null_count(), values.len() - values.null_count());
        let minimums = ranges.minimums.to_array(self.container_count).ok()?;
        let maximums = ranges.maximums.to_array(self.container_count).ok()?;
        let create_comparator = |bounds| arrow::array::make_comparator(&sorted, bounds, SortOptions::default()).ok();
        let (compare_to_minimum, compare_to_maximum) = (create_comparator(&minimums)?, create_comparator(&maximums)?);
        let mut first = 0;
        let may_match = BooleanBuffer::collect_bool(self.container_count, |index| {
            // An unknown minimum sorts before every value.
            first = search_near(first, sorted.len(), |value_index| compare_to_minimum(value_index, index).is_lt());
            first < sorted.len() && (maximums.is_null(index) || compare_to_maximum(first, index).is_le())
        });
        let may_vary = self.compare_bounds(&ranges.minimums, Operator::NotEq, &ranges.maximums)?;
        Some(Outcomes {
            may_be_true: &may_match & &ranges.may_be_value,
            may_be_false: &(&may_vary | &!&may_match) & &ranges.may_be_value,
            may_be_null: &ranges.may_be_null | &self.fill_bits(values.null_count() > 0),
        })
    }

    /// Handles patterns such as `'AB%'`: the matching strings are those from `AB` up to, but not including, `AC`.
    fn match_prefix(&self, like: &LikeExpr) -> Option<Outcomes> {
        let pattern = get_literal(like.pattern()).filter(|_| !like.case_insensitive())?;
        let prefix = pattern.try_as_str()??.strip_suffix('%').filter(|prefix| !prefix.contains(['%', '_', '\\']))?;
        let successor = get_successor(prefix)?;
        let ranges = self.compute_ranges(like.expr())?;
        let compare_to_text = |operator, text: &str| {
            let bound = ScalarValue::from(text).cast_to(&pattern.data_type()).ok()?;
            self.compare_ranges(&ranges, operator, &self.create_literal_range(&bound))
        };
        Some(compare_to_text(Operator::GtEq, prefix)?.conjoin(compare_to_text(Operator::Lt, &successor)?))
    }

    fn create_literal_range(&self, value: &ScalarValue) -> ValueRanges {
        ValueRanges {
            minimums: ColumnarValue::Scalar(value.clone()),
            maximums: ColumnarValue::Scalar(value.clone()),
            may_be_null: self.fill_bits(value.is_null()),
            may_be_value: self.fill_bits(!value.is_null()),
        }
    }

    fn get_column_ranges(&self, column_index: usize) -> ValueRanges {
        let statistics = &self.containers.columns[column_index];
        let get_null_count =
            |index| statistics.null_counts.is_valid(index).then(|| statistics.null_counts.value(index));
        ValueRanges {
            minimums: ColumnarValue::Array(Arc::clone(&statistics.minimums)),
            maximums: ColumnarValue::Array(Arc::clone(&statistics.maximums)),
            may_be_null: BooleanBuffer::collect_bool(self.container_count, |index| get_null_count(index) != Some(0)),
            may_be_value: BooleanBuffer::collect_bool(self.container_count, |index| {
                get_null_count(index) != Some(self.containers.row_counts[index])
            }),
        }
    }

    /// Handles a literal, a column, and concatenations, local times, date parts and nondecreasing functions of those.
    pub fn compute_ranges(&self, expression: &Expression) -> Option<ValueRanges> {
        if let Some(value) = get_literal(expression) {
            return Some(self.create_literal_range(value));
        }
        if let Some(column) = expression.downcast_ref::<Column>() {
            return Some(self.get_column_ranges(column.index()));
        }
        if let Some(ranges) =
            self.compute_concatenated_ranges(expression).or_else(|| self.compute_local_ranges(expression))
        {
            return Some(ranges);
        }
        let children = expression.children();
        let argument_index = children.iter().positions(|child| get_literal(child).is_none()).exactly_one().ok()?;
        let argument = self.compute_ranges(children[argument_index])?;
        let argument = match is_nondecreasing(expression, argument_index, &argument.minimums.data_type()) {
            true => argument,
            false => keep_bounds_within_period(expression, argument)?,
        };
        let mut arguments = children.into_iter().cloned().collect_vec();
        arguments[argument_index] = Arc::new(Column::new("", 0));
        let function = Arc::clone(expression).with_new_children(arguments).ok()?;
        let apply_function = |bounds: &ColumnarValue| {
            let bounds = bounds.to_array(self.container_count).ok()?;
            let results = evaluate_on_arrays(&function, vec![Arc::clone(&bounds)], self.container_count).ok()?;
            // A function that turns null into a value, or a value into null, would invalidate the null counts.
            let null_result = evaluate_on_arrays(&function, vec![new_null_array(bounds.data_type(), 1)], 1).ok()?;
            (results.logical_null_count() == bounds.logical_null_count() && null_result.logical_null_count() == 1)
                .then_some(ColumnarValue::Array(results))
        };
        let (minimums, maximums) = (apply_function(&argument.minimums)?, apply_function(&argument.maximums)?);
        // Arithmetic that wraps around inverts the bounds.
        let is_inverted = apply_cmp(Operator::Gt, &minimums, &maximums).ok()?.into_array(self.container_count).ok()?;
        // Without both bounds, a row may wrap around or become null unnoticed.
        let is_unknown =
            BooleanArray::from_iter(is_inverted.as_boolean().iter().map(|is_inverted| is_inverted != Some(false)));
        let clear_unknown = |bounds: ColumnarValue| {
            Some(ColumnarValue::Array(nullif(&bounds.into_array(self.container_count).ok()?, &is_unknown).ok()?))
        };
        Some(ValueRanges {
            minimums: clear_unknown(minimums)?,
            maximums: clear_unknown(maximums)?,
            may_be_null: &argument.may_be_null | is_unknown.values(),
            may_be_value: argument.may_be_value,
        })
    }

    /// Evaluates any deterministic expression in the containers where each of its columns has a single value. Returns
    /// those containers, and a result for each of them.
    pub fn compute_constants(&self, expression: &Expression) -> Option<(BooleanBuffer, ArrayRef)> {
        if is_volatile(expression) {
            return None;
        }
        let column_indices = collect_columns(expression).iter().map(Column::index).sorted().collect_vec();
        let mut is_constant = self.fill_bits(true);
        let mut values = Vec::new();
        for &column_index in &column_indices {
            let ranges = self.get_column_ranges(column_index);
            let statistics = &self.containers.columns[column_index];
            // This comparison distinguishes the two zeros.
            let is_equal = arrow::compute::kernels::cmp::eq(&statistics.minimums, &statistics.maximums).ok()?;
            let is_equal =
                is_equal.nulls().map_or_else(|| is_equal.values().clone(), |nulls| is_equal.values() & nulls.inner());
            let is_all_null = !&ranges.may_be_value;
            is_constant = &is_constant & &(&(&is_equal & &!&ranges.may_be_null) | &is_all_null);
            values.push(nullif(&statistics.minimums, &BooleanArray::new(is_all_null, None)).ok()?);
        }
        let constant_indices = UInt32Array::from_iter_values(is_constant.set_indices_u32());
        if constant_indices.is_empty() {
            return None;
        }
        let values = values.iter().map(|values| take(values, &constant_indices, None).ok()).collect::<Option<_>>()?;
        let results =
            evaluate_on_arrays(&renumber_columns(expression, &column_indices).ok()?, values, constant_indices.len())
                .ok()?;
        Some((is_constant, results))
    }

    fn evaluate_on_constants(&self, expression: &Expression) -> Option<Outcomes> {
        let (is_constant, results) = self.compute_constants(expression)?;
        let results = results.as_boolean_opt()?;
        let collect_outcome = |outcome: Option<bool>| {
            let mut results = results.iter();
            is_constant.iter().map(|is_constant| !is_constant || results.next() == Some(outcome)).collect()
        };
        Some(Outcomes {
            may_be_true: collect_outcome(Some(true)),
            may_be_false: collect_outcome(Some(false)),
            may_be_null: collect_outcome(None),
        })
    }
}

/// Returns the least string above all that start with `prefix`.
pub(crate) fn get_successor(prefix: &str) -> Option<String> {
    let mut successor = prefix.to_owned();
    let last_character = successor.pop()?;
    successor.push(char::from_u32(u32::from(last_character) + 1)?);
    Some(successor)
}

/// Rewrites `expression` to read a batch that has only the columns at `column_indices`.
pub(crate) fn renumber_columns(expression: &Expression, column_indices: &[usize]) -> Result<Expression> {
    let renumber_column = |node: Expression| {
        let Some(column) = node.downcast_ref::<Column>() else { return Ok(Transformed::no(node)) };
        let index = column_indices.iter().position(|&index| index == column.index()).expect("all columns are listed");
        Ok(Transformed::yes(Arc::new(Column::new(column.name(), index)) as Expression))
    };
    Arc::clone(expression).transform_up(renumber_column).data()
}

pub(crate) fn evaluate_on_arrays(expression: &Expression, arrays: Vec<ArrayRef>, row_count: usize) -> Result<ArrayRef> {
    let fields = arrays.iter().map(|array| Field::new("", array.data_type().clone(), true)).collect_vec();
    let options = RecordBatchOptions::new().with_row_count(Some(row_count));
    let batch = RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options)?;
    expression.evaluate(&batch)?.into_array(row_count)
}

pub(crate) fn select_true_rows(results: &ArrayRef) -> BooleanBuffer {
    let Some(results) = results.as_boolean_opt() else { return BooleanBuffer::new_unset(results.len()) };
    results.nulls().map_or_else(|| results.values().clone(), |nulls| results.values() & nulls.inner())
}

/// Returns true if `expression`, whose other children are literals, never decreases as its argument increases.
pub fn is_nondecreasing(expression: &Expression, argument_index: usize, argument_type: &DataType) -> bool {
    use DataType::{Date32, Timestamp};
    let is_exact_number = |data_type: &DataType| data_type.is_numeric() && !data_type.is_floating();
    if let Some(cast) = expression.downcast_ref::<CastExpr>() {
        return match (argument_type, cast.cast_type()) {
            // Local time goes back when daylight saving time ends.
            (Timestamp(_, from_zone), Timestamp(_, to_zone)) => {
                from_zone.is_some() == to_zone.is_some()
                    || [from_zone, to_zone].iter().all(|zone| zone.as_deref().is_none_or(|zone| zone == "UTC"))
            }
            (Timestamp(_, zone), Date32) | (Date32, Timestamp(_, zone)) => {
                zone.as_deref().is_none_or(|zone| zone == "UTC")
            }
            (from, to) => {
                (is_exact_number(from) && to.is_numeric()) || (from.is_floating() && *to == DataType::Float64)
            }
        };
    }
    if let Some(binary) = expression.downcast_ref::<BinaryExpr>() {
        let offset_type = get_literal(binary.left()).or(get_literal(binary.right())).map(ScalarValue::data_type);
        let is_shift = *binary.op() == Operator::Plus || (*binary.op() == Operator::Minus && argument_index == 0);
        return is_shift && offset_type.is_some_and(|offset| is_exact_number(&offset));
    }
    if let Some((KernelId::Round, _)) = parse_call(expression) {
        return argument_index == 0 && is_exact_number(argument_type);
    }
    let Some(function) = expression.downcast_ref::<ScalarFunctionExpr>() else { return false };
    if is_volatile(expression) {
        return false;
    }
    let ascending = SortProperties::Ordered(SortOptions::default());
    let describe_argument = |child: &Expression| match get_literal(child) {
        Some(_) => child.get_properties(&[]).ok(),
        None => {
            let range = datafusion::logical_expr::interval_arithmetic::Interval::make_unbounded(argument_type).ok()?;
            Some(ExprProperties::new_unknown().with_order(ascending).with_range(range))
        }
    };
    let arguments: Option<Vec<ExprProperties>> = function.args().iter().map(describe_argument).collect();
    arguments.and_then(|arguments| function.fun().output_ordering(&arguments).ok()) == Some(ascending)
}
