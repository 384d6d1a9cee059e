//! Compares each path of the aggregate with DataFusion's own.

use datafusion::arrow::array::{ArrayRef, Int64Array, StringViewArray};
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::execution::memory_pool::GreedyMemoryPool;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::functions_aggregate::{count::count_udaf, sum::sum_udaf};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::{Column, col, is_null, lit};
use datafusion::physical_plan::aggregates::{AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::collect;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::batches::split_into_batches;
use crate::sort::packed::sort_row_indices;
use crate::specialize_node;

/// Returns a `number` and a `text` that both follow from `create_key`, and a `value`. NULLs start late.
fn create_rows(row_count: i64, mut create_key: impl FnMut(i64) -> i64) -> Result<RecordBatch> {
    let keys: Vec<i64> = (0..row_count).map(&mut create_key).collect();
    let numbers: Int64Array = keys.iter().map(|&key| (key % 20_000 != 19_999).then_some(key / 3)).collect();
    let texts: StringViewArray =
        keys.iter().map(|key| [None, Some("a"), Some("over twelve bytes")][*key as usize % 3]).collect();
    let values: Int64Array = (0..row_count).map(|index| (index < 20_000 || index % 7 > 0).then_some(index)).collect();
    let columns: [(&str, ArrayRef); 3] =
        [("number", Arc::new(numbers)), ("text", Arc::new(texts)), ("value", Arc::new(values))];
    Ok(RecordBatch::try_from_iter_with_nullable(columns.map(|(name, column)| (name, column, true)))?)
}

/// Aggregates `rows` in the steps `modes`, and returns the sorted groups. Each of `sets` has a NULL flag for each key.
async fn aggregate_rows(
    rows: &RecordBatch,
    sets: &[[bool; 2]],
    modes: &[AggregateMode],
    replace_node: fn(Plan) -> Result<Plan>,
    memory_limit_bytes: usize,
) -> Result<RecordBatch> {
    let schema = rows.schema();
    let (value, text) = (col("value", &schema)?, col("text", &schema)?);
    let calls = [(count_udaf(), lit(1)), (count_udaf(), value.clone()), (sum_udaf(), value), (count_udaf(), lit(2))];
    let functions = calls.into_iter().map(|(function, argument)| {
        AggregateExprBuilder::new(function, vec![argument]).schema(Arc::clone(&schema)).alias("result").build()
    });
    let functions: Vec<_> = functions.map_ok(Arc::new).try_collect()?;
    let mut filters = vec![None, None, None, Some(is_null(text.clone())?)];
    let keys = vec![(col("number", &schema)?, "number".to_owned()), (text, "text".to_owned())];
    let create_null =
        |data_type: DataType| Result::<_>::Ok((lit(ScalarValue::try_new_null(&data_type)?), String::new()));
    let nulls = vec![create_null(DataType::Int64)?, create_null(DataType::Utf8View)?];
    let mut group_by = match sets {
        [[true, true]] => PhysicalGroupBy::new_single(Vec::new()),
        [_] => PhysicalGroupBy::new_single(keys),
        _ => PhysicalGroupBy::new(keys, nulls, sets.iter().map(|set| set.to_vec()).collect(), true),
    };
    let mut plan = StreamSource::create_plan(split_into_batches(rows.clone(), 5000), Arc::clone(&schema))?;
    for &mode in modes {
        let node = AggregateExec::try_new(mode, group_by.clone(), functions.clone(), filters, plan, schema.clone())?;
        (plan, group_by, filters) = (replace_node(Arc::new(node))?, group_by.as_final(), vec![None; functions.len()]);
    }
    let runtime = RuntimeEnvBuilder::new().with_memory_pool(Arc::new(GreedyMemoryPool::new(memory_limit_bytes)));
    let context = Arc::new(TaskContext::default().with_runtime(runtime.build_arc()?));
    let groups = concat_batches(&plan.schema(), &collect(Arc::clone(&plan), context).await?)?;
    let sort_keys =
        (0..groups.num_columns()).map(|index| PhysicalSortExpr::new_default(Arc::new(Column::new("", index))));
    let row_indices = sort_row_indices(&groups, &sort_keys.collect_vec())?;
    Ok(datafusion::arrow::compute::take_record_batch(
        &groups,
        &datafusion::arrow::array::UInt32Array::from(row_indices),
    )?)
}

async fn check_aggregate(rows: &RecordBatch, sets: &[[bool; 2]], memory_limits_bytes: &[usize]) -> Result<()> {
    use AggregateMode::*;
    let expected_groups = aggregate_rows(rows, sets, &[Partial, Final], Ok, 1 << 32).await?;
    for modes in [&[Single][..], &[Partial, PartialReduce, Final]] {
        for &limit_bytes in memory_limits_bytes {
            let groups = aggregate_rows(rows, sets, modes, specialize_node, limit_bytes).await?;
            assert!(groups.columns() == expected_groups.columns(), "{modes:?}, limit_bytes={limit_bytes}, {sets:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn many_groups_are_right_when_partitioned_in_memory_or_spilled() -> Result<()> {
    let mut random = StdRng::seed_from_u64(1);
    let all_rows = [
        create_rows(200_000, |index| index)?,
        create_rows(200_000, |_| random.random_range(0..800_000))?,
        create_rows(300_000, |index| index / 3)?,
        create_rows(300_000, |_| random.random_range(0..100_000))?,
    ];
    for rows in all_rows {
        check_aggregate(&rows, &[[false, false]], &[1 << 30, 32 << 20, 24 << 20, 3 << 20]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn repeated_passes_over_the_keys_are_compacted_in_memory() -> Result<()> {
    let rows = create_rows(1_200_000, |index| index % 90_000)?;
    let expected_groups = aggregate_rows(&rows, &[[false, false]], &[AggregateMode::Single], Ok, 1 << 32).await?;
    let groups = aggregate_rows(&rows, &[[false, false]], &[AggregateMode::Single], specialize_node, 70 << 20).await?;
    assert!(groups == expected_groups);
    Ok(())
}

#[tokio::test]
async fn grouping_sets_and_filters_without_keys_are_right_for_any_input_size() -> Result<()> {
    for row_count in [0, 1, 100_000] {
        let rows = create_rows(row_count, |index| index)?;
        check_aggregate(&rows, &[[true, true]], &[1 << 30]).await?;
        let sets = [[false, false], [true, false], [true, true], [false, true], [true, false]];
        check_aggregate(&rows, &sets, &[1 << 30, 8 << 20]).await?;
    }
    Ok(())
}
