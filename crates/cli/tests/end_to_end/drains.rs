//! `drain --wait` and `ready` let an operator take a machine away, so neither may take silence for a yes.

use std::collections::BTreeMap;

use allback::Client;

use crate::harness::*;

/// Machines with a replica of each bank. The first three have the seats.
struct Machines<'a> {
    turn: &'a Turn,
    client: Client,
    /// By bank and machine.
    addresses: Vec<[String; 4]>,
    replicas: BTreeMap<(usize, usize), Process>,
}

impl<'a> Machines<'a> {
    fn start(turn: &'a Turn, banks: usize, count: usize) -> Self {
        let addresses = Vec::from_iter((0..banks).map(|_| [(); 4].map(|()| free_address())));
        let mut replicas = BTreeMap::new();
        for (bank, own) in addresses.iter().enumerate() {
            let create = format!("bank create --json --bank {bank} --peers {}", own[..3].join(","));
            run(allback(&create).arg("--dir").arg(turn.path(&own[0]))).json();
            replicas.extend((0..count).map(|n| ((bank, n), replica(turn, &addresses, bank, n))));
        }
        let client = connect(&addresses[0].join(","));
        let machines = Machines { turn, client, addresses, replicas };
        machines.expect_healthy(banks * count);
        machines
    }

    fn expect_healthy(&self, count: usize) {
        eventually("so many replicas are healthy", || {
            total(&self.client, |bank| bank.replicas.iter().filter(|it| it.healthy).count() as u64)
                == count as u64
        });
    }

    fn expect_workers(&self, count: u64) {
        eventually("so many workers are live", || {
            total(&self.client, |bank| bank.workers.len() as u64) == count
        });
    }

    fn command(&self, args: &str) -> std::process::Command {
        allback(&format!("{args} --join {}", self.addresses[0].join(",")))
    }

    fn worker(&self, n: usize) -> Process {
        let mut command =
            self.command(&format!("worker --slots 1 --host-label m{n} --domain m{n}"));
        Process::start(command.arg("--dir").arg(self.turn.path(&format!("worker-{n}"))))
    }

    fn is_ready(&self, n: usize) -> bool {
        run(&mut self.command(&format!("ready m{n}"))).code == Some(0)
    }
}

fn replica(turn: &Turn, addresses: &[[String; 4]], bank: usize, n: usize) -> Process {
    let (address, join) = (&addresses[bank][n], addresses[0].join(","));
    let mut command = allback(&format!(
        "bank --bank {bank} --listen {address} --join {join} --host-label m{n} --domain m{n} \
         --replace-after-ms 600000 --dir"
    ));
    Process::start(command.arg(turn.path(address)))
}

#[test]
fn a_machine_is_not_ready_while_one_of_its_replicas_is_down_or_has_no_leader() {
    let turn = Turn::take();
    let mut machines = Machines::start(&turn, 2, 4);
    eventually("all are ready", || (0..4).all(|n| machines.is_ready(n)));
    machines.replicas.remove(&(1, 0));
    machines.expect_healthy(7);
    assert!(!machines.is_ready(0));
    assert!(!machines.is_ready(3), "its spare has not taken the seat yet");
    machines.replicas.remove(&(1, 1));
    assert!(!machines.is_ready(1));
    for n in 0..2 {
        machines.replicas.insert((1, n), replica(&turn, &machines.addresses, 1, n));
    }
    eventually("all are ready", || (0..4).all(|n| machines.is_ready(n)));
}

#[test]
fn drain_fails_while_a_replica_of_its_host_is_down_and_has_a_seat() {
    let turn = Turn::take();
    let mut machines = Machines::start(&turn, 2, 4);
    machines.replicas.remove(&(1, 0));
    machines.expect_healthy(7);
    run(&mut machines.command("drain m0 --wait --timeout 5s")).assert_error("");
}

#[test]
fn a_seat_that_is_down_holds_up_only_its_own_host_even_under_a_leader_that_never_heard_it() {
    let turn = Turn::take();
    let mut machines = Machines::start(&turn, 1, 3);
    let _worker = machines.worker(3);
    machines.expect_workers(1);
    machines.replicas.clear();
    for n in 1..3 {
        machines.replicas.insert((0, n), replica(&turn, &machines.addresses, 0, n));
    }
    let is_ready =
        |n| run(&mut machines.command(&format!("ready m{n} --no-takeover"))).code == Some(0);
    eventually("another machine is ready", || is_ready(1));
    assert_eq!(machines.client.status().unwrap().banks[0].replicas[0].host, "m0");
    assert!(!is_ready(0));
    eventually("the worker is back", || is_ready(3));
    run(&mut machines.command("ready m3")).assert_error("its next replica may be starting");
    run(&mut machines.command("drain m3 --wait --json")).json();
}

#[test]
fn drain_of_hosts_whose_workers_are_all_down_does_not_forget_their_tables() {
    let turn = Turn::take();
    let machines = Machines::start(&turn, 1, 4);
    let workers = [0, 1, 2].map(|n| machines.worker(n));
    machines.expect_workers(3);
    let _table = machines.client.put("bytes").unwrap();
    drop(workers);
    machines.expect_workers(0);
    run(&mut machines.command("drain m0 --wait")).assert_error("1 tables still need");
}

#[test]
fn drain_fails_for_a_worker_that_never_heard_its_notice_but_not_for_one_that_was_killed() {
    let turn = Turn::take();
    let machines = Machines::start(&turn, 1, 3);
    let [silent, killed, _other] = [3, 4, 5].map(|n| machines.worker(n));
    // Its answer says nothing of the other there.
    let _neighbour = Process::start(&mut machines.command("worker --slots 1 --host-label m3"));
    machines.expect_workers(4);
    signal(silent.pid(), libc::SIGSTOP);
    drop(killed);
    let drains =
        [3, 4].map(|n| Process::capture(&mut machines.command(&format!("drain m{n} --json"))));
    let [of_silent, of_killed] = drains.map(Process::finish);
    // On a busy machine the fence may come first.
    let is_late =
        |it: &Ran| it.stderr.contains("no worker runs") || it.stdout.contains("\"workers\":1");
    assert!(is_late(&of_silent) || of_silent.stderr.contains("fell silent"), "{of_silent:?}");
    assert!(is_late(&of_killed) || of_killed.code == Some(0), "{of_killed:?}");
}

#[test]
fn a_worker_that_starts_during_a_drain_is_drained_too() {
    let turn = Turn::take();
    let mut machines = Machines::start(&turn, 1, 4);
    let mut old = Vec::from([4, 5, 6].map(|n| machines.worker(n)));
    machines.expect_workers(3);
    let table = machines.client.put("bytes").unwrap();
    let drain = Process::capture(&mut machines.command("drain m3 m4 m5 m6 --wait --json"));
    // The spare's end shows that the command has looked at the hosts.
    machines.replicas.remove(&(0, 3)).unwrap().finish();
    old.push(machines.worker(3));
    eventually("the latecomer has joined", || {
        machines.client.events(false).any(|it| it.unwrap().to_string().ends_with("on m3)"))
    });
    let _new = [0, 1, 2].map(|n| machines.worker(n));
    assert_eq!(drain.finish().json()["workers"], 4);
    old.into_iter().for_each(|worker| assert_eq!(worker.finish().code, Some(0)));
    assert_eq!(&*machines.client.map(&table).unwrap(), b"bytes");
}

#[test]
fn several_workers_of_one_command_end_with_the_code_for_a_drain() {
    let turn = Turn::take();
    let machines = Machines::start(&turn, 1, 3);
    let flags = "--count 2 --slots 1 --host-label m3 --drained-exit-code 42";
    let mut workers = Process::start(&mut machines.command(&format!("worker {flags}")));
    machines.expect_workers(2);
    run(&mut machines.command("drain m3 --json")).json();
    within(30, "they have ended", || !workers.is_running());
    assert_eq!(workers.finish().code, Some(42));
}

#[test]
fn tasks_are_said_to_wait_for_a_worker_if_all_stay_only_for_their_tables() {
    let turn = Turn::take();
    let machines = Machines::start(&turn, 1, 3);
    let _workers = [3, 4, 5].map(|n| {
        let flags = format!("--slots 1 --host-label m{n} --domain m{n} --drain-timeout 100ms");
        let mut command = machines.command(&format!("worker {flags}"));
        Process::start(command.arg("--dir").arg(turn.path(&format!("worker-{n}"))))
    });
    machines.expect_workers(3);
    let _table = machines.client.put("bytes").unwrap();
    let ids = || {
        let workers = machines.client.status().unwrap().banks.into_iter().flat_map(|it| it.workers);
        Vec::from_iter(workers.map(|it| it.id))
    };
    let first = ids();
    run(&mut machines.command("drain m3 m4 m5 --json")).json();
    eventually("they have joined again", || {
        ids().iter().filter(|it| !first.contains(it)).count() == 3
    });
    let _job = machines.client.submit_json("stuck", "unknown", "0").unwrap();
    within(30, "the status says so", || {
        let status = run(&mut machines.command("status --json")).json();
        status["waits"].as_array().unwrap().iter().any(|it| it["kind"] == "any_worker")
    });
}
