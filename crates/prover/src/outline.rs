//! The **outline** of what stays behind: the sizes of its files and the names in its folders. A worker makes
//! [placeholders](crate::watch) of that.
//!
//! It has every ordinary name of the user's project, or else the program is refused. Relative paths reach all of the
//! submitter's machine, so of the rest it has only the nearest names, and a task fails that goes past those.

use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::mem::take;
use std::path::{Path, PathBuf};

use crate::gather::{is_executable, is_hidden, is_home, list, may_travel};
use crate::program::{File, Kind, Program};
use crate::watch::is_placeholder;
use crate::{Error, FOLDER_PREFIX};

/// The most ordinary names in folders that stay behind. Each costs a worker about 25 µs for each job.
pub(crate) const MAX_NAMES: usize = 50_000;
/// How many other names the nearest round may add, and how many all later ones.
const ROOMS: [usize; 2] = [2000, 200];
/// Each line of this file names a folder beside it that is no part of any job.
pub(crate) const IGNORE: &str = ".allback-ignore";
/// The folders in `/` that are not the user's, though a program in a container may run there.
const OF_THE_SYSTEM: [&str; 9] = ["bin", "dev", "etc", "lib", "proc", "run", "sbin", "sys", "usr"];
/// A worker's disk may have no larger files, not even sparse ones. This is the limit of ext4 with small blocks.
const MAX_FILE_BYTES: u64 = (4 << 40) - 1024;

/// The path of something that stays behind, and its name in the program.
type Entry = (PathBuf, PathBuf);

impl Program {
    /// Outlines all that has stayed behind, and the folders above what travels. It is the last step for a program
    /// that has each file under its whole path, and that runs in the folder `start`.
    pub fn outline_around(&mut self, start: &Path) -> Result<(), Error> {
        let beside_code = take(&mut self.behind);
        let above = self.files.keys().flat_map(|name| name.ancestors().skip(1));
        let above = BTreeSet::from_iter(above).into_iter().filter(|name| !self.has(name));
        // Other users' folders lie above the home folder.
        let below_home = Vec::from_iter(start.ancestors().take_while(|it| !is_home(it)));
        let near = Vec::from_iter(below_home.iter().take(2).flat_map(|it| it.parent()));
        let is_top =
            |it: &Path| [".git", "pyproject.toml"].iter().any(|sign| it.join(sign).exists());
        let project = below_home.iter().copied().find(|it| is_top(it)).unwrap_or(start);
        let (mut own, mut nearest, mut further) = (Vec::new(), Vec::new(), Vec::new());
        for name in Vec::from_iter(above.rev().map(PathBuf::from)) {
            let folder = Path::new("/").join(&name);
            self.describe(&name, Kind::FolderLeftBehind);
            self.add_names(&folder, &name, usize::MAX);
            let steps = near.iter().position(|it| *it == folder);
            let is_own = folder.starts_with(project) || name.ancestors().any(|it| self.has(it));
            for entry in self.behind.drain(..) {
                if is_own {
                    own.push(entry);
                } else if steps == Some(0) || is_hidden(&entry.0) {
                    nearest.push(entry);
                } else if steps.is_some() {
                    further.push(entry);
                }
            }
        }
        self.behind = beside_code;
        self.outline_with(own, nearest, further)
    }

    /// Outlines all that has stayed behind in the folders that travel.
    pub(crate) fn outline(&mut self) -> Result<(), Error> {
        self.outline_with(Vec::new(), Vec::new(), Vec::new())
    }

    /// The same with more entries: the project's `own`, and two rounds of those outside it.
    fn outline_with(
        &mut self,
        mut own: Vec<Entry>,
        mut nearest: Vec<Entry>,
        further: Vec<Entry>,
    ) -> Result<(), Error> {
        for (path, name) in take(&mut self.behind) {
            if !path.is_dir() || is_ordinary(&path) || is_ignored(&path) {
                own.push((path, name));
            } else {
                // A task may list a folder that has travelled, and `find` would pass over a link there.
                self.outline_one(&path, &name, usize::MAX);
            }
        }
        let inner = take(&mut self.behind);
        nearest.splice(..0, self.outline_whole(own)?);
        // Tools search upwards for hidden names, such as `.git`.
        nearest.sort_by_key(|(path, _)| !is_hidden(path));
        self.behind = [nearest, inner].concat();
        let [mut room, mut rest] = ROOMS;
        self.go_round(&mut room);
        self.behind.extend(further);
        while rest > 0 && !self.behind.is_empty() {
            self.go_round(&mut rest);
        }
        Ok(())
    }

    /// Outlines these at every depth. Gives the folders that it has passed over, since they are not ordinary.
    fn outline_whole(&mut self, entries: Vec<Entry>) -> Result<Vec<Entry>, Error> {
        let (mut room, mut largest) = (MAX_NAMES, (0, PathBuf::new()));
        let (mut others, mut targets) = (Vec::new(), HashSet::new());
        for top in entries {
            let (mut unseen, mut names) = (vec![top.clone()], 0);
            while let Some((path, name)) = unseen.pop() {
                // Links may lead in a circle.
                let mut is_new = || !path.is_symlink() || targets.insert(path.canonicalize().ok());
                if path.is_dir() && !(is_ordinary(&path) && is_new()) {
                    others.push((path, name));
                    continue;
                }
                let found = self.outline_one(&path, &name, room);
                names += found;
                if names > largest.0 {
                    largest = (names, top.0.clone());
                }
                room = room
                    .checked_sub(found)
                    .ok_or_else(|| Error::TooManyNames(largest.1.clone()))?;
                unseen.append(&mut self.behind);
            }
        }
        Ok(others)
    }

    /// Outlines up to `room` of the entries that have only names. The names in those come out of it, and are next.
    fn go_round(&mut self, room: &mut usize) {
        for (path, name) in take(&mut self.behind).into_iter().take(*room) {
            *room = room.checked_sub(self.outline_one(&path, &name, *room)).unwrap_or(*room);
        }
    }

    /// Describes a file, or does as [`Program::add_names`].
    fn outline_one(&mut self, path: &Path, name: &Path, most: usize) -> usize {
        // To look into another job's copy would count as that job's use of its placeholders.
        if path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(FOLDER_PREFIX)) {
            return 0;
        }
        match path.metadata() {
            // The user may have named it since it was left behind.
            _ if self.has(name) => {}
            Ok(it) if it.is_dir() => return self.add_names(path, name, most),
            Ok(it) if it.is_file() && it.len() <= MAX_FILE_BYTES => {
                let (len, is_executable) = (it.len(), is_executable(&it));
                let file = File::name_only(Kind::FileLeftBehind { len, is_executable });
                self.files.insert(name.into(), File { modified: it.modified().ok(), ..file });
            }
            _ => {}
        }
        0
    }

    /// Adds all names in a folder, or none if it cannot be listed or has more than `most`. Says how many it has seen.
    fn add_names(&mut self, folder: &Path, name: &Path, most: usize) -> usize {
        let entries = list(folder).and_then(|it| it.take(most.saturating_add(1)).collect());
        let Ok::<Vec<_>, _>(entries) = entries else { return 0 };
        if entries.len() <= most {
            self.describe(name, Kind::FolderLeftBehind);
            self.note_time(folder, name);
            for path in &entries {
                self.leave_behind(path, &name.join(path.file_name().unwrap_or_default()));
            }
        }
        entries.len()
    }

    fn describe(&mut self, name: &Path, kind: Kind) {
        self.files.insert(name.into(), File::name_only(kind));
    }
}

/// Whether a folder may have a job's data: it is neither hidden, nor a tool's or the system's, nor ignored.
fn is_ordinary(folder: &Path) -> bool {
    let is_systems = OF_THE_SYSTEM.iter().any(|it| folder == Path::new("/").join(it));
    !(is_systems || folder.ends_with("node_modules") || is_ignored(folder)) && may_travel(folder)
}

fn is_ignored(folder: &Path) -> bool {
    let file = folder.with_file_name(IGNORE);
    // A task that submits a job would fail if it read that.
    let lines = if is_placeholder(&file) { Vec::new() } else { fs::read(file).unwrap_or_default() };
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    String::from_utf8_lossy(&lines).lines().any(|it| it.trim_end_matches('/') == name)
}
