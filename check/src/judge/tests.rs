//! A small record that keeps every promise, and for each promise a change that breaks it.

use std::collections::BTreeMap;

use allback::Verdict;

use super::judge;
use super::report::Promise::{self, *};
use crate::load::glutton::TASK_MEMORY_MB;
use crate::load::hostile::Attack;
use crate::load::{WIDEST, crash};
use crate::record::{
    Bank, Bill, Conduct, Counted, Departure, End, Entry, Event, Fault, Footprint, Found, Line,
    Members, Offer, Shape, Status, Stint, Told, Ways, planned_failure,
};

#[test]
fn a_sound_record_passes() {
    assert_eq!(Record::sound().broken(), []);
}

#[test]
fn done_before_a_task_ends() {
    assert_eq!(Record::sound().and(250, announced(Verdict::Done)).broken(), [P1]);
}

#[test]
fn an_accepted_job_without_a_verdict() {
    let record = Record::sound().and(900, submitting(2)).and(910, Entry::Submitted { job: 2 });
    assert_eq!(record.broken(), [P2]);
}

#[test]
fn a_client_that_did_not_finish_is_reported_with_its_open_call() {
    let calls = vec![(2_000_000, "job hostile-7".into())];
    let line = |entry| Line { process: 0, at: 42_000_000, entry };
    let lines = [line(submitting(1)), line(Entry::StillOpen { calls })];
    let findings = judge(&lines, 0).findings();
    assert!(findings.contains("did not finish; job hostile-7 was open for 40 s"), "{findings}");
}

#[test]
fn a_free_while_a_task_holds_the_table() {
    assert_eq!(Record::sound().and(250, freed()).broken(), [P3]);
}

#[test]
fn a_free_under_a_line_whose_worker_is_fenced_only_afterwards() {
    let fenced_at = |ms: u64| {
        let worker = || String::from("w0.9");
        let record = Record::sound().changed(|entry| {
            if let Entry::Submitting { shape, .. } = entry {
                *shape = Shape::Line;
            }
        });
        record
            .and(150, Entry::Began { run: 99, job: 1, index: 1, worker: worker() })
            .and(151, Entry::Holds { run: Some(99), table: "0.99".into() })
            .and(200, event(7, Event::TableFreed { table: "0.99".into() }))
            .and(300, Entry::Ended { run: 99, end: End::Stopped, last: false })
            .and(350, Entry::LiveUntil { worker: worker(), until: ms * 1_000 })
    };
    assert_eq!(fenced_at(190).broken(), []);
    assert_eq!(fenced_at(210).broken(), [P3]);
}

#[test]
fn a_run_counts_after_its_fence() {
    let fenced = Event::Fenced { worker: SECOND_WORKER.into(), reason: String::new() };
    assert_eq!(Record::sound().and(250, event(7, fenced)).broken(), [P4]);
}

#[test]
fn credit_is_reclaimed_without_a_fence_unless_a_blind_bank_reused_its_number() {
    let reclaimed = || event(3, Event::Reclaimed { worker: "w0.9".into() });
    let blind = |since| {
        let record = Record::sound().and(800, reclaimed()).and(since, fault(since, since, true));
        record.and(900, demand(0, Conduct::KeepsApart, 750))
    };
    // A job that is submitted and done after the loss shows that the cluster carries on.
    let carried_on = |record: Record| {
        let done = Event::Verdict { name: "check-2".into(), verdict: Verdict::Done };
        let announced = Entry::Event { bank: 1, seq: 1, event: done };
        record.and(850, submitting(2)).and(860, announced).broken()
    };
    assert_eq!(Record::sound().and(800, reclaimed()).broken(), [P4]);
    assert!(carried_on(blind(550)).contains(&P4));
    assert!(!carried_on(blind(650)).contains(&P4));
}

#[test]
fn a_late_verdict_unless_a_fault_explains_it() {
    let late = || Record::sound().delayed(400, 5_000);
    assert_eq!(late().broken(), [P5]);
    assert_eq!(late().and(400, fault(350, 400, false)).broken(), [P5]);
    assert_eq!(late().and(600, fault(350, 600, false)).broken(), []);
}

#[test]
fn a_stall_between_two_tasks() {
    assert_eq!(Record::sound().delayed(200, 5_000).broken(), [P5]);
}

#[test]
fn a_stall_that_a_large_job_reports_itself() {
    let idle = |until| Entry::Idle { what: "ring".into(), since: 0, until };
    assert_eq!(Record::sound().and(900, idle(super::DONE_WITHIN)).broken(), []);
    assert_eq!(Record::sound().and(900, idle(super::DONE_WITHIN + 1)).broken(), [P5]);
}

#[test]
fn a_checkpoint_is_lost_unless_an_older_backup_was_resumed() {
    let step = |run| Footprint { walk: 0, step: 0, run };
    let counting = |run| {
        Record::sound()
            .and(500, Entry::Travelled { journey: 1, since: 400_000, saved: Some(step(1)) })
            .and(900, Entry::Arrived { journey: 1 })
            .and(910, Entry::Footprints { journey: 1, all: vec![step(run)] })
    };
    let rewound = |since| counting(2).and(700, Entry::Rewound { journey: 1, since });
    assert_eq!((counting(1).broken(), counting(2).broken()), (vec![], vec![P7]));
    assert_eq!((rewound(450_000).broken(), rewound(550_000).broken()), (vec![], vec![P7]));
}

#[test]
fn a_job_stays_paused_after_its_command() {
    let paused_until = |until| {
        let moved = Entry::Moved { journey: 1, since: 0, until, what: String::new() };
        Record::sound().and(500, moved).and(7_000, Entry::Arrived { journey: 1 }).broken()
    };
    assert_eq!((paused_until(2_000_000), paused_until(1_999_999)), (vec![], vec![P5]));
}

#[test]
fn a_bill_is_too_high_falls_or_is_too_low_without_a_fault() {
    let bill = |ms: u64, unfinished, verdict| {
        Entry::Billed(Bill { job: 1, cost: ms * 1_000, unfinished, verdict })
    };
    let billed = |ms| {
        let record = Record::sound().works(stint(1, "w0.1", 100), 600);
        record.and(800, bill(ms, 0, Some(Verdict::Done)))
    };
    let broken = [1_000, 1_400, 700].map(|ms| billed(ms).broken());
    assert_eq!(broken, [vec![], vec![Service], vec![Service]]);
    assert_eq!(billed(700).and(400, fault(350, 400, false)).broken(), []);
    assert_eq!(billed(1_000).and(700, bill(900, 1, None)).broken(), []);
    assert_eq!(billed(1_000).and(700, bill(1_001, 1, None)).broken(), [Service]);
    assert_eq!(billed(1_000).and(700, bill(900, 0, None)).broken(), [Service]);
}

#[test]
fn a_sticky_key_moves_without_cause() {
    let then_on = |worker| {
        let keyed = |run, worker, at| Stint { key: Some(7), ..stint(run, worker, at) };
        Record::sound().works(keyed(1, "w0.1", 100), 110).works(keyed(2, worker, 800), 810)
    };
    let left = event(3, Event::Left { worker: "w0.1".into() });
    assert_eq!((then_on("w0.1").broken(), then_on("w0.2").broken()), (vec![], vec![Service]));
    assert_eq!(then_on("w0.2").and(700, left).broken(), []);
    assert_eq!(then_on("w0.2").and(400, fault(350, 400, false)).broken(), []);
}

#[test]
fn small_jobs_are_slow_at_the_median_or_in_the_tail() {
    let of_200 = |(slow, ms): (u64, u64)| {
        let answer = |record: Record, i| {
            record.and(if i < slow { ms } else { 100 }, Entry::Answered { since: 0 })
        };
        (0..200).fold(Record::sound(), answer).broken()
    };
    let broken = [(90, 400), (110, 400), (1, 2_100), (3, 2_100)].map(of_200);
    assert_eq!(broken, [vec![], vec![Service], vec![], vec![Service]]);
}

#[test]
fn a_task_runs_outside_its_pool() {
    let pooled = Stint { pool: Some("gpu".into()), ..stint(1, "w0.1", 100) };
    let record = || Record::sound().works(pooled.clone(), 110);
    let of = |pools: &str| Entry::Pools { pools: pools.split(',').map(String::from).collect() };
    assert_eq!(record().and(1, of("gpu,default")).broken(), []);
    assert_eq!(record().and(1, of("gpu")).broken(), [Service]);
    assert_eq!(record().broken(), [Service]);
}

#[test]
fn a_job_expires_early_or_late() {
    let at = |(at, grace)| {
        let expired = Entry::Expired { job: 1, earliest: 800_000, due: 900_000, grace };
        Record::sound().and(at, expired).broken()
    };
    let broken = [(790, 0), (850, 0), (6_000, 0), (6_000, 200_000)].map(at);
    assert_eq!(broken, [vec![P6], vec![], vec![P5], vec![]]);
}

#[test]
fn a_file_that_outlives_its_table() {
    assert_eq!(Record::sound().delayed(700, 30_000).broken(), [P5]);
}

#[test]
fn a_result_is_missing() {
    let record = Record::sound().changed(|entry| {
        if let Entry::Results { results, .. } = entry {
            results.pop();
        }
    });
    assert_eq!(record.broken(), [P6]);
}

#[test]
fn a_hostile_job_ends_wrongly_or_holds_a_short_one_up() {
    let attacked = |record: Record, wrong: Option<&str>| {
        let attack = |kind| Entry::Attacked {
            kind,
            what: "".into(),
            since: 0,
            wrong: wrong.map(Into::into),
        };
        (0..Attack::KINDS).fold(record, |record, kind| record.and(900, attack(kind))).broken()
    };
    assert_eq!(attacked(Record::sound(), None), []);
    assert!(attacked(Record::sound(), Some("done")).contains(&P6));
    // Neither delay breaks P5 by itself.
    let slow = || Record::sound().delayed(400, 3_000).delayed(200, 3_000);
    assert_eq!(slow().broken(), []);
    assert!(attacked(slow(), None).contains(&Service));
}

#[test]
fn a_verdict_changes() {
    assert_eq!(Record::sound().and(900, announced(Verdict::Cancelled)).broken(), [P6]);
}

#[test]
fn only_a_cluster_that_lost_too_much_and_stopped_may_forget() {
    let forgetful = || Record::sound().and(900, Entry::Missing { what: "a pin".into() });
    assert_eq!(forgetful().broken(), [P7]);
    assert_eq!(forgetful().and(850, fault(850, 850, true)).broken(), []);
    assert_eq!(forgetful().and(5, fault(5, 5, true)).broken(), [P7]);
}

#[test]
fn a_continuation_runs_on_a_part_of_its_results() {
    assert_eq!(Record::sound().and(250, gathered(false, &[FIRST])).broken(), []);
    assert_eq!(Record::sound().and(250, gathered(false, &[])).broken(), [P6]);
    assert_eq!(Record::sound().and(250, gathered(false, &[FIRST, FIRST])).broken(), [P2]);
}

#[test]
fn a_continuation_is_told_of_a_cancel_if_and_only_if_there_was_one() {
    let cancelling = || Record::sound().and(105, Entry::Cancels { run: 10, scope: SCOPE });
    assert_eq!(cancelling().and(250, gathered(true, &[FIRST])).broken(), []);
    assert_eq!(cancelling().and(250, gathered(true, &[])).broken(), [P6]);
    assert_eq!(cancelling().and(250, gathered(false, &[FIRST])).broken(), [P6]);
    assert_eq!(Record::sound().and(250, gathered(true, &[FIRST])).broken(), [P6]);
}

#[test]
fn runs_of_a_continuation_differ_unless_a_rolled_back_bank_could_not_know() {
    let again = |worker: &str| {
        let began = |run, index| Entry::Began { run, job: 1, index, worker: worker.into() };
        let results = vec![Counted { run: 30, ..FIRST }];
        Record::sound()
            .and(250, gathered(false, &[FIRST]))
            .and(800, began(30, 0))
            .and(810, Entry::Ended { run: 30, end: End::Completed, last: false })
            .and(820, began(40, 1))
            .and(830, Entry::Gathered { run: 40, scope: SCOPE, cancelled: false, results })
    };
    let apart = || demand(1, Conduct::KeepsApart, 150);
    let rolled_back = |record: Record| record.and(5, fault(5, 5, true));
    assert_eq!(again("w1.5").and(900, apart()).broken(), [P6]);
    assert_eq!(rolled_back(again("w1.5")).broken(), [P6]);
    assert_eq!(rolled_back(again("w0.5")).and(900, apart()).broken(), [P6]);
    let blind = || rolled_back(again("w1.5")).and(900, apart());
    assert_eq!(blind().broken(), []);
    let counts = blind().changed(|entry| {
        if let Entry::Results { results, .. } = entry {
            results[1].run = 40;
        }
    });
    assert!(counts.broken().contains(&P6));
}

#[test]
fn runs_of_a_continuation_differ_only_if_a_void_escrow_can_have_opened_its_scope_anew() {
    let again = |opener| {
        let results = vec![Counted { run: 30, ..FIRST }];
        Record::sound()
            .and(249, Entry::Continues { run: 20, opener: 1 })
            .and(250, gathered(false, &[FIRST]))
            .and(800, began(30, 0))
            .and(810, Entry::Ended { run: 30, end: End::Completed, last: false })
            .and(820, began(40, 1))
            .and(829, Entry::Continues { run: 40, opener })
            .and(830, Entry::Gathered { run: 40, scope: SCOPE, cancelled: false, results })
    };
    assert_eq!(again(2).broken(), [P6]);
    assert_eq!(again(1).and(805, Entry::Laden { run: 30 }).broken(), [P6]);
    assert_eq!(again(2).and(805, Entry::Laden { run: FIRST.run }).broken(), [P6]);
    assert_eq!(again(2).and(805, Entry::Laden { run: 30 }).broken(), []);
}

#[test]
fn a_straggler_hides_no_stall() {
    let began = Entry::Began { run: 30, job: 1, index: 1, worker: "w".into() };
    let record = Record::sound().delayed(200, 5_000).and(120, began);
    assert_eq!(record.and(121, Entry::Straggles { run: 30 }).broken(), [P5]);
}

#[test]
fn a_cancel_in_time_is_ignored() {
    assert_eq!(Record::sound().and(250, Entry::Cancelled { job: 1 }).broken(), [P6]);
    assert_eq!(Record::sound().and(350, Entry::Cancelled { job: 1 }).broken(), []);
}

#[test]
fn a_verdict_waits_for_an_abandoned_task() {
    let cancelled = |length| {
        let record = Record::sound().delayed(300, length).changed(|entry| {
            if let Entry::Verdict { status, .. } = entry {
                status.verdict = Verdict::Cancelled;
            }
        });
        record.and(240, Entry::Cancelling { job: 1 }).and(250, Entry::Cancelled { job: 1 })
    };
    // A record in which no job is done never counts as evidence.
    assert_eq!(cancelled(4_000).broken(), [Evidence]);
    assert_eq!(cancelled(5_000).broken(), [P5, Evidence]);
}

#[test]
fn a_free_under_a_run_that_does_not_count_unless_its_worker_may_be_fenced() {
    let early_free = |worker: &str| {
        Record::sound()
            .and(120, Entry::Began { run: 30, job: 1, index: 1, worker: worker.into() })
            .and(121, Entry::Holds { run: Some(30), table: "0.2".into() })
            .and(130, event(3, Event::TableFreed { table: "0.2".into() }))
            .and(140, Entry::Ended { run: 30, end: End::Stopped, last: false })
    };
    assert_eq!(early_free(SECOND_WORKER).broken(), [P3]);
    assert_eq!(early_free("w1.9").broken(), []);
}

#[test]
fn a_free_at_the_foot_of_a_tower_whatever_the_order_of_its_lines() {
    for (first, second) in [(120, 130), (130, 120)] {
        let record = Record::sound().and(first, contains("0.2", "0.3"));
        let free = event(3, Event::TableFreed { table: "0.3".into() });
        assert_eq!(record.and(second, contains("0.1", "0.2")).and(250, free).broken(), [P3]);
    }
}

#[test]
fn a_deep_table_has_another_home() {
    let tower = |levels, top| {
        let level = |i| contains(&format!("1.{i}"), &format!("1.{}", i - 1));
        let below = (1..levels).fold(Record::sound(), |record, i| record.and(i, level(i)));
        below.and(levels, contains(top, &format!("1.{}", levels - 1)))
    };
    assert_eq!(tower(64, "2.0").broken(), []);
    assert_eq!(tower(65, "2.0").broken(), [Service]);

    // Only the first bank takes over, from that very bank, and only once it has been told to.
    let retiring = |top, at, bank| tower(65, top).and(at, Entry::Retiring { bank }).broken();
    assert_eq!(retiring("0.99", 60, 1), []);
    assert_eq!(retiring("0.99", 70, 1), [Service]);
    assert_eq!(retiring("0.99", 60, 2), [Service]);
    assert_eq!(retiring("2.0", 60, 1), [Service]);
}

#[test]
fn a_clean_up_is_given_up_after_four_errors_and_only_then() {
    let errs = |times| {
        (0..times).fold(Record::sound(), |r, i| r.and(800 + i, Entry::CleanUpErrs { seed: 7 }))
    };
    let given_up = || event(3, Event::CleanupFailed { error: planned_failure(7) });
    assert_eq!(errs(4).and(900, given_up()).broken(), []);
    assert_eq!(errs(3).and(900, given_up()).broken(), [Service]);
    assert_eq!(errs(0).and(900, given_up()).broken(), [Service]);
    assert_eq!(errs(4).delayed(1_000, 30_000).broken(), [Service]);
}

#[test]
fn a_list_has_the_jobs_that_are_not_deleted() {
    let listed = |jobs: &[u64]| Entry::Listed { jobs: jobs.into(), since: 890_000 };
    let deleted =
        || Record::sound().and(800, Entry::Deleting { job: 1 }).and(810, Entry::Deleted { job: 1 });
    assert_eq!(Record::sound().and(900, listed(&[1])).broken(), []);
    assert_eq!(Record::sound().and(900, listed(&[])).broken(), [P7]);
    assert_eq!(deleted().and(900, listed(&[])).broken(), []);
    assert_eq!(deleted().and(900, listed(&[1])).broken(), [P7]);
}

#[test]
fn two_jobs_get_one_id() {
    let named = |job| Entry::Named { job, id: "0.5".into() };
    assert_eq!(Record::sound().and(30, named(1)).and(40, named(2)).broken(), [Service]);
}

#[test]
fn a_bank_in_doubt_trades() {
    let apart = |bank, from| Record::sound().and(900, demand(bank, Conduct::KeepsApart, from));
    assert_eq!(apart(0, 50).broken(), [P7]);
    assert_eq!(apart(1, 50).broken(), [P7]);
    assert_eq!(apart(1, 150).broken(), []);
    assert_eq!(apart(2, 50).broken(), []);
}

#[test]
fn a_bank_confirms_a_job_without_one_of_its_seats() {
    let record = || Record::sound().and(800, submitting(2)).and(810, Entry::Submitted { job: 2 });
    assert_eq!(record().and(900, demand(0, Conduct::Waits, 790)).broken(), [P2, P7]);
    assert_eq!(record().and(900, demand(0, Conduct::Waits, 805)).broken(), [P2]);
}

#[test]
fn only_the_home_of_a_job_confirms_it() {
    let waits = |bank| {
        let record = Record::sound().and(800, submitting(2)).and(810, Entry::Submitted { job: 2 });
        let record = record.and(811, Entry::Named { job: 2, id: "1.5".into() });
        record.and(900, demand(bank, Conduct::Waits, 790)).broken()
    };
    assert_eq!(waits(1), [P2, P7]);
    assert_eq!(waits(0), [P2]);
}

#[test]
fn only_a_name_of_its_homes_last_moments_is_lost_without_being_listed() {
    let job = Entry::JobGone { job: 1, why: "it may have been lost with bank 2".into() };
    let lost = |died_at| {
        let (kind, nodes) = ("WriteOff".into(), vec![]);
        let fault = Fault { kind, nodes, from: died_at, to: 2_950_000, beyond: false };
        Record::sound()
            .and(800, Entry::Named { job: 1, id: "2.5".into() })
            .and(2900, job.clone())
            .and(2950, Entry::WrittenOff { bank: 2, from: 2_850_000 })
            .and(2950, Entry::Fault(fault))
            .broken()
    };
    assert_eq!(lost(810_000), []);
    assert_eq!(lost(2_810_000), [P7]);
}

#[test]
fn a_protected_journey_may_lack_a_table_only_if_disks_went_after_its_last_task() {
    let lost_at = |ms: u64| {
        let (kind, from, to) = ("EmptyDisk".into(), ms * 1000, ms * 1000 + 10);
        Record::sound()
            .and(ms, Entry::Fault(Fault { kind, nodes: vec![], from, to, beyond: false }))
            .and(810, Entry::Travelled { journey: 1, since: 790_000, saved: None })
            .and(830, Entry::Arrived { journey: 1 })
            .and(900, Entry::Bereft { journey: 1 })
            .broken()
    };
    assert_eq!(lost_at(820), []);
    assert_eq!(lost_at(800), [P7]);
}

#[test]
fn a_job_or_pin_is_gone_unless_its_home_was_written_off_before() {
    let job = Entry::JobGone { job: 1, why: String::new() };
    let pin = Entry::PinGone { table: "0.77".into(), why: String::new() };
    for gone in [job, pin] {
        let record = || {
            Record::sound()
                .and(800, Entry::Named { job: 1, id: "2.5".into() })
                .and(800, Entry::PinHome { table: "0.77".into(), bank: 2 })
                .and(900, gone.clone())
        };
        let lost = |bank, from| record().and(950, Entry::WrittenOff { bank, from }).broken();
        assert_eq!(record().broken(), [P7]);
        assert_eq!(lost(1, 850_000), [P7]);
        assert_eq!(lost(2, 920_000), [P7]);
        assert_eq!(lost(2, 850_000), []);
    }
}

#[test]
fn done_before_a_task_ends_unless_a_lost_bank_said_it_of_a_submit_that_was_repeated() {
    let announced = |bank, from| {
        let event = Event::Verdict { name: "check-1".into(), verdict: Verdict::Done };
        Record::sound()
            .and(90, Entry::Event { bank, seq: 1, event })
            .and(95, Entry::WrittenOff { bank: 2, from })
            .and(99, Entry::Submitted { job: 1 })
    };
    let early = |bank, from| {
        [0, 1].into_iter().fold(announced(bank, from), |record, index| {
            let run = 1 + u64::from(index);
            record
                .and(40, began(run, index))
                .and(50, Entry::Ended { run, end: End::Completed, last: false })
        })
    };
    assert_eq!(early(2, 92_000).broken(), []);
    assert_eq!(announced(2, 92_000).broken(), [P1]);
    assert_eq!(early(1, 92_000).broken(), [P1]);
    assert_eq!(early(2, 99_500).broken(), [P1]);
    assert_eq!(early(2, 92_000).and(99, Entry::Named { job: 1, id: "2.5".into() }).broken(), [P1]);
}

#[test]
fn a_bank_confirms_or_runs_on_after_its_write_off() {
    let returned = |code| Entry::Returned { exits: vec![("r".into(), code)] };
    let written_off = || Record::sound().and(850, Entry::WrittenOff { bank: 2, from: 810_000 });
    let broken = |since, code| {
        let answer = Entry::Confirmed { bank: 2, since, call: String::new() };
        written_off().and(900, answer).and(950, returned(code)).broken()
    };
    assert_eq!(broken(840_000, Some(7)), []);
    assert_eq!(broken(860_000, Some(7)), [P7]);
    assert_eq!(broken(840_000, None), [Service]);
    assert_eq!(written_off().and(950, returned(Some(7))).broken(), [Evidence]);
}

#[test]
fn a_stop_without_room_stops_a_replica() {
    let cramped = |exited| Record::sound().and(900, Entry::Cramped { exited }).broken();
    assert_eq!(cramped(vec![]), []);
    assert_eq!(cramped(vec!["r".into()]), [Service]);
}

#[test]
fn a_rolled_back_bank_does_not_halt() {
    let halts = Conduct::Halts { replicas: vec!["r".into()] };
    let record =
        || Record::sound().and(800, fault(800, 800, true)).and(900, demand(0, halts.clone(), 800));
    let exited = |how: &str| Entry::Exited { node: "r".into(), how: how.into(), excused: false };
    assert_eq!(record().broken(), [P7]);
    assert_eq!(record().and(850, exited("signal: 11")).broken(), [P7]);
    assert_eq!(record().and(850, exited("exit status: 1: the bank has halted")).broken(), []);
}

#[test]
fn holding_the_interpreters_lock_costs_the_lease() {
    let worker = || SECOND_WORKER.to_owned();
    let fenced = || {
        Record::sound()
            .and(5, event(6, Event::Joined { worker: worker(), host: "h".into(), pid: 1 }))
            .and(400, event(7, Event::Fenced { worker: worker(), reason: String::new() }))
    };
    let hog = fenced().changed(|entry| {
        if let Entry::Submitting { shape, .. } = entry {
            *shape = Shape::Hog;
        }
    });
    assert_eq!(fenced().broken(), []);
    assert_eq!(hog.broken(), [Service]);
}

#[test]
fn a_pinned_table_has_too_few_copies() {
    let table = || "0.2".to_owned();
    let pinned = |copies| {
        let memory = || Entry::Memory { node: "n".into(), pid: 1, bytes: 0, files: 0 };
        let record = (0..copies).fold(Record::sound(), |record, i: u8| {
            let record = record.and(810, Entry::Appeared { node: i.to_string(), file: table() });
            record.and(910, Entry::Vanished { node: i.to_string(), file: table() })
        });
        let record = record.and(800, Entry::Pinned { table: table() }).and(820, memory());
        record.and(830, memory()).and(900, Entry::Unpinning { table: table() })
    };
    assert_eq!(pinned(3).broken(), []);
    assert_eq!(pinned(2).broken(), [P7]);
    assert_eq!(pinned(2).and(790, fault(780, 790, false)).broken(), []);
}

#[test]
fn a_drained_worker_is_fenced_or_cuts_a_task_short() {
    let worker = || SECOND_WORKER.to_owned();
    let drained = || {
        let (kind, nodes) = ("Drain".into(), vec!["n".into()]);
        Record::sound()
            .and(5, event(6, Event::Joined { worker: worker(), host: "h".into(), pid: 1 }))
            .and(
                350,
                Entry::Fault(Fault { kind, nodes, from: 250_000, to: 350_000, beyond: false }),
            )
    };
    let fenced = event(7, Event::Fenced { worker: worker(), reason: String::new() });
    let began = Entry::Began { run: 30, job: 1, index: 1, worker: worker() };
    assert_eq!(drained().broken(), []);
    assert_eq!(drained().and(400, fenced).broken(), [Service]);
    assert_eq!(drained().and(150, began.clone()).broken(), [Service]);
    // A time limit excuses that only if it had run out, and the task that it named has run.
    let &Entry::Began { run, .. } = &began else { unreachable!() };
    let limited =
        |allowed| drained().and(150, began.clone()).and(151, Entry::Limited { run, allowed });
    let replaced = || Entry::Replaces { run: 20, replaced: run };
    assert_eq!(limited(10_000).broken(), [Service]);
    assert_eq!(limited(90_000).and(201, replaced()).broken(), [Service]);
    assert_eq!(limited(10_000).and(201, replaced()).broken(), []);
}

#[test]
fn a_free_under_a_kept_reference_unless_its_worker_may_be_fenced() {
    let early_free = |worker: &str| {
        Record::sound()
            .and(130, event(3, Event::TableFreed { table: "0.2".into() }))
            .and(140, Entry::Kept { worker: worker.into(), table: "0.2".into() })
    };
    assert_eq!(early_free(SECOND_WORKER).broken(), [P3]);
    assert_eq!(early_free("w1.9").broken(), []);
}

#[test]
fn a_child_of_a_lost_run_counts() {
    let record = Record::sound().changed(|entry| {
        if let Entry::Results { results, .. } = entry {
            results[1].parent = Some(11);
        }
    });
    assert_eq!(record.broken(), [P2]);
}

#[test]
fn a_orphan_is_not_told() {
    let unaware = |until: u64| {
        let began = |run, job| Entry::Began { run, job, index: 1, worker: SECOND_WORKER.into() };
        let results = vec![Counted { index: 1, run: 40, parent: None }];
        Record::sound()
            .and(150, began(30, 1))
            .and(9_000, Entry::Unaware { run: 30, until: until * 1000 })
            .and(9_100, began(40, 2))
            .and(9_200, Entry::Results { job: 2, results, tables: vec![] })
    };
    assert_eq!(unaware(5_400).broken(), []);
    assert_eq!(unaware(5_600).broken(), [Service]);
}

#[test]
fn only_a_write_off_fails_a_job_or_loses_a_table() {
    let written_off = |record: Record, bank| record.and(850, Entry::WrittenOff { bank, from: 0 });
    let why = "table 2.7 is lost".to_owned();
    let lost =
        || Record::sound().and(900, Entry::Unreadable { table: "2.7".into(), why: why.clone() });
    assert_eq!(lost().broken(), [P3]);
    assert_eq!(written_off(lost(), 1).broken(), [P3]);
    assert_eq!(written_off(lost(), 2).broken(), []);

    let failed = |since| {
        let reason = "some of its work was lost with bank 2, which was written off".into();
        let verdict =
            Event::Verdict { name: "check-2".into(), verdict: Verdict::Failed { reason } };
        Record::sound().and(since, submitting(2)).and(900, event(3, verdict))
    };
    assert_eq!(failed(800).broken(), [P6]);
    assert_eq!(written_off(failed(800), 2).broken(), []);
    assert_eq!(written_off(failed(860), 2).broken(), [P6]);
}

#[test]
fn a_worker_ends_by_itself_unless_a_task_meant_to_crash_it() {
    let exited = Entry::Exited { node: "n".into(), how: "signal: 6".into(), excused: false };
    let crashed = |node: &str| {
        let (kind, nodes) = (crash::FAULT.into(), vec![node.into()]);
        let fault = Fault { kind, nodes, from: 800_000, to: 800_000, beyond: false };
        Record::sound().and(800, Entry::Fault(fault)).and(900, exited.clone())
    };
    assert_eq!(crashed("n").broken(), []);
    assert_eq!(crashed("m").broken(), [Service]);
}

#[test]
fn two_spawns_of_one_goal_start() {
    let rerun = |spawn| {
        Record::sound()
            .and(150, began(30, 1))
            .and(151, Entry::Goal { run: 30, spawn })
            .and(201, Entry::Goal { run: 20, spawn: 1 })
    };
    assert_eq!(rerun(1).broken(), []);
    assert_eq!(rerun(2).broken(), [P2]);
}

#[test]
fn a_goal_counts_twice() {
    let record = Record::sound().changed(|entry| {
        if let Entry::Results { results, .. } = entry {
            results.push(results[1]);
        }
    });
    assert!(record.broken().contains(&P2));
}

#[test]
fn a_bound_is_not_the_best_offer_with_its_result() {
    let [counted, lost] = [(20, 7), (30, 5)].map(|(run, cost)| Offer { run, bound: 0, cost });
    let bests = |bests: &[(u8, u32, Offer)]| Entry::Bests { job: 1, bests: bests.into() };
    let ends_with = |best: &[(u8, u32, Offer)]| {
        let record = Record::sound().and(150, began(30, 1)).and(160, Entry::Offers(lost));
        record.and(210, Entry::Offers(counted)).and(520, bests(best))
    };
    let saw = |cost| Entry::Saw { run: 20, costs: vec![(0, cost)] };
    assert_eq!(ends_with(&[(0, 7, counted)]).broken(), []);
    assert_eq!(ends_with(&[(0, 5, lost)]).and(220, saw(5)).broken(), []);
    assert_eq!(ends_with(&[(0, 7, counted)]).and(220, saw(5)).broken(), [P7]);
    assert_eq!(ends_with(&[(0, 7, counted)]).and(220, saw(8)).broken(), [P6]);
    assert_eq!(ends_with(&[]).broken(), [P6]);
    assert_eq!(ends_with(&[(0, 5, counted)]).broken(), [P6]);
    assert_eq!(ends_with(&[(0, 7, Offer { run: 10, ..counted })]).broken(), [P6]);
    assert_eq!(ends_with(&[(0, 7, counted)]).and(530, bests(&[(0, 5, lost)])).broken(), [P6]);
}

#[test]
fn an_offer_or_a_limit_is_late() {
    let slow = |by| Record::sound().delayed(300, by);
    let listened = || Entry::Listened { run: 20, since: 210_000 };
    assert_eq!(slow(4_000).and(4_250, listened()).broken(), []);
    assert_eq!(slow(6_000).and(6_250, listened()).broken(), [Service]);
    let limited = || Entry::Limited { run: 20, allowed: 10_000 };
    assert_eq!(slow(4_000).and(210, limited()).broken(), []);
    assert_eq!(slow(6_000).and(210, limited()).broken(), [Service]);
}

#[test]
fn a_run_is_replaced_early_or_counts_as_well() {
    let replaced = |run, allowed| {
        Record::sound()
            .and(100, began(30, 1))
            .and(101, Entry::Limited { run, allowed })
            .and(201, Entry::Replaces { run: 20, replaced: run })
    };
    assert_eq!(replaced(30, 50_000).broken(), []);
    assert_eq!(replaced(30, 150_000).broken(), [Service]);
    assert_eq!(replaced(10, 50_000).broken(), [P2]);
}

#[test]
fn a_run_that_never_returns_keeps_its_slot() {
    let lives_until = |at| {
        let record = Record::sound().shaped(Shape::Hung).and(150, began(30, 1));
        record.and(151, Entry::Straggles { run: 30 }).and(at, Entry::Back { node: "m".into() })
    };
    assert_eq!(lives_until(50_000).broken(), []);
    assert_eq!(lives_until(70_000).broken(), [Service]);
}

#[test]
fn a_search_with_roles_is_wrong() {
    // Goal 0 is an axiom, and 1 needs itself.
    let heard = |told| Record::search(Shape::Proofs, vec![vec![vec![]], vec![vec![1]]]).hears(told);
    let proof = Found { goal: 0, run: 10 };
    assert_eq!(heard(told(0, &[proof])).broken(), []);
    assert_eq!(heard(told(0, &[])).broken(), [P6]);
    assert_eq!(heard(told(0, &[proof, proof])).broken(), [P6]);
    assert_eq!(heard(told(0, &[Found { goal: 0, run: 20 }])).broken(), [P6]);
    assert_eq!(heard(Told { provisional: true, ..told(0, &[proof]) }).broken(), [P6]);
    assert_eq!(
        heard(told(0, &[proof])).hears(told(0, &[Found { goal: 0, run: 30 }])).broken(),
        [P6]
    );
    assert_eq!(heard(told(1, &[])).broken(), []);
    assert_eq!(heard(told(1, &[proof])).broken(), [P6]);
    let unresolved = || Told { unresolved: 1, provisional: true, ..told(1, &[]) };
    let inside = || Told { goal: Some(1), cancelled: true, ..unresolved() };
    assert_eq!(heard(inside()).broken(), []);
    assert_eq!(heard(Told { provisional: false, ..inside() }).broken(), [P6]);
    assert_eq!(heard(unresolved()).broken(), [P6]);
}

#[test]
fn a_search_without_roles_is_wrong() {
    // Goal 0 waits for nothing, and 1 for itself.
    let search = || Record::search(Shape::Rings, vec![vec![vec![]], vec![vec![1]]]);
    let heard = |told| search().hears(told).broken();
    let of = |goal| [10, 30].map(|run| Found { goal, run });
    assert_eq!(heard(told(0, &of(0))), []);
    assert_eq!(heard(told(0, &of(0)[1..])), [P6]);
    assert_eq!(heard(told(0, &of(1))), [P6]);
    assert_eq!(heard(Told { waits: vec![0, 0], ..told(0, &of(0)) }), [P6]);
    assert_eq!(heard(Told { provisional: true, ..told(1, &of(1)) }), []);
    assert_eq!(heard(told(1, &of(1))), [P6]);
    let inside = |unresolved| Told { goal: Some(1), unresolved, provisional: true, ..told(1, &[]) };
    assert_eq!(heard(inside(1)), []);
    assert_eq!(heard(inside(0)), [P6]);
    let other = [10, 40].map(|run| Found { goal: 0, run });
    assert_eq!(search().hears(told(0, &of(0))).hears(told(0, &other)).broken(), [P6]);
    for times in [0, 2] {
        let record = search().hears(told(0, &of(0))).changed(|entry| {
            if let Entry::Verdict { status, .. } = entry {
                status.counters.insert("goal 0".into(), times);
            }
        });
        assert_eq!(record.broken(), [P2]);
    }
}

#[test]
fn a_stop_fails_or_leaves_a_replica_or_is_followed_by_a_confirmation() {
    let stopped = |returned, succeeded, disturbed, code| {
        let exits = vec![("r".into(), code)];
        Record::sound().and(900, Entry::Stopped { returned, succeeded, disturbed, exits }).broken()
    };
    assert_eq!(stopped(800_000, true, false, Some(8)), []);
    assert_eq!(stopped(800_000, false, true, None), []);
    assert_eq!(stopped(800_000, false, false, None), [Service]);
    assert_eq!(stopped(800_000, true, true, None), [Service]);
    assert_eq!(stopped(800_000, false, true, Some(1)), [Service]);
    assert_eq!(stopped(5_000, true, false, Some(8)), [P7]);
}

#[test]
fn a_worker_leaves_before_its_copies_are_replaced() {
    let left = |code, staying, copies| {
        let (node, elsewhere) = ("n".into(), BTreeMap::from([("0.2".into(), copies)]));
        let departure = Departure { node, signalled: 810_000, code, staying, elsewhere };
        Record::with_a_pin().and(850, Entry::Departed(departure))
    };
    assert_eq!(left(Some(0), 5, 3).broken(), []);
    assert_eq!(left(Some(0), 5, 2).broken(), [P7]);
    assert_eq!(left(Some(0), 0, 0).broken(), [P7]);
    assert_eq!(left(Some(0), 1, 1).broken(), [P7]);
    assert_eq!(left(Some(1), 0, 0).broken(), []);
    assert_eq!(left(Some(1), 5, 3).broken(), [Service]);
    assert_eq!(left(None, 5, 1).broken(), []);
    assert_eq!(left(None, 5, 0).broken(), [P7]);
    assert_eq!(left(None, 0, 0).broken(), [Service]);
    let joined = event(6, Event::Joined { worker: "w0.7".into(), host: "h".into(), pid: 1 });
    assert_eq!(left(Some(0), 5, 3).and(5, joined).and(150, began(30, 1)).broken(), [Service]);
}

#[test]
fn a_table_is_not_spread_over_the_zones_that_are_up() {
    let spread = |zones, at: &[usize]| {
        let copies = BTreeMap::from([("0.2".into(), at.into())]);
        Record::with_a_pin().and(850, Entry::Spread { since: 840_000, zones, copies }).broken()
    };
    assert_eq!(spread(2, &[0, 1, 1]), []);
    assert_eq!(spread(2, &[0, 1]), [P7]);
    assert_eq!(spread(2, &[1, 1, 1]), [P7]);
    assert_eq!(spread(3, &[0, 1, 1]), [P7]);
}

#[test]
fn a_sick_worker_is_not_named_or_not_spared_or_not_taken_back() {
    let sick = |from: u64, to: u64| {
        let (kind, nodes) = ("Sick".into(), vec!["n".into()]);
        let fault = Fault { kind, nodes, from: from * 1000, to: to * 1000, beyond: false };
        Record::sound().and(to, Entry::Fault(fault))
    };
    assert_eq!(sick(30, 90).and(50, barred()).broken(), []);
    assert_eq!(sick(30, 90).broken(), [Service]);
    assert_eq!(sick(30, 150).and(50, barred()).broken(), [Service]);
    assert_eq!(sick(800, 900).and(850, barred()).broken(), [Service]);
}

#[test]
fn a_healthy_worker_stays_barred() {
    let until = |at| Record::sound().and(2_000, barred()).and(at, barred()).broken();
    assert_eq!(until(70_000), []);
    assert_eq!(until(80_000), [Service]);
}

#[test]
fn a_job_fails_too_soon_or_for_a_sick_worker_or_for_the_runtimes_fault() {
    assert_eq!(Record::erring(Shape::Doomed, 4, 400, End::Erred).fails("typo"), []);
    assert_eq!(Record::erring(Shape::Doomed, 3, 600, End::Erred).fails("typo"), [P6]);
    assert_eq!(Record::erring(Shape::Doomed, 9, 100, End::Erred).fails("typo"), [P6]);
    assert_eq!(Record::erring(Shape::Doomed, 4, 400, End::Ailed).fails("typo"), [P6]);
    let at_fault = "the runtime is at fault";
    assert_eq!(Record::erring(Shape::Doomed, 4, 400, End::Erred).fails(at_fault), [P1]);
}

#[test]
fn a_task_is_parked_too_soon_or_is_not_counted_or_ends_its_job() {
    let erring = |errors| Record::erring(Shape::Parked, errors, 400, End::Erred);
    let stalled = |errors, parked| erring(errors).and(3_000, Entry::Stalled { job: 2, parked });
    assert_eq!(stalled(4, 1).broken(), []);
    assert_eq!(stalled(3, 1).broken(), [P6]);
    assert_eq!(stalled(4, 0).broken(), [P6]);
    assert_eq!(stalled(4, 1).fails("typo"), [P6]);
    let done = Event::Verdict { name: "check-2".into(), verdict: Verdict::Done };
    assert_eq!(stalled(4, 1).and(4_000, event(3, done)).broken(), [P1]);
}

#[test]
fn the_clock_of_a_parked_task_runs_from_its_retry() {
    let retried = |at: u64| {
        let retried = Entry::Retried { job: 1, since: at * 1000 };
        Record::sound().delayed(200, 9_000).and(at, retried).broken()
    };
    assert_eq!(retried(8_000), []);
    assert_eq!(retried(4_000), [P5]);
}

#[test]
fn a_task_is_replaced_too_soon_or_not_at_all() {
    let erring = |errors| Record::erring(Shape::Fallback, errors, 400, End::Erred);
    let replaced = |errors| {
        let began = Entry::Began { run: 99, job: 2, index: 0, worker: "w0.7".into() };
        erring(errors).and(3_000, began).and(3_001, Entry::StandsIn { run: 99 }).broken()
    };
    assert_eq!(replaced(4), []);
    assert_eq!(replaced(3), [P6]);
    assert_eq!(erring(4).fails("typo"), [P6]);
}

#[test]
fn runs_take_more_slots_or_memory_than_their_worker_has() {
    let beside = |at, slots| {
        Record::sound()
            .and(201, Entry::Takes { run: 20, slots: WIDEST - 1 })
            .and(at, Entry::Began { run: 30, job: 1, index: 1, worker: SECOND_WORKER.into() })
            .and(at, Entry::Takes { run: 30, slots })
    };
    assert_eq!(beside(250, 1).broken(), []);
    assert_eq!(beside(250, 2).broken(), [Service]);
    assert_eq!(beside(350, 2).broken(), []);
    let gorged = |mb| Record::sound().and(250, Entry::Gorged { mb }).broken();
    assert_eq!(gorged(TASK_MEMORY_MB + 1), []);
    assert_eq!(gorged(TASK_MEMORY_MB * 5 / 4), [Service]);
}

#[test]
fn an_empty_record_proves_nothing() {
    assert_eq!(Record(Vec::new()).broken(), [Evidence]);
}

/// Entries by their time in milliseconds.
struct Record(Vec<(u64, Entry)>);

impl Record {
    /// One job of two tasks, the second of which runs at another bank and holds a table.
    fn sound() -> Record {
        let began =
            |run, index, worker: &str| Entry::Began { run, job: 1, index, worker: worker.into() };
        let ended = |run| Entry::Ended { run, end: End::Completed, last: false };
        let counters = [("tasks", 2), ("runs", 30), ("index", 1)].map(|(name, n)| (name.into(), n));
        let status = Status {
            verdict: Verdict::Done,
            finished: 2,
            results: 2,
            counters: BTreeMap::from(counters),
        };
        let results = vec![
            Counted { index: 0, run: 10, parent: None },
            Counted { index: 1, run: 20, parent: Some(10) },
        ];
        let bank = Bank {
            id: 0,
            leader: None,
            seated: vec![],
            worker_pids: vec![],
            barred_pids: vec![],
            tables_live: 0,
            escrows: (0, 0),
        };
        Record(vec![
            (0, Entry::Started { node: "n".into(), host: "h".into(), pid: 1 }),
            (10, submitting(1)),
            (20, Entry::Submitted { job: 1 }),
            (100, began(10, 0, "w0.0")),
            (110, ended(10)),
            (200, began(20, 1, SECOND_WORKER)),
            (210, Entry::Holds { run: Some(20), table: "0.1".into() }),
            (220, Entry::Appeared { node: "n".into(), file: "0.1".into() }),
            (300, ended(20)),
            (500, Entry::Verdict { job: 1, status }),
            (510, Entry::Results { job: 1, results, tables: vec![] }),
            (600, freed()),
            (700, Entry::Vanished { node: "n".into(), file: "0.1".into() }),
            (1_000, Entry::Finished),
            (1_100, Entry::Banks { banks: vec![bank] }),
            (1_100, Entry::Memory { node: "n".into(), pid: 1, bytes: 1 << 20, files: 0 }),
        ])
    }

    /// The sound job as a search, in which runs 10, 30 and 40 have ended before run 20 begins.
    fn search(shape: Shape, ways: Ways) -> Record {
        let record = Record::sound().shaped(shape).and(11, Entry::Lemmas { job: 1, ways });
        let ended = |run| Entry::Ended { run, end: End::Completed, last: false };
        let ran = |record: Record, run| record.and(120, began(run, 2)).and(130, ended(run));
        [30, 40].into_iter().fold(record, ran).changed(|entry| {
            if let Entry::Verdict { status, .. } = entry {
                status.finished += 2;
                status.counters.extend([("goal 0".into(), 1), ("goal 1".into(), 1)]);
            }
        })
    }

    /// The sound record, with table 0.2 pinned from 800 to 900.
    fn with_a_pin() -> Record {
        let pinned = Record::sound().and(800, Entry::Pinned { table: "0.2".into() });
        pinned.and(900, Entry::Unpinning { table: "0.2".into() })
    }

    /// The sound record, and a second job whose only task has so many runs, `gap` apart.
    fn erring(shape: Shape, runs: u64, gap: u64, end: End) -> Record {
        let submitting = Entry::Submitting { job: 2, shape, size: 1, table: None };
        (0..runs).fold(Record::sound().and(30, submitting), |record, i| {
            let (run, at) = (50 + i, 100 + i * gap);
            let began = Entry::Began { run, job: 2, index: 0, worker: "w0.7".into() };
            record.and(at, began).and(at + 1, Entry::Ended { run, end, last: true })
        })
    }

    /// What is broken if that second job then fails.
    fn fails(self, reason: &str) -> Vec<Promise> {
        let verdict = Verdict::Failed { reason: reason.into() };
        self.and(4_000, event(3, Event::Verdict { name: "check-2".into(), verdict })).broken()
    }

    fn works(self, stint: Stint, until: u64) -> Record {
        self.and(stint.since / 1_000, Entry::Works(stint.clone())).and(until, Entry::Works(stint))
    }

    fn hears(self, told: Told) -> Record {
        self.and(210, Entry::Told(told))
    }

    fn shaped(self, new: Shape) -> Record {
        self.changed(|entry| {
            if let Entry::Submitting { shape, .. } = entry {
                *shape = new;
            }
        })
    }

    fn and(mut self, at: u64, entry: Entry) -> Record {
        self.0.push((at, entry));
        self
    }

    fn delayed(mut self, from: u64, by: u64) -> Record {
        self.0.iter_mut().filter(|(at, _)| *at >= from).for_each(|(at, _)| *at += by);
        self
    }

    fn changed(mut self, change: impl Fn(&mut Entry)) -> Record {
        self.0.iter_mut().for_each(|(_, entry)| change(entry));
        self
    }

    fn broken(mut self) -> Vec<Promise> {
        self.0.sort_by_key(|(at, _)| *at);
        let line = |(at, entry)| Line { process: 0, at: at * 1000, entry };
        judge(&self.0.into_iter().map(line).collect::<Vec<_>>(), 0).violations.into_keys().collect()
    }
}

/// The sound record's first task, taken as a scope whose continuation is the second.
const SCOPE: Members = Members(0, 1);
const FIRST: Counted = Counted { index: 0, run: 10, parent: None };

fn gathered(cancelled: bool, results: &[Counted]) -> Entry {
    Entry::Gathered { run: 20, scope: SCOPE, cancelled, results: results.into() }
}

fn began(run: u64, index: u32) -> Entry {
    Entry::Began { run, job: 1, index, worker: "w0.7".into() }
}

/// What a query from outside the goals gets for one of them.
fn told(goal: u32, results: &[Found]) -> Told {
    let (waits, results) = (vec![goal], results.into());
    Told {
        run: 20,
        goal: None,
        waits,
        results,
        cancelled: false,
        unresolved: 0,
        provisional: false,
    }
}

const SECOND_WORKER: &str = "w1.0";

fn contains(outer: &str, inner: &str) -> Entry {
    Entry::Contains { outer: outer.into(), inner: inner.into() }
}

fn demand(bank: u16, conduct: Conduct, from: u64) -> Entry {
    Entry::Demand { bank, conduct, from: from * 1000, to: 900_000 }
}

/// A run that takes two slots.
fn stint(run: u64, worker: &str, since: u64) -> Stint {
    let (worker, since) = (worker.into(), since * 1_000);
    Stint { run, job: 1, worker, since, slots: 2, key: None, pool: None }
}

fn submitting(job: u64) -> Entry {
    Entry::Submitting { job, shape: Shape::Short, size: 2, table: None }
}

fn event(seq: u64, event: Event) -> Entry {
    Entry::Event { bank: 0, seq, event }
}

fn announced(verdict: Verdict) -> Entry {
    event(1, Event::Verdict { name: "check-1".into(), verdict })
}

/// A status that names the sound record's one process.
fn barred() -> Entry {
    let (worker_pids, barred_pids) = (vec![1], vec![1]);
    let bank = Bank { worker_pids, barred_pids, ..Bank::default() };
    Entry::Banks { banks: vec![bank] }
}

fn freed() -> Entry {
    event(2, Event::TableFreed { table: "0.1".into() })
}

fn fault(from: u64, to: u64, beyond: bool) -> Entry {
    Entry::Fault(Fault {
        kind: "Cut".into(),
        nodes: vec![],
        from: from * 1000,
        to: to * 1000,
        beyond,
    })
}
