//! Runs the programs that come with jobs, on a worker whose operator allows that.
//!
//! A program is unpacked when its first task comes. Nobody tells a worker that a job is done, so the
//! files and the provers go once they have not been used for a while.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, io, thread};

use allback::{Context, DynamicTask, TableId, TableRef, WorkerId, WorkerOptions};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::mending::Mended;
use crate::process::{Launch, Process};
use crate::program::{Program, Start, unseal};
use crate::python::parent::{Parents, Settings};
use crate::python::starts::Starts;
use crate::{Error, run};

/// An idle prover may keep tables, and those must be freed within 30 s of their job's end.
const UNUSED_FOR: Duration = Duration::from_secs(15);
const TIDY_EVERY: Duration = Duration::from_secs(2);
/// How the name of a folder begins in which a worker has unpacked a program.
pub const FOLDER_PREFIX: &str = "allback-program-";

pub(crate) struct Host {
    /// Where programs are unpacked. Other workers may use it too.
    folder: PathBuf,
    memory: Option<u64>,
    cores_per_slot: u32,
    /// By identity as well, since a fence voids the references that a prover keeps.
    programs: Mutex<HashMap<(WorkerId, TableId), InUse>>,
    /// Provers between two tasks, the longest idle first.
    idle: Mutex<Vec<Idle>>,
    most_idle: usize,
    parents: Parents,
    most_starting: u32,
    pub mended: Mended,
}

/// The lock is held while the program is unpacked, so that its other tasks wait for that.
type InUse = Arc<Mutex<Option<Arc<Unpacked>>>>;

struct Idle {
    process: Process,
    program: Arc<Unpacked>,
    since: Instant,
}

/// Dropping it removes the files.
struct Unpacked {
    launch: Launch,
    /// For Python: what its parent's [`Settings`] have from the program.
    python: Option<String>,
    starts: Starts,
    used_at: Mutex<Instant>,
    folder: TempDir,
    /// Tells other workers that the folder is not left over from a crash.
    lock: File,
}

impl Host {
    pub fn start(memory: Option<u64>, options: &WorkerOptions) -> io::Result<Arc<Host>> {
        let tables = &options.tables;
        let temporary = || env::var_os("TMPDIR").unwrap_or("/var/tmp".into()).into();
        let folder = tables.cache_dir.clone().or(tables.dir.clone()).unwrap_or_else(temporary);
        let cores = || thread::available_parallelism().map_or(1, usize::from);
        let slots = options.slots.or(options.cores).map_or_else(cores, |slots| slots as usize);
        let (folder, (programs, idle)) = (std::path::absolute(folder)?, Default::default());
        // With fewer, jobs that take turns in a slot would start a process at every turn.
        let host = Arc::new(Host {
            folder,
            memory,
            cores_per_slot: crate::cores_per_slot(options),
            programs,
            idle,
            most_idle: 2 * slots + 6,
            parents: Parents::default(),
            mended: Mended::default(),
            most_starting: Starts::most_for(options),
        });
        let weak = Arc::downgrade(&host);
        thread::Builder::new().name("programs".into()).spawn(move || {
            while weak.upgrade().inspect(|host| host.tidy()).is_some() {
                thread::sleep(TIDY_EVERY);
            }
        })?;
        Ok(host)
    }

    pub fn run(&self, mut task: DynamicTask, cx: &mut Context) -> Result<(), Error> {
        let table = task.tables.pop().ok_or(Error::NoProgram)?;
        let program = self.unpacked(&table, cx)?;
        // A digest may follow the name, and before that a prover's version. A Python task's name may have an `@`.
        let end = if program.launch.is_own { task.name.rfind('@') } else { task.name.find('@') };
        task.name.truncate(end.unwrap_or(task.name.len()));
        let start = |cx: &mut Context| {
            let started = self.start_prover(&program, &task.name, cx);
            started.inspect_err(|error| match error {
                Error::Start { cause, .. } if !program.is_to_blame_for(cause) => cx.excuse(),
                _ => error.excuse(cx),
            })
        };
        let take_idle = |cx: &Context| self.take_idle(&program, cx.slots());
        let (result, idle) =
            run::in_prover(&program.starts, take_idle, start, &task, Some(&table), cx);
        if result.is_err() && program.has_lost_its_files() {
            cx.excuse();
            self.programs.lock().remove(&(cx.worker(), table.id()));
            return result;
        }
        *program.used_at.lock() = Instant::now();
        if let Some(process) = idle {
            let mut idle = self.idle.lock();
            idle.push(Idle { process, program, since: Instant::now() });
            let oldest = (idle.len() > self.most_idle).then(|| idle.remove(0));
            // Ending a process takes a while, which the other slots need not wait for.
            drop((idle, oldest));
        }
        result
    }

    fn start_prover(
        &self,
        program: &Unpacked,
        task: &str,
        cx: &mut Context,
    ) -> Result<Process, Error> {
        let Some(launch) = program.python.clone() else {
            return Process::start(&program.launch, Some((cx, task)));
        };
        let settings = Settings { launch, slots: cx.slots(), cores_per_slot: self.cores_per_slot };
        Process::fork(self.parents.get(settings)?, &program.launch, cx, task)
    }

    fn take_idle(&self, program: &Arc<Unpacked>, slots: u32) -> Option<Process> {
        let mut idle = self.idle.lock();
        let latest = idle
            .iter()
            .rposition(|it| Arc::ptr_eq(&it.program, program) && it.process.slots == slots)?;
        Some(idle.remove(latest).process)
    }

    fn unpacked(&self, table: &TableRef, cx: &mut Context) -> Result<Arc<Unpacked>, Error> {
        let in_use = self.programs.lock().entry((cx.worker(), table.id())).or_default().clone();
        if let Some(program) = &*in_use.lock() {
            *program.used_at.lock() = Instant::now();
            return Ok(program.clone());
        }
        // Without the lock: while this waits, its slot may go to a task that then needs that.
        let bytes = cx.map_here(table)?;
        let mut in_use = in_use.lock();
        if let Some(program) = &*in_use {
            return Ok(program.clone());
        }
        let program = Program::decode(&bytes).ok_or(Error::NoProgram)?;
        let unpacked = self.unpack(program).map_err(|cause| {
            cx.excuse();
            Error::Unpack { folder: self.folder.clone(), cause }
        })?;
        Ok(in_use.insert(Arc::new(unpacked)).clone())
    }

    fn unpack(&self, program: Program) -> io::Result<Unpacked> {
        fs::create_dir_all(&self.folder)?;
        let private = fs::Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new()
            .prefix(FOLDER_PREFIX)
            .permissions(private)
            .tempdir_in(&self.folder)?;
        let lock = File::open(&folder)?;
        // Where there are no locks, nobody can take one in order to remove the folder either.
        _ = lock.try_lock();
        program.unpack(folder.path())?;
        let mut command: Vec<OsString> = Vec::new();
        let is_own = matches!(program.start, Start::Python(_));
        let python = is_own.then(|| program.launch());
        let starts = Starts::at_once(if is_own { self.most_starting } else { u32::MAX });
        match program.start {
            Start::Command(words) => {
                let is_shipped = words[0].contains('/');
                command.extend(words.into_iter().map(Into::into));
                if is_shipped {
                    command[0] = folder.path().join(&command[0]).into();
                }
            }
            Start::Python(modules) => {
                command.push("python".into());
                command.extend(modules.into_iter().map(Into::into));
            }
        }
        let launch = Launch {
            command,
            variables: Vec::new(),
            memory: self.memory,
            cores_per_slot: self.cores_per_slot,
            folder: Some(folder.path().into()),
            is_own,
        };
        Ok(Unpacked { launch, python, starts, used_at: Mutex::new(Instant::now()), folder, lock })
    }

    fn tidy(&self) {
        let is_unused = |program: &Unpacked| program.used_at.lock().elapsed() > UNUSED_FOR;
        let ends = |it: &mut Idle| {
            // One that was killed for its memory would keep its parent.
            it.process.has_exited()
                || is_unused(&it.program)
                || (it.process.tidy() && it.since.elapsed() > UNUSED_FOR)
        };
        let mut idle = self.idle.lock();
        let ending: Vec<_> = idle.extract_if(.., ends).collect();
        drop((idle, ending));
        // Whoever else has one of these is about to run a task, is running one, or is an idle prover.
        let is_over = |in_use: &InUse| {
            let is_unused =
                |program: &Arc<_>| Arc::strong_count(program) == 1 && is_unused(program);
            Arc::strong_count(in_use) == 1 && in_use.lock().as_ref().is_none_or(is_unused)
        };
        let over: Vec<_> = self.programs.lock().extract_if(|_, it| is_over(it)).collect();
        drop(over);
        self.parents.tidy(UNUSED_FOR);
        self.mended.tidy(UNUSED_FOR);
        for entry in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(FOLDER_PREFIX.as_bytes()) {
                _ = remove_if_left_over(&entry.path());
            }
        }
    }
}

impl Drop for Unpacked {
    fn drop(&mut self) {
        _ = unseal(self.folder.path());
    }
}

impl Unpacked {
    /// Whether their disk has failed or their folder was removed, for which no task is to blame.
    fn has_lost_its_files(&self) -> bool {
        let error = tempfile::tempfile_in(&self.folder).err();
        let is_broken = error.is_some_and(|error| {
            matches!(error.raw_os_error(), Some(libc::EIO | libc::EROFS | libc::ESTALE))
        });
        is_broken || self.folder.path().try_exists().is_ok_and(|exists| !exists)
    }

    /// Whether it failed to start because of the command that came with it. Any other reason, such
    /// as a shortage of processes, is this worker's. So is the Python that runs a program.
    fn is_to_blame_for(&self, cause: &io::Error) -> bool {
        use libc::{E2BIG, EACCES, EISDIR, ELIBBAD, ELOOP, ENAMETOOLONG, ENOENT, ENOEXEC, ENOTDIR};
        match cause.raw_os_error() {
            _ if self.launch.is_own => false,
            Some(EACCES) => !is_mounted_noexec(&self.lock),
            Some(E2BIG | EISDIR | ELIBBAD | ELOOP | ENAMETOOLONG | ENOENT | ENOEXEC | ENOTDIR) => {
                true
            }
            _ => cause.kind() == io::ErrorKind::InvalidInput,
        }
    }
}

fn is_mounted_noexec(folder: &File) -> bool {
    // SAFETY: statvfs is plain integers, and fstatvfs writes only to this local.
    unsafe {
        let mut about: libc::statvfs = std::mem::zeroed();
        libc::fstatvfs(folder.as_raw_fd(), &mut about) == 0 && about.f_flag & libc::ST_NOEXEC != 0
    }
}

/// Removes a program's folder if the worker that made it is gone.
fn remove_if_left_over(path: &Path) -> io::Result<()> {
    // Other users may put anything here, and to open a FIFO would wait for ever.
    let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
    let folder = File::options().read(true).custom_flags(flags).open(path)?;
    // A new one may not be locked yet.
    let is_old = folder.metadata()?.modified()?.elapsed().is_ok_and(|age| age > UNUSED_FOR);
    if !is_old || folder.try_lock().is_err() {
        return Ok(());
    }
    unseal(path).and_then(|()| fs::remove_dir_all(path))
}

#[test]
fn a_fifo_among_the_programs_is_not_waited_for() {
    let folder = tempfile::tempdir().unwrap();
    let fifo = folder.path().join(FOLDER_PREFIX);
    assert!(std::process::Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let (sender, outcome) = std::sync::mpsc::channel();
    thread::spawn(move || sender.send(remove_if_left_over(&fifo)));
    assert!(outcome.recv_timeout(Duration::from_secs(30)).unwrap().is_err());
}

#[test]
fn a_shortage_is_no_fault_of_a_program() {
    let host = Host::start(None, &WorkerOptions::new(allback::ClientOptions::new([""]))).unwrap();
    let program = host.unpack(Program::new(Start::Command(vec!["./prover".into()]))).unwrap();
    let is_blamed = |number| program.is_to_blame_for(&io::Error::from_raw_os_error(number));
    assert_eq!([libc::EAGAIN, libc::ENOMEM, libc::EMFILE].map(is_blamed), [false; 3]);
    assert_eq!([libc::ENOEXEC, libc::ENOENT].map(is_blamed), [true; 2]);
}
