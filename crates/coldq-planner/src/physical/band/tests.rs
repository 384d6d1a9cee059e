//! Compares the band join with the DataFusion join that it replaces.

use std::sync::Arc;

use coldq_fragment::{Operator, Plan};
use coldq_operators::band::BandJoin;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};
use datafusion::arrow::util::pretty::pretty_format_batches;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::physical_plan::collect;
use datafusion::prelude::{SessionConfig, SessionContext};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::detect_band_join;

fn create_context(seed: u64) -> Result<SessionContext> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut config = SessionConfig::new().with_target_partitions(1).with_batch_size(16);
    config.options_mut().optimizer.enable_dynamic_filter_pushdown = false;
    let context = SessionContext::new_with_config(config);
    for table_name in ["t", "q"] {
        let row_count = random.random_range(0..150);
        let mut generate_column = |(name, limit)| {
            let values: Int64Array =
                (0..row_count).map(|_| random.random_bool(0.95).then(|| random.random_range(0..limit))).collect();
            (name, Arc::new(values) as ArrayRef, true)
        };
        let columns = [("k", 3), ("ts", 60), ("width", 15)].map(&mut generate_column);
        context.register_batch(table_name, RecordBatch::try_from_iter_with_nullable(columns)?)?;
    }
    Ok(context)
}

async fn format_sorted_rows(plan: Plan, context: &SessionContext) -> Result<Vec<String>> {
    let batches =
        collect(plan, context.task_ctx()).await?.into_iter().filter(|batch| batch.num_rows() > 0).collect_vec();
    Ok(pretty_format_batches(&batches)?.to_string().lines().map(str::to_owned).sorted().collect())
}

/// Returns the plan with its band joins replaced, and whether it has any.
fn replace_joins(plan: Plan, build_side: usize) -> Result<Transformed<Plan>> {
    plan.transform_up(|node| {
        Ok(match detect_band_join(&node)? {
            Some(join) => Transformed::yes(
                BandJoin { build_side, ..join }.into_plan(node.children().into_iter().cloned().collect())?,
            ),
            None => Transformed::no(node),
        })
    })
}

#[tokio::test]
async fn band_join_matches_datafusion_for_every_join_type() -> Result<()> {
    let conditions = [
        "t.k = q.k AND q.ts BETWEEN t.ts - 3 AND t.ts + 5",
        "t.k = q.k AND q.ts > t.ts AND q.ts < t.ts + t.width AND q.width <> t.width",
        "t.k = q.k AND t.ts > q.ts AND t.width < q.width",
        "t.ts < q.width AND q.ts < t.width",
        "t.ts < q.ts + 4 AND q.ts - 2 <= t.ts",
        "t.k = q.k AND t.ts + 9 <= q.ts AND q.ts <= t.ts + t.width",
    ];
    let queries = [
        "SELECT * FROM t JOIN q ON {}",
        "SELECT q.width, t.ts FROM t LEFT JOIN q ON {}",
        "SELECT * FROM t RIGHT JOIN q ON {}",
        "SELECT * FROM t FULL JOIN q ON {}",
        "SELECT count(*) FROM t JOIN q ON {}",
        "SELECT * FROM t WHERE EXISTS (SELECT 1 FROM q WHERE {})",
        "SELECT * FROM t WHERE NOT EXISTS (SELECT 1 FROM q WHERE {})",
        "SELECT * FROM t WHERE t.width = 1 OR EXISTS (SELECT 1 FROM q WHERE {})",
    ];
    for (seed, (query, condition)) in (0..160).zip(queries.iter().cartesian_product(conditions).cycle()) {
        let (context, sql) = (create_context(seed)?, query.replace("{}", condition));
        let create_plan = async || context.sql(&sql).await?.create_physical_plan().await;
        let expected_rows = format_sorted_rows(create_plan().await?, &context).await?;
        for build_side in 0..2 {
            let plan = replace_joins(create_plan().await?, build_side)?;
            assert!(plan.transformed, "no band join in {sql}");
            assert_eq!(
                format_sorted_rows(plan.data, &context).await?,
                expected_rows,
                "seed={seed}, build_side={build_side}, {sql}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn joins_without_two_opposite_bounds_are_not_band_joins() -> Result<()> {
    let context = create_context(0)?;
    for condition in [
        "t.k = q.k AND t.ts > q.ts",
        "t.k = q.k AND t.ts > q.ts AND t.width > q.width",
        "t.ts > q.ts OR t.ts < q.ts - 5",
    ] {
        let plan = context.sql(&format!("SELECT * FROM t JOIN q ON {condition}")).await?.create_physical_plan().await?;
        assert!(!replace_joins(plan, 0)?.transformed, "{condition}");
    }
    Ok(())
}
