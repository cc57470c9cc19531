//! How much memory a prover has.
//!
//! The kernel's own limit, `RLIMIT_AS`, is on addresses. It would count the tables that a prover maps,
//! and what a runtime such as Java's reserves and never touches. And a prover that met it would merely
//! seem to have crashed.

use std::fs;

use crate::family;

/// The bytes that a process and its descendants have in memory or in swap, without files and tables.
pub(crate) fn of_family(pid: u32) -> u64 {
    let of_one = |pid| {
        let status = fs::read(format!("/proc/{pid}/status")).unwrap_or_default();
        String::from_utf8_lossy(&status).lines().filter_map(own_bytes).sum::<u64>()
    };
    family::of(pid).into_iter().map(of_one).sum()
}

fn own_bytes(line: &str) -> Option<u64> {
    let kib = line.strip_prefix("RssAnon:").or(line.strip_prefix("VmSwap:"))?;
    Some(kib.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
