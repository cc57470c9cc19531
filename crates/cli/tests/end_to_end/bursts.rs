//! Tiny tasks, which a thread runs one after the other without the state.

use crate::harness::*;
use crate::tasks::{Do, Gate, pattern};

fn spawn(steps: impl Into<Vec<Do>>) -> Do {
    Do::Spawn(Do::All(steps.into()).into())
}

#[test]
fn a_task_that_blocks_in_a_burst_holds_back_neither_its_parent_nor_its_siblings() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 2 --slots 1");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let [a, b, c] = [1, 10, 100].map(|len| Do::Read(client.put(pattern(len)).unwrap()));
    let blocker = spawn([Do::Wait(gate.clone()), c.clone()]);
    let root = Do::All(vec![Do::Count, spawn([a.clone(), b]), spawn([]), spawn([c, a]), blocker]);
    let job = client.submit("job", &root).unwrap();
    drop(root);

    eventually("all but the blocked task have finished", || {
        job.status().unwrap().tally.finished == 4
    });
    let counters = job.status().unwrap().counters;
    assert_eq!((counters["tasks"], counters["bytes"]), (1, 112));
    gate.open();
    assert_eq!(done(&job).counters["bytes"], 212);
    up.expect_no_tables(&client);
}

#[test]
fn a_task_in_a_burst_may_flush_pause_fail_emit_or_make_much() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 1");
    let (client, leaf) = (up.client(), || spawn([Do::Count]));
    let oddities = [
        Do::Flush(0),
        Do::After(1, leaf().into()),
        Do::FailOnce(turn.path("failed")),
        Do::tree(0, 0),
        Do::All(vec![leaf(); 2000]),
        Do::SpawnPayload(100_000),
        Do::Away(Do::Count.into()),
    ];
    // Each is the last child of its parent, so it runs on top of a sibling.
    let family = |odd| spawn([leaf(), spawn([leaf(), odd, leaf(), Do::Count]), Do::Count]);
    let job = client.submit("job", &Do::All(oddities.map(family).into())).unwrap();
    let status = done(&job);
    assert_eq!(status.counters["tasks"], 7 * 5 + 1 + 1 + 2000 + 1);
    assert_eq!(status.tally.finished, 1 + 7 * 5 + 1 + 2000 + 1 + 1);
    assert_eq!((status.results, status.tally.max_depth), (1, 3));
}
