//! Keeps the runs and waits of the jobs that are [traced](allback_protocol::trace), until they are sent.

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::activity::cut;
use allback_protocol::link::Time;
use allback_protocol::trace::{
    Doing, LEASE, MAX_JOBS, MAX_NAME_BYTES, MAX_SPANS, RunEnd, Span, Stretch, take_shortest,
};

use crate::Call;

/// Gives the name of a task's type, which may be in its payload.
pub type Namer = Box<dyn Fn(&Call) -> String + Send>;

#[derive(Default)]
pub(crate) struct Recorder {
    jobs: BTreeMap<JobId, Recording>,
    pub namer: Option<Namer>,
}

struct Recording {
    ends_at: Time,
    stretch: Stretch,
    /// The stretch has enough spans that are at least this long.
    short_us: Option<u64>,
}

impl Recorder {
    #[inline]
    pub fn is_off(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Records `job` for another while.
    pub fn handle_order(&mut self, job: JobId, now: Time) {
        // Its bank traces no more jobs than this, so it has dropped the one whose last order is the oldest.
        if self.jobs.len() >= MAX_JOBS && !self.jobs.contains_key(&job) {
            let dropped = self.jobs.iter().min_by_key(|(_, it)| it.ends_at).map(|(job, _)| *job);
            self.jobs.retain(|job, _| Some(*job) != dropped);
        }
        self.jobs.entry(job).or_insert_with(|| Recording::new(now, now)).ends_at = now + LEASE;
    }

    pub fn add_run(&mut self, at: usize, call: &Call, (since, now): (Time, Time), end: RunEnd) {
        let Some(recording) = self.jobs.get_mut(&call.label.job) else { return };
        let us = micros(now).saturating_sub(micros(since));
        if Some(us) <= recording.short_us {
            recording.stretch.left_out.add_run(us, end);
        } else {
            recording.add(span(at, (since, now), describe(&self.namer, call, end)));
        }
    }

    pub fn add_wait(&mut self, job: JobId, wait: Span, has_ended: bool) {
        match self.jobs.get_mut(&job) {
            Some(recording) if has_ended => recording.add(wait),
            Some(recording) => recording.stretch.open.push(wait),
            None => {}
        }
    }

    /// Ends each job's stretch, with the runs that are `open` and since when.
    pub fn take<'a>(
        &mut self,
        open: impl Iterator<Item = (usize, &'a Call, Time)>,
        now: Time,
    ) -> Vec<(JobId, Stretch)> {
        for (at, call, since) in open {
            if let Some(recording) = self.jobs.get_mut(&call.label.job) {
                let run = describe(&self.namer, call, RunEnd::NotYet);
                recording.stretch.open.push(span(at, (since, now), run));
            }
        }
        let take = |(job, recording): (&JobId, &mut Recording)| {
            recording.drop_shortest();
            let next = Recording::new(now, recording.ends_at);
            let mut stretch = std::mem::replace(recording, next).stretch;
            take_shortest(&mut stretch.open, MAX_SPANS, Span::us);
            (*job, Stretch { until_us: micros(now), ..stretch })
        };
        let stretches = self.jobs.iter_mut().map(take).collect();
        self.jobs.retain(|_, recording| now < recording.ends_at);
        stretches
    }
}

impl Recording {
    fn new(now: Time, ends_at: Time) -> Recording {
        let stretch = Stretch { since_us: micros(now), ..Stretch::default() };
        Recording { ends_at, stretch, short_us: None }
    }

    fn add(&mut self, span: Span) {
        self.stretch.ended.push(span);
        if self.stretch.ended.len() >= 2 * MAX_SPANS {
            self.drop_shortest();
        }
    }

    fn drop_shortest(&mut self) {
        for span in take_shortest(&mut self.stretch.ended, MAX_SPANS, Span::us) {
            self.short_us = self.short_us.max(Some(span.us()));
            self.stretch.left_out.add(&span);
        }
    }
}

pub(crate) fn span(at: usize, (since, until): (Time, Time), doing: Doing) -> Span {
    Span { run: at as u32, since_us: micros(since), until_us: micros(until), doing }
}

fn describe(namer: &Option<Namer>, call: &Call, end: RunEnd) -> Doing {
    let mut task = namer.as_ref().map(|name| name(call)).unwrap_or_default();
    cut(&mut task, MAX_NAME_BYTES);
    Doing::Run { task, depth: call.label.depth, end }
}

fn micros(time: Time) -> u64 {
    time.as_micros() as u64
}

#[test]
fn a_million_short_runs_are_only_counted_and_a_recording_ends_by_itself() {
    use allback_protocol::task::{Kind, Label, Place};

    let (job, us) = (JobId::new(allback_protocol::BankId::FIRST, 0), Time::from_micros);
    let (label, mark) = (Label::first(job, Kind(0)), allback_protocol::mark::Mark::ZERO);
    let (tables, payload) = Default::default();
    let call = Call { label, mark, place: Place::Anywhere, tables, payload };
    let mut recorder = Recorder::default();
    recorder.handle_order(job, us(0));
    for n in 0..1_000_000 {
        let length = if n == 777_777 { 500 } else { 1 + n % 3 };
        recorder.add_run(0, &call, (us(n), us(n + length)), RunEnd::Finished(2));
        assert!(recorder.jobs[&job].stretch.ended.len() < 2 * MAX_SPANS);
    }
    let (_, stretch) = recorder.take([(1, &call, us(9))].into_iter(), us(1_000_000)).remove(0);
    let left_out = 1_000_000 - MAX_SPANS as u64;
    assert_eq!((stretch.left_out.runs, stretch.left_out.tasks), (left_out, 2 * left_out));
    assert!(stretch.ended.iter().any(|span| span.us() == 500) && stretch.open[0].since_us == 9);
    assert_eq!(recorder.take(std::iter::empty(), LEASE)[0].1.since_us, stretch.until_us);
    assert!(recorder.is_off());
}
