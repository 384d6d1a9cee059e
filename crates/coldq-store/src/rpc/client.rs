//! The calling side of a peer connection.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use coldq_profile::ClusterSecret;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::frame::{Frame, FrameReader, MAX_FRAMES_PER_WRITE, write_frames};
use super::handshake::{Identity, connect_to_peer};
use super::socket_options::delay_acknowledgements;
use crate::error::{StoreError, StoreResult};

/// A batch waits for this fraction of the recent calls' latency, so it grows when the machines are saturated.
const LATENCY_PER_BATCH_DELAY: u32 = 4;
const MAX_BATCH_DELAY: Duration = Duration::from_millis(24);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("{0}")]
    NotSent(String),
    /// The peer may have received the call.
    #[error("{0}")]
    NoReply(String),
    #[error(transparent)]
    Failed(StoreError),
}

impl From<CallError> for StoreError {
    fn from(error: CallError) -> Self {
        match error {
            CallError::NotSent(message) | CallError::NoReply(message) => Self::Unavailable(message),
            CallError::Failed(error) => error,
        }
    }
}

/// A client of one node. It connects on first use and again after a failure. Calls have no timeout: dropping the
/// future cancels one.
pub struct Peer {
    pub address: String,
    identity: Identity,
    secret: ClusterSecret,
    batch_delay: Duration,
    connection: Mutex<Option<Arc<Connection>>>,
    counts: Arc<PeerCounts>,
}

#[derive(Default)]
struct PeerCounts {
    disconnection_count: AtomicU64,
    reply_count: AtomicU64,
    /// Recorded only if calls are batched.
    mean_latency_us: AtomicU64,
}

impl PeerCounts {
    fn record_latency(&self, latency: Duration) {
        let latency_us = latency.min(2 * LATENCY_PER_BATCH_DELAY * MAX_BATCH_DELAY).as_micros() as u64;
        let mean_us = self.mean_latency_us.load(Ordering::Relaxed);
        self.mean_latency_us.store((7 * mean_us + latency_us) / 8, Ordering::Relaxed);
    }

    fn get_batch_delay(&self, min_delay: Duration) -> Duration {
        let mean_latency = Duration::from_micros(self.mean_latency_us.load(Ordering::Relaxed));
        (mean_latency / LATENCY_PER_BATCH_DELAY).min(MAX_BATCH_DELAY).max(min_delay)
    }
}

impl Peer {
    pub fn new(address: String, identity: Identity, secret: ClusterSecret) -> Self {
        Self {
            address,
            identity,
            secret,
            batch_delay: Duration::ZERO,
            connection: Mutex::new(None),
            counts: Arc::default(),
        }
    }

    /// Holds a call back for at least `batch_delay`, so that later calls share its packet.
    pub fn with_batch_delay(self, batch_delay: Duration) -> Self {
        Self { batch_delay, ..self }
    }

    /// Calls the peer, which first waits until it has `memory_bytes` to spare. Zero exempts the call from waiting.
    pub async fn call<T: DeserializeOwned>(
        &self,
        request: &impl Serialize,
        memory_bytes: usize,
    ) -> Result<T, CallError> {
        Ok(self.call_with_payload(request, Bytes::new(), memory_bytes).await?.0)
    }

    /// Repeats the call once if its connection fails. A machine that restarts without closing its connections resets
    /// each at its next use.
    pub async fn call_idempotent<T: DeserializeOwned>(&self, request: &impl Serialize) -> Result<T, CallError> {
        if let result @ (Ok(_) | Err(CallError::NotSent(_) | CallError::Failed(_))) = self.call(request, 0).await {
            return result;
        }
        self.call(request, 0).await
    }

    pub async fn call_with_payload<T: DeserializeOwned>(
        &self,
        request: &impl Serialize,
        payload: Bytes,
        memory_bytes: usize,
    ) -> Result<(T, Bytes), CallError> {
        let (message, payload) = self.call_encoded(request, payload, memory_bytes).await?;
        let reply: StoreResult<T> = postcard::from_bytes(&message)
            .map_err(|error| CallError::NoReply(format!("the reply of {} is invalid: {error}", self.address)))?;
        Ok((reply.map_err(CallError::Failed)?, payload))
    }

    /// Returns the encoded result and the payload.
    pub async fn call_encoded(
        &self,
        request: &impl Serialize,
        payload: Bytes,
        memory_bytes: usize,
    ) -> Result<(Bytes, Bytes), CallError> {
        let connection = self.get_connection();
        let call_id = connection.next_call_id.fetch_add(1, Ordering::Relaxed);
        // The queue holds a weak reference, so a cancelled call frees its payload at once and is not sent.
        let frame = Arc::new(Frame::new(call_id, memory_bytes as u32, request, payload));
        let (reply_sender, reply_receiver) = oneshot::channel();
        match &mut *connection.state.lock() {
            State::Open(pending_calls) => pending_calls.insert(call_id, reply_sender),
            State::Closed(failure) => return Err(CallError::NotSent(self.describe_failure(failure))),
        };
        let _registration = Registration { connection: &connection, call_id };
        let _ = connection.queue.send(Arc::downgrade(&frame));
        let start_time = (!self.batch_delay.is_zero()).then(Instant::now);
        let reply = reply_receiver.await;
        if let Some(start_time) = start_time {
            self.counts.record_latency(start_time.elapsed());
        }
        reply.map_err(|_| {
            let State::Closed(failure) = &*connection.state.lock() else {
                unreachable!("only closing the connection drops the sender of a registered call");
            };
            let message = self.describe_failure(failure);
            if failure.was_connected { CallError::NoReply(message) } else { CallError::NotSent(message) }
        })
    }

    /// Returns how many established connections have ended. A restarted peer answers only after this has grown.
    pub fn get_disconnection_count(&self) -> u64 {
        self.counts.disconnection_count.load(Ordering::SeqCst)
    }

    /// Includes the replies to cancelled calls.
    pub fn get_reply_count(&self) -> u64 {
        self.counts.reply_count.load(Ordering::Relaxed)
    }

    /// Starts connecting, unless a connection is open.
    pub fn open_connection(&self) {
        self.get_connection();
    }

    fn describe_failure(&self, failure: &Failure) -> String {
        format!("the connection to {} failed: {}", self.address, failure.error)
    }

    fn get_connection(&self) -> Arc<Connection> {
        let mut slot = self.connection.lock();
        if let Some(connection) = slot.as_ref().filter(|connection| !connection.needs_replacement()) {
            return connection.clone();
        }
        let (queue, queue_receiver) = mpsc::unbounded_channel();
        let state = Arc::new(Mutex::new(State::Open(HashMap::new())));
        let connection = Arc::new(Connection { queue, state: state.clone(), next_call_id: AtomicU64::new(0) });
        let (address, identity, secret) = (self.address.clone(), self.identity, self.secret.clone());
        let (batch_delay, counts) = (self.batch_delay, self.counts.clone());
        tokio::spawn(async move {
            let (was_connected, error) = match connect_to_peer(&address, identity, &secret).await {
                Ok(stream) => (true, exchange_frames(stream, queue_receiver, &state, &counts, batch_delay).await),
                Err(error) => (false, error),
            };
            counts.disconnection_count.fetch_add(was_connected.into(), Ordering::SeqCst);
            *state.lock() = State::Closed(Failure { error, was_connected, time: Instant::now() });
        });
        slot.insert(connection).clone()
    }
}

struct Connection {
    queue: mpsc::UnboundedSender<Weak<Frame>>,
    state: Arc<Mutex<State>>,
    next_call_id: AtomicU64,
}

enum State {
    Open(HashMap<u64, oneshot::Sender<(Bytes, Bytes)>>),
    Closed(Failure),
}

struct Failure {
    error: io::Error,
    was_connected: bool,
    time: Instant,
}

impl Connection {
    fn needs_replacement(&self) -> bool {
        matches!(&*self.state.lock(), State::Closed(failure)
            if failure.was_connected || failure.time.elapsed() >= RECONNECT_DELAY)
    }
}

struct Registration<'a> {
    connection: &'a Connection,
    call_id: u64,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        if let State::Open(pending_calls) = &mut *self.connection.state.lock() {
            pending_calls.remove(&self.call_id);
        }
    }
}

/// Runs a connection and returns the error that ended it.
async fn exchange_frames(
    stream: TcpStream,
    queue: mpsc::UnboundedReceiver<Weak<Frame>>,
    state: &Mutex<State>,
    counts: &PeerCounts,
    batch_delay: Duration,
) -> io::Error {
    let (reader, writer) = stream.into_split();
    let result = tokio::select! {
        result = receive_replies(FrameReader::new(reader), state, counts) => result,
        result = send_calls(writer, queue, counts, batch_delay) => result,
    };
    result.err().unwrap_or_else(|| io::ErrorKind::ConnectionAborted.into())
}

async fn receive_replies(mut reader: FrameReader, state: &Mutex<State>, counts: &PeerCounts) -> io::Result<()> {
    loop {
        let header = reader.read_header().await?;
        let reply = reader.read_body(&header).await?;
        counts.reply_count.fetch_add(1, Ordering::Relaxed);
        if let State::Open(pending_calls) = &mut *state.lock()
            && let Some(reply_sender) = pending_calls.remove(&header.call_id)
        {
            let _ = reply_sender.send(reply);
        }
    }
}

async fn send_calls(
    mut writer: OwnedWriteHalf,
    mut queue: mpsc::UnboundedReceiver<Weak<Frame>>,
    counts: &PeerCounts,
    batch_delay: Duration,
) -> io::Result<()> {
    while let Some(first_frame) = queue.recv().await {
        if batch_delay.is_zero() || queue.len() >= MAX_FRAMES_PER_WRITE {
            tokio::task::yield_now().await;
        } else {
            tokio::time::sleep(counts.get_batch_delay(batch_delay)).await;
        }
        let queued_frames = std::iter::once(first_frame).chain(std::iter::from_fn(|| queue.try_recv().ok()));
        let frames: Vec<Arc<Frame>> =
            queued_frames.take(MAX_FRAMES_PER_WRITE).filter_map(|frame| frame.upgrade()).collect();
        write_frames(&mut writer, &frames).await?;
        delay_acknowledgements(writer.as_ref())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::rpc::{Reply, Server, Service};
    use crate::topology::Role;

    struct PingService;

    impl Service for PingService {
        type Request = ();

        async fn handle_request(self: Arc<Self>, (): (), _: Bytes, reply: Reply) {
            reply.send(Ok(()));
        }
    }

    #[tokio::test]
    async fn idempotent_call_succeeds_after_the_peer_resets_an_idle_connection() -> anyhow::Result<()> {
        let (listener, secret) = (TcpListener::bind("127.0.0.1:0").await?, ClusterSecret::from_text("secret"));
        let identity = Identity { role: Role::Store, node_index: 0, group_count: 1 };
        let peer = Peer::new(listener.local_addr()?.to_string(), identity, secret.clone());
        let server = Server::new(Arc::new(PingService), identity, secret);
        let serve_connection = async || server.clone().serve_connection(listener.accept().await.unwrap().0).await;
        let mut old_server = Box::pin(serve_connection());
        tokio::select! {
            result = peer.call_idempotent::<()>(&()) => result?,
            () = &mut old_server => panic!("the old server has ended"),
        }

        // The old connection closes only after the call has been queued on it.
        tokio::select! {
            biased;
            result = peer.call_idempotent::<()>(&()) => Ok(result?),
            () = async { drop(old_server); serve_connection().await } => panic!("the server has ended"),
        }
    }
}
