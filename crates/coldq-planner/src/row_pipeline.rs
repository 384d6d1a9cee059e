//! Looks through filters and projections, to reach the node below them.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_scan::TableScanExec;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;

use crate::columns::create_column;

/// Substitution repeats shared subexpressions, so nested projections could otherwise grow exponentially.
const MAX_EXPRESSION_SIZE: usize = 1000;

/// A plan, written as filters and then a projection over `source`.
#[derive(Debug, Clone)]
pub(crate) struct RowPipeline {
    pub source: Plan,
    /// In the order of their evaluation.
    pub filters: Vec<Expression>,
    pub columns: Vec<Expression>,
}

pub(crate) fn list_columns(schema: &Schema) -> Vec<Expression> {
    (0..schema.fields().len()).map(|index| create_column(schema, index)).collect()
}

/// Replaces each reference to column `i` in `expression` by `columns[i]`.
pub(crate) fn substitute_columns(expression: &Expression, columns: &[Expression]) -> Result<Expression> {
    let substitute = |node: Expression| {
        Ok(match node.downcast_ref::<Column>() {
            Some(column) => Transformed::yes(Arc::clone(&columns[column.index()])),
            None => Transformed::no(node),
        })
    };
    Ok(Arc::clone(expression).transform_up(substitute)?.data)
}

pub(crate) fn substitute_all(expressions: &[Expression], columns: &[Expression]) -> Result<Vec<Expression>> {
    expressions.iter().map(|expression| substitute_columns(expression, columns)).collect()
}

/// Returns `columns` of `input`, under the names of `schema`.
pub(crate) fn project_columns(input: Plan, columns: &[Expression], schema: &Schema) -> Result<Plan> {
    if *input.schema() == *schema && columns == list_columns(schema) {
        return Ok(input);
    }
    let names = schema.fields().iter().map(|field| field.name().clone());
    Ok(Arc::new(ProjectionExec::try_new(columns.iter().cloned().zip(names), input)?))
}

pub(crate) fn can_substitute(expression: &Expression) -> bool {
    let mut node_count = 0;
    let count_node = |_: &Expression| {
        node_count += 1;
        Ok(if node_count > MAX_EXPRESSION_SIZE { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    matches!(expression.apply(count_node), Ok(TreeNodeRecursion::Continue)) && !is_volatile(expression)
}

impl RowPipeline {
    pub fn decompose(plan: &Plan) -> Result<Self> {
        let whole_plan = Self { source: Arc::clone(plan), filters: Vec::new(), columns: list_columns(&plan.schema()) };
        let pipeline = if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let input = Self::decompose(projection.input())?;
            let columns = projection.expr().iter().map(|column| input.lower_expression(&column.expr));
            Self { columns: columns.collect::<Result<_>>()?, ..input }
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>().filter(|_| plan.fetch().is_none()) {
            let mut input = Self::decompose(filter.input())?;
            input.filters.push(input.lower_expression(filter.predicate())?);
            if let Some(projection) = filter.projection() {
                input.columns = projection.iter().map(|&index| Arc::clone(&input.columns[index])).collect();
            }
            input
        } else if plan.is::<CooperativeExec>() {
            Self::decompose(plan.children()[0])?
        } else {
            return Ok(whole_plan);
        };
        Ok(if pipeline.columns.iter().chain(&pipeline.filters).all(can_substitute) { pipeline } else { whole_plan })
    }

    /// Rewrites an expression on the pipeline's output as one on its source.
    pub fn lower_expression(&self, expression: &Expression) -> Result<Expression> {
        substitute_columns(expression, &self.columns)
    }
}

/// A plan that is a projection of one filtered table.
#[derive(Debug, Clone)]
pub(crate) struct ScanSource {
    pub scan: TableScanExec,
    pub columns: Vec<Expression>,
}

impl ScanSource {
    pub fn detect(plan: &Plan) -> Result<Option<Self>> {
        let RowPipeline { source, filters, columns } = RowPipeline::decompose(plan)?;
        let Some(scan) = source.downcast_ref::<TableScanExec>().filter(|scan| scan.get_limit().is_none()) else {
            return Ok(None);
        };
        let scan = filters.iter().try_fold(scan.clone(), |scan, filter| scan.with_filter(filter))?;
        Ok(Some(Self { scan, columns }))
    }
}
