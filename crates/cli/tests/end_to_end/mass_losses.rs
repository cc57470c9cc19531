//! Many machines go at once, without notice and with their disks.

use std::collections::BTreeSet;
use std::ops::Range;

use allback::{Client, TableRef};

use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};
use crate::time_limits::lone_worker;

const TABLES: u64 = 60;

/// `up` keeps three copies only if it has three workers, and would start those again if they were killed.
fn banks_alone(turn: &Turn, banks: u16) -> Up {
    let up = Up::with_test_tasks(turn, &format!("--banks {banks} --workers 3"));
    up.pids("worker").into_iter().for_each(|pid| signal(pid, libc::SIGSTOP));
    await_workers(&up.client(), 0);
    up
}

/// A machine with a disk and a cache of its own. It is killed when this is dropped.
fn machine(turn: &Turn, up: &Up, number: u8, domain: &str, is_tables_only: bool) -> Process {
    let mut worker =
        if is_tables_only { up.command("worker --tables-only") } else { lone_worker(up) };
    worker.env("ALLBACK_DIR", turn.path(&format!("m{number}"))).env("ALLBACK_DOMAIN", domain);
    worker.env("ALLBACK_CACHE_NAME", format!("m{number}-{}", up.process.pid()));
    worker.env("ALLBACK_LISTEN", format!("127.0.1.{}:0", number + 1));
    Process::start(&mut worker)
}

fn await_workers(client: &Client, count: u64) {
    eventually("it has so many workers", || {
        total(client, |bank| bank.workers.len() as u64) == count
    });
}

#[test]
fn a_job_outlives_all_spot_machines_beside_two_that_last() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 2);
    let spot = |all: Range<u8>| Vec::from_iter(all.map(|n| machine(&turn, &up, n, "spot", false)));
    let _lasting = [100, 101].map(|n| machine(&turn, &up, n, "lasting", true));
    let (client, mut machines) = (up.client(), spot(0..6));
    await_workers(&client, 8);
    let (creator, reader) = (Gate::new(&turn, "creator"), Gate::new(&turn, "reader"));
    creator.open();
    let mut tasks =
        Vec::from_iter((0..TABLES).map(|_| client.put(pattern(1000)).unwrap()).map(Do::Read));
    tasks.insert(0, Do::Wait(reader.clone()));
    tasks.push(Do::PutAndPass { len: 5000, creator: creator.clone(), reader: reader.clone() });
    let pass = Do::PutAndPass { len: 9_000_000, creator, reader: reader.clone() };
    let job = client.submit("job", &Do::All(vec![pass, Do::Spawn(Do::All(tasks).into())])).unwrap();
    eventually("the first task has counted", || job.status().unwrap().tally.finished == 1);

    // Both times, none can copy anything once the first has gone.
    for next in [6..12, 12..14] {
        machines.iter().for_each(|it| signal(it.pid(), libc::SIGSTOP));
        machines.clear();
        await_workers(&client, 2);
        machines = spot(next.clone());
        await_workers(&client, 2 + next.len() as u64);
    }
    reader.open();
    let status = done(&job);
    assert_eq!((status.counters["bytes"], status.rewinds), (9_005_000 + 1000 * TABLES, 0));
}

#[test]
fn status_counts_all_lost_tables_and_one_command_writes_off_only_their_disks() {
    let turn = Turn::take();
    let up = banks_alone(&turn, 1);
    let client = up.client();
    let start = |all: Range<u8>| {
        Vec::from_iter(all.map(|n| machine(&turn, &up, n, &format!("zone{n}"), false)))
    };
    let put = || Vec::from_iter((0..TABLES).map(|_| client.put(pattern(1000)).unwrap()));
    let read = |name, table: &TableRef| client.submit(name, &Do::Read(table.clone())).unwrap();
    let lose = |machines: Vec<Process>| {
        machines.iter().for_each(|it| signal(it.pid(), libc::SIGSTOP));
        drop(machines);
        await_workers(&client, 0);
    };
    let machines = start(0..9);
    await_workers(&client, 9);
    let lost = put();
    let said = up.run("write-off disks --lost");
    assert!(said.code == Some(1) && said.stderr.contains("nothing to write off"), "{said:?}");
    lose(machines);
    let machines = start(9..12);
    await_workers(&client, 3);
    let kept = put();
    lose(machines);
    eventually("all are counted", || total(&client, |bank| bank.tables_lost) == 2 * TABLES);
    assert!(up.run("status").stdout.contains("No job waits for one"));
    let all = client.status().unwrap().disks_lost();

    let _back = start(9..12);
    await_workers(&client, 3);
    let job = read("reader", &lost[0]);
    eventually("status names the job", || {
        let text = up.run("status").stdout;
        ["worker: 60.", "for them: reader.", "had them: 9."].iter().all(|it| text.contains(it))
    });
    let said = up.run("write-off disks --lost --json").json();
    let written_off = client.membership().unwrap().written_off.disks;
    assert_eq!((all.len(), written_off.len()), (12, 9));
    let names = BTreeSet::from_iter(written_off.iter().map(ToString::to_string));
    assert_eq!(said["written_off"], serde_json::json!(names));
    assert!(failure(&job).contains("is lost"));
    assert!(failure(&read("other", &lost[59])).contains("is lost"));
    done(&read("kept", &kept[0]));
    eventually("no disk is left to name", || client.status().unwrap().disks_lost().is_empty());
}

#[test]
fn no_disks_are_written_off_unnamed_while_a_bank_does_not_answer() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --replicas 1 --workers 2");
    signal(up.pids("bank")[1], libc::SIGSTOP);
    let said = up.run("write-off disks --lost");
    assert!(said.code == Some(1) && said.stderr.contains("bank 1 does not answer"), "{said:?}");
}
