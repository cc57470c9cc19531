//! What a commit is told of tasks, and which of them may start.

use allback_protocol::commit::Commit;
use allback_protocol::queue::End;
use allback_protocol::task::Delivery;
use allback_protocol::{BankId, WorkerId, codec};
use allback_sched::Outlets;

use super::finishing::STAGE_BYTES;
use super::*;
use crate::backoff::Backoff;

fn job(serial: u64) -> JobId {
    JobId::new(BankId::FIRST, serial)
}

fn label(job: JobId, priority: i32) -> Label {
    Label { priority, ..Label::first(job, Kind(0)) }
}

fn deliver(tasks: &mut Tasks, serial: u64, label: Label) {
    tasks.starting().deliver(TaskId::delivered(serial), Delivery::from(label));
}

fn start(tasks: &mut Tasks) -> Run {
    tasks.starting().start(|_, _| End::Next, false, Time::ZERO).unwrap()
}

/// Runs the next task to its end. Its children stay here.
fn run(tasks: &mut Tasks, mut effects: Effects) {
    let run = start(tasks);
    let (at, _) = tasks.stopping().stop(run, None).unwrap();
    let outlets = Outlets { room: usize::MAX, ..Outlets::NONE };
    tasks.finishing().finish_or_stage(at, &mut effects, outlets, Time::ZERO);
}

#[test]
fn a_child_that_ends_before_the_next_commit_is_never_logged() {
    let mut tasks = Tasks::new(0, [(Kind(0), "task")].into_iter().collect());
    deliver(&mut tasks, 0, label(job(0), 0));
    let (tables, payload) = Default::default();
    let child = Call {
        mark: Default::default(),
        label: label(job(0), 0),
        place: Place::Anywhere,
        tables,
        payload,
    };
    run(&mut tasks, Effects { children: vec![child.clone(), child], ..Effects::default() });
    run(&mut tasks, Effects::default());

    let cut = tasks.cutter().cut(Commit::default());
    let commit: Commit = codec::decode(&cut.encoded).unwrap();
    assert_eq!((&commit.finished[..], commit.logged.len()), (&[TaskId::delivered(0)][..], 1));
}

#[test]
fn a_cancelled_run_keeps_its_slot_and_never_finishes() {
    let mut tasks = Tasks::new(0, TaskTypes::default());
    (0..2).for_each(|n| deliver(&mut tasks, n, label(job(0), 0)));
    let run = start(&mut tasks);
    tasks.stopping().drop_cancelled(&[job(0)]);
    assert_eq!((tasks.running(), tasks.abandoned(), tasks.startable(1)), (1, 1, 0));
    assert!(tasks.is_drained());

    assert_eq!(tasks.stopping().stop(run, None), None);
    assert_eq!((tasks.running(), tasks.abandoned()), (0, 0));
    assert_eq!((tasks.changes.given_up.len(), tasks.changes.finished.len()), (2, 0));
}

#[test]
fn a_task_that_rests_does_not_wait_behind_cancelled_ones() {
    let (mut tasks, mut backoff) = (Tasks::new(0, TaskTypes::default()), Backoff::default());
    let (outside, scope) = (label(job(0), 0), job(1));
    let inside = Label { scope: Some(scope), ..outside };
    for (n, label) in (0..).zip([inside, inside, inside, outside]) {
        deliver(&mut tasks, n, label);
        let run = start(&mut tasks);
        let at = tasks.stopping().part_from_run(run.0);
        tasks.stopping().stop(run, None);
        backoff.rest(&mut tasks, at, String::new(), Time::ZERO);
    }
    tasks.stopping().drop_cancelled(&[scope]);

    let me = WorkerId { bank: BankId::FIRST, serial: 0 };
    backoff.end_rests(&mut tasks, Some(me), backoff.poll_timeout());
    assert_eq!((backoff.take_hindrances().len(), backoff.poll_timeout()), (1, Time::MAX));
}

#[test]
fn a_worker_spills_the_worst_tasks_of_its_largest_job() {
    let mut tasks = Tasks::new(0, TaskTypes::default());
    for (n, (of, priority)) in (0..).zip([(0, -9), (1, 3), (1, 1), (1, 4), (1, 2)]) {
        deliver(&mut tasks, n, label(job(of), priority));
    }
    tasks.shedding().spill_by_number(3);
    assert_eq!(tasks.changes.given_up, [2, 4].map(TaskId::delivered));
}

#[test]
fn a_worker_keeps_no_more_readers_than_other_tasks() {
    let mut tasks = Tasks::new(0, TaskTypes::default());
    for n in 0..5 {
        deliver(&mut tasks, n, label(job(0), 0));
        tasks.held[n as usize].is_reader = true;
    }
    tasks.shedding().spill_by_number(3);
    assert_eq!(tasks.queue.len(), 3);
}

#[test]
fn a_job_that_outruns_the_commits_waits_and_others_do_not() {
    let mut tasks = Tasks::new(0, TaskTypes::default());
    let [greedy, modest] = [0, 1].map(job);
    (0..100).for_each(|n| deliver(&mut tasks, n, label(greedy, 0)));
    while tasks.startable(1) > 0 {
        let large = Emitted { tables: Default::default(), payload: vec![0; 1 << 20], bound: None };
        run(&mut tasks, Effects { emitted: vec![large], ..Effects::default() });
    }
    assert_eq!((tasks.staging.len(), tasks.startable(8)), (FULL_STAGING, 0));

    deliver(&mut tasks, 100, label(modest, 0));
    assert_eq!(tasks.startable(8), 1);
    let Run(at) = start(&mut tasks);
    assert_eq!(tasks[at].call.label.job, modest);
}

#[test]
fn a_reader_that_must_stay_keeps_no_other_task_from_being_shed() {
    let mut tasks = Tasks::new(0, TaskTypes::default());
    let (reader, other) = (label(job(0), 0), Label { depth: 1, ..label(job(0), 0) });
    deliver(&mut tasks, 0, reader);
    (1..4).for_each(|n| deliver(&mut tasks, n, other));
    tasks.held[0].is_reader = true;

    assert_eq!(tasks.shedding().shed(2, false), Some(reader));
    assert_eq!((tasks.changes.given_up.len(), tasks.queue.len()), (2, 2));
    assert!(!tasks.changes.given_up.contains(&TaskId::delivered(0)));
}

#[test]
fn a_commit_says_which_results_are_those_of_the_first_task_to_cancel_a_scope() {
    let mut tasks = Tasks::new(0, TaskTypes::default());
    for (n, (bytes, cancels)) in
        (0..).zip([(1, false), (1, true), (1, true), (STAGE_BYTES + 1, true)])
    {
        deliver(&mut tasks, n, Label { scope: Some(job(1)), ..label(job(0), 0) });
        let result = Emitted { payload: vec![0; bytes], tables: Default::default(), bound: None };
        run(&mut tasks, Effects { emitted: vec![result], cancels, ..Effects::default() });
    }
    let cut = tasks.cutter().cut(Commit::default());
    let commit: Commit = codec::decode(&cut.encoded).unwrap();
    let report = commit.reports.iter().find(|it| it.account == job(1)).unwrap();
    assert_eq!((report.cancels, report.outputs.len()), (Some(2), 3));
    assert_eq!(report.of_cancellers, [1..2, 2..3]);
    assert!(commit.staged[0].cancels);
}
