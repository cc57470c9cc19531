//! Holds: how a run that needs an unsettled table is kept out of commits, without holding up any other.
//!
//! A commit may name only **settled** tables: those that are saved, and of which the worker's bank has
//! a share. When a run ends with effects that name any other, its task stays unfinished, and the effects
//! go into a **hold**. That is a [speculation](crate::speculation), like a loan from the worker to
//! itself: the children run and are lent at once, and what comes of them goes into the same hold. Once
//! its tables are settled, the hold is **released**: its task finishes, and all that is in it goes into
//! the next commit.
//!
//! A line that puts a table at every step always has a newer one to wait for. So a hold is soon
//! **sealed**, which fixes what it waits for. Tables that have died by then are never saved. A later run
//! in it that needs more begins a hold inside it, so saves overlap and the line is logged in strides.
//!
//! What a run cannot leave to a speculation, such as a flush, is **postponed** by itself.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::standing::Blame;
use allback_protocol::task::{Place, Tally};

use super::speculative::CLAIM_BYTES;
use super::{Staging, State, Tasks, Then};
use crate::handles::Tables;
use crate::speculation::{Awaited, Cover, MAX_HOLD, Speculation, SpeculationId};
use crate::ticket::Ticket;
use crate::{Emitted, Handle, Handles};

/// A hold is sealed at this age, unless something waits for it sooner.
const SEAL_AFTER: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Holds {
    /// Oldest first, so each comes after the one that it is inside.
    speculations: Vec<SpeculationId>,
    /// In the order in which each task must take them.
    postponed: Vec<Postponed>,
    /// When one is to be sealed or can be released, for other reasons than that a table is settled.
    due_at: Option<Time>,
}

/// Something that a task does outside its speculation's changes, or that must come after such a thing.
pub(crate) enum Step {
    Offer(Emitted),
    Stage(Staging),
    Fail(Blame, String),
    PassTo(Place),
}

struct Postponed {
    at: usize,
    step: Step,
    awaited: Awaited,
}

impl Holds {
    /// How many tasks are unfinished only because they are held.
    pub fn len(&self) -> usize {
        self.speculations.len() + self.staging().count()
    }

    pub fn is_empty(&self) -> bool {
        self.speculations.is_empty() && self.postponed.is_empty()
    }

    pub fn poll_timeout(&self) -> Time {
        self.due_at.unwrap_or(Time::MAX)
    }

    /// The flushes and large effects that are postponed.
    pub fn staging(&self) -> impl Iterator<Item = &Staging> {
        self.postponed.iter().filter_map(|it| match &it.step {
            Step::Stage(staging) => Some(staging),
            _ => None,
        })
    }

    /// Takes out the one of those that is of the task in `held[at]`.
    pub fn withdraw_staging(&mut self, at: usize) -> Option<Staging> {
        let is_it = |it: &mut Postponed| it.at == at && matches!(it.step, Step::Stage(_));
        match self.postponed.extract_if(.., is_it).next()?.step {
            Step::Stage(staging) => Some(staging),
            _ => None,
        }
    }

    #[inline]
    pub fn has_postponed(&self, at: usize) -> bool {
        self.postponed.iter().any(|it| it.at == at)
    }

    /// A task has moved to another place in `Tasks::held`.
    pub fn follow_move(&mut self, from: usize, to: usize) {
        self.postponed.iter_mut().filter(|it| it.at == from).for_each(|it| it.at = to);
    }

    fn wake_at(&mut self, time: Time) {
        self.due_at = Some(self.poll_timeout().min(time));
    }
}

/// Begins, seals and releases holds, and takes postponed steps.
pub(crate) struct Holding<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn holding(&mut self) -> Holding<'_> {
        Holding { tasks: self }
    }

    /// What this worker's own tasks are held for. A claim may be an orphan, so what it waits for is left out.
    pub fn awaited(&self) -> impl Iterator<Item = (usize, &Awaited)> {
        let of_holds =
            self.holds.speculations.iter().filter_map(|&no| match &self.speculations[no] {
                Speculation { cover: Cover::Hold { task, .. }, awaited: Some(it), .. } => {
                    Some((*task, it))
                }
                _ => None,
            });
        let postponed = self.holds.postponed.iter().filter(|it| self.is_own(it.at));
        of_holds.chain(postponed.map(|it| (it.at, &it.awaited)))
    }

    /// Whether no other worker's fate decides whether the task in `held[at]` counts.
    pub fn is_own(&self, at: usize) -> bool {
        self.speculation_of(at).is_none_or(Speculation::is_hold)
    }

    /// The tables that a commit would name if it took over this speculation now.
    pub fn tables_in(&self, no: SpeculationId) -> impl Iterator<Item = &Handle> {
        let carried = self.live_in(no).into_iter().flat_map(|at| &self.held[at].call.tables);
        self.speculations[no].named.iter().chain(carried)
    }
}

impl Holding<'_> {
    /// Holds the task in `held[at]`, which is about to end, if its effects name `tables` that would keep
    /// the commit or the sealed hold that it belongs to waiting.
    #[inline]
    pub fn hold_for<'a>(
        &mut self,
        at: usize,
        mut tables: impl Iterator<Item = &'a Handle>,
        now: Time,
    ) {
        let is_awaited_anyway = |table: &Handle| {
            let awaited =
                self.tasks.speculation_of(at).map(|speculation| speculation.awaited.as_ref());
            awaited.is_some_and(|it| it.is_none_or(|it| it.contains(table)))
        };
        if !tables.all(|table| table.is_settled() || is_awaited_anyway(table)) {
            std::hint::cold_path();
            let (cover, label) =
                (Cover::Hold { task: at, since: now }, self.tasks.held[at].call.label);
            let speculation = Speculation::new(cover, label, Handles::new(), Default::default());
            let no =
                self.tasks.speculations.insert(Speculation { ends_at: Time::MAX, ..speculation });
            self.begin_hold(no, now);
        }
    }

    /// Takes on a speculation whose cover has just become a hold.
    pub fn begin_hold(&mut self, no: SpeculationId, now: Time) {
        let Cover::Hold { task, .. } = self.tasks.speculations[no].cover else { return };
        self.tasks.held[task].state = State::Held(no);
        self.set_halt(no, now);
        self.tasks.holds.speculations.push(no);
        self.tasks.holds.wake_at(now + SEAL_AFTER);
        self.tasks.touched.push(no);
    }

    /// Seals a hold if it is worth no more waiting: tasks cannot run until it is released, or none is left.
    pub fn seal_if_pressing(&mut self, no: SpeculationId, now: Time) {
        let Speculation { live, changes, .. } = &self.tasks.speculations[no];
        if *live == 0
            || changes.is_awaited()
            || changes.bytes >= CLAIM_BYTES
            || !changes.offers.is_empty()
        {
            self.seal(no, now);
        }
    }

    /// Takes a step now if it can, and otherwise once its tables are settled and the task's earlier ones taken.
    pub fn take_step(&mut self, at: usize, step: Step, now: Time) {
        let awaited = Awaited::new(step.tables(), &mut self.tasks.tables, now);
        let mut postponed = Postponed { at, step, awaited };
        if !self.tasks.holds.has_postponed(at) && self.can_take(&mut postponed) {
            self.apply(postponed, now);
        } else {
            self.tasks.holds.postponed.push(postponed);
        }
        self.tasks.held.get(at).and_then(|task| task.speculation).inspect(|&no| self.seal(no, now));
    }

    /// Seals the holds that are old enough, releases those that can be, and takes postponed steps.
    pub fn tend_holds(&mut self, now: Time) {
        self.tasks.holds.due_at = None;
        for no in std::mem::take(&mut self.tasks.holds.speculations) {
            let Cover::Hold { task, since } = self.tasks.speculations[no].cover else { continue };
            if now >= since + SEAL_AFTER {
                self.seal(no, now);
            }
            let can_finish =
                self.tasks.held[task].speculation.is_none() && !self.tasks.changes.is_full();
            if can_finish
                && self.tasks.speculations[no].awaited.as_mut().is_some_and(Awaited::is_over)
            {
                self.release(no, task);
            } else {
                self.set_halt(no, now);
                self.tasks.holds.speculations.push(no);
            }
        }
        let open = self.tasks.holds.speculations.iter().map(|&no| &self.tasks.speculations[no]);
        self.tasks.holds.due_at =
            open.filter(|it| it.awaited.is_none()).find_map(|it| match it.cover {
                Cover::Hold { since, .. } => Some(since + SEAL_AFTER),
                _ => None,
            });
        for mut postponed in std::mem::take(&mut self.tasks.holds.postponed) {
            match self.can_take(&mut postponed) && !self.tasks.holds.has_postponed(postponed.at) {
                true => self.apply(postponed, now),
                false => self.tasks.holds.postponed.push(postponed),
            }
        }
    }

    /// Has each task whose wait `is_hopeless` run again, elsewhere if possible and without blame. Names
    /// the flushes that were waiting.
    pub fn give_up_holds(
        &mut self,
        is_hopeless: impl Fn(&Tables, &Awaited) -> bool,
        away_key: &mut u64,
    ) -> Vec<Ticket> {
        let mut flushes = Vec::new();
        loop {
            let hopeless =
                self.tasks.awaited().find(|(_, awaited)| is_hopeless(&self.tasks.tables, awaited));
            let Some((mut at, _)) = hopeless else { return flushes };
            flushes.extend(self.drop_postponed(|_, of| of == at));
            match self.tasks.held[at].state {
                State::Held(no) => {
                    flushes.extend(self.tasks.speculating().give_up_speculations(vec![no]))
                }
                State::Running { .. } => at = self.tasks.stopping().part_from_run(at),
                _ => {}
            }
            let (job, speculation) =
                (self.tasks.held[at].call.label.job, self.tasks.held[at].speculation);
            self.tasks
                .changes_in(speculation)
                .report((job, None))
                .tally
                .merge(Tally { requeued: 1, ..Tally::default() });
            *away_key = away_key.wrapping_add(1);
            self.tasks.shedding().pass_to(at, Place::Away(*away_key));
        }
    }

    /// Forgets the holds and postponed steps of tasks that will not count. Names the flushes among those.
    pub fn forget_dropped_holds(&mut self) -> Vec<Ticket> {
        self.tasks.holds.speculations.retain(|&no| self.tasks.speculations.get(no).is_some());
        self.drop_postponed(|tasks, at| {
            tasks.held.get(at).is_none_or(|it| it.state == State::Abandoned)
        })
    }

    fn seal(&mut self, no: SpeculationId, now: Time) {
        if self.tasks.speculations[no].is_hold() && self.tasks.speculations[no].awaited.is_none() {
            let unsettled = self.tasks.tables_in(no).filter(|table| !table.is_settled());
            let unsettled: Vec<_> = unsettled.cloned().collect();
            if unsettled.is_empty() {
                self.tasks.holds.wake_at(now);
            }
            self.tasks.speculations[no].awaited =
                Some(Awaited::new(unsettled.iter(), &mut self.tasks.tables, now));
        }
    }

    fn release(&mut self, no: SpeculationId, task: usize) {
        let is_logged = self.tasks.retire(task).id.is_some();
        self.tasks.speculating().merge(no, is_logged);
    }

    /// A hold's tasks halt when it is old, or the one that it is inside. They go on once that is released.
    fn set_halt(&mut self, no: SpeculationId, now: Time) {
        let Cover::Hold { task, since } = self.tasks.speculations[no].cover else { return };
        let halts_at =
            self.tasks.speculation_of(task).map_or(since + MAX_HOLD, |outer| outer.halts_at);
        self.tasks.speculating().postpone_halt(no, halts_at, now);
    }

    fn can_take(&self, Postponed { at, step, awaited }: &mut Postponed) -> bool {
        awaited.is_over()
            && match step {
                Step::Offer(_) => self.tasks.has_room_at(*at),
                Step::Stage(_) => self.tasks.held[*at].speculation.is_none(),
                Step::Fail(..) => !self.tasks.is_frozen(*at),
                Step::PassTo(_) => true,
            }
    }

    fn apply(&mut self, Postponed { at, step, .. }: Postponed, now: Time) {
        match step {
            Step::Offer(offer) => self.tasks.finishing().add_offer(at, offer),
            Step::Stage(staging) => self.tasks.staging.push_back(staging),
            Step::Fail(blame, error) => {
                self.tasks.speculating().claim(at, now);
                self.tasks.changes_in(self.tasks.held[at].speculation).add_error(at, blame, error);
            }
            Step::PassTo(place) => self.tasks.shedding().pass_to(at, place),
        }
    }

    fn drop_postponed(&mut self, is_dropped: impl Fn(&Tasks, usize) -> bool) -> Vec<Ticket> {
        let mut flushes = Vec::new();
        for postponed in std::mem::take(&mut self.tasks.holds.postponed) {
            match postponed.step {
                _ if !is_dropped(self.tasks, postponed.at) => {
                    self.tasks.holds.postponed.push(postponed)
                }
                Step::Stage(staging) => flushes.extend(staging.then.ticket()),
                _ => {}
            }
        }
        flushes
    }
}

impl Step {
    fn tables(&self) -> impl Iterator<Item = &Handle> {
        let (offer, staging) = match self {
            Step::Offer(offer) => (Some(offer), None),
            Step::Stage(staging) => (None, Some(staging)),
            Step::Fail(..) | Step::PassTo(_) => (None, None),
        };
        let results = staging.into_iter().flat_map(|it| &it.emitted).chain(offer);
        let children = staging.into_iter().flat_map(|it| &it.children);
        let checkpoint = staging.into_iter().filter_map(|it| match &it.then {
            Then::Checkpoint(it) => Some(it.effects.tables().chain(&it.heir.tables)),
            _ => None,
        });
        let staged = children.flat_map(|it| &it.tables).chain(results.flat_map(|it| &it.tables));
        staged.chain(checkpoint.flatten())
    }
}
