//! Aggregates that use the order of the files, and aggregates with shortcuts of their own.

use std::sync::Arc;

use anyhow::Result;
use coldq_planner::PlanOptions;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::test_database::{TestDatabase, create_options};
use crate::ticks::{Layout, TickTable};

const SEVEN_WORKERS: PlanOptions = create_options(Some(7), None);

#[tokio::test]
async fn groups_with_a_clustered_time_key_need_no_exchange() -> Result<()> {
    let grouping = "SELECT symbol, ts, count(*), median(id) FROM quotes GROUP BY symbol, venue, ts";
    for (layout, null_probability) in [(Layout::Sorted, 0.0), (Layout::Arrival, 0.0), (Layout::Arrival, 0.03)] {
        let (mut database, mut random) = (TestDatabase::new(), StdRng::seed_from_u64(1));
        let table = TickTable {
            layout,
            day_count: 3,
            row_count: 12_000,
            symbol_count: 40,
            null_probability,
            row_group_size: 1100,
        };
        table.add_to(&mut database, "quotes", &mut random).await?;
        let two_workers = PlanOptions { worker_count: Some(2), ..SEVEN_WORKERS };
        let stages = database.plan_stages(grouping, two_workers).await?.describe_stages()?;
        assert_eq!(stages.contains("by hash"), null_probability > 0.0, "{layout:?}\n{stages}");
        database.check_query(grouping).await?;
        database.check_query("SELECT venue, count(*), count(DISTINCT ts) FROM quotes GROUP BY venue").await?;
        database.check_query("SELECT DISTINCT second + 5, symbol < 'S010', day FROM quotes WHERE venue > 0").await?;
    }
    Ok(())
}

#[tokio::test]
async fn quantiles_by_the_sort_key_need_no_exchange_unless_a_key_exceeds_a_task() -> Result<()> {
    // The first symbol has a tenth of the rows.
    let symbols =
        StringArray::from_iter_values((0..12_000).map(|index: i64| format!("S{:03}", (index - 1100).max(0) / 70)));
    let prices = Int64Array::from_iter_values((0..12_000).map(|index| index * 7919 % 1000));
    let quotes = RecordBatch::try_from_iter([("symbol", Arc::new(symbols) as ArrayRef), ("price", Arc::new(prices))])?;
    let mut database = TestDatabase::new();
    database.add_table("quotes", &[quotes], 100).await?;
    let sql = "SELECT symbol, price % 3, median(price), count(*) FROM quotes GROUP BY ALL";
    for (worker_count, is_in_cells) in [(2, true), (7, true), (30, false)] {
        let options = PlanOptions { worker_count: Some(worker_count), ..SEVEN_WORKERS };
        let stages = database.plan_stages(sql, options).await?.describe_stages()?;
        assert_eq!(stages.contains("cell_count"), is_in_cells, "{stages}");
    }
    database.check_query(sql).await
}

#[tokio::test]
async fn shortcuts_equal_the_sorted_lists_of_all_values() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 30_000, 1_000_000).await?;
    let text = "substr(name, 1, 3 + value % 9) || repeat(chr(0), key % 2) || repeat(key::VARCHAR, value % 3)";
    let pairs = [
        ("max(key, 3)".to_owned(), "(list(key ORDER BY key DESC) FILTER (key IS NOT NULL))[:3]".to_owned()),
        ("arg_min(name, -id, 40)".to_owned(), "(list(name ORDER BY -id) FILTER (name IS NOT NULL))[:40]".to_owned()),
        (format!("min({text})"), format!("any_value({text} ORDER BY {text})")),
        (format!("max({text})"), format!("any_value({text} ORDER BY {text} DESC)")),
    ];
    for (call, equivalent) in pairs {
        for key in ["value % 50", "id // 2", "()"] {
            let sql = format!("SELECT {call} AS a, {equivalent} AS b FROM large GROUP BY {key}");
            let sql = format!("SELECT count(a) > 0, count(*) FILTER (a IS DISTINCT FROM b) FROM ({sql})");
            assert_eq!(database.run_stages(&sql, SEVEN_WORKERS, 2).await?, ["true | 0"], "{sql}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn equality_filters_select_the_rows_of_their_comparisons() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 30_000, 12).await?;
    for pivot in [
        "PIVOT large ON key IN (0, 1, 2, 3, 5, 7, 99, NULL) USING avg(value), arg_max(name, id) GROUP BY name",
        "PIVOT large ON key IN (1, 2, 3), name IN ('', 'namenamenamename') USING count(DISTINCT value) GROUP BY id // 9",
    ] {
        database.check_query(pivot).await?;
    }
    Ok(())
}

#[tokio::test]
async fn both_zeros_are_one_partition_of_a_spilled_sort() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 200_000, 5).await?;
    database.memory_limit_bytes = 8 << 20;
    let zeros = "WITH z AS (SELECT id, value, if(hash(id) % 2 = 0, -0e0, 0e0) AS f FROM large)";
    for sql in [
        "SELECT count(*) FROM (SELECT value, f FROM z EXCEPT ALL SELECT value, -f FROM z)",
        "SELECT count(*) FILTER (r <> id + 1) FROM (SELECT 0e0 AS g),
            LATERAL (SELECT id, row_number() OVER (ORDER BY id, value) AS r FROM z WHERE f = g)",
    ] {
        let sql = format!("{zeros} {sql}");
        assert_eq!(database.run_stages(&sql, PlanOptions::default(), 1).await?, ["0"], "{sql}");
        database.check_query(&sql).await?;
    }
    Ok(())
}
