//! A **warm parent**: a Python that has imported only this project's package, and forks the processes of shipped jobs.
//!
//! It never runs the user's code, so its children share no generator, connection or thread, and no job sees what
//! another has left. `allback/_parent.py` is the other side. See journal/warm-parent.md.

use std::ffi::OsString;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use allback::Context;
use parking_lot::Mutex;

use super::wire::GREETING;
use crate::Error;
use crate::process::{Launch, Process};

/// So many parents are kept that have no child. Each has about 10 MB.
const MOST_CHILDLESS: usize = 2;
const POLL: Duration = Duration::from_millis(100);

/// What is fixed once an interpreter has started. Jobs that agree in it share a parent.
#[derive(Clone, PartialEq)]
pub(crate) struct Settings {
    /// What a client has sent, such as the secret behind its hashes. Only Python reads it.
    pub launch: String,
    pub slots: u32,
    pub cores_per_slot: u32,
}

/// A worker's parents, the latest used last.
#[derive(Default)]
pub(crate) struct Parents(Mutex<Vec<(Arc<Parent>, Instant)>>);

/// Its children end with it, so each of those keeps it.
pub(crate) struct Parent {
    settings: Settings,
    pid: u32,
    talk: Mutex<Talk>,
    /// Keeps the thread that has started it, with which it would end.
    _thread: mpsc::Sender<()>,
}

struct Talk {
    process: Process,
    has_greeted: bool,
}

impl Parents {
    /// One with these settings. It may have yet to finish its start.
    pub fn get(&self, settings: Settings) -> Result<Arc<Parent>, Error> {
        let mut all = self.0.lock();
        let fits = |it: &Parent| it.settings == settings && !has_exited(it.pid);
        let parent = match all.iter().position(|it| fits(&it.0)) {
            Some(at) => all.remove(at).0,
            None => Arc::new(Parent::start(settings)?),
        };
        all.push((parent.clone(), Instant::now()));
        Ok(parent)
    }

    /// Ends those without a child, but for the latest few that were used within this `time`.
    pub fn tidy(&self, time: Duration) {
        let is_childless = |parent: &Arc<Parent>| Arc::strong_count(parent) == 1;
        let mut all = self.0.lock();
        let mut left = all.iter().filter(|it| is_childless(&it.0)).count();
        let ends = |(parent, used_at): &mut (Arc<Parent>, Instant)| {
            let ends = is_childless(parent) && (left > MOST_CHILDLESS || used_at.elapsed() > time);
            left = left.saturating_sub(ends.into());
            ends
        };
        let ending = Vec::from_iter(all.extract_if(.., ends));
        drop((all, ending));
    }
}

impl Parent {
    fn start(settings: Settings) -> Result<Parent, Error> {
        let launch = Launch {
            command: crate::python_module("allback._prover").collect(),
            variables: vec![("ALLBACK_PYTHON_LAUNCH", settings.launch.clone())],
            memory: None,
            cores_per_slot: settings.cores_per_slot,
            folder: Some("/".into()),
            watch: None,
            is_own: true,
        };
        let ((sender, started), (_thread, dropped)) = (mpsc::channel(), mpsc::channel());
        // If a task's thread started it, it would count as that run's, and be killed for that run's memory.
        let keep = move || {
            _ = sender.send(Process::spawn(&launch, settings.slots));
            _ = dropped.recv();
        };
        let thread = thread::Builder::new().name("python-parent".into()).spawn(keep);
        thread.map_err(|cause| Error::Start { program: "python".into(), cause })?;
        let process = started.recv().expect("the thread always answers")?;
        let (pid, talk) = (process.pid(), Mutex::new(Talk { process, has_greeted: false }));
        Ok(Parent { settings, pid, talk, _thread })
    }

    /// Has it fork a process with these standard streams, which imports `modules` in `folder`. Gives its id.
    pub fn fork(
        &self,
        folder: &Path,
        temporary: Option<&Path>,
        modules: &[OsString],
        streams: [OwnedFd; 3],
        cx: &Context,
    ) -> Result<u32, Error> {
        let mut talk = loop {
            match self.talk.try_lock_for(POLL) {
                Some(talk) => break talk,
                None if cx.is_cancelled() => return Err(allback::Error::Cancelled.into()),
                None => {}
            }
        };
        if !talk.has_greeted {
            let line =
                talk.process.hear_any(&|| cx.is_cancelled()).map_err(Error::before_greeting)?;
            if line != GREETING.as_bytes() {
                _ = talk.process.kill();
                return Err(Error::other_greeting(&line));
            }
            talk.has_greeted = true;
        }
        let words = [folder.as_os_str()].into_iter().chain(modules.iter().map(|it| &**it));
        let words = Vec::from_iter(words.map(|it| it.as_encoded_bytes()));
        let temporary = temporary.map(|it| it.as_os_str().as_encoded_bytes());
        let answer =
            talk.ask(serde_json::json!({ "fork": words, "temporary": temporary }), &streams)?;
        u32::try_from(answer).map_err(|_| Error::Start {
            program: "python".into(),
            cause: std::io::Error::from_raw_os_error(-answer),
        })
    }

    /// Whether this child has. Until it is [ended](Parent::end), no other process gets its id while the parent lives.
    pub fn has_exited(&self, child: u32) -> bool {
        has_exited(child) || has_exited(self.pid)
    }

    /// Kills a child and its group, and says how the child has ended.
    pub fn end(&self, child: u32) -> ExitStatus {
        let mut pause = Duration::from_micros(500);
        loop {
            // It does not wait for the child, since other tasks need it meanwhile.
            let answer = self.talk.lock().ask(serde_json::json!({ "end": child }), &[]);
            match answer {
                Ok(..0) => thread::sleep(pause),
                Ok(status) => return ExitStatus::from_raw(status),
                Err(_) => return ExitStatus::from_raw(libc::SIGKILL),
            }
            pause = POLL.min(2 * pause);
        }
    }
}

impl Talk {
    /// No task is to blame for an error.
    fn ask(&mut self, request: serde_json::Value, files: &[OwnedFd]) -> Result<i32, Error> {
        let files = Vec::from_iter(files.iter().map(AsFd::as_fd));
        let mut ask = || -> Result<i32, Box<dyn std::error::Error + Send + Sync>> {
            self.process.send_files(&files)?;
            self.process.say(&[request.to_string().as_bytes()], &|| false)?;
            Ok(serde_json::from_slice(&self.process.hear_any(&|| false)?)?)
        };
        ask().map_err(|cause| {
            _ = self.process.kill();
            Error::Start { program: "python".into(), cause: std::io::Error::other(cause) }
        })
    }
}

/// Only a process's own parent can ask the kernel that. A worker that is out of descriptors takes it to live.
fn has_exited(pid: u32) -> bool {
    match fs::read(format!("/proc/{pid}/stat")) {
        // Its state follows its name, which may have any bytes.
        Ok(stat) => {
            stat.rsplit(|&byte| byte == b')').next().is_some_and(|it| it.starts_with(b" Z"))
        }
        Err(error) => matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)),
    }
}
