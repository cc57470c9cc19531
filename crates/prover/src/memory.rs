//! How much memory a prover has.
//!
//! The kernel's own limit, `RLIMIT_AS`, is on addresses. It would count the tables that a prover maps,
//! and what a runtime such as Java's reserves and never touches. And a prover that met it would merely
//! seem to have crashed.

use std::fs;

use crate::family;

/// Has `kcmp` compare two processes' address spaces. The `libc` crate lacks it.
const KCMP_VM: libc::c_long = 1;

/// Whether a process and its descendants have over `most` bytes in memory or in swap, without files and tables.
pub(crate) fn family_exceeds(pid: u32, most: u64) -> bool {
    let family = family::of(pid);
    let whole = |pid| bytes(pid, "status", ["RssAnon:", "VmSwap:"]).unwrap_or(0);
    if family.iter().copied().map(whole).sum::<u64>() <= most {
        return false;
    }
    // A forked child shows its parent's pages again. It takes far longer to find each one's part of those.
    let part =
        |pid| bytes(pid, "smaps_rollup", ["Pss_Anon:", "SwapPss:"]).unwrap_or_else(|| whole(pid));
    let is_new = |&(at, &pid): &(usize, &u32)| !family[..at].iter().any(|&it| are_one(it, pid));
    family.iter().enumerate().filter(is_new).map(|(_, &pid)| part(pid)).sum::<u64>() > most
}

/// Whether two processes have the very same memory, as a command has its caller's until it has started.
fn are_one(first: u32, second: u32) -> bool {
    // SAFETY: this request takes integers, and touches no memory.
    unsafe { libc::syscall(libc::SYS_kcmp, first, second, KCMP_VM, 0_usize, 0_usize) == 0 }
}

/// The sum of some fields of a process's `file`, if it has them.
fn bytes(pid: u32, file: &str, fields: [&str; 2]) -> Option<u64> {
    let text = fs::read(format!("/proc/{pid}/{file}")).ok()?;
    let text = String::from_utf8_lossy(&text);
    let of_field = |field| {
        let kib = text.lines().find_map(|line| line.strip_prefix(field))?;
        Some(kib.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    };
    fields.into_iter().map(of_field).sum()
}
