//! Two jobs that rightly share a process, and the ways to spoil the second.

use super::{Evidence, P6, Promise, Record, Service};
use crate::record::{Entry, Reply, WarmJob};

fn job(name: &str) -> WarmJob {
    let reply = Reply { job: name.into(), index: 0, process: "p".into(), edition: "aaa".into() };
    WarmJob {
        job: name.into(),
        owner: "one".into(),
        edition: "aaa".into(),
        size: 1,
        misbehaves: false,
        is_beside_a_write: false,
        verdict: "done".into(),
        reason: None,
        replies: vec![reply],
    }
}

fn with(change: impl Fn(&mut WarmJob)) -> Vec<Promise> {
    let mut second = job("second");
    change(&mut second);
    Record::sound().and(100, Entry::Served(job("first"))).and(200, Entry::Served(second)).broken()
}

#[test]
fn jobs_start_warm_or_nothing_is_shown() {
    assert_eq!(with(|_| {}), []);
    assert_eq!(with(|it| it.replies[0].process = "q".into()), [Evidence]);
}

#[test]
fn two_owners_or_two_editions_share_a_process() {
    assert_eq!(with(|it| it.owner = "other".into()), [Service]);
    assert_eq!(
        with(|it| (it.edition, it.replies[0].edition) = ("b".into(), "b".into())),
        [Service]
    );
}

#[test]
fn a_job_gets_an_old_edition_or_the_answer_of_another() {
    assert_eq!(with(|it| it.replies[0].edition = "aXa".into()), [P6]);
    assert_eq!(with(|it| it.replies[0].job = "first".into()), [P6]);
    assert_eq!(with(|it| it.size = 2), [P6]);
}

#[test]
fn only_a_job_that_misbehaves_ends_early() {
    let ending = |verdict: &str, misbehaves| {
        with(|it| (it.verdict, it.misbehaves) = (verdict.into(), misbehaves))
    };
    assert_eq!((ending("failed", true), ending("cancelled", true)), (vec![], vec![]));
    assert_eq!((ending("failed", false), ending("cancelled", false)), (vec![P6], vec![P6]));
    assert_eq!(ending("done", true), [P6]);
    assert_eq!(with(|it| (it.verdict, it.is_beside_a_write) = ("failed".into(), true)), []);
}
