//! Runs the programs that come with jobs, on a worker whose operator allows that.
//!
//! A program is unpacked when its first task comes. Nobody tells a worker that a job is done, so the
//! files and the provers go once they have not been used for a while.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, io, thread};

use allback::{Context, DynamicTask, TableId, TableRef, WorkerId, WorkerOptions};
use parking_lot::Mutex;

use crate::copy::{self, Copy, Name};
use crate::mending::{self, Lineage, Mended};
use crate::placeholders::{WIRES, Witness};
use crate::process::{Launch, Process};
use crate::program::{self, Program, Start};
use crate::python::parent::{Parents, Settings};
use crate::python::starts::Starts;
use crate::scratch::Scratch;
use crate::{Error, run, saved};

/// An idle prover may keep tables, and those must be freed within 30 s of their job's end.
const UNUSED_FOR: Duration = Duration::from_secs(15);
const TIDY_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Host {
    /// Where provers are unpacked. Other workers may use it too.
    folder: PathBuf,
    /// All folders in which a killed worker may have left something.
    places: Mutex<BTreeSet<PathBuf>>,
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
    /// What its copy puts before each of the client's paths, if a Python client has made it.
    prefix: Option<Arc<[u8]>>,
    has_clients_keys: bool,
    starts: Starts,
    used_at: Mutex<Instant>,
    /// The folders that have travelled.
    folders: BTreeSet<PathBuf>,
    /// Once a placeholder has been used, each run has a copy to itself. Otherwise every try of the task that uses one
    /// would fail all that run beside it, until those are given up too. These are the copies that no run has now.
    spares: Mutex<Vec<Arc<Unpacked>>>,
    /// It comes last, since the witnesses in `launch` must no longer watch it as it is removed.
    copy: Copy,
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
            places: Mutex::new([folder.clone(), copy::place(), WIRES.into()].into()),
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
        Scratch::remove_at_exit();
        let weak = Arc::downgrade(&host);
        thread::Builder::new().name("programs".into()).spawn(move || {
            while weak.upgrade().inspect(|host| host.tidy()).is_some() {
                thread::sleep(TIDY_EVERY);
            }
        })?;
        Ok(host)
    }

    /// Runs a task in the program that is its last table. One that has been moved there has its `earlier` one too.
    pub fn run(
        &self,
        mut task: DynamicTask,
        earlier: Option<&TableRef>,
        cx: &mut Context,
    ) -> Result<(), Error> {
        let mut programs = program::take_from(&mut task)?;
        let table = programs.pop().ok_or(Error::NoProgram)?;
        let common = self.unpacked(&table, cx)?;
        // These stay unpacked for as long as any descendant runs, since a table may have paths that lead into them.
        programs.extend(earlier.cloned());
        programs.retain(|_| common.python.is_some());
        let copies: Vec<_> =
            programs.iter().map(|it| self.unpacked(it, cx)).collect::<Result<_, _>>()?;
        earlier.and(copies.last()).map_or(Ok(()), |it| common.take_over(&mut task, it))?;
        let witnesses =
            Vec::from_iter(copies.iter().map(|it| Witness::from_now_on(&it.copy.placeholders)));
        programs.push(table.clone());
        let all = || copies.iter().chain([&common]);
        let names = all().filter_map(|it| it.name()).collect();
        let respelt = all().filter(|_| copies.first().unwrap_or(&common).has_clients_keys);
        let prefixes = respelt.filter_map(|it| it.prefix.clone()).collect();
        let first_launch = copies.first().and_then(|it| it.python.clone());
        let programs = Lineage { tables: programs, names, prefixes, first_launch };
        let result = match common.is_spoilt() {
            false => self.run_in(&common, task, &programs, cx),
            true => self.run_in_spare(&common, task, &programs, cx),
        };
        let result = result.and_then(|()| {
            witnesses.iter().try_for_each(Witness::ensure_unmisled).inspect_err(|it| it.excuse(cx))
        });
        if result.is_err() && common.has_lost_its_files() {
            cx.excuse();
            // Otherwise its next task would find the same copy under that name.
            if common.python.is_some() {
                common.copy.folder.discard();
            }
            self.programs.lock().remove(&(cx.worker(), table.account()));
        }
        result
    }

    fn run_in_spare(
        &self,
        common: &Unpacked,
        task: DynamicTask,
        programs: &Lineage,
        cx: &mut Context,
    ) -> Result<(), Error> {
        let spare = std::iter::from_fn(|| common.spares.lock().pop()).find(|it| !it.is_spoilt());
        let table = programs.tables.last().ok_or(Error::NoProgram)?;
        let unpack = || self.unpack_table(&cx.map_here(table)?, Some(common), cx);
        let own = spare.map_or_else(unpack, Ok)?;
        let result = self.run_in(&own, task, programs, cx);
        if result.is_err() && own.has_lost_its_files() {
            cx.excuse();
        } else if !own.is_spoilt() {
            common.spares.lock().push(own);
        }
        result
    }

    fn run_in(
        &self,
        program: &Arc<Unpacked>,
        mut task: DynamicTask,
        programs: &Lineage,
        cx: &mut Context,
    ) -> Result<(), Error> {
        // A digest may follow the name, and before that a prover's version. A Python task's name may have an `@`.
        let end = if program.launch.is_own { task.name.rfind('@') } else { task.name.find('@') };
        task.name.truncate(end.unwrap_or(task.name.len()));
        let start = |cx: &mut Context| {
            let started = self.start_prover(program, programs, &task.name, cx);
            started.inspect_err(|error| match error {
                Error::Start { cause, .. } if !program.is_to_blame_for(cause) => cx.excuse(),
                _ => error.excuse(cx),
            })
        };
        let take_idle = |cx: &Context| self.take_idle(program, cx.slots());
        let (result, idle) =
            run::in_prover(&program.starts, take_idle, start, &task, Some(programs), cx);
        *program.used_at.lock() = Instant::now();
        if let Some(process) = idle {
            let mut idle = self.idle.lock();
            idle.push(Idle { process, program: program.clone(), since: Instant::now() });
            let oldest = (idle.len() > self.most_idle).then(|| idle.remove(0));
            // Ending a process takes a while, which the other slots need not wait for.
            drop((idle, oldest));
        }
        result.map_err(|error| program.explain(error))
    }

    fn start_prover(
        &self,
        program: &Unpacked,
        programs: &Lineage,
        task: &str,
        cx: &mut Context,
    ) -> Result<Process, Error> {
        let Some(mut launch) = program.python.clone() else {
            return Process::start(&program.launch, Some((cx, task)));
        };
        launch.extend(programs.first_launch.iter().flat_map(|it| ["\n", it]));
        let settings = Settings { launch, slots: cx.slots(), cores_per_slot: self.cores_per_slot };
        Process::fork(self.parents.get(settings)?, &program.launch, cx, task)
    }

    fn take_idle(&self, program: &Arc<Unpacked>, slots: u32) -> Option<Process> {
        // First, so that a new process finds their memory free.
        let spent =
            Vec::from_iter(self.idle.lock().extract_if(.., |it| it.process.spent_at.is_some()));
        drop(spent);
        let mut idle = self.idle.lock();
        let latest = idle.iter().rposition(|it| {
            Arc::ptr_eq(&it.program, program)
                && it.process.slots == slots
                && it.process.spent_at.is_none()
        })?;
        Some(idle.remove(latest).process)
    }

    fn unpacked(&self, table: &TableRef, cx: &mut Context) -> Result<Arc<Unpacked>, Error> {
        let in_use =
            self.programs.lock().entry((cx.worker(), table.account())).or_default().clone();
        if let Some(damaged) = in_use.lock().take_if(|it| it.copy.placeholders.has_loss()) {
            damaged.copy.folder.discard();
        }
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
        Ok(in_use.insert(self.unpack_table(&bytes, None, cx)?).clone())
    }

    /// Makes the program's common copy, or else a spare one for that.
    fn unpack_table(
        &self,
        bytes: &[u8],
        common: Option<&Unpacked>,
        cx: &mut Context,
    ) -> Result<Arc<Unpacked>, Error> {
        let (program, mut path) = saved::decode(bytes)?;
        let folder = if program.is_python() {
            if common.is_some() {
                path.set_file_name(Name::random().as_ref());
            }
            self.places.lock().extend(path.parent().map(PathBuf::from));
            Scratch::shared(&path)
        } else {
            path = self.folder.clone();
            Scratch::new_in(&path)
        };
        folder.and_then(|it| self.unpack(program, it, common)).map(Arc::new).map_err(|cause| {
            cx.excuse();
            Error::Unpack { folder: path, cause }
        })
    }

    fn unpack(
        &self,
        program: Program,
        folder: Scratch,
        common: Option<&Unpacked>,
    ) -> io::Result<Unpacked> {
        let copy = Copy::of(&program, folder)?;
        let folders = program.folders().into_iter().filter(|it| program.has(it));
        let (folder, folders) = (&copy.folder, folders.map(PathBuf::from).collect());
        let mut witnesses = vec![Witness::always(&copy.placeholders)];
        // A path in a table still leads into the common copy.
        witnesses.extend(common.map(|it| Witness::from_now_on(&it.copy.placeholders)));
        let mut command: Vec<OsString> = Vec::new();
        let is_own = program.is_python();
        let python = is_own.then(|| program.launch());
        let is_clients = python.as_ref().is_some_and(|it| !it.is_empty());
        let top = is_clients.then(|| copy.top.canonicalize()).transpose()?;
        let prefix = top.map(|it| it.into_os_string().into_encoded_bytes().into());
        let has_clients_keys = program.files.contains_key(Path::new(program::CLIENTS_KEYS));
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
            witnesses,
            alias: common.and_then(Unpacked::name).zip(Name::at(folder.path())),
            is_own,
        };
        let (used_at, spares) = (Mutex::new(Instant::now()), Mutex::default());
        Ok(Unpacked {
            launch,
            python,
            prefix,
            has_clients_keys,
            starts,
            used_at,
            folders,
            spares,
            copy,
        })
    }

    fn tidy(&self) {
        let is_unused = |program: &Unpacked| program.used_at.lock().elapsed() > UNUSED_FOR;
        let ends = |it: &mut Idle| {
            // One that was killed for its memory would keep its parent.
            it.process.has_exited()
                || it.process.is_due_to_end()
                || is_unused(&it.program)
                || it.program.is_spoilt()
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
        Scratch::touch_all();
        let places = self.places.lock().clone();
        places.iter().for_each(|it| Scratch::remove_left_over(it));
    }
}

impl Unpacked {
    /// Only a Python program's copy has one.
    fn name(&self) -> Option<Name> {
        Name::at(self.copy.folder.path())
    }

    /// Whether no run in it can count any more.
    fn is_spoilt(&self) -> bool {
        self.launch.witnesses.iter().any(Witness::has_objection)
    }

    /// Fits a task to this program that the job's `earlier` one has spawned.
    fn take_over(&self, task: &mut DynamicTask, earlier: &Unpacked) -> Result<(), Error> {
        // Only a client's program has a launch, and the client's variables.
        if self.python.as_deref() == Some("")
            && earlier.python.as_ref().is_some_and(|it| !it.is_empty())
        {
            let name = task.name.rsplit_once('@').map_or(&*task.name, |it| it.0);
            return Err(Error::Misfit(name.into()));
        }
        // It is to find the mended files. But a project that was moved has other paths in this one.
        let is_outermost =
            |it: &&PathBuf| !it.parent().is_some_and(|it| earlier.folders.contains(it));
        let has_stayed =
            earlier.folders.iter().filter(is_outermost).all(|it| self.folders.contains(it));
        if let Some((old, new)) = earlier.name().zip(self.name()).filter(|_| has_stayed) {
            old.replace(&new, &mut task.arguments);
        }
        if self.python != earlier.python {
            mending::note_other_hashes(task);
        }
        Ok(())
    }

    /// A run that has used a placeholder may fail in any way, and only the worker knows the cause.
    fn explain(&self, error: Error) -> Error {
        match (self.launch.witnesses.iter().try_for_each(Witness::ensure_unmisled), error) {
            (Err(cause), Error::Reported(text)) => Error::Reported(format!("{cause}\n{text}")),
            (Err(error), _) | (Ok(()), error) => error,
        }
    }

    /// Whether their disk has failed or their folder was removed, for which no task is to blame.
    fn has_lost_its_files(&self) -> bool {
        // Beside the copy, since a file that comes and goes in it would count as a loss.
        let error = self.copy.folder.path().parent().and_then(|it| tempfile::tempfile_in(it).err());
        let is_broken = error.is_some_and(|error| {
            matches!(error.raw_os_error(), Some(libc::EIO | libc::EROFS | libc::ESTALE))
        });
        is_broken
            || self.copy.placeholders.has_loss()
            || self.copy.folder.path().try_exists().is_ok_and(|exists| !exists)
    }

    /// Whether it failed to start because of the command that came with it. Any other reason, such
    /// as a shortage of processes, is this worker's. So is the Python that runs a program.
    fn is_to_blame_for(&self, cause: &io::Error) -> bool {
        use libc::{E2BIG, EACCES, EISDIR, ELIBBAD, ELOOP, ENAMETOOLONG, ENOENT, ENOEXEC, ENOTDIR};
        match cause.raw_os_error() {
            _ if self.launch.is_own => false,
            Some(EACCES) => !self.copy.folder.is_mounted_noexec(),
            Some(E2BIG | EISDIR | ELIBBAD | ELOOP | ENAMETOOLONG | ENOENT | ENOEXEC | ENOTDIR) => {
                true
            }
            _ => cause.kind() == io::ErrorKind::InvalidInput,
        }
    }
}

#[test]
fn a_shortage_is_no_fault_of_a_program() {
    let host = Host::start(None, &WorkerOptions::new(allback::ClientOptions::new([""]))).unwrap();
    let program = Program::new(Start::Command(vec!["./prover".into()]));
    let program = host.unpack(program, Scratch::new_in(&host.folder).unwrap(), None).unwrap();
    let is_blamed = |number| program.is_to_blame_for(&io::Error::from_raw_os_error(number));
    assert_eq!([libc::EAGAIN, libc::ENOMEM, libc::EMFILE].map(is_blamed), [false; 3]);
    assert_eq!([libc::ENOEXEC, libc::ENOENT].map(is_blamed), [true; 2]);
}
