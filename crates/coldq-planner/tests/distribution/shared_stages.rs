//! Operators that share a stage or an exchange: chains of ASOF joins, aggregates and their parents, and windows above joins.

use anyhow::{Context, Result, ensure};
use coldq_planner::{CostModel, PlanOptions};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::test_database::{TestDatabase, create_options};
use crate::ticks::{Layout, TickTable, create_tick_database};

const SEVEN_WORKERS: PlanOptions = create_options(Some(7), None);

/// Returns the text of each stage.
async fn list_stages(database: &TestDatabase, sql: &str, options: PlanOptions) -> Result<Vec<String>> {
    let text = database.plan_stages(sql, options).await?.describe_stages()?;
    Ok(text.split("Stage ").skip(1).map(str::to_owned).collect())
}

async fn check_on_all_layouts(queries: &[&str]) -> Result<()> {
    for (layout, null_probability) in [(Layout::Sorted, 0.0), (Layout::Arrival, 0.03)] {
        let database = create_tick_database(layout, 3000, null_probability).await?;
        for sql in queries {
            database
                .check_query(sql)
                .await
                .with_context(|| format!("{layout:?}, null_probability={null_probability}"))?;
        }
    }
    Ok(())
}

fn generate_chain(random: &mut StdRng) -> String {
    let join_count = random.random_range(2..=3);
    let mut rows = format!(
        "({}) t",
        [
            "FROM trades",
            "FROM trades WHERE id % 3 > 0",
            "FROM trades WHERE day = 1",
            "FROM trades ORDER BY id % 97, id LIMIT 4",
            "FROM trades WHERE sqrt(id) < second / 100",
            "FROM trades QUALIFY id - lag(id) OVER (PARTITION BY symbol ORDER BY ts, id) < second",
            "FROM trades JOIN (VALUES ('S020'), ('S001'), ('S030')) s(symbol) USING (symbol)",
        ]
        .choose(random)
        .unwrap()
    );
    // Joins that differ only in the venue share one scan.
    let (differs_by_venue, mut choices) = (random.random_bool(0.4), Vec::new());
    for index in 0..join_count {
        if choices.is_empty() || !differs_by_venue || random.random_bool(0.2) {
            choices = [
                &["quotes", "quotes", "quotes", "trades"][..],
                &["true", "true", "venue = 1", "id % 40 = 0", "symbol <> 'S020'"],
                &[">", ">=", "<", "<="],
                &["t.ts", "t.ts", "t.ts", "t.ts + INTERVAL 7 SECOND", "t.ts - INTERVAL 900 SECOND"],
            ]
            .map(|choices| *choices.choose(random).unwrap())
            .to_vec();
        }
        let [table, filter, operator, time] = choices[..] else { unreachable!("there are four choices") };
        let venue = ["t.venue", "t.day", "0", "1", "2"].choose(random).unwrap();
        let has_venue = differs_by_venue || random.random_bool(0.3);
        let venue_key = if has_venue { format!(" AND q{index}.venue = {venue}") } else { String::new() };
        rows += &format!(
            " ASOF {} JOIN (SELECT *, [id, venue] AS pair FROM {table} WHERE {filter}) q{index} \
             ON t.symbol = q{index}.symbol{venue_key} AND {time} {operator} q{index}.ts",
            ["", "LEFT", "LEFT"].choose(random).unwrap()
        );
    }
    rows += ["", "", " WHERE q0.id IS NULL OR q0.id % 2 = 0"].choose(random).unwrap();
    match random.random_range(0..4) {
        0 => format!(
            "SELECT t.symbol, count(*), {} FROM {rows} GROUP BY ALL",
            (0..join_count).map(|index| format!("sum(q{index}.id)")).join(", ")
        ),
        1 => format!("SELECT t.id, q0.id, lag(q1.id) OVER (PARTITION BY t.symbol ORDER BY t.ts, t.id) FROM {rows}"),
        _ => format!(
            "SELECT t.id, {} FROM {rows}",
            (0..join_count).map(|index| format!("q{index}.id, q{index}.pair")).join(", ")
        ),
    }
}

/// The environment variable `COLDQ_TEST_SEED_COUNT` lengthens the run.
#[tokio::test]
async fn random_chains_of_asof_joins_equal_their_undivided_plans() -> Result<()> {
    let seed_count = std::env::var("COLDQ_TEST_SEED_COUNT").map_or(Ok(8), |count| count.parse())?;
    let mut shared_count = 0;
    for seed in 0..seed_count {
        let (mut database, mut random) = (TestDatabase::new(), StdRng::seed_from_u64(seed));
        let quotes = TickTable {
            layout: Layout::ALL[seed as usize % 2],
            day_count: 2,
            row_count: 3000,
            symbol_count: 40,
            null_probability: [0.0, 0.02][seed as usize / 2 % 2],
            row_group_size: 25,
        };
        quotes.add_to(&mut database, "quotes", &mut random).await?;
        let layout = *[quotes.layout, quotes.layout, Layout::Unsorted].choose(&mut random).unwrap();
        TickTable { layout, row_count: 1000, ..quotes }.add_to(&mut database, "trades", &mut random).await?;
        for _ in 0..4 {
            let sql = generate_chain(&mut random);
            database.check_query(&sql).await.with_context(|| format!("seed={seed}"))?;
            let stages = list_stages(&database, &sql, SEVEN_WORKERS).await?;
            let is_shared = |stage: &String| stage.matches("mode=cell").count() > 1 || stage.contains("= venue AND ts");
            shared_count += usize::from(stages.iter().any(is_shared));
        }
    }
    ensure!(shared_count as u64 >= seed_count, "shared_count={shared_count}, seed_count={seed_count}");
    Ok(())
}

#[tokio::test]
async fn a_chain_of_asof_joins_and_its_aggregate_take_two_stages() -> Result<()> {
    let sql = "SELECT t.symbol, sum(a.id - b.id) FROM trades t ASOF JOIN quotes a ON t.symbol = a.symbol AND t.ts > a.ts \
               ASOF JOIN quotes b ON t.symbol = b.symbol AND t.ts < b.ts GROUP BY ALL";
    let stages = list_stages(&create_tick_database(Layout::Sorted, 20_000, 0.0).await?, sql, SEVEN_WORKERS).await?;
    assert_eq!(stages.len(), 2, "{stages:#?}");
    Ok(())
}

/// Returns the most stages in sequence that read `quotes`, and the scans of it in all stages.
async fn count_quote_scans(database: &TestDatabase, sql: &str) -> Result<[usize; 2]> {
    let plan = database.plan_stages(sql, SEVEN_WORKERS).await?;
    let (texts, mut depths) = (list_stages(database, sql, SEVEN_WORKERS).await?, Vec::new());
    for (stage, text) in std::iter::zip(&plan.get_graph().stages, &texts) {
        let input_depth = stage.inputs.iter().map(|input| depths[input.stage_index as usize]).max().unwrap_or(0);
        depths.push(input_depth + usize::from(text.contains("table=quotes")));
    }
    Ok([depths[depths.len() - 1], texts.concat().matches("table=quotes").count()])
}

#[tokio::test]
async fn asof_joins_of_any_input_at_shifted_times_scan_in_one_stage() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, 20_000, 0.0).await?;
    for rows in ["trades", "(SELECT *, lag(id) OVER (PARTITION BY symbol ORDER BY ts, id) AS previous FROM trades)"] {
        let sql = format!(
            "SELECT t.*, a.id, b.id FROM {rows} t ASOF JOIN quotes a ON t.symbol = a.symbol AND t.ts > a.ts \
             ASOF JOIN quotes b ON t.symbol = b.symbol AND t.ts + INTERVAL 5 SECOND < b.ts"
        );
        assert_eq!(count_quote_scans(&database, &sql).await?, [1, 2], "{sql}");
    }
    Ok(())
}

#[tokio::test]
async fn asof_joins_of_few_rows_search_at_the_same_time() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, 20_000, 0.0).await?;
    let one_join = "SELECT columns('id') FROM (FROM trades ORDER BY id % 97, id LIMIT 4) t \
                    ASOF JOIN quotes a ON t.symbol = a.symbol AND t.ts > a.ts";
    let [depth, scan_count] = count_quote_scans(&database, one_join).await?;
    let two_joins = format!("{one_join} ASOF JOIN quotes b ON t.symbol = b.symbol AND t.ts < b.ts");
    assert_eq!(count_quote_scans(&database, &two_joins).await?, [depth, 2 * scan_count]);
    Ok(())
}

#[tokio::test]
async fn a_backward_and_a_forward_join_read_their_table_once_unless_memory_is_scarce() -> Result<()> {
    let sql = "SELECT t.symbol, count(*), sum(a.id), sum(b.id), sum(c.day) FROM trades t \
               ASOF JOIN quotes a ON t.symbol = a.symbol AND t.ts > a.ts \
               ASOF LEFT JOIN quotes b ON t.symbol = b.symbol AND t.ts <= b.ts \
               ASOF LEFT JOIN quotes c ON t.symbol = c.symbol AND t.venue = c.venue AND t.ts >= c.ts GROUP BY ALL ORDER BY 1";
    let options = create_options(Some(3), None);
    for layout in [Layout::Sorted, Layout::Arrival] {
        let mut database = create_tick_database(layout, 300_000, 0.01).await?;
        database.check_query(sql).await?;
        let expected_rows = database.run_stages(sql, options, 1).await?;
        let shared_count = database.count_rows(sql, options).await?.scanned;
        database.memory_limit_bytes = 4 << 20;
        assert_eq!(database.run_stages(sql, options, 1).await?, expected_rows);
        let separate_count = database.count_rows(sql, options).await?.scanned;
        assert!(shared_count < 600_000 && separate_count > 900_000, "{layout:?}: {shared_count}, {separate_count}");
    }
    Ok(())
}

#[tokio::test]
async fn asof_joins_that_differ_in_one_key_or_filter_value_share_one_scan() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, 6000, 0.0).await?;
    for (conditions, scan_count) in [
        (["= t.venue", "= t.day", "= t.venue"], 1),
        (["= 0", "= 1", "= 2"], 1),
        (["= 0", "= 1", "= 0"], 1),
        (["IN (0, 1, 7, 8, 9)", "= 2", "IN (1, 2, 7, 8, 9)"], 3),
    ] {
        let mut joins = std::iter::zip(conditions, ["a", "b", "c"]).map(|(condition, name)| {
            format!("ASOF LEFT JOIN quotes {name} ON t.symbol = {name}.symbol AND {name}.venue {condition} AND t.ts > {name}.ts")
        });
        let sql = format!("SELECT t.id, a.id, b.id, c.id FROM trades t {}", joins.join(" "));
        check_on_all_layouts(&[&sql, &format!("{sql} WHERE t.day = 6")]).await?;
        assert_eq!(count_quote_scans(&database, &sql).await?, [1, scan_count], "{sql}");
    }
    Ok(())
}

#[tokio::test]
async fn joins_of_few_rows_at_unrelated_times_share_one_scan() -> Result<()> {
    let create_query = |kind: &str, operator: &str, day: &str| {
        format!(
            "SELECT e.*, a.id, b.id FROM (SELECT symbol, min(second) AS first, max(second) AS last FROM trades WHERE {day} GROUP BY ALL) e \
             ASOF {kind} JOIN quotes a ON e.symbol = a.symbol AND e.first {operator} a.second \
             ASOF {kind} JOIN quotes b ON e.symbol = b.symbol AND e.last {operator}= b.second"
        )
    };
    let queries =
        [create_query("", ">", "true"), create_query("LEFT", ">", "day = 6"), create_query("LEFT", "<", "day = 1")];
    check_on_all_layouts(&queries.each_ref().map(String::as_str)).await?;
    let stages =
        list_stages(&create_tick_database(Layout::Sorted, 3000, 0.0).await?, &queries[0], SEVEN_WORKERS).await?;
    let is_fused =
        |stage: &String| stage.contains("mode=reduce") && stage.contains("probes=[min > second, max >= second]");
    assert!(stages.iter().any(is_fused), "{stages:#?}");
    Ok(())
}

#[tokio::test]
async fn the_stage_of_deferred_rows_also_finishes_an_aggregate_by_its_keys() -> Result<()> {
    let queries = [
        "SELECT t.symbol, count(*), sum(q.id), median(q.id) FROM trades t \
         ASOF LEFT JOIN quotes q ON t.symbol = q.symbol AND t.ts > q.ts GROUP BY ALL",
        "SELECT symbol, sum(gap) FROM (SELECT symbol, id - lag(id) OVER (PARTITION BY symbol ORDER BY ts, id) AS gap FROM quotes) GROUP BY ALL",
        "SELECT venue, symbol, max(gap) FROM \
         (SELECT *, id - lag(id) OVER (PARTITION BY symbol, venue ORDER BY ts, id) AS gap FROM quotes) GROUP BY ALL",
        "SELECT symbol, sum(gap) FROM (SELECT symbol, id - lag(id) OVER (PARTITION BY symbol ORDER BY ts, id) AS gap FROM quotes) GROUP BY ROLLUP (symbol)",
    ];
    check_on_all_layouts(&queries).await?;
    let database = create_tick_database(Layout::Arrival, 20_000, 0.0).await?;
    for sql in &queries[..3] {
        let stages = list_stages(&database, sql, SEVEN_WORKERS).await?;
        assert_eq!(stages.len(), 2, "{stages:#?}");
    }
    Ok(())
}

#[tokio::test]
async fn an_aggregate_is_partitioned_by_the_keys_of_its_parent_if_they_are_balanced() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("numbers", 30_000, 500).await?;
    let groups = "(SELECT key, name, sum(value) AS total FROM numbers GROUP BY ALL)";
    // The groups of one name are a seventh of all.
    for (key, stage_count) in [("key", 2), ("name", 3)] {
        for sql in [
            format!("SELECT {key}, max(total) FROM {groups} GROUP BY ALL"),
            format!("SELECT key, name, rank() OVER (PARTITION BY {key} ORDER BY total) FROM {groups}"),
        ] {
            database.check_query(&sql).await?;
            let options = PlanOptions {
                cost_model: CostModel { stage_latency_seconds: 1e-4, ..CostModel::DEFAULT },
                ..SEVEN_WORKERS
            };
            let stages = list_stages(&database, &sql, options).await?;
            assert_eq!(stages.len().min(3), stage_count, "{sql}\n{stages:#?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_window_above_a_small_computed_input_scans_its_cells_in_place() -> Result<()> {
    let queries = [
        "SELECT id, lag(id - mean) OVER (PARTITION BY symbol ORDER BY ts, id) FROM quotes \
         JOIN (SELECT symbol, max(id) AS mean FROM trades GROUP BY ALL) USING (symbol)",
        "SELECT id, sum(id - first_id) OVER (PARTITION BY symbol ORDER BY ts, id) \
         FROM (SELECT *, min(id) OVER (PARTITION BY symbol) AS first_id FROM quotes)",
        "SELECT id, count(total) OVER (PARTITION BY q.symbol ORDER BY ts RANGE INTERVAL 200 SECOND PRECEDING) FROM quotes q \
         LEFT JOIN (SELECT symbol, sum(id) AS total FROM trades GROUP BY ALL HAVING total % 2 = 0) t ON q.symbol = t.symbol",
    ];
    check_on_all_layouts(&queries).await?;
    let database = create_tick_database(Layout::Sorted, 20_000, 0.0).await?;
    for sql in &queries[..2] {
        let stages = list_stages(&database, sql, SEVEN_WORKERS).await?;
        let is_in_place =
            |stage: &String| ["Window", "HashJoinExec", "cell_count"].iter().all(|text| stage.contains(text));
        assert!(stages.iter().any(is_in_place), "{stages:#?}");
    }
    Ok(())
}
