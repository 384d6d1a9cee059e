//! Measures local clusters: `cargo bench -p coldq-store -- [cpu] [sparse] [failover] [hot] [memory] [idle]`.

#[expect(dead_code, reason = "shared with the tests")]
#[path = "../tests/cluster/support/mod.rs"]
mod support;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coldq_aws::{CloudErrorKind, GetOptions, ObjectStore, PutMode, S3Client};
use coldq_profile::{AccessKey, KeyClass};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use nix::sys::signal::Signal;
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use support::{BUCKET, Cluster, ClusterOptions, Node, create_body, locate_key, verify_object, write_object};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STORE_COUNT: usize = 8;

#[tokio::main]
async fn main() -> Result<()> {
    let names: Vec<String> = std::env::args().skip(1).filter(|argument| !argument.starts_with('-')).collect();
    let is_selected = |name: &str| names.is_empty() || names.iter().any(|selected| selected == name);
    if is_selected("cpu") {
        measure_cpu("zero-latency", 256, 100_000).await?;
        measure_cpu("fault-free", 2000, 100_000).await?;
    }
    if is_selected("sparse") {
        // The request rate that each index node of a large cluster sees, with little to batch at the gateways.
        measure_cpu("fault-free", 64, 8000).await?;
    }
    if is_selected("failover") {
        measure_failover().await?;
        measure_silent_node().await?;
    }
    if is_selected("hot") {
        measure_hot_object().await?;
    }
    if is_selected("memory") {
        measure_memory().await?;
    }
    if is_selected("idle") {
        measure_idle_nodes().await?;
    }
    Ok(())
}

fn read_cpu_seconds(cluster: &Cluster, node: Node) -> Result<f64> {
    let clock = clock_getcpuclockid(Pid::from_raw(cluster.get_process_id(node) as i32))?;
    Ok(Duration::from(clock.now()?).as_secs_f64())
}

/// Returns the totals of the index nodes and of the store nodes.
fn read_cpu_seconds_by_role(cluster: &Cluster) -> Result<[f64; 2]> {
    let mut totals = [0.0; 2];
    for node in cluster.list_nodes() {
        totals[usize::from(matches!(node, Node::Store(_)))] += read_cpu_seconds(cluster, node)?;
    }
    Ok(totals)
}

fn read_peak_memory_mb(cluster: &Cluster, node: Node) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.get_process_id(node)))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? * 1024 / 1_000_000)
}

fn print_peak_memory(cluster: &Cluster) -> Result<()> {
    let mut peaks = [0; 2];
    for node in cluster.list_nodes() {
        let peak = &mut peaks[usize::from(matches!(node, Node::Store(_)))];
        *peak = read_peak_memory_mb(cluster, node)?.max(*peak);
    }
    println!("peak memory: index node {} MB, store node {} MB", peaks[0], peaks[1]);
    Ok(())
}

struct Load<'a> {
    cluster: &'a Cluster,
    clients: Vec<Arc<S3Client>>,
    concurrency: usize,
}

impl Load<'_> {
    /// Runs `request` for each index below `count`, on the gateways in turn, and prints the cost of one.
    async fn measure_requests<F>(
        &self,
        name: &str,
        count: usize,
        request: impl Fn(Arc<S3Client>, usize) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (start_time, start_cpu) = (Instant::now(), read_cpu_seconds_by_role(self.cluster)?);
        let spawn_request =
            |index: usize| tokio::spawn(request(self.clients[index % self.clients.len()].clone(), index));
        let results = futures::stream::iter(0..count).map(spawn_request).buffer_unordered(self.concurrency);
        results.map(|result| result?).try_collect::<()>().await.context(name.to_owned())?;
        let (seconds, end_cpu) = (start_time.elapsed().as_secs_f64(), read_cpu_seconds_by_role(self.cluster)?);
        let [index_us, store_us] = [0, 1].map(|role| (end_cpu[role] - start_cpu[role]) * 1e6 / count as f64);
        println!("{name:<24} {:>9.0}/s  store {store_us:>7.1} us  index {index_us:>7.1} us", count as f64 / seconds);
        Ok(())
    }
}

async fn measure_cpu(profile: &str, concurrency: usize, small_count: usize) -> Result<()> {
    const LARGE_COUNT: usize = 64;
    const LARGE_SIZE: usize = 16 << 20;
    println!("CPU per request: {profile}, {STORE_COUNT} store nodes, 3 index nodes, {concurrency} at once");
    let options = ClusterOptions { store_count: STORE_COUNT, profile: profile.to_owned(), ..Default::default() };
    let cluster = Cluster::start(options).await?;
    let clients = (0..STORE_COUNT).map(|store_index| Arc::new(cluster.create_client(store_index))).collect();
    let mut load = Load { cluster: &cluster, clients, concurrency };
    let locate_small = |index: usize| locate_key(format!("small/{}/{:06}", index % 61, index / 61));
    let locate_large = |index: usize| locate_key(format!("large/{}/key", index % LARGE_COUNT));
    let put_objects = |size: usize, locate: fn(usize) -> _| {
        let body = create_body(size);
        move |client: Arc<S3Client>, index| {
            let body = body.clone();
            async move { Ok(client.put_object(&locate(index), vec![body], PutMode::Create).await.map(drop)?) }
        }
    };
    let get_ranges = |size: usize| {
        let body = create_body(LARGE_SIZE);
        move |client: Arc<S3Client>, _| {
            let start = rand::random_range(0..=LARGE_SIZE - size);
            let (location, expected) =
                (locate_large(rand::random_range(0..LARGE_COUNT)), body.slice(start..start + size));
            let options = GetOptions::from_range(start as u64..(start + size) as u64);
            async move {
                ensure!(client.get_object(&location, options).await?.body == expected);
                Ok(())
            }
        }
    };
    load.measure_requests("PUT 1 KiB", small_count, put_objects(1024, locate_small)).await?;
    let get_small =
        |client: Arc<S3Client>, index| async move { verify_object(&client, &locate_small(index), 1024).await };
    load.measure_requests("GET 1 KiB", small_count, get_small).await?;
    let get_missing = |client: Arc<S3Client>, index| async move {
        let result = client.get_object(&locate_small(small_count + index), GetOptions::default()).await;
        ensure!(result.is_err_and(|error| error.kind == CloudErrorKind::NotFound));
        Ok(())
    };
    load.measure_requests("GET 404", small_count, get_missing).await?;
    let list_keys = |client: Arc<S3Client>, index| async move {
        let (prefix, start_after) = (locate_key(format!("small/{}/", index % 61)), locate_small(index).key);
        ensure!(client.list_page(&prefix, Some(&start_after), 45).await?.objects.len() == 45);
        Ok(())
    };
    load.measure_requests("LIST 45 keys", small_count / 2, list_keys).await?;
    let locate_medium = |index: usize| locate_key(format!("medium/{}/{index}", index % 61));
    load.measure_requests("PUT 48 KiB", small_count / 25, put_objects(48 << 10, locate_medium)).await?;
    let locate_block = |index: usize| locate_key(format!("block/{}/{index}", index % 61));
    load.measure_requests("PUT 128 KiB", small_count / 25, put_objects(128 << 10, locate_block)).await?;
    load.concurrency = 32;
    load.measure_requests("PUT 16 MiB", LARGE_COUNT, put_objects(LARGE_SIZE, locate_large)).await?;
    load.measure_requests("GET 8 MiB of 16 MiB", 1000, get_ranges(8 << 20)).await?;
    load.concurrency = concurrency;
    load.measure_requests("GET 4 KiB of 16 MiB", small_count, get_ranges(4 << 10)).await?;
    let delete_keys = |client: Arc<S3Client>, batch_index: usize| async move {
        let keys: Vec<String> = (0..1000).map(|index| locate_small(batch_index * 1000 + index).key).collect();
        Ok(client.delete_objects(BUCKET, &keys).await?)
    };
    load.measure_requests("DELETE 1,000 keys", small_count / 1000, delete_keys).await?;
    print_peak_memory(&cluster)
}

/// Prints the longest time from a request's first attempt to its success while one node is down.
async fn measure_failover() -> Result<()> {
    const SIZE: usize = 100_000;
    for node in [Node::Index(1), Node::Store(1)] {
        for fault in ["kill", "pause", "partition"] {
            let options =
                ClusterOptions { store_count: 4, supports_partitions: fault == "partition", ..Default::default() };
            let mut cluster = Cluster::start(options).await?;
            let locations: Vec<_> = (0..24).map(|index| locate_key(format!("{index}/key"))).collect();
            let (writer, client) = (cluster.create_client(0), &cluster.create_client(2));
            try_join_all(locations.iter().map(|location| write_object(&writer, location, SIZE))).await?;
            let end_time = Instant::now() + Duration::from_secs(5);
            let longest_times = &[Cell::new(Duration::ZERO), Cell::new(Duration::ZERO)];
            let locations = &locations;
            let run_client = |index: usize| async move {
                let (location, is_writer) = (&locations[index / 2], index % 2 == 1);
                while Instant::now() < end_time {
                    let start_time = Instant::now();
                    match is_writer {
                        true => write_object(client, &location.join("2"), SIZE).await.map(drop)?,
                        false => verify_object(client, location, SIZE).await?,
                    }
                    longest_times[usize::from(is_writer)].update(|time| time.max(start_time.elapsed()));
                    // Slow enough that the reads do not become hot, which would serve them from the cache.
                    sleep(Duration::from_millis(rand::random_range(200..1000))).await;
                }
                anyhow::Ok(())
            };
            let inject_fault = async {
                sleep(Duration::from_secs(1)).await;
                match fault {
                    "kill" => cluster.kill_node(node)?,
                    "pause" => cluster.signal_node(node, Signal::SIGSTOP)?,
                    _ => cluster.network.isolate_nodes(&[node]),
                }
                Ok(())
            };
            tokio::try_join!(try_join_all((0..48).map(run_client)), inject_fault)?;
            let [get_time, put_time] = [0, 1].map(|index| longest_times[index].get().as_secs_f64());
            println!("{fault} {node:?}: longest GET {get_time:.2} s, longest PUT {put_time:.2} s");
        }
    }
    Ok(())
}

/// Pauses one of many store nodes. Each gateway then makes its first requests, so it has no experience of that node.
async fn measure_silent_node() -> Result<()> {
    const GATEWAY_COUNT: usize = 48;
    const ROUND_COUNT: usize = 3;
    const SIZE: usize = 100_000;
    let cluster = Cluster::start(ClusterOptions { store_count: GATEWAY_COUNT, ..Default::default() }).await?;
    cluster.signal_node(Node::Store(0), Signal::SIGSTOP)?;
    let (cluster, pause_time) = (&cluster, Instant::now());
    let run_round = |round_index: usize| async move {
        sleep(round_index as u32 * Duration::from_secs(1)).await;
        let start_time = Instant::now();
        let write_objects = |store_index: usize| async move {
            let client = cluster.create_client(store_index);
            let locations = Vec::from_iter((0..16).map(|index| locate_key(format!("{store_index}/{index}"))));
            try_join_all(locations.iter().map(|location| write_object(&client, location, SIZE))).await
        };
        try_join_all((1 + round_index..GATEWAY_COUNT - 1).step_by(ROUND_COUNT).map(write_objects)).await?;
        let (age, seconds) = ((start_time - pause_time).as_secs_f64(), start_time.elapsed().as_secs_f64());
        println!("{age:.0} s after a pause of 1 of {GATEWAY_COUNT} nodes: longest PUT on a new gateway {seconds:.2} s");
        anyhow::Ok(())
    };
    try_join_all((0..ROUND_COUNT).map(run_round)).await.map(drop)
}

async fn measure_hot_object() -> Result<()> {
    const SIZE: usize = 10_000_000;
    let location = locate_key("hot");
    for store_count in [STORE_COUNT, 64] {
        let cluster =
            Cluster::start(ClusterOptions { store_count, profile: "fault-free".to_owned(), ..Default::default() })
                .await?;
        write_object(&cluster.create_client(0), &location, SIZE).await?;
        let (start_time, start_cpu) = (Instant::now(), read_cpu_seconds_by_role(&cluster)?[1]);
        let mut downloads = Vec::new();
        for number in 0..2000 {
            let head =
                cluster.create_request_head(AccessKey { class: KeyClass::Worker, number }, "GET", &location, 0)?;
            let address = cluster.get_address(Node::Store(number as usize % store_count)).to_owned();
            downloads.push(tokio::spawn(verify_download(address, head, SIZE)));
        }
        try_join_all(downloads).await?.into_iter().collect::<Result<()>>()?;
        let (seconds, cpu_seconds) =
            (start_time.elapsed().as_secs_f64(), read_cpu_seconds_by_role(&cluster)?[1] - start_cpu);
        let disk_copies = cluster.admin.get_status().await.blocks.disk_bytes_read as f64 / SIZE as f64;
        println!(
            "2,000 GETs of one 10 MB object, {store_count} nodes: {seconds:.2} s, {cpu_seconds:.1} CPU s, \
             {disk_copies:.0} copies read from disk"
        );
        print_peak_memory(&cluster)?;
    }
    Ok(())
}

/// Reads a response of `size` bytes without keeping it, so that thousands fit in memory.
async fn verify_download(address: String, request_head: String, size: usize) -> Result<()> {
    let mut stream = tokio::io::BufReader::with_capacity(256 << 10, TcpStream::connect(address).await?);
    stream.write_all(request_head.as_bytes()).await?;
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await?);
    }
    ensure!(head.starts_with(b"HTTP/1.1 200"), "{}", String::from_utf8_lossy(&head));
    ensure!(tokio::io::copy_buf(&mut stream.take(size as u64), &mut tokio::io::sink()).await? == size as u64);
    Ok(())
}

/// Sends 4,000 downloads and 400 uploads at once to one gateway of three.
async fn measure_memory() -> Result<()> {
    const SIZE: usize = 4 << 20;
    let cluster = Cluster::start(ClusterOptions::default()).await?;
    let (writer, client, body) = (&cluster.create_client(1), Arc::new(cluster.create_client(0)), create_body(SIZE));
    let locations: Vec<_> = (0..100).map(|index| locate_key(format!("{index}/key"))).collect();
    try_join_all(locations.iter().map(|location| write_object(writer, location, SIZE))).await?;
    let (start_time, mut tasks) = (Instant::now(), Vec::new());
    for (index, location) in locations.iter().cycle().take(4000).enumerate() {
        let head = cluster.create_request_head(support::LOADER_KEY, "GET", location, 0)?;
        tasks.push(tokio::spawn(verify_download(cluster.get_address(Node::Store(0)).to_owned(), head, SIZE)));
        if index % 10 == 0 {
            let (client, body, location) = (client.clone(), body.clone(), location.join(&index.to_string()));
            tasks.push(tokio::spawn(async move {
                Ok(client.put_object(&location, vec![body], PutMode::Create).await.map(drop)?)
            }));
        }
    }
    try_join_all(tasks).await?.into_iter().collect::<Result<()>>()?;
    let (seconds, cpu_seconds) = (start_time.elapsed().as_secs_f64(), read_cpu_seconds_by_role(&cluster)?[1]);
    println!("4,000 GETs and 400 PUTs of 4 MiB at once on one gateway: {seconds:.1} s, {cpu_seconds:.1} CPU s");
    let (clients, body) = (vec![client, Arc::new(cluster.create_client(1))], create_body(60_000));
    let put_inline = |client: Arc<S3Client>, index: usize| {
        let (location, body) = (locate_key(format!("{}/inline-{index}", index % 61)), body.clone());
        async move { Ok(client.put_object(&location, vec![body], PutMode::Create).await.map(drop)?) }
    };
    Load { cluster: &cluster, clients, concurrency: 800 }
        .measure_requests("PUT 60 KB, 900 MB in all", 15_000, put_inline)
        .await?;
    print_peak_memory(&cluster)
}

async fn measure_idle_nodes() -> Result<()> {
    const IDLE_TIME: Duration = Duration::from_secs(24);
    // With `--keep-paths-active`, one kernel would hold a million connections.
    let options = ClusterOptions { index_count: 24, store_count: 1000, ..Default::default() };
    let cluster = Cluster::start(options).await?;
    // Connects the first store node to most others.
    let client = cluster.create_client(0);
    for index in 0..3000 {
        write_object(&client, &locate_key(format!("{}/key-{index}", index % 64)), 64 << 10).await?;
    }
    sleep(Duration::from_secs(10)).await;
    let nodes = [Node::Index(0), Node::Store(0), Node::Store(500)];
    let start_seconds = nodes.map(|node| read_cpu_seconds(&cluster, node));
    sleep(IDLE_TIME).await;
    for (node, start_seconds) in nodes.into_iter().zip(start_seconds) {
        let percent = 100.0 * (read_cpu_seconds(&cluster, node)? - start_seconds?) / IDLE_TIME.as_secs_f64();
        println!("idle {node:?} of 1,024 nodes: {percent:.2}% of a core, {} MB", read_peak_memory_mb(&cluster, node)?);
    }
    Ok(())
}
