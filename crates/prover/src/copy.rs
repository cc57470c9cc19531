//! A worker's **copy** of a program's files.
//!
//! Tasks make paths that lead into it, and pass those on in any form. So a program has one copy, with the same path on
//! every machine, which the workers of a machine share and nobody may change. See journal/one-path-for-a-copy.md and
//! journal/provers-that-write.md.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use rustix::process::{Resource, getrlimit};

use crate::program::{Kind, Program, is_folder};
use crate::scratch::{FOLDER_PREFIX, Scratch, remove_all};
use crate::watch::{SIGN, Watch, Witness};
use crate::watcher::Watcher;
use crate::wire::link_to_wire;
use crate::{Error, links, walks};

/// The folder in a copy that has the program's files.
pub(crate) const FILES: &str = "files";
const DIGITS: usize = 24;

/// The folder that has the copies. `$TMPDIR` would not do, since it may be another on each machine.
pub(crate) fn place() -> PathBuf {
    let given = std::env::var_os("ALLBACK_PROGRAM_DIR").and_then(|it| std::path::absolute(it).ok());
    given.unwrap_or("/var/tmp".into())
}

/// That of the folder with a copy. All have one length.
#[derive(Clone)]
pub(crate) struct Name(String);

impl Name {
    pub fn of(bytes: &[u8]) -> Name {
        Name([FOLDER_PREFIX, &blake3::hash(bytes).to_hex()[..DIGITS]].concat())
    }

    pub fn random() -> Name {
        // A forked client has its parent's random state.
        let draw = |n: u8| RandomState::new().hash_one((n, std::process::id(), SystemTime::now()));
        Name::of([0, 1].map(|n| draw(n).to_le_bytes()).as_flattened())
    }

    pub fn at(folder: &Path) -> Option<Name> {
        let name = folder.file_name()?.to_str()?;
        let digits = name.strip_prefix(FOLDER_PREFIX)?;
        let fits = digits.len() == DIGITS && digits.bytes().all(|it| it.is_ascii_hexdigit());
        fits.then(|| Name(name.into()))
    }

    /// Has each path in these bytes that leads into this copy lead into the `other`. No length changes, so a
    /// pickle stays whole.
    pub fn replace(&self, other: &Name, mut bytes: &mut [u8]) {
        while let Some(at) = memchr::memmem::find(bytes, self.0.as_bytes()) {
            let (name, rest) = bytes[at..].split_at_mut(self.0.len());
            name.copy_from_slice(other.0.as_bytes());
            bytes = rest;
        }
    }
}

impl AsRef<Path> for Name {
    fn as_ref(&self) -> &Path {
        self.0.as_ref()
    }
}

/// Dropping it removes the files, unless another worker has them too.
pub(crate) struct Copy {
    /// The folder that has the files.
    pub top: PathBuf,
    pub watch: Arc<Watch>,
    /// It comes after the watch, since the files must no longer be watched as they are removed.
    pub folder: Scratch,
}

impl Copy {
    /// Unpacks a program at `path`, unless another worker has done so, and watches it.
    pub fn of(program: &Program, path: &Path, watcher: Arc<Watcher>) -> io::Result<Copy> {
        let folder = Scratch::shared(path)?;
        folder.claim()?;
        let top = program.unpack(folder.path())?;
        let origin = if program.has_whole_paths() { "/" } else { "" }.as_ref();
        let watch = Watch::of(program, (folder.path(), &top), origin, watcher)?;
        if !folder.is_in_place() {
            // The watch may be on the next copy of that name, whose workers do not know of this one.
            return Err(io::Error::other("it has just been removed"));
        }
        Ok(Copy { top, watch: Arc::new(watch), folder })
    }
}

/// A copy on the submitter's own machine. Dropping it removes the files.
#[doc(hidden)]
pub struct Trial {
    /// The folder that has them.
    pub top: PathBuf,
    witness: Option<Witness>,
    _folder: Scratch,
}

impl Trial {
    /// Fails as a worker would, if anything has used a placeholder or changed the files.
    pub fn ensure_unmisled(&self) -> Result<(), Error> {
        match self.witness.iter().try_for_each(Witness::ensure_unmisled) {
            // If it was the import that listed the folder, it does so on the workers too.
            Err(Error::Walked(_) | Error::Unwatched) => Ok(()),
            verdict => verdict,
        }
    }
}

impl Program {
    /// Unpacks it as a worker would.
    #[doc(hidden)]
    pub fn trial(&self) -> io::Result<Trial> {
        let new_in = |place: PathBuf| Scratch::shared(&place.join(Name::random()));
        let _folder = new_in(place()).or_else(|_| new_in(std::env::temp_dir()))?;
        let top = self.unpack(_folder.path())?.canonicalize()?;
        // A client needs no watch, which only says earlier what the workers would say.
        let watch = Watcher::start()
            .and_then(|it| Watch::of(self, (_folder.path(), &top), "/".as_ref(), it));
        let witness = watch.ok().map(|it| Witness::from_now_on(&Arc::new(it)));
        Ok(Trial { top, witness, _folder })
    }

    /// Gives the folder inside `folder` that has the files.
    pub(crate) fn unpack(&self, folder: &Path) -> io::Result<PathBuf> {
        let (top, draft) = (folder.join(FILES), folder.join(Name::random()));
        walks::prepare(folder);
        if !top.exists() {
            // The first of several workers to finish wins. With a lock, one that is paused would hold up the others.
            let made = self.write_files(folder, &draft).and_then(|()| fs::rename(&draft, &top));
            _ = remove_all(&draft);
            made.or_else(|error| if top.exists() { Ok(()) } else { Err(error) })?;
        }
        Ok(top)
    }

    pub(crate) fn folders(&self) -> BTreeSet<&Path> {
        let folders = self.files.iter().flat_map(|(name, it)| {
            let is_folder = is_folder(name) || it.kind == Kind::FolderLeftBehind;
            name.ancestors().skip(if is_folder { 0 } else { 1 })
        });
        folders.chain([Path::new("")]).collect()
    }

    /// Writes them into `top`, for the copy in `folder`. Only the watch keeps them read-only: `cp` would pass on a mode
    /// that forbids writing, and a shell goes on after a write that has failed.
    fn write_files(&self, folder: &Path, top: &Path) -> io::Result<()> {
        let folders = self.folders();
        for name in &folders {
            let has_stayed =
                self.files.get(*name).is_some_and(|it| it.kind == Kind::FolderLeftBehind);
            let mode = 0o700 | if has_stayed { SIGN } else { 0 };
            DirBuilder::new().mode(mode).create(top.join(name))?;
        }
        for (name, file) in self.files.iter().filter(|it| !folders.contains(it.0.as_path())) {
            let create = |sign, is_executable| {
                let mode = sign | if is_executable { 0o700 } else { 0o600 };
                OpenOptions::new().write(true).create_new(true).mode(mode).open(top.join(name))
            };
            let mut made;
            if let Some(target) = file.target() {
                symlink(links::text(name, target), top.join(name))?;
                continue;
            }
            match file.kind {
                Kind::LeftBehind => {
                    link_to_wire(folder, &top.join(name))?;
                    continue;
                }
                // It must be readable, since inotify reports no opening that is refused.
                Kind::FileLeftBehind { len, is_executable } => {
                    made = create(SIGN, is_executable)?;
                    // Past that limit the kernel would end the whole worker.
                    if getrlimit(Resource::Fsize).current.is_some_and(|most| len > most) {
                        fs::remove_file(top.join(name))?;
                        link_to_wire(folder, &top.join(name))?;
                        continue;
                    }
                    made.set_len(len)?;
                }
                kind => {
                    made = create(0, kind == Kind::Executable)?;
                    made.write_all(&file.bytes)?;
                }
            }
            file.modified.map_or(Ok(()), |time| made.set_modified(time))?;
        }
        for (name, time) in
            folders.iter().filter_map(|it| Some((it, self.files.get(*it)?.modified?)))
        {
            fs::File::open(top.join(name))?.set_modified(time)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;
    use crate::Start;

    const CHANGES: [&str; 11] = [
        "rm data/a",
        "rm -r data",
        "mv data ..",
        "mv ../files ../other",
        "rm -r ../../*",
        "echo >new && rm new",
        "mkdir data/new",
        ": >data/a",
        "echo 2 >data/a",
        "sed -i s/1/2/ data/a",
        "python3 -c 'import mmap; f = open(\"data/a\", \"r+\"); mmap.mmap(f.fileno(), 0)[0] = 7'",
    ];

    fn copy_in(place: &Path, program: &Program) -> Copy {
        Copy::of(program, &place.join(Name::of(b"")), Watcher::start().unwrap()).unwrap()
    }

    fn program(start: &Start) -> Program {
        let folder = tempfile::tempdir().unwrap();
        sh("mkdir -p data .git/a .git/b && echo 1 >data/a && echo 2 >.git/a/b", folder.path());
        let mut program = Program::new(start.clone());
        program.add_folder(folder.path()).unwrap();
        program
    }

    fn sh(script: &str, folder: &Path) {
        assert!(
            Command::new("sh")
                .args(["-ec", script])
                .current_dir(folder)
                .output()
                .unwrap()
                .status
                .success()
        );
    }

    fn verdict(start: &Start, script: &str) -> Result<(), Error> {
        let place = tempfile::tempdir().unwrap();
        let copy = copy_in(place.path(), &program(start));
        let witness = Witness::from_now_on(&copy.watch);
        sh(script, &copy.top);
        witness.ensure_unmisled()
    }

    fn starts() -> [Start; 2] {
        [Start::Python(Vec::new()), Start::Command(vec!["sh".into()])]
    }

    #[test]
    fn any_change_is_damage() {
        for start in &starts() {
            for script in CHANGES {
                assert!(matches!(verdict(start, script), Err(Error::Damaged(_))), "{script}");
            }
            for script in [": <>data/a", "mkdir __pycache__", "cp -r data .. && echo >>../data/a"] {
                assert!(verdict(start, script).is_ok(), "{script}");
            }
        }
    }

    #[test]
    fn every_listing_of_a_placeholder_is_a_use_but_for_a_whole_walk_from_above() {
        let [start, _] = &starts();
        for script in ["ls .. . data", "du ../..; find ../..; du ../..", "ls -RA .."] {
            assert!(verdict(start, script).is_ok(), "{script}");
        }
        // A walker stalls, prunes or dies, and a task lists what that has left out.
        for script in [
            "ls ../entrance-*; ls .git .git/a .git/b",
            "ls ../entrance-*; ls .git .git/a .git/b; du .git; ls ../way-*",
            "ls ../entrance-*; ls .git .git/a; ls ../way-*; ls .git/b",
            "du --exclude .git ..; du .git; du --exclude .git ..",
            "du --exclude a ..",
        ] {
            let verdict = verdict(start, script);
            assert!(matches!(verdict, Err(Error::Walked(_))), "{script}: {verdict:?}");
        }
        for script in ["du", "ls .git", "du; ls ..", "ls .. ../..; ls .git", "ls .git/a; du .."] {
            let verdict = verdict(start, script);
            assert!(matches!(verdict, Err(Error::LeftBehind(_))), "{script}: {verdict:?}");
        }
    }

    #[test]
    fn every_opening_of_a_placeholder_is_a_use_but_for_a_whole_scan_from_above() {
        let [start, _] = &starts();
        for script in ["grep -r 1 ..; grep -r 1 ..", "cat $(find .. -type f)", "tar -cf - .. | wc"]
        {
            assert!(verdict(start, script).is_ok(), "{script}");
        }
        for script in [
            "grep -r 1 ..; cat .git/a/b",
            "cat ../entrance-*/* .git/a/b .git/a/b ../way-*/*",
            "cat ../entrance-*/* .git/a/b; grep -r 1 ..",
            "ls ../entrance-*; du .git; cat .git/a/b; ls ../way-*",
            "grep -r 1 .",
        ] {
            let verdict = verdict(start, script);
            assert!(matches!(verdict, Err(Error::Walked(_) | Error::LeftBehind(_))), "{script}");
        }
    }

    #[test]
    fn a_flood_of_openings_is_no_damage_and_costs_a_run_only_once() {
        let (place, mut program) = (tempfile::tempdir().unwrap(), program(&starts()[0]));
        program.add_file("c".into(), b"3".into());
        let queue = fs::read_to_string("/proc/sys/fs/inotify/max_queued_events").unwrap();
        let flood = |watcher: &Arc<Watcher>, then: &str| {
            let copy =
                Copy::of(&program, &place.path().join(Name::of(b"")), watcher.clone()).unwrap();
            let witness = Witness::from_now_on(&copy.watch);
            watcher.paused(|| {
                let names = ["data/a", "c"].iter().cycle();
                let names = names.take(queue.trim().parse::<usize>().unwrap() + 2);
                names.for_each(|it| drop(fs::File::open(copy.top.join(it)).unwrap()));
                sh(then, &copy.top);
            });
            witness.ensure_unmisled()
        };
        let first = Watcher::start().unwrap();
        assert!(matches!(flood(&first, "cat .git/a/b"), Err(Error::Unwatched)));
        let next = first.successor();
        assert!(flood(&next, ":").is_ok());
        let verdict = flood(&next, "cat .git/a/b");
        assert!(matches!(verdict, Err(Error::LeftBehind(_))), "{verdict:?}");
        assert!(matches!(flood(&next, CHANGES[10]), Err(Error::Damaged(_))));
    }

    #[test]
    fn a_removal_that_the_kernel_does_not_report_is_damage() {
        let (place, program) = (tempfile::tempdir().unwrap(), program(&starts()[0]));
        let copy = copy_in(&place.path().join("shared"), &program);
        let witness = Witness::from_now_on(&copy.watch);
        sh("mv shared elsewhere", place.path());
        assert!(matches!(witness.ensure_unmisled(), Err(Error::Damaged(_))));
    }

    #[test]
    fn a_worker_that_comes_late_sees_damage_but_no_draft() {
        let (place, program) = (tempfile::tempdir().unwrap(), program(&starts()[0]));
        let first = copy_in(place.path(), &program);
        let draft = first.folder.path().join(Name::random());
        program.write_files(first.folder.path(), &draft).and_then(|()| remove_all(&draft)).unwrap();
        assert!(Witness::from_now_on(&first.watch).ensure_unmisled().is_ok());
        sh("mkdir data/__pycache__", &first.top);
        assert!(!copy_in(place.path(), &program).watch.is_spoilt());
        drop(first);
        for script in [": >data/a", ": >new", "mkdir data/new", "sleep 0.1; : >.git/a/new"] {
            let first = copy_in(place.path(), &program);
            sh(script, &first.top);
            assert!(copy_in(place.path(), &program).watch.is_spoilt(), "{script}");
        }
    }
}
