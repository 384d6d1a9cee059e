//! Snapshots of the benchmark queries' plans at real size, with default options.
//!
//! `UPDATE_EXPECT=1 cargo test --release -p coldq-planner --test plans` rewrites them. With `-- --nocapture`, it
//! prints the planning times.

mod archive;
mod footer_store;

use std::fmt::Write;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use coldq_planner::{PlanOptions, plan_query};
use coldq_sql::{PlannedStatement, SqlOptions, Tables, plan_sql};
use expect_test::expect_file;
use itertools::Itertools;

use crate::archive::{Archive, DAYS, Layout, SYMBOL_COUNT, create_tables, get_symbol};

fn bind_parameters(sql: String) -> String {
    let watchlist = (0..SYMBOL_COUNT).step_by(8).map(|rank| format!("'{}'", get_symbol(rank + 3))).join(", ");
    let parameters = [
        ("$first_day", DAYS[0]),
        ("$day", DAYS[1]),
        ("$previous_day", DAYS[1]),
        ("$early_day", DAYS[2]),
        ("$last_day", DAYS[2]),
        ("$top_symbol", &get_symbol(0)),
        ("$active_symbol", &get_symbol(10)),
        ("$symbol", &get_symbol(SYMBOL_COUNT / 2)),
        ("$watchlist", &watchlist),
    ];
    parameters.iter().fold(sql, |sql, (name, value)| sql.replace(name, value))
}

/// Returns `EXPLAIN` without expressions, and with one line for each output.
async fn summarize_plan(sql: &str, tables: &Tables) -> Result<String> {
    let PlannedStatement::Query(query) = plan_sql(sql, tables, &SqlOptions::default())? else {
        bail!("the statement is not a query: {sql}");
    };
    let start = Instant::now();
    let plan = plan_query(&query, &PlanOptions::default()).await.with_context(|| sql.to_owned())?;
    eprintln!("planning_seconds={:.3}: {}", start.elapsed().as_secs_f64(), sql.lines().next().unwrap_or_default());
    let estimate = &plan.estimate;
    let mut text = format!(
        "{} workers, {:.1} GB scanned, {:.1} GB exchanged",
        estimate.worker_count,
        estimate.bytes_scanned as f64 / 1e9,
        estimate.bytes_exchanged as f64 / 1e9
    );
    for line in plan.describe_stages()?.lines() {
        let (name, parameters) = line.trim().split_once(':').unwrap_or((line.trim(), ""));
        let parameters = parameters.trim().split(", ");
        match name.trim_end_matches("Exec") {
            _ if name.starts_with("Stage") => {
                write!(text, "\n{name}: {}", parameters.filter(|text| !text.contains("seconds")).format(", "))?
            }
            _ if name.starts_with("output") => write!(text, "\n  {name}:")?,
            "only if" => write!(text, ", if {}", parameters.format(", "))?,
            "Projection" | "SelectPiece" | "Relabel" | "Cooperative" | "CoalescePartitions" => {}
            "TableScan" => write!(text, " [{}]", parameters.take(2).format(", "))?,
            "ExchangeInput" => write!(text, " [{}]", parameters.format(", "))?,
            name => write!(text, " {name}")?,
        }
    }
    Ok(text)
}

/// With the row groups of a feed recorder, one day has so many that the planner sees only the bounds of files or
/// of runs of row groups.
#[tokio::test]
async fn plans_match_their_snapshots() -> Result<()> {
    let mut archives = Vec::new();
    for (writer, rows_per_row_group) in [("", 122_880), (" by pyarrow", 65_536)] {
        for layout in [Layout::Sorted, Layout::Arrival] {
            let archive =
                Archive { layout, day_count: DAYS.len(), rows_per_row_group, has_date_directories: writer.is_empty() };
            archives.push((format!("{layout:?}{writer}"), create_tables(archive).await?));
        }
    }
    for path in glob::glob(concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/queries/*/*.sql"))? {
        let path = path?;
        // Queries over months are planned against the archive in tests/workloads.
        if ["analysis", "held_out", "long_span", "long_span_held_out", "long_span_large"]
            .iter()
            .any(|name| path.parent().is_some_and(|class| class.ends_with(name)))
        {
            continue;
        }
        let (sql, mut text) = (bind_parameters(std::fs::read_to_string(&path)?), String::new());
        for (label, tables) in &archives {
            writeln!(text, "== {label}: {}", summarize_plan(&sql, tables).await?)?;
        }
        check_snapshot(&path.file_stem().context("a query has no file name")?.to_string_lossy(), &text);
    }
    Ok(())
}

#[tokio::test]
async fn asof_joins_of_many_days_match_their_snapshot() -> Result<()> {
    let archive =
        Archive { layout: Layout::Sorted, day_count: 45, rows_per_row_group: 1_000_000, has_date_directories: true };
    let (tables, mut text) = (create_tables(archive).await?, String::new());
    for day_count in [1, 4, 21] {
        let filter = format!("WHERE date BETWEEN '2026-01-11' AND '2026-01-{}'", 10 + day_count);
        let sql = format!(
            "SELECT t.symbol, count(*), sum(t.size * abs(2 * t.price - q.bid - q.ask)) FROM (FROM trades {filter}) t \
             ASOF JOIN (FROM quotes {filter}) q USING (date, symbol, ts) GROUP BY ALL ORDER BY 1"
        );
        writeln!(text, "== day_count={day_count}: {}", summarize_plan(&sql, &tables).await?)?;
    }
    check_snapshot("asof_join_of_many_days", &text);
    Ok(())
}

#[tokio::test]
async fn joins_and_distinct_counts_keep_the_quotes_out_of_the_exchange() -> Result<()> {
    let join = |small_input: &str, condition: &str| {
        format!(
            "SELECT q.venue, count(*) FROM quotes q JOIN {small_input} t ON q.symbol = t.symbol AND {condition} GROUP BY 1"
        )
    };
    let bars =
        "(SELECT symbol, time_bucket(INTERVAL 5 MINUTE, ts) AS bar, max(price) AS high FROM trades GROUP BY ALL)";
    let levels = "(SELECT DISTINCT symbol, venue, date, price FROM trades)";
    let queries = [
        join(bars, "time_bucket(INTERVAL 5 MINUTE, q.ts) = t.bar AND q.bid > t.high"),
        join(levels, "q.venue = t.venue AND q.date = t.date AND q.bid = t.price"),
        join("(FROM trades WHERE date = '2026-01-05')", "hash(q.ts) = hash(t.ts)"),
        "SELECT symbol, ts FROM trades EXCEPT SELECT symbol, ts FROM quotes".to_owned(),
        "SELECT symbol, count(DISTINCT ts), count(DISTINCT venue_ts) FROM quotes GROUP BY 1".to_owned(),
    ];
    for layout in [Layout::Sorted, Layout::Arrival] {
        let archive =
            Archive { layout, day_count: DAYS.len(), rows_per_row_group: 65_536, has_date_directories: false };
        let tables = create_tables(archive).await?;
        for sql in &queries {
            let PlannedStatement::Query(query) = plan_sql(sql, &tables, &SqlOptions::default())? else {
                bail!("the statement is not a query: {sql}");
            };
            let stages = plan_query(&query, &PlanOptions::default()).await?.describe_stages()?;
            let is_in_place = stages.lines().any(|line| line.contains("table=quotes") && line.contains("cell_count"));
            assert!(is_in_place || stages.contains("ApplyBloomFilter"), "{layout:?}: {sql}\n{stages}");
        }
    }
    Ok(())
}

fn check_snapshot(name: &str, text: &str) {
    expect_file![Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/plans/snapshots/{name}.txt"))]
        .assert_eq(text);
}
