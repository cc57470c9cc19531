//! How much memory a prover has.
//!
//! The kernel's own limit, `RLIMIT_AS`, is on addresses. It would count the tables that a prover maps,
//! and what a runtime such as Java's reserves and never touches. And a prover that met it would merely
//! seem to have crashed.

use std::fs;

/// The bytes that a process and its descendants have in memory or in swap, without files and tables.
pub(crate) fn of_family(pid: u32) -> u64 {
    let (mut bytes, mut family) = (0, vec![pid]);
    while let Some(pid) = family.pop() {
        let status = fs::read(format!("/proc/{pid}/status")).unwrap_or_default();
        bytes += String::from_utf8_lossy(&status).lines().filter_map(own_bytes).sum::<u64>();
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            family.extend(children.split_whitespace().flat_map(str::parse::<u32>));
        }
    }
    bytes
}

fn own_bytes(line: &str) -> Option<u64> {
    let kib = line.strip_prefix("RssAnon:").or(line.strip_prefix("VmSwap:"))?;
    Some(kib.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
