//! Gathers the evidence of a crash.
//!
//! The thread that crashes need not be at fault: the task beside it may have damaged its memory, or
//! used it all up. So a crash only makes suspects, and only one that ran alone can be found guilty.

use std::time::Duration;

use allback_protocol::crash::Crash;
use allback_protocol::link::Time;

use super::{Held, State, Tasks};
use crate::Run;
use crate::speculation::Cover;

/// How long a crashed process stays to tell its bank.
/// It keeps its lease meanwhile, so this and a lease together must stay within P5's 5 s.
pub const CRASH_PATIENCE: Duration = Duration::from_millis(1500);

/// For so much of that time it waits for a hold that a suspect is in.
const HOLD_PATIENCE: Duration = Duration::from_secs(1);

/// Where in its process a crash came from.
pub enum Origin<'a> {
    /// The thread of this run.
    Run(&'a Run),
    /// A thread that is no task's own, but may be working for any.
    OtherThread,
    /// A thread that did not exist when the last [suspect](crate::Worker::is_suspect) started.
    NewThread,
    /// A task that is not this identity's.
    Stranger,
}

/// Tasks are named by their place in `Tasks::held`.
pub(super) struct Evidence {
    cause: String,
    suspects: Suspects,
    is_proven: bool,
    since: Time,
    /// Whether it is too late to wait for holds.
    is_urgent: bool,
}

enum Suspects {
    Nobody,
    One(usize),
    AllThatRun,
}

/// Keeps the evidence of a crash until the last commit.
pub(crate) struct Witness<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn witness(&mut self) -> Witness<'_> {
        Witness { tasks: self }
    }

    /// The running tasks that may have caused the crash, if there was one.
    pub(super) fn suspects(&self) -> impl Iterator<Item = usize> {
        self.evidence.iter().flat_map(|evidence| {
            let is_running = |task: &Held| matches!(task.state, State::Running { .. });
            let running =
                self.held.iter().filter(move |(_, task)| is_running(task)).map(|(at, _)| at);
            running.filter(|&at| match evidence.suspects {
                Suspects::Nobody => false,
                Suspects::One(suspect) => at == suspect,
                Suspects::AllThatRun => true,
            })
        })
    }

    /// Whether a commit could name each suspect, or has waited long enough for those in holds.
    pub fn can_testify(&self) -> bool {
        let is_urgent = self.evidence.as_ref().is_some_and(|it| it.is_urgent);
        let can_be_named =
            |at: usize| self.held[at].speculation.is_none() || is_urgent && self.is_own(at);
        self.suspects().all(can_be_named)
    }
}

impl Witness<'_> {
    fn record_crash(&mut self, cause: &str, origin: Origin, since: Time) {
        let alone = self.tasks.room.alone().filter(|&at| self.tasks.room.needs(at).is_suspect);
        let (suspects, is_proven) = match (origin, alone) {
            (Origin::Run(run), _) if self.tasks.batches.has_company(run.0) => {
                (Suspects::AllThatRun, false)
            }
            (Origin::Run(run), _) => (Suspects::One(run.0), alone == Some(run.0)),
            (Origin::NewThread, Some(alone)) => (Suspects::One(alone), true),
            (Origin::NewThread | Origin::OtherThread, _) => (Suspects::AllThatRun, false),
            (Origin::Stranger, _) => (Suspects::Nobody, false),
        };
        self.tasks.evidence.get_or_insert(Evidence {
            cause: cause.into(),
            suspects,
            is_proven,
            since,
            is_urgent: false,
        });
    }

    /// Notes who may be to blame for a crash, and claims those that are here on loan.
    pub fn crash(&mut self, cause: &str, origin: Origin, now: Time) {
        self.record_crash(cause, origin, now);
        let suspects: Vec<_> = self.tasks.suspects().collect();
        suspects.into_iter().for_each(|at| self.tasks.speculating().claim(at, now));
    }

    /// Stops waiting for the suspects in holds, once that has taken too long.
    pub fn hurry_testimony(&mut self, now: Time) {
        let evidence = self.tasks.evidence.iter_mut();
        evidence.for_each(|it| it.is_urgent = now >= it.since + HOLD_PATIENCE);
    }

    /// The evidence for the last commit, once that has logged every live task.
    ///
    /// A suspect in a hold dies with the table that it waits for, and might do so in every run. So its
    /// held ancestor is named instead. As a suspect, that starts no child before the save.
    pub fn testify(&mut self) -> Option<Crash> {
        let held = &self.tasks.held;
        let suspects = self.tasks.suspects().map(|at| self.outside_holds(at));
        let mut suspects: Vec<_> = suspects.filter_map(|at| held[at].id).collect();
        suspects.sort_unstable();
        suspects.dedup();
        let Evidence { cause, is_proven, .. } = self.tasks.evidence.take()?;
        let running = held.iter().filter(|(_, task)| matches!(task.state, State::Running { .. }));
        let bystanders =
            running.filter_map(|(_, task)| task.id.filter(|id| !suspects.contains(id)));
        Some(Crash { cause, bystanders: bystanders.collect(), suspects, is_proven })
    }

    /// The task in `held[at]`, or if that is in a hold, the ancestor of it that commits speak of.
    pub fn outside_holds(&self, mut at: usize) -> usize {
        while let Some(Cover::Hold { task, .. }) =
            self.tasks.speculation_of(at).map(|speculation| speculation.cover)
        {
            at = task;
        }
        at
    }
}
