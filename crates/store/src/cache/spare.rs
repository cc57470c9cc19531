//! How much memory this process has, and how much more it could take without harm.

use std::fs;
use std::path::Path;

/// The memory of a machine or of a control group, in bytes.
#[derive(Debug, PartialEq, Eq)]
pub struct Pool {
    /// How much there is.
    pub all: u64,
    /// What is free, or holds pages and names of files that the kernel may drop.
    pub left: u64,
    locked: u64,
}

/// Tasks could take so much before anybody has looked again, so no lock may leave less.
const LEAST_LEFT: u64 = 64 << 20;

/// The least that its machine, or any control group that it is in, has in all.
pub(crate) fn all_memory() -> Option<u64> {
    pools().iter().map(|it| it.all).min()
}

/// The least that any of those has left. It is zero if the system does not tell.
pub(super) fn memory() -> u64 {
    pools().iter().map(|it| it.left).min().unwrap_or(0)
}

/// How much more may be locked, so that each of those still has as much left as is locked in it.
pub(super) fn memory_to_lock() -> u64 {
    pools()
        .iter()
        .map(|it| it.left.saturating_sub(it.locked.max(LEAST_LEFT)) / 2)
        .min()
        .unwrap_or(0)
}

/// Those that this process takes its memory from.
pub fn pools() -> Vec<Pool> {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    let (figures, groups) = (read("/proc/meminfo"), read("/proc/self/cgroup"));
    let bytes = |name| figure(&figures, name).map(|kib| kib << 10);
    let machine = bytes("MemTotal:").map(|all| Pool {
        all,
        left: bytes("MemAvailable:").unwrap_or(0),
        locked: bytes("Mlocked:").unwrap_or(0),
    });
    let groups = groups.lines().flat_map(|it| limited_groups(Path::new("/sys/fs/cgroup"), it));
    groups.flatten().chain(machine).collect()
}

/// The group on this `line` of `/proc/self/cgroup` and those above it, as far as they have limits.
fn limited_groups(root: &Path, line: &str) -> Option<Vec<Pool>> {
    let (folder, limits, used, prefix, group) = match line.split_once(':')?.1.split_once(":/")? {
        // Above `high` nothing is killed, but everything crawls.
        ("", group) => ("", &["memory.max", "memory.high"][..], "memory.current", "", group),
        (names, group) if names.split(',').any(|it| it == "memory") => {
            (names, &["memory.limit_in_bytes"][..], "memory.usage_in_bytes", "total_", group)
        }
        _ => return None,
    };
    let pool = |group: &Path| {
        let read = |name| fs::read_to_string(root.join(folder).join(group).join(name)).ok();
        let number = |name| read(name)?.trim().parse::<u64>().ok();
        let all = limits.iter().copied().filter_map(number).min()?;
        let (used, figures) = (number(used)?, read("memory.stat"));
        // A container does not see the groups above its own, but the first version tells their least limit.
        let above = figures.as_ref().and_then(|it| figure(it, "hierarchical_memory_limit"));
        let all = all.min(above.unwrap_or(all));
        let bytes = |name| figure(figures.as_ref()?, &format!("{prefix}{name}"));
        let of_files: u64 = ["active_file", "inactive_file"].into_iter().filter_map(bytes).sum();
        // The first version tells only all that the kernel has for the group. When that is much, it is mostly names.
        let of_names = bytes("slab_reclaimable").or_else(|| number("memory.kmem.usage_in_bytes"));
        let left = all.saturating_sub(used.saturating_sub(of_files + of_names.unwrap_or(0)));
        Some(Pool { all, left, locked: bytes("unevictable").unwrap_or(0) })
    };
    Some(Path::new(group).ancestors().filter_map(pool).collect())
}

/// The number after `name`, on the line that begins with that.
fn figure(text: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| (words.next()? == name).then(|| words.next()?.parse().ok())?)
}

#[test]
fn every_group_above_a_process_counts_and_pages_of_files_are_left_to_take() {
    let root = tempfile::tempdir().unwrap();
    for (group, limit) in [("", "90\n"), ("job", "50\n"), ("job/step", "max\n")] {
        let folder = root.path().join(group);
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("memory.max"), limit).unwrap();
        fs::write(folder.join("memory.current"), "20\n").unwrap();
    }
    let figures = "inactive_file 4\nactive_file 1\nunevictable 2\n";
    fs::write(root.path().join("job/memory.stat"), figures).unwrap();
    let top = || Pool { all: 90, left: 70, locked: 0 };
    let job = Pool { all: 50, left: 35, locked: 2 };
    assert_eq!(limited_groups(root.path(), "0::/job/step"), Some(vec![job, top()]));
    assert_eq!(limited_groups(root.path(), "0::/"), Some(vec![top()]));
    assert_eq!(limited_groups(root.path(), "3:cpu:/job"), None);

    fs::write(root.path().join("job/step/memory.high"), "30\n").unwrap();
    let step = Pool { all: 30, left: 10, locked: 0 };
    assert_eq!(limited_groups(root.path(), "0::/job/step").unwrap()[0], step);
}

#[test]
fn a_limit_above_a_containers_own_group_counts() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("cpu,memory");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("memory.limit_in_bytes"), "9223372036854771712\n").unwrap();
    fs::write(folder.join("memory.usage_in_bytes"), "20\n").unwrap();
    fs::write(folder.join("memory.stat"), "hierarchical_memory_limit 50\n").unwrap();
    let pools = limited_groups(root.path(), "4:cpu,memory:/pod/container");
    assert_eq!(pools, Some(vec![Pool { all: 50, left: 30, locked: 0 }]));
}

#[test]
fn the_kernels_cache_of_names_is_left_to_take() {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir(root.path().join("memory")).unwrap();
    for (name, text) in [
        ("memory.max", "100"),
        ("memory.current", "99"),
        ("memory.stat", "slab_unreclaimable 5\nslab_reclaimable 60\n"),
        ("memory/memory.limit_in_bytes", "100"),
        ("memory/memory.usage_in_bytes", "99"),
        ("memory/memory.kmem.usage_in_bytes", "60"),
    ] {
        fs::write(root.path().join(name), text).unwrap();
    }
    for line in ["0::/", "4:memory:/"] {
        assert_eq!(limited_groups(root.path(), line).unwrap()[0].left, 61);
    }
}
