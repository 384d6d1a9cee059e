//! A frame to `UNBOUNDED FOLLOWING` is a running frame over the rows in reverse order, which needs no rows in memory.

use std::sync::Arc;

use coldq_fragment::BatchStream;
use coldq_functions::aggregates::ArgExtreme;
use coldq_functions::get_aggregate;
use coldq_functions::kernels::list::{decode_sort_options, encode_sort_options};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::{BinaryExpr, Literal, lit};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, StandardWindowExpr};
use datafusion::physical_plan::WindowExpr;
use futures::TryStreamExt;
use itertools::{Itertools, iproduct};

use super::call::find_aggregate;
use super::large_partition::is_quantile;
use crate::batches::concatenate_batches;

/// The aggregates whose results do not depend on the order of a frame's rows, apart from rounding.
const COMMUTATIVE_AGGREGATES: [&str; 12] = [
    "bit_and",
    "bit_or",
    "bit_xor",
    "co_moment",
    "count",
    "fourth_moment",
    "fsum",
    "max",
    "min",
    "product",
    "sum",
    "third_moment",
];

/// Returns a function with a running frame that has the results of `window` if the rows are reversed, if there is one.
pub(super) fn reverse_window(window: &dyn WindowExpr, schema: &SchemaRef) -> Option<Arc<dyn WindowExpr>> {
    let reversed = match find_aggregate(window.as_any()) {
        Some((aggregate, filter)) if !aggregate.is_reversed() && aggregate.order_bys().is_empty() => {
            let aggregate = match COMMUTATIVE_AGGREGATES.contains(&aggregate.fun().name()) || is_quantile(aggregate) {
                true => aggregate.clone(),
                false if aggregate.is_distinct() => return None,
                false => reverse_selection(aggregate, schema)?,
            };
            let order_by: Vec<_> = window.order_by().iter().map(PhysicalSortExpr::reverse).collect();
            let (aggregate, frame) = (Arc::new(aggregate), Arc::new(window.get_window_frame().reverse()));
            Arc::new(PlainAggregateWindowExpr::new(aggregate, window.partition_by(), &order_by, frame, filter.cloned()))
        }
        _ => window.as_any().downcast_ref::<StandardWindowExpr>()?.get_reverse_expr()?,
    };
    (reversed.get_window_frame().start_bound.is_unbounded() && reversed.uses_bounded_memory()).then_some(reversed)
}

/// Among equal rows [`ArgExtreme`] keeps the first as a minimum, and the last as a maximum. So the opposite variant,
/// with every key in the opposite order, selects the same row from reversed rows. Returns `None` for other functions.
fn reverse_selection(aggregate: &AggregateFunctionExpr, schema: &SchemaRef) -> Option<AggregateFunctionExpr> {
    let variants = iproduct!([false, true], [false, true]);
    let mut variants = variants.map(|(is_max, skips_null_values)| ArgExtreme { is_max, skips_null_values });
    let variant = variants.find(|variant| variant.get_name() == aggregate.fun().name())?;
    let mut arguments = aggregate.expressions();
    let [_, key, tie_arguments @ ..] = &mut arguments[..] else { return None };
    *key = Arc::new(BinaryExpr::new(Arc::clone(key), Operator::BitwiseXor, lit(-1_i64)));
    if let Some(options) = tie_arguments.last_mut() {
        let reverse_digit = |digit: u8| encode_sort_options(!decode_sort_options((digit - b'0').into()));
        *options = lit(options.downcast_ref::<Literal>()?.value().to_string().bytes().map(reverse_digit).join(""));
    }
    let function = get_aggregate(ArgExtreme { is_max: !variant.is_max, ..variant }.get_name()).ok()?;
    let builder = AggregateExprBuilder::new(Arc::clone(function), arguments);
    builder.schema(Arc::clone(schema)).alias(aggregate.name()).build().ok()
}

/// Reads any number of rows at a time from a stream.
pub(super) struct RowReader {
    batches: BatchStream,
    /// The rows before those of `batches`.
    unread_rows: RecordBatch,
}

impl RowReader {
    pub fn new(batches: BatchStream, schema: SchemaRef) -> Self {
        Self { batches, unread_rows: RecordBatch::new_empty(schema) }
    }

    pub async fn read_rows(&mut self, row_count: usize) -> Result<RecordBatch> {
        let (mut parts, mut missing_count) = (Vec::new(), row_count);
        while missing_count > self.unread_rows.num_rows() {
            missing_count -= self.unread_rows.num_rows();
            let batch = self.batches.try_next().await?;
            let batch = batch.ok_or_else(|| internal_datafusion_err!("{missing_count} window results are missing"))?;
            parts.push(std::mem::replace(&mut self.unread_rows, batch));
        }
        parts.push(self.unread_rows.slice(0, missing_count));
        self.unread_rows = self.unread_rows.slice(missing_count, self.unread_rows.num_rows() - missing_count);
        concatenate_batches(self.unread_rows.schema(), parts.into_iter().filter(|part| part.num_rows() > 0))
    }
}
