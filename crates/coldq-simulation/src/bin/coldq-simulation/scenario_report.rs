//! Runs the named scenarios, and prints a Markdown table.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use anyhow::{Context, Result, ensure};
use clap::Args;
use coldq_runtime::Policy;
use coldq_simulation::{Counters, QueryRun, Scenario, ScenarioRun, list_scenarios, run_seeds_on_threads};

use crate::{compute_percentiles, print_mean_requests};

#[derive(Args)]
pub struct ScenarioArgs {
    /// Runs the scenarios whose names start with one of these. By default, all.
    prefixes: Vec<String>,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    runs: u64,
    /// JSON with the fields of `coldq_runtime::Policy` to change.
    #[arg(long, default_value = "{}")]
    policy: String,
    /// Divides the large clusters and their work by this, which is about as many times faster.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=16))]
    shrink: u32,
    /// Each takes up to 2 GB of memory.
    #[arg(long, default_value = "8")]
    threads: NonZeroUsize,
    /// Also print the requests, and the stages and errors of each run.
    #[arg(long)]
    details: bool,
}

pub fn measure_scenarios(arguments: &ScenarioArgs) -> Result<()> {
    let (policy, mut scenarios) = (serde_json::from_str::<Policy>(&arguments.policy)?, list_scenarios());
    let names = Vec::from_iter(scenarios.iter().map(|scenario| scenario.name));
    for prefix in &arguments.prefixes {
        ensure!(names.iter().any(|name| name.starts_with(prefix)), "no name in {names:?} starts with `{prefix}`");
    }
    scenarios.retain(|Scenario { name, .. }| {
        arguments.prefixes.is_empty() || arguments.prefixes.iter().any(|prefix| name.starts_with(prefix))
    });
    scenarios.iter_mut().for_each(|scenario| scenario.shrink_cluster(arguments.shrink));
    let runs = run_seeds_on_threads(0..scenarios.len() as u64 * arguments.runs, arguments.threads.get(), |index| {
        let (scenario, seed) = (&scenarios[(index / arguments.runs) as usize], arguments.seed + index % arguments.runs);
        scenario.run_seed(seed, &policy).with_context(|| format!("scenario={}, seed={seed}", scenario.name))
    });
    let runs: Vec<ScenarioRun> = runs.into_iter().collect::<Result<_>>()?;
    print_row(COLUMNS.map(|(name, _)| name.to_owned()));
    print_row(COLUMNS.map(|(name, width)| "-".repeat(name.len().max(width))));
    for (scenario, runs) in scenarios.iter().zip(runs.chunks(arguments.runs as usize)) {
        print_row(summarize_runs(scenario, runs));
        if arguments.details {
            (arguments.seed..).zip(runs).for_each(|(seed, run)| print_details(seed, run));
            print_mean_requests(runs.iter().map(|run| &run.counters));
        }
    }
    Ok(())
}

/// Names and minimum widths.
const COLUMNS: [(&str, usize); 13] = [
    ("scenario", 20),
    ("measured_s", 14),
    ("p50_s", 6),
    ("p95_s", 6),
    ("roofline_s", 0),
    ("start_s", 0),
    ("last_tenth", 0),
    ("invocations", 0),
    ("backups", 0),
    ("helpers", 0),
    ("dollars", 0),
    ("failed", 0),
    ("heavy_per_minute", 0),
];

fn print_row(cells: [String; COLUMNS.len()]) {
    let cells = cells.iter().zip(COLUMNS).map(|(cell, (name, width))| format!("{cell:<0$}", name.len().max(width)));
    println!("| {} |", Vec::from_iter(cells).join(" | "));
}

fn summarize_runs(scenario: &Scenario, runs: &[ScenarioRun]) -> [String; COLUMNS.len()] {
    let queries = || runs.iter().flat_map(|run| &run.queries);
    let all_queries = || queries().chain(runs.iter().flat_map(|run| &run.heavy_queries));
    let compute_mean = |get_value: fn(&ScenarioRun) -> f64| runs.iter().map(get_value).sum::<f64>() / runs.len() as f64;
    let format_count = |get_count: fn(&Counters) -> u64| {
        (runs.iter().map(|run| get_count(&run.counters)).sum::<u64>() / runs.len() as u64).to_string()
    };
    let [p50, p95] = compute_percentiles(queries().map(|query| query.latency_seconds), [50, 95]);
    let [start_seconds] = compute_percentiles(queries().map(|query| query.start_seconds), [50]);
    let last_tenth_fraction = queries().map(QueryRun::compute_last_tenth_seconds).sum::<f64>()
        / queries().map(|query| query.latency_seconds).sum::<f64>();
    let heavy_rate = compute_mean(|run| {
        run.heavy_queries.iter().filter(|query| query.error.is_none()).count() as f64 * 60.0 / run.duration_seconds
    });
    [
        scenario.name.to_owned(),
        scenario.measured_seconds.to_owned(),
        format!("{p50:.2}"),
        format!("{p95:.2}"),
        format!("{:.1}", scenario.compute_roofline_seconds()),
        format!("{start_seconds:.2}"),
        format!("{:.0}%", last_tenth_fraction * 100.0),
        format_count(|counters| counters.usage.invocation_count),
        format_count(|counters| counters.replacement_count),
        format_count(|counters| counters.helper_count),
        format!("{:.3}", compute_mean(|run| run.counters.usage.compute_cost_dollars())),
        format!("{}/{}", all_queries().filter(|query| query.error.is_some()).count(), all_queries().count()),
        if scenario.traffic.is_some() { format!("{heavy_rate:.1}") } else { String::new() },
    ]
}

fn print_details(seed: u64, run: &ScenarioRun) {
    println!("seed {seed}: {:.2} s, {:.0} CPU s in workers", run.duration_seconds, run.counters.usage.cpu_seconds);
    println!("  largest payload: {} bytes", run.counters.max_payload_bytes);
    if let [query] = &run.queries[..] {
        for (stage_index, ends) in &query.stages {
            let percentiles = compute_percentiles(ends.iter().copied(), [0, 50, 90, 100]);
            println!("  stage {stage_index}: {} commits; first, median, 90%, last: {percentiles:.1?} s", ends.len());
        }
    }
    let mut error_counts: BTreeMap<&str, u32> = BTreeMap::new();
    for error in run.queries.iter().chain(&run.heavy_queries).filter_map(|query| query.error.as_deref()) {
        *error_counts.entry(error).or_default() += 1;
    }
    error_counts.iter().for_each(|(error, count)| println!("  {count} failed: {error}"));
}
