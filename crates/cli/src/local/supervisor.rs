//! Keeps processes running, and leaves none behind.
//!
//! Replicas live in one [`Group`] and all others in another, since a task may kill the group that it is in.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::Metadata;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;

use super::group::Group;
use super::os::{self, Pid};
use super::shield::Shield;
use crate::exit::Exit;

/// Owns the processes: dropping it kills them, waits until they are gone, and removes their programs.
pub struct Supervisor {
    processes: Processes,
    thread: Option<JoinHandle<()>>,
}

/// A view of a supervisor's processes, numbered in the order in which they were added.
#[derive(Clone)]
pub struct Processes(Arc<Mutex<State>>);

/// How to start one process.
pub struct Program {
    pub name: String,
    pub command: Vec<OsString>,
    /// Variables to set, or with `None` to unset.
    pub env: Vec<(&'static str, Option<OsString>)>,
    /// Where its output is appended. Without it, the output is this process's.
    pub log: Option<PathBuf>,
    /// Its data folder, if it is a replica. From a user's program, the exit code of a stop means nothing.
    pub replica: Option<PathBuf>,
    /// By how much its nice value is to be above this process's.
    pub niceness: i32,
    /// What hides the cluster's secrets from it.
    pub shield: Option<Shield>,
}

impl Supervisor {
    pub fn new() -> Result<Supervisor> {
        let state = State { groups: vec![Group::new()?], ..State::default() };
        let processes = Processes(Arc::new(Mutex::new(state)));
        let watched = processes.clone();
        let thread = thread::spawn(move || {
            while watched.0.lock().tend() {
                thread::sleep(Duration::from_millis(10));
            }
        });
        Ok(Supervisor { processes, thread: Some(thread) })
    }

    pub fn processes(&self) -> &Processes {
        &self.processes
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.processes.0.lock().restarting = Restarting::Stopped;
        self.thread.take().map(JoinHandle::join);
        self.processes.0.lock().groups.iter().for_each(|group| os::kill_group(group.id));
        allback_prover::remove_unused_copies();
    }
}

impl Processes {
    /// Starts a process, and from now on restarts it whenever it ends, unless it was removed or drained.
    pub fn add(&self, program: Program) -> Result<()> {
        let mut state = self.0.lock();
        if state.restarting != Restarting::Always {
            bail!("the processes are being stopped");
        }
        if program.replica.is_some() && state.groups.len() == 1 {
            state.groups.push(Group::new()?);
        }
        let (cpu, started) = (Duration::ZERO, Instant::now());
        state.all.push(Process {
            program,
            pid: None,
            started,
            failures: 0,
            lives: Vec::new(),
            cpu,
            folder: None,
        });
        let number = state.all.len() - 1;
        state.start(number)
    }

    /// Each one's process id. One that waits for its restart has none.
    pub fn pids(&self) -> Vec<Option<Pid>> {
        self.0.lock().all.iter().map(|process| process.pid).collect()
    }

    /// Changes whenever [`pids`](Self::pids) does.
    pub fn version(&self) -> u64 {
        self.0.lock().version
    }

    /// Whether `allback stop` has ended any of them.
    pub fn has_stopped(&self) -> bool {
        self.0.lock().has_stopped
    }

    /// Whether `pid` is one of them, or was started by one.
    pub fn includes(&self, pid: Pid) -> bool {
        self.0.lock().groups.iter().any(|group| os::group_of(pid) == Some(group.id))
    }

    /// The CPU time that each has used, over all of its restarts.
    pub fn cpu(&self) -> Vec<Duration> {
        let state = self.0.lock();
        state.all.iter().map(|p| p.cpu + p.pid.and_then(os::cpu).unwrap_or_default()).collect()
    }

    /// Kills one with SIGKILL, if it is running.
    pub fn kill(&self, number: usize) -> Option<Pid> {
        // The lock keeps the process from being reaped, so its id cannot be another's by now.
        self.0.lock().all[number].pid.inspect(|&pid| os::signal(pid, libc::SIGKILL))
    }

    /// Asks every process to stop.
    pub fn give_notice(&self) {
        let mut state = self.0.lock();
        state.restarting = Restarting::Never;
        // One that has died and waits for its restart hands nothing over.
        let dead = state.due.iter().map(|&(_, number)| state.all[number].program.name.clone());
        state.failed_to_drain = dead.collect();
        state.running.keys().for_each(|&pid| os::signal(pid, libc::SIGTERM));
    }

    /// Asks every process to stop, and waits until all have. Fails if any of them did.
    pub fn drain(&self) -> Result<()> {
        self.give_notice();
        while !self.0.lock().running.is_empty() {
            thread::sleep(Duration::from_millis(10));
        }
        match &self.0.lock().failed_to_drain[..] {
            [] => Ok(()),
            names => {
                bail!("{} did not leave in good order: keep any data folders", names.join(", "))
            }
        }
    }

    /// Whether all have said that they must not be started again.
    pub fn are_all_removed(&self) -> bool {
        let state = self.0.lock();
        state.running.is_empty() && state.due.is_empty()
    }

    /// Fails if one of them keeps ending by itself within `start` of being started.
    pub fn check(&self, start: Duration) -> Result<()> {
        let is_hopeless = |process: &&Process| {
            process.lives.len() == HOPELESS && process.lives.iter().all(|&life| life <= start)
        };
        match self.0.lock().all.iter().find(is_hopeless) {
            Some(Process { program, .. }) => {
                bail!("{} fails to start{}", program.name, program.last_words())
            }
            None => Ok(()),
        }
    }
}

/// Failures in a row. A few are forgiven, since a killed cluster takes a moment to let go of its
/// folders and ports.
const HOPELESS: usize = 5;

#[derive(Default)]
struct State {
    /// The second is the replicas', if there are any.
    groups: Vec<Group>,
    all: Vec<Process>,
    running: HashMap<Pid, usize>,
    due: Vec<(Instant, usize)>,
    restarting: Restarting,
    version: u64,
    has_stopped: bool,
    failed_to_drain: Vec<String>,
}

#[derive(Default, PartialEq)]
enum Restarting {
    #[default]
    Always,
    Never,
    Stopped,
}

struct Process {
    program: Program,
    pid: Option<Pid>,
    started: Instant,
    /// How many times in a row it has ended by itself soon after its start.
    failures: u32,
    /// How long it lasted, the last few times in a row that it ended by itself.
    lives: Vec<Duration>,
    /// Of its earlier lives.
    cpu: Duration,
    /// A replica's folder, as it was at the last start.
    folder: Option<File>,
}

impl State {
    /// Reaps and restarts. Returns whether to carry on.
    fn tend(&mut self) -> bool {
        while let Some((pid, status, cpu)) = self.groups.iter_mut().find_map(Group::reap) {
            if let Some(number) = self.running.remove(&pid) {
                self.all[number].cpu += cpu;
                self.ended(number, status);
            }
        }
        if self.restarting == Restarting::Always {
            self.groups.iter_mut().for_each(Group::keep_guarded);
            let now = Instant::now();
            for (_, number) in self.due.extract_if(.., |(at, _)| *at <= now).collect::<Vec<_>>() {
                // A task that kills its own process group kills the guard too, which may be the last to end.
                let guarded = self.group_of(number).replace_guard();
                if let Err(error) = guarded.and_then(|()| self.start(number)) {
                    tracing::warn!("{error:#}");
                    self.due.push((now + Duration::from_secs(1), number));
                }
            }
        }
        self.restarting != Restarting::Stopped
    }

    fn group_of(&mut self, number: usize) -> &mut Group {
        &mut self.groups[usize::from(self.all[number].program.replica.is_some())]
    }

    fn ended(&mut self, number: usize, status: ExitStatus) {
        let process = &mut self.all[number];
        process.pid = None;
        self.version += 1;
        let is_stopped =
            status.code() == Some(Exit::Stopped as i32) && process.program.replica.is_some();
        self.has_stopped |= is_stopped;
        if is_stopped || status.code() == Some(Exit::Removed as i32) {
            return;
        }
        // A local cluster keeps its replicas' folders.
        let has_failed = !status.success()
            && (status.code() != Some(Exit::FolderNeeded as i32)
                || process.program.replica.is_none());
        if self.restarting == Restarting::Never && has_failed {
            self.failed_to_drain.push(process.program.name.clone());
        }
        let killed = matches!(status.signal(), Some(libc::SIGKILL | libc::SIGTERM));
        process.lives.insert(0, process.started.elapsed());
        process.lives.truncate(if killed { 0 } else { HOPELESS });
        if killed || process.started.elapsed() > Duration::from_secs(2) {
            process.failures = 0;
        } else {
            process.failures += 1;
        }
        if !killed && has_failed && process.failures <= 1 {
            let program = &process.program;
            tracing::warn!("{} ended with {status}{}", program.name, program.last_words());
        }
        let pause = Duration::from_millis(50 * ((1 << process.failures.min(6)) - 1));
        self.due.push((Instant::now() + pause, number));
    }

    /// A shield covers only the folders that were there when its process started. So if a replica's has been
    /// deleted or moved, those processes are killed before the new one has any secret, and start again with it covered.
    fn hide_folder(&mut self, number: usize) -> Result<()> {
        let process = &mut self.all[number];
        let Some(path) = &process.program.replica else { return Ok(()) };
        let inode = |about: std::io::Result<Metadata>| about.ok().map(|it| (it.dev(), it.ino()));
        let is_there = |it: &File| inode(it.metadata()) == inode(path.metadata());
        if !process.folder.as_ref().is_some_and(is_there) {
            let new = allback_net::make_private(path).and_then(|()| File::open(path));
            process.folder = Some(new.with_context(|| format!("cannot use {}", path.display()))?);
            let shielded = self.all.iter().filter(|it| it.program.shield.is_some());
            shielded.filter_map(|it| it.pid).for_each(|pid| os::signal(pid, libc::SIGKILL));
        }
        Ok(())
    }

    fn start(&mut self, number: usize) -> Result<()> {
        self.hide_folder(number)?;
        let group = self.group_of(number).id;
        let process = &mut self.all[number];
        let program = &process.program;
        let pid = program
            .spawn(group)
            .with_context(|| format!("cannot start {}", program.command[0].display()))?;
        (process.pid, process.started) = (Some(pid), Instant::now());
        self.running.insert(pid, number);
        self.version += 1;
        Ok(())
    }
}

impl Program {
    fn spawn(&self, group: Pid) -> std::io::Result<Pid> {
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).stdin(Stdio::null()).process_group(group as i32);
        command.env("ALLBACK_DRAINED_EXIT_CODE", (Exit::Removed as u8).to_string());
        for (name, value) in &self.env {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        if let Some(log) = &self.log {
            // Its folder may have been deleted to make room.
            _ = log.parent().map(fs::create_dir);
            let log = File::options().create(true).append(true).open(log)?;
            command.stdout(log.try_clone()?).stderr(log);
        }
        if self.niceness > 0 {
            os::be_nicer(&mut command, self.niceness);
        }
        self.shield.iter().try_for_each(|shield| shield.apply(&mut command))?;
        Ok(command.spawn()?.id())
    }

    fn last_words(&self) -> String {
        self.log.as_deref().map(last_lines).unwrap_or_default()
    }
}

/// The end of a log, to follow a message about its process.
pub fn last_lines(log: &Path) -> String {
    let log = fs::read(log).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<_> = log.lines().rev().take(4).collect();
    lines.iter().rev().map(|line| format!("\n  | {line}")).collect()
}
