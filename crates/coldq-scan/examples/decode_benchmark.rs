//! Measures the time to decode and filter Parquet files from memory on one core.
//!
//! Usage: `decode_benchmark DIRECTORY SQL...`, where each statement selects columns from `t` with a filter.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Context;
use coldq_aws::{InMemoryStore, ObjectLocation, ObjectStore, PutMode};
use coldq_scan::{ParquetTable, TableScanExec};
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::TryStreamExt;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RUN_COUNT: u64 = 10;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let directory = arguments.next().context("usage: decode_benchmark DIRECTORY SQL...")?;
    let store = Arc::new(InMemoryStore::new());
    let mut keys = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let location = ObjectLocation::new("bucket", entry?.path().to_string_lossy());
        store.put_object(&location, vec![std::fs::read(&location.key)?.into()], PutMode::Overwrite).await?;
        keys.push(location.key);
    }
    let session = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1));
    let table = ParquetTable::open_objects(store, "t", "bucket", &keys, &arrow::datatypes::Schema::empty()).await?;
    let row_count = table.get_record().get_row_count();
    session.register_table("t", Arc::new(table))?;
    for sql in arguments {
        let mut plan = session.sql(&sql).await?.create_physical_plan().await?;
        while let [child] = plan.children()[..] {
            plan = Arc::clone(child);
        }
        let mut best_time = Duration::MAX;
        for _ in 0..RUN_COUNT {
            let start = Instant::now();
            plan.execute(0, session.task_ctx())?.try_for_each(async |_| Ok(())).await?;
            best_time = best_time.min(start.elapsed());
        }
        let scan = plan.downcast_ref::<TableScanExec>().context("the plan has no scan")?;
        let byte_count = scan.get_counters().bytes_scanned.load(Ordering::Relaxed) / RUN_COUNT;
        let nanoseconds_per_row = best_time.as_nanos() as f64 / row_count as f64;
        println!("{nanoseconds_per_row:6.2} ns per table row {byte_count:10} bytes  {sql}");
    }
    Ok(())
}
