//! `coldq demo`: the main job on this machine, from nothing to results and back to nothing.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use coldq_aws::Cloud;
use coldq_catalog::{Deadline, TableSelection, TableSource};
use coldq_client::{Connection, QueryOptions, Session, format_bytes, format_count};
use coldq_cloud::{CloudOptions, RunningCloud, UpArgs, start_local_cloud};
use coldq_generate::{Destination, GenerateOptions, generate_ticks};

use crate::output::OutputFormat;
use crate::query::{ReportArgs, run_statement};
use crate::terminal::InterruptListener;

const INDEXING_TIMEOUT: Duration = Duration::from_secs(120);

/// Each title, and its SQL.
const QUERIES: [(&str, &str); 3] = [
    (
        "Look-up: the first quotes of one symbol on one day",
        "SELECT ts, symbol, venue, bid, ask FROM quotes
WHERE date = DATE '2026-01-06' AND symbol = 'A'
ORDER BY ts LIMIT 5",
    ),
    (
        "Scan and join: quoted spreads by sector, over all days",
        "SELECT sector, count(*) AS quote_count, round(avg(2e4 * (ask - bid) / (ask + bid)), 2) AS spread_bps
FROM quotes JOIN symbols USING (symbol)
GROUP BY sector ORDER BY quote_count DESC LIMIT 5",
    ),
    (
        "ASOF join: every trade against the quote that prevailed",
        "SELECT t.symbol, count(*) AS trade_count, sum(t.size) AS volume,
       round(avg(abs(2 * t.price - q.bid - q.ask)), 4) AS effective_spread
FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.ts >= q.ts
GROUP BY t.symbol ORDER BY trade_count DESC LIMIT 5",
    ),
];

#[derive(Debug, Args)]
pub struct DemoArgs {
    /// Quotes on each of three days
    #[arg(long, default_value_t = 5_000_000)]
    quotes_per_day: u64,
    /// The latencies, limits and faults of the local cloud
    #[arg(long, default_value = "standard")]
    profile: String,
}

#[tokio::main]
pub async fn run_demo_command(args: DemoArgs) -> Result<()> {
    let listener = InterruptListener::start()?;
    let directory = tempfile::Builder::new().prefix("coldq-demo-").tempdir()?;
    eprintln!("Starting a local store and launcher under the `{}` profile", args.profile);
    let options = CloudOptions {
        directory: directory.path().to_owned(),
        profile: args.profile,
        seed: 0,
        worker_command: Vec::new(),
    };
    let up_args = UpArgs { nodes: Some(2), external_store: None, options };
    let cloud = listener.run_interruptible(start_local_cloud(&up_args), String::new()).await?;
    let result = async {
        let connection = listener.run_interruptible(load_ticks(&cloud, args.quotes_per_day), String::new()).await?;
        run_queries(&connection, &listener).await
    };
    let result = result.await;
    cloud.stop_cloud().await?;
    result.inspect(|()| {
        eprintln!("\nThe cloud is stopped and its data deleted. For one that stays: coldq cloud up --help")
    })
}

async fn load_ticks(cloud: &RunningCloud, quotes_per_day: u64) -> Result<Connection> {
    let connection = Connection::from_variables(&|name| cloud.client_environment.0.get(name).cloned())?;
    let prefix = connection.get_coldq_url().join("ticks/");
    let sources = ["quotes", "trades", "symbols"].map(|name| TableSource::new(name, prefix.join(name)));
    let mut options = GenerateOptions::default();
    options.dataset.quotes_per_day = quotes_per_day;
    let store = Cloud::new(&cloud.loader_environment.build_config()?).store;
    let summary = generate_ticks(&options, &Destination::Store { store, prefix }).await?;
    let (row_count, byte_count) = (summary.written_row_count, summary.written_byte_count);
    eprintln!("Generated {} ({} of Parquet)", format_count(row_count, "row"), format_bytes(byte_count));

    let added = connection
        .add_tables(
            &TableSelection::Sources(sources.into()),
            Some(Deadline::from_timeout(INDEXING_TIMEOUT)),
            &Default::default(),
        )
        .await?;
    eprintln!("Indexed quotes, trades and symbols as dataset version {}", added.version_number);
    Ok(connection)
}

async fn run_queries(connection: &Connection, listener: &InterruptListener) -> Result<()> {
    let mut reports = ReportArgs::default();
    reports.rows.format = Some(OutputFormat::Table);
    for (title, sql) in QUERIES {
        println!("\n-- {title}\n{sql};");
        run_statement(&Session::new(connection.clone()), sql, QueryOptions::default(), &reports, listener).await?;
    }
    Ok(())
}
