//! Runs that wait for table bytes. They leave their slots meanwhile, so that no core idles for them.
//!
//! Each keeps a thread, so only so many can. The others are **seated**: they wait in their slots. What they wait for
//! may be down for any time, or need a task that has no slot. So a seated run that gets nowhere is handed back. While a
//! task needs the worker to itself, every run that waits counts as seated. A wide run always does, since it leaves only one of its slots.
//!
//! An early put slows nothing down, so its descendants can fill every slot only to wait for its save, or for their escrow. Such
//! a run **gives way**: if it is seated, it is handed back as soon as another job wants a slot, though the save is getting on.
//! So is one that holds up its worker's restart.
//!
//! What seems to be down may only be very slow. So in each job, one run at a time whose task was handed back before is **favoured**: it
//! leaves its slot in all its waits, however many are out. That way some task of a job gets to its end, whatever other jobs wait for.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::standing::Blame;
use allback_protocol::window::Pause;
use allback_protocol::{JobId, TableId, TaskId};

use super::early_puts::IDLE_PATIENCE;
use super::{Event, KeptSlots, Outcome, Stage, Worker};

use crate::tasks::{State, Step, Tasks};
use crate::ticket::Ticket;
use crate::{IN_SLOT_PATIENCE, Leave, Run};

/// For how long a seated run may get nowhere, unless others of its job rest already. An election takes less.
const SEATED_PATIENCE: Duration = Duration::from_secs(3);
/// The same for a wide run that has left its first slot, unless it has worked for over twice as long.
const WIDE_PATIENCE: Duration = Duration::from_secs(10);
/// A run that may not go on without a slot is handed back after this long, unless it has worked for longer.
const SLOT_PATIENCE: Duration = Duration::from_secs(30);
/// Each favoured run keeps a thread or a prover, so only so many jobs have one.
pub const MAX_FAVOURED: usize = 4;
/// For how long a favoured run may get nowhere in one wait, if another job needs its place.
const FAVOURED_PATIENCE: Duration = Duration::from_secs(30);

/// What a run waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WaitsFor {
    /// An answer that may need a table's home.
    Home,
    /// A read or a save, which may take any time while its bytes move.
    Table(TableId),
    /// That its escrow is firm, which may need other banks and any number of saves.
    Escrow,
    /// Its own bank, to take a flush or what it sends ahead. That may have to go on to one that is down,
    /// or name a table that no disk takes.
    Bank,
}

impl WaitsFor {
    fn is_early_save(self, tasks: &Tasks) -> bool {
        match self {
            WaitsFor::Escrow => true,
            WaitsFor::Table(table) => tasks.tables.get(table).is_some_and(|it| it.is_doubtful()),
            WaitsFor::Home | WaitsFor::Bank => false,
        }
    }
}

/// Whether a task of another job than this waits for slots.
fn has_rival(tasks: &Tasks, job: JobId) -> bool {
    let of_large = tasks.room().line().map(|(at, _)| tasks[at].call.label.job);
    tasks.queue().jobs().chain(of_large).any(|it| it != job)
}

/// The runs that wait.
#[derive(Default)]
pub(super) struct Waits {
    by_run: BTreeMap<usize, Wait>,
    /// Where the favoured runs' tasks are held, unless those runs have ended.
    favoured: Vec<(usize, TaskId)>,
    senders: Vec<Sender>,
    /// Whether the link is so new that word of a pause or a cancellation may be yet to come.
    lacks_news: bool,
}

/// A run that has sent something to its bank, and may have to wait on after the receipt.
struct Sender {
    at: usize,
    ticket: Ticket,
    sends: Sends,
    /// Whether the bank has it.
    is_taken: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sends {
    /// It waits while its job's window is shut. Otherwise any number of runs could each leave their bytes at the
    /// bank at the same moment, and end.
    Ahead,
    /// A flush or a checkpoint. It waits while its job is frozen, since that may end with a copy from before.
    Progress,
}

struct Wait {
    what: WaitsFor,
    /// Whether it waits in its slot, or has lost the favour that let it leave.
    is_seated: bool,
    /// Since when it has been seated and got nowhere.
    since: Time,
    /// Since when it has been seated or favoured, and got nowhere.
    stuck_since: Time,
    /// When the wait began, and for how long its run had worked by then.
    began: Time,
    worked: Duration,
}

impl Waits {
    pub fn is_empty(&self) -> bool {
        self.by_run.is_empty()
    }

    /// Whether a run waits without its slot.
    pub fn is_out(&self, at: usize) -> bool {
        self.by_run.get(&at).is_some_and(|wait| !wait.is_seated)
    }

    /// All those that do.
    pub fn out(&self) -> impl Iterator<Item = usize> {
        self.by_run.iter().filter(|(_, wait)| !wait.is_seated).map(|(&at, _)| at)
    }

    pub fn add_sender(&mut self, run: &Run, ticket: Ticket, sends: Sends) {
        self.senders.push(Sender { at: run.0, ticket, sends, is_taken: false });
    }

    /// So it is from a link's welcome until its first receipt.
    pub fn set_lacks_news(&mut self, lacks_news: bool) {
        self.lacks_news = lacks_news;
    }

    /// The bank has what `ticket` was for. Says whether its answer is left to [`Waits::resume_senders`].
    pub fn keeps_back(&mut self, ticket: Ticket) -> bool {
        let sender = self.senders.iter_mut().find(|it| it.ticket == ticket);
        sender.map(|it| it.is_taken = true).is_some()
    }

    pub fn remove_sender(&mut self, ticket: Ticket) {
        self.senders.retain(|it| it.ticket != ticket);
    }

    /// Answers the senders that need not wait any longer, or have been abandoned.
    pub fn resume_senders(&mut self, tasks: &Tasks) -> Vec<Event> {
        let mut answers = Vec::new();
        self.senders.retain(|&Sender { at, ticket, sends, is_taken }| {
            let task = tasks.get(at).filter(|task| matches!(task.state, State::Running { .. }));
            let news = tasks.windows.news();
            let may_be_frozen = |job| self.lacks_news || news.pause(job) == Some(Pause::Frozen);
            let outcome = match (sends, task.map(|task| task.call.label.job)) {
                _ if !is_taken => return true,
                (Sends::Ahead, Some(job)) if news.is_shut(job) => return true,
                (Sends::Progress, Some(job)) if may_be_frozen(job) => return true,
                (Sends::Progress, None) => Outcome::Cancelled,
                _ => Outcome::Ok,
            };
            answers.push(Event::Answered(ticket, outcome));
            false
        });
        answers
    }
}

/// The runs that wait, in their slots or out of them.
pub struct WaitingRuns<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// The runs that wait, in their slots or out of them.
    #[inline]
    pub fn waiting_runs(&mut self) -> WaitingRuns<'_> {
        WaitingRuns { worker: self }
    }

    /// For how long `run` has worked, without its earlier waits for bytes.
    pub fn time_worked(&self, run: &Run, now: Time) -> Duration {
        match self.tasks[run.0].state {
            State::Running { since } => now.saturating_sub(since),
            _ => Duration::ZERO,
        }
    }

    /// How many runs have left their slots. Each keeps its thread meanwhile.
    pub fn out_of_slots(&self) -> u32 {
        self.slots.out()
    }
}

impl WaitingRuns<'_> {
    /// Frees the slot of a run that begins to wait for bytes, unless `limit` runs are out already.
    pub fn leave_slot(&mut self, limit: u32, now: Time) -> Leave {
        self.worker.slots.leave(limit, now)
    }

    /// The same for a `run` that says `what` it waits for, and so can be [unseated](WaitingRuns::unseat_runs).
    pub fn leave_slot_for(&mut self, run: &Run, what: WaitsFor, limit: u32, now: Time) -> Leave {
        let is_favoured = self.worker.slots.out() >= limit && self.favour(run, now);
        let leave = self.leave_slot(if is_favoured { u32::MAX } else { limit }, now);
        let (is_seated, worked) = (leave.keeps_slot(), self.worker.time_worked(run, now));
        let wait = Wait { what, is_seated, since: now, stuck_since: now, began: now, worked };
        self.worker.waits.by_run.insert(run.0, wait);
        self.worker.tasks.meter.set_seated(run.0, leave.keeps_slot(), now);
        leave
    }

    /// Says whether `run` is the favoured one of its job, or can be from now on.
    fn favour(&mut self, run: &Run, now: Time) -> bool {
        let (tasks, task) = (&self.worker.tasks, &self.worker.tasks[run.0]);
        let Some(id) = task.id.filter(|_| task.hindered > 0) else { return false };
        let is_running = |&(at, id): &(usize, TaskId)| {
            tasks
                .get(at)
                .is_some_and(|it| it.id == Some(id) && matches!(it.state, State::Running { .. }))
        };
        let Waits { favoured, by_run, .. } = &mut self.worker.waits;
        favoured.retain(is_running);
        let job = task.call.label.job;
        if let Some(&(at, _)) = favoured.iter().find(|(at, _)| tasks[*at].call.label.job == job) {
            return at == run.0;
        }
        if favoured.len() == MAX_FAVOURED {
            // The first keeps its place, or jobs whose waits are all slower than this would unseat each other for ever.
            let is_hopeless = |(at, wait): &(&usize, &mut Wait)| {
                now >= wait.stuck_since + FAVOURED_PATIENCE
                    && favoured[1..].iter().any(|(it, _)| it == *at)
            };
            let Some((at, wait)) = by_run.iter_mut().find(is_hopeless) else { return false };
            (wait.is_seated, wait.since) = (true, wait.stuck_since);
            favoured.retain(|(it, _)| it != at);
        }
        favoured.push((run.0, id));
        true
    }

    /// A put has given up the table `old`, and goes on with `new`.
    pub fn note_put_anew(&mut self, old: TableId, new: TableId) {
        let of_old =
            self.worker.waits.by_run.values_mut().filter(|it| it.what == WaitsFor::Table(old));
        of_old.for_each(|it| it.what = WaitsFor::Table(new));
    }

    /// Abandons the seated runs that have long got nowhere, and hands their tasks back without blame.
    /// Call it with every timeout. A table `is_obstructed` while none of its bytes can move.
    pub fn unseat_runs(&mut self, is_obstructed: impl Fn(TableId) -> bool, now: Time) {
        if self.worker.waits.is_empty() {
            return;
        }
        // Without a lease no other task could start. And a run may only wait for this worker's own bank.
        let (has_lease, mut overdue) = (self.worker.has_lease(now), Vec::new());
        if has_lease && self.worker.lifecycle.stage() < Stage::Leaving {
            self.give_way(now);
        }
        let room = self.worker.tasks.room();
        for (&at, Wait { what, is_seated, since, stuck_since, .. }) in &mut self.worker.waits.by_run
        {
            let is_stuck = || match *what {
                WaitsFor::Home | WaitsFor::Escrow => true,
                WaitsFor::Table(table) => is_obstructed(table),
                WaitsFor::Bank => {
                    self.worker.tasks.is_held_up(at)
                        || self.worker.waits.senders.iter().any(|it| it.at == at && it.is_taken)
                }
            };
            let is_in_the_way = *is_seated || room.is_wanted_whole();
            let counts_as_seated = is_in_the_way || room.needs(at).least.extra_slots > 0;
            let is_favoured = self.worker.waits.favoured.iter().any(|(it, _)| *it == at);
            if !(has_lease && (counts_as_seated || is_favoured) && is_stuck()) {
                (*since, *stuck_since) = (now, now);
                continue;
            } else if !counts_as_seated {
                *since = now;
                continue;
            }
            let (job, waited) = (self.worker.tasks[at].call.label.job, now.saturating_sub(*since));
            let is_jammed =
                waited >= IN_SLOT_PATIENCE && self.worker.backoff.prolong_rest(job, now);
            // No favour can help one that is wide or runs alone, so it is given longer each time.
            let (task, is_alone) = (&self.worker.tasks[at], room.alone() == Some(at));
            let times = 1 + u32::from(task.hindered);
            let is_overdue = match task.state {
                _ if is_alone => waited >= SEATED_PATIENCE * times,
                State::Running { since: began } if !is_in_the_way => {
                    waited >= (WIDE_PATIENCE * times).max(since.saturating_sub(began) / 2)
                }
                // Thousands of the job's tasks may be next. A home's answer may only be slow, though.
                _ => waited >= SEATED_PATIENCE || is_jammed && matches!(what, WaitsFor::Table(_)),
            };
            if is_overdue {
                overdue.push((Run(at), *what));
            }
        }
        for (run, what) in overdue {
            let has_sent_ahead =
                |it: &mut Sender| it.at == run.0 && it.is_taken && it.sends == Sends::Ahead;
            // Its results are on their way, and to run it again would only send them twice.
            if let Some(sender) = self.worker.waits.senders.extract_if(.., has_sent_ahead).next() {
                self.worker.events.push_back(Event::Answered(sender.ticket, Outcome::Ok));
                continue;
            }
            if !self.worker.lifecycle.is_working() || self.worker.is_abandoned(&run) {
                continue;
            }
            let flush = self.worker.tasks.stopping().withdraw_held_up(run.0);
            self.worker.bank_link().refuse_flushes(flush.into_iter().collect());
            if !self.worker.tasks.can_part(run.0) {
                continue;
            }
            let task = self.worker.tasks.stopping().part_from_run(run.0);
            self.worker.events.extend(self.worker.waits.resume_senders(&self.worker.tasks));
            let what = match what {
                WaitsFor::Home => "a table's home".into(),
                WaitsFor::Escrow => "the tables of its escrow to be saved".into(),
                WaitsFor::Table(table) => format!("the home of table {table}, a copy or a disk"),
                WaitsFor::Bank => {
                    "a bank to take its children or results, or for their tables".into()
                }
            };
            let reason = format!("it waited in its slot for {what}");
            self.worker.backoff.rest(&mut self.worker.tasks, task, reason, now);
            self.worker.loans().settle_loans(now);
        }
    }

    /// Hands back the runs that keep slots from other jobs only to wait for early saves. Their bank has them pause.
    fn give_way(&mut self, now: Time) {
        let (tasks, room) = (&self.worker.tasks, self.worker.tasks.room());
        let is_slot_owed = KeptSlots::of(self.worker).promised > 0;
        let is_restarting = self.worker.lifecycle.restarting_for(now).is_some();
        let must_give_way = |&(&at, wait): &(&usize, &Wait)| {
            let is_wide = room.needs(at).least.extra_slots > 0;
            let is_wanted = (wait.is_seated || is_wide || room.is_wanted_whole())
                && (is_slot_owed || has_rival(tasks, tasks[at].call.label.job));
            // A bank sends no large task beside a wide run, and none at all to a worker that drains.
            let may_be_wanted = is_wide || is_restarting;
            // No more work is thrown away than the slots have stood idle for.
            let waited = now.saturating_sub(wait.began);
            (is_wanted || may_be_wanted && waited >= IDLE_PATIENCE)
                && waited >= wait.worked
                && wait.what.is_early_save(tasks)
        };
        let runs = self.worker.waits.by_run.iter().filter(must_give_way).map(|(&at, _)| Run(at));
        for run in Vec::from_iter(runs) {
            if !self.worker.is_abandoned(&run) && self.worker.tasks.can_part(run.0) {
                let task = self.worker.tasks.stopping().part_from_run(run.0);
                let reason = "it waited in its slot for a large table to be saved".into();
                self.worker.tasks.holding().take_step(task, Step::Fail(Blame::Nobody, reason), now);
                self.worker.loans().settle_loans(now);
            }
        }
    }

    /// Puts `run` back in a slot. If none is free, the next is kept for it: ask again when
    /// [`WaitingRuns::has_slot_to_return_to`], and now and then anyway.
    pub fn return_to_slot(&mut self, leave: Leave, run: &Run, now: Time) -> Result<(), Leave> {
        self.worker.waits.by_run.remove(&run.0);
        // It may hold a lock on a file that those in the slots wait for. Its next run finds the bytes at hand.
        let waited = leave.waited_for_slot(now);
        if waited >= SLOT_PATIENCE.max(self.worker.time_worked(run, now) / 2)
            && !self.worker.is_abandoned(run)
            && self.worker.tasks.can_part(run.0)
        {
            let task = self.worker.tasks.stopping().part_from_run(run.0);
            self.worker.backoff.rest(
                &mut self.worker.tasks,
                task,
                "it got no slot after a wait".into(),
                now,
            );
            self.worker.loans().settle_loans(now);
        }
        let (counts, is_abandoned) =
            ((self.slots_taken(), self.worker.timing.slots()), self.worker.is_abandoned(run));
        let (left_at, has_bytes_since) =
            self.worker.slots.come_back(leave, counts, is_abandoned, now)?;
        self.worker.tasks.meter.set_seated(run.0, true, now);
        self.worker.tasks.time_wait(run, has_bytes_since.saturating_sub(left_at));
        // The wait says nothing of how long such tasks take, and so of how much work waits here.
        self.worker
            .tasks
            .starting()
            .move_start(run, |since| now.min(since + now.saturating_sub(left_at)));
        Ok(())
    }

    /// Whether a run that has its bytes can go on now.
    pub fn has_slot_to_return_to(&self) -> bool {
        self.worker.slots.has_room_to_return(self.slots_taken(), self.worker.timing.slots())
    }

    /// How many slots the runs would take if none were out. One that is out has freed only the first of its slots.
    fn slots_taken(&self) -> u32 {
        self.worker.tasks.running() + self.worker.tasks.room().extra_slots()
    }

    /// A running task waits for something, and needs no core until [`WaitingRuns::step_back`].
    pub fn step_aside(&mut self) {
        self.worker.slots.step_aside();
        self.worker.timing.record_wait();
    }

    /// A task that stepped aside runs on.
    pub fn step_back(&mut self, now: Time) {
        self.worker.slots.step_back();
        self.worker.timing.record_start(now);
    }
}
