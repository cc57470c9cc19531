//! Names for the nodes, in files that only the scenario's own mount namespace sees.

use std::fs;

use anyhow::Result;

use super::{network, system};

const HOSTS: &str = "/run/hosts";
const RESOLVER: &str = "/run/resolv.conf";

/// The name of node `i`.
pub fn of(i: usize) -> String {
    format!("n{i}.test")
}

/// Makes the names of nodes `0..nodes` known. For any other, a name server is asked that never answers.
pub fn create(nodes: usize) -> Result<()> {
    let line = |i| format!("{} {}\n", network::host(i), of(i));
    fs::write(HOSTS, String::from_iter((0..nodes).map(line)))?;
    fs::write(RESOLVER, format!("nameserver {}\n", network::host(250)))?;
    system(&format!("mount --bind {HOSTS} /etc/hosts"), "")?;
    system(&format!("mount --bind {RESOLVER} /etc/resolv.conf"), "")
}

/// Has no name known while `meanwhile` runs.
pub fn without(meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    let hosts = fs::read(HOSTS)?;
    fs::write(HOSTS, "")?;
    crate::record::strike().and_then(|()| meanwhile())?;
    Ok(fs::write(HOSTS, hosts)?)
}
