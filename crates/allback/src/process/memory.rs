//! How much memory processes have: what is theirs in memory and in swap, but no mapped file or table.
//!
//! The kernel's own limit, `RLIMIT_AS`, is on addresses. It would count the tables that a process maps, and what a
//! runtime such as Java's reserves and never touches. And a process that met it would merely seem to have crashed.

use procfs::process::{Process, StatFlags, Status};

use super::brood::kin;
use super::shared_memory::SharedMemory;

/// A child that has not executed a program, and has had fewer page faults than this, has nothing of its own yet.
const FEW_FAULTS: u64 = 64;

/// How many bytes a process and its descendants have. What they share counts once, unless it is `negligible`.
pub fn family_memory(pid: u32, negligible: u64) -> u64 {
    let mut family = family(pid);
    let orphans = Vec::from_iter(kin(pid).into_iter().filter(|it| !family.contains(it)));
    family.extend(orphans);
    joint_memory(&family, negligible)
}

/// A process, and then its descendants.
pub(crate) fn family(pid: u32) -> Vec<u32> {
    let (mut family, mut read) = (vec![pid], 0);
    while let Some(&parent) = family.get(read) {
        family.extend(children(parent).into_iter().map(|(_, child)| child));
        read += 1;
    }
    family
}

/// How many bytes just these processes have, as in [`family_memory`].
pub(crate) fn joint_memory(pids: &[u32], negligible: u64) -> u64 {
    let open = |pid: u32| Process::new(pid as i32).ok();
    let mut shared = SharedMemory::default();
    let mut measure = |pid| private_memory(&open(pid)?, &mut shared);
    let wholes = Vec::from_iter(pids.iter().filter_map(|&pid| measure(pid)));
    let (sum, most) = (wholes.iter().sum::<u64>(), wholes.iter().copied().max().unwrap_or(0));
    if sum - most <= negligible {
        return sum + shared.bytes();
    }
    // A forked child shows its parent's pages again. It takes far longer to find each one's part of those.
    let parts = Vec::from_iter(pids.iter().filter_map(|&pid| Some((pid, part(&open(pid)?)?))));
    // What one has let go of meanwhile is also in the parts of those that were read after it.
    let left = |(pid, part): (u32, u64)| Some(part.min(private(&open(pid)?.status().ok()?)?));
    parts.into_iter().filter_map(left).sum::<u64>().max(most) + shared.bytes()
}

/// The children of a process, each after the thread that has started it.
pub(crate) fn children(pid: u32) -> Vec<(i32, u32)> {
    let threads =
        Process::new(pid as i32).and_then(|it| it.tasks()).into_iter().flatten().flatten();
    let of = |thread: procfs::process::Task| {
        thread.children().into_iter().flatten().map(move |child| (thread.tid, child))
    };
    threads.flat_map(of).collect()
}

/// All that one process has, shared or not.
pub(crate) fn whole(process: &Process) -> Option<u64> {
    let mut shared = SharedMemory::default();
    Some(private_memory(process, &mut shared)? + shared.bytes())
}

/// What it has in private mappings. Its others are added to `shared`.
fn private_memory(process: &Process, shared: &mut SharedMemory) -> Option<u64> {
    let status = process.status().ok()?;
    shared.add(process, &status);
    private(&status)
}

fn private(status: &Status) -> Option<u64> {
    Some((status.rssanon? + status.vmswap.unwrap_or(0)) << 10)
}

fn part(process: &Process) -> Option<u64> {
    // Until a command has started it has its caller's very memory, and the kernel gives each of them all of it.
    let stat = process.stat().ok()?;
    if stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0 && stat.minflt < FEW_FAULTS {
        return None;
    }
    let rollup = process.smaps_rollup().ok()?.memory_map_rollup.0.pop()?.extension.map;
    // Linux has had the first since 5.3.
    let in_memory = rollup.get("Pss_Anon").or(rollup.get("Pss"))?;
    Some(in_memory + rollup.get("SwapPss").unwrap_or(&0))
}
