//! One machine's share of a load on a store of many machines, without the engine. Start it on all machines at once.
//! It prints one JSON line, whose CPU time is that of the whole machine.

use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use coldq_aws::{CloudConfig, GetOptions, ObjectLocation, ObjectStore, PutMode, S3Client};
use coldq_profile::{AccessKey, ClusterSecret, REGION, accept_connection, bind_listener, configure_transport};
use coldq_store::{Redundancy, StoreAdmin};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{Instant, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OBJECT_SIZE: usize = 48 << 20;
/// The machines of a raw test listen this long before and after it.
const RAW_MARGIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, ValueEnum)]
enum Operation {
    CreateBuckets,
    Put,
    /// Random ranges of the objects of all machines
    Get,
    /// The same transfers over plain TCP, for which this program listens on its entry of --store-peers
    Raw,
    Status,
}

#[derive(Parser)]
struct Args {
    operation: Operation,
    #[arg(long, value_delimiter = ',', required = true)]
    index_peers: Vec<String>,
    #[arg(long, value_delimiter = ',', required = true)]
    store_peers: Vec<String>,
    #[arg(long)]
    secret_file: PathBuf,
    /// This machine's position in --store-peers
    #[arg(long)]
    node_index: usize,
    #[arg(long, default_value = "coded", value_parser = ["coded", "copied"])]
    bucket: String,
    /// Per machine
    #[arg(long, default_value_t = 8)]
    object_count: usize,
    #[arg(long, default_value_t = 1024)]
    range_kib: usize,
    #[arg(long, default_value_t = 16)]
    concurrency: usize,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    let secret = ClusterSecret::read_file(&args.secret_file)?;
    let admin = StoreAdmin::new(&args.index_peers, &args.store_peers, &secret);
    let credentials = secret.derive_credentials(AccessKey::LOADER);
    let client = S3Client::new(&CloudConfig::from_variables(&|name| match name {
        "AWS_ACCESS_KEY_ID" => Some(credentials.access_key_id.clone()),
        "AWS_SECRET_ACCESS_KEY" => Some(credentials.secret_access_key.clone()),
        "AWS_REGION" => Some(REGION.to_owned()),
        "AWS_ENDPOINT_URL" => Some(format!("http://{}", args.store_peers[args.node_index])),
        _ => None,
    })?);
    let mut body = vec![0_u8; OBJECT_SIZE];
    SmallRng::seed_from_u64(0).fill(&mut body[..]);
    let (body, range_size) = (Bytes::from(body), args.range_kib << 10);
    let locate_object = |node_index, index| ObjectLocation::new(&args.bucket, format!("{node_index}/{index}"));
    let put_object = async |index| {
        client.put_object(&locate_object(args.node_index, index), vec![body.clone()], PutMode::Overwrite).await?;
        Ok(())
    };
    let get_range = async |_| {
        let location =
            locate_object(rand::random_range(0..args.store_peers.len()), rand::random_range(0..args.object_count));
        let start = rand::random_range(0..=OBJECT_SIZE - range_size);
        let object =
            client.get_object(&location, GetOptions::from_range(start as u64..(start + range_size) as u64)).await?;
        assert!(object.body == body[start..start + range_size], "{location} has wrong bytes at offset {start}");
        Ok(())
    };
    match args.operation {
        Operation::CreateBuckets => {
            admin.wait_until_ready(Duration::from_secs(60)).await?;
            admin.create_buckets(&["coded".to_owned()], Redundancy::ErasureCoded).await?;
            admin.create_buckets(&["copied".to_owned()], Redundancy::TwoCopies).await?;
        }
        Operation::Put => measure_requests(&args, OBJECT_SIZE, put_object).await?,
        Operation::Get => measure_requests(&args, range_size, get_range).await?,
        Operation::Raw => measure_raw_transfers(&args, body.slice(..range_size)).await?,
        Operation::Status => println!("{}", serde_json::json!(admin.get_status().await)),
    }
    Ok(())
}

async fn measure_raw_transfers(args: &Args, reply: Bytes) -> Result<()> {
    let address = lookup_host(&args.store_peers[args.node_index]).await?.next().context("no address")?;
    let (listener, size) = (bind_listener(address)?, reply.len());
    tokio::spawn(async move {
        loop {
            let (mut stream, reply) = (accept_connection(&listener).await, reply.clone());
            tokio::spawn(
                async move { while stream.read_u8().await.is_ok() && stream.write_all(&reply).await.is_ok() {} },
            );
        }
    });
    sleep(RAW_MARGIN).await;
    let idle_streams: Vec<Mutex<Vec<TcpStream>>> = args.store_peers.iter().map(|_| Mutex::default()).collect();
    let fetch_reply = async |_| {
        let peer_index = rand::random_range(0..args.store_peers.len());
        let idle_stream = idle_streams[peer_index].lock().pop();
        let mut stream = match idle_stream {
            Some(stream) => stream,
            None => TcpStream::connect(&args.store_peers[peer_index]).await?,
        };
        configure_transport(&stream)?;
        stream.write_u8(0).await?;
        ensure!((&mut stream).take(size as u64).read_to_end(&mut Vec::with_capacity(size)).await? == size);
        idle_streams[peer_index].lock().push(stream);
        Ok(())
    };
    measure_requests(args, size, fetch_reply).await?;
    sleep(RAW_MARGIN).await;
    Ok(())
}

async fn measure_requests(args: &Args, size: usize, send_request: impl AsyncFn(usize) -> Result<()>) -> Result<()> {
    let (start_time, start_cpu_seconds) = (Instant::now(), read_machine_cpu_seconds()?);
    let (request_count, errors, latencies) = (AtomicUsize::new(0), Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let is_due = |index: &usize| match args.operation {
        Operation::Put => *index < args.object_count,
        _ => start_time.elapsed().as_secs() < args.seconds,
    };
    let run_client = async |_| {
        while let Some(index) = Some(request_count.fetch_add(1, Ordering::Relaxed)).filter(is_due) {
            let request_time = Instant::now();
            match send_request(index).await {
                Ok(()) => latencies.lock().push(request_time.elapsed()),
                Err(error) => errors.lock().push(error.to_string()),
            }
        }
    };
    join_all((0..args.concurrency).map(&run_client)).await;
    let (mut latencies, errors) = (latencies.into_inner(), errors.into_inner());
    latencies.sort_unstable();
    let get_percentile_ms = |percent: usize| {
        Some(latencies.get(latencies.len().saturating_sub(1) * percent / 100)?.as_micros() as f64 / 1e3)
    };
    let report = serde_json::json!({
        "seconds": start_time.elapsed().as_secs_f64(),
        "cpu_seconds": read_machine_cpu_seconds()? - start_cpu_seconds,
        "request_count": latencies.len(),
        "byte_count": latencies.len() * size,
        "p50_p95_p99_max_ms": ([50, 95, 99, 100].map(get_percentile_ms)),
        "error_count": errors.len(),
        "first_error": errors.first(),
    });
    println!("{report}");
    Ok(())
}

/// Sums the user, nice, system, irq and softirq times, which Linux counts in hundredths of a second.
fn read_machine_cpu_seconds() -> Result<f64> {
    let text = std::fs::read_to_string("/proc/stat")?;
    let fields: Vec<&str> = text.split_whitespace().collect();
    [1, 2, 3, 6, 7].into_iter().map(|index| Ok(fields[index].parse::<f64>()? / 100.0)).sum()
}
