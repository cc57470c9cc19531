//! Runs the programs that come with jobs, on a worker whose operator allows that.
//!
//! A program is unpacked when its first task comes. Nobody tells a worker that a job is done, so the
//! files and the provers go once they have not been used for a while.
//!
//! A program is known by the bytes of its table, so a later job that brings the same finds it warm. See
//! journal/warm-jobs.md.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use allback::{
    Context, DynamicTask, JobId, NewProgram, TableId, TableRef, WorkerId, WorkerOptions,
};
use parking_lot::Mutex;

use crate::batch::Member;
use crate::copy::{self, Copy, Name};
use crate::mending::{self, Lineage, Mended};
use crate::process::{Launch, Process};
use crate::program::{self, Start};
use crate::python::parent::{Parents, Settings};
use crate::python::starts::Starts;
use crate::saved::Saved;
use crate::scratch::Scratch;
use crate::turns::Turns;
use crate::watch::{self, Witness};
use crate::watcher::Watcher;
use crate::wire::WIRES;
use crate::{Error, run, saved};

/// For so long a program outlasts its last task, and so does a job's reference to a new one.
const UNUSED_FOR: Duration = Duration::from_secs(15);
/// One that a second job has brought within this time is likely to get more, and its processes wait as long.
const EXPECTED_FOR: Duration = Duration::from_secs(10 * 60);
/// But not one that is replaced sooner than this.
const WORTH_KEEPING: Duration = Duration::from_millis(500);
/// Only so many programs are waited for, since each has a copy and watches.
const MOST_EXPECTED: usize = 8;
const TIDY_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Host {
    /// It is started for the first program.
    watcher: Mutex<Option<Arc<Watcher>>>,
    /// All folders in which a killed worker may have left something.
    places: Mutex<BTreeSet<PathBuf>>,
    memory: Option<u64>,
    cores_per_slot: u32,
    /// By identity as well, since a fence voids the references that a prover keeps.
    programs: Mutex<HashMap<(WorkerId, blake3::Hash), Arc<InUse>>>,
    /// The hash of each table that has lately brought a program, and when it last did.
    hashes: Mutex<HashMap<(WorkerId, TableId), (blake3::Hash, Instant)>>,
    /// Provers between two tasks, the longest idle first.
    idle: Mutex<Vec<Idle>>,
    most_idle: usize,
    parents: Parents,
    most_starting: u32,
    pub mended: Mended,
}

/// What a worker knows of a program. It outlasts a copy that is damaged.
struct InUse {
    /// The lock is held while the program is unpacked, so that its other tasks wait for that.
    unpacked: Mutex<Option<Arc<Unpacked>>>,
    turns: Turns,
    /// The first job that has run in processes which others may get.
    first_job: OnceLock<JobId>,
    known_since: Instant,
    /// When a write or a placeholder last voided a run in its copy.
    voided_at: Mutex<Option<Instant>>,
}

struct Idle {
    process: Box<Process>,
    program: Arc<Unpacked>,
    tenant: Tenant,
    /// The identity that it has served. No later one can use it.
    worker: WorkerId,
    /// When any process of this program and tenant last ended a run.
    used_at: Instant,
}

/// Whose tasks a process runs.
#[derive(Clone, Copy, PartialEq)]
enum Tenant {
    /// Any job of the owner that its program was put for.
    Owner,
    /// One that may not share those processes.
    Job(JobId),
    /// All that refer to this table, which has a program that is put anew for each job.
    Table(TableId),
}

/// Dropping it removes the files.
struct Unpacked {
    launch: Launch,
    /// For Python: what its parent's [`Settings`] have from the program.
    python: Option<String>,
    /// What its copy puts before each of the client's paths, if a Python client has made it.
    prefix: Option<Arc<[u8]>>,
    has_clients_keys: bool,
    /// A hash of the owner whose jobs share its processes.
    shared_by: Option<u64>,
    /// Whether its processes wait for further jobs.
    is_expected: AtomicBool,
    starts: Starts,
    used_at: Mutex<Instant>,
    /// The folders that have travelled.
    folders: BTreeSet<PathBuf>,
    /// It comes last, since `launch` must no longer watch it as it is removed.
    copy: Copy,
}

impl Host {
    pub fn start(memory: Option<u64>, options: &WorkerOptions) -> io::Result<Arc<Host>> {
        let cores = || thread::available_parallelism().map_or(1, usize::from);
        let slots = options.slots.or(options.cores).map_or_else(cores, |slots| slots as usize);
        let (watcher, programs, hashes, idle) = Default::default();
        // With fewer, jobs that take turns in a slot would start a process at every turn.
        let host = Arc::new(Host {
            places: Mutex::new([copy::place(), WIRES.into()].into()),
            watcher,
            memory,
            cores_per_slot: crate::cores_per_slot(options),
            programs,
            hashes,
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
        let mut table = programs.pop().ok_or(Error::NoProgram)?;
        let is_first = cx.depth() == 0 && earlier.is_none() && mending::is_submitted(&task);
        let apart = if is_first { self.set_apart(&table, cx)? } else { None };
        let is_set_apart = apart.map(|it| table = it).is_some();
        let in_use = self.in_use(&table, cx)?;
        let turn = in_use.turns.take(cx);
        let own = self.unpacked(&in_use, &table, cx)?;
        // These stay unpacked for as long as any descendant runs, since a table may have paths that lead into them.
        programs.extend(earlier.cloned());
        if programs.is_empty() && own.is_of_another_owner(cx) {
            // So its descendants pass for mended. A worker that borrows one could not tell its owner.
            programs.push(table.clone());
        }
        // A mended job's processes may have read its earlier copies, which no other job's run would answer for. One that
        // was resumed, as its table shows, may have changed its owner.
        let tenant = match own.shared_by {
            Some(_) if programs.is_empty() && table.id() == table.account() => Tenant::Owner,
            Some(_) => Tenant::Job(cx.job()),
            None => Tenant::Table(table.account()),
        };
        let unpack = |it| self.unpacked(&*self.in_use(it, cx)?, it, cx);
        let copies: Vec<_> = programs.iter().map(unpack).collect::<Result<_, _>>()?;
        earlier.and(copies.last()).map_or(Ok(()), |it| own.take_over(&mut task, it))?;
        programs.push(table);
        let all = || copies.iter().chain([&own]);
        let witnesses = Vec::from_iter(all().map(|it| Witness::from_about_now_on(&it.copy.watch)));
        let names = all().filter_map(|it| it.name()).collect();
        let respelt = all().filter(|_| copies.first().unwrap_or(&own).has_clients_keys);
        let prefixes = respelt.filter_map(|it| it.prefix.clone()).collect();
        let first_launch = copies.first().and_then(|it| it.python.clone());
        let shares_processes = tenant == Tenant::Owner;
        if shares_processes && *in_use.first_job.get_or_init(|| cx.job()) != cx.job() {
            own.is_expected.store(true, Relaxed);
        }
        let programs = Lineage {
            tables: programs,
            names,
            prefixes,
            first_launch,
            shares_processes,
            is_set_apart,
        };
        let result = self.run_in(&own, tenant, task, &programs, cx);
        // The process has answered for its own copy. But a run that was misled may also fail in any way.
        let unasked = &witnesses[..witnesses.len() - usize::from(result.is_ok())];
        let Err(cause) = unasked.iter().try_for_each(Witness::ensure_unmisled) else {
            if result.is_err() && own.has_lost_its_disk() {
                cx.excuse();
                own.copy.folder.discard();
                in_use.unpacked.lock().take_if(|it| Arc::ptr_eq(it, &own));
            }
            return result;
        };
        *in_use.voided_at.lock() = Some(Instant::now());
        if let Error::LeftBehind(name) | Error::Damaged(name) = &cause
            && !in_use.turns.is_to_blame(turn, own.copy.folder.path(), cx)
        {
            cx.excuse();
            return Err(Error::Voided(name.clone()));
        }
        cause.excuse(cx);
        let Err(Error::Reported(text)) = result else { return Err(cause) };
        Err(Error::Reported(format!("{cause}\n{text}")))
    }

    /// For a job's first task: its program with a copy of its own, if jobs void each other's runs in the shared one.
    ///
    /// All descendants carry that table, so the job still has one path on all machines.
    fn set_apart(&self, table: &TableRef, cx: &mut Context) -> Result<Option<TableRef>, Error> {
        let is_due = match NewProgram(cx).flushed_as() {
            // What it has flushed may have paths. A resumed job would get another.
            Some(version) => version == mending::APART && table.id() == table.account(),
            // Hosts that chose differently would dispute.
            None if cx.is_rechecked() => false,
            // Each try may go to a worker that has seen nothing yet.
            None => self.in_use(table, cx)?.was_lately_voided() || cx.excused_runs() > 1,
        };
        if !is_due {
            return Ok(None);
        }
        let bytes = saved::set_apart(&cx.map_here(table)?, cx.job());
        Ok(bytes.map(|it| cx.put(it)).transpose()?)
    }

    fn run_in(
        &self,
        program: &Arc<Unpacked>,
        tenant: Tenant,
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
        let take_idle = |cx: &Context| self.take_idle(program, tenant, cx);
        let worker = cx.worker();
        let put_back = |mut process: Box<Process>, members: &[Member]| {
            *program.used_at.lock() = Instant::now();
            members.iter().for_each(|it| process.note_run(it.cx.job(), &it.task.tables));
            if process.keeps_too_long() {
                return;
            }
            let (mut idle, used_at) = (self.idle.lock(), Instant::now());
            let alike = idle.iter_mut().filter(|it| it.serves(program, tenant));
            alike.for_each(|it| it.used_at = used_at);
            idle.push(Idle { process, program: program.clone(), tenant, worker, used_at });
            let oldest = (idle.len() > self.most_idle).then(|| idle.remove(0));
            // Ending a process takes a while, which the other slots need not wait for.
            drop((idle, oldest));
        };
        let result =
            run::in_prover(&program.starts, take_idle, start, put_back, &task, Some(programs), cx);
        *program.used_at.lock() = Instant::now();
        result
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

    fn take_idle(
        &self,
        program: &Arc<Unpacked>,
        tenant: Tenant,
        cx: &Context,
    ) -> Option<Box<Process>> {
        // First, so that a new process finds their memory free.
        let is_spent = |it: &mut Idle| {
            // A run that is cancelled may itself be of an identity that has ended.
            let is_former = it.worker != cx.worker() && !cx.is_cancelled();
            is_former || it.process.spent_at.is_some() || it.process.is_misled()
        };
        let spent = Vec::from_iter(self.idle.lock().extract_if(.., is_spent));
        drop(spent);
        let mut idle = self.idle.lock();
        let latest = idle.iter().rposition(|it| {
            it.serves(program, tenant)
                && it.process.slots == cx.slots()
                && it.process.spent_at.is_none()
        })?;
        Some(idle.remove(latest).process)
    }

    fn in_use(&self, table: &TableRef, cx: &mut Context) -> Result<Arc<InUse>, Error> {
        let (key, now) = ((cx.worker(), table.account()), Instant::now());
        let known = self.hashes.lock().get(&key).map(|it| it.0);
        let hash = known.map_or_else(|| cx.map_here(table).map(|it| blake3::hash(&it)), Ok)?;
        self.hashes.lock().insert(key, (hash, now));
        let new = || {
            let (unpacked, turns, first_job, voided_at) = Default::default();
            Arc::new(InUse { unpacked, turns, first_job, known_since: now, voided_at })
        };
        Ok(self.programs.lock().entry((cx.worker(), hash)).or_insert_with(new).clone())
    }

    fn unpacked(
        &self,
        in_use: &InUse,
        table: &TableRef,
        cx: &mut Context,
    ) -> Result<Arc<Unpacked>, Error> {
        in_use.forget_if_spoilt();
        if let Some(program) = &*in_use.unpacked.lock() {
            *program.used_at.lock() = Instant::now();
            return Ok(program.clone());
        }
        // Without the lock: while this waits, its slot may go to a task that then needs that.
        let bytes = cx.map_here(table)?;
        let mut unpacked = in_use.unpacked.lock();
        if let Some(program) = &*unpacked {
            return Ok(program.clone());
        }
        let saved = saved::decode(&bytes).inspect_err(|error| {
            if matches!(error, Error::Unpack { .. }) {
                cx.excuse();
            }
        })?;
        // Programs that only wait may have taken the disk or the watches. They make way for the next try.
        let folder = saved.folder.clone();
        let made = self.unpack(saved).inspect_err(|_| self.expect_at_most(0));
        let made = made.map_err(|cause| Error::Unpack { folder, cause });
        Ok(unpacked.insert(Arc::new(made.inspect_err(|_| cx.excuse())?)).clone())
    }

    fn watcher(&self) -> io::Result<Arc<Watcher>> {
        let mut watcher = self.watcher.lock();
        let started = watcher.clone().map_or_else(Watcher::start, Ok);
        Ok(watcher.insert(started.map_err(watch::explain_limits)?).clone())
    }

    fn unpack(&self, Saved { program, folder, shared_by }: Saved) -> io::Result<Unpacked> {
        let path = folder.as_path();
        self.places.lock().extend(path.parent().map(PathBuf::from));
        let copy = Copy::of(&program, path, self.watcher()?)?;
        let folders = program.folders().into_iter().filter(|it| program.has(it));
        let folders = folders.map(PathBuf::from).collect();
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
                    command[0] = copy.top.join(&command[0]).into();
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
            // Python enters the files by itself.
            folder: Some(if is_own { path.into() } else { copy.top.clone() }),
            watch: Some(copy.watch.clone()),
            is_own,
        };
        Ok(Unpacked {
            launch,
            python,
            prefix,
            has_clients_keys,
            shared_by,
            is_expected: AtomicBool::new(false),
            starts,
            used_at: Mutex::new(Instant::now()),
            folders,
            copy,
        })
    }

    /// Of the programs that only wait for further jobs, it gives up all but those that were used last.
    fn expect_at_most(&self, most: usize) {
        let idle = self.idle.lock();
        let mut waiting = Vec::new();
        for program in idle.iter().rev().map(|it| &it.program) {
            let waits = program.is_expected.load(Relaxed) && program.is_unused_for(UNUSED_FOR);
            if waits && !waiting.iter().any(|it| Arc::ptr_eq(it, program)) {
                waiting.push(program.clone());
            }
        }
        drop(idle);
        waiting.iter().skip(most).for_each(|it| it.is_expected.store(false, Relaxed));
    }

    fn tidy(&self) {
        self.expect_at_most(MOST_EXPECTED);
        let ends = |it: &mut Idle| {
            let waits = it.tenant == Tenant::Owner
                && it.program.is_expected.load(Relaxed)
                && it.process.warmth.cost() >= WORTH_KEEPING;
            // One that was killed for its memory would keep its parent.
            it.process.has_exited()
                || it.process.is_due_to_end()
                || it.used_at.elapsed() > if waits { EXPECTED_FOR } else { UNUSED_FOR }
                || it.process.is_misled()
                || it.process.keeps_too_long()
        };
        let mut idle = self.idle.lock();
        let ending: Vec<_> = idle.extract_if(.., ends).collect();
        drop((idle, ending));
        // Whoever else has one of these is about to run a task, is running one, or is an idle prover.
        let is_unused =
            |it: &mut Arc<Unpacked>| Arc::strong_count(it) == 1 && it.is_unused_for(UNUSED_FOR);
        let mut over = Vec::new();
        self.programs.lock().retain(|_, in_use| {
            let was_voided = in_use.was_lately_voided();
            let Some(InUse { unpacked, turns, first_job, known_since, .. }) = Arc::get_mut(in_use)
            else {
                return true;
            };
            over.extend(unpacked.get_mut().take_if(is_unused).map(|it| (it, take(turns))));
            unpacked.get_mut().is_some()
                || (first_job.get().is_some()
                    && (was_voided || known_since.elapsed() < EXPECTED_FOR))
        });
        drop(over);
        self.hashes.lock().retain(|_, (_, used_at)| used_at.elapsed() <= UNUSED_FOR);
        let others = Vec::from_iter(self.programs.lock().values().cloned());
        others.into_iter().for_each(|it| it.forget_if_spoilt());
        self.parents.tidy(UNUSED_FOR);
        self.mended.tidy(UNUSED_FOR);
        let places = self.places.lock().clone();
        places.iter().for_each(|it| Scratch::remove_left_over(it));
        crate::temporary::remove_left_over();
    }
}

impl Idle {
    fn serves(&self, program: &Arc<Unpacked>, tenant: Tenant) -> bool {
        Arc::ptr_eq(&self.program, program) && self.tenant == tenant
    }
}

impl InUse {
    fn was_lately_voided(&self) -> bool {
        self.voided_at.lock().is_some_and(|it| it.elapsed() < EXPECTED_FOR)
    }

    fn forget_if_spoilt(&self) {
        let spoilt = self.unpacked.lock().take_if(|it| it.copy.watch.is_spoilt());
        spoilt.inspect(|it| it.copy.folder.discard());
    }
}

impl Unpacked {
    /// Whether this is the first task of a job that has another owner than the program was put for.
    ///
    /// That task is never lent, and a bank tells a worker whose a job is before it sends any.
    fn is_of_another_owner(&self, cx: &Context) -> bool {
        cx.depth() == 0 && self.shared_by.is_some_and(|it| it != cx.owner_key())
    }

    fn is_unused_for(&self, time: Duration) -> bool {
        self.used_at.lock().elapsed() > time
    }

    fn name(&self) -> Option<Name> {
        Name::at(self.copy.folder.path())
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

    /// Whether its disk has failed, for which no task is to blame.
    fn has_lost_its_disk(&self) -> bool {
        let error = tempfile::tempfile_in(self.copy.folder.path()).err();
        error.is_some_and(|error| {
            matches!(error.raw_os_error(), Some(libc::EIO | libc::EROFS | libc::ESTALE))
        })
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
    let program = crate::Program::new(Start::Command(vec!["./prover".into()]));
    let folder = copy::place().join(Name::random());
    let program = host.unpack(Saved { program, folder, shared_by: None }).unwrap();
    let is_blamed = |number| program.is_to_blame_for(&io::Error::from_raw_os_error(number));
    assert_eq!([libc::EAGAIN, libc::ENOMEM, libc::EMFILE].map(is_blamed), [false; 3]);
    assert_eq!([libc::ENOEXEC, libc::ENOENT].map(is_blamed), [true; 2]);
}
