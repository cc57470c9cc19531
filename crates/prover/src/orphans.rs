//! Finds the processes that a prover's task has left behind with its output, and whose parents have ended.
//!
//! Those are no longer in its [`family`], and what they say would be taken for a later task's. Linux gives such a
//! process to one of its ancestors, so it is a new child of the worker's process or of one above that.

use std::collections::HashSet;
use std::{fs, io, iter};

use crate::family;
use crate::files::{Line, OpenFile, open_files};

/// How often it looks for new ones at most. On a busy machine there may always be some.
const LOOKS: usize = 3;

/// The processes that have been looked at, or that were there before the prover's first task.
#[derive(Default)]
pub(crate) struct Orphans {
    seen: HashSet<u32>,
    ancestors: Vec<u32>,
}

/// One that can speak for its prover.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Orphan {
    pub pid: u32,
    /// If so, it may have just been forked, and be about to take another output.
    pub is_awake: bool,
}

impl Orphans {
    /// Takes all that there are now for harmless.
    pub fn from_now_on() -> Orphans {
        let ancestors = iter::successors(Some(std::process::id()), |&pid| parent(pid)).collect();
        let mut orphans = Orphans { seen: HashSet::new(), ancestors };
        orphans.take_new();
        orphans
    }

    /// A new one that has the prover's `line`, or can write to a pipe that the prover's family reads.
    pub fn speaker(&mut self, prover: u32, line: &Line) -> Option<Orphan> {
        let files = |pid| open_files(pid).unwrap_or_default();
        // One that forks and ends while it is looked at leaves another.
        for _ in 0..LOOKS {
            let new = self.take_new();
            if new.is_empty() {
                break;
            }
            let read = family::of(prover).into_iter().flat_map(files).filter(|it| !it.is_written);
            let read: Vec<_> = read.map(|it| it.channel).collect();
            let is_output =
                |it: &OpenFile| line.has(it) || (it.is_written && read.contains(&it.channel));
            for pid in new.iter().filter(|&&pid| pid != prover).flat_map(|&pid| family::of(pid)) {
                // In this order, or it could close its output and fall asleep between the two.
                let orphan = Orphan {
                    pid,
                    is_awake: !status(pid, "State:").is_some_and(|it| it.starts_with('S')),
                };
                if files(pid).iter().any(is_output) {
                    self.seen.retain(|it| !new.contains(it));
                    return Some(orphan);
                }
            }
        }
        None
    }

    fn take_new(&mut self) -> Vec<u32> {
        // It is a process's first thread that is given an orphan.
        let children = |pid| fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
        let lists: Vec<_> =
            self.ancestors.iter().map(children).filter_map(io::Result::ok).collect();
        let now = lists.iter().flat_map(|it| it.split_whitespace()).flat_map(str::parse).collect();
        let before = std::mem::replace(&mut self.seen, now);
        self.seen.difference(&before).copied().collect()
    }
}

/// None for the first process of all, or if `/proc` hides this one.
fn parent(pid: u32) -> Option<u32> {
    status(pid, "PPid:")?.parse().ok().filter(|&it| it != 0)
}

fn status(pid: u32, field: &str) -> Option<String> {
    let status = fs::read(format!("/proc/{pid}/status")).ok()?;
    String::from_utf8_lossy(&status)
        .lines()
        .find_map(|it| Some(it.strip_prefix(field)?.trim().into()))
}
