//! The serving side of a peer connection.
//!
//! Each call declares the memory that it needs, and holds that much of the node's budget until its reply is written.
//! A connection is not read while the budget is exhausted, so memory is bounded for any number of peers.

use std::borrow::Borrow;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldq_profile::ClusterSecret;
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::frame::{Frame, FrameReader, MAX_FRAMES_PER_WRITE, write_frames};
use super::handshake::{Identity, accept_peer};
use crate::error::StoreResult;

const NODE_BUDGET_BYTES: usize = 64 << 20;
/// Keeps a paused peer from holding the whole budget of the node.
const CONNECTION_BUDGET_BYTES: u32 = 13 << 20;
/// A smaller call starts in the connection's task. Most end without waiting, so a batch of them costs no wake-ups and
/// is answered in one packet.
const MAX_INLINE_MEMORY_BYTES: u32 = 128 << 10;
const FRAME_TIMEOUT: Duration = Duration::from_secs(10);

pub trait Service: Send + Sync + 'static {
    type Request: DeserializeOwned + Send;

    fn handle_request(
        self: Arc<Self>,
        request: Self::Request,
        payload: Bytes,
        reply: Reply,
    ) -> impl Future<Output = ()> + Send;
}

/// Sends the reply to one call.
pub struct Reply {
    call_id: u64,
    permits: [OwnedSemaphorePermit; 2],
    queue: mpsc::UnboundedSender<QueuedReply>,
}

impl Reply {
    pub fn send<T: Serialize>(self, result: StoreResult<T>) {
        self.send_with_payload(result, Bytes::new());
    }

    pub fn send_with_payload<T: Serialize>(self, result: StoreResult<T>, payload: Bytes) {
        let frame = Frame::new(self.call_id, 0, &result, payload);
        self.send_frame(frame);
    }

    /// Sends a result that another node has encoded.
    pub fn send_encoded(self, message: &[u8]) {
        let frame = Frame::from_encoded_reply(self.call_id, message);
        self.send_frame(frame);
    }

    fn send_frame(self, frame: Frame) {
        let _ = self.queue.send(QueuedReply { frame, _permits: self.permits });
    }
}

struct QueuedReply {
    frame: Frame,
    _permits: [OwnedSemaphorePermit; 2],
}

impl Borrow<Frame> for QueuedReply {
    fn borrow(&self) -> &Frame {
        &self.frame
    }
}

pub struct Server<S> {
    service: Arc<S>,
    identity: Identity,
    secret: ClusterSecret,
    budget: Arc<Semaphore>,
}

impl<S: Service> Server<S> {
    pub fn new(service: Arc<S>, identity: Identity, secret: ClusterSecret) -> Arc<Self> {
        Arc::new(Self { service, identity, secret, budget: Arc::new(Semaphore::new(NODE_BUDGET_BYTES)) })
    }

    pub async fn serve_connection(self: Arc<Self>, mut stream: TcpStream) {
        if let Err(error) = accept_peer(&mut stream, self.identity, &self.secret).await {
            tracing::info!(address = ?stream.peer_addr().ok(), "refused a peer: {error}");
            return;
        }
        let (reader, writer) = stream.into_split();
        let (queue, queue_receiver) = mpsc::unbounded_channel();
        let result = tokio::select! {
            result = self.receive_calls(FrameReader::new(reader), queue) => result,
            result = send_replies(writer, queue_receiver) => result,
        };
        tracing::debug!(?result, "a peer connection ended");
    }

    async fn receive_calls(
        &self,
        mut reader: FrameReader,
        queue: mpsc::UnboundedSender<QueuedReply>,
    ) -> io::Result<()> {
        let connection_budget = Arc::new(Semaphore::new(CONNECTION_BUDGET_BYTES as usize));
        loop {
            let header = reader.read_header().await?;
            let memory_bytes = header.memory_bytes.min(CONNECTION_BUDGET_BYTES);
            let permits = [
                connection_budget.clone().acquire_many_owned(memory_bytes).await.map_err(io::Error::other)?,
                self.budget.clone().acquire_many_owned(memory_bytes).await.map_err(io::Error::other)?,
            ];
            let (message, payload) = tokio::time::timeout(FRAME_TIMEOUT, reader.read_body(&header)).await??;
            let request = postcard::from_bytes(&message).map_err(io::Error::other)?;
            let reply = Reply { call_id: header.call_id, permits, queue: queue.clone() };
            let mut call = Box::pin(self.service.clone().handle_request(request, payload, reply));
            if memory_bytes > MAX_INLINE_MEMORY_BYTES || (&mut call).now_or_never().is_none() {
                tokio::spawn(call);
            }
        }
    }
}

async fn send_replies(mut writer: OwnedWriteHalf, mut queue: mpsc::UnboundedReceiver<QueuedReply>) -> io::Result<()> {
    let mut replies = Vec::new();
    while queue.recv_many(&mut replies, MAX_FRAMES_PER_WRITE).await > 0 {
        // Lets the other calls of the same batch finish, so that their replies share a packet.
        tokio::task::yield_now().await;
        let remaining_capacity = MAX_FRAMES_PER_WRITE - replies.len();
        replies.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(remaining_capacity));
        write_frames(&mut writer, &replies).await?;
        replies.clear();
    }
    Ok(())
}
