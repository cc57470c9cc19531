//! How much memory processes have: what is theirs in memory and in swap, but no mapped file or table.
//!
//! The kernel's own limit, `RLIMIT_AS`, is on addresses. It would count the tables that a process maps, and what a
//! runtime such as Java's reserves and never touches. And a process that met it would merely seem to have crashed.

use procfs::process::{MMPermissions, MMapPath, MemoryMap, Process, StatFlags, Status};

use super::brood::kin;

/// A child that has not executed a program, and has had fewer page faults than this, has nothing of its own yet.
const FEW_FAULTS: u64 = 64;
/// Less shared memory than this is not worth a closer look.
const FEW_BYTES: u64 = 4 << 20;

/// How many bytes a process and its descendants have. What they share counts once, unless it is `negligible`.
pub fn family_memory(pid: u32, negligible: u64) -> u64 {
    let (mut family, mut read) = (vec![pid], 0);
    while let Some(&parent) = family.get(read) {
        family.extend(children(parent).into_iter().map(|(_, child)| child));
        read += 1;
    }
    let orphans = Vec::from_iter(kin(pid).into_iter().filter(|it| !family.contains(it)));
    family.extend(orphans);
    joint_memory(&family, negligible)
}

/// The same for just these processes.
pub(crate) fn joint_memory(pids: &[u32], negligible: u64) -> u64 {
    let open = |pid: u32| Process::new(pid as i32).ok();
    let sizes = pids.iter().map(|&pid| open(pid).and_then(|it| sizes(&it)).unwrap_or_default());
    let (wholes, shared): (Vec<_>, Vec<_>) = sizes.unzip();
    let (sum, most) = (wholes.iter().sum::<u64>(), wholes.iter().copied().max().unwrap_or(0));
    let shared: u64 = shared.iter().sum();
    if sum - most <= negligible {
        return sum + shared;
    }
    // A forked child shows its parent's pages again. It takes far longer to find each one's part of those.
    let parts = pids.iter().zip(wholes).filter_map(|(&pid, whole)| part(&open(pid)?, whole));
    parts.sum::<u64>().max(most) + shared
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
    sizes(process).map(|(private, shared)| private + shared)
}

/// What it has in private mappings, and its part of the shared ones that have no file.
fn sizes(process: &Process) -> Option<(u64, u64)> {
    let status = process.status().ok()?;
    let private = (status.rssanon? + status.vmswap.unwrap_or(0)) << 10;
    Some((private, shared_without_a_file(process, &status).unwrap_or(0)))
}

/// The kernel counts those together with tables. To tell them apart takes long, so that is put off twice.
fn shared_without_a_file(process: &Process, status: &Status) -> Option<u64> {
    let counts = |map: &MemoryMap| {
        map.perms.contains(MMPermissions::SHARED)
            && match &map.pathname {
                MMapPath::Path(path) => path.as_os_str() == "/dev/zero (deleted)",
                MMapPath::Other(name) => name.starts_with("anon_shmem:"),
                path => matches!(path, MMapPath::Vsys(_)),
            }
    };
    (status.rssshmem? << 10 >= FEW_BYTES).then_some(())?;
    let spans =
        process.maps().ok()?.into_iter().filter(counts).map(|it| it.address.1 - it.address.0);
    (spans.sum::<u64>() >= FEW_BYTES).then_some(())?;
    let maps = process.smaps().ok()?.into_iter().filter(counts);
    let bytes = |map: MemoryMap| ["Pss", "Swap"].map(|name| map.extension.map.get(name).copied());
    Some(maps.flat_map(bytes).flatten().sum())
}

fn part(process: &Process, whole: u64) -> Option<u64> {
    // Until a command has started it has its caller's very memory, and the kernel gives each of them all of it.
    let stat = process.stat().ok()?;
    if stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0 && stat.minflt < FEW_FAULTS {
        return None;
    }
    let rollup = process.smaps_rollup().ok()?.memory_map_rollup.0.pop()?.extension.map;
    // Linux has had the first since 5.3.
    let in_memory = rollup.get("Pss_Anon").or(rollup.get("Pss"))?;
    Some(whole.min(in_memory + rollup.get("SwapPss").unwrap_or(&0)))
}
