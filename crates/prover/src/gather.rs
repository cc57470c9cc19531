//! Which of the user's files go into a [`Program`].
//!
//! What the user names travels whole. The **surroundings** of Python code, the folder that it lies in, travel
//! whole only if they are small. Secrets and clutter never do. Of all that stays behind the name travels, or a task
//! would take it for missing.

use std::ffi::OsStr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use crate::Error;
use crate::archive::{self, KEYS};
use crate::pem::{is_pem, is_private_key};
use crate::program::{FOLDER, File, Kind, MAX_PROGRAM_BYTES, Program, is_folder};
use crate::watch::is_placeholder;

/// Surroundings of up to so many bytes and entries are small. Each `submit` reads and puts them.
const SMALL: (u64, usize) = (32 << 20, 2000);
/// A folder that has one of these is a virtual environment or a build's output.
const CACHE_SIGNS: [&str; 3] = ["pyvenv.cfg", "conda-meta", "CACHEDIR.TAG"];
/// The endings of files that grow beside the code while a job runs.
const LOGS: [&str; 4] = ["log", "out", "err", "ipynb"];

impl Program {
    /// Adds a file under `name`, or all that is in a folder but for what is hidden, caches, credentials
    /// and clusters' data.
    pub fn add(&mut self, path: &Path, name: &Path) -> Result<(), Error> {
        if is_cluster(path) || (!path.is_dir() && is_secret(path)) {
            return Err(Error::Secret(path.into()));
        }
        let name = &self.past_links(name);
        self.add_with_links(path, name, true)?;
        if self.has(name) || self.links.waiting.iter().any(|it| it.1 == *name) {
            Ok(())
        } else {
            Err(Error::Secret(path.into()))
        }
    }

    /// The same under its whole `path`. What a link leads to travels too, so that it stays one.
    #[doc(hidden)]
    pub fn add_in_place(&mut self, path: &Path) -> Result<(), Error> {
        with_target(path).iter().try_for_each(|it| self.add(it, name_of(it)))
    }

    /// Adds a folder as [`Program::add`] does, to one of that name which is there already. Its files win.
    pub fn lay_over(&mut self, folder: &Path, name: &Path) -> Result<(), Error> {
        let mut upper = Program { bytes: self.bytes, ..Program::new(self.start.clone()) };
        upper.add(folder, &self.past_links(name))?;
        for (name, file) in upper.files {
            if !is_folder(&name) && (file.has_travelled() || !self.files.contains_key(&name)) {
                let inner = self.files.range(name.clone()..).map(|it| it.0.clone());
                for other in Vec::from_iter(inner.take_while(|it| it.starts_with(&name))) {
                    self.files.remove(&other);
                }
            } else if !is_folder(&name) {
                continue;
            } else if !self.has(&name) {
                // A folder that has stayed behind must not seem to have only the upper one's entries.
                let lower = self.behind.iter().find(|it| it.1 == name);
                for inner in lower.and_then(|it| entries(&it.0).ok()).unwrap_or_default() {
                    self.leave_behind(&inner, &name.join(inner.file_name().unwrap_or_default()));
                }
            }
            self.files.remove(&name);
            self.files.insert(name, file);
        }
        self.bytes = upper.bytes;
        self.behind.extend(upper.behind);
        self.stayed.extend(upper.stayed);
        Ok(())
    }

    /// Adds a folder in which Python code lies or runs. Of one that is not small, or is the user's home,
    /// only the code is added, with each package by the same rule. The rest is marked as left behind.
    pub fn add_surroundings(&mut self, folder: &Path, name: &Path) -> Result<(), Error> {
        let name = &self.past_links(name);
        if self.has(name) {
            return Ok(());
        }
        let real = folder.canonicalize().map_err(unreadable(folder))?;
        let is_small = || fits(folder, &mut vec![real.clone()], &mut { SMALL }).is_some();
        if !is_home(folder) && !is_cluster(folder) && is_small() {
            return self.add_with_links(folder, name, false);
        }
        self.links.folders.push((real, name.into()));
        let entries = entries(folder).map_err(unreadable(folder))?;
        self.note_folder(folder, name);
        for path in entries {
            let name = name.join(path.file_name().unwrap_or_default());
            if !may_travel(&path) {
                self.leave_behind(&path, &name);
            } else if path.join("__init__.py").is_file() {
                let target = path.is_symlink().then(|| self.name_of_target(&path)).flatten();
                if !target.is_some_and(|target| self.link(&name, &target, false)) {
                    self.add_surroundings(&path, &name)?;
                }
            } else if is_code(&path) && path.is_file() {
                self.add_with_links(&path, &name, false)?;
            } else {
                self.leave_behind(&path, &name);
            }
        }
        Ok(())
    }

    /// Has its folder and the surroundings count toward the digest, so that a repeated submission never gets the answer
    /// to another problem. Logs would then refuse every repeat, and so they stay behind.
    pub(crate) fn count_surroundings(&mut self) {
        for (name, _) in Vec::from_iter(self.files.extract_if(.., |name, it| is_log(name, it))) {
            self.leave_behind(&Path::new("/").join(&name), &name);
        }
        for (name, file) in &mut self.files {
            let is_users = file.has_travelled() && !is_folder(name) && !is_hidden(name);
            file.is_surrounding &= !is_users && name != Path::new(FOLDER);
        }
    }

    /// The name and a digest of each file that travels since it lies beside the code, but for logs.
    #[doc(hidden)]
    pub fn surroundings(&self) -> impl Iterator<Item = (&Path, blake3::Hash)> {
        let files = self.files.iter().filter(|(name, it)| {
            it.is_surrounding && it.has_travelled() && !is_folder(name) && !is_log(name, it)
        });
        files.map(|(name, it)| (name.as_path(), blake3::hash(&it.bytes)))
    }

    /// Whether the file or folder of this name travels.
    pub(crate) fn has(&self, name: &Path) -> bool {
        self.files.get(name).map_or(self.has_top && name == Path::new(""), File::has_travelled)
    }

    /// Each link that waits stays one if its target has travelled. Otherwise that travels in its place.
    #[doc(hidden)]
    pub fn settle_links(&mut self) -> Result<(), Error> {
        self.links.are_deferred = false;
        // One may have been met twice, and what the user has named counts for a repeat.
        self.links.waiting.sort_by_key(|it| it.2);
        while let Some((link, name, is_named)) = self.links.waiting.pop() {
            let name = self
                .past_links(name.parent().unwrap_or(&name))
                .join(name.file_name().unwrap_or_default());
            match self.name_of_target(&link) {
                Some(target) if self.link(&name, &target, is_named) => {}
                _ if self.has(&name) => {}
                _ => self.add_target(&link, &name, is_named)?,
            }
        }
        Ok(())
    }

    fn add_with_links(&mut self, path: &Path, name: &Path, is_named: bool) -> Result<(), Error> {
        if !self.links.are_deferred {
            self.add_target(path, name, is_named).and_then(|()| self.settle_links())
        } else if path.is_symlink() {
            self.links.waiting.push((path.into(), name.into(), is_named));
            Ok(())
        } else {
            self.add_target(path, name, is_named)
        }
    }

    fn add_target(&mut self, path: &Path, name: &Path, is_named: bool) -> Result<(), Error> {
        self.links.folders.extend(path.canonicalize().map(|it| (it, name.into())));
        self.add_whole(path, name, is_named)
    }

    fn add_whole(&mut self, path: &Path, name: &Path, is_named: bool) -> Result<(), Error> {
        let added = if path.is_dir() {
            entries(path).map_err(unreadable(path)).and_then(|mut entries| {
                self.note_folder(path, name);
                // So that every `submit` makes the same of its links.
                entries.sort();
                let inner = |it: &PathBuf| name.join(it.file_name().unwrap_or_default());
                let (going, staying): (Vec<_>, Vec<_>) =
                    entries.iter().partition(|it| may_travel(it));
                staying.into_iter().for_each(|it| self.leave_behind(it, &inner(it)));
                let (links, going): (Vec<_>, Vec<_>) = going.iter().partition(|it| it.is_symlink());
                self.links
                    .waiting
                    .extend(links.iter().map(|it: &&PathBuf| ((*it).clone(), inner(it), is_named)));
                going.into_iter().try_for_each(|it| self.add_whole(it, &inner(it), is_named))
            })
        } else {
            self.read(path, name, is_named)
        };
        match added {
            // It only happens to lie there, so no task may need it.
            Err(Error::Unreadable { .. } | Error::Secret(_)) if !is_named => {
                self.leave_behind(path, name);
                Ok(())
            }
            added => added,
        }
    }

    fn read(&mut self, path: &Path, name: &Path, is_named: bool) -> Result<(), Error> {
        if self.has(name) {
            return Ok(());
        }
        let metadata = fs::metadata(path).map_err(unreadable(path))?;
        self.bytes += metadata.len();
        if self.bytes > MAX_PROGRAM_BYTES {
            return Err(Error::TooLarge(path.into()));
        }
        let kind = if is_executable(&metadata) { Kind::Executable } else { Kind::Plain };
        let bytes = fs::read(path).map_err(unreadable(path))?;
        if bytes.starts_with(b"SQLite format 3\0") && has_a_log(path) {
            // In a read-only copy it can be opened only as immutable, and SQLite then ignores the log.
            let why = "its latest commits are in its `-wal` file: close it, or run `PRAGMA wal_checkpoint(TRUNCATE)`";
            return Err(unreadable(path)(io::Error::other(why)));
        }
        // Code may have a key for its tests, and no job can do without its code.
        let is_key = is_private_key(&bytes) && !is_code(path) && !bytes.starts_with(b"#!");
        // To leave out an archive would take the user's other files along.
        if !(is_key && is_pem(&bytes)) && archive::has_key(path, &bytes) {
            return Err(Error::Secret(path.into()));
        }
        if is_key {
            self.leave_behind(path, name);
            return Ok(());
        }
        let is_surrounding = !is_named && !is_code(path);
        let modified = metadata.modified().ok();
        self.files.insert(name.into(), File { kind, bytes, is_surrounding, modified });
        Ok(())
    }

    fn note_folder(&mut self, folder: &Path, name: &Path) {
        if name == Path::new("") {
            self.has_top = true;
        } else if !self.has(name) {
            // The folder above it may have left it behind, under a name without the slash.
            self.files.remove(name);
            self.add_file(name.join(""), Vec::new());
            self.note_time(folder, name);
        }
    }

    pub(crate) fn note_time(&mut self, folder: &Path, name: &Path) {
        let time = folder.metadata().and_then(|it| it.modified()).ok();
        self.files.entry(name.into()).and_modify(|it| it.modified = time);
    }

    /// Has only its name travel, unless the program has that already.
    pub(crate) fn leave_behind(&mut self, path: &Path, name: &Path) {
        self.files.entry(name.into()).or_insert_with(|| {
            self.behind.push((path.into(), name.into()));
            self.stayed.push((path.into(), name.into()));
            File::name_only(Kind::LeftBehind)
        });
    }
}

/// That of an absolute path, in a program with whole paths.
#[doc(hidden)]
pub fn name_of(path: &Path) -> &Path {
    path.strip_prefix("/").unwrap_or(path)
}

/// What it leads to, if it is a link, and then itself.
fn with_target(path: &Path) -> Vec<PathBuf> {
    let target = path.canonicalize().ok().filter(|_| path.is_symlink());
    target.into_iter().chain([path.into()]).collect()
}

/// An absolute path in which only the last step may be a link.
pub(crate) fn with_real_folder(path: &Path) -> Result<PathBuf, Error> {
    let real = std::path::absolute(path).and_then(|it| match it.parent().zip(it.file_name()) {
        Some((folder, name)) => Ok(folder.canonicalize()?.join(name)),
        None => it.canonicalize(),
    });
    real.map_err(unreadable(path))
}

fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    list(folder)?.collect()
}

/// All of a folder's entries, but for Python's bytecode, which comes and goes by itself.
pub(crate) fn list(folder: &Path) -> io::Result<impl Iterator<Item = io::Result<PathBuf>> + use<>> {
    // A task may submit a job, and a worker's folder may lie near the user's.
    if is_placeholder(folder) {
        return Err(io::Error::other("it has not travelled with the job"));
    }
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    Ok(paths.filter(|path| !path.as_ref().is_ok_and(|it| it.ends_with("__pycache__"))))
}

/// Whether it goes along with the folder that it is in.
pub(crate) fn may_travel(path: &Path) -> bool {
    let is_clutter = || match path.is_dir() {
        true => {
            let is_cache = CACHE_SIGNS.iter().any(|sign| path.join(sign).exists());
            is_cache || is_cluster(path) || is_place(path)
        }
        false => !path.is_file() || path.ends_with("nohup.out"),
    };
    !(is_hidden(path) || is_placeholder(path) || is_clutter() || is_secret(path))
}

fn is_log(name: &Path, file: &File) -> bool {
    let has_ending = name.extension().is_some_and(|it| LOGS.iter().any(|log| it == *log));
    has_ending && file.is_surrounding && file.kind == Kind::Plain && !is_folder(name)
}

pub(crate) fn is_hidden(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}

pub(crate) fn is_executable(file: &fs::Metadata) -> bool {
    file.permissions().mode() & 0o100 != 0
}

/// Takes all that is in a folder from `room`, and stops as soon as that is used up.
/// Links into the `counted` folders take nothing.
fn fits(folder: &Path, counted: &mut Vec<PathBuf>, room: &mut (u64, usize)) -> Option<()> {
    for path in entries(folder).unwrap_or_default().into_iter().filter(|it| may_travel(it)) {
        room.1 = room.1.checked_sub(1)?;
        if path.is_symlink()
            && let Ok(target) = path.canonicalize()
        {
            let is_in = |top: &PathBuf| {
                let mut way = target.ancestors().take_while(|it| it != top);
                target.starts_with(top) && way.all(may_travel)
            };
            if counted.iter().any(is_in) {
                continue;
            }
            counted.push(target);
        }
        match path.is_dir() {
            true => fits(&path, counted, room)?,
            false => room.0 = room.0.checked_sub(path.metadata().map_or(0, |it| it.len()))?,
        }
    }
    Some(())
}

/// Or has that in it. It holds all sorts of private things, however small it is.
pub(crate) fn is_home(folder: &Path) -> bool {
    let home = env::home_dir().and_then(|it| it.canonicalize().ok()).unwrap_or("/".into());
    folder.canonicalize().is_ok_and(|folder| home.starts_with(folder))
}

/// Whether it is the folder of a local cluster, a replica or a worker.
fn is_cluster(folder: &Path) -> bool {
    let is_nodes = |name: &OsStr| {
        let name = name.as_encoded_bytes();
        name == b"end-of-log" || name.starts_with(b"disk-") || name.starts_with(b"cluster-")
    };
    if folder.join("lock").is_file()
        && fs::read_dir(folder).into_iter().flatten().flatten().any(|it| is_nodes(&it.file_name()))
    {
        return true;
    }
    // The user's own data may have a `layout.json` too.
    let layout = fs::read(folder.join("layout.json")).unwrap_or_default();
    serde_json::from_slice::<serde_json::Value>(&layout)
        .is_ok_and(|it| ["tls", "banks", "workers"].iter().all(|key| it.get(key).is_some()))
}

fn has_a_log(database: &Path) -> bool {
    let mut log = database.canonicalize().unwrap_or_default().into_os_string();
    log.push("-wal");
    fs::metadata(log).is_ok_and(|it| it.len() > 0)
}

/// Whether it has the copy of a job, which may be the very job whose submission is being repeated.
fn is_place(folder: &Path) -> bool {
    let is_edition = |name: &str| {
        let is_number = |it: &str| it.len() >= 4 && it.bytes().all(|it| it.is_ascii_hexdigit());
        name.split('-').map(is_number).eq([true; 3])
    };
    let files = ["claims", "manifests"].into_iter().flat_map(|it| list(&folder.join(it)));
    files
        .flatten()
        .flatten()
        .any(|it| it.file_name().and_then(OsStr::to_str).is_some_and(is_edition))
}

/// Whether it is a key or a folder of credentials, or a link to one. Every client and worker can
/// read a program.
fn is_secret(path: &Path) -> bool {
    let is_key = |path: &Path| KEYS.iter().any(|key| path.ends_with(key));
    let has_key = KEYS.iter().any(|key| path.join(key).exists());
    is_key(path)
        || path.canonicalize().is_ok_and(|target| is_key(&target))
        || (has_key && path.join("ca.pem").exists())
}

/// A module, a compiled extension, or a library that one may link to.
pub(crate) fn is_code(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.ends_with(".py") || name.ends_with(".so") || name.contains(".so.")
}

pub(crate) fn unreadable(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Unreadable { path: path.into(), cause }
}
