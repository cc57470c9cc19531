//! Collects what a sample of workers records of a job.

mod chrome;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use allback_protocol::activity::Cursor;
use allback_protocol::message::{Answer, Query};
use allback_protocol::trace::{
    Doing, INTERVAL, LeftOut, MAX_JOBS, MAX_WORKERS, Relayed, Span, take_shortest,
};
use allback_protocol::{BankId, JobId, WorkerId};

use super::Job;
use crate::Error;

/// A trace keeps so many runs and waits, and counts the shorter ones.
const MAX_SPANS: usize = 100_000;
/// Workers leave the sample and others join it, but a trace has no more than this.
const MAX_TRACKS: usize = 64;
const LONGEST: Duration = Duration::from_secs(600);
/// It goes on asking for this long, so that the last stretches come.
const TAIL: Duration = Duration::from_secs(1);
/// A bank that does not answer in this time is asked again with the others.
const PATIENCE: Duration = Duration::from_secs(1);

/// The runs and waits of a job on some of its workers. [`Job::trace`] makes one.
pub struct Trace {
    job: String,
    /// How long a time it covers.
    us: u64,
    tracks: BTreeMap<WorkerId, Track>,
    spans: Vec<(WorkerId, Span)>,
}

/// What is known of one worker, by its own clock.
struct Track {
    host: String,
    /// What that showed as the trace began. A delay makes it seem less, so the greatest estimate is the best.
    zero_us: i64,
    /// The times of its stretches, and the runs in each that have no span.
    stretches: Vec<(u64, u64, LeftOut)>,
    /// What had not ended in the last of them.
    open: Vec<Span>,
}

impl Job {
    /// Records its runs and their waits for this `time`, or until its verdict. That is at most ten minutes.
    ///
    /// About 16 workers take part, and those that have its tasks come first. Of very many runs it keeps the longest,
    /// and counts the rest. It outlasts the deaths of workers and leaders, and shows which times were not recorded.
    ///
    /// ```no_run
    /// # fn record(job: allback::Job) -> Result<(), Box<dyn std::error::Error>> {
    /// let trace = job.trace(std::time::Duration::from_secs(10))?;
    /// std::fs::write("trace.json", trace.to_json())?;
    /// # Ok(()) }
    /// ```
    pub fn trace(&self, mut time: Duration) -> Result<Trace, Error> {
        self.check_trace(time)?;
        let (tracks, spans) = Default::default();
        let mut trace = Trace { job: self.name().into(), us: 0, tracks, spans };
        let (began, mut job) = (Instant::now(), self.id());
        let mut banks = BTreeMap::<BankId, (Cursor, bool)>::new();
        let mut all = self.client.banks()?.len();
        while began.elapsed() < time + TAIL {
            let busy = banks.values().filter(|(_, has_job)| *has_job).count();
            let answers =
                self.client.ask_banks(self.client.banks_in_reach(), |id, bank| {
                    let (after, has_job) = banks.get(&id).copied().unwrap_or_default();
                    let workers =
                        (MAX_WORKERS / if has_job { busy } else { all }.max(1) as u32).max(1);
                    let query = Query::Trace { job, workers, after };
                    async move {
                        (tokio::time::timeout(PATIENCE, bank.ask(query)).await, Instant::now())
                    }
                });
            all = answers.len();
            for (bank, answer) in answers {
                let Some((Ok(Answer::Trace(recorded)), came_at)) = answer else { continue };
                let Some(recorded) = recorded else {
                    if trace.tracks.is_empty() {
                        self.end_trace(job);
                        return Err(Error::NotTraced(format!(
                            "{MAX_JOBS} others are being traced"
                        )));
                    }
                    continue;
                };
                banks.insert(bank, (recorded.cursor, recorded.has_job));
                recorded.stretches.into_iter().for_each(|it| trace.add(it, came_at - began));
            }
            // A job that goes back to a backup gets another id.
            if let Some(status) = self.client.status_in_reach(job) {
                job = status.id;
                time = if status.verdict.is_some() { time.min(began.elapsed()) } else { time };
            }
            std::thread::sleep(INTERVAL / 2);
        }
        self.end_trace(job);
        Ok(trace.finish(time))
    }

    /// Makes room for the traces of other jobs, which would otherwise be refused until this one had lapsed.
    fn end_trace(&self, job: JobId) {
        self.client.ask_banks(self.client.0.banks.known(), |_, bank| async move {
            let query = Query::Trace { job, workers: 0, after: Cursor::default() };
            tokio::time::timeout(PATIENCE, bank.ask(query)).await
        });
    }

    /// Refuses what [`Job::trace`] would refuse at once.
    pub fn check_trace(&self, time: Duration) -> Result<(), Error> {
        if time.is_zero() || time > LONGEST {
            return Err(Error::NotTraced(
                "a trace takes more than 0 and at most 600 seconds".into(),
            ));
        }
        match self.status()?.verdict {
            Some(verdict) => Err(Error::NotTraced(format!("it has ended as {}", verdict.word()))),
            None => Ok(()),
        }
    }
}

impl Trace {
    /// How many workers have taken part.
    pub fn workers(&self) -> usize {
        self.tracks.len()
    }

    /// How many runs it shows.
    pub fn runs(&self) -> usize {
        self.spans.iter().filter(|(_, span)| matches!(span.doing, Doing::Run { .. })).count()
    }

    /// How many more were too short for that, and are only counted.
    pub fn runs_left_out(&self) -> u64 {
        let stretches = self.tracks.values().flat_map(|track| &track.stretches);
        stretches.map(|(.., left_out)| left_out.runs).fold(0, u64::saturating_add)
    }

    /// Takes a stretch that has come at this time since the trace began.
    fn add(&mut self, Relayed { worker, host, age_us, stretch }: Relayed, came_at: Duration) {
        if self.tracks.len() >= MAX_TRACKS && !self.tracks.contains_key(&worker) {
            return;
        }
        let zero_us = stretch.until_us as i64 + age_us as i64 - came_at.as_micros() as i64;
        let new = || Track { host, zero_us, stretches: Vec::new(), open: Vec::new() };
        let track = self.tracks.entry(worker).or_insert_with(new);
        track.zero_us = track.zero_us.max(zero_us);
        let before = std::mem::replace(&mut track.open, stretch.open);
        if track.stretches.last().is_some_and(|&(_, until_us, _)| until_us != stretch.since_us) {
            // Those that do not come again have ended in a stretch that was lost.
            let comes_again = |span: &Span| {
                let mut later = track.open.iter().chain(&stretch.ended);
                later.any(|it| it.run == span.run && it.since_us <= span.since_us)
            };
            let last_seen = before.into_iter().filter(|span| !comes_again(span));
            self.spans.extend(last_seen.map(|span| (worker, span)));
        }
        track.stretches.push((stretch.since_us, stretch.until_us, stretch.left_out));
        self.spans.extend(stretch.ended.into_iter().map(|span| (worker, span)));
        if self.spans.len() >= 2 * MAX_SPANS {
            self.drop_shortest();
        }
    }

    fn drop_shortest(&mut self) {
        for (worker, span) in take_shortest(&mut self.spans, MAX_SPANS, |(_, span)| span.us()) {
            let stretches = &mut self.tracks.get_mut(&worker).expect("it has spans").stretches;
            let at = stretches.partition_point(|&(_, until_us, _)| until_us < span.until_us);
            stretches.get_mut(at).into_iter().for_each(|(.., left_out)| left_out.add(&span));
        }
    }

    /// Keeps only what falls into the first so much `time`.
    fn finish(mut self, time: Duration) -> Trace {
        self.us = time.as_micros() as u64;
        for (&worker, track) in &mut self.tracks {
            self.spans.extend(track.open.drain(..).map(|span| (worker, span)));
            let zero_us = track.zero_us;
            track
                .stretches
                .retain(|&(since, until, _)| clip((since, until), zero_us, self.us).is_some());
        }
        self.spans.retain(|(worker, span)| {
            clip((span.since_us, span.until_us), self.tracks[worker].zero_us, self.us).is_some()
        });
        self.drop_shortest();
        self
    }
}

/// Which part of a trace that lasts so many `us` a worker's times cover, if any.
fn clip((since_us, until_us): (u64, u64), zero_us: i64, us: u64) -> Option<(u64, u64)> {
    let (since, until) = (since_us as i64 - zero_us, until_us as i64 - zero_us);
    (until >= 0 && since < us as i64).then(|| (since.max(0) as u64, (until as u64).min(us)))
}

#[test]
fn clocks_are_lined_up_and_a_lost_stretch_shows_as_a_gap() {
    use allback_protocol::slot_time::Cause;
    use allback_protocol::trace::{RunEnd, Stretch};

    const CLOCK: u64 = 9_000_000;
    let span = |run, since, until, doing| Span {
        run,
        since_us: CLOCK + since,
        until_us: CLOCK + until,
        doing,
    };
    let run = |task: &str, end| Doing::Run { task: task.into(), depth: 1, end };
    let (tracks, spans) = Default::default();
    let mut trace = Trace { job: "job".into(), us: 0, tracks, spans };
    let mut add = |(since, until), delay, ended, open| {
        let (since_us, until_us, left_out) = (CLOCK + since, CLOCK + until, LeftOut::default());
        let stretch = Stretch { since_us, until_us, ended, open, left_out };
        let worker = WorkerId { bank: BankId::FIRST, serial: 1 };
        let came_at = Duration::from_micros(until + 7 + delay);
        trace.add(Relayed { worker, host: "host".into(), age_us: 7, stretch }, came_at);
    };
    let (long, lost) = (run("long", RunEnd::NotYet), run("lost", RunEnd::NotYet));
    add((0, 100), 30, vec![], vec![span(1, 10, 100, long), span(2, 20, 100, lost)]);
    let wait = span(1, 250, 260, Doing::Wait(Cause::Bank));
    add((200, 300), 0, vec![wait, span(1, 10, 280, run("long", RunEnd::Finished(1)))], vec![]);
    let json: serde_json::Value =
        serde_json::from_str(&trace.finish(Duration::from_micros(400)).to_json()).unwrap();
    let events = json["traceEvents"].as_array().unwrap().iter().filter(|it| it["ph"] == "X");
    let show =
        |it: &serde_json::Value| format!("{} {} {} {}", it["tid"], it["name"], it["ts"], it["dur"]);
    let expected = [
        r#"100 "not recorded" 100 100"#,
        r#"100 "not recorded" 300 100"#,
        r#"101 "long" 10 270"#,
        r#"101 "waiting for a bank" 250 10"#,
        r#"102 "lost" 20 80"#,
    ];
    assert_eq!(Vec::from_iter(events.map(show)), expected);
}
