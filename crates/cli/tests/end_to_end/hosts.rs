//! A worker leaves nothing behind on its machine, and its output neither stops it nor fills a disk.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use allback::{Context, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

use crate::harness::*;

const WORKER: [&str; 4] = ["--exact", "hosts::worker_program", "--ignored", "--nocapture"];
/// Leaves a child, an orphan, and an orphan with no variables in a session of its own. Their ids go to `$0`.
const LITTER: &str = r#"exec >/dev/null 2>&1 </dev/null
    (sleep 600 & echo $! >>"$0"); (setsid env -i sleep 600 & echo $! >>"$0"); echo $$ >>"$0"; exec sleep 600"#;

#[test]
#[ignore = "not a test: it is run as a worker"]
fn worker_program() {
    crate::tasks::work(Worker::new().task::<Messy>());
}

#[derive(Serialize, Deserialize)]
enum Messy {
    Litter(PathBuf),
    /// Leaves orphans that end at once, and asks late how a child of its own has ended.
    Orphans,
    Print {
        megabytes: usize,
    },
    Abort,
}

impl Task for Messy {
    const NAME: &str = "messy";

    fn run(self, _: &mut Context) -> Result<(), TaskError> {
        match self {
            Messy::Litter(ids) => drop(Command::new("sh").args(["-c", LITTER]).arg(ids).spawn()?),
            Messy::Orphans => {
                let script = "for i in $(seq 50); do (sleep 0.1 &); done; exit 7";
                let mut child = Command::new("sh").args(["-c", script]).spawn()?;
                std::thread::sleep(Duration::from_secs(2));
                assert_eq!(child.wait()?.code(), Some(7));
            }
            Messy::Print { megabytes } => {
                let megabyte = format!("{}\n", "x".repeat(999)).repeat(1000);
                (0..megabytes)
                    .try_for_each(|_| std::io::stdout().write_all(megabyte.as_bytes()))?;
                eprintln!("printed {megabytes} MB");
            }
            Messy::Abort => {
                eprintln!("its last words");
                std::process::abort()
            }
        }
        Ok(())
    }
}

/// A bank without workers, and its address.
fn bank(turn: &Turn) -> (Process, String) {
    let (address, dir) = (free_address(), turn.path("bank"));
    run(allback(&format!("bank create --peers {address} --json --dir")).arg(&dir)).json();
    (Process::start(allback(&format!("bank --listen {address} --dir")).arg(dir)), address)
}

/// A worker of these tasks, behind `wrapper`, that ends with the test.
fn worker(wrapper: &str, join: &str) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).args(wrapper.split_whitespace());
    command.arg(std::env::current_exe().unwrap()).args(WORKER).env("ALLBACK_JOIN", join);
    command
}

fn wait_for_litter(ids: &PathBuf) -> Vec<u32> {
    let read = || fs::read_to_string(ids).unwrap_or_default();
    eventually("all three have started", || read().lines().count() == 3);
    let pids: Vec<u32> = read().lines().map(|line| line.parse().unwrap()).collect();
    assert!(!pids.iter().any(|&pid| is_gone(pid)));
    pids
}

#[test]
fn what_a_task_has_started_ends_with_its_worker_and_not_with_another() {
    let turn = Turn::take();
    let (_bank, join) = bank(&turn);
    let client = connect(&join);
    for how in [libc::SIGKILL, libc::SIGTERM] {
        let (own, ids) = (Process::start(&mut worker("", &join)), turn.path(&how.to_string()));
        done(&client.submit(&format!("litter-{how}"), &Messy::Litter(ids.clone())).unwrap());
        let other = Process::start(&mut worker("", &join));
        eventually("the other has joined", || {
            total(&client, |bank| bank.workers.iter().any(|it| it.pid == other.pid()).into()) == 1
        });
        drop(other);
        eventually("it is fenced", || total(&client, |bank| bank.workers.len() as u64) == 1);
        let pids = wait_for_litter(&ids);
        signal(own.pid(), how);
        eventually("they have ended", || pids.iter().all(|&pid| is_gone(pid)));
    }
}

#[test]
fn as_the_first_process_a_worker_reaps_orphans_but_not_a_tasks_own_child() {
    if skips_unless("unshare --map-root-user --pid --fork --mount-proc true") {
        return;
    }
    let turn = Turn::take();
    let (_bank, join) = bank(&turn);
    let wrapper = "unshare --map-root-user --pid --mount-proc --kill-child";
    let container = Process::start(&mut worker(wrapper, &join));
    let status = done(&connect(&join).submit("orphans", &Messy::Orphans).unwrap());
    assert_eq!(status.tally.requeued, 0);
    let children = |pid: &str| fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
    let first = children(&container.pid().to_string()).unwrap();
    let is_sleep =
        |pid: &str| fs::read(format!("/proc/{pid}/comm")).is_ok_and(|it| it == b"sleep\n");
    eventually("no zombie is left", || {
        !children(first.trim()).unwrap().split_whitespace().any(is_sleep)
    });
}

#[test]
fn output_that_nobody_reads_stalls_no_task_and_is_taken_up_again() {
    let turn = Turn::take();
    let (_bank, join) = bank(&turn);
    let (output, pipe) = std::io::pipe().unwrap();
    let mut child =
        worker("", &join).stdout(pipe.try_clone().unwrap()).stderr(pipe).spawn().unwrap();
    let client = connect(&join);
    done(&client.submit("unread", &Messy::Print { megabytes: 20 }).unwrap());

    let reader = std::thread::spawn(move || {
        let mut lines = BufReader::new(output).lines().map(Result::unwrap);
        lines.any(|line| line.contains("were dropped")) && lines.any(|line| line == "printed 0 MB")
    });
    eventually("a later line has been read", || {
        let name = format!("read-{}", fastrand::u64(..));
        done(&client.submit(&name, &Messy::Print { megabytes: 0 }).unwrap());
        reader.is_finished()
    });
    assert!(reader.join().unwrap());
    done(&client.submit("closed", &Messy::Print { megabytes: 1 }).unwrap());
    child.kill().and_then(|()| child.wait()).unwrap();
}

#[test]
fn a_reader_gets_every_line_even_of_a_worker_that_crashes() {
    let turn = Turn::take();
    let (_bank, join) = bank(&turn);
    let child = worker("", &join).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let reader = std::thread::spawn(move || child.wait_with_output().unwrap());
    let client = connect(&join);
    done(&client.submit("print", &Messy::Print { megabytes: 20 }).unwrap());
    client.submit("abort", &Messy::Abort).unwrap();
    let output = reader.join().unwrap();
    assert_eq!(
        output.stdout.lines().filter(|it| it.as_ref().unwrap().len() >= 999).count(),
        20_000
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("its last words"));
}

#[test]
fn a_local_clusters_logs_are_cut_and_keep_their_ends() {
    let turn = Turn::take();
    let this = std::env::current_exe().unwrap();
    let program = [&[this.to_str().unwrap()], &WORKER[..]].concat();
    let up = Up::with_program(&turn, "--workers 1 --banks 1", &program);
    let (client, log) = (up.client(), up.dir.join("logs/worker-0.log"));
    done(&client.submit("loud", &Messy::Print { megabytes: 200 }).unwrap());
    eventually("the log is cut", || (1..64 << 20).contains(&fs::metadata(&log).unwrap().len()));
    done(&client.submit("quiet", &Messy::Print { megabytes: 0 }).unwrap());
    let text = fs::read_to_string(log).unwrap();
    assert!(text.contains("printed 0 MB") && text.len() > 1_000_000);
}
