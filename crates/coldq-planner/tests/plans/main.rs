//! Snapshots of the benchmark queries' plans at real size, with default options.
//!
//! `UPDATE_EXPECT=1 cargo test --release -p coldq-planner --test plans` rewrites them.

mod archive;

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result, bail};
use coldq_planner::{DistributedPlan, PlanOptions, plan_query};
use coldq_sql::{PlannedStatement, SqlOptions, plan_sql};
use expect_test::expect_file;
use itertools::Itertools;

use crate::archive::{DAYS, Layout, SYMBOL_COUNT, create_tables, get_symbol};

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
fn summarize_plan(plan: &DistributedPlan) -> Result<String> {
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

#[tokio::test]
async fn plans_match_their_snapshots() -> Result<()> {
    let mut layouts = Vec::new();
    for layout in [Layout::Sorted, Layout::Arrival] {
        layouts.push((layout, create_tables(layout).await?));
    }
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    for path in glob::glob(&format!("{}/../../benchmarks/queries/*/*.sql", directory.display()))? {
        let path = path?;
        if path.parent().is_some_and(|class| class.ends_with("held_out")) {
            continue;
        }
        let (sql, mut text) = (bind_parameters(std::fs::read_to_string(&path)?), String::new());
        let name = path.file_stem().context("a query has no file name")?.to_string_lossy();
        for (layout, tables) in &layouts {
            let PlannedStatement::Query(query) = plan_sql(&sql, tables, &SqlOptions::default())? else {
                bail!("{name} is not a query");
            };
            let plan = plan_query(&query, &PlanOptions::default()).await.with_context(|| name.to_string())?;
            writeln!(text, "== {layout:?}: {}", summarize_plan(&plan)?)?;
        }
        expect_file![directory.join(format!("tests/plans/snapshots/{name}.txt"))].assert_eq(&text);
    }
    Ok(())
}
