//! The **outline** of what stays behind: the sizes of its files and the names in its folders. A worker makes
//! [placeholders](crate::watch) of that.
//!
//! It has every ordinary name of the user's folders, and of a Python client's project, or else the program is refused.
//! Relative paths reach all of the submitter's machine, so of the rest it has only the nearest names and the folders
//! that are [mentioned](crate::mentions). A task fails that goes past those.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::mem::take;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::gather::{is_executable, is_hidden, is_home, list, may_travel, name_of};
use crate::mentions::Mention;
use crate::program::{File, Kind, Program};
use crate::watch::is_placeholder;
use crate::{Error, FOLDER_PREFIX};

/// The most ordinary names in folders that stay behind. Each costs a worker about 25 µs for each job.
pub(crate) const MAX_NAMES: usize = 50_000;
/// How many other names the nearest round may add, and how many all later ones.
const ROOMS: [usize; 2] = [2000, 200];
/// How many a prover's project may add.
const PROJECTS_ROOM: usize = 2000;
/// How many may be added deeper in all mentioned folders, and apart from that in those that `../` leads to.
const ROOMS_BELOW: [usize; 2] = [1000, 5000];
/// Each line of this file names a folder beside it that is no part of any job.
pub(crate) const IGNORE: &str = ".allback-ignore";
/// The file that says, of a program's folder and of each above it, whether that is a placeholder which may be listed.
pub(crate) const LISTABLE: &str = ".allback-listable";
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
        // Whoever names a program's file or folder has said what belongs to it, and its project may be huge.
        let is_named = self.folder().is_some();
        let [mut own, mut of_project, mut nearest, mut further] = Default::default();
        for name in Vec::from_iter(above.rev().map(PathBuf::from)) {
            let folder = Path::new("/").join(&name);
            self.describe(&name, Kind::FolderLeftBehind);
            self.add_names(&folder, &name, usize::MAX);
            let steps = near.iter().position(|it| *it == folder);
            let is_in_project = folder.starts_with(project);
            let is_own = (is_in_project && !is_named) || name.ancestors().any(|it| self.has(it));
            for entry in self.behind.drain(..) {
                let round: &mut Vec<Entry> = match steps {
                    _ if is_own => &mut own,
                    _ if is_in_project => &mut of_project,
                    _ if is_hidden(&entry.0) => &mut nearest,
                    Some(0) => &mut nearest,
                    Some(_) => &mut further,
                    None => continue,
                };
                round.push(entry);
            }
        }
        nearest.splice(..0, self.outline_within(of_project, &mut { PROJECTS_ROOM }));
        self.behind = beside_code;
        self.outline_with(own, nearest, further)?;
        self.note_listable();
        Ok(())
    }

    /// Python lists each folder on its path, which often has `..`. That misleads nobody if each entry is as it seems.
    fn note_listable(&mut self) {
        let Some(folder) = self.folder() else { return };
        let is_as_it_seems = |path: io::Result<PathBuf>| {
            let Ok(path) = path else { return false };
            let file = self.files.get(name_of(&path));
            file.is_some_and(|it| {
                it.kind != Kind::LeftBehind && path.is_symlink() == (it.kind == Kind::Link)
            })
        };
        let is_listable = |name: &Path| {
            list(&Path::new("/").join(name)).is_ok_and(|mut it| it.all(is_as_it_seems))
        };
        let levels =
            Vec::from_iter(folder.ancestors().map(|it| u8::from(!self.has(it) && is_listable(it))));
        self.add_note(LISTABLE, &levels);
    }

    /// The placeholders above its folder that a task may list.
    pub(crate) fn listable(&self) -> Vec<&Path> {
        let levels = self.files.get(Path::new(LISTABLE)).into_iter().flat_map(|it| &it.bytes);
        let above = self.folder().into_iter().flat_map(Path::ancestors);
        above.zip(levels).filter(|it| *it.1 == 1).map(|it| it.0).collect()
    }

    /// Has a task fail that looks into a folder which stays behind, and which these `words` name. Pass it the command
    /// and the first task's arguments, before [`Program::started_by`]. Otherwise `find` could pass over that folder.
    pub fn mention(&mut self, words: &[u8]) -> Result<(), Error> {
        self.mentions.add(words);
        self.outline_mentioned()
    }

    /// A look that follows no link leaves no trace, so no folder that a task can name may be a link.
    fn outline_mentioned(&mut self) -> Result<(), Error> {
        let travelled = self.files.iter().filter(|it| it.1.has_travelled());
        let above = HashSet::<&Path>::from_iter(travelled.flat_map(|it| it.0.ancestors()));
        let above = HashSet::<PathBuf>::from_iter(above.into_iter().map(PathBuf::from));
        let (mut room, mut rooms_below, mut next) = (MAX_NAMES, ROOMS_BELOW, 0);
        while let Some((path, name)) = self.stayed.get(next) {
            next += 1;
            let mention = self.mentions.of_path(name, |it| above.contains(it));
            let Some(mention) = mention.filter(|it| may_be_meant(path, *it)) else { continue };
            let (path, name, is_upwards) =
                (path.clone(), name.clone(), mention == Mention::Upwards);
            if self.files.get(&name).is_some_and(|it| it.kind == Kind::LeftBehind) {
                let most = if is_upwards { MAX_NAMES } else { room };
                match self.outline_one(&path, &name, most) {
                    found if found <= most => room = room.saturating_sub(found),
                    _ if is_upwards => return Err(Error::TooManyNames(path)),
                    _ => continue,
                }
            }
            self.behind.clear();
            // The next name on the way may be chosen at run time.
            let below = self.files.range(name.clone()..);
            let below =
                below.map_while(|(it, file)| Some((it, it.strip_prefix(&name).ok()?, file)));
            let links = below.filter(|it| it.2.kind == Kind::LeftBehind);
            let room_below = &mut rooms_below[usize::from(is_upwards)];
            let links = links.take(if mention == Mention::Possible { 0 } else { *room_below });
            let inner = Vec::from_iter(links.map(|(it, rest, _)| (path.join(rest), it.clone())));
            self.outline_within(inner, room_below);
        }
        Ok(())
    }

    /// Outlines these a level at a time, with up to `room` more names. Gives the folders that are not ordinary.
    fn outline_within(&mut self, entries: Vec<Entry>, room: &mut usize) -> Vec<Entry> {
        let (mut unseen, mut others) = (VecDeque::from(entries), Vec::new());
        let mut targets = HashSet::new();
        while let Some((path, name)) = unseen.pop_front() {
            if is_passed_over(&path, &mut targets) {
                others.push((path, name));
            } else {
                *room = room.checked_sub(self.outline_one(&path, &name, *room)).unwrap_or(*room);
                unseen.extend(self.behind.drain(..));
            }
        }
        others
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
        for (name, file) in self.files.iter().filter(|it| it.1.has_travelled()) {
            self.mentions.add_file(name, &file.bytes);
        }
        self.outline_mentioned()
    }

    /// Outlines these at every depth. Gives the folders that it has passed over, since they are not ordinary.
    fn outline_whole(&mut self, entries: Vec<Entry>) -> Result<Vec<Entry>, Error> {
        let (mut room, mut largest) = (MAX_NAMES, (0, PathBuf::new()));
        let (mut others, mut targets) = (Vec::new(), HashSet::new());
        for top in entries {
            let (mut unseen, mut names) = (vec![top.clone()], 0);
            while let Some((path, name)) = unseen.pop() {
                if is_passed_over(&path, &mut targets) {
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
    !(is_systems(folder) || folder.ends_with("node_modules") || is_ignored(folder))
        && may_travel(folder)
}

/// Whether a walk leaves it out. Links may lead in a circle, so it keeps their `targets`.
fn is_passed_over(path: &Path, targets: &mut HashSet<Option<PathBuf>>) -> bool {
    let mut is_new = || !path.is_symlink() || targets.insert(path.canonicalize().ok());
    path.is_dir() && !(is_ordinary(path) && is_new())
}

/// Every absolute path begins with a name in `/`, and other users' folders lie beside the home folder.
fn may_be_meant(path: &Path, mention: Mention) -> bool {
    let is_far = || path.parent().is_some_and(|it| it.parent().is_none() || is_above_home(it));
    !is_systems(path) && !is_ignored(path) && (mention == Mention::Upwards || !is_far())
}

fn is_above_home(folder: &Path) -> bool {
    std::env::home_dir().is_some_and(|it| it.ancestors().skip(1).any(|it| it == folder))
}

fn is_systems(folder: &Path) -> bool {
    OF_THE_SYSTEM.iter().any(|it| folder == Path::new("/").join(it))
}

fn is_ignored(folder: &Path) -> bool {
    let file = folder.with_file_name(IGNORE);
    // A task that submits a job would fail if it read that.
    let lines = if is_placeholder(&file) { Vec::new() } else { fs::read(file).unwrap_or_default() };
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    has_line(&lines, &name)
}

fn has_line(file: &[u8], name: &str) -> bool {
    let text = allback_protocol::text::of_file(file)
        .unwrap_or_else(|| String::from_utf8_lossy(file).into());
    text.lines().any(|it| [it, it.trim()].iter().any(|it| it.trim_end_matches('/') == name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_ignored_however_an_editor_has_saved_its_line() {
        for text in ["results", "\u{feff}results\r\n", "other\nresults/ \n"] {
            let wide = format!("\u{feff}{}", text.trim_start_matches('\u{feff}'));
            let wide = Vec::from_iter(wide.encode_utf16().flat_map(u16::to_le_bytes));
            assert!(has_line(text.as_bytes(), "results") && has_line(&wide, "results"));
            assert!(!has_line(text.as_bytes(), "result"));
        }
    }

    /// Each of these folders has too many names to be among the nearest. `own/run.sh` has the `script`.
    fn machine(large: &[&str], script: &[u8]) -> tempfile::TempDir {
        let top = tempfile::tempdir().unwrap();
        fs::create_dir_all(top.path().join("project/.git")).unwrap();
        fs::create_dir_all(top.path().join("project/own")).unwrap();
        fs::write(top.path().join("project/own/run.sh"), script).unwrap();
        large.iter().for_each(|it| fill(&top.path().join(it), 2300));
        top
    }

    fn fill(folder: &Path, names: usize) {
        fs::create_dir_all(folder).and_then(|()| fs::write(folder.join("a"), "")).unwrap();
        (1..names)
            .for_each(|it| fs::hard_link(folder.join("a"), folder.join(it.to_string())).unwrap());
    }

    fn program(top: &tempfile::TempDir) -> Result<Program, Error> {
        Program::at(&top.path().join("project/own"))
    }

    fn is_a_folder(program: &Program, end: &str) -> bool {
        program.files.iter().any(|it| it.0.ends_with(end) && it.1.kind == Kind::FolderLeftBehind)
    }

    #[test]
    fn a_folder_that_a_program_mentions_is_no_link() {
        let large = ["sat-2020", "project/My Problems", "project/sets/easy", "project/other"];
        let top = machine(&large, b"");
        for (script, folder) in [
            (&b"find ../../sat-2020 -name '*.cnf'"[..], large[0]),
            (b"cd ../..; find sat-2020", large[0]),
            (b"find \"$top/sat-$year\"", large[0]),
            (b"\x7fELF\0find ../../sat-2020\0", large[0]),
            (b"du '../My Problems'", large[1]),
            (b"sets=../sets; find $sets/$1", large[2]),
            (b"find ../sets/$1", large[2]),
        ] {
            fs::write(top.path().join("project/own/run.sh"), script).unwrap();
            let program = program(&top).unwrap();
            assert_eq!(large.map(|it| is_a_folder(&program, it)), large.map(|it| it == folder));
        }
    }

    #[test]
    fn a_namesake_to_which_no_known_path_leads_is_left_alone() {
        let top = machine(&["other/data"], b"find ../data");
        fs::write(top.path().join("project/own/README.md"), "See ../../other").unwrap();
        assert!(!is_a_folder(&program(&top).unwrap(), "other/data"));
    }

    #[test]
    fn any_folder_above_may_be_meant_by_a_variable() {
        assert!(is_a_folder(
            &program(&machine(&["problems"], b"find ../../$1")).unwrap(),
            "problems"
        ));
    }

    #[test]
    fn a_folder_above_may_be_listed_unless_it_has_a_link() {
        let top = machine(&[], b"");
        let may_list =
            || program(&top).unwrap().listable().iter().any(|it| it.ends_with("project"));
        fill(&top.path().join("project/small"), 3);
        assert!(may_list());
        std::os::unix::fs::symlink("small/a", top.path().join("project/link")).unwrap();
        assert!(!may_list());
        fs::remove_file(top.path().join("project/link")).unwrap();
        fill(&top.path().join("project/large"), 2300);
        assert!(!may_list());
    }

    #[test]
    fn a_folder_that_its_arguments_mention_is_no_link() {
        let top = machine(&["problems"], b"find $1");
        let mut program = program(&top).unwrap();
        assert!(!is_a_folder(&program, "problems"));
        program.mention(b"[\"../../problems\"]").unwrap();
        assert!(is_a_folder(&program, "problems"));
    }

    #[test]
    fn a_prover_does_not_pay_for_a_huge_project_unless_it_names_that_part() {
        let top = machine(&[], b"../build/solver");
        fill(&top.path().join("project/build"), MAX_NAMES + 1);
        fill(&top.path().join("project/data/deep/down"), 10);
        let mut program = program(&top).unwrap();
        assert!(is_a_folder(&program, "data/deep/down") && !is_a_folder(&program, "build"));
        assert!(matches!(program.mention(b"../build"), Err(Error::TooManyNames(_))));
    }
}
