//! `coldq generate`.

use std::time::Instant;

use clap::Args;
use coldq_aws::Cloud;

use crate::{Destination, GenerateOptions, generate_ticks};

#[derive(Debug, Args)]
pub struct GenerateArgs {
    /// A directory or s3://BUCKET/PREFIX. The tables are written to quotes/, trades/ and symbols/ under it
    pub destination: String,
    #[command(flatten)]
    pub options: GenerateOptions,
}

pub fn run_generate_command(args: GenerateArgs) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_multi_thread().enable_all().build()?.block_on(async {
        let destination = parse_destination(&args.destination)?;
        let start = Instant::now();
        let summary = generate_ticks(&args.options, &destination).await?;
        eprintln!(
            "wrote {} rows in {} files ({:.1} MB) to {destination} in {:.1} s; skipped {} existing files",
            summary.written_row_count,
            summary.written_file_count,
            summary.written_byte_count as f64 / 1e6,
            start.elapsed().as_secs_f64(),
            summary.skipped_file_count,
        );
        Ok(())
    })
}

fn parse_destination(text: &str) -> anyhow::Result<Destination> {
    if !text.contains("://") {
        return Ok(Destination::Directory(text.into()));
    }
    let prefix = text.parse().map_err(anyhow::Error::msg)?;
    Ok(Destination::Store { store: Cloud::from_environment()?.store, prefix })
}
