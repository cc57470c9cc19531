//! Waiting tasks start, job by job in turns.

use allback_protocol::link::Time;
use allback_protocol::queue::{End, Queue};
use allback_protocol::reserve::Keep;
use allback_protocol::settings::Stake;
use allback_protocol::summary::QueueSummary;
use allback_protocol::task::{Delivery, Place, Tie};
use allback_protocol::{JobId, TaskId};
use allback_sched::Elders;

use super::speculative::CLAIM_BYTES;
use super::{Held, Run, State, Tasks, standing, work};
use crate::{Call, Payload};

/// Queues the tasks that are delivered, and chooses the one that starts next.
pub(crate) struct Starting<'a> {
    tasks: &'a mut Tasks,
}

impl Tasks {
    #[inline]
    pub fn starting(&mut self) -> Starting<'_> {
        Starting { tasks: self }
    }
}

impl Starting<'_> {
    /// Does what has fallen due for the large tasks. Some runs may not be `in_slot`.
    pub fn tend_room(&mut self, in_slot: impl Fn(usize) -> bool, now: Time) {
        let is_run = |task: &Held| matches!(task.state, State::Running { .. } | State::Abandoned);
        let runs = self.tasks.held.iter().filter(|&(at, task)| is_run(task) && in_slot(at));
        let runs = runs.map(|(at, _)| (at, self.tasks.memory.claim_mib(at)));
        let elders = || Elders { runs: runs.collect(), budget_mib: self.tasks.memory.budget_mib() };
        self.tasks.room.handle_timeout(elders, now);
    }

    /// Corrects since when a run is taken to have run.
    pub fn move_start(&mut self, run: &Run, to: impl FnOnce(Time) -> Time) {
        if let State::Running { since } = &mut self.tasks.held[run.0].state {
            *since = to(*since);
        }
    }

    /// Has the jobs' turns begin elsewhere than on the workers that joined before this one.
    pub fn shuffle_turns(&mut self, serial: u32) {
        self.tasks.turns.shuffle(serial.into());
    }

    /// Learns whose jobs are, and what they weigh. If the news `is_whole`, all other jobs have the defaults.
    pub fn brief(&mut self, jobs: Vec<(JobId, Stake)>, is_whole: bool) {
        if is_whole {
            self.tasks.turns.forget_stakes();
        }
        jobs.into_iter().for_each(|(job, stake)| self.tasks.turns.set_stake(job, stake));
    }

    /// Learns which jobs are light, and how many slots to keep for them.
    pub fn keep(&mut self, order: Keep) {
        self.tasks.keeper.handle_order(order, |job| self.tasks.turns.runs(job));
    }

    /// What waits, job by job. Jobs that have nothing waiting lose their place in the turns.
    pub fn summarize(&mut self, depth: u32) -> QueueSummary {
        self.tasks.turns.retain(self.tasks.queue.jobs());
        self.tasks.queue.summary(depth)
    }

    pub fn deliver(&mut self, id: TaskId, delivery: Delivery) {
        let Delivery { label, tie, moved, needs, tables, payload, .. } = delivery;
        let tables = tables.into_iter().map(|table| self.tasks.tables.handle(table)).collect();
        let (mark, payload) = (delivery.mark, Payload::from_slice(payload));
        let call = Call { label, mark, place: Place::Anywhere, tables, payload };
        self.tasks.tables.carry(&call.tables);
        self.tasks.unweighed_bytes += call.frontier_bytes();
        if tie == Tie::Reader {
            self.tasks.read_stats.note_reader(&label, &call.tables);
        }
        let at = self.tasks.held.insert(Held {
            call,
            id: Some(id),
            state: State::Waiting,
            speculation: None,
            keyed: tie != Tie::None,
            is_reader: tie == Tie::Reader,
            is_sticky: tie == Tie::Sticky,
            moved,
            hindered: delivery.hindered,
            failure: standing::Failure {
                is_given_up: delivery.is_given_up,
                flushed_as: delivery.flushed_as,
                keeps_failing: delivery.keeps_failing,
                puts_wait: delivery.puts_wait,
                ..Default::default()
            },
        });
        let mut needs = needs.unwrap_or_default();
        needs.least.extra_slots = label.extra_slots;
        match needs.is_large() {
            true => self.tasks.room.add(at, self.tasks.memory.complete(work(&label), needs)),
            false => self.tasks.queue.push(&label, at),
        }
    }

    /// Starts the task that `pick` chooses among those of the job whose turn it is. Only light jobs have
    /// turns at a slot that `is_kept`.
    pub fn start(
        &mut self,
        mut pick: impl FnMut(JobId, &Queue<usize>) -> End,
        is_kept: bool,
        now: Time,
    ) -> Option<Run> {
        let at = loop {
            let at = self.pop_admitted(&mut pick, is_kept)?;
            if self
                .tasks
                .speculation_of(at)
                .is_none_or(|it| now < it.halts_at && it.changes.bytes < CLAIM_BYTES)
            {
                break at;
            }
            self.tasks.held[at].state = State::Halted;
        };
        Some(self.begin_run(at, !is_kept, now))
    }

    /// Starts the first of the large tasks that wait.
    pub fn start_large(&mut self, now: Time) -> Option<Run> {
        self.tasks.room.start(now).map(|at| self.begin_run(at, false, now))
    }

    fn begin_run(&mut self, at: usize, is_in_turn: bool, now: Time) -> Run {
        self.tasks.memory.start(
            at,
            work(&self.tasks.held[at].call.label),
            self.tasks.room.needs(at),
            now,
        );
        let job = self.tasks.held[at].call.label.job;
        self.tasks.keeper.start(job);
        match is_in_turn {
            true => self.tasks.turns.start(job),
            false => self.tasks.turns.start_out_of_turn(job),
        }
        self.tasks.held[at].state = State::Running { since: now };
        self.tasks.meter.start(at, &self.tasks.held[at].call.label, now);
        self.tasks.running += 1;
        Run(at)
    }

    fn pop_light(&mut self, pick: impl FnOnce(JobId, &Queue<usize>) -> End) -> Option<usize> {
        let jobs = Vec::from_iter(self.tasks.light_jobs());
        let job = self.tasks.turns.choose(jobs.into_iter())?;
        self.tasks.queue.pop(job, pick(job, &self.tasks.queue))
    }

    /// A job whose next task finds no memory loses its turn, and the others go on.
    fn pop_admitted(
        &mut self,
        mut pick: impl FnMut(JobId, &Queue<usize>) -> End,
        is_kept: bool,
    ) -> Option<usize> {
        loop {
            let at = if is_kept { self.pop_light(&mut pick) } else { self.pop(&mut pick) }?;
            let label = &self.tasks.held[at].call.label;
            if self.tasks.memory.admit(work(label)) {
                return Some(at);
            }
            self.tasks.queue.push(label, at);
        }
    }

    fn pop(&mut self, pick: impl FnOnce(JobId, &Queue<usize>) -> End) -> Option<usize> {
        let rivals = self.tasks.queue.jobs().len();
        let job = match rivals {
            0 | 1 if !self.tasks.may_be_backed_up() => self.tasks.queue.jobs().next()?,
            _ => self.choose_job()?,
        };
        self.tasks.queue.pop(job, pick(job, &self.tasks.queue))
    }

    fn choose_job(&mut self) -> Option<JobId> {
        let may_be_backed_up = self.tasks.may_be_backed_up();
        let may_start = |tasks: &Tasks, job| !(may_be_backed_up && tasks.is_backed_up(job));
        while let Some(job) = self.tasks.turns.next_lined_up() {
            if self.tasks.queue.best_of(job).is_some() && may_start(self.tasks, job) {
                return Some(job);
            }
        }
        let rivals = self.tasks.queue.jobs().filter(|&job| may_start(self.tasks, job));
        let rivals = Vec::from_iter(rivals);
        self.tasks.turns.choose(rivals.into_iter())
    }
}
