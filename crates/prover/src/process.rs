//! A prover's process, and the line to it.
//!
//! Its lines do not say which task they are for. But it flushes before it reads, so once it has read the first
//! byte of its next task, all that it has to say of the last one is here. That byte is always the same, and is
//! sent as soon as a task ends. Whatever comes before the rest has been sent is late, and counts for no task.
//!
//! That shows nothing if a thread or a filter reads ahead for it. So it gets another task only if it is seen to be
//! at [`rest`], or if it says `begin` before it speaks of each task. Neither helps if it has left [`Orphans`].

use std::collections::VecDeque;
use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::Once;
use std::thread;
use std::time::{Duration, Instant};

use allback::{Context, Lent, MAX_PAYLOAD_BYTES, Mapped, TableRef, TableWriter};
use rustix::event::epoll;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv, send};

use crate::files::{Channel, Line, locked_files, open_files};
use crate::leash::{Groups, Leash};
use crate::message::{self, Message, Problem, Types};
use crate::orphans::{Orphan, Orphans};
use crate::rest::{self, State};
use crate::stderr::Stderr;
use crate::{Error, family, memory};

/// How often a task that waits on its prover looks whether it is still wanted.
const POLL: Duration = Duration::from_millis(100);
/// How often a task whose prover is silent looks whether all of its pipeline is still there.
const SILENCE: Duration = Duration::from_millis(500);
/// How long a prover that has closed its output may take to exit and to finish its last words.
const DYING: Duration = Duration::from_millis(500);
/// How long a program's file may be busy.
const BUSY: Duration = Duration::from_secs(5);
/// How long a task that has ended waits for its prover to read again. It may be tidying up.
const TIDYING: Duration = Duration::from_secs(1);
/// A prover that is busy between two tasks is looked at again after no less than this.
const GLANCE: Duration = Duration::from_micros(100);
/// How every task's line starts, in its two parts.
const TASK: (&[u8], &[u8]) = (b"t", b"ask ");
const PIECE_BYTES: u64 = 256 << 10;
/// A prover that has yet to take more answers than this is not heard until it does.
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// If it has more to say then, and takes none for so long, each side is taken to wait for the other.
const DEADLOCK: Duration = Duration::from_secs(10);
/// Any result within its limit fits. JSON takes up to 23 bytes for a float that is stored in three.
const MAX_LINE_BYTES: usize = 8 * MAX_PAYLOAD_BYTES;
/// What so many of a prover's predecessors have left behind lives on. Some provers leave a process after each task.
const MOST_PREDECESSORS: usize = 4;

/// How to start a prover.
pub(crate) struct Launch {
    pub command: Vec<OsString>,
    /// The most that it may have.
    pub memory: Option<u64>,
    /// Where its files are, if it came with its job.
    pub folder: Option<PathBuf>,
    /// Whether it is this project's own, for which nothing reads ahead. Its arguments may be any
    /// bytes, and are escaped only on the line, so that their limit is that of an installed task.
    pub is_own: bool,
}

/// Dropping it kills the prover, and whatever that has started.
pub(crate) struct Process {
    child: Child,
    /// Its standard input. A socket has timeouts, and tells whether a prover that ended
    /// had read everything; pipes do neither.
    input: UnixStream,
    /// It is another socket, or it would cease to block when the prover has its input do so.
    output: BufReader<UnixStream>,
    _leash: Leash,
    groups: Groups,
    orphans: Orphans,
    /// What it has been told, and the socket has had no room for.
    unsent: VecDeque<u8>,
    /// Has an event whenever the prover has read or written something.
    stirrings: OwnedFd,
    /// Whether it has been sent the first byte of its next task.
    is_prompted: bool,
    pub is_own: bool,
    /// Whether it has said `begin`, and so will for each task.
    pub says_begin: bool,
    /// Whether it has had a task, and has not been seen at rest since.
    may_speak: bool,
    line: Line,
    pub stderr: Stderr,
    pub types: Types,
    /// The tables that it keeps for its next task.
    pub kept: Vec<TableRef>,
    /// The copies on disk that it was given, and may still have mapped.
    pub lent: Vec<Lent>,
    /// Where its relative paths start.
    pub folder: PathBuf,
    /// Whether it has said anything since it was given its task.
    has_spoken: bool,
    /// Whether its pipeline had lost a stage before that. A filter in front then takes the task all the same.
    was_broken: bool,
    /// The orphan with its line for which it was retired. That lives on, but can no longer write there.
    orphan: Option<u32>,
    /// The retired provers whose place it has taken. Their orphans end with it, as its own do.
    pub predecessors: Vec<Process>,
    is_reaped: bool,
    looked_at: Instant,
    /// The most memory that it may have.
    memory: Option<u64>,
}

/// Says whether to stop waiting for the prover.
pub(crate) type IsCancelled<'a> = &'a dyn Fn() -> bool;

impl Process {
    /// Has the copies on disk that it still maps watched, while the result lives. If one can no longer be,
    /// it must be given no more tasks.
    pub fn watch_mappings(&mut self) -> Option<Vec<Mapped>> {
        if !self.lent.is_empty() {
            let inodes = mapped_inodes(self.child.id());
            self.lent.retain(|copy| inodes.contains(&copy.inode));
        }
        self.lent.iter().map(Lent::watch).collect()
    }

    /// Starts a prover, perhaps for a task of some type, and hears which types it knows. It ends with
    /// the calling thread.
    pub fn start(launch: &Launch, task: Option<(&Context, &str)>) -> Result<Process, Error> {
        let cannot = |cause| Error::Start { program: launch.command[0].clone(), cause };
        let mut process = Process::spawn(launch, task).map_err(cannot)?;
        let (began, has_warned) = (Instant::now(), std::cell::Cell::new(false));
        let line = process.hear(&|| {
            if began.elapsed() > Duration::from_secs(5) && !has_warned.replace(true) {
                tracing::warn!("waiting for the prover's first line; does it flush its output?");
            }
            task.is_some_and(|(cx, _)| cx.is_cancelled())
        })?;
        process.types = message::parse_greeting(&line).map_err(|problem| breach(&line, problem))?;
        process.groups.follow(process.child.id());
        process.orphans = Orphans::from_now_on();
        Ok(process)
    }

    /// `parts` are what follows the word `task`.
    pub fn give_task(&mut self, parts: &[&[u8]], is_cancelled: IsCancelled) -> Result<(), Error> {
        self.has_spoken = false;
        self.prompt();
        while !self.awaits_task()? {
            self.look(is_cancelled)?;
            if self.has_exited() {
                return Err(self.ended(true));
            }
        }
        if !self.comes_to_rest()? {
            return Err(Error::Restless);
        }
        self.may_speak = true;
        let pid = self.child.id();
        self.was_broken = !(self.is_own || self.says_begin)
            && family::of(pid).len() > 1
            && rest::has_lost_a_stage(pid, &self.line);
        let first = if std::mem::take(&mut self.is_prompted) { &[] } else { TASK.0 };
        self.say(&[&[first, TASK.1], parts].concat(), is_cancelled)?;
        if self.says_begin { self.hear_begin(is_cancelled) } else { Ok(()) }
    }

    fn hear_begin(&mut self, is_cancelled: IsCancelled) -> Result<(), Error> {
        match self.hear(is_cancelled) {
            Ok(line) if message::parse(&line) == Ok(Message::Begin) => Ok(()),
            Ok(line) => Err(late_line(&line)),
            Err(Error::Ended { status, last_words, was_killed, .. }) => {
                Err(Error::Ended { status, last_words, was_killed, was_idle: true })
            }
            Err(error) => Err(error),
        }
    }

    /// It has said `done` or `error`. Errs if it says more. If that comes only after [`TIDYING`],
    /// [`Process::give_task`] does. Says whether it may be offered another task.
    pub fn end_task(&mut self) -> Result<bool, Error> {
        if !self.unsent.is_empty() {
            return Ok(false);
        }
        self.prompt();
        let began = Instant::now();
        while began.elapsed() < TIDYING && !self.has_exited() {
            if self.awaits_task()? {
                return self.comes_to_rest();
            }
        }
        Ok(true)
    }

    /// It has read all. Waits for up to [`TIDYING`] to know that it will say no more of its last task.
    fn comes_to_rest(&mut self) -> Result<bool, Error> {
        static WARNING: Once = Once::new();
        let (began, pid) = (Instant::now(), self.child.id());
        while self.may_speak && !self.is_own {
            // In this order, as in `awaits_task`.
            let state = match self.says_begin {
                true => self.orphans.speaker(pid, &self.line).map_or(State::AtRest, State::HasLeft),
                false => rest::state(pid, &self.line, &mut self.orphans),
            };
            self.ensure_silence()?;
            match state {
                State::AtRest => self.may_speak = false,
                _ if self.has_exited() => return Ok(false),
                State::Busy | State::HasLeft(Orphan { is_awake: true, .. })
                    if began.elapsed() < TIDYING =>
                {
                    thread::sleep(GLANCE.max(began.elapsed() / 10))
                }
                State::HasLeft(orphan) => {
                    static WARNING: Once = Once::new();
                    WARNING.call_once(|| {
                        tracing::warn!(
                            "a prover whose task leaves a process in the background with its input or \
                             output is replaced: to spare that, give that process others"
                        )
                    });
                    self.retire(orphan);
                    return Ok(false);
                }
                State::Busy | State::Restless => {
                    WARNING.call_once(|| tracing::warn!("{}", Error::Restless));
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Ends it and its family, but not the rest of its group: later tasks may count on a server there.
    fn retire(&mut self, orphan: Orphan) {
        let (family, mut inherited) = (family::of(self.child.id()), locked_files(orphan.pid));
        // A successor inherits those of the worker too, as under `flock FILE allback worker`.
        if !inherited.is_empty() {
            let own = locked_files(std::process::id());
            inherited.retain(|it| !own.contains(it));
        }
        // Its successor would wait for ever for a lock that it shares with the orphan, so then they all end.
        if family.iter().flat_map(|&pid| locked_files(pid)).any(|it| inherited.contains(&it)) {
            return;
        }
        for pid in family {
            // SAFETY: kill touches no memory.
            unsafe { libc::kill(pid as i32, libc::SIGKILL) };
        }
        _ = self.input.shutdown(Shutdown::Both);
        _ = self.output.get_ref().shutdown(Shutdown::Both);
        (self.orphan, self.kept, self.lent) = (Some(orphan.pid), Vec::new(), Vec::new());
    }

    pub fn is_retired(&self) -> bool {
        self.orphan.is_some()
    }

    /// The predecessors of the prover that takes the place of this retired one.
    pub fn into_predecessors(mut self) -> Vec<Process> {
        let mut all = std::mem::take(&mut self.predecessors);
        all.push(self);
        if all.len() > MOST_PREDECESSORS {
            // A server is likely to be among the first, so the latest goes unless another's orphan has ended.
            let has_files = |pid| open_files(pid).is_ok_and(|it| !it.is_empty());
            let is_over = |it: &Process| !it.orphan.is_some_and(has_files);
            all.remove(all.iter().position(is_over).unwrap_or(MOST_PREDECESSORS));
        }
        all
    }

    /// Sends the first byte of its next task. If that fails, so will the task, which then says why.
    fn prompt(&mut self) {
        self.is_prompted = self.is_prompted || self.input.write_all(TASK.0).is_ok();
    }

    /// Waits a while for it to read all that it was sent, or to close its input. Errs if it has spoken.
    fn awaits_task(&mut self) -> Result<bool, Error> {
        let began = Instant::now();
        loop {
            // In this order: what it said before it read is then certain to be found.
            let is_ready = self.has_read_all();
            self.ensure_silence()?;
            let left = POLL.saturating_sub(began.elapsed());
            if is_ready || left.is_zero() {
                return Ok(is_ready);
            }
            self.await_stirring(left);
        }
    }

    fn ensure_silence(&self) -> Result<(), Error> {
        let (mut heard, flags) = ([0; 200], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        let late = match self.output.buffer() {
            [] => recv(self.output.get_ref(), &mut heard, flags)
                .map_or(&[][..], |(len, _)| &heard[..len]),
            buffered => buffered,
        };
        match late {
            [] => Ok(()),
            _ => Err(late_line(late)),
        }
    }

    fn has_read_all(&self) -> bool {
        let mut unread: libc::c_int = 0;
        // SAFETY: this request writes one int, to that local.
        unsafe { libc::ioctl(self.input.as_raw_fd(), libc::TIOCOUTQ, &mut unread) };
        // Linux counts the memory of what is unread, which is hundreds of bytes. It leaves 1 of
        // those until it has announced the read.
        unread <= 1
    }

    /// Whether it has yet to read something, or has closed its input without doing so.
    fn has_left_unread(&self) -> bool {
        // In this order: Linux notes that error before it drops what is unread.
        !self.has_read_all() || self.input.take_error().is_ok_and(|error| error.is_some())
    }

    /// Writes one line, or as much of it as can be written before the prover has been heard.
    pub fn say(&mut self, parts: &[&[u8]], is_cancelled: IsCancelled) -> Result<(), Error> {
        self.unsent.reserve(parts.iter().map(|part| part.len()).sum::<usize>() + 1);
        parts.iter().for_each(|part| self.unsent.extend(*part));
        self.unsent.push_back(b'\n');
        self.send_unsent(is_cancelled)
    }

    /// Waits for it to take its answers, unless it has more to say: it may read none until it has said that.
    fn send_unsent(&mut self, is_cancelled: IsCancelled) -> Result<(), Error> {
        let mut taken_at = Instant::now();
        while !self.unsent.is_empty() {
            self.look(is_cancelled)?;
            let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
            match send(&self.input, self.unsent.as_slices().0, flags) {
                Ok(sent) => {
                    self.unsent.drain(..sent);
                    taken_at = Instant::now();
                }
                Err(Errno::INTR) => {}
                Err(Errno::AGAIN)
                    if self.unsent.len() <= MAX_UNSENT_BYTES && self.ensure_silence().is_err() =>
                {
                    return Ok(());
                }
                // Its own children may hold the socket open.
                Err(Errno::AGAIN) if self.has_exited() => return Err(self.ended(false)),
                Err(Errno::AGAIN) => match self.ensure_silence() {
                    Err(Error::LateLine(line))
                        if self.unsent.len() > MAX_UNSENT_BYTES
                            && taken_at.elapsed() > DEADLOCK =>
                    {
                        let mib = MAX_UNSENT_BYTES >> 20;
                        let problem = format!("it has left over {mib} MiB of answers unread");
                        return Err(Error::Protocol { line, problem });
                    }
                    _ => self.await_stirring(POLL),
                },
                Err(_) => return Err(self.ended(!self.has_spoken)),
            }
        }
        self.unsent.shrink_to(PIECE_BYTES as usize);
        Ok(())
    }

    fn await_stirring(&self, most: Duration) {
        let mut events = [MaybeUninit::<epoll::Event>::uninit()];
        _ = epoll::wait(&self.stirrings, &mut events, most.try_into().ok().as_ref());
    }

    /// Reads one line, without its end.
    pub fn hear(&mut self, is_cancelled: IsCancelled) -> Result<Vec<u8>, Error> {
        let mut line = Vec::new();
        while line.pop_if(|last| *last == b'\n').is_none() {
            if line.len() >= MAX_LINE_BYTES {
                let problem = format!(
                    "the line is over the limit of {MAX_LINE_BYTES} bytes: put it in a table"
                );
                return Err(breach(&line, problem));
            }
            self.patiently(is_cancelled, |socket| {
                socket.take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut line)
            })?;
        }
        self.has_spoken = true;
        Ok(line)
    }

    pub fn hear_bytes(
        &mut self,
        mut len: u64,
        to: &mut TableWriter,
        is_cancelled: IsCancelled,
    ) -> Result<(), Error> {
        let mut piece = vec![0; len.min(PIECE_BYTES) as usize];
        while len > 0 {
            let piece = &mut piece[..len.min(PIECE_BYTES) as usize];
            let heard = self.patiently(is_cancelled, |socket| socket.read(piece))?;
            to.write_all(&piece[..heard]).expect("a table's writer never fails");
            len -= heard as u64;
        }
        Ok(())
    }

    fn spawn(launch: &Launch, task: Option<(&Context, &str)>) -> io::Result<Process> {
        let (input, their_input) = UnixStream::pair()?;
        let (output, their_output) = UnixStream::pair()?;
        output.set_read_timeout(Some(POLL))?;
        input.set_write_timeout(Some(POLL))?;
        let stirrings = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (socket, event) in [(&input, epoll::EventFlags::OUT), (&output, epoll::EventFlags::IN)]
        {
            let changes = event | epoll::EventFlags::ET;
            epoll::add(&stirrings, socket, epoll::EventData::new_u64(0), changes)?;
        }
        let (mut stderr, their_stderr) = Stderr::listen()?;
        task.inspect(|(cx, name)| stderr.attribute_to(name, cx));
        let line =
            Line { input: Channel::of_own(&their_input)?, output: Channel::of_own(&their_output)? };
        let mut prover = Command::new(&launch.command[0]);
        prover.args(&launch.command[1..]).stderr(their_stderr);
        prover.stdin(OwnedFd::from(their_input)).stdout(OwnedFd::from(their_output));
        if let Some(folder) = &launch.folder {
            prover.current_dir(folder).env("ALLBACK_SHIPPED", "true");
        }
        if launch.is_own {
            crate::share_python_hashes(&mut prover);
        }
        // In a group of its own, it does not get the Ctrl-C that asks the worker to drain.
        prover.process_group(0);
        #[cfg(target_os = "linux")]
        // SAFETY: prctl is async-signal-safe, and touches no memory.
        unsafe {
            prover.pre_exec(|| {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                Ok(())
            })
        };
        let (began, leash) = (Instant::now(), Leash::new()?);
        let child = loop {
            match prover.spawn() {
                // Another thread forked while this file was being unpacked, and its child has not yet
                // closed what it inherited.
                Err(error)
                    if error.kind() == ErrorKind::ExecutableFileBusy && began.elapsed() < BUSY =>
                {
                    thread::sleep(Duration::from_millis(1))
                }
                spawned => break spawned?,
            }
        };
        leash.tie(child.id());
        let (output, looked_at) = (BufReader::new(output), Instant::now());
        Ok(Process {
            child,
            input,
            output,
            unsent: VecDeque::new(),
            _leash: leash,
            groups: Groups::default(),
            orphans: Orphans::default(),
            stirrings,
            is_prompted: false,
            is_own: launch.is_own,
            says_begin: false,
            may_speak: false,
            line,
            stderr,
            types: Types::new(),
            kept: Vec::new(),
            lent: Vec::new(),
            folder: launch.folder.clone().unwrap_or_default(),
            has_spoken: true,
            was_broken: false,
            orphan: None,
            predecessors: Vec::new(),
            is_reaped: false,
            looked_at,
            memory: launch.memory,
        })
    }

    /// Repeats a read until it has moved some bytes, and says how many.
    fn patiently(
        &mut self,
        is_cancelled: IsCancelled,
        mut attempt: impl FnMut(&mut BufReader<UnixStream>) -> io::Result<usize>,
    ) -> Result<usize, Error> {
        let mut silent_since = Instant::now();
        loop {
            self.look(is_cancelled)?;
            self.send_unsent(is_cancelled)?;
            match attempt(&mut self.output).map_err(|error| error.kind()) {
                Ok(0) => return Err(self.ended(!self.has_spoken && self.has_left_unread())),
                Ok(bytes) => return Ok(bytes),
                Err(ErrorKind::Interrupted) => {}
                // Its own children may hold the socket open.
                Err(ErrorKind::WouldBlock) if self.has_exited() => return Err(self.ended(false)),
                Err(ErrorKind::WouldBlock) if silent_since.elapsed() < SILENCE => {}
                Err(ErrorKind::WouldBlock) => {
                    silent_since = Instant::now();
                    self.end_if_broken();
                }
                Err(_) => return Err(self.ended(!self.has_spoken)),
            }
        }
    }

    /// Ends the input of a pipeline that has lost a stage. The others then end too, and its shell says how.
    fn end_if_broken(&self) {
        // In this order, as in `awaits_task`.
        if self.has_read_all()
            && rest::has_lost_a_stage(self.child.id(), &self.line)
            && self.ensure_silence().is_ok()
        {
            _ = self.input.shutdown(Shutdown::Write);
        }
    }

    /// Now and then looks whether to stop waiting for it.
    fn look(&mut self, is_cancelled: IsCancelled) -> Result<(), Error> {
        if self.looked_at.elapsed() < POLL {
            return Ok(());
        }
        self.groups.follow(self.child.id());
        if is_cancelled() {
            return Err(allback::Error::Cancelled.into());
        }
        let exceeded = self.memory.filter(|&most| memory::family_exceeds(self.child.id(), most));
        // Only now, since that may have taken longer than the time between two looks.
        self.looked_at = Instant::now();
        exceeded.map_or(Ok(()), |most| Err(Error::OutOfMemory(most)))
    }

    /// Does not reap it, so that its id still names its group.
    fn has_exited(&self) -> bool {
        let flags = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
        // SAFETY: siginfo_t is plain integers, and waitid writes only to this local.
        unsafe {
            let mut info: libc::siginfo_t = std::mem::zeroed();
            libc::waitid(libc::P_PID, self.child.id(), &mut info, flags) != 0 || info.si_pid() != 0
        }
    }

    fn ended(&mut self, was_idle: bool) -> Error {
        let began = Instant::now();
        while !(self.has_exited() && self.stderr.has_ended()) && began.elapsed() < DYING {
            thread::sleep(Duration::from_micros(200));
        }
        let (status, signal) = match self.has_exited().then(|| self.kill()) {
            Some(Ok(status)) => (status.to_string(), status.signal()),
            Some(Err(error)) => (error.to_string(), None),
            None => ("it closed its output".into(), None),
        };
        let was_killed =
            matches!(signal, Some(libc::SIGKILL | libc::SIGTERM | libc::SIGINT | libc::SIGHUP));
        let last_words = match &*self.stderr.last_words() {
            "" => String::new(),
            words => format!("; its last words:\n{words}"),
        };
        let was_idle = was_idle || (self.was_broken && !self.has_spoken);
        Error::Ended { status, last_words, was_idle, was_killed }
    }

    /// Ends its groups, and says how the prover itself ended.
    fn kill(&mut self) -> io::Result<ExitStatus> {
        if !std::mem::replace(&mut self.is_reaped, true) {
            // While it lives, since its orphans could not be found.
            self.groups.follow(self.child.id());
            // SAFETY: killpg touches no memory. The prover is not reaped, so the id is still its own.
            unsafe { libc::killpg(self.child.id() as i32, libc::SIGKILL) };
            let _ = self.child.kill();
            self.groups = Groups::default();
        }
        self.child.wait()
    }
}

/// The files that a process and its descendants have mapped, as far as `/proc` shows them.
fn mapped_inodes(pid: u32) -> Vec<u64> {
    let read = |name: &str| std::fs::read(format!("/proc/{pid}/{name}")).unwrap_or_default();
    let (maps, children) = (read("maps"), read(&format!("task/{pid}/children")));
    let (maps, children) = (String::from_utf8_lossy(&maps), String::from_utf8_lossy(&children));
    let own = maps.lines().filter_map(|line| line.split_whitespace().nth(4)?.parse().ok());
    own.chain(children.split_whitespace().flat_map(str::parse).flat_map(mapped_inodes)).collect()
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.kill();
    }
}

fn late_line(said: &[u8]) -> Error {
    Error::LateLine(String::from_utf8_lossy(&said[..said.len().min(200)]).trim_end().into())
}

pub(crate) fn breach(line: &[u8], problem: Problem) -> Error {
    Error::Protocol { line: String::from_utf8_lossy(&line[..line.len().min(200)]).into(), problem }
}
