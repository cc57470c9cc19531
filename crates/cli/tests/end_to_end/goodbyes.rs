//! Clients leave when they end, and one that cannot is no alarm.

use allback::Client;
use allback::status::EventKind;

use crate::harness::*;

const LONG: &str = "bench search --tasks 100000000 --depth 100 --task-ms 10";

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
    assert_eq!(comings_and_goings(&client), [7, 6, 0], "only the worker stays");
}

#[test]
fn a_killed_client_is_fenced_but_not_counted() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1");
    let (client, bench) = (up.client(), Process::capture(&mut up.command(LONG)));
    eventually("its job runs", || !client.jobs().unwrap().is_empty());
    drop(bench);
    eventually("it is fenced", || comings_and_goings(&client)[2] == 1);
    assert_eq!(total(&client, |bank| bank.totals.fenced + bank.fences.len() as u64), 0);
}
