//! Tells a peer that is only slow from a link that is cut: its kernel acknowledges bytes even while it has no core.

use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use tokio::net::TcpStream;

/// A second descriptor of a link's socket, since the first is deep inside TLS.
#[derive(Clone, Default)]
pub(crate) struct Probe(Arc<OnceLock<OwnedFd>>);

impl Probe {
    /// If no descriptor is left, the link is just never known to be sound.
    pub fn attach(&self, stream: &TcpStream) {
        _ = stream.as_fd().try_clone_to_owned().map(|socket| self.0.set(socket));
    }

    /// Where the link leads, once it does.
    pub fn peer(&self) -> Option<SocketAddr> {
        socket2::SockRef::from(self.0.get()?).peer_addr().ok()?.as_socket()
    }

    /// Whether the peer's machine has acknowledged all that it has room for.
    pub fn is_sound(&self) -> bool {
        let Some(socket) = self.0.get() else { return false };
        let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: it is plain numbers, and the kernel writes at most `len` bytes of them.
        let (outcome, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (socket, to) = (socket.as_raw_fd(), (&raw mut info).cast());
            (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, to, &mut len), info)
        };
        // While the peer has no room, nothing is on its way but the probes that ask for some.
        outcome == 0 && info.tcpi_unacked == 0 && info.tcpi_probes == 0
    }
}
