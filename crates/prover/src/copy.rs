//! A worker's **copy** of a program's files.
//!
//! Python's tasks make paths of `__file__`, and pass those on in any form. So a Python program has one **common** copy,
//! with the same path on every machine, which the workers of a machine share. A prover may write among its files, so
//! each worker has a copy of its own. See journal/one-path-for-a-copy.md.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use rustix::process::{Resource, getrlimit};

use crate::links;
use crate::placeholders::{Placeholders, SIGN, link_to_wire};
use crate::program::{Kind, LAUNCH, Program, is_folder};
use crate::scratch::{FOLDER_PREFIX, Scratch, remove_all, set_modes};

/// The folder in a copy that has a Python program's files.
const FILES: &str = "files";
const DIGITS: usize = 24;

/// The folder that has the common copies. `$TMPDIR` would not do, since it may be another on each machine.
pub(crate) fn place() -> PathBuf {
    let given = std::env::var_os("ALLBACK_PROGRAM_DIR").and_then(|it| std::path::absolute(it).ok());
    given.unwrap_or("/var/tmp".into())
}

/// That of the folder with a copy of a Python program. All have one length.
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
    pub placeholders: Arc<Placeholders>,
    /// It comes last, since the placeholders must no longer be watched as they are removed.
    pub folder: Scratch,
}

impl Copy {
    /// Unpacks a program in `folder`, unless another worker has done so, and watches it.
    pub fn of(program: &Program, folder: Scratch) -> io::Result<Copy> {
        let top = program.unpack(folder.path())?;
        // A Python client names each file by its whole path.
        let origin = if program.files.contains_key(Path::new(LAUNCH)) { "/" } else { "" };
        let mut placeholders = Placeholders::new(folder.path(), &top, origin.as_ref());
        let mut watch = || {
            if program.is_python() {
                placeholders.watch_for_a_move(folder.path())?;
                let mut folders = program.folders().into_iter();
                folders.try_for_each(|name| placeholders.watch_for_losses(&top.join(name)))?;
            }
            program.files.iter().try_for_each(|(name, file)| {
                // It may have been deleted before this worker came to watch it.
                top.join(name).symlink_metadata()?;
                match file.kind {
                    Kind::LeftBehind | Kind::FileLeftBehind { .. }
                        if top.join(name).is_symlink() =>
                    {
                        placeholders.link(name)
                    }
                    Kind::FileLeftBehind { .. } | Kind::FolderLeftBehind => {
                        placeholders.watch(name)
                    }
                    _ => Ok(()),
                }
            })
        };
        watch().inspect_err(|error| {
            if error.kind() == io::ErrorKind::NotFound {
                folder.discard();
            }
        })?;
        placeholders.catch_up();
        Ok(Copy { top, placeholders: Arc::new(placeholders), folder })
    }
}

/// A copy on the submitter's own machine, which nobody watches. Dropping it removes the files.
#[doc(hidden)]
pub struct Trial {
    /// The folder that has them.
    pub top: PathBuf,
    _folder: Scratch,
}

impl Program {
    /// Unpacks it as a worker would.
    #[doc(hidden)]
    pub fn trial(&self) -> io::Result<Trial> {
        let new_in = |place: PathBuf| Scratch::shared(&place.join(Name::random()));
        let _folder = new_in(place()).or_else(|_| new_in(std::env::temp_dir()))?;
        Ok(Trial { top: self.unpack(_folder.path())?.canonicalize()?, _folder })
    }

    /// Gives the folder that has the files. Python's go into one inside `folder`, and are read-only.
    pub(crate) fn unpack(&self, folder: &Path) -> io::Result<PathBuf> {
        if !self.is_python() {
            return self.write_files(folder, folder, 0o200).map(|()| folder.into());
        }
        let (top, draft) = (folder.join(FILES), folder.join(Name::random()));
        if !top.exists() {
            // The first of several workers to finish wins. With a lock, one that is paused would hold up the others.
            let made = self.write_files(folder, &draft, 0).and_then(|()| fs::rename(&draft, &top));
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

    /// Writes them into `top`, for the copy in `folder`. `write` is added to each mode.
    fn write_files(&self, folder: &Path, top: &Path, write: u32) -> io::Result<()> {
        let folders = self.folders();
        folders.iter().try_for_each(|name| fs::create_dir_all(top.join(name)))?;
        for (name, file) in self.files.iter().filter(|it| !folders.contains(it.0.as_path())) {
            let create = |sign, is_executable| {
                let mode = sign | write | if is_executable { 0o500 } else { 0o400 };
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
        set_modes(top, &|path| {
            let file = self.files.get(path.strip_prefix(top).unwrap_or(path));
            let has_stayed = file.is_some_and(|it| it.kind == Kind::FolderLeftBehind);
            0o500 | write | if has_stayed { SIGN } else { 0 }
        })
    }
}

#[test]
fn another_workers_draft_is_no_loss() {
    let place = tempfile::tempdir().unwrap();
    let folder = place.path().join(Name::random());
    let program = Program::new(crate::Start::Python(Vec::new()));
    let copy = Copy::of(&program, Scratch::shared(&folder).unwrap()).unwrap();
    let has_loss = || {
        copy.placeholders.catch_up();
        copy.placeholders.has_loss()
    };
    let draft = folder.join(Name::random());
    program.write_files(&folder, &draft, 0).and_then(|()| remove_all(&draft)).unwrap();
    assert!(!has_loss());
    fs::rename(folder.join(FILES), draft).unwrap();
    assert!(has_loss());
}
