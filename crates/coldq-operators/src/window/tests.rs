//! Compares the window kernels with DataFusion's evaluation of the same plans.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use coldq_fragment::Plan;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::util::pretty::pretty_format_batches;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_plan::collect;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::{StreamExt, stream};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::spill::StreamSource;

const FUNCTIONS: [&str; 19] = [
    "row_number()",
    "rank()",
    "dense_rank()",
    "cume_dist()",
    "lag(value)",
    "lead(value, 3, -1)",
    "lag(value, 2) IGNORE NULLS",
    "lead(value) IGNORE NULLS",
    "first_value(value)",
    "first_value(value) IGNORE NULLS",
    "last_value(value) IGNORE NULLS",
    "count(value)",
    "count(*) FILTER (WHERE value > 20)",
    "sum(value::DECIMAL(10, 2))",
    "sum(value::DOUBLE) FILTER (WHERE time % 2 = 0)",
    "min(value)",
    "max(value::DOUBLE)",
    "max(value::VARCHAR)",
    "bit_xor(value)",
];
const FRAMES: [&str; 11] = [
    "",
    "ROWS UNBOUNDED PRECEDING",
    "ROWS 3 PRECEDING",
    "ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING",
    "ROWS BETWEEN 1 FOLLOWING AND 4 FOLLOWING",
    "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
    "RANGE 4 PRECEDING",
    "RANGE BETWEEN 2 PRECEDING AND 3 FOLLOWING",
    "RANGE BETWEEN 1 FOLLOWING AND 6 FOLLOWING",
    "GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW",
];

fn create_context(random: &mut StdRng, row_count: usize) -> Result<SessionContext> {
    let context = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1).with_batch_size(16));
    let mut generate_column = |(name, limit)| {
        let values: Int64Array =
            (0..row_count).map(|_| random.random_bool(0.9).then(|| random.random_range(0..limit))).collect();
        (name, Arc::new(values) as ArrayRef, true)
    };
    let columns = [("key", 6), ("time", 40), ("value", 50)].map(&mut generate_column);
    context.register_batch("ticks", RecordBatch::try_from_iter_with_nullable(columns)?)?;
    Ok(context)
}

async fn format_rows(plan: Plan, context: Arc<TaskContext>) -> Result<Vec<String>> {
    let batches = collect(plan, context).await?.into_iter().filter(|batch| batch.num_rows() > 0).collect_vec();
    Ok(pretty_format_batches(&batches)?.to_string().lines().map(str::to_owned).collect())
}

async fn plan_with_kernels(context: &SessionContext, sql: &str) -> Result<Plan> {
    let specialize = |node: Plan| match super::is_supported(&node) {
        true => crate::specialize_node(node).map(Transformed::yes),
        false => Ok(Transformed::no(node)),
    };
    let plan = context.sql(sql).await?.create_physical_plan().await?.transform_up(specialize)?;
    assert!(plan.transformed, "no window node in {sql}");
    Ok(plan.data)
}

#[tokio::test]
async fn kernels_match_datafusion_for_every_function_and_frame() -> Result<()> {
    for (seed, (function, frame)) in (0..).zip(FUNCTIONS.into_iter().cartesian_product(FRAMES)) {
        // DataFusion has no sliding `bit_xor`.
        if function.starts_with("bit_xor") && !(frame.is_empty() || frame.contains("UNBOUNDED PRECEDING")) {
            continue;
        }
        let random = &mut StdRng::seed_from_u64(seed);
        for row_count in [0, 7, 200] {
            let context = create_context(random, row_count)?;
            let partitioning = ["", "PARTITION BY key", "PARTITION BY key, time % 3"].choose(random).unwrap();
            let direction = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"].choose(random).unwrap();
            let sql = format!(
                "SELECT *, {function} OVER ({partitioning} ORDER BY time {direction} {frame}) AS result FROM ticks"
            );
            let expected_rows =
                format_rows(context.sql(&sql).await?.create_physical_plan().await?, context.task_ctx()).await?;

            let rows = format_rows(plan_with_kernels(&context, &sql).await?, context.task_ctx()).await?;

            assert!(
                rows == expected_rows,
                "seed={seed}, {sql}\n{:?}",
                rows.iter().zip(&expected_rows).find(|(row, expected)| row != expected)
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn short_frames_are_whole_where_a_large_partition_is_divided() -> Result<()> {
    let context = create_context(&mut StdRng::seed_from_u64(0), 60_000)?;
    let sql = "SELECT lead(value, 2) OVER w AS a, count(value) OVER w AS b, row_number() OVER w AS c \
               FROM ticks WINDOW w AS (PARTITION BY key < 4 ORDER BY time, value, key \
               ROWS BETWEEN 9 PRECEDING AND 4 FOLLOWING)";
    let expected_rows = format_rows(context.sql(sql).await?.create_physical_plan().await?, context.task_ctx()).await?;
    assert!(format_rows(plan_with_kernels(&context, sql).await?, context.task_ctx()).await? == expected_rows);
    Ok(())
}

/// Whether `sql` has the same rows if its partitions exceed the memory limit.
async fn matches_beyond_memory_limit(context: &SessionContext, sql: &str) -> Result<bool> {
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(9_000, 1.0).build_arc()?;
    let limited_context = Arc::new(TaskContext::default().with_runtime(runtime));
    // The sort below the window runs without the limit.
    let plan = context.sql(sql).await?.create_physical_plan().await?;
    let mut node = &plan;
    while !node.is::<SortExec>() {
        node = node.children()[0];
    }
    let sorted_batches = collect(Arc::clone(node), context.task_ctx()).await?;
    let replace_sort = |node: Plan| match node.is::<SortExec>() {
        true => StreamSource::create_plan_like(stream::iter(sorted_batches.clone()).map(Ok).boxed(), &node)
            .map(Transformed::yes),
        false => Ok(Transformed::no(node)),
    };
    let limited_plan = plan_with_kernels(context, sql).await?.transform_up(replace_sort)?.data;
    let expected_rows = format_rows(plan_with_kernels(context, sql).await?, context.task_ctx()).await?;

    let rows = format_rows(limited_plan, limited_context).await?;

    Ok(rows == expected_rows)
}

#[tokio::test]
async fn partitions_beyond_the_memory_limit_match_those_in_memory() -> Result<()> {
    for (seed, (function, frame)) in (0..).zip(FUNCTIONS.into_iter().cartesian_product(FRAMES)) {
        if function.starts_with("bit_xor") && !(frame.is_empty() || frame.contains("UNBOUNDED PRECEDING")) {
            continue;
        }
        let context = create_context(&mut StdRng::seed_from_u64(seed), 500)?;
        let other_frame = FRAMES[seed as usize / 7 % FRAMES.len()];
        let sql = format!(
            "SELECT *, {function} OVER (w {frame}) AS a, count(value) OVER (w {other_frame}) AS b \
             FROM ticks WINDOW w AS (PARTITION BY key % 2 ORDER BY time)"
        );

        assert!(matches_beyond_memory_limit(&context, &sql).await?, "seed={seed}, {sql}");
    }
    Ok(())
}

#[tokio::test]
async fn overflowing_range_bounds_exclude_null_keys_beyond_the_memory_limit() -> Result<()> {
    let context = create_context(&mut StdRng::seed_from_u64(0), 500)?;
    let key = format!("CASE WHEN time > 35 THEN {0} WHEN time < 4 THEN -{0} ELSE time END", i64::MAX);
    let frames = ["2 PRECEDING AND 3 FOLLOWING", "2 FOLLOWING AND 6 FOLLOWING", "UNBOUNDED PRECEDING AND 2 FOLLOWING"];
    for (frame, direction) in frames.into_iter().cartesian_product(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]) {
        let sql = format!(
            "SELECT *, count(value) OVER w AS a, last_value(value) OVER w AS b \
             FROM (SELECT {key} AS time, value FROM ticks) WINDOW w AS (ORDER BY time {direction} RANGE BETWEEN {frame})"
        );

        assert!(matches_beyond_memory_limit(&context, &sql).await?, "{sql}");
    }
    Ok(())
}

#[tokio::test]
async fn long_frames_beyond_the_memory_limit_read_each_row_a_bounded_number_of_times() -> Result<()> {
    const ROW_COUNT: usize = 20_000;
    let context = create_context(&mut StdRng::seed_from_u64(0), ROW_COUNT)?;
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&read_count);
    let count_reads = Arc::new(move |arguments: &[ColumnarValue]| {
        counter.fetch_add(arguments[0].to_array(1)?.len(), Ordering::Relaxed);
        Ok(arguments[0].clone())
    });
    let data_type = DataType::Int64;
    context.register_udf(create_udf(
        "count_reads",
        vec![data_type.clone()],
        data_type,
        Volatility::Stable,
        count_reads,
    ));
    for frame in ["RANGE 10 PRECEDING", "RANGE BETWEEN CURRENT ROW AND 10 FOLLOWING"] {
        let sql = format!(
            "SELECT count(count_reads(value)) OVER (w {frame}) AS a, lead(value, 2) IGNORE NULLS OVER w AS b \
             FROM ticks WINDOW w AS (ORDER BY time)"
        );

        assert!(matches_beyond_memory_limit(&context, &sql).await?, "{sql}");

        let reads_per_row = read_count.swap(0, Ordering::Relaxed) / ROW_COUNT;
        assert!((2..24).contains(&reads_per_row), "reads_per_row={reads_per_row}, {sql}");

        // Only bounded frames remain, which the kernels evaluate in long steps.
        let sql = sql.replace(" IGNORE NULLS", "");
        assert!(matches_beyond_memory_limit(&context, &sql).await?, "{sql}");

        let reads_per_row = read_count.swap(0, Ordering::Relaxed) / ROW_COUNT;
        assert!((2..5).contains(&reads_per_row), "reads_per_row={reads_per_row}, {sql}");
    }
    Ok(())
}
