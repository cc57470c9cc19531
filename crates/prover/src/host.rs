//! Runs the programs that come with jobs, on a worker whose operator allows that.
//!
//! A program is unpacked when its first task comes. The files and the provers go when its job has ended, or else
//! once they have not been used for a while.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};
use std::{io, thread};

use allback::{Context, DynamicTask, NewProgram, TableId, TableRef, WorkerId, WorkerOptions};
use parking_lot::Mutex;

use crate::copy::{self, Copy, Name};
use crate::ending::Ending;
use crate::mending::{self, Lineage, Mended};
use crate::process::{Launch, Process};
use crate::program::{self, Program, Start};
use crate::python::parent::{Parents, Settings};
use crate::python::starts::Starts;
use crate::scratch::Scratch;
use crate::turns::Turns;
use crate::watch::{self, Witness};
use crate::watcher::Watcher;
use crate::wire::WIRES;
use crate::{Error, run, saved};

/// An idle prover may keep tables, and those must be freed within 30 s of their job's end.
const UNUSED_FOR: Duration = Duration::from_secs(15);
const TIDY_EVERY: Duration = Duration::from_secs(2);
/// The next job may need a device or a port that an ended job's process has, and on another worker of this machine.
const LOOK_FOR_ENDS_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Host {
    /// It is started for the first program.
    watcher: Mutex<Option<Arc<Watcher>>>,
    /// All folders in which a killed worker may have left something.
    places: Mutex<BTreeSet<PathBuf>>,
    memory: Option<u64>,
    cores_per_slot: u32,
    /// By identity as well, since a fence voids the references that a prover keeps.
    programs: Mutex<HashMap<(WorkerId, TableId), Arc<InUse>>>,
    /// Provers between two tasks, the longest idle first.
    idle: Mutex<Vec<Idle>>,
    most_idle: usize,
    parents: Parents,
    most_starting: u32,
    pub mended: Mended,
    tidier: OnceLock<Thread>,
}

/// What a worker knows of a program. It outlasts a copy that is damaged.
#[derive(Default)]
struct InUse {
    /// The lock is held while the program is unpacked, so that its other tasks wait for that.
    unpacked: Mutex<Option<Arc<Unpacked>>>,
    turns: Turns,
    ending: Arc<Ending>,
}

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
    /// What its copy puts before each of the client's paths, if it is Python and has those whole.
    prefix: Option<Arc<[u8]>>,
    /// For Python that was named by its file or folder: where that folder is in the copy.
    named_folder: Option<Arc<[u8]>>,
    set_up: SetUp,
    has_clients_keys: bool,
    has_whole_paths: bool,
    starts: Starts,
    used_at: Mutex<Instant>,
    ending: Arc<Ending>,
    /// The name of the one that it runs in, unless that is the top or its plan has it.
    folder: Option<PathBuf>,
    /// The folders that have travelled.
    folders: BTreeSet<PathBuf>,
    /// It comes last, since `launch` must no longer watch it as it is removed.
    copy: Copy,
}

/// What a Python program says about the arguments of its set-up.
#[derive(PartialEq)]
enum SetUp {
    HasArguments,
    HasNone,
    /// The command has shipped it, or a client with its variables. Neither can give any.
    Unsaid,
}

impl Host {
    pub fn start(memory: Option<u64>, options: &WorkerOptions) -> io::Result<Arc<Host>> {
        let cores = || thread::available_parallelism().map_or(1, usize::from);
        let slots = options.slots.or(options.cores).map_or_else(cores, |slots| slots as usize);
        let (watcher, programs, idle) = Default::default();
        // With fewer, jobs that take turns in a slot would start a process at every turn.
        let host = Arc::new(Host {
            places: Mutex::new([copy::place(), WIRES.into()].into()),
            watcher,
            memory,
            cores_per_slot: crate::cores_per_slot(options),
            programs,
            idle,
            most_idle: 2 * slots + 6,
            parents: Parents::default(),
            mended: Mended::default(),
            tidier: OnceLock::new(),
            most_starting: Starts::most_for(options),
        });
        Scratch::remove_at_exit();
        let weak = Arc::downgrade(&host);
        let tidier = thread::Builder::new().name("programs".into()).spawn(move || {
            while weak.upgrade().inspect(|host| host.tidy()).is_some() {
                let began = Instant::now();
                while let Some(left) = TIDY_EVERY.checked_sub(began.elapsed()) {
                    let has_any = weak.upgrade().is_some_and(|host| host.release_ended());
                    // The first run of a program wakes it.
                    thread::park_timeout(if has_any { LOOK_FOR_ENDS_EVERY } else { left });
                }
            }
        })?;
        host.tidier.get_or_init(|| tidier.thread().clone());
        // On a thread of its own, since tidying waits for a program that is being unpacked.
        let weak = Arc::downgrade(&host);
        thread::Builder::new().name("claims".into()).spawn(move || {
            while weak.strong_count() > 0 {
                Scratch::renew_claims();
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
        let in_use = self.in_use(&table, cx);
        let turn = in_use.turns.take(cx);
        let own = self.unpacked(&in_use, &table, cx)?;
        // These stay unpacked for as long as any descendant runs, since a table may have paths that lead into them.
        programs.extend(earlier.cloned());
        let unpack = |it| self.unpacked(&self.in_use(it, cx), it, cx);
        let copies: Vec<_> = programs.iter().map(unpack).collect::<Result<_, _>>()?;
        earlier.and(copies.last()).map_or(Ok(()), |it| own.take_over(&mut task, it))?;
        programs.push(table);
        let all = || copies.iter().chain([&own]);
        let witnesses = Vec::from_iter(all().map(|it| Witness::from_now_on(&it.copy.watch)));
        let names = all().filter_map(|it| it.name()).collect();
        let respelt = all().filter(|_| copies.first().unwrap_or(&own).has_clients_keys);
        let prefixes = respelt.filter_map(|it| it.prefix.clone()).collect();
        let first_launch = copies.first().and_then(|it| it.python.clone());
        let folders = all().map_while(|it| it.named_folder.clone()).collect();
        let programs = Lineage { tables: programs, names, prefixes, folders, first_launch };
        let result = self.run_in(&own, task, &programs, cx);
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

    fn take_idle(&self, program: &Arc<Unpacked>, slots: u32) -> Option<Process> {
        // First, so that a new process finds their memory and their devices free.
        let is_spent = |it: &mut Idle| {
            let is_left_over = !Arc::ptr_eq(&it.program, program) && it.program.ending.has_come();
            it.process.spent_at.is_some() || it.process.is_misled() || is_left_over
        };
        let spent = Vec::from_iter(self.idle.lock().extract_if(.., is_spent));
        drop(spent);
        let mut idle = self.idle.lock();
        let latest = idle.iter().rposition(|it| {
            Arc::ptr_eq(&it.program, program)
                && it.process.slots == slots
                && it.process.spent_at.is_none()
        })?;
        Some(idle.remove(latest).process)
    }

    fn in_use(&self, table: &TableRef, cx: &mut Context) -> Arc<InUse> {
        let in_use =
            self.programs.lock().entry((cx.worker(), table.account())).or_default().clone();
        in_use.ending.note_run(cx);
        in_use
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
        let bytes = NewProgram(cx).map(table)?;
        let mut unpacked = in_use.unpacked.lock();
        if let Some(program) = &*unpacked {
            return Ok(program.clone());
        }
        let (program, folder) = saved::decode(&bytes).inspect_err(|error| {
            if matches!(error, Error::Unpack { .. }) {
                cx.excuse();
            }
        })?;
        self.tidier.get().inspect(|it| it.unpark());
        let made = self.unpack(program, &folder, in_use.ending.clone());
        let made = made.map_err(|cause| Error::Unpack { folder, cause });
        Ok(unpacked.insert(Arc::new(made.inspect_err(|_| cx.excuse())?)).clone())
    }

    fn watcher(&self) -> io::Result<Arc<Watcher>> {
        let mut watcher = self.watcher.lock();
        let started = watcher.clone().map_or_else(Watcher::start, |it| Ok(it.successor()));
        Ok(watcher.insert(started.map_err(watch::explain_limits)?).clone())
    }

    fn unpack(&self, program: Program, path: &Path, ending: Arc<Ending>) -> io::Result<Unpacked> {
        self.places.lock().extend(path.parent().map(PathBuf::from));
        let copy = Copy::of(&program, path, self.watcher()?)?;
        let folders = program.folders().into_iter().filter(|it| program.has(it));
        let folders = folders.map(PathBuf::from).collect();
        let mut command: Vec<OsString> = Vec::new();
        let is_own = program.is_python();
        let python = is_own.then(|| program.launch());
        let is_clients = python.as_ref().is_some_and(|it| !it.is_empty());
        let real = copy.top.canonicalize()?;
        let bytes = |path: PathBuf| Arc::from(path.into_os_string().into_vec());
        let inside =
            |top: &Path| PathBuf::from_iter([top].into_iter().chain(program.folder()).flatten());
        let (folder, start) = (program.folder().map(PathBuf::from), inside(&copy.top));
        let named_folder = (is_own && !is_clients).then(|| bytes(inside(&real)));
        let prefix = (is_own && program.has_whole_paths()).then(|| bytes(real));
        let set_up = match program.files.get(Path::new(program::ARGUMENTS)) {
            Some(file) if !file.bytes.is_empty() => SetUp::HasArguments,
            None if program.folder().is_some() || is_clients => SetUp::Unsaid,
            _ => SetUp::HasNone,
        };
        let has_clients_keys = program.files.contains_key(Path::new(program::CLIENTS_KEYS));
        let starts = Starts::at_once(if is_own { self.most_starting } else { u32::MAX });
        match program.start.clone() {
            Start::Command(words) => {
                let is_shipped = words[0].contains('/');
                command.extend(words.into_iter().map(Into::into));
                if is_shipped {
                    command[0] = start.join(&command[0]).into();
                }
            }
            Start::Python(mut modules) => {
                if modules.is_empty() && !is_clients {
                    modules = program.modules_with_tasks();
                }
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
            folder: Some(if is_own { path.into() } else { start }),
            watch: Some(copy.watch.clone()),
            is_own,
        };
        let used_at = Mutex::new(Instant::now());
        Ok(Unpacked {
            launch,
            python,
            prefix,
            named_folder,
            set_up,
            has_clients_keys,
            has_whole_paths: program.has_whole_paths(),
            starts,
            used_at,
            ending,
            folder,
            folders,
            copy,
        })
    }

    /// Ends the processes of the jobs that have ended, and removes their copies. Says whether any copy is left.
    fn release_ended(&self) -> bool {
        let is_over = |it: &mut Idle| it.program.ending.has_come() && !it.process.has_last_words();
        let ending = Vec::from_iter(self.idle.lock().extract_if(.., is_over));
        drop(ending);
        let mut has_any = false;
        for in_use in Vec::from_iter(self.programs.lock().values().cloned()) {
            let mut unpacked = in_use.unpacked.try_lock();
            let is_over = |it: &mut Arc<_>| in_use.ending.has_come() && Arc::strong_count(it) == 1;
            let over = unpacked.as_mut().and_then(|it| it.take_if(is_over));
            has_any |= unpacked.is_none_or(|it| it.is_some());
            drop(over);
        }
        has_any
    }

    fn tidy(&self) {
        let is_unused = |program: &Unpacked| program.used_at.lock().elapsed() > UNUSED_FOR;
        let ends = |it: &mut Idle| {
            // One that was killed for its memory would keep its parent.
            it.process.has_exited()
                || it.process.is_due_to_end()
                || is_unused(&it.program)
                || it.process.is_misled()
                || (it.process.tidy() && it.since.elapsed() > UNUSED_FOR)
        };
        let mut idle = self.idle.lock();
        let ending: Vec<_> = idle.extract_if(.., ends).collect();
        drop((idle, ending));
        // Whoever else has one of these is about to run a task, is running one, or is an idle prover.
        let is_over = |in_use: &Arc<InUse>| {
            let is_unused =
                |program: &Arc<_>| Arc::strong_count(program) == 1 && is_unused(program);
            Arc::strong_count(in_use) == 1
                && !in_use.ending.has_come_within(UNUSED_FOR)
                && in_use.unpacked.lock().as_ref().is_none_or(is_unused)
        };
        let over: Vec<_> = self.programs.lock().extract_if(|_, it| is_over(it)).collect();
        drop(over);
        let others = Vec::from_iter(self.programs.lock().values().cloned());
        others.into_iter().for_each(|it| it.forget_if_spoilt());
        self.parents.tidy(UNUSED_FOR);
        self.mended.tidy(UNUSED_FOR);
        let places = self.places.lock().clone();
        places.iter().for_each(|it| Scratch::remove_left_over(it));
        crate::temporary::remove_left_over();
    }
}

impl InUse {
    fn forget_if_spoilt(&self) {
        let spoilt = self.unpacked.lock().take_if(|it| it.copy.watch.is_spoilt());
        // A new watch finds any change that this one has missed, and the other workers' runs go on.
        spoilt.filter(|it| it.copy.watch.has_seen_damage()).inspect(|it| it.copy.folder.discard());
    }
}

impl Unpacked {
    fn name(&self) -> Option<Name> {
        Name::at(self.copy.folder.path())
    }

    /// Fits a task to this program that the job's `earlier` one has spawned.
    fn take_over(&self, task: &mut DynamicTask, earlier: &Unpacked) -> Result<(), Error> {
        // Only a client's program has a launch, and the client's variables.
        let lacks_variables = self.python.as_deref() == Some("")
            && earlier.python.as_ref().is_some_and(|it| !it.is_empty());
        if lacks_variables
            || (self.set_up == SetUp::Unsaid && earlier.set_up == SetUp::HasArguments)
        {
            let name = task.name.rsplit_once('@').map_or(&*task.name, |it| it.0);
            return Err(Error::Misfit(name.into()));
        }
        // It is to find the mended files. But a project that was moved has other paths in this one.
        let is_outermost =
            |it: &&PathBuf| !it.parent().is_some_and(|it| earlier.folders.contains(it));
        let has_stayed = self.has_whole_paths == earlier.has_whole_paths
            && self
                .folder
                .as_ref()
                .zip(earlier.folder.as_ref())
                .is_none_or(|(new, old)| new == old)
            && earlier.folders.iter().filter(is_outermost).all(|it| self.folders.contains(it));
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
fn a_path_into_a_copy_with_its_folder_at_the_top_is_left_for_python_to_move() {
    let host = Host::start(None, &WorkerOptions::new(allback::ClientOptions::new([""]))).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let unpack = |program| {
        host.unpack(program, &copy::place().join(Name::random()), Arc::default()).unwrap()
    };
    let earlier = unpack(Program::new(Start::Python(Vec::new())));
    let path = earlier.copy.top.join("a.cnf").into_os_string().into_vec();
    let mut task = DynamicTask { arguments: path.clone(), ..DynamicTask::json("solve", "") };
    unpack(Program::at(folder.path()).unwrap()).take_over(&mut task, &earlier).unwrap();
    assert_eq!(task.arguments, path);
}

#[test]
fn a_task_whose_set_up_has_arguments_does_not_move_to_a_clients_program() {
    let host = Host::start(None, &WorkerOptions::new(allback::ClientOptions::new([""]))).unwrap();
    let [earlier, clients] = [program::ARGUMENTS, program::LAUNCH].map(|name| {
        let mut program = Program::new(Start::Python(Vec::new()));
        program.add_file(name.into(), b"1".into());
        host.unpack(program, &copy::place().join(Name::random()), Arc::default()).unwrap()
    });
    let moved = clients.take_over(&mut DynamicTask::json("solve", ""), &earlier);
    assert!(matches!(moved, Err(Error::Misfit(_))));
}

#[test]
fn a_shortage_is_no_fault_of_a_program() {
    let host = Host::start(None, &WorkerOptions::new(allback::ClientOptions::new([""]))).unwrap();
    let program = Program::new(Start::Command(vec!["./prover".into()]));
    let program =
        host.unpack(program, &copy::place().join(Name::random()), Arc::default()).unwrap();
    let is_blamed = |number| program.is_to_blame_for(&io::Error::from_raw_os_error(number));
    assert_eq!([libc::EAGAIN, libc::ENOMEM, libc::EMFILE].map(is_blamed), [false; 3]);
    assert_eq!([libc::ENOEXEC, libc::ENOENT].map(is_blamed), [true; 2]);
}
