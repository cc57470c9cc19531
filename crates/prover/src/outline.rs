//! The **outline** of what stays behind: the sizes of its files and the names in its folders. A worker makes
//! [placeholders](crate::placeholders) of that.
//!
//! Relative paths reach all of the submitter's machine, so an outline has to end somewhere. It goes outward from the
//! code in rounds, and a task fails that looks past its end.

use std::collections::BTreeSet;
use std::mem::take;
use std::path::{Path, PathBuf};

use crate::gather::{is_executable, is_hidden, is_home, list};
use crate::program::{File, Kind, Program};

/// How many names the second round may add, and how many all later ones. Each costs a worker about 20 µs for each job.
const ROOMS: [usize; 2] = [2000, 200];
/// A worker's disk may have no larger files, not even sparse ones. This is the limit of ext4 with small blocks.
const MAX_FILE_BYTES: u64 = (4 << 40) - 1024;

impl Program {
    /// Outlines all that has stayed behind, and the folders above what travels. It is the last step for a program
    /// that has each file under its whole path, and that runs in the folder `start`.
    pub fn outline_around(&mut self, start: &Path) {
        let first = take(&mut self.behind);
        let above = self.files.keys().flat_map(|name| name.ancestors().skip(1));
        let above = BTreeSet::from_iter(above).into_iter().filter(|name| !self.has(name));
        // Other users' folders lie above the home folder.
        let near = start.ancestors().take_while(|it| !is_home(it)).take(2).flat_map(Path::parent);
        let near = Vec::from_iter(near);
        let (mut second, mut third) = (Vec::new(), Vec::new());
        for name in Vec::from_iter(above.rev().map(PathBuf::from)) {
            let folder = Path::new("/").join(&name);
            self.describe(&name, Kind::FolderLeftBehind);
            self.add_names(&folder, &name, usize::MAX);
            let steps = near.iter().position(|it| *it == folder);
            let is_nearest = steps == Some(0) || folder.starts_with(start);
            for entry in self.behind.drain(..) {
                if is_nearest || is_hidden(&entry.0) {
                    second.push(entry);
                } else if steps.is_some() {
                    third.push(entry);
                }
            }
        }
        // Tools search upwards for hidden names, such as `.git`.
        second.sort_by_key(|(path, _)| !is_hidden(path));
        self.behind = first;
        self.outline_with(second, third);
    }

    /// Outlines all that has stayed behind in the folders that travel.
    pub(crate) fn outline(&mut self) {
        self.outline_with(Vec::new(), Vec::new());
    }

    /// These entries join the second round and the third.
    fn outline_with(&mut self, second: Vec<(PathBuf, PathBuf)>, third: Vec<(PathBuf, PathBuf)>) {
        // The first has no limit. A task may list a folder that has travelled, and `find` would pass over a link there.
        self.go_round(&mut { usize::MAX });
        let [mut room, mut rest] = ROOMS;
        self.behind.splice(..0, second);
        self.go_round(&mut room);
        self.behind.extend(third);
        while rest > 0 && !self.behind.is_empty() {
            self.go_round(&mut rest);
        }
    }

    /// Describes up to `room` of the entries that have only names. The names in those come out of it, and are next.
    fn go_round(&mut self, room: &mut usize) {
        let mut entries = take(&mut self.behind);
        // The user may have named one since it was left behind.
        entries.retain(|(_, name)| !self.has(name));
        for (path, name) in entries.into_iter().take(*room) {
            match path.metadata() {
                Ok(it) if it.is_dir() => *room -= self.add_names(&path, &name, *room),
                Ok(it) if it.is_file() && it.len() <= MAX_FILE_BYTES => {
                    let (len, is_executable) = (it.len(), is_executable(&it));
                    self.describe(&name, Kind::FileLeftBehind { len, is_executable });
                }
                _ => {}
            }
        }
    }

    /// Adds all names in a folder, or none if it cannot be listed or has more than `most`. Says how many.
    fn add_names(&mut self, folder: &Path, name: &Path, most: usize) -> usize {
        let entries = list(folder).and_then(|it| it.take(most.saturating_add(1)).collect());
        let Some(entries) = entries.ok().filter(|it: &Vec<_>| it.len() <= most) else { return 0 };
        self.describe(name, Kind::FolderLeftBehind);
        for path in &entries {
            self.leave_behind(path, &name.join(path.file_name().unwrap_or_default()));
        }
        entries.len()
    }

    fn describe(&mut self, name: &Path, kind: Kind) {
        self.files.insert(name.into(), File { kind, bytes: Vec::new(), is_surrounding: true });
    }
}
