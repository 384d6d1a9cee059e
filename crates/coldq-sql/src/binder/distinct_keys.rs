//! Counts distinct tuples, strings or timestamps by grouping by them first. A table of keys stores wide values more
//! compactly than the sets of `count_distinct`, and the groups of a clustered timestamp finish in place.

use coldq_functions::AggregateId;
use coldq_functions::types::{BIGINT, HUGEINT, has_interval};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use itertools::Itertools;

use super::aggregation::create_call;
use super::plan;
use super::scope::Scope;
use crate::overloads::Typed;
use crate::overloads::aggregate::PrimitiveCall;

/// Returns the arguments of a call of the kernel `name`.
pub(super) fn find_arguments<'e>(expr: &'e Expr, name: &str) -> Option<&'e [Expr]> {
    let Expr::ScalarFunction(call) = expr else { return None };
    (call.name() == name).then(|| &call.args[..call.args.len() - 1])
}

fn find_counted_fields(call: &PrimitiveCall, input: &LogicalPlan) -> Option<Vec<Typed>> {
    let fields = match call.arguments[0].get_type(input.schema()).ok()? {
        DataType::Utf8View | DataType::Timestamp(..) => &call.arguments[..1],
        _ => find_arguments(&find_arguments(&call.arguments[0], "nested_key")?[0], "struct_pack")?,
    };
    let add_type = |field: &Expr| {
        Some(Typed::new(
            field.clone(),
            field.get_type(input.schema()).ok().filter(|data_type| !has_interval(data_type) && !data_type.is_null())?,
        ))
    };
    let is_distinct_count = AggregateId::identify_function(&call.function) == Some(AggregateId::CountDistinct);
    is_distinct_count.then(|| fields.iter().map(add_type).collect())?
}

impl Scope<'_, '_> {
    /// Uses two aggregations if one of `calls` is such a count, and the others can be computed from their own results.
    pub(super) fn aggregate_groups(
        &mut self,
        input: LogicalPlan,
        keys: Vec<Expr>,
        calls: Vec<(Column, PrimitiveCall)>,
    ) -> Result<LogicalPlan> {
        use AggregateId::{Count, Max, Min, Sum};
        let identify_call = |call: &PrimitiveCall| AggregateId::identify_function(&call.function);
        let (plain_calls, other_calls): (Vec<_>, Vec<_>) =
            calls.iter().cloned().partition(|(_, call)| matches!(identify_call(call), Some(Count | Max | Min | Sum)));
        let count = other_calls.into_iter().exactly_one().ok();
        let Some((fields, (column, count))) =
            count.and_then(|count| Some((find_counted_fields(&count.1, &input)?, count)))
        else {
            return plan::aggregate(input, keys, calls.into_iter().map(create_call).collect());
        };
        let mut definitions = Vec::new();
        let mut define_key = |value: Typed| self.binder.define_column(&value, "distinct", &mut definitions).expr;
        let filter = count.filter.map(Typed::from_predicate).map(&mut define_key);
        let is_tuple = fields[0].expr != count.arguments[0];
        let fields = fields.into_iter().map(define_key).collect_vec();
        let arguments = vec![if is_tuple { lit(1_i64) } else { fields[0].clone() }];
        let inner_keys = keys.iter().cloned().chain(fields).chain(filter.clone()).collect();
        let count = PrimitiveCall { function: Count.get_function(), arguments, filter, ..count };
        let (mut inner_calls, mut outer_calls, mut counts) =
            (Vec::new(), vec![create_call((column, count))], Vec::new());
        for (mut column, call) in plain_calls {
            let partial = self.binder.create_column(call.function.name());
            let mut outer_call =
                PrimitiveCall { arguments: vec![Expr::Column(partial.clone())], filter: None, ..call.clone() };
            if identify_call(&call) == Some(Count) {
                outer_call.function = Sum.get_function();
                let count_column = std::mem::replace(&mut column, self.binder.create_column("sum"));
                let total = self.resolver.cast(&Typed::from_column(column.clone(), HUGEINT), &BIGINT)?;
                counts.push(self.resolver.coalesce(&[total, Typed::from_value(0_i64)])?.expr.alias(count_column.name));
            }
            inner_calls.push(create_call((partial, call)));
            outer_calls.push(create_call((column, outer_call)));
        }
        let inner = plan::aggregate(plan::extend(input, definitions)?, inner_keys, inner_calls)?;
        plan::extend(plan::aggregate(inner, keys, outer_calls)?, counts)
    }
}
