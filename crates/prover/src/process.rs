//! A prover's process, and the line to it.
//!
//! Each task has a number, with which every line about it begins. So it does not matter when a line comes, or which
//! of the prover's threads or children wrote it.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::{Arc, Once};
use std::thread;
use std::time::{Duration, Instant};

use allback::{Context, Lent, MAX_PAYLOAD_BYTES, Mapped, TableId, TableRef};
use parking_lot::Mutex;
use rustix::event::epoll;
use rustix::io::Errno;
use rustix::net::{
    RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, recv, send, sendmsg,
};
use rustix::process::{Resource, getrlimit};

use crate::child::Child;
use crate::grace::Warmth;
use crate::message::{self, Problem, Types};
use crate::pipeline::Pipeline;
use crate::python::parent::Parent;
use crate::python::serve::Link;
use crate::python::wire::GREETING;
use crate::stand_in::StandIn;
use crate::stderr::Stderr;
use crate::temporary::Temporary;
use crate::watch::{Watch, Witness};
use crate::{Error, Killer, family};

/// How often a task that waits on its prover looks whether it is still wanted.
const POLL: Duration = Duration::from_millis(100);
/// How long a prover that has closed its output may take to exit and to finish its last words.
const DYING: Duration = Duration::from_millis(500);
/// The numbers of tasks. They fit in any language's integer, and are too long to turn up in a line by chance.
const NUMBERS: Range<u32> = 100_000_001..1_000_000_000;
const PIECE_BYTES: u64 = 256 << 10;
/// A prover that has yet to take more answers than this is not heard until it does.
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// If it has more to say then, and takes none for so long, each side is taken to wait for the other.
const DEADLOCK: Duration = Duration::from_secs(10);
/// Any result within its limit fits. JSON takes up to 23 bytes for a float that is stored in three.
const MAX_LINE_BYTES: usize = 8 * MAX_PAYLOAD_BYTES;
/// A prover that has been given more files on disk is replaced, since each stays locked in memory for it.
const MOST_GUARDED: usize = 256;

/// How to start a prover.
pub(crate) struct Launch {
    /// For a shipped Python program, the words after the first are the modules that it imports.
    pub command: Vec<OsString>,
    /// What it has in its environment beyond the worker's.
    pub variables: Vec<(&'static str, String)>,
    /// The most that it may have.
    pub memory: Option<u64>,
    /// How many cores go with one slot.
    pub cores_per_slot: u32,
    /// Where its files are, if it came with its job.
    pub folder: Option<PathBuf>,
    /// That on the copy of its files.
    pub watch: Option<Arc<Watch>>,
    /// Whether it is this machine's Python, with this project's package.
    pub is_own: bool,
}

/// Dropping it kills the prover, and whatever that has started.
pub(crate) struct Process {
    child: Child,
    /// Its standard input. A socket has timeouts, which a pipe lacks.
    input: UnixStream,
    /// It is another socket, or it would cease to block when the prover has its input do so.
    output: BufReader<UnixStream>,
    pipeline: Option<Pipeline>,
    /// Whether it had children when it greeted, as a script does that starts the prover without `exec`.
    is_wrapper: bool,
    /// What it has been told, and the socket has had no room for.
    unsent: VecDeque<u8>,
    /// Has an event whenever the prover has read or written something.
    stirrings: OwnedFd,
    /// A Python process speaks through this, and not by lines.
    pub link: Option<Box<Link>>,
    /// The numbers of the tasks to come.
    numbers: std::iter::Cycle<Range<u32>>,
    /// How each line about its task begins: the number and a space.
    prefix: String,
    pub stderr: Stderr,
    pub types: Types,
    /// The shapes that an earlier release has given to the same types.
    pub earlier_types: Vec<(String, String)>,
    /// How long it took to greet.
    pub start_took: Duration,
    pub warmth: Warmth,
    /// It runs only tasks of so many slots, since its libraries have chosen their threads by that.
    pub slots: u32,
    /// The tables that it keeps for its next task.
    pub kept: Vec<TableRef>,
    /// The copies on disk that it was given. Nothing shows for sure that none of its processes maps one any more.
    pub lent: Vec<(TableId, Lent)>,
    /// How many of those it had before its last run.
    lent_earlier: usize,
    /// The same as `lent` for the files on disk that have stood in for tables.
    pub stand_ins: Vec<StandIn>,
    /// Where its relative paths start.
    pub folder: PathBuf,
    /// Its `$TMPDIR`.
    temporary: Option<Temporary>,
    witness: Option<Witness>,
    /// Whether it has said anything about its task.
    pub has_spoken: bool,
    /// When a run in Python has failed in it. It then gets no more tasks, or a retry would see what that run has left
    /// in its variables, such as the states that it has seen.
    pub spent_at: Option<Instant>,
    looked_at: Instant,
    /// The most memory that it may have.
    memory: Option<u64>,
    /// Looked up once it has greeted, since a script may set that on the way.
    has_cpu_limit: OnceCell<bool>,
}

/// Says whether to stop waiting for the prover.
pub(crate) type IsCancelled<'a> = &'a dyn Fn() -> bool;

impl Process {
    pub fn pid(&self) -> u32 {
        self.child.pid
    }

    /// The folder for files that are to go with it.
    pub fn temporary_folder(&self) -> PathBuf {
        self.temporary.as_ref().map_or_else(std::env::temp_dir, |it| it.path().into())
    }

    /// Whether it is killed once its tasks together have used some amount of memory or processor time.
    pub fn is_capped(&self) -> bool {
        self.memory.is_some() || *self.has_cpu_limit.get_or_init(|| self.child.has_cpu_limit())
    }

    /// Has the copies on disk that it was given watched, while the result lives. If one can no longer be, or they
    /// would leave no room for the tables of the `next` task, it must be given no more tasks.
    ///
    /// That task is taken to put or find as many new tables as the last one did. Those of the last prover that has had
    /// to go for this are `familiar` and not new, or one that always finds the same library would never be kept.
    pub fn watch_mappings(
        &mut self,
        next: &[TableRef],
        familiar: &Mutex<Vec<TableId>>,
    ) -> Option<Vec<Mapped>> {
        if self.lent.len() + self.stand_ins.len() > MOST_GUARDED {
            return None;
        }
        let watched: Vec<_> = self.lent.iter().map(|it| it.1.watch()).collect::<Option<_>>()?;
        if watched.is_empty() {
            return Some(watched);
        }
        let mut familiar = familiar.lock();
        let given = next.iter().filter(|it| self.lent.iter().all(|old| old.0 != it.account()));
        let is_new =
            |id: &TableId| !familiar.contains(id) && next.iter().all(|it| it.account() != *id);
        let of_last_run = self.lent.iter().zip(&watched).skip(self.lent_earlier);
        let found: u64 = of_last_run.filter(|it| is_new(&it.0.0)).map(|it| it.1.len() as u64).sum();
        let held = watched.iter().map(|it| it.len() as u64).sum();
        let limit = getrlimit(Resource::Memlock).current.unwrap_or(u64::MAX);
        if is_in_the_way(held, found.max(given.map(TableRef::len).sum()), limit) {
            *familiar = self.lent.iter().map(|it| it.0).collect();
            return None;
        }
        self.lent_earlier = self.lent.len();
        Some(watched)
    }

    /// Starts a prover, perhaps for a task of some type, and hears which types it knows. It ends with
    /// the calling thread.
    pub fn start(launch: &Launch, task: Option<(&Context, &str)>) -> Result<Process, Error> {
        let slots = task.map_or(1, |(cx, _)| cx.slots());
        let process = Process::connect(launch, slots, |streams, temporary, stderr| {
            task.inspect(|(cx, name)| stderr.attribute_to(name, cx));
            Child::spawn(launch, slots, temporary, streams).map_err(|cause| launch.cannot(cause))
        })?;
        Process::greeted(process, launch, task.map(|it| it.0))
    }

    /// The same for a shipped Python program, whose process `parent` forks.
    pub fn fork(
        parent: Arc<Parent>,
        launch: &Launch,
        cx: &mut Context,
        task: &str,
    ) -> Result<Process, Error> {
        let folder = launch.folder.clone().unwrap_or_default();
        let process = Process::connect(launch, cx.slots(), |streams, temporary, stderr| {
            stderr.attribute_to(task, cx);
            let pid = parent.fork(&folder, temporary, &launch.command[1..], streams, cx)?;
            Ok(Child::forked(parent, pid))
        })?;
        // Otherwise the memory that its imports take would be no task's.
        cx.runs_in(process.pid());
        Process::greeted(process, launch, Some(cx))
    }

    fn greeted(
        mut process: Process,
        launch: &Launch,
        cx: Option<&Context>,
    ) -> Result<Process, Error> {
        let (began, has_warned) = (Instant::now(), std::cell::Cell::new(false));
        let is_cancelled = || cx.is_some_and(|cx| cx.is_cancelled());
        let line = process.hear_any(&|| {
            if began.elapsed() > Duration::from_secs(5) && !has_warned.replace(true) {
                tracing::warn!("waiting for the prover's first line; does it flush its output?");
            }
            is_cancelled()
        });
        let line =
            line.map_err(|error| if launch.is_own { error.before_greeting() } else { error })?;
        if line == GREETING.as_bytes() {
            let (link, mut types) = Link::open(&mut process, began, &is_cancelled)?;
            (process.link, process.types) = (Some(Box::new(link)), types.iter().cloned().collect());
            types.retain(|(name, shape)| process.types[name] != *shape);
            process.earlier_types = types;
        } else {
            process.start_took = began.elapsed();
            process.pipeline = Pipeline::of(process.pid());
            process.is_wrapper = family::of(process.pid()).len() > 1;
            process.types =
                message::parse_greeting(&line).map_err(|problem| match launch.is_own {
                    true => Error::other_greeting(&line),
                    false => breach(&line, problem),
                })?;
        }
        process.warmth = Warmth::new(process.pid(), began.elapsed());
        Ok(process)
    }

    /// Lets go of what it has dropped since its last task, and says whether it still keeps any table.
    pub fn tidy(&mut self) -> bool {
        self.link.as_mut().map_or(!self.kept.is_empty(), |link| link.tidy())
    }

    /// Passes it up to three open files on its standard input, with one byte.
    pub fn send_files(&self, files: &[BorrowedFd]) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
        let mut extra = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            extra.push(SendAncillaryMessage::ScmRights(files));
        }
        sendmsg(&self.input, &[io::IoSlice::new(b"\n")], &mut extra, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    /// `parts` are what follows the word `task` and the task's number.
    pub fn give_task(&mut self, parts: &[&[u8]], is_cancelled: IsCancelled) -> Result<(), Error> {
        self.has_spoken = false;
        self.prefix = format!("{} ", self.numbers.next().expect("they go round"));
        self.unsent.extend(b"task ".iter().chain(self.prefix.as_bytes()));
        self.say(parts, is_cancelled)
    }

    /// Reads the next line about its task, without the number and the line's end.
    pub fn hear(&mut self, is_cancelled: IsCancelled) -> Result<Vec<u8>, Error> {
        static WARNING: Once = Once::new();
        loop {
            let mut line = self.hear_any(is_cancelled)?;
            if line.starts_with(self.prefix.as_bytes()) {
                self.has_spoken = true;
                line.drain(..self.prefix.len());
                return self.ensure_unmisled().map(|()| line);
            }
            message::ensure_harmless(&line, &self.prefix).map_err(|it| breach(&line, it))?;
            WARNING.call_once(|| {
                let (line, number) = (start_of(&line), self.prefix.trim_end());
                tracing::warn!("a prover said {line:?} during task {number}: it counts for nothing")
            });
        }
    }

    /// The start of what it has said and the worker has yet to hear.
    fn unheard(&self) -> Vec<u8> {
        let (mut heard, flags) = ([0; 200], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        match self.output.buffer() {
            [] => recv(self.output.get_ref(), &mut heard, flags)
                .map_or(Vec::new(), |(len, _)| heard[..len].into()),
            buffered => buffered[..buffered.len().min(heard.len())].into(),
        }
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
                    if self.unsent.len() <= MAX_UNSENT_BYTES && !self.unheard().is_empty() =>
                {
                    return Ok(());
                }
                // Its own children may hold the socket open.
                Err(Errno::AGAIN) if self.has_exited() => return Err(self.ended()),
                Err(Errno::AGAIN)
                    if self.unsent.len() > MAX_UNSENT_BYTES
                        && taken_at.elapsed() > DEADLOCK
                        && !self.unheard().is_empty() =>
                {
                    let mib = MAX_UNSENT_BYTES >> 20;
                    let problem = format!("it has left over {mib} MiB of answers unread");
                    return Err(breach(&self.unheard(), problem));
                }
                Err(Errno::AGAIN) => self.await_stirring(POLL),
                Err(_) => return Err(self.ended()),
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
    pub fn hear_any(&mut self, is_cancelled: IsCancelled) -> Result<Vec<u8>, Error> {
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
        Ok(line)
    }

    pub fn hear_bytes(
        &mut self,
        mut len: u64,
        to: &mut impl Write,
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

    /// Starts one without waiting for its first line. It ends with the calling thread.
    pub fn spawn(launch: &Launch, slots: u32) -> Result<Process, Error> {
        Process::connect(launch, slots, |streams, temporary, _| {
            Child::spawn(launch, slots, temporary, streams).map_err(|cause| launch.cannot(cause))
        })
    }

    /// Makes the standard streams and the temporary folder, with which `start` then starts it.
    fn connect(
        launch: &Launch,
        slots: u32,
        start: impl FnOnce([OwnedFd; 3], Option<&Path>, &mut Stderr) -> Result<Child, Error>,
    ) -> Result<Process, Error> {
        let cannot = |cause| launch.cannot(cause);
        let (input, their_input) = UnixStream::pair().map_err(cannot)?;
        let (output, their_output) = UnixStream::pair().map_err(cannot)?;
        let stirrings = watch(&input, &output).map_err(cannot)?;
        let (mut stderr, their_stderr) = Stderr::listen().map_err(cannot)?;
        let streams = [their_input.into(), their_output.into(), their_stderr.into()];
        let witness = launch.watch.as_ref().map(Witness::from_now_on);
        let temporary = Temporary::new();
        let child = start(streams, temporary.as_ref().map(Temporary::path), &mut stderr)?;
        let (output, looked_at) = (BufReader::new(output), Instant::now());
        Ok(Process {
            child,
            input,
            output,
            unsent: VecDeque::new(),
            pipeline: None,
            is_wrapper: false,
            stirrings,
            link: None,
            numbers: NUMBERS.cycle(),
            prefix: String::new(),
            stderr,
            types: Types::new(),
            start_took: Duration::ZERO,
            warmth: Warmth::default(),
            slots,
            kept: Vec::new(),
            lent: Vec::new(),
            lent_earlier: 0,
            stand_ins: Vec::new(),
            folder: launch.folder.clone().unwrap_or_default(),
            temporary,
            witness,
            has_spoken: false,
            spent_at: None,
            earlier_types: Vec::new(),
            looked_at,
            memory: launch.memory,
            has_cpu_limit: OnceCell::new(),
        })
    }

    /// Repeats a read until it has moved some bytes, and says how many.
    fn patiently(
        &mut self,
        is_cancelled: IsCancelled,
        mut attempt: impl FnMut(&mut BufReader<UnixStream>) -> io::Result<usize>,
    ) -> Result<usize, Error> {
        loop {
            self.look(is_cancelled)?;
            self.send_unsent(is_cancelled)?;
            match attempt(&mut self.output).map_err(|error| error.kind()) {
                Ok(0) => return Err(self.ended()),
                Ok(bytes) => return Ok(bytes),
                Err(ErrorKind::Interrupted) => {}
                // Its own children may hold the socket open.
                Err(ErrorKind::WouldBlock) if self.has_exited() => return Err(self.ended()),
                Err(ErrorKind::WouldBlock) => self.end_if_broken(),
                Err(_) => return Err(self.ended()),
            }
        }
    }

    /// Ends the input of a pipeline that has lost a stage. The others then end too, and its shell says how.
    fn end_if_broken(&self) {
        if self.pipeline.as_ref().is_some_and(Pipeline::is_broken) {
            _ = self.input.shutdown(Shutdown::Write);
        }
    }

    /// Now and then looks whether to stop waiting for it.
    pub fn look(&mut self, is_cancelled: IsCancelled) -> Result<(), Error> {
        if self.looked_at.elapsed() < POLL {
            return Ok(());
        }
        if is_cancelled() {
            return Err(allback::Error::Cancelled.into());
        }
        self.witness.iter().try_for_each(Witness::look)?;
        let exceeded =
            self.memory.filter(|&most| allback::family_memory(self.pid(), most / 256) > most);
        // Only now, since that may have taken longer than the time between two looks.
        self.looked_at = Instant::now();
        exceeded.map_or(Ok(()), |most| Err(Error::OutOfMemory(most)))
    }

    /// Fails if it may have seen a placeholder or a changed file. That is to be asked after it has spoken, and before it is believed.
    pub fn ensure_unmisled(&self) -> Result<(), Error> {
        self.witness.iter().try_for_each(Witness::ensure_unmisled)
    }

    /// Whether it is known that nothing which it says can count any more.
    pub fn is_misled(&self) -> bool {
        self.witness.as_ref().is_some_and(Witness::has_objection)
    }

    /// Whether it is spent, and may still be saying why.
    pub fn has_last_words(&self) -> bool {
        self.spent_at.is_some() && !self.is_due_to_end() && !self.has_exited()
    }

    /// Whether it is spent, and has had a moment for its last words.
    pub fn is_due_to_end(&self) -> bool {
        self.spent_at.is_some_and(|it| it.elapsed() > 2 * DYING)
    }

    pub fn has_exited(&self) -> bool {
        self.child.has_exited()
    }

    pub fn ended(&mut self) -> Error {
        let began = Instant::now();
        while !(self.has_exited() && self.stderr.has_ended()) && began.elapsed() < DYING {
            thread::sleep(Duration::from_micros(200));
        }
        // So ends a wrapper that kills its whole group, as `timeout -s KILL` does.
        let may_be_own = self.is_wrapper && self.stderr.has_ended();
        let has_run_out = self.child.has_run_out_of_cpu_time();
        let (status, own, passed_on) = match self.has_exited().then(|| self.kill()) {
            Some(Ok(status)) => {
                // A shell passes its command's signal on as an exit code.
                let code = status.code().filter(|&code| self.is_wrapper && code > 128);
                (status.to_string(), status.signal(), code.map(|code| code - 128))
            }
            Some(Err(error)) => (error.to_string(), None, None),
            None => ("it closed its output".into(), None, None),
        };
        let signal = own.or(passed_on);
        let killer = match signal {
            Some(libc::SIGKILL) if has_run_out => Killer::OwnLimit,
            Some(libc::SIGXCPU) => Killer::OwnLimit,
            Some(libc::SIGKILL | libc::SIGTERM | libc::SIGINT | libc::SIGHUP) => {
                if passed_on.is_some() || may_be_own { Killer::Unknown } else { Killer::Outsider }
            }
            _ => Killer::Nobody,
        };
        let status = if has_run_out { status + ", past its `ulimit -t`" } else { status };
        let last_words = match &*self.stderr.last_words() {
            "" => String::new(),
            words => format!("; its last words:\n{words}"),
        };
        Error::Ended { status, last_words, killer, signal }
    }

    /// Ends all that it has started, and says how the prover itself ended.
    pub fn kill(&mut self) -> io::Result<ExitStatus> {
        self.child.kill()
    }
}

impl Launch {
    fn cannot(&self, cause: io::Error) -> Error {
        Error::Start { program: self.command[0].clone(), cause }
    }
}

/// Gives the sockets their timeouts. The result has an event whenever the other side has read or written.
fn watch(input: &UnixStream, output: &UnixStream) -> io::Result<OwnedFd> {
    output.set_read_timeout(Some(POLL))?;
    input.set_write_timeout(Some(POLL))?;
    let stirrings = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    for (socket, event) in [(input, epoll::EventFlags::OUT), (output, epoll::EventFlags::IN)] {
        let changes = event | epoll::EventFlags::ET;
        epoll::add(&stirrings, socket, epoll::EventData::new_u64(0), changes)?;
    }
    Ok(stirrings)
}

/// Whether the bytes that are `held` keep the `wanted` ones from being locked. A `limit` that they are over does not bind.
fn is_in_the_way(held: u64, wanted: u64, limit: u64) -> bool {
    // The cache keeps a sixteenth of it free.
    wanted > 0 && held <= limit && held.saturating_add(wanted) > limit - limit / 16
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.kill();
    }
}

pub(crate) fn start_of(line: &[u8]) -> String {
    String::from_utf8_lossy(&line[..line.len().min(200)]).into()
}

pub(crate) fn breach(line: &[u8], problem: Problem) -> Error {
    Error::Protocol { line: start_of(line), problem }
}

#[test]
fn earlier_tables_give_way_only_to_one_that_they_keep_from_its_lock() {
    let cases = [(6, 2, 8), (4, 2, 8), (8, 0, 8), (20, 2, 8)];
    assert_eq!(
        cases.map(|it| is_in_the_way(it.0 << 20, it.1 << 20, it.2 << 20)),
        [true, false, false, false]
    );
}

#[test]
fn a_wrapper_that_dies_with_its_children_may_have_killed_itself() {
    for (target, killer) in [("0", Killer::Unknown), ("$$", Killer::Outsider)] {
        let script = format!("sleep 1000 & echo allback 2 work; read -r _; kill -KILL {target}");
        let command = ["sh", "-c", &script].map(OsString::from).into();
        let (variables, memory, folder, watch, is_own) = Default::default();
        let launch =
            Launch { command, variables, memory, cores_per_slot: 1, folder, watch, is_own };
        let mut process = Process::start(&launch, None).unwrap();
        let ended = process.say(&[], &|| false).and_then(|()| process.hear_any(&|| false));
        assert!(matches!(ended, Err(Error::Ended { killer: it, .. }) if it == killer), "{ended:?}");
    }
}
