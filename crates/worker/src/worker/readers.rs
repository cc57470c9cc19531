//! Keeps tasks that read a large table on the machines that have it.

use std::cmp::Reverse;

use allback_protocol::link::Time;
use allback_protocol::loan::Datagram;
use allback_protocol::tables::Access;
use allback_protocol::task::{Label, Place};
use allback_protocol::{TableId, WorkerId, codec};
use allback_sched::tuning::ENOUGH_RUNS;
use allback_sched::{Spread, WaitingReaders};

use super::Worker;
use crate::tasks::State;
use crate::tasks::Step;
use crate::{Call, Run};

/// How many tasks it looks at, at most, for each that it deals out.
const LOOKS: usize = 16;

impl Worker {
    /// Notes the largest table that a run has read, or is waiting to.
    pub fn note_mapped(&mut self, label: &Label, largest: Option<Access>) {
        self.tasks.read_stats.note(label, largest);
    }

    /// `run` wants to map a table that this machine lacks. Says whether it was abandoned for that, and its
    /// task sent to where the table's other readers go. A short run costs far less than a large fetch.
    pub fn follow_table(&mut self, run: &Run, access: Access, now: Time) -> bool {
        let task = &self.tasks[run.0];
        let (State::Running { since }, Some(me)) = (task.state, self.session.id()) else {
            return false;
        };
        let (label, cost) = (task.call.label, now.saturating_sub(since) + self.bank_stats.detour());
        let home = self.fleet.worker_for(Spread::key_of(access.table), me, false);
        let is_far = home.is_some_and(|it| it != me && !self.spread.neighbours.contains(&it));
        let follows =
            is_far && !task.is_reader && self.tasks.read_stats.should_follow(&label, access, cost);
        follows && self.restart_at(run, Place::Reader(Spread::key_of(access.table)), now)
    }

    /// Abandons `run`, and has its task start anew at `place`. Says whether that could be done.
    pub fn restart_at(&mut self, run: &Run, place: Place, now: Time) -> bool {
        let Some(task) = self.take_from_run(run) else { return false };
        self.tasks.take_step(task, Step::PassTo(place), now);
        self.settle_loans(now);
        true
    }

    /// Abandons `run` if that can be done now, and says where its task is held then.
    fn take_from_run(&mut self, run: &Run) -> Option<usize> {
        let can = !self.is_abandoned(run)
            && !self.tasks.room().needs(run.0).is_large()
            && self.lifecycle.is_working()
            && self.tasks.can_part(run.0);
        can.then(|| self.tasks.part_from_run(run.0))
    }

    /// Learns which other workers share its cache.
    pub fn set_neighbours(&mut self, neighbours: Vec<WorkerId>) {
        self.spread.neighbours = neighbours;
    }

    /// Makes ordinary keyed tasks of the children that will only pass their large tables on. The more
    /// of them there are, the more runs it takes to believe that.
    pub(super) fn untie(&self, children: &mut [Call]) {
        let runs = children.len().min(ENOUGH_RUNS as usize) as u32;
        for child in children {
            if let Place::Reader(key) = child.place
                && self.tasks.read_stats.passes_on(&child.label, runs)
            {
                child.place = Place::Key(key);
            }
        }
    }

    /// Asks those who could take the readers that wait here whether they are running out.
    ///
    /// If datagrams do not get through, it can only go by its bank's word that others `are_short`.
    pub(super) fn poll_takers(&mut self, are_short: bool, now: Time) {
        let (read_stats, is_blind) = (&self.tasks.read_stats, !self.fleet.is_in_reach());
        let Some(me) = self.session.id().filter(|_| are_short || !is_blind) else { return };
        if !self.spread.begin_round(|table| read_stats.tables().any(|(_, it)| it == table), now) {
            return;
        }
        let backlogs = read_stats.tables().filter_map(|about| self.backlog(about, now));
        let mut backlogs: Vec<_> = backlogs.collect();
        backlogs.sort_by_key(|backlog| Reverse(backlog.readers));
        for backlog in backlogs {
            let worker_for = |key| self.fleet.worker_for(key, me, false).filter(|&it| it != me);
            let is_live = |worker| self.fleet.takes_tasks(worker);
            for (worker, is_new) in self.spread.poll(&backlog, worker_for, is_live, now) {
                match is_blind {
                    true => self.deal_readers(worker, 0, now),
                    false => {
                        let poll = Datagram::Poll { dealer: me, is_new };
                        self.fleet.send(worker, codec::encode(&poll))
                    }
                }
            }
        }
    }

    /// Tells a `dealer` how many tasks wait here. If it looks for a new helper, only one is answered.
    pub(super) fn handle_poll(&mut self, dealer: WorkerId, is_new: bool, me: WorkerId, now: Time) {
        let waiting = self.spare();
        if self.timing.slots() > 0 && (!is_new || waiting > 0 || self.spread.engage(now)) {
            let answer = Datagram::Waiting { worker: me, tasks: waiting as u32 };
            self.fleet.send(dealer, codec::encode(&answer));
        }
    }

    /// Gives a worker that was polled its ration, less the tasks that are `waiting` there.
    pub(super) fn deal_readers(&mut self, to: WorkerId, waiting: usize, now: Time) {
        let about = self.spread.take_poll(to);
        let Some(backlog) = about.and_then(|about| self.backlog(about, now)) else { return };
        let ration = self.spread.deal(&backlog, to, waiting, now);
        let is_neighbour = self.spread.neighbours.contains(&to);
        self.tasks.deal(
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
        let (read_stats, carriers) = (&self.tasks.read_stats, self.tasks.tables.carriers(table));
        (carriers > 0 && !read_stats.passes_on(&label, 1)).then_some(())?;
        // Until one has ended, they take at least this long. Waiting for bytes is not being swamped.
        let so_far = (!self.slots.is_fetching() && self.tasks.running() > 0)
            .then(|| now.saturating_sub(self.timing.last_start()));
        let tasks = self.tasks.queue().count(label.job, None, self.spare()).min(self.spare());
        Some(WaitingReaders {
            label,
            table,
            readers: tasks.min(carriers as usize),
            tasks,
            run: read_stats.run(&label).or(so_far).unwrap_or_default(),
            width: self.timing.width(0),
            fetch: read_stats.fetch(&label, table),
            rent: read_stats.rent(&label),
        })
    }
}
