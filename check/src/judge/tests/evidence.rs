//! A rechecked job that keeps every promise, and the ways to spoil it.

use allback::Verdict;

use super::{Evidence, P6, Promise, Record, Service};
use crate::load::liar::LIAR;
use crate::record::{Dossier, Entry, Resumption, Word};

/// A job of two tasks. The first has opted out and counts on host `a`, and the liar was outvoted on the second.
fn hearing() -> Record {
    let runs = [(0, "b", true), (0, "a", true), (1, LIAR, true), (1, "a", false), (1, "b", false)];
    let record = runs.into_iter().fold(Record::sound(), |record, (index, host, opts_out)| {
        record.and(100, testified(index, host, opts_out))
    });
    let resumption = Resumption {
        job: 1,
        is_unchecked: Some(true),
        hosts: vec!["host-a".into()],
        refusal: Some("runs of these count unchecked: host-a".into()),
        costs: (1.0, 1.0),
        barred: vec![LIAR.into()],
    };
    record.and(200, Entry::Resumed(resumption)).and(300, Entry::Reported(dossier()))
}

fn testified(index: u32, host: &str, opts_out: bool) -> Entry {
    Entry::Testified { job: 1, index, host: host.into(), opts_out }
}

fn dossier() -> Dossier {
    let word = |index, host| Word { index, host, is_true: true };
    Dossier {
        job: 1,
        size: 2,
        recheck: 1.0,
        verdict: Verdict::Done,
        words: vec![word(0, Some("a".into())), word(1, None)],
        digests: ["1".into(), "2".into()],
        reported_digests: ["1".into(), "2".into()],
        runs: 2,
        hosts: [("a".into(), 1), ("b".into(), 1)].into(),
        unchecked: Some((1, 1)),
        barred: vec![LIAR.into()],
    }
}

fn reported(record: Record, change: impl Fn(&mut Dossier)) -> Vec<Promise> {
    let change = |entry: &mut Entry| {
        if let Entry::Reported(dossier) = entry {
            change(dossier);
        }
    };
    record.changed(change).broken()
}

fn resumed(change: impl Fn(&mut Resumption)) -> Vec<Promise> {
    let change = |entry: &mut Entry| {
        if let Entry::Resumed(resumption) = entry {
            change(resumption);
        }
    };
    hearing().changed(change).broken()
}

#[test]
fn a_sound_hearing_passes() {
    assert_eq!(hearing().broken(), []);
}

#[test]
fn a_lie_counts_or_a_result_is_missing() {
    assert_eq!(reported(hearing(), |it| it.words[1].is_true = false), [P6]);
    assert_eq!(reported(hearing(), |it| _ = it.words.pop()), [P6]);
}

#[test]
fn only_one_host_has_opted_out() {
    let record = hearing().changed(|entry| {
        if let Entry::Testified { index: 0, host, opts_out, .. } = entry {
            *opts_out = host == "a";
        }
    });
    assert_eq!(record.broken(), [P6]);
}

#[test]
fn one_host_confirms_itself() {
    let record = hearing().changed(|entry| {
        if let Entry::Testified { index: 1, host, opts_out: false, .. } = entry {
            *host = "b".into();
        }
    });
    assert_eq!(record.broken(), [P6]);
}

#[test]
fn an_honest_host_is_barred() {
    assert_eq!(reported(hearing(), |it| it.barred.push("b".into())), [P6]);
}

#[test]
fn a_job_fails_just_if_a_run_of_the_liar_has_counted_unchecked() {
    let trusted = || hearing().and(100, testified(0, LIAR, true));
    let fail = |it: &mut Dossier| {
        it.verdict = Verdict::Failed { reason: format!("the host {LIAR} has computed wrongly") }
    };
    assert_eq!((reported(trusted(), fail), reported(hearing(), fail)), (vec![], vec![P6]));
    let count = |it: &mut Dossier| {
        it.words[0].host = Some(LIAR.into());
        it.hosts = [(LIAR.into(), 1), ("b".into(), 1)].into();
    };
    assert_eq!(reported(trusted(), count), [P6]);
}

#[test]
fn a_report_is_untrue() {
    let changes: [fn(&mut Dossier); 8] = [
        |it| it.reported_digests[0].clear(),
        |it| it.reported_digests[1].clear(),
        |it| it.runs = 3,
        |it| it.hosts = [("b".into(), 2)].into(),
        |it| it.hosts = [("a".into(), 1), ("c".into(), 1)].into(),
        |it| it.unchecked = Some((0, 2)),
        |it| it.unchecked = Some((0, 1)),
        |it| it.unchecked = Some((2, 1)),
    ];
    for (i, change) in changes.into_iter().enumerate() {
        assert_eq!(reported(hearing(), change), [Service], "change {i}");
    }
}

#[test]
fn a_run_that_opted_out_and_was_lost_may_be_reported_as_unchecked() {
    let with_a_lost_run = |unchecked| {
        reported(hearing().and(100, testified(0, "a", true)), |it| {
            it.unchecked = Some((unchecked, 1))
        })
    };
    assert_eq!([1, 2, 3].map(with_a_lost_run), [vec![], vec![], vec![Service]]);
}

#[test]
fn a_report_changes_or_forgets_the_liar() {
    let other = Dossier { hosts: [("a".into(), 2)].into(), ..dossier() };
    assert_eq!(hearing().and(400, Entry::Reported(dossier())).broken(), []);
    assert_eq!(hearing().and(400, Entry::Reported(other)).broken(), [Service]);
    assert_eq!(reported(hearing(), |it| it.barred.clear()), [Service, Evidence]);
}

#[test]
fn a_resume_trusts_unchecked_runs_or_refuses_without_cause() {
    assert_eq!(resumed(|it| it.refusal = None), [Service, Evidence]);
    assert_eq!(resumed(|it| it.is_unchecked = Some(false)), [Service]);
    assert_eq!(resumed(|it| it.hosts.push("host-b".into())), [Service]);
    assert_eq!(resumed(|it| it.refusal = Some("host-a is down".into())), [Service]);
}

#[test]
fn a_resume_loses_some_of_the_cost() {
    assert_eq!(resumed(|it| it.costs.1 = 0.5), [Service]);
}

#[test]
fn get_writes_other_bytes_or_a_result_twice() {
    let line = |bytes: &str| (Some(0), Some(String::from(bytes)));
    let writing = |got| Record::sound().and(900, Entry::Fetched { got, wanted: vec![line("a")] });
    let broken =
        [vec![line("a")], vec![line("b")], vec![line("a"); 2]].map(|it| writing(it).broken());
    assert_eq!(broken, [vec![], vec![P6], vec![P6]]);
}
