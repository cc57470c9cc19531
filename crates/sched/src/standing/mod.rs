//! Each worker's **standing** for each sort of task, judged from how its runs go beside those of the others: whether
//! they fail, and how long they take.
//!
//! A worker that is **doubted** is out for a spell, and then on trial: it gets a task for each slot. If it
//! offends again, the next spell is twice as long. The doubt ends as soon as the evidence no longer holds, or when no
//! new evidence has come for a while.
//!
//! This is part of a bank's replicated state, so it uses whole numbers, and only the time that it is given.

mod speed;

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::standing::{Flaw, Late, Sort, Successes};
use serde::{Deserialize, Serialize};

use self::speed::{Finding, Slowness, Usual};
use crate::retry::Site;
use crate::tuning::*;

/// Runs are counted in such parts, so that they can fade.
const ONE: u64 = 256;

/// The standing of one bank's workers.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Standings {
    by_sort: BTreeMap<Sort, Field>,
    /// The evidence from each worker's runs of all sorts together. A slow one ends too few to divide them.
    #[serde(default)]
    by_site: BTreeMap<Site, Slowness>,
    reviewed_ms: u64,
    review_at: Option<u64>,
}

/// How a worker has done with a sort of task, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Repute {
    /// Hardly any run has failed lately.
    Spotless,
    /// Most have succeeded.
    Sound,
    /// It has had none.
    Unknown,
    /// Many have failed, or the last has, which may be the tasks' fault.
    Failing,
    /// It is out, or on trial.
    Doubted,
}

/// How many tasks of a sort a doubted worker gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ration {
    /// None.
    Out,
    /// One for each free slot.
    Trial,
}

/// The workers that have run one sort of task.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Field {
    records: BTreeMap<Site, Record>,
    /// One job's tasks may take a thousand times as long as another's of the same type.
    usual: BTreeMap<JobId, Usual>,
    heard_ms: u64,
    /// Whether a review could change anything.
    is_unsettled: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Record {
    /// Its latest runs, and how many of those failed.
    runs: u64,
    failures: u64,
    last_error: String,
    /// Whether none has succeeded since then.
    has_just_failed: bool,
    /// Rises when a task that failed here succeeds on a worker that fails far less, and falls when on any other.
    refuted: u8,
    slowness: Slowness,
    #[serde(default)]
    found_slow: Option<Finding>,
    heard_ms: u64,
    offended_ms: u64,
    /// Whether that was since the last review.
    has_offended: bool,
    doubt: Option<Doubt>,
    /// How many spells it has been out for, and when the present one began.
    spells: u32,
    out_since: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Doubt {
    /// It fails where most others do not. A sick worker fails thousands of tasks in the time that one takes to
    /// succeed elsewhere, so it is stopped before there is proof, but not named at first.
    Unproven,
    Proven(Flaw),
}

impl Standings {
    /// How the worker at `site` has done.
    pub fn repute(&self, site: Site, sort: Sort) -> Repute {
        let record = self.by_sort.get(&sort).and_then(|field| field.records.get(&site));
        record.map_or(Repute::Unknown, Record::repute)
    }

    /// Tasks have finished at `site`, which has so many `slots`.
    pub fn note_successes(&mut self, site: Site, successes: Successes, slots: u32, now_ms: u64) {
        let sort = Sort::of(successes.job, successes.kind);
        let mut overall = self.by_site.remove(&site).unwrap_or_default();
        let Field { records, usual, .. } = self.field(sort, now_ms);
        make_room(usual, successes.job, USUALS_KEPT, |usual| usual.heard_ms);
        let (record, usual) =
            (records.entry(site).or_default(), usual.entry(successes.job).or_default());
        record.count(successes.tasks.into(), 0);
        record.heard_ms = now_ms;
        let were_slow = record.slowness.weigh(successes, usual, slots);
        overall.weigh(successes, usual, slots);
        if !were_slow && let Some(finding) = &mut record.found_slow {
            finding.note_usual(successes, usual);
        }
        // At the end of a job only the slow worker has runs left, and they would soon look usual.
        if !record.is_slow() {
            usual.add(successes, now_ms);
        }
        if were_slow && record.find_slow(&mut overall, usual.mean_ms(), now_ms) {
            self.unsettle(sort);
        } else if record.doubt.is_some() {
            self.call_for_review();
        } else if record.repute() == Repute::Spotless {
            (record.spells, record.refuted) = (0, 0);
        }
        if overall.evidence() > 0 {
            self.by_site.insert(site, overall);
        }
    }

    /// A task has failed at `site`, with this `error`.
    pub fn note_failure(&mut self, site: Site, sort: Sort, error: &str, now_ms: u64) {
        let record = self.record(site, sort, now_ms);
        let had_failed_enough = record.has_failed_enough();
        record.count(1, 1);
        error.clone_into(&mut record.last_error);
        (record.has_offended, record.offended_ms) = (true, now_ms);
        if record.is_on_trial() || record.has_failed_enough() && !had_failed_enough {
            self.review_at_once();
        }
        self.unsettle(sort);
    }

    /// A task has failed at `site` that says nothing new about it. That ends a trial all the same, or a sick
    /// worker would be given without end the tasks that it has failed once.
    pub fn note_repeated_failure(&mut self, site: Site, sort: Sort) {
        let record = self.by_sort.get_mut(&sort).and_then(|field| field.records.get_mut(&site));
        if let Some(record) = record.filter(|record| record.doubt.is_some()) {
            record.has_offended = true;
            if record.is_on_trial() {
                self.review_at_once();
            }
            self.unsettle(sort);
        }
    }

    /// A run of `job` at `site` was stopped for being late.
    pub fn note_late(&mut self, site: Site, sort: Sort, job: JobId, now_ms: u64) {
        let mut overall = self.by_site.remove(&site).unwrap_or_default();
        let Field { records, usual, .. } = self.field(sort, now_ms);
        let record = records.entry(site).or_default();
        record.heard_ms = now_ms;
        if let Some(usual) = usual.get(&job) {
            record.slowness.note_late(usual);
            overall.note_late(usual);
        }
        if record.find_slow(&mut overall, record.found_slow.map_or(0, |it| it.usual_ms), now_ms) {
            self.unsettle(sort);
        }
        self.by_site.insert(site, overall);
    }

    /// What a worker's word is worth when a task succeeds there: how many of each 256 of its runs fail.
    pub fn share(&self, site: Site, sort: Sort) -> u16 {
        let record = self.by_sort.get(&sort).and_then(|field| field.records.get(&site));
        record.map_or(0, |record| record.share() as u16)
    }

    /// A task that failed at `site` has succeeded on a worker with this [`share`](Standings::share). Unless that
    /// fails far less, such tasks fail everywhere now and then, or did so for a while, which speaks for this one.
    pub fn note_success_elsewhere(&mut self, site: Site, sort: Sort, share: u16) {
        let record = self.by_sort.get_mut(&sort).and_then(|field| field.records.get_mut(&site));
        let Some(record) = record else { return };
        let step = if record.share() > STANDS_OUT * u64::from(share) { 1 } else { -1 };
        record.refuted = record.refuted.saturating_add_signed(step).min(2 * PROOFS);
        self.unsettle(sort);
    }

    /// The worker at `site` has left. Somebody may be mending it, so the next is tried at once.
    pub fn end_spells(&mut self, site: Site) {
        let records = self.by_sort.values_mut().filter_map(|field| field.records.get_mut(&site));
        records.for_each(|record| record.out_since = None);
    }

    /// When [`Standings::review`] has something to do.
    pub fn review_at(&self) -> Option<u64> {
        self.review_at
    }

    /// Judges anew, if that is due, and says so. `takers` are the workers that would now take a sort of task.
    /// Some of those tasks may be `stuck`: they shun the hosts of all the takers that are trusted.
    pub fn review(
        &mut self,
        takers: impl Fn(Sort) -> Vec<Site>,
        stuck: impl Fn(Sort) -> bool,
        now_ms: u64,
    ) -> bool {
        if now_ms < self.review_at.unwrap_or(self.reviewed_ms + DOUBT_LAPSES_MS) {
            return false;
        }
        (self.reviewed_ms, self.review_at) = (now_ms, None);
        self.by_sort.retain(|&sort, field| {
            field.records.retain(|_, record| now_ms < record.heard_ms + STANDING_KEPT_MS);
            if field.is_unsettled {
                let next = field.review(&takers(sort), stuck(sort), now_ms);
                field.is_unsettled = next.is_some();
                self.review_at = self.review_at.into_iter().chain(next).min();
            }
            !field.records.is_empty()
        });
        self.by_site
            .retain(|site, _| self.by_sort.values().any(|it| it.records.contains_key(site)));
        true
    }

    /// The sorts for which the worker at `site` is doubted.
    pub fn rations(&self, site: Site) -> Vec<(Sort, Ration)> {
        let ration = |it: &Record| if it.out_since.is_some() { Ration::Out } else { Ration::Trial };
        self.doubts(site).map(|(sort, record)| (sort, ration(record))).collect()
    }

    /// What is held against the worker at `site`, each with the evidence in words.
    pub fn flaws(&self, site: Site) -> impl Iterator<Item = (Sort, Flaw, String)> {
        self.doubts(site).filter_map(|(sort, record)| match record.doubt? {
            Doubt::Unproven if record.spells < NAMED_SPELL => None,
            Doubt::Unproven | Doubt::Proven(Flaw::Sick) => {
                Some((sort, Flaw::Sick, record.last_error.clone()))
            }
            Doubt::Proven(flaw @ Flaw::Slow) => Some((sort, flaw, record.slowness.in_words())),
        })
    }

    /// Which runs of `job` at `site` are late, if the worker there is slow. Evidence comes as slowly as its runs end, so
    /// this goes for every sort with which it has not been seen to keep up.
    pub fn late_runs(&self, site: Site, job: JobId) -> impl Iterator<Item = Late> {
        let is_slow = self.doubts(site).any(|(_, record)| record.is_slow());
        let keeps_up = move |field: &Field| {
            field.records.get(&site).is_some_and(|it| it.slowness.keeps_up && !it.is_slow())
        };
        let fields = self.by_sort.iter().filter(move |(_, field)| is_slow && !keeps_up(field));
        let fields = fields.filter(move |(sort, _)| **sort == Sort::of(job, sort.kind));
        fields.filter_map(move |(&Sort { kind, .. }, field)| {
            // If none of the job's tasks has finished at this bank, the job before it is the best guide there is.
            // Otherwise a first task would take its whole time on a worker that is known to be slow.
            let latest = || field.usual.values().max_by_key(|it| it.heard_ms);
            Some(Late { job, kind, after_ms: field.usual.get(&job).or_else(latest)?.late_ms()? })
        })
    }

    fn doubts(&self, site: Site) -> impl Iterator<Item = (Sort, &Record)> {
        let fields = self.by_sort.iter().filter(|(_, field)| field.is_unsettled);
        let records = fields.filter_map(move |(&sort, it)| Some((sort, it.records.get(&site)?)));
        records.filter(|(_, record)| record.doubt.is_some())
    }

    fn record(&mut self, site: Site, sort: Sort, now_ms: u64) -> &mut Record {
        let record = self.field(sort, now_ms).records.entry(site).or_default();
        record.heard_ms = now_ms;
        record
    }

    fn field(&mut self, sort: Sort, now_ms: u64) -> &mut Field {
        make_room(&mut self.by_sort, sort, SORTS_KEPT, |field| field.heard_ms);
        let field = self.by_sort.entry(sort).or_default();
        field.heard_ms = now_ms;
        field
    }

    fn unsettle(&mut self, sort: Sort) {
        self.by_sort.entry(sort).and_modify(|field| field.is_unsettled = true);
        self.call_for_review();
    }

    /// For an error that may begin a spell. A sick worker would fail several more tasks in each slot before the
    /// next review is due.
    fn review_at_once(&mut self) {
        self.review_at = Some(self.reviewed_ms);
    }

    fn call_for_review(&mut self) {
        let soonest = self.reviewed_ms + REVIEWS_MS.0;
        self.review_at = Some(self.review_at.map_or(soonest, |at| at.min(soonest)));
    }
}

impl Field {
    /// Says when to look again, if any worker is doubted.
    fn review(&mut self, takers: &[Site], are_stuck: bool, now_ms: u64) -> Option<u64> {
        // The lower of two middle ones, so that one of two workers can stand out, and a lone one cannot.
        let median = |of: fn(&Record) -> u64| {
            let values = takers.iter().map(|site| self.records.get(site).map_or(0, of));
            let mut values = Vec::from_iter(values);
            let middle = values.len().checked_sub(1)? / 2;
            Some(*values.select_nth_unstable(middle).1)
        };
        let usual_share = median(Record::share).unwrap_or(ONE);
        let usual_evidence = median(|record| record.slowness.evidence()).unwrap_or(0);
        self.records
            .values_mut()
            .for_each(|record| record.judge(usual_share, usual_evidence, now_ms));

        // With nobody else to run them, tasks must not wait so long that the cluster seems to hang.
        let is_trusted = |site| self.records.get(site).is_none_or(|it| it.doubt.is_none());
        let longest =
            if !are_stuck && takers.iter().any(is_trusted) { SPELLS_MS.1 } else { PAUSES_MS.1 };
        let doubted = self.records.values_mut().filter(|record| record.doubt.is_some());
        let next = doubted.map(|record| {
            let first = record.found_slow.map_or(0, |it| SLOW_SPELL * it.usual_ms).max(SPELLS_MS.0);
            let spell = (first << record.spells.saturating_sub(1).min(16)).min(longest);
            record.out_since.take_if(|since| now_ms >= *since + spell);
            record.out_since.map_or(u64::MAX, |since| since + spell)
        });
        Some(next.min()?.min(now_ms + REVIEWS_MS.1))
    }
}

impl Record {
    fn count(&mut self, runs: u64, failures: u64) {
        (self.runs, self.failures) = (self.runs + ONE * runs, self.failures + ONE * failures);
        if self.runs > ONE * RUNS_KEPT {
            self.failures = self.failures * ONE * RUNS_KEPT / self.runs;
            self.runs = ONE * RUNS_KEPT;
        }
        self.has_just_failed = failures > 0;
    }

    /// The part of its runs that failed.
    fn share(&self) -> u64 {
        ONE * self.failures / self.runs.max(1)
    }

    fn repute(&self) -> Repute {
        match self.share() {
            _ if self.doubt.is_some() => Repute::Doubted,
            // A machine that has begun to crash fails only one run in each life, and its past would vouch for it long after.
            _ if self.has_just_failed => Repute::Failing,
            share if share >= ONE / FAILING_PART => Repute::Failing,
            share if share >= ONE / FAILING_PART / STANDS_OUT => Repute::Sound,
            _ => Repute::Spotless,
        }
    }

    /// Whether it may be stopped without proof, if the others do far better.
    fn has_failed_enough(&self) -> bool {
        self.failures >= ONE * FAILURES_UNPROVEN && self.share() >= ONE / FAILING_PART
    }

    fn is_on_trial(&self) -> bool {
        self.doubt.is_some() && self.out_since.is_none()
    }

    fn is_slow(&self) -> bool {
        self.doubt == Some(Doubt::Proven(Flaw::Slow))
    }

    /// After a slow run of a task that usually takes `usual_ms`: says whether that has completed a proof, from the runs
    /// of this sort or from those `overall`.
    fn find_slow(&mut self, overall: &mut Slowness, usual_ms: u64, now_ms: u64) -> bool {
        let is_proven = self.slowness.is_proven() || overall.is_proven();
        if is_proven {
            (self.found_slow, self.has_offended) = (Some(Finding::new(usual_ms, now_ms)), true);
        }
        // A run that ends during a spell began before it, and must not count toward the next.
        if is_proven || self.out_since.is_some() {
            self.slowness.spend();
            overall.spend();
        }
        is_proven
    }

    fn judge(&mut self, usual_share: u64, usual_evidence: u64, now_ms: u64) {
        let (has_offended, was_doubted) =
            (std::mem::take(&mut self.has_offended), self.doubt.is_some());
        let is_failing =
            self.share() >= ONE / FAILING_PART && now_ms < self.offended_ms + DOUBT_LAPSES_MS;
        // After an outage, the last workers to finish a task stand out, though they fail no more.
        let is_current = has_offended || was_doubted;
        let stands_out = self.has_failed_enough() && self.share() >= STANDS_OUT * usual_share;
        self.found_slow.take_if(|finding| {
            !finding.holds(&self.slowness, now_ms) || !Slowness::can_stand_out(usual_evidence)
        });
        self.doubt = if is_failing && self.refuted >= PROOFS && (is_current || self.has_just_failed)
        {
            Some(Doubt::Proven(Flaw::Sick))
        } else if self.found_slow.is_some() {
            Some(Doubt::Proven(Flaw::Slow))
        } else {
            (is_failing && stands_out && is_current).then_some(Doubt::Unproven)
        };
        if self.doubt.is_none() {
            self.out_since = None;
        } else if self.out_since.is_none() && (has_offended || !was_doubted) {
            (self.spells, self.out_since) = (self.spells.saturating_add(1), Some(now_ms));
        }
    }
}

/// Forgets what was heard of longest ago, if `key` would be one more than the `most`.
fn make_room<K: Copy + Ord, V>(
    map: &mut BTreeMap<K, V>,
    key: K,
    most: usize,
    heard_ms: fn(&V) -> u64,
) {
    if map.len() >= most && !map.contains_key(&key) {
        let oldest = map.iter().map(|(&key, value)| (heard_ms(value), key)).min();
        oldest.and_then(|(_, key)| map.remove(&key));
    }
}

#[cfg(test)]
mod tests;
