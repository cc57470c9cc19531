//! Banks, and what their servers and workers would do. A task is known by its payload.

use allback_catalog::Change;
use allback_credit::Recount;
use allback_protocol::commit::{Commit, Part, Reply, Request, WorkerDemand};
use allback_protocol::credential::Credential;
use allback_protocol::escrow::Deposit;
use allback_protocol::fleet::mix;
use allback_protocol::kind::TaskTypes;
use allback_protocol::mark::Mark;
use allback_protocol::membership::{Order, Removal};
use allback_protocol::message::{BankInfo, Lane, Profile};
use allback_protocol::names::Matter;
use allback_protocol::scope::{Continuation, Piece};
use allback_protocol::status::{JobStatus, Verdict};
use allback_protocol::tables::{Digest, DiskId};
use allback_protocol::task::{
    Delivery, Kind, Label, Members, Output, Place, Report, Spawn, TableIds, Tally,
};
use allback_protocol::{BankId, JobId, TableId, TaskId, WorkerId, codec};

use crate::bank::task::Task;
use crate::bank::{homes, portable};
use crate::command::Command;
use crate::{Bank, Rules};

const KIND: Kind = Kind(8);

pub struct Story {
    pub banks: Vec<Bank>,
    pub job: JobId,
    /// Nothing gets from the first of these to the second.
    pub cut_off: Option<(usize, usize)>,
    /// Whether all the books are checked after each step.
    pub audits: bool,
    gone: Option<usize>,
    wants: Vec<u32>,
    draws: u64,
    unix_ms: u64,
}

pub struct Child {
    pub place: Place,
    pub name: String,
}

/// What a run does. Its children get all the tables that it has.
#[derive(Default)]
pub struct Run {
    pub children: Vec<Child>,
    pub results: Vec<String>,
    pub cancels: bool,
    /// A table that is not saved yet.
    pub puts: Option<TableId>,
    /// Whether its children get only that one.
    pub drops_inputs: bool,
    /// Whether they get none.
    pub drops_tables: bool,
    /// Whether its worker drops a child that was never logged.
    pub loses_a_child: bool,
    pub slot_us: u64,
}

/// A child for the worker of this bank.
pub fn at(bank: usize, name: &str) -> Child {
    Child { place: Place::With(WorkerId::reader(BankId(bank as u16))), name: name.into() }
}

pub fn scope<const N: usize>(then: &str, members: [Child; N]) -> impl Iterator<Item = Child> {
    let place = Place::After(Members::new(N as u32));
    [Child { place, name: then.into() }].into_iter().chain(members)
}

pub fn saved(table: TableId) -> Command<'static> {
    let digest = Digest { len: 1, checksum: [0; 32], likeness: Default::default() };
    let disks = allback_protocol::codec::encode(&vec![DiskId(1)]);
    Command::Catalog(Change::Saved(table, digest, allback_protocol::codec::decode(&disks).unwrap()))
}

impl Child {
    /// It waits at its parent's bank.
    pub fn anywhere(self) -> Child {
        Child { place: Place::Anywhere, ..self }
    }
}

impl Run {
    pub fn spawning(children: impl IntoIterator<Item = Child>) -> Run {
        Run { children: children.into_iter().collect(), ..Run::default() }
    }

    pub fn emitting(mut self, result: &str) -> Run {
        self.results.push(result.into());
        self
    }
}

impl Story {
    pub fn new() -> Story {
        Story::with_banks(3)
    }

    /// The first bank is home to the job, and its worker has the task `first`.
    pub fn with_banks(banks: usize) -> Story {
        Story::with_job(banks, 0, |_| {})
    }

    /// The same with any `home`, and a `change` to the submission.
    pub fn with_job(banks: usize, home: usize, change: impl FnOnce(&mut Request)) -> Story {
        let (job, (cut_off, gone, wants, draws, unix_ms)) =
            (JobId::new(BankId::FIRST, 0), Default::default());
        let mut story =
            Story { banks: Vec::new(), job, cut_off, audits: true, gone, wants, draws, unix_ms };
        (0..banks).for_each(|_| story.add_bank());
        if home != 0 {
            story.apply(0, [Command::TendNames]);
        }
        let mut names = ["job".into()].into_iter().chain((0..).map(|n| format!("job{n}")));
        let name = names.find(|it| homes::check(&story.banks[home], Matter::of(it)).is_ok());
        let (type_name, tables, likeness, keeps_lemmas, parks, call, extra_slots) =
            Default::default();
        #[rustfmt::skip]
        let mut request = Request::Submit {
            name: name.unwrap(), kind: KIND, payload: b"first".into(),
            type_name, tables, likeness, keeps_lemmas, parks, call, extra_slots,
            earliest: Vec::new(), patience_ms: None, sticky: None, options: Default::default(),
        };
        change(&mut request);
        let Reply::Job(job) = story.ask(home, request) else { panic!("it was refused") };
        Story { job, ..story }
    }

    pub fn add_bank(&mut self) {
        let new = self.banks.len();
        self.banks.push(Bank::new(BankId(new as u16)));
        self.wants.push(100);
        self.enter(new, [Command::Found { nonce: 1, rules: Rules::default() }]);
        for (at, other) in (0..=new).flat_map(|old| [(old, new), (new, old)]) {
            let bank = self.banks[other].id;
            let info = BankInfo { id: bank, nonce: 1, version: 0, replicas: vec![] };
            self.enter(at, [Command::Learn(info)]);
            let route = Command::Route { bank, reachable: true, open: true };
            self.enter(at, [route, Command::Types { bank, types: types() }]);
        }
        self.join(new);
    }

    pub fn join(&mut self, at: usize) {
        let (nonce, (host, disk, inbox, memory)) = (self.draw().0.into(), Default::default());
        let profile =
            Profile { nonce, host, pid: 1, slots: 1, disk, inbox, types: types(), memory };
        self.enter(at, [Command::Join(profile)]);
        self.commit(at, Commit::default());
    }

    pub fn replace_worker(&mut self, at: usize) {
        self.apply(at, [Command::Fence(self.worker(at))]);
        self.join(at);
    }

    pub fn worker(&self, at: usize) -> WorkerId {
        *self.banks[at]
            .identities
            .live
            .keys()
            .next()
            .unwrap_or_else(|| panic!("{:?}", self.banks[at].events.fences))
    }

    /// Sets how many tasks a worker wants from its bank's queue.
    pub fn want(&mut self, at: usize, tasks: u32) {
        self.wants[at] = tasks;
        self.commit(at, Commit::default());
    }

    /// Applies one entry, and all that follows from it.
    pub fn apply<'a>(&mut self, at: usize, commands: impl IntoIterator<Item = Command<'a>>) {
        self.enter(at, commands);
        self.settle();
    }

    pub fn commit(&mut self, at: usize, commit: Commit) {
        let (worker, role, want) = (self.worker(at), Credential::PLAIN_TEXT.role, self.wants[at]);
        let seq = self.banks[at].identities.live[&worker].commits + 1;
        let demand = WorkerDemand { width: want.min(1), want };
        let commit = &codec::encode(&Commit { demand, ..commit });
        self.apply(at, [Command::Commit { worker, role, seq, commit }]);
    }

    pub fn ask(&mut self, at: usize, request: Request) -> Reply {
        self.commit(at, Commit { requests: vec![request], ..Commit::default() });
        self.banks[at].identities.live[&self.worker(at)].replies[0].clone()
    }

    pub fn open_table(&mut self, at: usize) -> TableId {
        let Reply::Table(table, _) = self.ask(at, Request::OpenTable) else { panic!("refused") };
        table
    }

    pub fn drop_handle(&mut self, at: usize, table: TableId) {
        self.commit(at, Commit { dropped: vec![table], ..Commit::default() });
    }

    pub fn save(&mut self, table: TableId) {
        self.apply(table.home().0.into(), [saved(table)]);
    }

    /// Has a task put a table, and end before that is saved.
    pub fn put(&mut self, name: &str, run: Run) -> TableId {
        let table = self.open_table(self.find(name).0);
        self.run(name, Run { puts: Some(table), ..run });
        table
    }

    /// Finishes a task.
    pub fn run(&mut self, name: &str, run: Run) {
        let ((at, id), task) = (self.find(name), self.task(name));
        let (label, own_mark, payload) = (task.label(), task.mark, task.payload.clone());
        let inputs = TableIds::from_iter(task.references().iter().map(|it| it.account()));
        let kept = inputs.iter().copied().filter(|_| !run.drops_inputs);
        let tables = TableIds::from_iter(kept.chain(run.puts).filter(|_| !run.drops_tables));
        let (mut sent, mut marks) = self.spawns(&run.children, label, &tables);
        if run.loses_a_child {
            marks += self.draw();
        }
        let tally = Tally { finished: 1, ..Tally::default() };
        let mut reports = [label.route_of_counts(), label.route_of_results()].map(Report::along);
        let deposit;
        if let Some(table) = run.puts {
            let results = run.results.iter().map(|it| Piece { tables: 0, payload: it.as_bytes() });
            deposit = codec::encode(&Deposit {
                putter: self.worker(at),
                unsaved: vec![table],
                task: Piece { tables: inputs.len(), payload: &payload },
                tally,
                counters: Default::default(),
                results: results.collect(),
                cancels: run.cancels,
            });
            let members =
                Members { marks, is_escrow: true, weight: 1, ..Members::new(sent.len() as u32) };
            let (place, mark) = (Place::After(members), self.draw());
            sent.insert(0, Spawn { label, mark, place, tables: inputs, payload: &deposit });
            marks = mark;
        } else {
            reports[0].tally = tally;
            reports[1].outputs = run.results.iter().map(|it| output(it)).collect();
            reports[1].cancels = run.cancels.then_some(run.results.len());
        }
        reports[1].marks = marks + -own_mark;
        let (finished, dropped) = (vec![id], Vec::from_iter(run.puts));
        let (reports, slot_us) = (reports.into(), vec![(self.job, run.slot_us)]);
        self.commit(at, Commit { finished, sent, reports, dropped, slot_us, ..Commit::default() });
    }

    /// Has a task's result set aside until it finishes.
    pub fn stage(&mut self, name: &str, result: &str) {
        let ((at, parent), account) = (self.find(name), self.task(name).label().recipient());
        let (outputs, (children, goes_ahead, has_ended, cancels)) =
            (vec![output(result)], Default::default());
        let part = Part { parent, account, children, outputs, goes_ahead, has_ended, cancels };
        self.commit(at, Commit { staged: vec![part], ..Commit::default() });
    }

    pub fn give_up(&mut self, name: &str) {
        let (at, id) = self.find(name);
        self.commit(at, Commit { given_up: vec![id], ..Commit::default() });
    }

    pub fn await_firm(&mut self, name: &str) -> Reply {
        self.ask(self.find(name).0, Request::AwaitFirm(self.task(name).escrow().unwrap()))
    }

    /// How often a worker has been told to ask again.
    pub fn prompts(&self, at: usize) -> u64 {
        self.banks[at].identities.live[&self.worker(at)].remote_calls.prompts()
    }

    pub fn pass_time(&mut self, ms: u64) {
        for _ in 0..ms / 100 {
            self.unix_ms += 100;
            let unix_ms = self.unix_ms;
            self.live().into_iter().for_each(|at| self.enter(at, [Command::Clock { unix_ms }]));
            self.settle();
        }
    }

    /// Takes a bank out of the cluster.
    pub fn remove(&mut self, order: Order, end: Removal) {
        let (Order::Retire(bank) | Order::WriteOffBank(bank)) = order else { panic!("no bank") };
        let at = usize::from(bank.0);
        (self.audits, self.gone) = (false, end.is_loss().then_some(at));
        self.ask(0, Request::Remove(order));
        if !end.is_loss() && !self.banks[at].identities.live.is_empty() {
            self.apply(at, [Command::Fence(self.worker(at))]);
        }
        for _ in 0..10 {
            self.gone = self.banks[0].removal(bank).is_some_and(Removal::is_out).then_some(at);
            let membership = self.banks[0].directory.membership().clone();
            let news = || [Command::Membership(membership.clone())];
            self.live().into_iter().for_each(|at| self.enter(at, news()));
            if self.banks[0].removal(bank) == Some(Removal::Recounting) {
                self.live().into_iter().for_each(|at| self.enter(at, [Command::Parted(bank)]));
            }
            self.apply(0, [Command::HandOver(bank)]);
        }
        assert!(self.live().iter().all(|&at| self.banks[at].removal(bank) == Some(end)));
        self.audits = true;
    }

    /// Has each bank go on from its portable state, and then from a snapshot.
    pub fn restart_all(&mut self) {
        for bank in &mut self.banks {
            let mut state = Vec::new();
            portable::write_bank(&mut state, bank).unwrap();
            let read = portable::Unfinished::read(&mut &state[..], portable::FORMAT, |_| Ok(()));
            *bank = codec::decode(&read.unwrap().finish(Vec::new()).unwrap().0).unwrap();
        }
    }

    /// The tasks that workers hold.
    pub fn held(&self) -> Vec<String> {
        sorted(self.tasks().map(|(.., task)| name(task)))
    }

    pub fn find(&self, wanted: &str) -> (usize, TaskId) {
        let found = self.tasks().find(|(.., task)| name(task) == wanted);
        found.map(|(at, id, _)| (at, id)).unwrap_or_else(|| panic!("{wanted}: {:?}", self.held()))
    }

    pub fn delivery(&self, name: &str, is_right: impl Fn(Delivery) -> bool) -> bool {
        is_right(self.task(name).delivery(self.worker(self.find(name).0), None))
    }

    /// Whether the task's bank has heard that it is to be dropped.
    pub fn is_known_void(&self, name: &str) -> bool {
        self.banks[self.find(name).0].cancelled.covers(&self.task(name).label())
    }

    /// The results that a continuation has got, and whether its scope was cancelled.
    pub fn gathered(&self, name: &str) -> (Vec<String>, bool) {
        let Continuation { results, closing, .. } =
            codec::decode(&self.task(name).payload).unwrap();
        (results.iter().map(|it| text(it.payload)).collect(), closing.was_cancelled)
    }

    pub fn home(&self) -> usize {
        self.banks[0].directory.successor(self.job.home()).0.into()
    }

    pub fn status(&self) -> JobStatus {
        self.banks[self.home()].job_status(self.job, false).unwrap()
    }

    pub fn finished(&self) -> u64 {
        self.status().tally.finished
    }

    pub fn verdict(&self) -> Option<Verdict> {
        self.status().verdict
    }

    pub fn results(&self) -> Vec<String> {
        self.banks[0].jobs.outputs_since(self.job, 0).map(|it| text(&it.payload)).collect()
    }

    pub fn expect_done(&mut self, finished: u64) {
        assert_eq!((self.verdict(), self.finished()), (Some(Verdict::Done), finished));
        self.expect_nothing_left();
    }

    pub fn expect_nothing_left(&mut self) {
        assert_eq!(self.ask(self.home(), Request::Delete(self.job)), Reply::Ok);
        if self.home() != 0 {
            self.apply(self.home(), [Command::TendNames]);
        }
        self.pass_time(1000);
        for at in self.live() {
            let left =
                Vec::from_iter(self.banks[at].remembered().into_iter().filter(|it| it.1 > 0));
            assert_eq!(left, [], "at bank {at}");
        }
    }

    /// The `children` of a task with this `label`, and the sum of the marks of those that are in no new scope.
    fn spawns<'a>(
        &mut self,
        children: &'a [Child],
        label: Label,
        tables: &TableIds,
    ) -> (Vec<Spawn<'a>>, Mark) {
        let (mut spawns, mut sum, mut rest) = (Vec::new(), Mark::ZERO, children);
        while let Some(Child { place, name }) = rest.split_off_first() {
            let (mut place, mut members, mark) = (*place, Vec::new(), self.draw());
            match &mut place {
                Place::With(worker) => *worker = self.worker(worker.bank.0.into()),
                Place::After(scope) if !scope.is_escrow => {
                    let inside = rest.split_off(..scope.count as usize).unwrap();
                    (members, scope.marks) = self.spawns(inside, label, tables);
                }
                _ => {}
            }
            let label = Label { kind: KIND, depth: label.depth + 1, ..label };
            let (tables, payload) = (tables.clone(), name.as_bytes());
            spawns
                .extend([Spawn { label, mark, place, tables, payload }].into_iter().chain(members));
            sum += mark;
        }
        (spawns, sum)
    }

    fn draw(&mut self) -> Mark {
        self.draws += 1;
        Mark(mix(self.draws) as u32)
    }

    pub fn task(&self, name: &str) -> &Task {
        let (at, id) = self.find(name);
        self.banks[at].identities.live[&self.worker(at)].tasks.get(&id).unwrap()
    }

    fn tasks(&self) -> impl Iterator<Item = (usize, TaskId, &Task)> {
        self.live().into_iter().flat_map(|at| {
            let tasks = self.banks[at].identities.live.values().flat_map(|it| it.tasks.iter());
            tasks.map(move |(&id, task)| (at, id, task))
        })
    }

    pub fn live(&self) -> Vec<usize> {
        (0..self.banks.len()).filter(|&at| self.gone != Some(at)).collect()
    }

    fn enter<'a>(&mut self, at: usize, commands: impl IntoIterator<Item = Command<'a>>) {
        let mut entry = Vec::new();
        commands.into_iter().for_each(|command| codec::append(&mut entry, &command));
        self.banks[at].apply(&entry);
    }

    /// Goes on until no bank has anything left to do or to send.
    fn settle(&mut self) {
        let (live, mut has_moved) = (self.live(), true);
        while std::mem::take(&mut has_moved) {
            for &from in &live {
                let bank = &self.banks[from];
                if bank.is_behind() || Lane::ALL.into_iter().any(|lane| bank.has_unsealed(lane)) {
                    self.enter(from, Lane::ALL.map(Command::Seal));
                    has_moved = true;
                }
                live.iter().for_each(|&to| has_moved |= self.carry(from, to));
            }
        }
        if self.audits {
            self.audit();
        }
    }

    /// Says whether anything has arrived.
    fn carry(&mut self, from: usize, to: usize) -> bool {
        let (sender, receiver) = (&self.banks[from], &self.banks[to]);
        let channel = sender.channels.get(receiver.id).filter(|_| self.cut_off != Some((from, to)));
        let next = |lane| {
            let seq = receiver.received(sender.id, lane) + 1;
            let (prefix, items) = channel?.outboxes()[lane as usize].batch(seq)?;
            Some(Command::Batch { from: sender.id, lane, prefix, items })
        };
        let mut entry = Vec::new();
        Lane::ALL.into_iter().filter_map(next).for_each(|it| codec::append(&mut entry, &it));
        if entry.is_empty() {
            return false;
        }
        let (sender, received) =
            (sender.id, |bank: &Bank, of| Lane::ALL.map(|it| bank.received(of, it)));
        let before = received(receiver, sender);
        self.banks[to].apply(&entry);
        let batches = received(&self.banks[to], sender);
        self.enter(from, [Command::Trim { to: self.banks[to].id, batches }]);
        batches != before
    }

    fn audit(&self) {
        let mut books = Recount::default();
        for bank in self.live().into_iter().map(|at| &self.banks[at]) {
            assert!(bank.halt.is_none() && bank.is_in_balance() && bank.has_right_counts());
            let received = |to: BankId, lane| self.banks[usize::from(to.0)].received(bank.id, lane);
            bank.credit_out(received).into_iter().for_each(|credit| books.count_out(credit));
            bank.credit_held(received).into_iter().for_each(|credit| books.count_held(credit));
        }
        assert!(books.is_empty(), "{books:?}");
    }
}

fn types() -> TaskTypes {
    [(KIND, "task")].into_iter().collect()
}

fn output(text: &str) -> Output {
    Output { tables: TableIds::new(), payload: text.into(), bound: None }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}

fn name(task: &Task) -> String {
    match task.kind.has_results() {
        true => text(codec::decode::<Continuation>(&task.payload).unwrap().task.payload),
        false => text(&task.payload),
    }
}

fn sorted(names: impl Iterator<Item = String>) -> Vec<String> {
    let mut names = Vec::from_iter(names);
    names.sort();
    names
}
