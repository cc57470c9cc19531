//! Nodes come and go while a job runs.

use allback::Client;
use allback::status::EventKind;

use crate::api::expect_tree;
use crate::harness::*;
use crate::tasks::{Do, Gate};

/// Creates a bank as an operator would, and starts its three replicas.
fn start_bank(turn: &Turn, bank: u16, peers: &[String; 3], flags: &str) -> Vec<Process> {
    let create = format!("bank create --json --bank {bank} --peers {} --dir", peers.join(","));
    run(allback(&create).arg(turn.path(&peers[0]))).json();
    peers.iter().map(|address| start_replica(turn, bank, address, flags)).collect()
}

fn start_replica(turn: &Turn, bank: u16, address: &str, flags: &str) -> Process {
    let args = format!("bank --bank {bank} --listen {address} --domain {address} {flags} --dir");
    Process::start(allback(&args).arg(turn.path(address)))
}

fn voters(client: &Client) -> Vec<String> {
    let replicas = client.status().unwrap().banks.into_iter().flat_map(|bank| bank.replicas);
    replicas.filter(|replica| replica.voter && replica.healthy).map(|r| r.address).collect()
}

#[test]
fn a_worker_drains_on_sigterm() {
    let turn = Turn::take();
    let (up, gate) =
        (Up::with_test_tasks(&turn, "--banks 1 --workers 3 --slots 8"), Gate::new(&turn, "gate"));
    let client = up.client();
    let waiting = client.submit("waiting", &Do::Wait(gate.clone())).unwrap();
    let tree = client.submit("tree", &Do::tree(10, 20)).unwrap();
    let pid = gate.first_arrival();
    eventually("the job is under way", || tree.status().unwrap().tally.finished > 200);
    signal(pid, libc::SIGTERM);
    // As from a parent that got the same signal.
    std::thread::sleep(std::time::Duration::from_millis(20));
    signal(pid, libc::SIGTERM);
    expect_tree(&tree, 10);
    assert!(!is_gone(pid), "it waits for its running task");

    gate.open();
    done(&waiting);
    within(10, "it has left", || is_gone(pid));
    assert_eq!(gate.arrived(), [pid], "the task ran once");
    let fenced = client.events(false).any(|e| matches!(e.unwrap().kind, EventKind::Fenced { .. }));
    assert!(!fenced);
}

#[test]
fn a_later_second_signal_cuts_a_drain_short() {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 1 ALLBACK_DRAIN_TIMEOUT=1h";
    let (up, gate) = (Up::with_test_tasks(&turn, flags), Gate::new(&turn, "gate"));
    let waiting = up.client().submit("waiting", &Do::Wait(gate.clone())).unwrap();
    let pid = gate.first_arrival();
    within(20, "it has left without its task", || {
        // Those of the first second are taken for echoes of the first.
        // SAFETY: kill touches no memory.
        unsafe { libc::kill(pid as i32, libc::SIGTERM) };
        std::thread::sleep(std::time::Duration::from_millis(400));
        is_gone(pid)
    });
    gate.open();
    done(&waiting);
    assert_eq!(gate.arrived().len(), 2, "the task ran again");
}

#[test]
fn a_bank_and_workers_are_added_while_a_job_runs() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 3 --slots 4");
    let bench = Process::capture(
        &mut up.command("bench search --tasks 30000 --depth 100 --task-ms 10 --json"),
    );
    let client = up.client();
    eventually("the job is under way", || {
        client.jobs().unwrap().iter().any(|job| job.tally.finished > 0)
    });

    let peers = [(); 3].map(|()| free_address());
    let _bank = start_bank(&turn, 1, &peers, &format!("--join {}", up.join));
    let mut command = up.command("worker --count 2 --bank 1 --slots 32");
    let workers = Process::start(command.arg("--dir").arg(turn.path("added")));
    assert_eq!(bench.finish().json()["tasks"], 30_000);
    for worker in ["added/worker-0", "added/worker-1"] {
        let runs = run(allback("meter --json").arg(turn.path(worker))).json()["runs"].as_u64();
        assert!(runs > Some(3_000), "{runs:?}");
    }
    signal(workers.pid(), libc::SIGTERM);
    assert_eq!(workers.finish().code, Some(0));
    within(5, "they have left", || total(&client, |bank| bank.workers.len() as u64) == 3);
}

#[test]
fn workers_move_to_a_bank_that_is_added_and_lose_no_work() {
    let turn = Turn::take();
    let peers = [(); 3].map(|()| free_address());
    let join = peers.join(",");
    let _first_bank = start_bank(&turn, 0, &peers, "--copies 1");
    let mut command = allback(&format!("worker --count 4 --slots 2 --join {join} --dir"));
    let _workers = Process::start(command.arg(turn.path("workers")));
    let client = connect(&join);
    eventually("they have joined", || total(&client, |bank| bank.workers.len() as u64) == 4);

    let _late = start_bank(
        &turn,
        1,
        &[(); 3].map(|()| free_address()),
        &format!("--copies 1 --join {join}"),
    );
    let bench = format!("bench search --tasks 7000 --depth 100 --task-ms 20 --json --join {join}");
    let mut bench = Process::capture(&mut allback(&bench));
    let workers =
        || client.status().unwrap().banks.iter().map(|it| it.workers.len()).collect::<Vec<_>>();
    eventually("one has moved", || workers().get(1) > Some(&0));
    assert!(bench.is_running());
    eventually("they are even", || workers() == [2, 2]);
    assert_eq!(bench.finish().json()["tasks"], 7000);
    assert_eq!(total(&client, |bank| bank.totals.fenced), 0);
}

#[test]
fn a_spare_replaces_a_dead_replica_while_a_job_runs() {
    let turn = Turn::take();
    let (peers, spare) = ([(); 3].map(|()| free_address()), free_address());
    let (join, flags) = (peers.join(","), "--replace-after-ms 2000 --copies 1");
    let mut replicas = start_bank(&turn, 0, &peers, flags);
    let client = connect(&join);
    eventually("all three vote", || voters(&client).len() == 3);
    let _spare = start_replica(&turn, 0, &spare, &format!("{flags} --peers {join}"));
    let _worker = Process::start(
        allback(&format!("worker --slots 8 --join {join} --dir")).arg(turn.path("worker")),
    );
    let bench = format!("bench search --tasks 10000 --depth 100 --task-ms 10 --json --join {join}");
    let mut bench = Process::capture(&mut allback(&bench));
    eventually("the job is under way", || {
        client.jobs().unwrap().iter().any(|job| job.tally.finished > 0)
    });

    drop(replicas.remove(0));
    eventually("the spare votes", || voters(&client).contains(&spare));
    // From here on, nothing is committed without the spare.
    assert!(bench.is_running());
    drop(replicas.remove(0));
    assert_eq!(bench.finish().json()["tasks"], 10_000);
}
