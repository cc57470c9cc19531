//! Fleets in which every worker that is not out runs a task each 10 ms.

use std::time::Duration;

use allback_protocol::fleet::mix;
use allback_protocol::kind::Kind;
use allback_protocol::{BankId, JobId};

use super::*;
use crate::retry::tests::site;

const JOB: JobId = JobId::new(BankId::FIRST, 0);
const KIND: Kind = Kind::of("task");
const WORKERS: usize = 12;

/// For how many of each hundred turns each worker is out, in the second of two minutes. A task fails with the
/// `percent` for its worker and time, and is then tried once on another.
fn percent_out(percent: impl Fn(usize, u64) -> u64) -> [u64; WORKERS] {
    let sites: [Site; WORKERS] = std::array::from_fn(|n| site(0, n as u32, 0));
    let (mut standings, sort, mut out) = (Standings::default(), Sort::of(JOB, KIND), [0; WORKERS]);
    let mut draws = (0..).map(mix);
    for now in (0..120_000).step_by(10) {
        let is_out = sites.map(|site| standings.rations(site) == [(sort, Ration::Out)]);
        let open = Vec::from_iter((0..WORKERS).filter(|&n| !is_out[n]));
        for &first in &open {
            let second = open[draws.next().unwrap() as usize % open.len()];
            for n in [first, second] {
                if draws.next().unwrap() % 100 < percent(n, now) {
                    standings.note_failure(sites[n], sort, "", now);
                    continue;
                }
                standings.note_successes(
                    sites[n],
                    Successes::new(JOB, KIND, 1, Duration::ZERO),
                    1,
                    now,
                );
                if n != first {
                    let share = standings.share(sites[n], sort);
                    standings.note_success_elsewhere(sites[first], sort, share);
                }
                break;
            }
        }
        standings.review(|_| sites.into(), |_| false, now);
        (0..WORKERS).for_each(|n| out[n] += u64::from(is_out[n] && now >= 60_000));
    }
    out.map(|turns| turns.div_ceil(60))
}

#[test]
fn workers_that_fail_all_tasks_or_only_the_leaves_are_out_even_if_they_are_most() {
    for (sick, percent) in [(1, 100), (1, 50), (9, 100)] {
        let out = percent_out(|n, _| if n < sick { percent } else { 0 });
        let (sick, healthy) = out.split_at(sick);
        assert!(sick.iter().all(|&it| it > 90) && healthy.iter().all(|&it| it == 0), "{out:?}");
    }
}

#[test]
fn errors_that_are_as_likely_everywhere_keep_nobody_out() {
    for percent in [1, 5, 10, 20, 30, 50, 90, 100] {
        let out = percent_out(|_, _| percent);
        assert!(out.iter().all(|&it| it <= 5), "{percent}%: {out:?}");
    }
}

#[test]
fn nobody_is_out_after_an_outage_and_a_worker_that_has_healed_is_back_within_a_spell() {
    assert_eq!(percent_out(|_, now| 100 * u64::from((9000..60_000).contains(&now))), [0; WORKERS]);
    assert_eq!(percent_out(|n, now| 100 * u64::from(n == 0 && now < 40_000)), [0; WORKERS]);
}

/// After how many runs of each, any worker is first named as slow, and which. Each run takes `ms`, given its
/// worker, its number, and a draw between 0 and 1.
fn first_slow(rounds: u64, ms: impl Fn(usize, u64, f64) -> f64) -> Option<(u64, usize)> {
    let sites: [Site; WORKERS] = std::array::from_fn(|n| site(0, n as u32, 0));
    let (mut standings, mut draws) = (Standings::default(), (0..).map(mix));
    (0..rounds).flat_map(|round| (0..WORKERS).map(move |n| (round, n))).find(|&(round, n)| {
        let draw = (draws.next().unwrap() >> 11) as f64 / (1_u64 << 53) as f64;
        let time = Duration::from_secs_f64(ms(n, round, draw) / 1000.0);
        let now = 10 * (round * WORKERS as u64 + n as u64);
        standings.note_successes(sites[n], Successes::new(JOB, KIND, 1, time), 4, now);
        standings.review(|_| sites.into(), |_| false, now);
        standings.flaws(sites[n]).next().is_some()
    })
}

#[test]
fn a_slow_worker_is_found_in_a_few_runs_and_no_tail_however_heavy_passes_for_one() {
    let (even, pareto) = (|_| 50.0, |draw: f64| 20.0 / draw.powf(1.0 / 1.5));
    let log_logistic = |draw: f64| 50.0 * (draw / (1.0 - draw)).powf(0.8);
    for ms in [even, pareto, log_logistic] {
        let found = first_slow(20, |n, _, draw| ms(draw) * if n == 5 { 30.0 } else { 1.0 });
        assert_eq!(found.map(|(_, worker)| worker), Some(5));
        assert_eq!(first_slow(5000, |_, _, draw| ms(draw)), None);
    }
}

#[test]
fn nobody_is_slow_for_a_pause_for_half_the_speed_or_because_all_tasks_get_longer() {
    let pause = |n, round, _| if n == 0 && (50..54).contains(&round) { 60_000.0 } else { 10.0 };
    assert_eq!(first_slow(100, pause), None);
    assert_eq!(first_slow(100, |n, _, _| if n == 0 { 100.0 } else { 50.0 }), None);
    assert_eq!(first_slow(100, |_, round, _| if round < 50 { 1.0 } else { 5000.0 }), None);
}

/// The first worker is 30 times slower for a minute. Gives for how long after that it is last out, and last named.
/// A run takes `ms`, given the time and a draw of under 100. There is none if that gives none.
fn recovery_ms(seed: u64, ms: impl Fn(u64, u64) -> Option<u64>) -> (u64, u64) {
    const WELL_AT: u64 = 60_000;
    let sites: [Site; WORKERS] = std::array::from_fn(|n| site(0, n as u32, 0));
    let (mut standings, mut draws) = (Standings::default(), (seed << 32..).map(mix));
    let (mut out_at, mut named_at) = (0, 0);
    for now in (0..WELL_AT + 120_000).step_by(50) {
        let is_out = standings.rations(sites[0]).iter().any(|(_, it)| *it == Ration::Out);
        for (n, &site) in sites.iter().enumerate().skip(is_out.into()) {
            let Some(ms) = ms(now, draws.next().unwrap() % 100) else { continue };
            let time = Duration::from_millis(if n == 0 && now < WELL_AT { 30 * ms } else { ms });
            standings.note_successes(site, Successes::new(JOB, KIND, 1, time), 4, now);
        }
        standings.review(|_| sites.into(), |_| false, now);
        out_at = if is_out { now } else { out_at };
        named_at = standings.flaws(sites[0]).next().map_or(named_at, |_| now);
    }
    assert!(named_at >= WELL_AT, "it was not known to be slow");
    (out_at.saturating_sub(WELL_AT), named_at - WELL_AT)
}

#[test]
fn a_worker_that_was_slow_is_cleared_though_its_tasks_are_either_tiny_or_long() {
    for seed in 0..20 {
        let (out, named) = recovery_ms(seed, |_, draw| Some(if draw < 3 { 200 } else { 2 }));
        assert!(out <= 2 * SPELLS_MS.1 && named < 50_000, "seed {seed}: {out} and {named} ms");
    }
}

#[test]
fn a_worker_that_was_slow_is_cleared_though_it_gets_no_more_tasks() {
    let (out, named) = recovery_ms(0, |now, _| (now < 60_000).then_some(50));
    assert!(out <= SPELLS_MS.1 && named < 35_000, "{out} and {named} ms");
}

#[test]
fn a_few_runs_of_the_usual_time_clear_a_worker_as_soon_as_its_spell_is_over() {
    let (out, named) = recovery_ms(0, |_, _| Some(50));
    assert!(out <= SPELLS_MS.1 && named < out + 1000, "{out} and {named} ms");
}

/// Whether a worker that was proven slow is still named two minutes later, if two runs of `job` are stopped as late
/// in each of its trials.
fn stays_named_for_late_runs(job: JobId) -> bool {
    let sites: [Site; WORKERS] = std::array::from_fn(|n| site(0, n as u32, 0));
    let (mut standings, sort) = (Standings::default(), Sort::of(JOB, KIND));
    let run = |job, ms| Successes::new(job, KIND, 1, Duration::from_millis(ms));
    for n in (0..WORKERS).cycle().take(20 * WORKERS) {
        standings.note_successes(sites[n], run(JOB, if n == 0 { 300 } else { 10 }), 4, 0);
    }
    standings.note_successes(sites[1], run(job, 10), 4, 0);
    for now in (100..120_000).step_by(100) {
        standings.review(|_| sites.into(), |_| false, now);
        assert!(now > 1000 || standings.flaws(sites[0]).next().is_some());
        if standings.rations(sites[0]) == [(sort, Ration::Trial)] {
            (0..2).for_each(|_| standings.note_late(sites[0], sort, job, now));
        }
    }
    standings.flaws(sites[0]).next().is_some()
}

#[test]
fn late_runs_speak_against_a_worker_only_if_it_is_known_how_long_their_jobs_tasks_take() {
    assert!(stays_named_for_late_runs(JOB));
    assert!(!stays_named_for_late_runs(JobId::new(BankId::FIRST, 1)));
}
