//! Workers from a real Slurm, which each test starts for itself: four nodes of two cores.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use allback::{Client, ClientOptions, Job};

use crate::api::expect_tree;
use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};

struct Slurm {
    /// It stops Slurm when its input closes, even if the tests are killed.
    script: Child,
    conf: String,
}

impl Slurm {
    fn start() -> Slurm {
        let mut script =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/with-slurm.sh"));
        script.args(["sh", "-c", "echo $SLURM_CONF; cat"]).stdin(Stdio::piped());
        let mut script = script.stdout(Stdio::piped()).spawn().unwrap();
        let conf = BufReader::new(script.stdout.take().unwrap()).lines().next();
        Slurm { script, conf: conf.expect("Slurm could not be set up: see above").unwrap() }
    }

    /// Starts `allback`, with allocations of a whole node, and logs what it says in `NAME.log`.
    fn allback(
        &self,
        turn: &Turn,
        name: &str,
        args: &str,
        sbatch: &str,
        program: &[&str],
    ) -> Process {
        let mut command = allback(args);
        command.arg("--dir").arg(turn.path(name)).arg(format!("--sbatch=--exclusive {sbatch}"));
        command.arg("--").args(program).env("SLURM_CONF", &self.conf);
        Process::start(command.stderr(File::create(turn.path(&format!("{name}.log"))).unwrap()))
    }

    /// A cluster whose allocations know the tasks of these tests.
    fn up(&self, turn: &Turn, name: &str, flags: &str, sbatch: &str) -> (Process, Client) {
        let args = format!("up --slurm --advertise 127.0.0.1 {flags}");
        let this = std::env::current_exe().unwrap();
        let program = [this.to_str().unwrap(), "--exact", "tasks::worker_program", "--ignored"];
        let mut process = self.allback(turn, name, &args, sbatch, &program);
        let description = turn.path(name).join("cluster.json");
        eventually("the cluster is ready", || {
            assert!(process.is_running(), "{}", said(turn, name));
            description.exists()
        });
        let json: serde_json::Value =
            serde_json::from_slice(&fs::read(description).unwrap()).unwrap();
        let mut options = ClientOptions::new(json["join"].as_str().unwrap().split(','));
        options.credentials = json["credentials"].as_str().map(PathBuf::from);
        (process, Client::connect(options).unwrap())
    }

    /// The ids of a cluster's allocations in these states. `R,PD,CG` are all that have not ended.
    fn jobs(&self, name: &str, states: &str) -> Vec<String> {
        let mut squeue = Command::new("squeue");
        squeue.args(["--noheader", "--format=%i %j", "--states", states]);
        let listed = run(squeue.env("SLURM_CONF", &self.conf));
        assert_eq!(listed.code, Some(0), "{listed:?}");
        let ours = listed.stdout.lines().filter(|line| line.ends_with(&format!("/{name}")));
        ours.map(|line| line.split(' ').next().unwrap().into()).collect()
    }

    fn live(&self, name: &str) -> Vec<String> {
        self.jobs(name, "R,PD,CG")
    }
}

impl Drop for Slurm {
    fn drop(&mut self) {
        let _ = self.script.wait();
    }
}

fn said(turn: &Turn, name: &str) -> String {
    fs::read_to_string(turn.path(&format!("{name}.log"))).unwrap()
}

fn wait_at(client: &Client, gate: &Gate, name: &str, tasks: usize) -> Job {
    let each = Do::Spawn(Box::new(Do::Wait(gate.clone())));
    client.submit(name, &Do::All(vec![each; tasks])).unwrap()
}

#[test]
fn two_clusters_grow_and_shrink_side_by_side_and_keep_their_tables() {
    if skips_unless("test $(id -u) = 0") {
        return;
    }
    let (turn, slurm) = (Turn::take(), Slurm::start());
    let (_large, large) = slurm.up(&turn, "large", "--max-allocations 3 --idle-timeout 3s", "");
    let (small_up, small) =
        slurm.up(&turn, "small", "--max-allocations 1 --cores-per-worker 1", "");
    let table = large.put(pattern(3 << 20)).unwrap();
    assert!(slurm.jobs("large", "all").is_empty(), "no task has waited yet");

    let gates = ["large", "small"].map(|name| Gate::new(&turn, &format!("{name}-gate")));
    let many = wait_at(&large, &gates[0], "job", 40);
    // Both have tasks for more allocations than they may have.
    let _few = wait_at(&small, &gates[1], "job", 8);
    eventually("three workers have tasks", || gates[0].arrived().len() == 3);
    eventually("both workers have a task", || gates[1].arrived().len() == 2);
    assert_eq!((slurm.jobs("large", "all").len(), slurm.jobs("small", "all").len()), (3, 1));

    gates[0].open();
    done(&many);
    let (creator, reader) = (gates[0].clone(), gates[0].clone());
    let passed = large.submit("put", &Do::PutAndPass { len: 5 << 20, creator, reader }).unwrap();
    assert_eq!(done(&passed).counters["bytes"], 5 << 20, "a worker without a disk can put");
    eventually("the idle allocations have ended", || slurm.live("large").is_empty());
    assert_eq!(slurm.jobs("large", "COMPLETED"), slurm.jobs("large", "all"));
    assert_eq!(slurm.live("small").len(), 1, "its tasks are still running");
    assert_eq!(total(&large, |bank| bank.totals.fenced), 0);

    let read = large.submit("read", &Do::All(vec![Do::Read(table), Do::Wait(gates[1].clone())]));
    eventually("a new allocation has read the table", || gates[1].arrived().len() == 3);
    signal(small_up.pid(), libc::SIGINT);
    eventually("Ctrl-C has cancelled its allocation", || slurm.live("small").is_empty());
    gates[1].open();
    assert_eq!(done(&read.unwrap()).counters["bytes"], 3 << 20);
    assert_eq!(gates[1].arrived().len(), 3, "the other cluster's task was not disturbed");
}

#[test]
fn an_allocation_drains_before_its_time_limit_and_is_replaced() {
    if skips_unless("test $(id -u) = 0") {
        return;
    }
    let (turn, slurm) = (Turn::take(), Slurm::start());
    let (_up, client) = slurm.up(&turn, "cluster", "--max-allocations 2", "--time=1");
    let gate = Gate::new(&turn, "gate");
    let long = wait_at(&client, &gate, "long", 1);
    let pid = gate.first_arrival();
    let first = slurm.live("cluster");
    within(50, "it drains", || said(&turn, "cluster").contains("near its time limit"));

    expect_tree(&client.submit("next", &Do::tree(3, 0)).unwrap(), 3);
    assert!(!is_gone(pid), "it waits for its running task");
    gate.open();
    done(&long);
    eventually("it has ended by itself", || slurm.jobs("cluster", "COMPLETED").contains(&first[0]));
    assert_eq!(gate.arrived(), [pid], "the task ran once");
    assert_eq!(total(&client, |bank| bank.totals.fenced), 0);
}

#[test]
fn a_new_process_takes_over_the_allocations_and_they_end_with_their_cluster() {
    if skips_unless("test $(id -u) = 0") {
        return;
    }
    let (turn, slurm) = (Turn::take(), Slurm::start());
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let this = std::env::current_exe().unwrap();
    let program = [this.to_str().unwrap(), "--exact", "tasks::worker_program", "--ignored"];
    let args = format!("slurm --join {} --max-allocations 1 --idle-timeout 3s", up.join);
    let start = || slurm.allback(&turn, "scaler", &args, "", &program);
    let (scaler, _job) = (start(), wait_at(&client, &gate, "job", 9));
    gate.first_arrival();

    drop(scaler);
    let scaler = start();
    eventually("it knows the allocation", || said(&turn, "scaler").contains("has joined"));
    assert_eq!(slurm.jobs("scaler", "all").len(), 1);
    drop((scaler, up));
    within(30, "the orphan has ended", || slurm.live("scaler").is_empty());
}

#[test]
fn an_idle_timeout_of_zero_does_not_end_an_allocation_that_is_at_work() {
    if skips_unless("test $(id -u) = 0") {
        return;
    }
    let (turn, slurm) = (Turn::take(), Slurm::start());
    let (_up, client) = slurm.up(&turn, "cluster", "--idle-timeout 0s", "");
    let gate = Gate::new(&turn, "gate");
    let job = wait_at(&client, &gate, "job", 1);
    let pid = gate.first_arrival();
    // By then the allocation has looked whether its cluster is still there.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(!is_gone(pid));
    gate.open();
    done(&job);
}

#[test]
fn mistakes_are_explained_and_not_repeated_at_once() {
    if skips_unless("test $(id -u) = 0") {
        return;
    }
    let (turn, slurm) = (Turn::take(), Slurm::start());
    let args = "up --slurm --advertise 127.0.0.1";
    assert_eq!(slurm.allback(&turn, "typo", args, "--partition=mian", &[]).finish().code, Some(1));
    assert!(said(&turn, "typo").contains("invalid partition"), "{}", said(&turn, "typo"));
    let mut without_slurm = allback(args);
    without_slurm.arg("--dir").arg(turn.path("laptop")).env("PATH", turn.path("bin"));
    fs::create_dir(turn.path("bin")).unwrap();
    symlink("/bin/sh", turn.path("bin/sh")).unwrap();
    run(&mut without_slurm).assert_error("cannot run Slurm's sbatch");

    run(without_slurm.arg("--sbatch=--array=1-9")).assert_error("one plain job");

    let up = Up::new(&turn, "--banks 1 --workers 1");
    let program = ["sh", "-c", "echo no licence server; exit 1"];
    let _scaler =
        slurm.allback(&turn, "broken", &format!("slurm --join {}", up.join), "", &program);
    let _job = up.client().submit("job", &Do::Count).unwrap();
    eventually("it says why", || said(&turn, "broken").contains("| no licence server"));
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(slurm.jobs("broken", "all").len(), 1);
}

#[test]
fn an_allocation_whose_worker_is_stopped_is_replaced() {
    if skips_unless("test $(id -u) = 0") {
        return;
    }
    let (turn, slurm) = (Turn::take(), Slurm::start());
    let (_up, client) = slurm.up(&turn, "cluster", "--max-allocations 2", "");
    let gate = Gate::new(&turn, "gate");
    let job = wait_at(&client, &gate, "job", 1);
    let pid = gate.first_arrival();
    signal(pid, libc::SIGSTOP);
    gate.open();
    within(60, "the task runs elsewhere", || gate.arrived().len() == 2);
    done(&job);
    signal(pid, libc::SIGCONT);
}

#[test]
fn slurms_reason_is_given_for_an_allocation_that_never_starts() {
    if skips_unless("test $(id -u) = 0") {
        return;
    }
    let (turn, slurm) = (Turn::take(), Slurm::start());
    let (_up, client) = slurm.up(&turn, "cluster", "", "--time=5:00:00");
    let _job = client.submit("job", &Do::Count).unwrap();
    eventually("it says why", || said(&turn, "cluster").contains("PartitionTimeLimit"));
}

/// Two real clusters would need Slurm's database, so this site is a stand-in. A task waits at its cluster.
struct Site {
    up: Up,
    _job: Job,
    turn: Turn,
}

impl Site {
    fn new(answer: &str) -> Site {
        let turn = Turn::take();
        let (up, site) = (Up::new(&turn, "--banks 1 --workers 1"), turn.path("site"));
        fs::create_dir(&site).unwrap();
        fs::write(site.join("answer"), answer).unwrap();
        let stand_in = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/other_site.sh");
        for name in ["sbatch", "squeue", "scancel"] {
            symlink(stand_in, site.join(name)).unwrap();
        }
        Site { _job: up.client().submit("job", &Do::Count).unwrap(), up, turn }
    }

    /// Starts `allback slurm`, and waits until it has said these `words`.
    fn scale_until(&self, sbatch: &str, words: &str) -> Process {
        let Site { up, turn, .. } = self;
        let flags = format!("--max-allocations 1 --sbatch={sbatch}");
        let mut command = allback(&format!("slurm --join {} {flags} --dir", up.join));
        let path = format!("{}:/usr/bin:/bin", turn.path("site").display());
        command.arg(turn.path("scaler")).env("PATH", path);
        let scaler = Process::start(command.stderr(File::create(turn.path("scaler.log")).unwrap()));
        eventually(words, || said(turn, "scaler").contains(words));
        scaler
    }

    /// How many jobs were ever submitted, and how many the stop has left.
    fn stop(&self, scaler: Process) -> [usize; 2] {
        signal(scaler.pid(), libc::SIGTERM);
        assert_eq!(scaler.finish().code, Some(0));
        let read = |file| fs::read_to_string(self.turn.path(file)).unwrap();
        ["site/submitted", "site/queue"].map(|file| read(file).lines().count())
    }
}

#[test]
fn allocations_on_another_cluster_are_found_behind_a_banner_and_taken_over_and_cancelled() {
    let site =
        Site::new(r#"echo Welcome to the site; echo "$id;other"; echo You have 12 hours left"#);
    drop(site.scale_until("--clusters=other", "for allocation 1."));
    drop(site.scale_until("--clusters=other", "Allocation 1 has not started"));
    let with_other_flags = site.scale_until("--exclusive", "Allocation 1 has not started");
    assert_eq!(site.stop(with_other_flags), [1, 0]);
}

#[test]
fn an_allocation_on_another_cluster_is_cancelled_though_the_answer_of_sbatch_was_lost() {
    let site = Site::new("echo Socket timed out >&2; exit 1");
    assert_eq!(site.stop(site.scale_until("-Mhome,other", "Socket timed out")), [1, 0]);
}

#[test]
fn an_allocation_is_found_though_sbatch_gives_no_id_or_several_or_renames_it() {
    for answer in
        ["", "echo $id; echo Hours left:; echo 12", "sed -i s/allback:.*/ours/ queue; echo $id"]
    {
        let site = Site::new(answer);
        assert_eq!(site.stop(site.scale_until("-Mother", "for allocation 1.")), [1, 0], "{answer}");
    }
}
