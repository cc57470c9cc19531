//! A place in a folder.
//!
//! Its owner may be another user than the process that works there, and could lead that elsewhere. So the folder is opened
//! once, and no link in it is followed, but by a client that reads.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use rustix::fs::{AtFlags, Dir, Gid, Mode, OFlags};
use rustix::io::Errno;
use tokio::sync::{Semaphore, oneshot};

use crate::names::{Name, OBJECTS, SUBFOLDERS};

/// The subfolders keep strangers out. Whoever may enter must be able to read what another user has written there.
const FILE_MODE: Mode = Mode::from_raw_mode(0o644);

/// A thread that waits for a hung mount cannot be taken back, so a worker lends only so many.
static GUEST_THREADS: Semaphore = Semaphore::const_new(32);

/// On whose behalf a process uses a place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// Its own user's.
    Client,
    /// A client's, which may have fewer rights.
    Guest,
}

#[derive(Clone)]
pub(crate) struct Folder {
    root: Arc<File>,
    role: Role,
}

impl Folder {
    pub async fn open(path: PathBuf, role: Role) -> io::Result<Folder> {
        let root = on_thread(role, move || open_folder(&path)).await?;
        Ok(Folder { root: root.into(), role })
    }

    /// Makes the folder, and all of its subfolders: one that a worker made might be closed to the client.
    pub async fn create(path: PathBuf) -> io::Result<Folder> {
        on_thread(Role::Client, move || {
            if let Some((parent, name)) = path.parent().zip(path.file_name())
                && !path.exists()
            {
                make_closed(&make_all(parent)?, name.as_ref())?;
            }
            let root = open_folder(&path)?;
            SUBFOLDERS.iter().try_for_each(|name| make_closed(&root, name.as_ref()))?;
            Ok(Folder { root: root.into(), role: Role::Client })
        })
        .await
    }

    /// Returns once the file system has given any answer about what is inside.
    pub async fn knock(&self) -> io::Result<()> {
        self.run(|it| if_there(it.subfolder(OBJECTS, true)).map(drop)).await
    }

    /// Gives an error unless that file is there. A guest also demands that its writer owns the folder of the objects.
    pub async fn find(&self, name: Name) -> io::Result<()> {
        self.run(move |it| {
            let writer = it.open_file(&name)?.metadata()?.uid();
            if it.role == Role::Guest && it.subfolder(OBJECTS, false)?.metadata()?.uid() != writer {
                return Err(io::Error::other("another user than its writer owns the objects"));
            }
            Ok(())
        })
        .await
    }

    /// The file appears whole, and is durable when this returns.
    pub async fn put(&self, name: Name, parts: Vec<Bytes>) -> io::Result<()> {
        self.run(move |it| {
            let folder = it.subfolder(name.folder, false)?;
            let draft = format!("{}#{}", name.file, getrandom::u64().map_err(io::Error::other)?);
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let mut file = File::from(rustix::fs::openat(&folder, &draft, flags, FILE_MODE)?);
            // Not every file system has modes.
            _ = rustix::fs::fchmod(&file, FILE_MODE);
            let written = parts.iter().try_for_each(|part| file.write_all(part));
            let synced = written.and_then(|()| file.sync_all());
            // Some file systems send a file only as it is closed.
            drop(file);
            let named = synced
                .and_then(|()| Ok(rustix::fs::renameat(&folder, &draft, &folder, name.file)?));
            named.inspect_err(|_| _ = rustix::fs::unlinkat(&folder, &draft, AtFlags::empty()))?;
            folder.sync_all()
        })
        .await
    }

    /// Gives a file the present time, and says whether it could. Another user may own it.
    pub async fn freshen(&self, name: Name, _: std::time::Duration) -> io::Result<bool> {
        self.run(move |it| {
            let folder = it.subfolder(name.folder, false)?;
            let file =
                open_in(&folder, name.file.as_ref(), false, OFlags::NONBLOCK | OFlags::NOCTTY);
            Ok(file.and_then(|it| it.set_modified(SystemTime::now())).is_ok())
        })
        .await
    }

    /// Gives nothing for a file that is over `max_len`.
    pub async fn get(&self, name: Name, max_len: u64) -> io::Result<Option<Bytes>> {
        self.run(move |it| {
            let file = it.open_file(&name)?;
            let len = file.metadata()?.len();
            if len > max_len {
                return Ok(None);
            }
            let mut bytes = Vec::new();
            bytes.try_reserve_exact(len as usize)?;
            file.take(len).read_to_end(&mut bytes)?;
            Ok(Some(bytes.into()))
        })
        .await
    }

    pub async fn remove(&self, name: Name) -> io::Result<()> {
        self.run(move |it| {
            let folder = it.subfolder(name.folder, false)?;
            Ok(rustix::fs::unlinkat(folder, name.file, AtFlags::empty())?)
        })
        .await
    }

    /// Looks only at the files whose names `parse` knows.
    pub async fn list<T: Send + 'static>(
        &self,
        folder: &'static str,
        parse: fn(&str, u64) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        self.run(move |it| {
            let mut found = Vec::new();
            let Some(folder) = if_there(it.subfolder(folder, true))? else { return Ok(found) };
            for entry in Dir::read_from(&folder)? {
                let stat = |name| Ok(rustix::fs::statat(&folder, name, AtFlags::empty())?);
                let entry = entry?;
                if let Some(name) =
                    entry.file_name().to_str().ok().filter(|it| parse(it, 0).is_some())
                {
                    // One that has gone since stays in, or a list could have neither a manifest nor the one that replaces it.
                    let len = if_there(stat(name))?.map_or(0, |file| file.st_size as u64);
                    found.extend(parse(name, len));
                }
            }
            Ok(found)
        })
        .await
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(Folder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let folder = self.clone();
        on_thread(self.role, move || work(folder)).await
    }

    fn subfolder(&self, name: &str, only_reads: bool) -> io::Result<File> {
        open_in(
            &self.root,
            name.as_ref(),
            only_reads && self.role == Role::Client,
            OFlags::DIRECTORY,
        )
    }

    fn open_file(&self, name: &Name) -> io::Result<File> {
        let (folder, follows) = (self.subfolder(name.folder, true)?, self.role == Role::Client);
        // A pipe would wait for a writer.
        let file =
            open_in(&folder, name.file.as_ref(), follows, OFlags::NONBLOCK | OFlags::NOCTTY)?;
        if file.metadata()?.is_file() {
            Ok(file)
        } else {
            Err(io::Error::other("it is not a file"))
        }
    }
}

/// Whether two paths lead to one folder.
pub(crate) async fn is_same(paths: [PathBuf; 2]) -> bool {
    let real = on_thread(Role::Client, || Ok(paths.map(fs::canonicalize))).await;
    matches!(real, Ok([Ok(one), Ok(other)]) if one == other)
}

pub(crate) fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// A hung mount must not take the threads of the runtime's pool, which all other tables need.
async fn on_thread<T: Send + 'static>(
    role: Role,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let turn = if role == Role::Guest { GUEST_THREADS.acquire().await.ok() } else { None };
    let (sender, outcome) = oneshot::channel();
    std::thread::Builder::new().name("place".into()).spawn(move || {
        _ = sender.send(work());
        drop(turn);
    })?;
    outcome.await.map_err(io::Error::other)?
}

fn open_folder(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

fn open_in(folder: &File, name: &Path, follows: bool, mut flags: OFlags) -> io::Result<File> {
    flags.set(OFlags::NOFOLLOW, !follows);
    match rustix::fs::openat(folder, name, flags | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::LOOP | Errno::NOTDIR) if rustix::fs::readlinkat(folder, name, []).is_ok() => {
            Err(io::Error::other(format!(
                "`{}` is a link, which a place must not have",
                name.display()
            )))
        }
        opened => Ok(opened?.into()),
    }
}

/// Makes a folder so that a loss of power cannot take it away, with all that is saved in it.
fn make_all(path: &Path) -> io::Result<File> {
    if let Some(parent) = path.parent().filter(|_| !path.exists()) {
        let parent = make_all(parent)?;
        match fs::create_dir(path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => parent.sync_all()?,
        }
    }
    open_folder(path)
}

/// The same for one that is closed to other users. If it is there already but open to all, it is closed now.
fn make_closed(parent: &File, name: &Path) -> io::Result<()> {
    let is_new = match rustix::fs::mkdirat(parent, name, Mode::RWXU) {
        Err(Errno::EXIST) => false,
        made => made.map(|()| true)?,
    };
    let (folder, around) = (open_in(parent, name, false, OFlags::DIRECTORY)?, parent.metadata()?);
    if is_new || folder.metadata()?.mode() & 0o007 != 0 {
        let group = Some(group_rights(around.mode())).filter(|&it| it != 0);
        let group = group.filter(|_| {
            rustix::fs::fchown(&folder, None, Some(Gid::from_raw(around.gid()))).is_ok()
        });
        // Not every file system has modes.
        _ = rustix::fs::fchmod(&folder, Mode::from_raw_mode(0o700 | group.unwrap_or(0)));
    }
    if is_new { parent.sync_all() } else { Ok(()) }
}

/// What a folder of this `mode` passes on to its group, which is how a team, or workers of another user, share a place.
/// A group with no more rights than everybody has not been chosen for that.
fn group_rights(mode: u32) -> u32 {
    let is_sticky = mode & 0o1000 != 0;
    if (mode >> 3) & !mode & 0o7 == 0 || is_sticky { 0 } else { 0o2000 | mode & 0o070 }
}

#[test]
fn a_hung_mount_takes_a_bounded_number_of_threads_and_none_of_the_runtime() {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    static BEGUN: AtomicUsize = AtomicUsize::new(0);
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().max_blocking_threads(1).build().unwrap().block_on(async {
        for _ in 0..50 {
            let hang = || -> io::Result<()> {
                BEGUN.fetch_add(1, Relaxed);
                loop {
                    std::thread::park();
                }
            };
            let patience = std::time::Duration::from_millis(2);
            assert!(tokio::time::timeout(patience, on_thread(Role::Guest, hang)).await.is_err());
        }
        tokio::task::spawn_blocking(|| {}).await.unwrap();
        on_thread(Role::Client, || Ok(())).await.unwrap();
    });
    assert!(BEGUN.load(Relaxed) <= 32);
}
