//! Counts the packets and the CPU time of requests to a local store whose gateway reaches the other nodes through a tunnel.
//!
//! The tunnel is a TUN device and a thread that spends CPU time on every packet and byte, like the overlay network of
//! small virtual machines. With all nodes on one core, that core has the load of one machine in a large cluster, and
//! each connection is idle for most of the time. Run it in a network namespace of its own:
//!
//! `unshare --net taskset --cpu-list 0 tunnel_load --node-binary target/release/coldq-store-node --directory DIR 40 4096`

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use coldq_aws::{CloudConfig, GetOptions, ObjectLocation, ObjectStore, PutMode, S3Client};
use coldq_profile::{AccessKey, ClusterSecret, REGION};
use coldq_store::{Redundancy, StoreAdmin};
use futures::future::join_all;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OBJECT_SIZE: usize = 48 << 20;
const BUCKET: &str = "coded";
const SECRET: &str = "the secret of the tunnelled store";
const IDLE_TIME: Duration = Duration::from_secs(1);
/// The nodes' first scrub ends in this time, and the next starts 20 s later.
const SCRUB_TIME: Duration = Duration::from_secs(10);
const INDEX_PORT: usize = 9000;
const STORE_PORT: usize = 9100;
/// Fitted to machines on which plain TCP costs 13 ns a byte, and a round trip of three packets 0.4 ms.
const TUNNEL_TIME_PER_PACKET: Duration = Duration::from_micros(100);
const TUNNEL_TIME_PER_BYTE: Duration = Duration::from_nanos(10);

static PACKET_COUNT: AtomicU64 = AtomicU64::new(0);
static EMPTY_PACKET_COUNT: AtomicU64 = AtomicU64::new(0);
static TUNNELLED_BYTES: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
struct Args {
    #[arg(long)]
    node_binary: PathBuf,
    /// Keeps the objects between runs
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 120)]
    store_count: usize,
    #[arg(long, default_value_t = 16)]
    object_count: usize,
    #[arg(long, default_value_t = 16)]
    concurrency: usize,
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// The size of the ranges of each measurement, in KiB. Zero overwrites objects instead
    range_kib: Vec<usize>,
}

/// Opens a device that returns each packet for 10.9.0.2 as if that address had sent it.
fn open_tunnel() -> Result<File> {
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    // A `struct ifreq`: the name, and then the flags.
    let mut request = [0_u8; 40];
    request[..4].copy_from_slice(b"tun0");
    request[16..18].copy_from_slice(&((libc::IFF_TUN | libc::IFF_NO_PI) as u16).to_ne_bytes());
    // SAFETY: `request` has the size of a `struct ifreq`.
    nix::errno::Errno::result(unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) })?;
    for arguments in ["link set lo up", "link set tun0 mtu 60000 txqueuelen 10000 up", "addr add 10.9.0.1/24 dev tun0"]
    {
        ensure!(Command::new("ip").args(arguments.split(' ')).status()?.success(), "`ip {arguments}` failed");
    }
    Ok(device)
}

fn forward_packets(mut device: File) -> Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let size = device.read(&mut buffer)?;
        let get_cpu_time = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from);
        let end_time = get_cpu_time()? + TUNNEL_TIME_PER_PACKET + TUNNEL_TIME_PER_BYTE * size as u32;
        while get_cpu_time()? < end_time {
            (0..200).for_each(|_| std::hint::spin_loop());
        }
        let header_size = 20 + 4 * usize::from(buffer[32] >> 4);
        PACKET_COUNT.fetch_add(1, Ordering::Relaxed);
        EMPTY_PACKET_COUNT.fetch_add((size == header_size).into(), Ordering::Relaxed);
        TUNNELLED_BYTES.fetch_add(size as u64, Ordering::Relaxed);
        // Swapping the two addresses changes no checksum.
        buffer[12..20].rotate_left(4);
        let _ = device.write(&buffer[..size]);
    }
}

fn list_peers(host: &str, first_port: usize, count: usize) -> Vec<String> {
    Vec::from_iter((first_port..first_port + count).map(|port| format!("{host}:{port}")))
}

fn start_node(args: &Args, role: &str, node_index: usize) -> Result<Child> {
    let peer_host = if (role, node_index) == ("store", 0) { "10.9.0.2" } else { "127.0.0.1" };
    let mut command = Command::new(&args.node_binary);
    command.args([role, "--profile=fault-free", "--bind-address=0.0.0.0", "--scrub-mib-per-second=4"]);
    command.arg(format!("--node-index={node_index}")).env("TOKIO_WORKER_THREADS", "1");
    command.arg("--index-peers").arg(list_peers(peer_host, INDEX_PORT, 1).join(","));
    command.arg("--store-peers").arg(list_peers(peer_host, STORE_PORT, args.store_count).join(","));
    command.arg("--data-directory").arg(args.directory.join(format!("{role}-{node_index}")));
    command.arg("--secret-file").arg(args.directory.join("secret"));
    // SAFETY: `prctl` is async-signal-safe.
    unsafe { command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(nix::sys::signal::Signal::SIGKILL)?)) };
    Ok(command.stderr(File::create(args.directory.join(format!("{role}-{node_index}.log")))?).spawn()?)
}

fn evict_block_files(args: &Args) -> Result<()> {
    for node_index in 0..args.store_count {
        for entry in fs::read_dir(args.directory.join(format!("store-{node_index}/blocks/0")))? {
            if let Ok(file) = File::open(entry?.path()) {
                posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
            }
        }
    }
    Ok(())
}

/// Returns the totals that `measure_requests` reports, by name.
fn read_totals(nodes: &[Child]) -> Result<Vec<(&'static str, f64)>> {
    let read_cpu_us = |node: &Child| clock_getcpuclockid(Pid::from_raw(node.id() as i32))?.now().map(convert_to_us);
    let read_count = |count: &AtomicU64| count.load(Ordering::Relaxed) as f64;
    let client_us = convert_to_us(ClockId::CLOCK_THREAD_CPUTIME_ID.now()?);
    Ok(vec![
        ("packets", read_count(&PACKET_COUNT)),
        ("empty_packets", read_count(&EMPTY_PACKET_COUNT)),
        ("tunnelled_kib", read_count(&TUNNELLED_BYTES) / 1024.0),
        ("loss_probes", read_tcp_counter("TCPLossProbes")?),
        ("timeouts", read_tcp_counter("TCPTimeouts")?),
        ("tunnel_us", convert_to_us(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?) - client_us),
        ("store_us", nodes[1..].iter().map(read_cpu_us).sum::<nix::Result<f64>>()?),
        ("index_us", read_cpu_us(&nodes[0])?),
        ("client_us", client_us),
    ])
}

fn convert_to_us(time: nix::sys::time::TimeSpec) -> f64 {
    Duration::from(time).as_secs_f64() * 1e6
}

fn read_tcp_counter(name: &str) -> Result<f64> {
    let text = fs::read_to_string(Path::new("/proc/net/netstat"))?;
    let [names, values] = [0, 1].map(|index| text.lines().nth(index).unwrap_or_default().split(' '));
    Ok(names.zip(values).find(|&(other_name, _)| other_name == name).unwrap_or_default().1.parse()?)
}

/// Prints the totals per request, without the pings and scrubs, of which one machine would have only its own.
async fn measure_requests(args: &Args, nodes: &[Child], send_request: impl AsyncFn(usize) -> Result<()>) -> Result<()> {
    tokio::time::sleep(IDLE_TIME / 2).await;
    let idle_start_totals = read_totals(nodes)?;
    tokio::time::sleep(IDLE_TIME).await;
    let (start_time, start_totals) = (Instant::now(), read_totals(nodes)?);
    let (request_count, error_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let run_client = async |_| {
        while start_time.elapsed().as_secs() < args.seconds {
            let result = send_request(request_count.fetch_add(1, Ordering::Relaxed)).await;
            error_count.fetch_add(result.is_err().into(), Ordering::Relaxed);
        }
    };
    join_all((0..args.concurrency).map(&run_client)).await;
    let request_count = request_count.into_inner();
    print!("requests={request_count} errors={}", error_count.into_inner());
    for (index, (name, end)) in read_totals(nodes)?.into_iter().enumerate() {
        let (idle_start, start) = (idle_start_totals[index].1, start_totals[index].1);
        let idle_amount = (start - idle_start) * start_time.elapsed().div_duration_f64(IDLE_TIME);
        print!(" {name}={:.2}", (end - start - idle_amount) / request_count as f64);
    }
    println!(" seconds={:.1}", start_time.elapsed().as_secs_f64());
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (args, secret, device) = (Args::parse(), ClusterSecret::from_text(SECRET), open_tunnel()?);
    std::thread::spawn(move || forward_packets(device));
    fs::create_dir_all(&args.directory)?;
    fs::write(args.directory.join("secret"), SECRET)?;
    let roles = std::iter::once(("index", 0)).chain((0..args.store_count).map(|node_index| ("store", node_index)));
    let nodes: Vec<Child> =
        roles.map(|(role, node_index)| start_node(&args, role, node_index)).collect::<Result<_>>()?;
    let start_time = Instant::now();
    let endpoints = list_peers("127.0.0.1", STORE_PORT, args.store_count);
    let admin = StoreAdmin::new(&list_peers("127.0.0.1", INDEX_PORT, 1), &endpoints, &secret);
    admin.wait_until_ready(Duration::from_secs(60)).await?;
    admin.create_buckets(&[BUCKET.to_owned()], Redundancy::ErasureCoded).await?;
    let credentials = secret.derive_credentials(AccessKey::LOADER);
    let client = S3Client::new(&CloudConfig::from_variables(&|name| match name {
        "AWS_ACCESS_KEY_ID" => Some(credentials.access_key_id.clone()),
        "AWS_SECRET_ACCESS_KEY" => Some(credentials.secret_access_key.clone()),
        "AWS_REGION" => Some(REGION.to_owned()),
        "AWS_ENDPOINT_URL" => Some(format!("http://{}", endpoints[0])),
        _ => None,
    })?);
    let mut body = vec![0_u8; OBJECT_SIZE];
    SmallRng::seed_from_u64(0).fill(&mut body[..]);
    let body = Bytes::from(body);
    let locate_object = |index: usize| ObjectLocation::new(BUCKET, format!("objects/{index}"));
    let put_object = async |index: usize, size: usize| {
        Ok(client.put_object(&locate_object(index), vec![body.slice(..size)], PutMode::Overwrite).await.map(drop)?)
    };
    let get_range = async |object_index: usize, size: usize| {
        let start = rand::random_range(0..=OBJECT_SIZE - size);
        let options = GetOptions::from_range(start as u64..(start + size) as u64);
        let object = client.get_object(&locate_object(object_index), options).await?;
        assert!(object.body == body[start..start + size], "object {object_index} has wrong bytes at offset {start}");
        Ok(())
    };
    let get_random_range = async |size| get_range(rand::random_range(0..args.object_count), size).await;
    if get_range(args.object_count - 1, 1).await.is_err() {
        for index in 0..args.object_count {
            put_object(index, OBJECT_SIZE).await?;
        }
    }
    // Opens nearly all connections while the tunnel's queue is short, as `--keep-paths-active` does.
    let open_connections = async |_| {
        for _ in 0..args.store_count {
            let _ = get_random_range(1).await;
        }
    };
    join_all((0..4).map(&open_connections)).await;
    tokio::time::sleep_until(start_time + SCRUB_TIME).await;
    for &range_kib in &args.range_kib {
        evict_block_files(&args)?;
        print!("range_kib={range_kib} ");
        if range_kib == 0 {
            measure_requests(&args, &nodes, async |index| put_object(args.object_count + index, 16 << 20).await)
                .await?;
        } else {
            measure_requests(&args, &nodes, async |_| get_random_range(range_kib << 10).await).await?;
        }
    }
    Ok(())
}
