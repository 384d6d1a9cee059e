//! Plans the optimized logical ASOF join as [`AsofJoinExec`].

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use coldq_functions::row_order::detach_tie_breakers;
use coldq_operators::asof::{AsofJoinExec, AsofSpecification, Deferral, Direction, JoinMode, OutputColumn, Probe};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::Schema;
use datafusion::catalog::Session;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchemaRef, Result, internal_err};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    AsOfJoin, Expr, Extension, LogicalPlan, Operator, UserDefinedLogicalNode, UserDefinedLogicalNodeCore,
};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};

/// Hides each ASOF join from DataFusion's physical planner, whose own operator sorts both inputs and holds one.
pub(crate) fn lower_asof_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    let lower_node = |node| match node {
        LogicalPlan::AsOfJoin(join) => {
            Ok(Transformed::yes(LogicalPlan::Extension(Extension { node: Arc::new(AsofNode(join)) })))
        }
        _ => Ok(Transformed::no(node)),
    };
    Ok(plan.transform_up_with_subqueries(lower_node)?.data)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct AsofNode(AsOfJoin);

impl PartialOrd for AsofNode {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        self.0.partial_cmp(&other.0)
    }
}

impl UserDefinedLogicalNodeCore for AsofNode {
    fn name(&self) -> &str {
        "AsofJoin"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.0.left, &self.0.right]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.0.schema
    }

    /// No rule runs after lowering, so the expressions stay private.
    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "AsofJoin: {}", self.0.match_condition)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, inputs: Vec<LogicalPlan>) -> Result<Self> {
        let Ok([left, right]) = <[LogicalPlan; 2]>::try_from(inputs) else {
            return internal_err!("an ASOF join has two inputs");
        };
        Ok(Self(AsOfJoin { left: Arc::new(left), right: Arc::new(right), ..self.0.clone() }))
    }
}

#[derive(Debug)]
pub(crate) struct AsofJoinPlanner;

#[async_trait]
impl ExtensionPlanner for AsofJoinPlanner {
    async fn plan_extension(
        &self,
        planner: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Arc<dyn ExecutionPlan>],
        session: &dyn Session,
        context: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let Some(AsofNode(join)) = node.as_any().downcast_ref() else { return Ok(None) };
        let (left, right) = (Arc::clone(&inputs[0]), Arc::clone(&inputs[1]));
        let plan_left = |expression| planner.create_physical_expr(expression, join.left.schema(), session, context);
        let plan_right = |expression| planner.create_physical_expr(expression, join.right.schema(), session, context);
        let operator = join.match_condition.op;
        let (right_time, tie_breakers) = detach_tie_breakers(&join.match_condition.right);
        let tie_breakers = tie_breakers
            .iter()
            .map(|key| Ok(PhysicalSortExpr::new(plan_right(&key.expr)?, SortOptions::new(!key.asc, key.nulls_first))));

        let (left_schema, right_schema) = (left.schema(), right.schema());
        let left_columns = (0..left_schema.fields().len()).map(|column_index| OutputColumn::Left { column_index });
        let right_columns =
            (0..right_schema.fields().len()).map(|column_index| OutputColumn::Right { probe_index: 0, column_index });
        let right_fields =
            right_schema.fields().iter().map(|field| Arc::new(field.as_ref().clone().with_nullable(true)));
        let fields: Vec<_> = left_schema.fields().iter().cloned().chain(right_fields).collect();
        let specification = AsofSpecification {
            left_keys: join.on.iter().map(|(key, _)| plan_left(key)).collect::<Result<_>>()?,
            right_keys: join.on.iter().map(|(_, key)| plan_right(key)).collect::<Result<_>>()?,
            probed_right_keys: Vec::new(),
            probes: vec![Probe {
                left_keys: Vec::new(),
                left_time: plan_left(&join.match_condition.left)?,
                is_strict: matches!(operator, Operator::Gt | Operator::Lt),
            }],
            right_time: plan_right(right_time)?,
            tie_breakers: tie_breakers.collect::<Result<_>>()?,
            scan_key_index: None,
            key_filter_limit: 0,
            is_left_larger: false,
            deferral: Deferral::UNMATCHED,
            right_outputs: right_schema
                .fields()
                .iter()
                .enumerate()
                .map(|(index, field)| Arc::new(Column::new(field.name(), index)) as _)
                .collect(),
            direction: if matches!(operator, Operator::Gt | Operator::GtEq) {
                Direction::Backward
            } else {
                Direction::Forward
            },
            output_columns: left_columns.chain(right_columns).collect(),
            output_schema: Arc::new(Schema::new_with_metadata(fields, join.schema.metadata().clone())),
        };
        specification.check_types(&left_schema, &right_schema)?;
        Ok(Some(Arc::new(AsofJoinExec::new(left, right, Arc::new(specification), JoinMode::Complete))))
    }
}
