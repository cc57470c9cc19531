//! Clients leave when they end, and one that cannot is no alarm.

use allback::Client;
use allback::status::EventKind;

use crate::harness::*;
use crate::replicas::Site;

const LONG: &str = "bench search --tasks 100000000 --depth 100 --task-ms 10";
/// Only a command that uses a table joins. Without workers, this one then waits for their disks.
const SHIP: &str = "submit shipped unknown --program /bin/true";

/// How many identities have joined, left and been fenced.
fn comings_and_goings(client: &Client) -> [usize; 3] {
    let events: Vec<_> = client.events(false).map(|event| event.unwrap().kind).collect();
    let count = |which: fn(&&EventKind) -> bool| events.iter().filter(which).count();
    [
        count(|kind| matches!(kind, EventKind::Joined { .. })),
        count(|kind| matches!(kind, EventKind::Left { .. })),
        count(|kind| matches!(kind, EventKind::Fenced { .. })),
    ]
}

#[test]
fn every_command_leaves_even_at_ctrl_c() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let client = up.client();
    let running = || client.jobs().unwrap().iter().filter(|job| job.verdict.is_none()).count();
    let interrupt = |args: &str| {
        let (before, command) = (running(), Process::capture(&mut up.command(args)));
        eventually("its job runs", || running() > before);
        signal(command.pid(), libc::SIGINT);
        assert_eq!(command.finish().code, Some(130));
    };
    // No worker knows this type, so the job waits.
    let short = Process::capture(&mut up.command("submit short unknown --wait"));
    eventually("its job runs", || running() > 0);
    assert_eq!(up.run("cancel short").code, Some(0));
    assert_eq!(short.finish().code, Some(4));
    interrupt("submit long unknown --wait");
    assert_eq!(up.run("cancel long").code, Some(0));
    assert_eq!(up.run("delete long").code, Some(0));
    interrupt(LONG);
    assert_eq!(up.run(SHIP).code, Some(0));
    assert_eq!(comings_and_goings(&client), [2, 1, 0], "only the worker stays");

    let site = Site::start(&turn, 1);
    let (client, command) = (connect(&site.join()), Process::capture(&mut site.command(SHIP)));
    eventually("it has joined", || comings_and_goings(&client)[0] == 1);
    signal(command.pid(), libc::SIGINT);
    assert_eq!(command.finish().code, Some(130));
    assert_eq!(comings_and_goings(&client), [1, 1, 0]);
}

#[test]
fn a_killed_client_is_fenced_but_not_counted() {
    let turn = Turn::take();
    let site = Site::start(&turn, 1);
    let (client, command) = (connect(&site.join()), Process::capture(&mut site.command(SHIP)));
    eventually("it has joined", || comings_and_goings(&client)[0] == 1);
    drop(command);
    eventually("it is fenced", || comings_and_goings(&client)[2] == 1);
    assert_eq!(total(&client, |bank| bank.totals.fenced + bank.fences.len() as u64), 0);
}

#[test]
fn a_client_that_has_moved_during_an_outage_leaves_its_old_bank_when_that_is_back() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 2 --replicas 1 --workers 4");
    let client = up.client();
    drop(client.put(vec![0]).unwrap());
    up.expect_no_tables(&client);
    let events = || client.events(false).flatten().map(|event| event.kind);
    let identities = || {
        Vec::from_iter(events().filter_map(|kind| match kind {
            EventKind::Joined { worker, pid, .. } if pid == std::process::id() => Some(worker),
            _ => None,
        }))
    };
    let (old, first_bank) = (identities()[0], up.pids("bank")[0]);
    signal(first_bank, libc::SIGSTOP);
    eventually("it has moved", || identities().iter().any(|it| it.bank != old.bank));
    signal(first_bank, libc::SIGCONT);
    let has_left = || {
        events().find_map(|kind| match kind {
            EventKind::Left { worker, .. } if worker == old => Some(true),
            EventKind::Fenced { worker, .. } if worker == old => Some(false),
            _ => None,
        })
    };
    eventually("its old identity has ended", || has_left().is_some());
    assert_eq!(has_left(), Some(true));
}
