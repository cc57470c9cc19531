//! Decides whether a run of a [rechecked](allback_protocol::recheck) job counts, and notes on whose word.

use allback_protocol::host::HostId;
use allback_protocol::recheck::{Findings, Fraction, MOST_WITNESSES, Testimony, Witness};
use allback_protocol::standing::Blame;

use super::{Run, Tasks};
use crate::speculation::SpeculationId;

/// What a run that opts out testifies, in place of the digest of its effects. Stored witnesses have it.
const OPTS_OUT: u64 = u64::from_be_bytes(*b"opts out");

/// What a task of such a job has, once it has witnesses or has begun to run.
#[derive(Clone, Default)]
pub(crate) struct Recheck {
    witnesses: Vec<Witness>,
    part: Part,
    testimony: Testimony,
    /// The digest of the last task that the run has named to take its place. That need not be its limit's.
    named: Option<u64>,
    /// What the job's failure calls the task, if it turns out not to be repeatable.
    description: String,
}

/// The part that a run of a rechecked job has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Part {
    /// It counts on the word of its host.
    #[default]
    Unchecked,
    /// So does one that has opted out. The job's home has been told of that already.
    Exempt,
    /// It counts only if a witness agrees, and otherwise becomes one.
    Drawn,
    /// Its host has been outvoted. It must fail without running.
    Barred,
}

/// The runs of rechecked jobs.
pub struct Rechecks<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn rechecks(&mut self) -> Rechecks<'_> {
        Rechecks { tasks: self }
    }

    pub fn has_witnessed_waiting(&self) -> bool {
        let is_witnessed = |it: &Recheck| !it.witnesses.is_empty();
        self.held.iter().any(|(_, task)| {
            task.state == super::State::Waiting && task.recheck.as_deref().is_some_and(is_witnessed)
        })
    }
}

impl Recheck {
    /// The hosts of the witnesses that this run shows to be wrong, once it is confirmed.
    fn outvoted(&self) -> impl Iterator<Item = &String> {
        self.witnesses.iter().filter(|it| self.testimony.outvotes(it.testimony)).map(|it| &it.host)
    }

    pub fn with(witnesses: Vec<Witness>) -> Option<Box<Recheck>> {
        (!witnesses.is_empty()).then(|| Recheck { witnesses, ..Recheck::default() }.into())
    }

    fn is_confirmed(&self, here: HostId) -> bool {
        let agrees = |it: &Witness| self.testimony.agrees_with(it.testimony);
        self.witnesses.iter().any(|it| HostId::of(&it.host) != here && agrees(it))
    }
}

impl Rechecks<'_> {
    /// Call it before the task's code runs. The run must be no part of a burst.
    pub fn begin(&mut self, run: &Run) -> Part {
        let task = &mut self.tasks.held[run.0];
        let stake = self.tasks.turns.stake(task.call.label.job);
        let recheck = task.recheck.get_or_insert_default();
        // A borrower may not have heard of the job's settings yet.
        let is_drawn = stake.recheck == Fraction::NONE || stake.recheck.draws(task.call.mark);
        recheck.part = match is_drawn || !recheck.witnesses.is_empty() {
            _ if stake.is_barred => Part::Barred,
            true => Part::Drawn,
            false => Part::Unchecked,
        };
        recheck.part
    }

    /// Whether the job fails unless a witness agrees with `run`.
    pub fn is_last(&mut self, run: &Run) -> bool {
        self.of(run).witnesses.len() >= MOST_WITNESSES
    }

    /// Says what that failure is to call its task.
    pub fn describe(&mut self, run: &Run, description: String) {
        self.of(run).description = description;
    }

    /// `run` is one of the job's program of this `number`.
    pub fn note_program(&mut self, run: &Run, number: i64) {
        self.of(run).testimony.program = number;
    }

    /// `run` is about to name a task with this `digest`, for its limit or for its failure.
    pub fn note_named(&mut self, run: &Run, digest: u64) {
        self.of(run).named = Some(digest);
    }

    /// Whether a witness has gone over the very limit that `run` has now. If so, the run should do so at once: that
    /// confirms the witness, while to return would need a third host.
    pub fn should_exceed(&mut self, run: &Run) -> bool {
        let Recheck { witnesses, testimony, .. } = self.of(run);
        witnesses
            .iter()
            .any(|it| it.testimony.effects.is_none() && testimony.agrees_with(it.testimony))
    }

    /// A drawn `run` has returned, with effects that have this `digest`. Says whether they will count.
    pub fn conclude(&mut self, run: &Run, digest: u64) -> bool {
        self.of(run).testimony.effects = Some(digest);
        self.objection(run.0).is_none()
    }

    /// `run` opts out, and this says whether it may go on. Then it may make things count before it ends, so its job's
    /// home is told now.
    ///
    /// A drawn one needs a witness that has opted out too. Otherwise it must [become one](crate::Worker::end_as_witness).
    pub fn opt_out(&mut self, run: &Run) -> bool {
        let (host, task) = (self.tasks.host, &self.tasks.held[run.0]);
        let (speculation, is_abandoned) = (task.speculation, task.state == super::State::Abandoned);
        self.of(run).testimony.effects = Some(OPTS_OUT);
        if is_abandoned || self.objection(run.0).is_some() {
            return false;
        }
        if std::mem::replace(&mut self.of(run).part, Part::Exempt) != Part::Exempt {
            let outvoted = Vec::from_iter(self.of(run).outvoted().cloned());
            self.report(run.0, speculation, |findings| {
                findings.add_unchecked(host, 1);
                outvoted.iter().for_each(|host| findings.add_outvoted(host, 1));
            });
        }
        true
    }

    /// The run in `held[at]` has been given a limit, which names the task that it has named last.
    pub(crate) fn note_limit(&mut self, at: usize) {
        if let Some(recheck) = &mut self.tasks.held[at].recheck {
            recheck.testimony.instead = recheck.named;
        }
    }

    /// That run is over its limit, even if it has returned and is about to say so.
    pub(crate) fn note_time_out(&mut self, at: usize) {
        if let Some(recheck) = &mut self.tasks.held[at].recheck {
            recheck.testimony.effects = None;
        }
    }

    /// What to hand the task in `held[at]` back with, if its run must not count.
    #[inline]
    pub(crate) fn objection(&self, at: usize) -> Option<(Blame, String)> {
        let recheck = self.tasks.held[at].recheck.as_ref()?;
        match recheck.part {
            Part::Unchecked | Part::Exempt => None,
            Part::Drawn if recheck.is_confirmed(self.tasks.host) => None,
            Part::Drawn => Some((Blame::Witness(recheck.testimony), recheck.description.clone())),
            Part::Barred => Some((Blame::Barred, String::new())),
        }
    }

    pub(crate) fn is_barred(&self, at: usize) -> bool {
        self.tasks.held[at].recheck.as_ref().is_some_and(|it| it.part == Part::Barred)
    }

    /// The task in `held[at]` is about to finish, as the last of so many `tasks`. Their effects go into `speculation`.
    ///
    /// Whatever is not known to be confirmed is unchecked.
    #[cold]
    pub(crate) fn note_finish(
        &mut self,
        at: usize,
        speculation: Option<SpeculationId>,
        tasks: u64,
    ) {
        let host = self.tasks.host;
        let recheck = self.tasks.held[at].recheck.take().unwrap_or_default();
        let is_confirmed = recheck.part == Part::Drawn && recheck.is_confirmed(host);
        let unchecked = tasks.max(1) - u64::from(is_confirmed || recheck.part == Part::Exempt);
        self.report(at, speculation, |findings| {
            if unchecked > 0 {
                findings.add_unchecked(host, unchecked);
            }
            if is_confirmed {
                findings.add_confirmed(1);
                recheck.outvoted().for_each(|host| findings.add_outvoted(host, 1));
            }
        });
    }

    /// Findings do not wait in an escrow. That a host was outvoted is true whatever becomes of the run.
    fn report(
        &mut self,
        at: usize,
        speculation: Option<SpeculationId>,
        add: impl FnOnce(&mut Findings),
    ) {
        let job = self.tasks.held[at].call.label.job;
        self.tasks.changes_in(speculation).find(job, |it| add(it.get_or_insert_default()));
    }

    fn of(&mut self, run: &Run) -> &mut Recheck {
        self.tasks.held[run.0].recheck.get_or_insert_default()
    }
}
