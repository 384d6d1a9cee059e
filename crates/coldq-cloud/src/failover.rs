//! A public endpoint that forwards TCP connections to a live node.
//!
//! A client's bandwidth and invoke rate are token buckets on the node that it reaches, so its connections all go to
//! the first of the healthiest nodes. The loader has no limits, and on one machine its connections rotate.
//! While no node accepts connections the endpoint does not listen, so that clients see an unreachable service.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use coldq_profile::{
    AccessKey, NodeState, accept_connection, bind_listener, configure_transport, probe_node, probe_node_with_padding,
};
use nix::libc;
use tokio::io::copy_bidirectional_with_sizes;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::InspectReader;

const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RECOVERY_INTERVAL: Duration = Duration::from_millis(100);
const BUFFER_BYTES: usize = 128 << 10;
/// Shorter than a request timeout, and longer than the gaps in a download over a saturated link.
const IDLE_THRESHOLD: Duration = Duration::from_secs(2);
/// The payload of a full Ethernet packet exceeds this.
const LARGE_READ_BYTES: usize = 1400;

struct Backend {
    address: String,
    /// The result of the last probe. Each open connection holds a receiver.
    state: watch::Sender<NodeState>,
    has_missed_padded_probe: AtomicBool,
    /// When any connection last received more than `LARGE_READ_BYTES` at once.
    large_read_time: Mutex<Instant>,
}

pub(crate) struct FailoverProxy {
    backends: Vec<Backend>,
    /// The number of leading backends that are on this machine.
    local_backend_count: usize,
    loader_connection_count: AtomicUsize,
    /// How long open connections stay with a node that serves no requests. New connections avoid it at once.
    /// It is zero if a request is cheap to repeat.
    close_delay: Duration,
    all_nodes_unreachable: Notify,
}

impl FailoverProxy {
    /// `addresses` are in order of preference.
    pub fn new(addresses: Vec<String>, local_backend_count: usize, close_delay: Duration) -> Arc<Self> {
        let create_backend = |address| Backend {
            address,
            state: watch::Sender::new(NodeState::Ready),
            has_missed_padded_probe: false.into(),
            large_read_time: Mutex::new(Instant::now()),
        };
        Arc::new(Self {
            backends: addresses.into_iter().map(create_backend).collect(),
            local_backend_count,
            loader_connection_count: AtomicUsize::new(0),
            close_delay,
            all_nodes_unreachable: Notify::new(),
        })
    }

    pub async fn serve_endpoint(self: Arc<Self>, mut listener: TcpListener, address: SocketAddr) -> Infallible {
        let mut tasks = JoinSet::new();
        for backend_index in 0..self.backends.len() {
            let proxy = self.clone();
            tasks.spawn(async move { proxy.backends[backend_index].monitor_health().await });
        }
        loop {
            let client = tokio::select! {
                client = accept_connection(&listener) => client,
                () = self.all_nodes_unreachable.notified() => {
                    drop(listener);
                    listener = self.listen_when_reachable(address).await;
                    continue;
                }
            };
            let proxy = self.clone();
            tasks.spawn(async move {
                if let Err(error) = proxy.forward_connection(client).await {
                    tracing::debug!(%error, "forwarded connection failed");
                }
            });
            while tasks.try_join_next().is_some() {}
        }
    }

    async fn listen_when_reachable(&self, address: SocketAddr) -> TcpListener {
        loop {
            let probes = self.backends.iter().map(|backend| probe_node(&backend.address));
            if futures::future::join_all(probes).await.iter().any(|health| health.state != NodeState::Silent) {
                match bind_listener(address) {
                    Ok(listener) => return listener,
                    Err(error) => tracing::warn!(%error, "cannot listen on {address}"),
                }
            }
            sleep(RECOVERY_INTERVAL).await;
        }
    }

    async fn forward_connection(&self, client: TcpStream) -> io::Result<()> {
        let mut request_start = [0; 2048];
        let length = client.peek(&mut request_start).await?;
        let is_loader = String::from_utf8_lossy(&request_start[..length]).contains(&AccessKey::LOADER.to_string());
        let first_index = if is_loader && self.local_backend_count > 0 {
            self.loader_connection_count.fetch_add(1, Ordering::Relaxed) % self.local_backend_count
        } else {
            0
        };
        let first_backend = &self.backends[first_index];
        if !first_backend.is_monitored() {
            first_backend.update_state().await;
        }
        let backend_count = self.backends.len();
        let mut indexes: Vec<_> = (0..backend_count).map(|offset| (first_index + offset) % backend_count).collect();
        indexes.sort_by_cached_key(|&index| Reverse(*self.backends[index].state.borrow()));
        for index in indexes {
            let backend = &self.backends[index];
            let Ok(Ok(server)) = timeout(CONNECT_TIMEOUT, TcpStream::connect(&backend.address)).await else {
                backend.state.send_replace(NodeState::Silent);
                continue;
            };
            configure_transport(&server)?;
            let (server_socket, is_remote) = (server.as_raw_fd(), index >= self.local_backend_count);
            // `None` while the client waits for a response.
            let response_time = Mutex::new(None);
            let mut client = InspectReader::new(client, |_| *response_time.lock().unwrap() = None);
            let mut server = InspectReader::new(server, |bytes| {
                *response_time.lock().unwrap() = Some(Instant::now());
                if bytes.len() > LARGE_READ_BYTES {
                    *backend.large_read_time.lock().unwrap() = Instant::now();
                }
            });
            return tokio::select! {
                result = copy_bidirectional_with_sizes(&mut client, &mut server, BUFFER_BYTES, BUFFER_BYTES) => {
                    result.map(drop)
                }
                () = self.wait_for_failure(backend) => Err(io::Error::other("the node stopped answering")),
                () = self.wait_until_idle_on_faulty_link(backend, &response_time) => Ok(()),
                () = self.wait_until_stalled_on_faulty_link(backend, server_socket), if is_remote => {
                    Err(io::Error::other("the link to the node loses large packets"))
                }
            };
        }
        self.all_nodes_unreachable.notify_waiters();
        Err(io::Error::other("no node accepts connections"))
    }

    /// Returns when the link is faulty and the connection waits for no response. Its client would otherwise reuse it,
    /// and wait for a request timeout.
    async fn wait_until_idle_on_faulty_link(&self, backend: &Backend, response_time: &Mutex<Option<Instant>>) {
        let is_idle = || response_time.lock().unwrap().is_some_and(|time| time.elapsed() > IDLE_THRESHOLD);
        self.wait_for_faulty_link(backend, is_idle).await;
    }

    /// Returns when the link is faulty and `socket` has received nothing for `IDLE_THRESHOLD`. A slow upload keeps
    /// receiving acknowledgements. A request that is costly to repeat must also be undelivered.
    async fn wait_until_stalled_on_faulty_link(&self, backend: &Backend, socket: RawFd) {
        let is_stalled = |info: libc::tcp_info| {
            Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into()) > IDLE_THRESHOLD
                && (self.close_delay.is_zero() || info.tcpi_unacked > 0)
        };
        self.wait_for_faulty_link(backend, || get_tcp_info(socket).is_ok_and(is_stalled)).await;
    }

    /// Returns when the link to `backend` loses large packets, another node is ready, and `can_close` holds.
    async fn wait_for_faulty_link(&self, backend: &Backend, can_close: impl Fn() -> bool) {
        let mut state = backend.state.subscribe();
        let can_close_on_faulty_link = || {
            backend.has_missed_padded_probe.load(Ordering::Relaxed)
                && backend.large_read_time.lock().unwrap().elapsed() > IDLE_THRESHOLD
                && can_close()
        };
        loop {
            let _ = state.wait_for(|&state| state == NodeState::Impaired).await;
            if self.confirm_any_state(|state| state == NodeState::Ready && can_close_on_faulty_link()).await {
                return;
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Returns whether `is_suitable` holds for the last state of some node, and again after a new probe of it.
    async fn confirm_any_state(&self, is_suitable: impl Fn(NodeState) -> bool) -> bool {
        for backend in &self.backends {
            let last_state = *backend.state.borrow();
            if is_suitable(last_state) && is_suitable(backend.update_state().await) {
                return true;
            }
        }
        false
    }

    /// Returns when `backend` serves no requests and another is in a better state. Closing the connection then makes its
    /// client retry.
    async fn wait_for_failure(&self, backend: &Backend) {
        let mut state = backend.state.subscribe();
        loop {
            let _ = state.wait_for(|state| !state.is_serving()).await;
            sleep(self.close_delay).await;
            let is_better = |other_state: NodeState| {
                let own_state = *state.borrow();
                !own_state.is_serving() && other_state > own_state
            };
            if self.confirm_any_state(is_better).await {
                return;
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}

fn get_tcp_info(socket: RawFd) -> io::Result<libc::tcp_info> {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure consists of integers, and the pointer and `size` describe it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let result = libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size);
        Ok(nix::errno::Errno::result(result).map(|_| info)?)
    }
}

impl Backend {
    /// An idle endpoint with ready nodes sends nothing.
    fn is_monitored(&self) -> bool {
        self.state.receiver_count() > 0 || *self.state.borrow() != NodeState::Ready
    }

    async fn monitor_health(&self) {
        loop {
            sleep(PROBE_INTERVAL).await;
            if self.is_monitored() {
                self.update_state().await;
            }
        }
    }

    async fn update_state(&self) -> NodeState {
        let (health, padded_health) = tokio::join!(probe_node(&self.address), probe_node_with_padding(&self.address));
        // A padded probe also times out on a saturated link, so its failure alone must not close open connections.
        let new_state = padded_health.state.max(health.state.min(NodeState::Impaired));
        self.has_missed_padded_probe.store(padded_health.state == NodeState::Silent, Ordering::Relaxed);
        self.state.send_if_modified(|state| std::mem::replace(state, new_state) != new_state);
        new_state
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Starts a ready node that answers with its `name`, but closes the connection of a request above `max_size`.
    async fn start_node(name: &'static str, max_size: usize) -> io::Result<String> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let response = format!("HTTP/1.0 200 {name}\r\n\r\n{{\"state\":\"ready\",\"impaired_nodes\":{{}}}}");
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let mut request = Vec::new();
                while !request.ends_with(b"\r\n\r\n") && stream.read_buf(&mut request).await.is_ok_and(|size| size > 0)
                {
                }
                if request.len() <= max_size {
                    let _ = stream.write_all(response.as_bytes()).await;
                }
            }
        });
        Ok(address)
    }

    #[tokio::test]
    async fn node_that_answers_only_small_probes_keeps_its_connections() -> io::Result<()> {
        let addresses = vec![start_node("saturated", 1400).await?, start_node("idle", usize::MAX).await?];
        let proxy = FailoverProxy::new(addresses, 0, Duration::ZERO);

        proxy.backends[0].update_state().await;

        assert!(timeout(PROBE_INTERVAL, proxy.wait_for_failure(&proxy.backends[0])).await.is_err());
        Ok(())
    }

    #[tokio::test]
    async fn faulty_link_loses_only_connections_that_wait_for_no_response() -> io::Result<()> {
        let addresses = vec![start_node("faulty", 1400).await?, start_node("intact", usize::MAX).await?];
        let proxy = FailoverProxy::new(addresses, 0, Duration::ZERO);
        let (backend, response_times) = (&proxy.backends[0], [None, Some(Instant::now())].map(Mutex::new));
        backend.update_state().await;

        tokio::select! {
            biased;
            () = proxy.wait_until_idle_on_faulty_link(backend, &response_times[0]) => panic!("a request is interrupted"),
            () = proxy.wait_until_idle_on_faulty_link(backend, &response_times[1]) => Ok(()),
        }
    }

    #[tokio::test]
    async fn faulty_link_loses_a_silent_request_but_no_slow_upload_or_running_invocation() -> io::Result<()> {
        let addresses = vec![start_node("faulty", 1400).await?, start_node("intact", usize::MAX).await?];
        let [s3_proxy, lambda_proxy] =
            [0, 5].map(|seconds| FailoverProxy::new(addresses.clone(), 0, Duration::from_secs(seconds)));
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let connect = async || TcpStream::connect(listener.local_addr()?).await;
        let (mut upload, invocation) = (connect().await?, connect().await?);
        let upload_socket = upload.as_raw_fd();
        let wait_until_stalled = async |proxy: &FailoverProxy, socket| {
            proxy.backends[0].update_state().await;
            proxy.wait_until_stalled_on_faulty_link(&proxy.backends[0], socket).await;
        };
        let send_slowly = async {
            while upload.write_all(&[0; 100]).await.is_ok() {
                sleep(PROBE_INTERVAL / 4).await;
            }
        };
        let send_silent_request = async {
            sleep(2 * PROBE_INTERVAL).await;
            let request = connect().await?;
            wait_until_stalled(&s3_proxy, request.as_raw_fd()).await;
            Ok(())
        };

        tokio::select! {
            biased;
            () = send_slowly => panic!("the upload has failed"),
            () = wait_until_stalled(&s3_proxy, upload_socket) => panic!("the upload is interrupted"),
            () = wait_until_stalled(&lambda_proxy, invocation.as_raw_fd()) => panic!("the invocation is interrupted"),
            result = send_silent_request => result,
        }
    }

    #[tokio::test]
    async fn endpoint_avoids_a_node_that_answers_only_small_requests() -> io::Result<()> {
        let addresses = vec![start_node("faulty", 1400).await?, start_node("intact", usize::MAX).await?];
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        tokio::spawn(FailoverProxy::new(addresses, 0, Duration::from_secs(60)).serve_endpoint(listener, address));

        let (mut client, mut response) = (TcpStream::connect(address).await?, String::new());
        client.write_all(b"GET / HTTP/1.0\r\n\r\n").await?;
        client.read_to_string(&mut response).await?;

        assert!(response.starts_with("HTTP/1.0 200 intact"), "response={response}");
        Ok(())
    }
}
