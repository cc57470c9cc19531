use std::collections::VecDeque;
use std::time::Duration;

use allback_protocol::commit::{Appetite, Commit, Refusal, Reply, Request};
use allback_protocol::dialer::Dialer;
use allback_protocol::link::{Address, LinkCommand, LinkEvent, Time};
use allback_protocol::message::{FromBank, Profile, ToBank};
use allback_protocol::shelf::Shelf;
use allback_protocol::tables::{FromCatalog, ToCatalog, Usage};
use allback_protocol::task::Delivery;
use allback_protocol::{AccountId, BankId, ClusterId, JobId, TaskId, WorkerId};

use crate::appetite::Timing;
use crate::tasks::{FULL_BYTES, Staging, State, Tasks, Then, is_in};
use crate::uplink::{Uplink, Urgency};
use crate::{Call, Effects, Handle, Handles, Run};

/// How often to look whether the last handle to a kept table has gone.
const SWEEP: Duration = Duration::from_millis(100);
/// A keyed task that would wait longer than this may go to an idle worker after all.
const SWAMPED: Duration = Duration::from_millis(20);
/// How often a commit says what waits here. A shelf should last for two or three such intervals.
const SHELF_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SHELF_DEPTH: u32 = 128;
const MAX_ERROR_BYTES: usize = 4 << 10;
/// One commit takes no more requests after this much.
const REQUESTS_BYTES: usize = 1 << 20;

/// One identity's books. Once it is [fenced](Event::Fenced), drop it and make another.
pub struct Worker {
    uplink: Uplink,
    tasks: Tasks,
    timing: Timing,
    /// How many running tasks have stepped off their threads.
    aside: u32,
    stage: Stage,
    cancelled: Vec<AccountId>,
    requests: VecDeque<Asked>,
    /// Requests that the bank cannot answer until another bank has.
    put_off: Vec<Asked>,
    awaited: Awaited,
    tickets: u64,
    /// What the last commit said.
    told: Told,
    shelf_at: Time,
    sweep_at: Time,
    can_drop: bool,
    /// Whether the bank has sent tasks from its surplus since the last commit, and so may have more.
    was_fed: bool,
    events: VecDeque<Event>,
}

/// What a worker starts with.
#[derive(Clone, Debug)]
pub struct WorkerConfig {
    /// The bank to join.
    pub bank: BankId,
    /// Where its replicas are.
    pub replicas: Vec<Address>,
    /// The cluster that it must belong to, if that is known.
    pub cluster: Option<ClusterId>,
    /// What to tell the bank.
    pub profile: Profile,
    /// How many slots run at once while tasks are tiny.
    pub cores: u32,
}

/// What a worker tells its driver.
#[derive(Debug)]
pub enum Event {
    /// It has an identity.
    Joined(ClusterId, WorkerId),
    /// The bank has replicated a flush or a request.
    Answered(Ticket, Outcome),
    /// A message for the table store.
    Catalog(FromCatalog),
    /// The identity has ended. Its tasks will run elsewhere, and its handles are worthless.
    Fenced,
    /// A replica said that this worker does not belong there.
    TurnedAway(String),
}

/// Names a flush or a request until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

/// How a flush or a request went.
#[derive(Debug)]
pub enum Outcome {
    /// It is done.
    Ok,
    /// The job that was submitted.
    Job(JobId),
    /// A table, and its length if it is pinned.
    Table(Handle, u64),
    /// The tables in a table, with their lengths.
    Tables(Vec<(Handle, u64)>),
    /// The bank changed nothing.
    Refused(Refusal),
    /// The flushing task's job or scope is ending early.
    Cancelled,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Working,
    /// Starts no more tasks.
    Draining,
    /// Gives up its identity in the next commit.
    Leaving,
    Ended,
}

/// A request, with the handles that must stay until the bank has answered it.
type Asked = (Ticket, Request, Handles);

/// Those who wait for the commit in flight.
#[derive(Default)]
struct Awaited {
    flushes: Vec<Ticket>,
    requests: Vec<Asked>,
}

struct Told {
    appetite: Appetite,
    had_spare: bool,
}

/// What slots and callers do.
impl Worker {
    /// A worker that has yet to join.
    pub fn new(config: WorkerConfig) -> Self {
        let WorkerConfig { bank, replicas, cluster, profile, cores } = config;
        let slots = profile.slots;
        Worker {
            tasks: Tasks::new(profile.nonce),
            uplink: Uplink::new(Dialer::new(&replicas, 0), bank, cluster, profile),
            timing: Timing::new(slots, cores),
            aside: 0,
            stage: Stage::Working,
            cancelled: Vec::new(),
            requests: VecDeque::new(),
            put_off: Vec::new(),
            awaited: Awaited::default(),
            tickets: 0,
            told: Told { appetite: Appetite { width: slots, want: slots }, had_spare: false },
            shelf_at: Time::ZERO,
            sweep_at: Time::ZERO,
            can_drop: false,
            was_fed: false,
            events: VecDeque::new(),
        }
    }

    /// How many tasks could start now.
    pub fn startable(&self, now: Time) -> usize {
        let may_start = self.uplink.has_lease(now) && self.tasks.changes.bytes < FULL_BYTES;
        if may_start {
            self.tasks.queue.len().min(self.free_slots()).min(self.free_threads())
        } else {
            0
        }
    }

    /// How many more threads could usefully be busy.
    pub fn free_threads(&self) -> usize {
        self.timing.threads().saturating_sub(self.on_threads()) as usize
    }

    /// Whether some thread is busy with a task, and is expected to be done in microseconds.
    pub fn has_brisk_thread(&self) -> bool {
        self.timing.is_tiny() && self.on_threads() > 0
    }

    /// A running task waits for something, and needs no core until [`Worker::step_back`].
    pub fn step_aside(&mut self) {
        self.aside += 1;
        self.timing.record_wait();
    }

    /// A task that stepped aside runs on.
    pub fn step_back(&mut self, now: Time) {
        self.aside -= 1;
        self.timing.last_start = now;
    }

    /// Starts the next task, if one can start.
    pub fn start(&mut self, now: Time) -> Option<Run> {
        (self.startable(now) > 0).then(|| self.timing.last_start = now)?;
        self.tasks.start(now)
    }

    /// What `run` is to run.
    pub fn call(&self, run: &Run) -> &Call {
        &self.tasks.held[run.0].call
    }

    /// Whether a slot may run the children of its task by itself, and report them as one run.
    pub fn allows_burst(&self) -> bool {
        self.timing.is_tiny()
            && !self.timing.tasks_wait()
            && self.free_slots() <= self.tasks.queue.len()
    }

    /// The task ran to completion. This empties `effects`.
    pub fn finish(&mut self, run: Run, effects: &mut Effects, now: Time) {
        if let Some((key, since)) = self.tasks.stop(run, Some(now)) {
            let lasted = now.saturating_sub(since);
            self.timing.record(
                lasted,
                effects.took.map_or(lasted, |took| took.min(lasted)),
                effects.tally.finished,
            );
            self.tasks.finish_or_stage(key, effects);
        }
        effects.clear();
    }

    /// Like [`Worker::finish`], but one more child, `next`, is running in the same slot already.
    pub fn hand_over(&mut self, run: Run, effects: &mut Effects, next: Call, now: Time) -> Run {
        if self.is_abandoned(&run) {
            effects.clear();
            return run;
        }
        if let Some((key, since)) = self.tasks.stop(run, Some(now)) {
            let lasted = now.saturating_sub(since);
            self.timing.record(lasted, lasted, effects.tally.finished);
            self.tasks.finish(key, effects);
        }
        effects.clear();
        self.timing.last_start = now;
        self.tasks.adopt(next, now)
    }

    /// The task erred. It will run again, but this counts toward failing its job.
    pub fn fail(&mut self, run: Run, mut error: String) {
        if let Some((key, _)) = self.tasks.stop(run, None) {
            error.truncate(error.floor_char_boundary(MAX_ERROR_BYTES));
            self.tasks.changes.erred.push((key, error));
        }
    }

    /// The task could not run through no fault of its own. It will run again.
    pub fn give_up(&mut self, run: Run) {
        if let Some((key, _)) = self.tasks.stop(run, None) {
            self.tasks.give_up(key);
        }
    }

    /// Whether the task's job or scope is ending early, so that nothing it does will count.
    pub fn is_abandoned(&self, run: &Run) -> bool {
        self.tasks.held[run.0].state == State::Abandoned
    }

    /// Has the bank accept `children` now, unless an earlier run of the task flushed this `name`.
    ///
    /// The run must wait for the answer.
    pub fn flush(&mut self, run: &Run, name: u64, children: Vec<Call>) -> Ticket {
        let ticket = self.ticket();
        if self.is_abandoned(run) {
            self.events.push_back(Event::Answered(ticket, Outcome::Cancelled));
        } else {
            let (children, then) = (children.into(), Then::Flush(name, ticket));
            self.tasks.staging.push_back(Staging {
                parent: run.0,
                children,
                emitted: VecDeque::new(),
                then,
            });
        }
        ticket
    }

    /// Asks something of the bank. `tables` are those that the request names.
    pub fn request(&mut self, request: Request, tables: Handles) -> Ticket {
        let ticket = self.ticket();
        self.requests.push_back((ticket, request, tables));
        ticket
    }

    /// Starts no more tasks, gives up those that wait, and leaves once the running ones have ended.
    pub fn drain(&mut self) {
        self.stage = self.stage.max(Stage::Draining);
    }

    /// Leaves without waiting for running tasks. They will run again elsewhere.
    pub fn leave(&mut self) {
        self.stage = self.stage.max(Stage::Leaving);
    }

    fn free_slots(&self) -> usize {
        self.width().saturating_sub(self.tasks.running - self.tasks.abandoned) as usize
    }

    fn on_threads(&self) -> u32 {
        self.tasks.running - self.aside
    }

    fn width(&self) -> u32 {
        let width = self.timing.width(self.aside).min(self.timing.slots() - self.tasks.abandoned);
        if self.stage == Stage::Working { width } else { 0 }
    }

    /// How many tasks wait with no slot free for them.
    fn spare(&self) -> usize {
        self.tasks.queue.len().saturating_sub(self.free_slots())
    }

    fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }
}

/// What the driver does.
impl Worker {
    /// Takes what happened on a link.
    pub fn handle_link(&mut self, event: &LinkEvent, now: Time) {
        let message = self.uplink.dialer.handle_link(event, now);
        self.uplink.renew_lease();
        match message.filter(|_| self.stage != Stage::Ended) {
            Some(FromBank::Welcome { cluster, position, worker: Some(worker) }) => {
                self.cancelled.clear();
                if self.uplink.handle_welcome(cluster, position, worker, now) {
                    self.events.push_back(Event::Joined(cluster, worker));
                }
            }
            Some(FromBank::Deliveries { first, tasks }) if first == self.uplink.deliveries => {
                if let LinkEvent::Frame(_, frame) = event {
                    self.uplink.handle_read(frame.len(), now);
                }
                self.handle_deliveries(tasks);
            }
            Some(FromBank::Receipt { seq, position, pace_us, replies }) => {
                let is_awaited = self.uplink.handle_receipt(seq, position, pace_us);
                if is_awaited {
                    self.handle_replies(replies);
                }
            }
            Some(FromBank::Shed(tasks)) => {
                // Moving the only tiny task would cost far more than running it.
                let spare = self
                    .spare()
                    .saturating_sub((self.timing.is_tiny() && !self.timing.tasks_wait()).into());
                self.tasks.shed(spare.min(tasks as usize), self.timing.wait(spare, now) > SWAMPED);
            }
            Some(FromBank::Cancelled(accounts)) => self.handle_cancelled(accounts),
            Some(FromBank::Pass(pass)) => {
                self.tasks.pass(pass);
                self.shelf_at = now;
            }
            Some(FromBank::AskAgain) => self.requests.extend(self.put_off.drain(..)),
            Some(FromBank::Catalog(message)) => self.events.push_back(Event::Catalog(message)),
            Some(FromBank::TurnedAway(reason)) => self.events.push_back(Event::TurnedAway(reason)),
            Some(FromBank::Fenced) => {
                self.stage = Stage::Ended;
                self.events.push_back(Event::Fenced);
            }
            _ => {}
        }
    }

    /// Does what has fallen due, a commit above all. It is cheap to call early.
    pub fn handle_timeout(&mut self, now: Time) {
        self.uplink.handle_timeout(now);
        self.timing.handle_timeout(self.tasks.running, self.on_threads(), now);
        if now >= self.sweep_at {
            (self.can_drop, self.sweep_at) = (self.tasks.tables.can_drop(), now + SWEEP);
        }
        if self.stage == Stage::Draining {
            self.tasks.shed(usize::MAX, true);
            if self.tasks.held.len() == self.tasks.abandoned as usize {
                self.stage = Stage::Leaving;
            }
        }
        if self.commit_at() <= now {
            self.commit(now);
        }
    }

    /// When [`Worker::handle_timeout`] should next be called. What slots do can bring this forward.
    pub fn poll_timeout(&self) -> Time {
        let stall_at = self.has_brisk_thread().then(|| self.timing.stall_at());
        let sweep_at = (self.tasks.tables.keeps_any() || self.stage == Stage::Draining)
            .then_some(self.sweep_at);
        let deadlines = [stall_at, sweep_at, Some(self.commit_at())].into_iter().flatten();
        deadlines.fold(self.uplink.dialer.poll_timeout(), Time::min)
    }

    /// When the next commit is due.
    pub fn commit_at(&self) -> Time {
        let Tasks { changes, staging, queue, .. } = &self.tasks;
        // The bank can send work, or announce the verdict, only if it knows that we ran dry.
        let ran_dry = || {
            let is_heeded = self.tasks.running == 0 || self.was_fed && self.free_slots() > 0;
            !changes.finished.is_empty() && queue.is_empty() && is_heeded
        };
        // And it can ask for work only if it knows that we have some.
        let has_spare = || !changes.born.is_empty() && !self.told.had_spare && self.spare() > 0;
        let urgency = if self.stage == Stage::Ended {
            return Time::MAX;
        } else if !staging.is_empty() || !self.requests.is_empty() || self.stage == Stage::Leaving {
            Urgency::Caller
        } else if changes.is_awaited() || ran_dry() || has_spare() {
            Urgency::Tasks
        } else if !changes.is_empty() || self.can_drop || self.appetite_changed() {
            Urgency::Nobody
        } else {
            return Time::MAX;
        };
        self.uplink.ready_at(urgency)
    }

    /// What to ask of the network.
    pub fn poll_link(&mut self) -> Option<LinkCommand> {
        self.uplink.dialer.poll_link()
    }

    /// What has happened.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Whether the bank has been heard from lately.
    pub fn has_lease(&self, now: Time) -> bool {
        self.uplink.has_lease(now)
    }

    /// How much it keeps for tasks, tables and jobs. Once those are gone, this comes down to zero.
    pub fn remembered(&self) -> usize {
        let Tasks { held, queue, tables, staging, changes, .. } = &self.tasks;
        let tasks = held.len() + queue.len() + staging.len() + changes.bytes;
        tasks + tables.remembered() + self.cancelled.len()
    }

    /// Where the bank's replicas are, as far as is known.
    pub fn replicas(&self) -> Vec<Address> {
        self.uplink.dialer.addresses()
    }

    /// Adds replicas to try.
    pub fn learn_replicas(&mut self, addresses: &[Address]) {
        self.uplink.dialer.learn(addresses);
    }

    /// Sends a message toward the catalog of `home`. It may be lost.
    pub fn send_to_catalog(&mut self, home: BankId, message: ToCatalog, now: Time) {
        self.uplink.dialer.send(&ToBank::ForCatalog { home, message }, now);
    }

    /// Tells the bank how many table bytes this node holds. It may be lost.
    pub fn send_usage(&mut self, usage: Usage, now: Time) {
        self.uplink.dialer.send(&ToBank::Usage(usage), now);
    }

    fn handle_deliveries(&mut self, tasks: Vec<Delivery>) {
        for task in tasks {
            let id = TaskId::delivered(self.uplink.deliveries);
            self.uplink.deliveries += 1;
            self.was_fed |= !task.keyed;
            if is_in(&task.label, &self.cancelled) {
                self.tasks.changes.given_up.push(id);
            } else {
                self.tasks.deliver(id, task);
            }
        }
    }

    fn handle_replies(&mut self, replies: Vec<Reply>) {
        let Awaited { flushes, requests } = std::mem::take(&mut self.awaited);
        self.events.extend(flushes.into_iter().map(|ticket| Event::Answered(ticket, Outcome::Ok)));
        for (asked, reply) in requests.into_iter().zip(replies) {
            let outcome = match reply {
                Reply::Ok => Outcome::Ok,
                Reply::Job(job) => Outcome::Job(job),
                Reply::Table(table, len) => Outcome::Table(self.tasks.tables.keep(table), len),
                Reply::Tables(tables) => {
                    let keep = |(table, len)| (self.tasks.tables.keep(table), len);
                    Outcome::Tables(tables.into_iter().map(keep).collect())
                }
                Reply::Later => {
                    self.put_off.push(asked);
                    continue;
                }
                Reply::Refused(refusal) => Outcome::Refused(refusal),
            };
            self.events.push_back(Event::Answered(asked.0, outcome));
        }
    }

    fn handle_cancelled(&mut self, accounts: Vec<AccountId>) {
        let is_news = accounts.iter().any(|account| self.cancelled.binary_search(account).is_err());
        self.cancelled = accounts;
        let flushes = if is_news { self.tasks.drop_cancelled(&self.cancelled) } else { Vec::new() };
        self.events
            .extend(flushes.into_iter().map(|ticket| Event::Answered(ticket, Outcome::Cancelled)));
    }

    fn commit(&mut self, now: Time) {
        let mut room = REQUESTS_BYTES;
        let mut commit = Commit {
            appetite: self.appetite(),
            shelf: self.shelf(now),
            leaving: self.stage == Stage::Leaving,
            ..Commit::default()
        };
        while room > 0
            && let Some((ticket, request, tables)) = self.requests.pop_front()
        {
            room = room.saturating_sub(1024 + request.payload_bytes() + 20 * tables.len());
            commit.requests.push(request.clone());
            self.awaited.requests.push((ticket, request, tables));
        }
        self.told = Told { appetite: commit.appetite, had_spare: self.spare() > 0 };
        let (commit, flushes) = self.tasks.cut(commit);
        (self.awaited.flushes, self.can_drop) = (flushes, false);
        self.was_fed = false;
        self.uplink.commit(commit, now);
    }

    fn appetite(&self) -> Appetite {
        self.timing.appetite(self.width(), 2 * self.uplink.lazy_interval())
    }

    /// What waits here, if it is time to say so.
    fn shelf(&mut self, now: Time) -> Option<Shelf> {
        // The last word before a silence must be that nothing waits.
        if now < self.shelf_at && !self.tasks.queue.is_empty() {
            return None;
        }
        self.shelf_at = now + SHELF_INTERVAL;
        self.tasks.turns.retain(self.tasks.queue.jobs());
        let Appetite { width, want } = self.timing.appetite(self.width(), 3 * SHELF_INTERVAL);
        Some(self.tasks.queue.shelf((want - width).clamp(1, MAX_SHELF_DEPTH.max(width))))
    }

    fn appetite_changed(&self) -> bool {
        let (now, told) = (self.appetite(), self.told.appetite);
        now.width != told.width || now.want < told.want / 2
    }
}
