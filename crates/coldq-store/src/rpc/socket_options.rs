//! Options that reduce the packets and wake-ups of a peer connection. See `journal/store-network-cost.md`.

use std::io;
use std::os::fd::AsRawFd;

use nix::errno::Errno;

/// Holds the largest reply to a read.
const INITIAL_RECEIVE_WINDOW_BYTES: usize = 1 << 20;

/// Makes the socket readable once it has `byte_count` bytes, or once its receive buffer is full.
pub fn set_wake_threshold(socket: &impl AsRawFd, byte_count: usize) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, byte_count as libc::c_int)
}

/// Must precede the handshake. The default window of 64 KiB limits the peer's segments to half of that, and grows only
/// with traffic, of which each of 1,000 connections has little.
pub fn enlarge_receive_window(socket: &impl AsRawFd) -> io::Result<()> {
    // Linux keeps the buffer that a threshold needs. `SO_RCVBUF` would end its automatic growth, and is often capped.
    set_wake_threshold(socket, INITIAL_RECEIVE_WINDOW_BYTES)?;
    set_wake_threshold(socket, 1)
}

/// After an idle period, Linux acknowledges each of the next 16 segments separately. This prevents it for one reply.
pub fn delay_acknowledgements(socket: &impl AsRawFd) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_QUICKACK, 0)
}

fn set_option(socket: &impl AsRawFd, level: libc::c_int, name: libc::c_int, value: libc::c_int) -> io::Result<()> {
    // SAFETY: the pointer and the length describe `value`.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), size_of_val(&value) as _)
    };
    Ok(Errno::result(result).map(drop)?)
}
