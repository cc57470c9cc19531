//! Starts commands and clusters, and makes sure that they end.

use std::fs;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use allback::status::{BankStatus, JobStatus, Verdict};
use allback::{Client, ClientOptions, Job};
use parking_lot::{Condvar, Mutex};
use serde_json::Value;
use tempfile::TempDir;

pub const ALLBACK: &str = env!("CARGO_BIN_EXE_allback");

/// For tests that need every job and pin to be at the first bank, such as those that stop another.
pub const ONE_HOME: &str = "ALLBACK_ONE_HOME=true";

/// Whether this machine is large enough for the sizes that the README quotes.
pub fn full_size() -> bool {
    cores() >= 16
}

/// `allback` with these space-separated arguments. Those like `ALLBACK_NAME=VALUE` are variables.
pub fn allback(args: &str) -> Command {
    let mut command = Command::new(ALLBACK);
    let (variables, args): (Vec<_>, _) =
        args.split_whitespace().partition(|it| it.starts_with("ALLBACK_"));
    command.envs(variables.iter().filter_map(|variable| variable.split_once('=')));
    command.args(args).stdin(Stdio::null());
    // A developer's shell may point at a real cluster.
    command.env_remove("ALLBACK_JOIN").env_remove("ALLBACK_CREDENTIALS");
    // SAFETY: prctl is async-signal-safe. It ends the command if the test's thread ends first.
    unsafe {
        command.pre_exec(|| {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
            Ok(())
        })
    };
    command
}

/// What a command printed, and how it ended.
#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub fn run(command: &mut Command) -> Ran {
    Process::capture(command).finish()
}

impl Ran {
    /// The last line of a command that succeeded.
    #[track_caller]
    pub fn json(&self) -> Value {
        self.json_lines(0).pop().expect("it printed something")
    }

    #[track_caller]
    pub fn json_lines(&self, code: i32) -> Vec<Value> {
        assert_eq!(self.code, Some(code), "\n{}\n{}", self.stdout, self.stderr);
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn assert_error(&self, words: &str) {
        assert!(matches!(self.code, Some(1 | 2)) && self.stderr.contains(words), "{self:#?}");
    }
}

/// A command in the background, killed when this is dropped.
pub struct Process(Option<Child>);

impl Process {
    pub fn start(command: &mut Command) -> Process {
        Process(Some(command.stdout(Stdio::null()).env("ALLBACK_LOG", "warn").spawn().unwrap()))
    }

    pub fn capture(command: &mut Command) -> Process {
        Process(Some(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()))
    }

    pub fn pid(&self) -> u32 {
        self.0.as_ref().unwrap().id()
    }

    pub fn is_running(&mut self) -> bool {
        self.0.as_mut().unwrap().try_wait().unwrap().is_none()
    }

    pub fn finish(mut self) -> Ran {
        let output = self.0.take().unwrap().wait_with_output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Ran { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// A test's folder, and its turn on the machine.
///
/// Under `cargo nextest` each test has a process, and `.config/nextest.toml` deals the turns. Under `cargo test`
/// they share one, so a test that hangs ends the whole run.
pub struct Turn {
    folder: TempDir,
    _watchdog: mpsc::Sender<()>,
}

/// The part of a turn's folder that has only what its test puts there.
const OWN: &str = "t";

static TURNS_TAKEN: Mutex<usize> = Mutex::new(0);
static TURN_ENDED: Condvar = Condvar::new();

impl Turn {
    pub fn take() -> Turn {
        let mut taken = TURNS_TAKEN.lock();
        TURN_ENDED.wait_while(&mut taken, |taken| *taken >= cores().div_ceil(4));
        *taken += 1;
        let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        // Otherwise a program that a test ships would have all of this checkout for its project, with its build.
        fs::write(folder.path().join("pyproject.toml"), "").unwrap();
        fs::create_dir(folder.path().join(OWN)).unwrap();
        let (watchdog, ended) = mpsc::channel();
        let (test, path) = (thread::current(), folder.path().to_owned());
        thread::spawn(move || {
            if ended.recv_timeout(Duration::from_secs(600)) == Err(RecvTimeoutError::Timeout) {
                let text = format!("{:?} hangs; see {}\n", test.name(), path.display());
                let _ = std::io::Write::write_all(&mut std::io::stderr(), text.as_bytes());
                std::process::exit(1);
            }
        });
        Turn { folder, _watchdog: watchdog }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(OWN).join(name)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("The test's files and logs are in {}", self.folder.path().display());
            self.folder.disable_cleanup(true);
        }
        *TURNS_TAKEN.lock() -= 1;
        TURN_ENDED.notify_one();
    }
}

/// An `allback up`.
pub struct Up {
    pub process: Process,
    pub dir: PathBuf,
    pub join: String,
}

impl Up {
    /// A cluster whose workers know the benchmarks' tasks.
    pub fn new(turn: &Turn, flags: &str) -> Up {
        Up::with_program(turn, flags, &[])
    }

    /// A cluster whose workers know the tasks of these tests.
    pub fn with_test_tasks(turn: &Turn, flags: &str) -> Up {
        let this = std::env::current_exe().unwrap();
        let test = ["--exact", "tasks::worker_program", "--ignored", "--nocapture"];
        Up::with_program(turn, flags, &[&[this.to_str().unwrap()], &test[..]].concat())
    }

    pub fn with_program(turn: &Turn, flags: &str, program: &[&str]) -> Up {
        let dir = turn.path("cluster");
        let _ = fs::remove_file(dir.join("cluster.json"));
        eventually("no other cluster has its ports", || !has_lost_its_ports(&dir));
        let mut command = allback(&format!("up {flags} --dir"));
        let mut process = Process::start(command.arg(&dir).arg("--").args(program));
        eventually("the cluster is ready", || {
            assert!(process.is_running(), "`up` has ended");
            dir.join("cluster.json").exists()
        });
        let join = describe(&dir)["join"].as_str().unwrap().into();
        Up { process, dir, join }
    }

    pub fn client(&self) -> Client {
        connect(&self.join)
    }

    /// `allback` with these arguments, on this cluster.
    pub fn command(&self, args: &str) -> Command {
        allback(&format!("{args} --join {}", self.join))
    }

    pub fn run(&self, args: &str) -> Ran {
        run(&mut self.command(args))
    }

    pub fn status_page(&self) -> String {
        describe(&self.dir)["status_page"].as_str().unwrap().into()
    }

    /// The processes in `cluster.json`.
    pub fn processes(&self) -> Vec<Value> {
        describe(&self.dir)["processes"].as_array().unwrap().clone()
    }

    pub fn pids(&self, role: &str) -> Vec<u32> {
        let processes = self.processes().into_iter().filter(|process| process["role"] == role);
        processes.map(|process| process["pid"].as_u64().unwrap() as u32).collect()
    }

    /// Kills a worker and the leader of a bank. `up` starts them again.
    pub fn kill_worker_and_leader(&self, client: &Client, worker: usize, bank: usize) {
        let mut statuses = std::iter::repeat_with(|| client.status().unwrap());
        let mut status = statuses.find(|status| status.unreachable.is_empty()).unwrap();
        let leader = status.banks.swap_remove(bank).leader.unwrap();
        let leader = self.processes().into_iter().find(|process| process["address"] == leader);
        signal(self.pids("worker")[worker], libc::SIGKILL);
        signal(leader.unwrap()["pid"].as_u64().unwrap() as u32, libc::SIGKILL);
    }

    /// How many saved copies of tables the workers' disks hold, and whatever else takes up room beside them.
    pub fn table_files(&self) -> usize {
        fs::read_dir(&self.dir).unwrap().map(|entry| table_files_in(&entry.unwrap().path())).sum()
    }

    /// Waits until no table is live, and the disks show it.
    #[track_caller]
    pub fn expect_no_tables(&self, client: &Client) {
        within(30, "no table is left", || {
            total(client, |b| b.tables_live) == 0 && self.table_files() == 0
        });
    }
}

/// While a cluster is down, another test's may draw its block of 16 ports, and listens on the first.
fn has_lost_its_ports(dir: &Path) -> bool {
    let Ok(layout) = fs::read(dir.join("layout.json")) else { return false };
    let layout: Value = serde_json::from_slice(&layout).unwrap();
    let banks = layout["banks"].as_array().unwrap().iter();
    banks.chain([&layout["workers"]]).flat_map(|it| it.as_array().unwrap()).any(|port| {
        let first = SocketAddr::from(([127, 0, 0, 1], port.as_u64().unwrap() as u16 / 16 * 16));
        let dialed = TcpStream::connect_timeout(&first, Duration::from_secs(1));
        !dialed.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    })
}

/// The same as [`Up::table_files`], for one data folder.
pub fn table_files_in(folder: &Path) -> usize {
    let files = fs::read_dir(folder.join("tables")).into_iter().flatten().flatten();
    files.flat_map(|file| crate::copies::in_file(file.path())).count()
}

pub fn connect(join: &str) -> Client {
    let join = join.split(',').map(Into::into).collect();
    let connect_timeout = Duration::from_secs(60);
    Client::connect(ClientOptions { join, credentials: None, connect_timeout }).unwrap()
}

/// Adds up a figure over the banks, once all of them answer.
pub fn total(client: &Client, figure: impl Fn(&BankStatus) -> u64) -> u64 {
    let mut statuses = std::iter::repeat_with(|| client.status().unwrap());
    statuses.find(|status| status.unreachable.is_empty()).unwrap().banks.iter().map(figure).sum()
}

#[track_caller]
pub fn done(job: &Job) -> JobStatus {
    let status = job.wait_timeout(Duration::from_secs(120)).unwrap();
    assert_eq!(status.verdict, Some(Verdict::Done), "{status:?}");
    status
}

/// How long a search of 15 queens may take under faults: 120 s, unless the search of 14 that
/// `submit` starts, without faults, shows that this machine is too slow for that.
pub fn time_for_15_queens(submit: impl FnOnce() -> Job) -> Duration {
    let began = Instant::now();
    assert_eq!(done(&submit()).counters["solutions"], 365_596);
    // A row more is over eight times the work. The kills may make that three times as slow.
    (3 * 8 * began.elapsed()).max(Duration::from_secs(120))
}

/// Like [`done`], but within `limit`, and some task must finish every 15 s.
#[track_caller]
pub fn done_without_a_stall(job: &Job, limit: Duration) -> JobStatus {
    let (began, mut finished) = (Instant::now(), job.status().unwrap().tally.finished);
    while let status = job.wait_timeout(Duration::from_secs(15)).unwrap()
        && status.verdict.is_none()
    {
        assert!(status.tally.finished > finished, "no task has finished for 15 s: {status:?}");
        assert!(began.elapsed() < limit, "it is not done after {limit:?}: {status:?}");
        finished = status.tally.finished;
    }
    done(job)
}

/// Why a job failed.
#[track_caller]
pub fn failure(job: &Job) -> String {
    match job.wait_timeout(Duration::from_secs(120)).unwrap().verdict {
        Some(Verdict::Failed { reason }) => reason,
        other => panic!("expected a failure, not {other:?}"),
    }
}

#[track_caller]
pub fn eventually(what: &str, condition: impl FnMut() -> bool) {
    within(120, what, condition);
}

#[track_caller]
pub fn within(seconds: u64, what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed().as_secs() < seconds, "waited {seconds} s in vain until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn signal(pid: u32, signal: i32) {
    // SAFETY: kill touches no memory.
    unsafe { libc::kill(pid as i32, signal) };
}

/// A process that has ended but was not yet reaped is gone too.
pub fn is_gone(pid: u32) -> bool {
    !fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

/// An address where nothing listens, and that no other test and no outgoing connection will take.
pub fn free_address() -> String {
    let host = format!("127.{}.{}.2", fastrand::u8(1..), fastrand::u8(..));
    TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string()
}

pub fn describe(dir: &Path) -> Value {
    serde_json::from_slice(&fs::read(dir.join("cluster.json")).unwrap()).unwrap()
}

/// What a test draws its faults and loads from. `ALLBACK_TEST_SEED` gives it other draws.
pub fn seeded() -> fastrand::Rng {
    let seed = std::env::var("ALLBACK_TEST_SEED").map_or(0, |it| it.parse().unwrap());
    eprintln!("ALLBACK_TEST_SEED={seed}");
    fastrand::Rng::with_seed(seed)
}

fn cores() -> usize {
    thread::available_parallelism().unwrap().get()
}

/// Compiles this C into a library for `LD_PRELOAD`.
pub fn preloadable(turn: &Turn, source: &str) -> PathBuf {
    let [file, library] = ["preload.c", "preload.so"].map(|it| turn.path(it));
    std::fs::write(&file, source).unwrap();
    let ran = run(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(file));
    assert_eq!(ran.code, Some(0), "{}", ran.stderr);
    library
}
