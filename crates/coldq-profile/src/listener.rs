//! Listening sockets of the stand-ins.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;

/// Binds with a backlog that absorbs a burst of thousands of connections.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit the options.
    configure_transport(&socket)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Makes a TCP socket send at once. Where BBR is the default, it paces every segment with a timer, and each segment
/// then costs wake-ups along its whole path; see `journal/store-data-path.md`. Linux lets any user select Reno.
pub fn configure_transport(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_congestion(b"reno")
}

/// Returns the URL at which this machine reaches a listener, without a name to resolve.
pub fn format_local_endpoint(bind_address: SocketAddr) -> String {
    let ip = if bind_address.ip().is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { bind_address.ip() };
    format!("http://{}", SocketAddr::new(ip, bind_address.port()))
}

/// Accepts the next connection, retrying after errors such as descriptor exhaustion.
pub async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!(%error, "accept failed");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}
