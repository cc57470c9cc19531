//! Loopback ports that stay a cluster's own while its processes restart.
//!
//! They lie outside the range from which the kernel picks the ports of outgoing connections. They
//! come in blocks, and a cluster claims a block by listening on its first port, so that clusters
//! which start at the same moment never choose the same ones.

use std::collections::btree_map::{BTreeMap, Entry};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};

/// The blocks that a cluster has claimed, until this is dropped.
#[derive(Default)]
pub struct Ports {
    claims: BTreeMap<u16, TcpListener>,
    unused: Range<u16>,
}

impl Ports {
    /// Claims a port that the cluster had before.
    pub fn reclaim(&mut self, port: u16) -> Result<()> {
        let block = port - port % BLOCK;
        if let Entry::Vacant(claim) = self.claims.entry(block) {
            let taken = || format!("this cluster's ports from {block} on are in use by another");
            claim.insert(listen(block).with_context(taken)?);
        }
        Ok(())
    }

    /// Claims a port that is free.
    pub fn take(&mut self) -> Result<u16> {
        loop {
            if let Some(port) = self.unused.find(|&port| listen(port).is_ok()) {
                return Ok(port);
            }
            let mut blocks = blocks();
            fastrand::shuffle(&mut blocks);
            let claim = blocks.into_iter().find_map(|block| Some((block, listen(block).ok()?)));
            let (block, claim) = claim.context("no loopback ports are free")?;
            self.claims.insert(block, claim);
            self.unused = block + 1..block + BLOCK;
        }
    }
}

const BLOCK: u16 = 16;

fn listen(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

fn blocks() -> Vec<u16> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let bounds: Vec<u16> =
        range.iter().flat_map(|r| r.split_whitespace()).flat_map(str::parse).collect();
    let [low, high] = bounds.try_into().unwrap_or([32768, 60999]);
    let all = (10_240..u16::MAX - BLOCK).step_by(BLOCK.into());
    let outside: Vec<_> =
        all.clone().filter(|&block| block + BLOCK <= low || block > high).collect();
    if outside.is_empty() { all.collect() } else { outside }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn clusters_that_start_at_once_share_no_port() {
        let start = || {
            let mut ports = Ports::default();
            let taken: Vec<_> = (0..200).map(|_| ports.take().unwrap()).collect();
            (ports, taken)
        };
        let threads: Vec<_> = (0..8).map(|_| std::thread::spawn(start)).collect();
        let clusters: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        let distinct: BTreeSet<_> = clusters.iter().flat_map(|(_, taken)| taken).collect();
        assert_eq!(distinct.len(), 8 * 200);
        assert!(Ports::default().reclaim(clusters[0].1[0]).is_err());
    }
}
