//! A prover's process and its descendants, as `/proc` shows them.

use std::fs;
use std::path::PathBuf;

/// The process, and then its descendants.
pub(crate) fn of(pid: u32) -> Vec<u32> {
    let (mut family, mut unread) = (Vec::new(), vec![pid]);
    while let Some(pid) = unread.pop() {
        family.push(pid);
        for thread in threads(pid) {
            let children = fs::read_to_string(thread.join("children")).unwrap_or_default();
            unread.extend(children.split_whitespace().flat_map(str::parse::<u32>));
        }
    }
    family
}

/// The folders of a process's threads.
pub(crate) fn threads(pid: u32) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().map(|it| it.path())
}
