//! Which user of this machine is at the other end of a connection.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};

/// The two ends of a connection to the page.
#[derive(Clone, Copy)]
pub(crate) struct Ends {
    pub own: SocketAddr,
    pub peer: SocketAddr,
}

impl Ends {
    /// The owner of the peer's socket, by the kernel's lists.
    pub fn peers_user(self) -> Option<u32> {
        let lists = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().flat_map(File::open);
        let mut lines = lists.flat_map(|list| BufReader::new(list).lines().map_while(Result::ok));
        lines.find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
            // A socket that has been closed has no inode, and is listed as root's.
            [_, local, remote, _, _, _, _, user, _, inode, ..]
                if inode != "0" && names(local, self.peer) && names(remote, self.own) =>
            {
                user.parse().ok()
            }
            _ => None,
        })
    }
}

/// Whether `listed`, such as `0100007F:1D38`, is this address.
fn names(listed: &str, address: SocketAddr) -> bool {
    let hex = |octets: &[u8]| {
        let words = octets.as_chunks().0.iter().map(|&word| u32::from_ne_bytes(word));
        String::from_iter(words.map(|word| format!("{word:08X}")))
    };
    listed.strip_suffix(&format!(":{:04X}", address.port())).is_some_and(|ip| match address.ip() {
        IpAddr::V4(v4) => ip == hex(&v4.octets()) || ip == hex(&v4.to_ipv6_mapped().octets()),
        IpAddr::V6(v6) => ip == hex(&v6.octets()),
    })
}
