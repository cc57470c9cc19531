//! Tells a whole walk from above a copy, as by `du`, from a task's listing of a placeholder.
//!
//! Two empty folders lie on either side of the copy's files. A walk that goes in by the **entrance** and out by the
//! **way out** lists each placeholder once, so a task's listing is one too many. Each has a **bait**, a file by
//! which a scanner's openings are told from a task's in the same way. See journal/writes-and-walks.md.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::process::{Resource, getrlimit};

use crate::copy::FILES;

/// How their names begin. They sort before and after the files, for a walker that goes by names.
const DOORS: [&str; 2] = ["entrance", "way-out"];
/// So many names are tried for each, since a disk may list a folder by the hashes of its names.
const NAMES: usize = 256;
/// A walk that pauses for longer is over.
const PAUSE: Duration = Duration::from_secs(5);
/// So is one that has taken this long, since no run's answer counts meanwhile.
const LONGEST: Duration = Duration::from_secs(60);
const BAIT: &str = "bait";

/// What a walk does to placeholders. A scanner makes a walk of each kind, together or one after the other.
#[derive(Clone, Copy)]
pub(crate) enum Way {
    ListsFolders,
    OpensFiles,
}

/// Before the files are made in `folder`, for a disk that lists by age.
pub(crate) fn prepare(folder: &Path) {
    DOORS.iter().for_each(|it| _ = fs::create_dir(folder.join(format!("{it}-0"))));
}

/// The entrance and the way out of the copy in `folder`. Each worker finds the same. Without both, no walk is whole.
pub(crate) fn doors(folder: &Path) -> io::Result<[Option<PathBuf>; 2]> {
    let find = |door: &str, is_before: bool| {
        for name in (0..NAMES).map(|it| format!("{door}-{it}")) {
            // Another worker may have made it.
            _ = fs::create_dir(folder.join(&name));
            let mut listed = fs::read_dir(folder)?.flatten().map(|it| it.file_name());
            let first = listed.find(|it| it == FILES || *it == *name);
            if first.is_some_and(|it| (it != FILES) == is_before) {
                return Ok(Some(folder.join(name)));
            }
        }
        io::Result::Ok(None)
    };
    Ok([find(DOORS[0], true)?, find(DOORS[1], false)?])
}

/// The bait in this `door`. It has the `len` of the largest placeholder, so that no scanner takes it that skips such files.
pub(crate) fn bait(door: &Path, len: u64) -> PathBuf {
    let (path, most) = (door.join(BAIT), getrlimit(Resource::Fsize).current.unwrap_or(len));
    // Another worker may have made it.
    _ = fs::File::create_new(&path).and_then(|it| it.set_len(len.min(most)));
    path
}

/// A walk that has gone in.
pub(crate) struct Walk {
    listed: HashSet<String>,
    first: Option<String>,
    pub began: Instant,
    heard_at: Instant,
}

impl Walk {
    pub fn begin() -> Walk {
        Walk {
            listed: HashSet::new(),
            first: None,
            began: Instant::now(),
            heard_at: Instant::now(),
        }
    }

    /// Says whether this can be the walk's own listing. It is one that goes on, unless it `is_new`.
    pub fn takes(&mut self, name: &str, is_new: bool) -> bool {
        let was_stale = self.is_stale();
        self.heard_at = Instant::now();
        self.first.get_or_insert_with(|| name.into());
        !was_stale && self.listed.insert(name.into()) == is_new
    }

    pub fn has_listed(&self, all: usize) -> bool {
        self.listed.len() == all
    }

    pub fn is_stale(&self) -> bool {
        self.heard_at.elapsed() > PAUSE || self.began.elapsed() > LONGEST
    }

    /// The first placeholder that it has listed. Until it proves whole, that may have been a task.
    pub fn doubt(&self) -> Option<&str> {
        self.first.as_deref()
    }
}
