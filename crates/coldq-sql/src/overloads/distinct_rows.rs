//! `DISTINCT` in the aggregates whose primitives have no such form. It lists the distinct rows of the arguments, and
//! computes each primitive from that list.

use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};

use super::aggregate::{AggregateCall, PrimitiveCall};
use super::lambda::{create_element, transform_list};
use super::{Resolver, Typed};

pub(super) fn needs_distinct_rows(name: &str) -> bool {
    const PREFIXES: &[&str] =
        &["bit_", "corr", "covar_", "kurtosis", "product", "regr_", "sem", "skewness", "stddev", "var"];
    PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

impl Resolver {
    /// Applies the aggregate `name` to `rows`, a list of tuples of its arguments.
    pub(super) fn aggregate_listed_rows(&self, name: &str, rows: &Typed) -> Result<Typed> {
        let parameters = create_element(rows)?;
        let arguments: Vec<Typed> = self.list_fields(&parameters[0])?.into_iter().map(|(_, value)| value).collect();
        let call = AggregateCall {
            name,
            arguments: &arguments,
            is_distinct: false,
            filter: None,
            order_by: Vec::new(),
            input_order: &[],
            is_window: false,
        };
        self.call_aggregate(call, &mut |PrimitiveCall { function, arguments, is_distinct: _, filter, return_type }| {
            let mut lists = vec![Typed::from_text(function.name())];
            let condition = filter.map_or(Typed::from_value(true), Typed::from_predicate);
            let is_selected = transform_list(rows, &condition, &parameters)?;
            let selected_rows = rows.apply("list_where", [is_selected], rows.data_type.clone())?;
            for argument in arguments {
                let data_type = get_argument_type(&argument, &parameters[0])?;
                lists.push(transform_list(&selected_rows, &Typed::new(argument, data_type), &parameters)?);
            }
            Typed::call_kernel("aggregate_elements", lists, return_type)
        })
    }
}

fn get_argument_type(argument: &Expr, element: &Typed) -> Result<DataType> {
    let field = Field::new(element.expr.qualified_name().1, element.data_type.clone(), true);
    argument.get_type(&DFSchema::try_from(Schema::new(vec![field]))?)
}
