//! How much more memory this process could take without harm.

use std::fs;
use std::path::Path;

/// The least that its machine, or any control group that it is in, has left. It is zero if the system does not tell.
pub(super) fn memory() -> u64 {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    let available = |line: &str| number(line.strip_prefix("MemAvailable:")?);
    let machine = read("/proc/meminfo").lines().find_map(available).unwrap_or(0) << 10;
    let groups = read("/proc/self/cgroup");
    groups.lines().filter_map(|it| left_in(Path::new("/sys/fs/cgroup"), it)).fold(machine, u64::min)
}

/// What the group on this `line` of `/proc/self/cgroup` and those above it have left, if any has a limit.
fn left_in(root: &Path, line: &str) -> Option<u64> {
    let (folder, limit, used, group) = match line.split_once(':')?.1.split_once(":/")? {
        ("", group) => ("", "memory.max", "memory.current", group),
        ("memory", group) => ("memory", "memory.limit_in_bytes", "memory.usage_in_bytes", group),
        _ => return None,
    };
    let left = |group: &Path| {
        let read =
            |name| number(&fs::read_to_string(root.join(folder).join(group).join(name)).ok()?);
        Some(read(limit)?.saturating_sub(read(used)?))
    };
    Path::new(group).ancestors().filter_map(left).min()
}

fn number(text: &str) -> Option<u64> {
    text.split_whitespace().next()?.parse().ok()
}

#[test]
fn the_tightest_group_above_a_process_counts() {
    let root = tempfile::tempdir().unwrap();
    for (group, limit) in [("", "90\n"), ("job", "50\n"), ("job/step", "max\n")] {
        let folder = root.path().join(group);
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("memory.max"), limit).unwrap();
        fs::write(folder.join("memory.current"), "20\n").unwrap();
    }
    assert_eq!(left_in(root.path(), "0::/job/step"), Some(30));
    assert_eq!(left_in(root.path(), "0::/"), Some(70));
    assert_eq!(left_in(root.path(), "3:cpu:/job"), None);
}
