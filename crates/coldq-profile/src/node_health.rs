//! The health that a store node or launcher node reports to `OPTIONS /`, which needs no signature.

use std::collections::BTreeMap;
use std::time::Duration;

use http::{HeaderMap, Method, Request, Response, StatusCode};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESPONSE_BYTES: u64 = 2 << 20;
/// A node returns this header of a probe in its response.
const PADDING_HEADER: &str = "x-coldq-padding";
/// Fills a packet of any usual MTU.
const PADDING_SIZE: usize = 9000;

/// What the peers of a store node have observed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Impairment {
    /// Peers cannot reach the node, and it does not report that it cannot reach them. Its process may be down.
    Unreachable,
    PartlyCutOff,
    /// Its replies are often late, because of lost packets, its disk or its load.
    Slow,
    /// Its disk returns errors or does not answer.
    DiskFailed,
}

impl Impairment {
    /// Returns whether reads from the node are likely to be late or to fail on any route.
    pub fn delays_reads(self) -> bool {
        matches!(self, Self::Slow | Self::DiskFailed)
    }
}

/// By node index.
pub type ImpairedNodes = BTreeMap<u16, Impairment>;

/// Ordered from worst to best.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The node did not answer the probe.
    #[default]
    Silent,
    /// It cannot reach a service that it depends on.
    Unavailable,
    /// It serves requests, but another node would serve them better.
    Impaired,
    Ready,
}

impl NodeState {
    pub fn is_serving(self) -> bool {
        self >= Self::Impaired
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct NodeHealth {
    pub state: NodeState,
    pub impaired_nodes: ImpairedNodes,
}

impl NodeHealth {
    pub fn create_response<B: From<String>>(&self, request_headers: &HeaderMap) -> Response<B> {
        let mut response = Response::new(serde_json::json!(self).to_string().into());
        *response.status_mut() = if self.state.is_serving() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        if let Some(padding) = request_headers.get(PADDING_HEADER) {
            response.headers_mut().insert(PADDING_HEADER, padding.clone());
        }
        response
    }
}

pub fn is_probe_request<B>(request: &Request<B>) -> bool {
    request.method() == Method::OPTIONS && request.uri().path() == "/"
}

/// Asks a node for its health. Connecting would not do, because a paused node still accepts connections.
pub async fn probe_node(address: &str) -> NodeHealth {
    send_probe(address, "").await
}

/// Like `probe_node`, but the node is also `Silent` if the link loses large packets in either direction.
pub async fn probe_node_with_padding(address: &str) -> NodeHealth {
    send_probe(address, &format!("{PADDING_HEADER}: {}\r\n", "0".repeat(PADDING_SIZE))).await
}

async fn send_probe(address: &str, header_lines: &str) -> NodeHealth {
    let request = format!("OPTIONS / HTTP/1.0\r\nHost: probe\r\n{header_lines}\r\n");
    let probe = async {
        let (mut stream, mut response) = (TcpStream::connect(address).await.ok()?, String::new());
        stream.write_all(request.as_bytes()).await.ok()?;
        stream.take(MAX_RESPONSE_BYTES).read_to_string(&mut response).await.ok()?;
        serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()
    };
    tokio::time::timeout(PROBE_TIMEOUT, probe).await.ok().flatten().unwrap_or_default()
}
