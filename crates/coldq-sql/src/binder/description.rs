//! `DESCRIBE` and `SUMMARIZE`, which give one row for each column of a table or query.

use coldq_functions::types::{INTERVAL, VARCHAR, format_type};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{JoinType, Result};

use super::aggregation::Grouping;
use super::decorrelation::inline_projections;
use super::row_order::RowOrder;
use super::scope::Scope;
use super::{Binder, Relation, ScopeColumn, plan};
use crate::overloads::{Arithmetic, Typed};

type TypeTest = fn(&DataType) -> bool;

/// The name of each statistic, the types that it applies to, and its value for the column `x`.
const STATISTICS: &[(&str, TypeTest, &str)] = &[
    ("min", |_| true, "min(x)::VARCHAR"),
    ("max", |_| true, "max(x)::VARCHAR"),
    ("approx_unique", |_| true, "approx_count_distinct(x)"),
    ("avg", has_center, "avg(x)::VARCHAR"),
    ("std", DataType::is_numeric, "stddev(x)"),
    ("quartiles", has_center, "approx_quantile(x, [0.25, 0.5, 0.75])::VARCHAR[]"),
    ("value_count", |_| true, "count(x)"),
];
/// The columns of a summary, from one column's statistics and `row_count`. They are planned once, not for each column.
const SUMMARY_COLUMNS: &[(&str, &str)] = &[
    ("min", "min"),
    ("max", "max"),
    ("approx_unique", "approx_unique"),
    ("avg", "avg::VARCHAR"),
    ("std", "std::VARCHAR"),
    ("q25", "(quartiles::VARCHAR[])[1]"),
    ("q50", "(quartiles::VARCHAR[])[2]"),
    ("q75", "(quartiles::VARCHAR[])[3]"),
    ("count", "row_count"),
    ("null_percentage", "((1 - value_count / nullif(row_count, 0)) * 100)::DECIMAL(9, 2)"),
];

fn has_center(data_type: &DataType) -> bool {
    data_type.is_numeric() || (data_type.is_temporal() && *data_type != INTERVAL)
}

impl Binder<'_> {
    pub(super) fn describe_relation(&mut self, input: Relation) -> Result<Relation> {
        let mut relation = self.list_columns_as_rows(&input.apply_alias(None)?)?;
        relation.columns.push(ScopeColumn::new("null", Typed::from_text("YES")));
        for name in ["key", "default", "extra"] {
            relation.columns.push(ScopeColumn::new(name, Typed::create_null(&VARCHAR)?));
        }
        self.project_columns(relation)
    }

    /// Aggregates the input into one row, and joins it with a row for each column, which selects its statistics.
    pub(super) fn summarize_relation(&mut self, input: Relation) -> Result<Relation> {
        let input = input.apply_alias(None)?;
        let mut relation = self.list_columns_as_rows(&input)?;
        let index =
            self.resolver.calculate(&relation.order.keys[0].value, Arithmetic::Add, &Typed::from_value(1_i64))?;
        let mut definitions = Vec::new();
        let index = self.define_column(&index, "index", &mut definitions);
        let rows = plan::extend(relation.plan, definitions)?;
        let (mut scope, mut values) = (Scope::new(self, Vec::new()), Vec::new());
        for (_, applies_to, sql) in STATISTICS {
            let bind_statistic = |column: &ScopeColumn| match applies_to(&column.value.data_type) {
                true => scope.bind_built_in(sql, &["x"], std::slice::from_ref(&column.value)),
                false => Typed::create_null(&DataType::Null),
            };
            let elements: Vec<_> = input.columns.iter().map(bind_statistic).collect::<Result<_>>()?;
            values.push(scope.resolver.extract_element(&scope.resolver.create_list(&elements)?, &index)?);
        }
        values.push(scope.bind_built_in("count(*)", &[], &[])?);
        let (summary, _) = scope.plan_aggregation(input.plan, &Grouping::from_keys(Vec::new()))?;
        // DataFusion tracks each column of `summary`, which always has one row, as a constant, and hashes a whole projection
        // for each constant that it drops. Above a left join they are no constants, so all projections go there.
        let mut exprs = Vec::from_iter(values.iter().map(|value| value.expr.clone()));
        let summary = inline_projections(summary, &mut exprs)?;
        let mut outputs = plan::list_columns(&rows);
        let names = Vec::from_iter(STATISTICS.iter().map(|&(name, ..)| name).chain(["row_count"]));
        for (name, value, expr) in itertools::izip!(&names, &mut values, exprs) {
            let column = self.create_column(name);
            outputs.push(expr.alias(&column.name));
            *value = Typed::from_column(column, value.data_type.clone());
        }
        relation.plan = plan::project(plan::join(rows, summary, JoinType::Left, [])?, outputs)?;
        let mut scope = Scope::new(self, Vec::new());
        for (name, sql) in SUMMARY_COLUMNS {
            relation.columns.push(ScopeColumn::new(*name, scope.bind_built_in(sql, &names, &values)?));
        }
        self.project_columns(relation)
    }

    /// Returns the name and the type of each column. The one key of the order is its index.
    fn list_columns_as_rows(&mut self, input: &Relation) -> Result<Relation> {
        let describe_column = |column: &ScopeColumn| {
            vec![Typed::from_text(&column.name), Typed::from_text(format_type(&column.value.data_type))]
        };
        let rows: Vec<_> = input.columns.iter().map(describe_column).collect();
        let columns = ["column_name", "column_type"].map(|name| (name.to_owned(), VARCHAR));
        let relation = self.create_constant_relation(columns.into(), &rows)?;
        Ok(Relation { order: RowOrder::from_request(relation.order.keys), ..relation })
    }

    /// Computes the relation's columns, which may be any expressions.
    fn project_columns(&mut self, mut relation: Relation) -> Result<Relation> {
        let mut definitions = Vec::new();
        for column in &mut relation.columns {
            column.value = self.define_column(&column.value, &column.name, &mut definitions);
        }
        Ok(Relation { plan: plan::extend(relation.plan, definitions)?, ..relation })
    }
}
