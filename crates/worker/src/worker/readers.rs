//! Keeps tasks that read a large table on the machines that have it.

use std::cmp::Reverse;

use allback_protocol::fleet::{Addressee, Deal};
use allback_protocol::link::Time;
use allback_protocol::loan::Datagram;
use allback_protocol::message::ToBank;
use allback_protocol::tables::Access;
use allback_protocol::task::{Label, Place};
use allback_protocol::{TableId, WorkerId, codec};
use allback_sched::tuning::ENOUGH_RUNS;
use allback_sched::{Spread, WaitingReaders};

use super::Worker;
use crate::tasks::State;
use crate::tasks::Step;
use crate::{Call, Handle, Run};

/// How many tasks it looks at, at most, for each that it deals out.
const LOOKS: usize = 16;
/// About what a reader loses by waiting for a save and the fetch after it, on a busy fleet.
const LEAST_SAVE: Time = Time::from_millis(200);
const SAVE_BYTES_PER_S: f64 = 50e6;

/// A worker's tasks that read large tables, and its dealings with those who could take some.
pub struct Readers<'a> {
    worker: &'a mut Worker,
}

impl Worker {
    /// A worker's tasks that read large tables, and its dealings with those who could take some.
    #[inline]
    pub fn readers(&mut self) -> Readers<'_> {
        Readers { worker: self }
    }
}

impl Readers<'_> {
    /// Notes the largest table that a run has read, or is waiting to.
    pub fn note_mapped(&mut self, label: &Label, largest: Option<Access>) {
        self.worker.tasks.read_stats.note(label, largest);
    }

    /// `run` wants to map a table that this machine lacks. Says whether it was abandoned for that, and its
    /// task sent to where the table's other readers go. A short run costs far less than a large fetch.
    /// To `restart` its prover, if it has one, costs so much more.
    pub fn follow_table(&mut self, run: &Run, access: Access, restart: Time, now: Time) -> bool {
        let task = &self.worker.tasks[run.0];
        let (State::Running { since }, Some(me)) = (task.state, self.worker.session.id()) else {
            return false;
        };
        let (label, cost) = (
            task.call.label,
            now.saturating_sub(since) + restart + self.worker.bank_stats.detour(),
        );
        let home = self.worker.fleet.worker_for(Spread::key_of(access.table), me, false);
        let is_far = home.is_some_and(|home| match home {
            Addressee::Worker(it) => it != me && !self.worker.spread.neighbours.contains(&it),
            Addressee::Key(..) => true,
        });
        let follows = is_far
            && !task.is_reader
            && !task.is_sticky
            && self.worker.tasks.read_stats.should_follow(&label, access, cost);
        follows && self.restart_at(run, Place::Reader(Spread::key_of(access.table)), now)
    }

    /// The same for a `table` that its `putter` is still saving. Anywhere else the run would wait for all of that, and then
    /// fetch it. Tasks of a type that mostly reads stay, or they would all be at the putter when it is saved.
    pub fn follow_putter(
        &mut self,
        run: &Run,
        (table, len): (&Handle, u64),
        putter: WorkerId,
        restart: Time,
        now: Time,
    ) -> bool {
        let (task, read_stats) = (&self.worker.tasks[run.0], &self.worker.tasks.read_stats);
        let cost = self.worker.time_worked(run, now) + restart + self.worker.bank_stats.detour();
        let follows = self.worker.session.id() != Some(putter)
            && !task.is_reader
            && !task.is_sticky
            && read_stats.passes_on(&task.call.label, 1)
            && !read_stats.is_read_here(std::slice::from_ref(table))
            && cost < LEAST_SAVE + Time::from_secs_f64(len as f64 / SAVE_BYTES_PER_S);
        follows && self.restart_at(run, Place::Beside(putter), now)
    }

    /// Abandons `run`, and has its task start anew at `place`. Says whether that could be done.
    pub fn restart_at(&mut self, run: &Run, place: Place, now: Time) -> bool {
        let Some(task) = self.take_from_run(run) else { return false };
        self.worker.tasks.holding().take_step(task, Step::PassTo(place), now);
        self.worker.loans().settle_loans(now);
        true
    }

    /// Abandons `run` if that can be done now, and says where its task is held then.
    fn take_from_run(&mut self, run: &Run) -> Option<usize> {
        let can = !self.worker.is_abandoned(run)
            && !self.worker.tasks.room().needs(run.0).is_large()
            && self.worker.lifecycle.is_working()
            && self.worker.tasks.can_part(run.0);
        can.then(|| self.worker.tasks.stopping().part_from_run(run.0))
    }

    /// Learns which other workers share its cache.
    pub fn set_neighbours(&mut self, neighbours: Vec<WorkerId>) {
        self.worker.spread.neighbours = neighbours;
    }

    /// Makes ordinary keyed tasks of the children that will only pass their large tables on. The more
    /// of them there are, the more runs it takes to believe that.
    pub(super) fn untie(&self, children: &mut [Call]) {
        let runs = children.len().min(ENOUGH_RUNS as usize) as u32;
        for child in children {
            if let Place::Reader(key) = child.place
                && self.worker.tasks.read_stats.passes_on(&child.label, runs)
            {
                child.place = Place::Key(key);
            }
        }
    }

    /// Asks those who could take the readers that wait here whether they are running out.
    pub(super) fn poll_takers(&mut self, now: Time) {
        let (Some(me), read_stats) = (self.worker.session.id(), &self.worker.tasks.read_stats)
        else {
            return;
        };
        if !self
            .worker
            .spread
            .begin_round(|table| read_stats.tables().any(|(_, it)| it == table), now)
        {
            return;
        }
        let backlogs = read_stats.tables().filter_map(|about| self.backlog(about, now));
        let mut backlogs: Vec<_> = backlogs.collect();
        backlogs.sort_by_key(|backlog| Reverse(backlog.readers));
        for backlog in backlogs {
            let worker_for = |key| {
                self.worker
                    .fleet
                    .worker_for(key, me, false)
                    .filter(|&it| it != Addressee::Worker(me))
            };
            for (asked, is_new) in self.worker.spread.poll(&backlog, worker_for, now) {
                let by_bank = !self.worker.fleet.is_in_reach();
                self.send_deal(asked, Deal::Poll { dealer: me, asked, is_new }, by_bank, now);
            }
        }
    }

    /// Takes a poll or an answer to one, which has come `by_bank` or in a datagram.
    pub(super) fn handle_deal(&mut self, message: Deal, by_bank: bool, now: Time) {
        match message {
            Deal::Poll { dealer, asked, is_new } => {
                let (Some(worker), tasks) = (self.worker.session.id(), self.worker.spare() as u32)
                else {
                    return;
                };
                let takes_tasks =
                    self.worker.timing.slots() > 0 && self.worker.lifecycle.is_working();
                // Of the dealers that look for a new helper, only one is told that this worker is idle.
                if takes_tasks && (!is_new || tasks > 0 || self.worker.spread.engage(now)) {
                    let answer = Deal::Waiting { worker, asked, tasks };
                    self.send_deal(Addressee::Worker(dealer), answer, by_bank, now);
                }
            }
            Deal::Waiting { worker, asked, tasks } => {
                self.deal_readers(asked, worker, tasks as usize, now)
            }
        }
    }

    fn send_deal(&mut self, to: Addressee, message: Deal, by_bank: bool, now: Time) {
        match to {
            Addressee::Worker(worker) if !by_bank && self.worker.fleet.knows(worker) => {
                self.worker.fleet.send(worker, codec::encode(&Datagram::Deal(message)))
            }
            _ => self.worker.session.send(&ToBank::Deal(to, message), now),
        }
    }

    /// Gives a worker that was `asked` its ration, less the tasks that are `waiting` there.
    fn deal_readers(&mut self, asked: Addressee, to: WorkerId, waiting: usize, now: Time) {
        let about = self.worker.spread.take_poll(asked);
        let Some(backlog) = about.and_then(|about| self.backlog(about, now)) else { return };
        let ration = self.worker.spread.deal(&backlog, to, waiting, now);
        let is_neighbour = self.worker.spread.neighbours.contains(&to);
        self.worker.tasks.shedding().deal(
            backlog.label.job,
            (ration, LOOKS * ration),
            Place::Beside(to),
            |tasks, at| {
                let table = || tasks.read_stats.table_of(&tasks[at].call.tables);
                tasks.is_tied(at) && (is_neighbour || table() == Some(backlog.table))
            },
        );
    }

    fn backlog(&self, (label, table): (Label, TableId), now: Time) -> Option<WaitingReaders> {
        let (read_stats, carriers) =
            (&self.worker.tasks.read_stats, self.worker.tasks.tables.carriers(table));
        (carriers > 0 && !read_stats.passes_on(&label, 1)).then_some(())?;
        // Until one has ended, they take at least this long. Waiting for bytes is not being swamped.
        let so_far = (!self.worker.slots.is_fetching() && self.worker.tasks.running() > 0)
            .then(|| now.saturating_sub(self.worker.timing.last_start()));
        let tasks = self
            .worker
            .tasks
            .queue()
            .count(label.job, None, self.worker.spare())
            .min(self.worker.spare());
        Some(WaitingReaders {
            label,
            table,
            readers: tasks.min(carriers as usize),
            tasks,
            run: read_stats.run(&label).or(so_far).unwrap_or_default(),
            width: self.worker.timing.width(0),
            fetch: read_stats.fetch(&label, table),
            rent: read_stats.rent(&label),
        })
    }
}
