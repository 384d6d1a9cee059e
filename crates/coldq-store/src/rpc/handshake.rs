//! The start of a peer connection: protocol version, mutual authentication and the identity of the server.

use std::time::Duration;
use std::{fmt, io};

use coldq_profile::{ClusterSecret, authenticate_incoming_peer, authenticate_outgoing_peer, configure_transport};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};
use tokio::net::{TcpSocket, TcpStream, lookup_host};

use super::socket_options::enlarge_receive_window;
use crate::topology::{GroupIndex, NodeIndex, Role};

/// No HTTP request starts with the first byte. The last byte is the protocol version.
pub const PROTOCOL_MAGIC: [u8; 4] = *b"\xC0qs\x09";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Shorter than TCP's second retransmission of a SYN, so that a healed partition is noticed promptly.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1200);
/// A connection whose peer accepts no data for this long is closed, which frees the frames queued for it.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub role: Role,
    pub node_index: NodeIndex,
    /// Determines the group of every key, so all nodes must agree on it.
    pub group_count: GroupIndex,
}

impl Identity {
    fn to_bytes(self) -> [u8; 4] {
        let [high_byte, low_byte] = self.node_index.to_be_bytes();
        [self.role as u8, high_byte, low_byte, self.group_count]
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = if self.role == Role::Index { "index" } else { "store" };
        write!(formatter, "{role} node {} of a cluster with {} index nodes", self.node_index, self.group_count)
    }
}

pub async fn connect_to_peer(address: &str, identity: Identity, secret: &ClusterSecret) -> io::Result<TcpStream> {
    let mut stream = tokio::time::timeout(CONNECT_TIMEOUT, connect_socket(address)).await??;
    configure_transport(&stream)?;
    set_stall_timeout(&stream)?;
    let handshake = async {
        // The buffer sends the preamble in the same packet as the first message of the authentication.
        let mut writer = BufWriter::with_capacity(64, &mut stream);
        writer.write_all(&PROTOCOL_MAGIC).await?;
        writer.write_all(&identity.to_bytes()).await?;
        authenticate_outgoing_peer(&mut writer, secret).await
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    Ok(stream)
}

/// Like `TcpStream::connect`, with a large receive window.
async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    let mut error = io::Error::other(format!("`{address}` has no IP address"));
    for address in lookup_host(address).await? {
        let connect = async {
            let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
            enlarge_receive_window(&socket)?;
            socket.connect(address).await
        };
        match connect.await {
            Ok(stream) => return Ok(stream),
            Err(connection_error) => error = connection_error,
        }
    }
    Err(error)
}

pub async fn accept_peer(stream: &mut TcpStream, identity: Identity, secret: &ClusterSecret) -> io::Result<()> {
    set_stall_timeout(stream)?;
    let handshake = async {
        let mut preamble = [0; 8];
        stream.read_exact(&mut preamble).await?;
        let (magic, expected_identity) = preamble.split_at(4);
        if magic != PROTOCOL_MAGIC {
            return Err(io::Error::other(format!("unknown peer protocol {magic:02x?}")));
        }
        if expected_identity != identity.to_bytes() {
            return Err(io::Error::other(format!("its peer lists differ: this is {identity}")));
        }
        authenticate_incoming_peer(stream, secret).await
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

fn set_stall_timeout(stream: &TcpStream) -> io::Result<()> {
    socket2::SockRef::from(stream).set_tcp_user_timeout(Some(STALL_TIMEOUT))
}
