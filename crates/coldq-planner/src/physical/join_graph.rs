//! A tree of inner joins as a list of inputs and a list of conditions, and the joins that make a tree of them again.
//!
//! The columns of all inputs are numbered consecutively, and every expression here refers to those numbers.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::NearestHint;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result, internal_datafusion_err};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{conjunction_opt, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::utils::{JoinFilter, build_join_schema};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;

use crate::columns::{create_column, get_column_index, get_column_indices};
use crate::join_columns::{JoinColumns, LEFT, RIGHT};
use crate::row_pipeline::{can_substitute, project_columns, substitute_all, substitute_columns};
use crate::statistics::CardinalityEstimator;

/// A set of a join's inputs, one bit for each.
pub(super) type InputSet = u128;

#[derive(Clone)]
pub(super) enum Condition {
    Keys([Expression; 2]),
    Filter(Expression),
}

impl Condition {
    pub fn list_expressions(&self) -> &[Expression] {
        match self {
            Self::Keys(keys) => keys,
            Self::Filter(filter) => std::slice::from_ref(filter),
        }
    }
}

fn list_column_numbers<'a>(expressions: impl IntoIterator<Item = &'a Expression>) -> Vec<usize> {
    expressions.into_iter().flat_map(collect_columns).map(|column| column.index()).collect()
}

/// Rewrites `expression` for rows of `schema`, whose columns have `numbers`.
fn localize_expression(expression: &Expression, numbers: &[usize], schema: &Schema) -> Result<Expression> {
    let localize_node = |node: Expression| {
        let Some(number) = get_column_index(&node) else { return Ok(Transformed::no(node)) };
        let index = numbers.iter().position(|&other| other == number);
        let index = index.ok_or_else(|| internal_datafusion_err!("a reordered join lacks the column {node}"))?;
        Ok(Transformed::yes(create_column(schema, index)))
    };
    Arc::clone(expression).transform_up(localize_node).data()
}

/// An input, or a join of some.
#[derive(Clone)]
pub(super) struct Subtree {
    pub plan: Plan,
    column_numbers: Vec<usize>,
}

impl Subtree {
    /// Rewrites `expression` for the rows of the plan.
    pub fn localize_expression(&self, expression: &Expression) -> Result<Expression> {
        localize_expression(expression, &self.column_numbers, &self.plan.schema())
    }

    pub fn project_columns(&self, columns: &[Expression], schema: &Schema) -> Result<Plan> {
        let columns: Vec<_> = columns.iter().map(|column| self.localize_expression(column)).try_collect()?;
        project_columns(Arc::clone(&self.plan), &columns, schema)
    }

    /// Drops the columns that none of `expressions` reads.
    pub fn keep_columns<'a>(self, expressions: impl IntoIterator<Item = &'a Expression>) -> Result<Self> {
        let (numbers, schema) = (list_column_numbers(expressions), self.plan.schema());
        let (indices, column_numbers): (Vec<_>, _) =
            self.column_numbers.into_iter().enumerate().filter(|(_, number)| numbers.contains(number)).unzip();
        let columns = indices.iter().map(|&index| create_column(&schema, index)).collect_vec();
        Ok(Self { plan: project_columns(self.plan, &columns, &schema.project(&indices)?)?, column_numbers })
    }

    /// Of each pair of keys, the first reads `self`, and the second `right`.
    pub fn join_with(&self, right: &Self, join_type: JoinType, conditions: &[Condition]) -> Result<Self> {
        let mut column_numbers = [&self.column_numbers[..], &right.column_numbers].concat();
        let (mut keys, mut filters) = (Vec::new(), Vec::new());
        for condition in conditions {
            match condition {
                Condition::Keys([left_key, right_key]) => {
                    keys.push((self.localize_expression(left_key)?, right.localize_expression(right_key)?))
                }
                Condition::Filter(filter) => filters.push(Arc::clone(filter)),
            }
        }
        let (left, right) = (Arc::clone(&self.plan), Arc::clone(&right.plan));
        let create_filter = |filter: Expression| -> Result<JoinFilter> {
            let (schema, sources) = build_join_schema(&left.schema(), &right.schema(), &JoinType::Inner);
            let read_numbers = list_column_numbers([&filter]);
            let (indices, numbers): (Vec<_>, Vec<_>) =
                column_numbers.iter().copied().enumerate().filter(|(_, number)| read_numbers.contains(number)).unzip();
            let (schema, sources) = (schema.project(&indices)?, indices.iter().map(|&index| sources[index].clone()));
            Ok(JoinFilter::new(localize_expression(&filter, &numbers, &schema)?, sources.collect(), Arc::new(schema)))
        };
        let plan: Plan = match conjunction_opt(filters).map(create_filter).transpose()? {
            filter if !keys.is_empty() => {
                let (mode, nulls) = (PartitionMode::CollectLeft, NullEquality::NullEqualsNothing);
                Arc::new(HashJoinExec::try_new(left, right, keys, filter, &join_type, None, mode, nulls, false)?)
            }
            None if join_type == JoinType::Inner => Arc::new(CrossJoinExec::new(left, right)),
            filter => Arc::new(NestedLoopJoinExec::try_new(left, right, filter, &join_type, None)?),
        };
        column_numbers.truncate(plan.schema().fields().len());
        Ok(Self { plan, column_numbers })
    }
}

/// The conditions of a join that may be moved.
struct JoinConditions<'a> {
    keys: &'a [(Expression, Expression)],
    filter: Option<&'a JoinFilter>,
}

impl<'a> JoinConditions<'a> {
    fn detect(node: &'a Plan) -> Option<Self> {
        let conditions = match node.downcast_ref::<HashJoinExec>() {
            Some(join) if join.null_equality() == NullEquality::NullEqualsNull => return None,
            Some(join) => Self { keys: join.on(), filter: join.filter() },
            None => Self { keys: &[], filter: node.downcast_ref().and_then(NestedLoopJoinExec::filter) },
        };
        // The hint is valid for exactly these inputs and conditions.
        if conditions.filter.is_some_and(NearestHint::is_in_filter) {
            return None;
        }
        let keys = conditions.keys.iter().flat_map(|(left, right)| [left, right]);
        (!keys.chain(conditions.filter.map(JoinFilter::expression)).any(is_volatile)).then_some(conditions)
    }

    /// `columns` has the columns of each side.
    fn substitute_columns(&self, columns: &[Vec<Expression>; 2]) -> Result<Vec<Condition>> {
        let mut conditions = Vec::new();
        for (left, right) in self.keys {
            let keys = [substitute_columns(left, &columns[LEFT])?, substitute_columns(right, &columns[RIGHT])?];
            conditions.push(Condition::Keys(keys));
        }
        if let Some(filter) = self.filter {
            let sources = filter.column_indices().iter();
            let sources = sources.map(|source| &columns[usize::from(source.side == JoinSide::Right)][source.index]);
            let filter = substitute_columns(filter.expression(), &sources.cloned().collect_vec())?;
            conditions.extend(split_conjunction(&filter).into_iter().cloned().map(Condition::Filter));
        }
        Ok(conditions)
    }
}

#[derive(Default)]
pub(super) struct JoinGraph {
    pub inputs: Vec<Subtree>,
    pub conditions: Vec<Condition>,
    column_count: usize,
}

impl JoinGraph {
    /// Adds the inputs and conditions of `plan`, and returns its columns. Those at `key_indices` are the keys of its
    /// parent, which DataFusion computes in a projection.
    #[recursive::recursive]
    pub fn add_plan(
        &mut self,
        plan: &Plan,
        key_indices: &[usize],
        estimator: &mut CardinalityEstimator,
    ) -> Result<Vec<Expression>> {
        let (input_count, condition_count) = (self.inputs.len(), self.conditions.len());
        if let Some(columns) =
            self.add_children(plan, key_indices, estimator)?.filter(|_| self.inputs.len() > input_count + 1)
        {
            return Ok(columns);
        }
        self.inputs.truncate(input_count);
        self.conditions.truncate(condition_count);
        let (input, columns) = self.number_columns(plan);
        self.inputs.push(input);
        Ok(columns)
    }

    fn number_columns(&mut self, plan: &Plan) -> (Subtree, Vec<Expression>) {
        let schema = plan.schema();
        let number_column = |(number, field): (usize, _)| (number, Arc::new(Column::new(field, number)) as Expression);
        let names = schema.fields().iter().map(|field| field.name().as_str());
        let (column_numbers, columns) = (self.column_count..).zip(names).map(number_column).unzip();
        self.column_count += schema.fields().len();
        (Subtree { plan: Arc::clone(plan), column_numbers }, columns)
    }

    /// Returns `None` if `plan` must stay one input.
    fn add_children(
        &mut self,
        plan: &Plan,
        key_indices: &[usize],
        estimator: &mut CardinalityEstimator,
    ) -> Result<Option<Vec<Expression>>> {
        if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let columns = projection.expr().iter().map(|column| Arc::clone(&column.expr)).collect_vec();
            let can_move = |(index, column): (usize, &Expression)| {
                column.is::<Column>() || (key_indices.contains(&index) && !is_volatile(column))
            };
            if !columns.iter().enumerate().all(can_move) {
                return Ok(None);
            }
            let columns = substitute_all(&columns, &self.add_plan(projection.input(), &[], estimator)?)?;
            return Ok(columns.iter().all(can_substitute).then_some(columns));
        }
        let (Some(join), Some(conditions)) = (JoinColumns::detect(plan), JoinConditions::detect(plan)) else {
            return Ok(None);
        };
        let [left, right] = [LEFT, RIGHT].map(|side| plan.children()[side]);
        let keys: [Vec<_>; 2] = conditions.keys.iter().cloned().unzip().into();
        let [left_keys, right_keys] = keys.map(|keys| get_column_indices(&keys));
        let columns = match join.join_type {
            JoinType::Inner => {
                let columns =
                    [self.add_plan(left, &left_keys, estimator)?, self.add_plan(right, &right_keys, estimator)?];
                self.conditions.extend(conditions.substitute_columns(&columns)?);
                columns
            }
            JoinType::LeftSemi => {
                let (right, right_columns) = self.number_columns(right);
                let columns = [self.add_plan(left, &left_keys, estimator)?, right_columns];
                if !self.add_semi_join(&right, &conditions.substitute_columns(&columns)?, estimator)? {
                    return Ok(None);
                }
                columns
            }
            _ => return Ok(None),
        };
        Ok(join.sources.iter().map(|source| source.map(|(side, index)| Arc::clone(&columns[side][index]))).collect())
    }

    /// Moves a semi join with a smaller `right` side down to the one input that it filters, if there is one.
    fn add_semi_join(
        &mut self,
        right: &Subtree,
        conditions: &[Condition],
        estimator: &mut CardinalityEstimator,
    ) -> Result<bool> {
        let numbers = list_column_numbers(conditions.iter().flat_map(Condition::list_expressions));
        let is_read = |input: &&mut Subtree| input.column_numbers.iter().any(|number| numbers.contains(number));
        let Ok(input) = self.inputs.iter_mut().filter(is_read).exactly_one() else { return Ok(false) };
        let is_smaller = estimator.estimate_row_count(&right.plan)? < estimator.estimate_row_count(&input.plan)?;
        if is_smaller {
            *input = input.join_with(right, JoinType::LeftSemi, conditions)?;
        }
        Ok(is_smaller)
    }

    pub fn find_inputs(&self, expressions: &[Expression]) -> InputSet {
        let numbers = list_column_numbers(expressions);
        let is_read = |input: &Subtree| input.column_numbers.iter().any(|number| numbers.contains(number));
        self.inputs.iter().positions(is_read).fold(0, |inputs, index| inputs | 1 << index)
    }

    /// Returns `condition` as a join whose left side has `left_inputs` needs it.
    pub fn orient_keys(&self, condition: &Condition, left_inputs: InputSet) -> Condition {
        let Condition::Keys([first, second]) = condition.clone() else { return condition.clone() };
        let [first_inputs, second_inputs] = [&first, &second].map(|key| self.find_inputs(std::slice::from_ref(key)));
        if first_inputs & !left_inputs == 0 && second_inputs & left_inputs == 0 {
            Condition::Keys([first, second])
        } else if second_inputs & !left_inputs == 0 && first_inputs & left_inputs == 0 {
            Condition::Keys([second, first])
        } else {
            Condition::Filter(Arc::new(BinaryExpr::new(first, Operator::Eq, second)))
        }
    }
}
