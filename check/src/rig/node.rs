//! One process of a cluster, in its network namespace.

use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use super::disk::Disk;
use super::network;
use crate::record::{self, Entry, SECOND, Time};

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Role {
    Replica,
    Worker,
    Client,
    /// The watcher or the census, which no fault hits.
    Witness,
    /// A replica that has left, or whose bank was retired or written off.
    Removed,
    /// A replica that has yet to be started, at an address that nobody knows.
    Unborn,
}

pub struct Node {
    pub name: String,
    pub role: Role,
    pub bank: u16,
    pub disk: Option<Disk>,
    pub may_exit: Excuse,
    /// How it has ended by itself since its last start. A signal counts as in a shell.
    pub exit_code: Option<i32>,
    pub command: Command,
    log: PathBuf,
    /// The file in shared memory that lets a replica keep its vote, once it has been seen.
    token: Option<PathBuf>,
    state: State,
}

/// For what the documents allow a node to stop just now.
#[derive(Clone, Copy)]
pub enum Excuse {
    None,
    /// An error which says that a file in its own folder is damaged.
    Damage,
    AnyError,
    /// It was asked to go, and stays down. The judge is told how it ended.
    Asked,
}

impl Excuse {
    fn covers(self, code: Option<i32>, last_words: &str, dir: Option<PathBuf>) -> bool {
        // A clear error has an exit code of its own. A panic or a signal is never excused.
        let names_a_file = |dir: PathBuf| last_words.contains(&format!("{}/", dir.display()));
        match (self, code) {
            (Excuse::None, _) | (_, None | Some(101)) | (Excuse::Damage, Some(0)) => false,
            (Excuse::Damage, _) => last_words.contains("damaged") && dir.is_some_and(names_a_file),
            (Excuse::AnyError | Excuse::Asked, _) => true,
        }
    }
}

enum State {
    Stopped,
    Running(Child),
    /// It ended by itself at this time, and will be started again as a service would be.
    Exited(Time),
}

impl Node {
    /// A node in namespace `i`, yet to be given its program and arguments.
    pub fn new(i: usize, name: String, role: Role, bank: u16) -> Result<Node> {
        let has_disk = matches!(role, Role::Replica | Role::Unborn | Role::Worker);
        let disk = has_disk.then(|| Disk::create(&name)).transpose()?;
        let log = PathBuf::from(format!("logs/{name}.log"));
        let mut command = Command::new("nsenter");
        command.arg(format!("--net={}", network::namespace(i)));
        Ok(Node {
            name,
            role,
            bank,
            disk,
            may_exit: Excuse::None,
            exit_code: None,
            command,
            log,
            token: None,
            state: State::Stopped,
        })
    }

    pub fn disk(&self) -> Result<&Disk> {
        self.disk.as_ref().with_context(|| format!("{} has no disk", self.name))
    }

    pub fn pid(&self) -> Option<u32> {
        match &self.state {
            State::Running(child) => Some(child.id()),
            _ => None,
        }
    }

    /// How much memory of its own it has, in MiB.
    pub fn memory_mb(&self) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid()?)).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? >> 10)
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.state, State::Stopped)
    }

    pub fn start(&mut self) -> Result<()> {
        if self.pid().is_none() {
            let log = File::options().create(true).append(true).open(&self.log)?;
            let command = self.command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            self.state = State::Running(command.spawn()?);
            self.exit_code = None;
        }
        Ok(())
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        if let State::Running(child) = &self.state {
            kill_process(Pid::from_child(child), signal)?;
        }
        if signal == Signal::CONT { Ok(()) } else { record::strike() }
    }

    /// Kills it, and leaves it stopped.
    pub fn kill(&mut self) -> Result<()> {
        if let State::Running(mut child) = std::mem::replace(&mut self.state, State::Stopped) {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Notes where its restart token is, which shows only while it runs.
    pub fn find_token(&mut self) {
        let open = self.pid().and_then(|pid| fs::read_dir(format!("/proc/{pid}/fd")).ok());
        let mut open =
            open.into_iter().flatten().filter_map(|fd| fs::read_link(fd.ok()?.path()).ok());
        let token = open.find(|path| path.to_string_lossy().starts_with("/dev/shm/allback-marks-"));
        self.token = token.or(self.token.take());
    }

    /// Takes away what its machine's memory held for it, as a loss of power does.
    pub fn clear_memory(&self) {
        self.token.iter().for_each(|token| _ = fs::remove_file(token));
    }

    /// Records an exit that nobody asked for, and restarts the process half a second later.
    pub fn supervise(&mut self) -> Result<()> {
        match &mut self.state {
            State::Running(child) => {
                let Some(status) = child.try_wait()? else { return Ok(()) };
                let log = String::from_utf8_lossy(&fs::read(&self.log)?).into_owned();
                let how = format!("{status}: {}", log.lines().last().unwrap_or_default());
                let dir = self.disk.as_ref().map(Disk::dir);
                let excused = self.may_exit.covers(status.code(), &how, dir);
                record::write(Entry::Exited { node: self.name.clone(), how, excused });
                self.exit_code = status.code().or(status.signal().map(|signal| 128 + signal));
                self.state = match self.may_exit {
                    Excuse::Asked => State::Stopped,
                    _ => State::Exited(record::now()),
                };
            }
            State::Exited(at) if record::now() > *at + SECOND / 2 => self.start()?,
            _ => {}
        }
        Ok(())
    }

    /// Sets how far its wall clock is off. This works only under libfaketime.
    pub fn set_clock(&self, offset_seconds: i64) -> Result<()> {
        fs::write("/run/clock", format!("{offset_seconds:+}\n"))?;
        Ok(fs::rename("/run/clock", self.clock_file())?)
    }

    pub fn clock_file(&self) -> String {
        format!("/run/{}.clock", self.name)
    }
}

#[test]
fn damage_excuses_only_an_error_that_names_a_damaged_file_of_that_node() {
    let covers = |code, words| Excuse::Damage.covers(code, words, Some("/run/a".into()));
    let right = "/run/a/volumes/7 is damaged";
    assert!(covers(Some(1), right));
    assert!([None, Some(0), Some(101)].iter().all(|&code| !covers(code, right)));
    let wrong = ["the bank has halted", "/run/b/volumes/7 is damaged", "cannot write /run/a/log"];
    assert!(wrong.iter().all(|words| !covers(Some(1), words)));
}
