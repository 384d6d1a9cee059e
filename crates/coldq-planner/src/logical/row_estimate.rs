//! Rough row counts of logical plans, from table sizes and fixed selectivities. They only rank join orders.

use std::collections::HashMap;

use datafusion::common::{Column, JoinType};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{BinaryExpr, Expr, FetchType, LogicalPlan, MaterializedCtePlan, Operator, TableScan};

const UNKNOWN_ROW_COUNT: f64 = 1000.0;
const EQUALITY_SELECTIVITY: f64 = 0.05;
pub(super) const OTHER_SELECTIVITY: f64 = 0.3;
/// The groups of an aggregation for each input row, where its keys do not bound them lower.
const GROUP_FRACTION: f64 = 0.25;

#[derive(Debug, Clone)]
pub(super) struct RowEstimate {
    pub row_count: f64,
    /// The rows before any filter. A key has at most this many values.
    pub unfiltered_row_count: f64,
    /// Upper bounds on the distinct values of columns, before any filter.
    domain_sizes: HashMap<Column, f64>,
}

impl RowEstimate {
    fn from_row_count(row_count: f64) -> Self {
        Self { row_count, unfiltered_row_count: row_count, domain_sizes: HashMap::new() }
    }

    pub fn get_domain_size(&self, expr: &Expr) -> f64 {
        let get_size = |column| self.domain_sizes.get(column).copied().unwrap_or(self.unfiltered_row_count);
        expr.column_refs().into_iter().map(get_size).product::<f64>().clamp(1.0, self.unfiltered_row_count.max(1.0))
    }

    fn scale(self, selectivity: f64) -> Self {
        Self { row_count: (self.row_count * selectivity).max(1.0), ..self }
    }

    fn estimate_selectivity(&self, predicate: &Expr) -> f64 {
        // A domain size is only an upper bound, and is trusted only when it is well below the row count.
        let estimate_equality = |value: &Expr| match self.get_domain_size(value) {
            size if size * 10.0 < self.unfiltered_row_count => 1.0 / size,
            size => EQUALITY_SELECTIVITY.max(1.0 / size),
        };
        match predicate {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
                self.estimate_selectivity(left) * self.estimate_selectivity(right)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                (self.estimate_selectivity(left) + self.estimate_selectivity(right)).min(1.0)
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, .. }) => estimate_equality(left),
            Expr::InList(list) if !list.negated => (estimate_equality(&list.expr) * list.list.len() as f64).min(1.0),
            Expr::BinaryExpr(BinaryExpr { op: Operator::NotEq, .. })
            | Expr::IsNotNull(_)
            | Expr::Not(_)
            | Expr::InList(_) => 0.9,
            _ => OTHER_SELECTIVITY,
        }
    }

    fn apply_filters<'a>(self, predicates: impl IntoIterator<Item = &'a Expr>) -> Self {
        let selectivity = predicates.into_iter().map(|predicate| self.estimate_selectivity(predicate)).product();
        self.scale(selectivity)
    }
}

fn estimate_scan(scan: &TableScan) -> RowEstimate {
    let statistics = source_as_provider(&scan.source).ok().and_then(|provider| provider.statistics());
    let row_count = statistics.as_ref().and_then(|statistics| statistics.num_rows.get_value());
    let mut estimate = RowEstimate::from_row_count(row_count.map_or(UNKNOWN_ROW_COUNT, |&count| count as f64));
    for (index, field) in scan.source.schema().fields().iter().enumerate() {
        let distinct_count =
            statistics.as_ref().and_then(|table| table.column_statistics.get(index)?.distinct_count.get_value());
        let size = distinct_count.map_or(estimate.row_count, |&count| count as f64);
        estimate.domain_sizes.insert(Column::new(Some(scan.table_name.clone()), field.name()), size);
    }
    estimate.apply_filters(&scan.filters)
}

/// Estimates plans, and remembers the materialized common table expressions that it has seen.
#[derive(Default)]
pub(super) struct RowEstimator {
    materialized_row_counts: HashMap<u64, f64>,
}

impl RowEstimator {
    pub fn record_materialized_table(&mut self, id: u64, body: &LogicalPlan) {
        self.materialized_row_counts.insert(id, self.estimate_plan(body).row_count);
    }

    #[recursive::recursive]
    pub fn estimate_plan(&self, plan: &LogicalPlan) -> RowEstimate {
        let mut inputs: Vec<RowEstimate> = plan.inputs().into_iter().map(|input| self.estimate_plan(input)).collect();
        match plan {
            LogicalPlan::TableScan(scan) => estimate_scan(scan),
            LogicalPlan::Values(values) => RowEstimate::from_row_count(values.values.len() as f64),
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) => RowEstimate::from_row_count(
                self.materialized_row_counts.get(&scan.id().as_u64()).copied().unwrap_or(UNKNOWN_ROW_COUNT),
            ),
            LogicalPlan::Filter(filter) => inputs.remove(0).apply_filters([&filter.predicate]),
            LogicalPlan::Projection(projection) => {
                let sizes = projection.expr.iter().map(|expr| inputs[0].get_domain_size(expr));
                RowEstimate { domain_sizes: projection.schema.columns().into_iter().zip(sizes).collect(), ..inputs[0] }
            }
            LogicalPlan::Aggregate(aggregate) => {
                let input = inputs.remove(0);
                let key_count = aggregate.group_expr.iter().map(|key| input.get_domain_size(key)).product::<f64>();
                let count_groups = |row_count: f64| key_count.min(row_count * GROUP_FRACTION).max(1.0);
                RowEstimate {
                    row_count: count_groups(input.row_count),
                    unfiltered_row_count: count_groups(input.unfiltered_row_count),
                    ..input
                }
            }
            LogicalPlan::Limit(limit) if let Ok(FetchType::Literal(Some(fetch))) = limit.get_fetch_type() => {
                RowEstimate { row_count: inputs[0].row_count.min(fetch as f64), ..inputs.remove(0) }
            }
            LogicalPlan::Union(_) => RowEstimate {
                unfiltered_row_count: inputs.iter().map(|input| input.unfiltered_row_count).sum(),
                ..RowEstimate::from_row_count(inputs.iter().map(|input| input.row_count).sum())
            },
            LogicalPlan::Unnest(_) => RowEstimate::from_row_count(inputs[0].row_count * 10.0),
            LogicalPlan::Join(join) => {
                let (right, mut left) = (inputs.remove(1), inputs.remove(0));
                let unfiltered_row_count = left.unfiltered_row_count.max(right.unfiltered_row_count);
                // Each row of the larger table is assumed to reference one row of the smaller.
                let key_count = left.unfiltered_row_count.min(right.unfiltered_row_count);
                let pair_count =
                    left.row_count * right.row_count / if join.on.is_empty() { 1.0 } else { key_count.max(1.0) };
                let row_count = match join.join_type {
                    JoinType::LeftSemi | JoinType::LeftAnti => return left.scale(OTHER_SELECTIVITY),
                    JoinType::Inner => pair_count.max(1.0),
                    JoinType::Left => pair_count.max(left.row_count),
                    _ => pair_count.max(left.row_count).max(right.row_count),
                };
                left.domain_sizes.extend(right.domain_sizes);
                RowEstimate { row_count, unfiltered_row_count, ..left }
            }
            _ => inputs.into_iter().next().unwrap_or(RowEstimate::from_row_count(1.0)),
        }
    }
}
