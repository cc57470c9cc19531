//! Hides a cluster's secrets from the workers that run its callers' code.
//!
//! Those run as the cluster's owner, so no file's mode can do that. Each gets a mount namespace, in which
//! the secret folders are covered. It cannot take the covers off, nor look past them through a process
//! outside, since it is in a user namespace that none of those is in.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::ptr::null;
use std::sync::Arc;

use allback::credential::Role;
use anyhow::Context;
use rustix::fs::{FileType, Mode, OFlags, fstat, openat};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::seal::{self, Seal};

/// A worker needs the first, and whoever can send it code has the powers of the others.
const SHOWN: [Role; 3] = [Role::Worker, Role::Client, Role::Watcher];
/// `CAP_DAC_READ_SEARCH`, `CAP_SYS_PTRACE` and `CAP_SYS_ADMIN`. Each would let root past a cover.
const CAPABILITIES: [libc::c_ulong; 3] = [2, 19, 21];

/// Starts processes that do not see some folders.
#[derive(Clone)]
pub struct Shield {
    /// The first has the credentials.
    hidden: Vec<PathBuf>,
    /// The folders that were there at first. A task may move them, and then have its worker started anew.
    pinned: Arc<[Option<OwnedFd>]>,
    /// The workers share one user namespace, since they open each other's cached tables through `/proc`.
    /// Where a machine allows none, root can still mount, and is kept out of all that has more privileges.
    users: Option<Arc<File>>,
    /// Whether the last is the cluster's own folder. That shows what it had as the process started, and nothing newer.
    has_top: bool,
}

/// What takes the place of a hidden folder. It is made ready before the fork.
struct Cover {
    path: CString,
    /// The device and inode of the folder, if it must be that one.
    pin: Option<(u64, u64)>,
    folders: Vec<CString>,
    files: Vec<(CString, Vec<u8>)>,
    /// If it is the cluster's own folder, the names and paths of the entries that are shown as they are.
    passed: Option<Vec<(CString, CString)>>,
}

impl Shield {
    /// Gives none if there is nothing to hide, and an error if this machine allows no namespaces.
    pub fn new(hidden: Vec<PathBuf>) -> anyhow::Result<Option<Shield>> {
        let Some(first) = hidden.first() else { return Ok(None) };
        let pinned = hidden.iter().map(|it| pin(it, first)).collect();
        Shield::with(&hidden, pinned, false).map(Some)
    }

    /// The same on a machine where nobody watches the cluster's folder, in which a replica's may be made anew at any time.
    pub fn sealed(
        mut hidden: Vec<PathBuf>,
        keys: &Seal,
        top: &Seal,
    ) -> anyhow::Result<Option<Shield>> {
        let (keys_folder, top_folder) = (keys.open()?, top.open()?);
        // By way of the folder that has the seal, since it may have been moved just now.
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let pin = |path: &PathBuf| match path.strip_prefix(&top.dir) {
            Ok(inside) => openat(&top_folder, inside, flags, Mode::empty()).ok(),
            Err(_) => pin(path, &keys.dir),
        };
        let others = Vec::from_iter(hidden.iter().skip(1).map(pin));
        let pinned = [Some(keys_folder)].into_iter().chain(others).chain([Some(top_folder)]);
        hidden.push(top.dir.clone());
        Shield::with(&hidden, pinned.collect(), true).map(Some)
    }

    fn with(
        hidden: &[PathBuf],
        pinned: Arc<[Option<OwnedFd>]>,
        has_top: bool,
    ) -> anyhow::Result<Shield> {
        let tried = |users| {
            let (shield, mut nothing) = (
                Shield { hidden: hidden.into(), pinned: pinned.clone(), users, has_top },
                Command::new("sh"),
            );
            shield.apply(nothing.args(["-c", ""]))?;
            nothing.status().map(|_| shield)
        };
        let shield = user_namespace().and_then(|it| tried(Some(Arc::new(it))));
        shield.or_else(|_| tried(None)).with_context(|| {
            format!(
                "any client's task could read the keys in {}, since this machine allows no namespace to hide them. \
                 If nobody but you gets a credential, pass --trust-clients to `allback up`",
                hidden[0].display(),
            )
        })
    }

    /// Has `command` start behind the shield, or not at all.
    pub fn apply(&self, command: &mut Command) -> io::Result<()> {
        let covers = self.covers()?;
        let (users, here) =
            (self.users.clone(), c_path(&std::env::current_dir().unwrap_or_default())?);
        let enter = move || {
            allow_locking();
            // SAFETY: these calls read only the C string that they are given.
            unsafe {
                if let Some(users) = &users {
                    check(libc::setns(users.as_raw_fd(), libc::CLONE_NEWUSER))?;
                }
                check(libc::unshare(libc::CLONE_NEWNS))?;
                // What the machine mounts later still arrives here, but no cover gets out.
                let one_way = libc::MS_REC | libc::MS_SLAVE;
                check(libc::mount(null(), c"/".as_ptr(), null(), one_way, null()))?;
            }
            covers.iter().try_for_each(Cover::mount)?;
            // A working directory stays beneath its cover.
            if covers.iter().any(|cover| cover.path == here) {
                rustix::process::chdir(here.as_c_str())?;
            }
            CAPABILITIES.into_iter().try_for_each(|capability| {
                // SAFETY: this prctl touches no memory.
                check(unsafe { libc::prctl(libc::PR_CAPBSET_DROP, capability, 0, 0, 0) })
            })
        };
        // SAFETY: `enter` only makes system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(enter) };
        Ok(())
    }

    /// One for each folder wherever it is now, and for any other that has taken its place.
    fn covers(&self) -> io::Result<Vec<Cover>> {
        // As `/proc` spells them, or one folder would be covered twice.
        let paths = self.hidden.iter().map(|it| fs::canonicalize(it).unwrap_or(it.clone()));
        let paths: Vec<_> = paths.collect();
        let mut places = BTreeMap::from_iter(paths.iter().map(|it| (it.clone(), None)));
        let (mut keys, mut places_of_keys) = (paths[0].clone(), vec![paths[0].clone()]);
        let mut tops = Vec::from_iter(paths.last().filter(|_| self.has_top).cloned());
        for (nth, folder) in self.pinned.iter().enumerate() {
            let Some(folder) = folder else { continue };
            let Some(about) = fstat(folder).ok().filter(|it| it.st_nlink > 0) else { continue };
            let link = PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
            let (path, pin) = (fs::read_link(&link)?, (about.st_dev, about.st_ino));
            if nth == 0 {
                // Nothing is shown from a folder that a task has made, since that could lead to any secret.
                keys = link;
                places_of_keys.push(path.clone());
            }
            tops.extend((self.has_top && nth + 1 == paths.len()).then(|| path.clone()));
            // Two can have one path only if they are being moved about.
            if places.insert(path, Some(pin)).flatten().is_some_and(|other| other != pin) {
                return Err(ErrorKind::ResourceBusy.into());
            }
        }
        let keys_at = |path| places_of_keys.contains(path).then_some(keys.as_path());
        // The innermost first, since a cover would hide it.
        let covers = places.iter().rev().map(|(path, &pin)| {
            let passed = tops.contains(path).then(|| open_entries(path));
            Ok(Cover { passed, ..Cover::of(path, pin, keys_at(path))? })
        });
        covers.collect()
    }
}

impl Cover {
    /// It has copies of the [`SHOWN`] credentials among `keys`.
    fn of(dir: &Path, pin: Option<(u64, u64)>, keys: Option<&Path>) -> io::Result<Cover> {
        let mut cover =
            Cover { path: c_path(dir)?, pin, folders: Vec::new(), files: Vec::new(), passed: None };
        let Some(keys) = keys else { return Ok(cover) };
        for role in SHOWN.map(Role::name) {
            let Ok(entries) = fs::read_dir(keys.join(role)) else { continue };
            let folder = dir.join(role);
            cover.folders.push(c_path(&folder)?);
            for file in entries.flatten().filter(|it| it.path().is_file()) {
                cover.files.push((c_path(&folder.join(file.file_name()))?, fs::read(file.path())?));
            }
        }
        Ok(cover)
    }

    fn mount(&self) -> io::Result<()> {
        let folder = match open_folder(self.path.as_c_str()) {
            // Slurm's nodes need not see the banks' disks, and a backup may have gone.
            Err(Errno::NOENT | Errno::NOTDIR) if self.pin.is_none() => return Ok(()),
            other => other?,
        };
        // It may have been moved again since, so the path is looked up only this once.
        let about = fstat(&folder)?;
        if self.pin.is_some_and(|pin| pin != (about.st_dev, about.st_ino)) {
            return Err(Errno::STALE.into());
        }
        let target = path_of(&folder)?;
        let (tmpfs, mode) = (c"tmpfs".as_ptr(), c"mode=700".as_ptr());
        // SAFETY: mount reads only the C strings that it is given, and `target` still ends with a zero.
        check(unsafe { libc::mount(tmpfs, target.as_ptr().cast(), tmpfs, 0, mode.cast()) })?;
        self.folders.iter().try_for_each(|it| rustix::fs::mkdir(it.as_c_str(), Mode::RWXU))?;
        self.files.iter().try_for_each(|(path, bytes)| create(path)?.write_all(bytes))?;
        let Some(passed) = &self.passed else { return Ok(()) };
        for (name, path) in passed {
            match pass_through(&folder, name, path) {
                // It has been deleted or replaced since it was listed.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                other => other?,
            }
        }
        // Otherwise a file that a task made here would vanish with its worker.
        let flags = libc::MS_REMOUNT | libc::MS_BIND | libc::MS_RDONLY;
        // SAFETY: mount reads only the C string that it is given.
        check(unsafe { libc::mount(null(), self.path.as_ptr(), null(), flags, null()) })
    }
}

/// The names and paths of what is no secret in a cluster's folder. The keys have their own cover.
fn open_entries(top: &Path) -> Vec<(CString, CString)> {
    let is_secret = |name: &[u8]| name == seal::FILE.as_bytes() || name.starts_with(b"bank-");
    let entries = fs::read_dir(top).into_iter().flatten().flatten();
    let open = entries.filter(|it| !is_secret(it.file_name().as_bytes()));
    open.filter_map(|it| c_path(it.file_name().as_ref()).ok().zip(c_path(&it.path()).ok()))
        .collect()
}

/// Shows at `path` the entry of a covered `folder` that has this `name`.
fn pass_through(folder: &OwnedFd, name: &CStr, path: &CStr) -> io::Result<()> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let entry = openat(folder, name, flags, Mode::empty())?;
    match FileType::from_raw_mode(fstat(&entry)?.st_mode) {
        // If it were followed from beneath the cover, it could lead to any secret.
        FileType::Symlink => {
            let mut target = [0_u8; libc::PATH_MAX as usize + 1];
            rustix::fs::readlinkat_raw(&entry, c"", &mut target[..libc::PATH_MAX as usize])?;
            let target = CStr::from_bytes_until_nul(&target).or(Err(Errno::INVAL))?;
            return Ok(rustix::fs::symlink(target, path)?);
        }
        FileType::Directory => rustix::fs::mkdir(path, Mode::RWXU)?,
        _ => drop(create(path)?),
    }
    let (source, flags) = (path_of(&entry)?, libc::MS_BIND | libc::MS_REC);
    // SAFETY: mount reads only the C strings that it is given, and `source` ends with a zero.
    check(unsafe { libc::mount(source.as_ptr().cast(), path.as_ptr(), null(), flags, null()) })
}

/// A C string that names an open file. It takes no memory from the heap, since it is made after a fork.
fn path_of(file: &OwnedFd) -> io::Result<[u8; 32]> {
    let mut path = [0; 32];
    write!(&mut path[..], "/proc/self/fd/{}", file.as_raw_fd())?;
    Ok(path)
}

fn c_path(path: &Path) -> io::Result<CString> {
    Ok(CString::new(path.as_os_str().as_bytes())?)
}

/// Holds on to a folder, unless it is a backup on another disk than the cluster's, which has `keys`. That must be free to go.
fn pin(folder: &Path, keys: &Path) -> Option<OwnedFd> {
    let device = |path: &Path| rustix::fs::stat(path).ok().map(|it| it.st_dev);
    let cluster = keys.parent()?;
    open_folder(folder)
        .ok()
        .filter(|_| folder.starts_with(cluster) || device(folder) == device(cluster))
}

pub(super) fn open_folder(path: impl rustix::path::Arg) -> Result<OwnedFd, Errno> {
    rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
}

/// Workers lock the tables that they map from a disk, so that it cannot change them. In a user namespace even root
/// is bound by the limit on that, and cannot raise it any more. An ordinary user keeps the limit that it was given.
fn allow_locking() {
    let maximum = getrlimit(Resource::Memlock).maximum;
    let raise = |to| setrlimit(Resource::Memlock, Rlimit { current: to, maximum: to });
    _ = raise(None).or_else(|_| raise(maximum));
}

fn create(path: &CStr) -> io::Result<File> {
    Ok(rustix::fs::open(path, OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC, Mode::RUSR)?
        .into())
}

/// One in which this user and its group keep their ids, and for root all others too. Only a process without threads can make it.
fn user_namespace() -> io::Result<File> {
    let mut maker = Command::new("sh");
    maker.args(["-c", "read -r _"]).stdin(Stdio::piped());
    // SAFETY: unshare touches no memory.
    let mut maker =
        unsafe { maker.pre_exec(|| check(libc::unshare(libc::CLONE_NEWUSER))) }.spawn()?;
    let its = PathBuf::from(format!("/proc/{}", maker.id()));
    // SAFETY: these calls touch no memory.
    let (user, group) = unsafe { (libc::geteuid(), libc::getegid()) };
    let map = |name: &str, own: u32| {
        let mut lines = format!("{own} {own} 1");
        if user == 0 {
            let unchanged = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
                [first, _, count] => format!("{first} {first} {count}\n"),
                _ => String::new(),
            };
            lines =
                fs::read_to_string(format!("/proc/self/{name}"))?.lines().map(unchanged).collect();
        }
        fs::write(its.join(name), lines)
    };
    // An ordinary user may map its group only once it cannot leave any.
    let made = (if user == 0 { Ok(()) } else { fs::write(its.join("setgroups"), "deny") })
        .and_then(|()| map("uid_map", user))
        .and_then(|()| map("gid_map", group))
        .and_then(|()| File::open(its.join("ns/user")));
    maker.wait().and(made)
}

fn check(outcome: libc::c_int) -> io::Result<()> {
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[test]
fn a_process_behind_the_shield_may_lock_as_much_as_it_could_have_outside() {
    let folder = tempfile::tempdir().unwrap();
    let Ok(Some(shield)) = Shield::new(vec![folder.path().into()]) else { return };
    let (mut outside, mut inside) = (Command::new("sh"), Command::new("sh"));
    let none = Rlimit { current: Some(0), ..getrlimit(Resource::Memlock) };
    // SAFETY: this is a plain system call.
    unsafe { inside.pre_exec(move || Ok(setrlimit(Resource::Memlock, none)?)) };
    shield.apply(inside.args(["-c", "ulimit -l"])).unwrap();
    outside.args(["-c", "ulimit -l unlimited; ulimit -H -l"]);
    assert_eq!(inside.output().unwrap().stdout, outside.output().unwrap().stdout);
}

#[test]
fn a_folder_is_hidden_however_it_is_named_and_whatever_takes_its_place() {
    let top = tempfile::tempdir().unwrap();
    let path = |name: &str| top.path().join(name);
    ["a/keys", "a/bank", "z"].iter().for_each(|it| fs::create_dir_all(path(it)).unwrap());
    if Shield::new(vec![path("z")]).is_err() {
        return;
    }
    fs::create_dir(path("a/keys/worker")).unwrap();
    fs::write(path("a/keys/worker/node.key"), "shown ").unwrap();
    fs::write(path("a/keys/ca.key"), "secret ").unwrap();
    let shield = Shield::new(vec![path("z/../a/keys"), path("z/../a/bank")]).unwrap().unwrap();
    let seen = || {
        let mut look = Command::new("sh");
        shield.apply(look.args(["-c", "cat $0/*/*/* $0/*/*/*/*"]).arg(top.path())).unwrap();
        String::from_utf8(look.output().unwrap().stdout).unwrap()
    };
    assert_eq!(seen(), "shown ");

    fs::rename(path("a"), path("moved")).unwrap();
    for bait in ["a/keys/worker", "a/bank/worker"] {
        fs::create_dir_all(path(bait)).unwrap();
        std::os::unix::fs::symlink(path("moved/keys/ca.key"), path(bait).join("link")).unwrap();
    }
    assert_eq!(seen(), "shown shown ");
}

#[test]
fn another_disk_is_held_only_for_the_clusters_own_folders() {
    let top = tempfile::tempdir().unwrap();
    let path = |name: &str| top.path().join(name);
    ["live/keys", "backup"].iter().for_each(|it| fs::create_dir_all(path(it)).unwrap());
    std::os::unix::fs::symlink("/proc", path("live/bank")).unwrap();
    let folders = [path("live/bank"), path("backup"), "/proc".into()];
    assert_eq!(folders.map(|it| pin(&it, &path("live/keys")).is_some()), [true, true, false]);
}

#[test]
fn a_process_starts_though_a_file_has_replaced_a_backup() {
    let top = tempfile::tempdir().unwrap();
    let folders = ["keys", "backup"].map(|it| top.path().join(it));
    folders.iter().for_each(|it| fs::create_dir(it).unwrap());
    let Ok(Some(shield)) = Shield::new(folders.to_vec()) else { return };
    fs::rename(&folders[1], top.path().join("moved")).unwrap();
    fs::write(&folders[1], "").unwrap();
    let mut nothing = Command::new("true");
    shield.apply(&mut nothing).unwrap();
    assert!(nothing.status().unwrap().success());
}

#[test]
fn a_sealed_folder_shows_no_replica_that_comes_later_and_no_copy_passes_for_it() {
    let top = tempfile::tempdir().unwrap();
    let path = |name: &str| top.path().join(name);
    let write = |name: &str, text: &str| {
        fs::create_dir_all(path(name).parent().unwrap()).unwrap();
        fs::write(path(name), text).unwrap();
    };
    write("keys/worker/node.key", "key ");
    write("keys/ca.key", "secret ");
    write("a/bank-0-0/log", "secret ");
    write("a/logs/one", "log ");
    write("a/notes", "notes ");
    for (to, link) in [
        ("../keys", "a/credentials"),
        ("notes", "a/old"),
        ("seal", "a/bait"),
        ("bank-0-0", "a/more-bait"),
    ] {
        std::os::unix::fs::symlink(to, path(link)).unwrap();
    }
    if Shield::new(vec![path("a")]).is_err() {
        return;
    }
    let seal = |dir| Seal::put_on(&path(dir)).unwrap().to_string().parse::<Seal>().unwrap();
    let (keys, own) = (seal("a/credentials"), seal("a"));
    let sealed = || Shield::sealed(vec![path("a/credentials"), path("a/bank-0-0")], &keys, &own);
    let mut look = Command::new("sh");
    look.args(["-c", "read -r _; cd $0; cat * */* */*/*; touch new || printf refused"]);
    look.arg(path("a")).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    sealed().unwrap().unwrap().apply(&mut look).unwrap();
    let task = look.spawn().unwrap();
    fs::remove_dir_all(path("a/bank-0-0")).unwrap();
    write("a/bank-0-0/log", "secret ");
    let seen = String::from_utf8(task.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(seen, "notes notes log key refused");

    for folder in ["keys", "a"] {
        fs::rename(path(folder), path("moved")).unwrap();
        fs::create_dir(path(folder)).unwrap();
        std::os::unix::fs::symlink(path("moved/seal"), path(folder).join("seal")).unwrap();
        _ = std::os::unix::fs::symlink(path("keys"), path("a/credentials"));
        assert!(sealed().is_err_and(|it| it.to_string().contains("has been moved")), "{folder}");
        fs::remove_dir_all(path(folder)).unwrap();
        fs::rename(path("moved"), path(folder)).unwrap();
    }
}
