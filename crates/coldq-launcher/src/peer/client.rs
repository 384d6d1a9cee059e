//! The calling side of peer connections, and failure detection.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use coldq_profile::{ClusterSecret, PeerCycle, authenticate_outgoing_peer};
use http::Request;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Mutex;

use super::{PEER_PREAMBLE, PeerRequest};

/// Covers connecting and the acknowledgement. A large request gets another second per MB.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(1);
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than `ACKNOWLEDGEMENT_TIMEOUT`, because its expiry fails every call on the connection.
const PING_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    #[error("the peer refused the call")]
    Refused,
    /// The peer may still have received the request.
    #[error("the peer did not acknowledge the call: {0}")]
    Unreachable(anyhow::Error),
    #[error("the connection failed after the peer acknowledged the call: {0}")]
    Lost(anyhow::Error),
}

/// Another launcher node, or this one.
pub(crate) struct Peer {
    pub address: String,
    secret: ClusterSecret,
    connection: Mutex<Option<SendRequest<Full<Bytes>>>>,
    is_suspected: AtomicBool,
}

/// An acknowledged call.
pub(crate) struct PendingReply<T> {
    peer: Arc<Peer>,
    body: Incoming,
    reply_type: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> PendingReply<T> {
    pub async fn receive_reply(self) -> Result<T, CallError> {
        let reply = async { Ok(postcard::from_bytes(&self.body.collect().await?.to_bytes())?) };
        reply.await.map_err(|error| {
            self.peer.mark_suspected(&error);
            CallError::Lost(error)
        })
    }
}

impl Peer {
    pub fn new(address: String, secret: ClusterSecret) -> Arc<Self> {
        Arc::new(Self { address, secret, connection: Mutex::new(None), is_suspected: AtomicBool::new(false) })
    }

    /// True from a failed call until the peer answers again.
    pub fn is_suspected(&self) -> bool {
        self.is_suspected.load(Ordering::Relaxed)
    }

    /// Updates `is_suspected` in the background.
    pub fn start_ping(self: &Arc<Self>) {
        let peer = self.clone();
        tokio::spawn(async move { peer.call_peer::<()>(&PeerRequest::Ping).await });
    }

    pub async fn call_peer<T: DeserializeOwned>(self: &Arc<Self>, request: &PeerRequest) -> Result<T, CallError> {
        self.start_call(request).await?.receive_reply().await
    }

    /// Returns once the peer has acknowledged the request.
    pub async fn start_call<T>(self: &Arc<Self>, request: &PeerRequest) -> Result<PendingReply<T>, CallError> {
        let response = self.send_request(request).await.map_err(|error| {
            self.mark_suspected(&error);
            CallError::Unreachable(error)
        })?;
        if !response.status().is_success() {
            return Err(CallError::Refused);
        }
        Ok(PendingReply { peer: self.clone(), body: response.into_body(), reply_type: PhantomData })
    }

    async fn send_request(&self, request: &PeerRequest) -> anyhow::Result<http::Response<Incoming>> {
        let body = Bytes::from(postcard::to_stdvec(request)?);
        let timeout = ACKNOWLEDGEMENT_TIMEOUT + Duration::from_micros(body.len() as u64);
        let create_request = || Request::post("http://peer/").body(Full::new(body.clone()));
        let send = async {
            match self.get_connection().await?.send_request(create_request()?).await {
                // A machine that restarts without closing its connections resets each at its next use.
                Err(_) if request.is_read_only() => {
                    self.connection.lock().await.take();
                    anyhow::Ok(self.get_connection().await?.send_request(create_request()?).await?)
                }
                result => Ok(result?),
            }
        };
        let response = wait_with_timeout(timeout, send).await.context("timed out")??;
        self.is_suspected.store(false, Ordering::Relaxed);
        Ok(response)
    }

    async fn get_connection(&self) -> anyhow::Result<SendRequest<Full<Bytes>>> {
        let mut cached_sender = self.connection.lock().await;
        if let Some(sender) = cached_sender.as_ref().filter(|sender| !sender.is_closed()) {
            return Ok(sender.clone());
        }
        let mut stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        stream.write_all(&PEER_PREAMBLE).await?;
        authenticate_outgoing_peer(&mut stream, &self.secret).await?;
        let (sender, connection) = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .handshake(TokioIo::new(stream))
            .await?;
        tokio::spawn(connection);
        Ok(cached_sender.insert(sender).clone())
    }

    /// Probes the peer in the background until it answers, so that no invocation pays for the probing.
    fn mark_suspected(self: &Arc<Self>, error: &anyhow::Error) {
        if self.is_suspected.swap(true, Ordering::Relaxed) {
            return;
        }
        tracing::warn!(address = self.address, "peer is unreachable: {error:#}");
        let peer = self.clone();
        tokio::spawn(async move {
            while peer.is_suspected() && peer.send_request(&PeerRequest::Ping).await.is_err() {
                // After a partition, an old connection would wait for TCP's retransmission backoff. Calls that are
                // open on it continue.
                peer.connection.lock().await.take();
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        });
    }
}

/// Connects to every peer in turn, so that no invocation waits for a handshake.
pub(crate) async fn keep_connections_open(peers: Arc<[Arc<Peer>]>, node_index: u16) {
    let mut cycle = PeerCycle::new(peers.len(), node_index);
    loop {
        let peer = peers[cycle.wait_for_next_peer().await].clone();
        tokio::spawn(async move { drop(tokio::time::timeout(ACKNOWLEDGEMENT_TIMEOUT, peer.get_connection()).await) });
    }
}

/// Counts the timeout in steps, so that a stall of this process uses up one step and is not attributed to the peer.
async fn wait_with_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    const STEP_COUNT: u32 = 4;
    let mut future = std::pin::pin!(future);
    for _ in 0..STEP_COUNT {
        if let Ok(output) = tokio::time::timeout(timeout / STEP_COUNT, &mut future).await {
            return Some(output);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::peer::{encode_reply, serve_peer};

    #[tokio::test]
    async fn read_only_call_succeeds_after_the_peer_resets_an_idle_connection() -> anyhow::Result<()> {
        let (listener, secret) = (TcpListener::bind("127.0.0.1:0").await?, ClusterSecret::from_text("secret"));
        let peer = Peer::new(listener.local_addr()?.to_string(), secret.clone());
        let serve_connection =
            async || serve_peer(listener.accept().await?.0, &secret, |_| Ok(encode_reply(async {}))).await;
        let mut old_server = Box::pin(serve_connection());
        tokio::select! {
            result = peer.call_peer::<()>(&PeerRequest::Ping) => result?,
            result = &mut old_server => panic!("the old server ended with {result:?}"),
        }

        // The old connection closes only after the call has been queued on it.
        tokio::select! {
            biased;
            result = peer.call_peer::<()>(&PeerRequest::Ping) => result?,
            result = async { drop(old_server); serve_connection().await } => panic!("the server ended with {result:?}"),
        }

        assert!(!peer.is_suspected());
        Ok(())
    }
}
