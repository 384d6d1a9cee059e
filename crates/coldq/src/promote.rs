//! `coldq table promote`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use coldq_catalog::{Catalog, Deadline, PartSelection};
use coldq_client::format_count;

use crate::query::parse_timeout;
use crate::terminal::{print_message, print_version};

#[derive(Args)]
pub struct PromoteArgs {
    name: String,
    /// Take the parts with rows of this partition, such as date=2026-01-05. A timestamp stands for its UTC date
    #[arg(long = "partition", value_name = "COLUMN=VALUE", value_parser = parse_partition)]
    partitions: Vec<(String, String)>,
    /// Take all parts
    #[arg(long, conflicts_with = "partitions")]
    all: bool,
    /// Take only the part of this missing, overwritten or archived source, or of each under a key or URL that ends in /
    #[arg(long = "source", value_name = "KEY", conflicts_with_all = ["partitions", "all"])]
    source_names: Vec<String>,
    /// Confirm that this file, or each under a key or URL that ends in /, is no second delivery of another one
    #[arg(long = "accept", value_name = "KEY")]
    accepted_names: Vec<String>,
    /// The time allowed for the whole command
    #[arg(long, default_value = "10m", value_parser = parse_timeout)]
    timeout: Duration,
}

fn parse_partition(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.to_owned(), value.to_owned())).ok_or("expected COLUMN=VALUE")
}

pub async fn run_promote_command(catalog: Catalog, args: PromoteArgs) -> Result<()> {
    let selection = if args.all {
        PartSelection::All
    } else if !args.source_names.is_empty() {
        PartSelection::NamedSources(args.source_names)
    } else if args.partitions.is_empty() {
        PartSelection::UnreadableSources
    } else {
        ensure!(
            args.partitions.iter().all(|(name, _)| name.eq_ignore_ascii_case(&args.partitions[0].0)),
            "each --partition adds parts to the selection, so all must name the same column"
        );
        PartSelection::Partitions(args.partitions)
    };
    let (catalog, name) = (catalog.with_deadline(Deadline::from_timeout(args.timeout)), args.name);
    let promotion = catalog
        .promote_parts(&name, &selection, &args.accepted_names)
        .await
        .with_context(|| format!("cannot promote `{name}`"))?;
    let parts = format_count(promotion.part_count as u64, "part");
    let files = format_count(promotion.retired_keys.len() as u64, "file");
    let example = promotion.retired_keys.first().map(|key| format!(", such as `{key}`")).unwrap_or_default();
    print_message(&format!("{name}: promoted {parts}, and retired {files}{example}"));
    if let Some(key) = promotion.related_keys.first() {
        print_message(&format!(
            "warning: promoted rows that were moved or delivered again count twice; check {}, such as `{key}`. \
             `coldq table restore` with `--dataset-version {}` undoes the promotion. If that promotes a part again, DELETE \
             its outdated rows instead",
            format_count(promotion.related_keys.len() as u64, "file"),
            promotion.version_number - 1
        ));
    }
    print_version(promotion.version_number);
    Ok(())
}
