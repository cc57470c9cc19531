//! A copy with a record of every sort is resumed on banks that each have one worker.

use std::collections::BTreeSet;

use allback_protocol::bound::{Bound, Sense};
use allback_protocol::commit::{Commit, Refusal, Reply, Report, Request, WorkerDemand};
use allback_protocol::credential::Credential;
use allback_protocol::fleet::mix;
use allback_protocol::goal::GoalKey;
use allback_protocol::mark::Mark;
use allback_protocol::message::{BankInfo, Lane, Profile};
use allback_protocol::resumption::{Head, Loader, Order, Parcel, Progress};
use allback_protocol::scope::{Continuation, Role};
use allback_protocol::size::Memory;
use allback_protocol::status::Verdict;
use allback_protocol::suspension::records::*;
use allback_protocol::task::{Counter, Kind, Label, Output, Place, Spawn};
use allback_protocol::{BankId, JobId, ScopeId, TableId, WorkerId, codec};

use crate::command::Command;
use crate::{Bank, Rules};

const KIND: Kind = Kind(8);
/// The copy has seen so many keys, and its task `spawner` spawns a unique task for those and one more.
const SEEN: u8 = 20;

struct Cluster {
    banks: Vec<Bank>,
    /// The payload of each task that has run, with the results that it got.
    ran: Vec<String>,
    /// Nothing reaches this bank.
    cut_off: Option<usize>,
    /// Only these carry anything.
    lanes: Vec<Lane>,
}

fn apply(bank: &mut Bank, command: Command) {
    bank.apply(&codec::encode(&command));
}

fn commit(bank: &mut Bank, commit: Commit) -> Vec<Reply> {
    let (worker, role) = (WorkerId { bank: bank.id, serial: 0 }, Credential::PLAIN_TEXT.role);
    let seq = bank.identities.live[&worker].commits + 1;
    let commit = &codec::encode(&Commit { demand: WorkerDemand { width: 1, want: 1 }, ..commit });
    apply(bank, Command::Commit { worker, role, seq, commit });
    bank.identities.live[&worker].replies.clone()
}

impl Cluster {
    fn new(banks: u16) -> Cluster {
        let ids = || (0..banks).map(BankId);
        let types = || [(KIND, "task")].into_iter().collect();
        let found = |own| {
            let mut bank = Bank::new(own);
            let rules = Rules { work_per_entry: 8, run_keys: 4, ..Rules::default() };
            apply(&mut bank, Command::Found { nonce: 1, rules });
            for id in ids() {
                let info = BankInfo { id, nonce: 1, version: 0, replicas: vec![] };
                apply(&mut bank, Command::Learn(info));
            }
            for other in ids().filter(|&id| id != own) {
                apply(&mut bank, Command::Route { bank: other, reachable: true, open: true });
                apply(&mut bank, Command::Types { bank: other, types: types() });
            }
            let (nonce, pid, host, disk, inbox) = Default::default();
            let memory = Memory { limit_mib: Some(100), killed: None };
            let profile =
                Profile { nonce, host, pid, slots: 1, disk, inbox, types: types(), memory };
            apply(&mut bank, Command::Join(profile));
            commit(&mut bank, Commit::default());
            bank
        };
        let banks = ids().map(found).collect();
        Cluster { banks, ran: Vec::new(), cut_off: None, lanes: Lane::ALL.into() }
    }

    fn ask(&mut self, request: Request) -> Reply {
        commit(&mut self.banks[0], Commit { requests: vec![request], ..Commit::default() })
            .remove(0)
    }

    fn order(&mut self, order: Order) -> Reply {
        self.ask(Request::Resume(order))
    }

    fn table(&mut self) -> TableId {
        let Reply::Table(table, _) = self.ask(Request::OpenTable) else { panic!("it was refused") };
        table
    }

    /// Gives a loader these pages, until a request is refused. All that can run does so after each request.
    fn load(&mut self, head: Head, pages: &[Page]) -> Loader {
        let mut loader = Loader::new(head);
        self.drive(&mut loader);
        for page in pages {
            if loader.request().is_some() {
                break;
            }
            loader.add(page.clone());
            self.drive(&mut loader);
        }
        loader
    }

    fn resume(&mut self, pages: &[Page]) -> JobId {
        let mut loader = self.load(head(pages), pages);
        loader.finish().unwrap();
        self.drive(&mut loader);
        let Some(Progress::Whole(job)) = loader.progress() else {
            panic!("{:?}", loader.progress())
        };
        job
    }

    fn drive(&mut self, loader: &mut Loader) {
        while let Some(request) = loader.request() {
            // A client whose leader has died asks again.
            self.ask(request.clone());
            let Reply::Resumption(progress) = self.ask(request) else { return };
            loader.handle(progress);
            // No other wait may need any time.
            if progress == Progress::Waiting && self.banks[0].loads.first_due().is_some() {
                let unix_ms = self.banks[0].events.unix_ms + 1000;
                apply(&mut self.banks[0], Command::Clock { unix_ms });
            }
            self.settle();
        }
    }

    fn settle(&mut self) {
        for _ in 0..10_000 {
            if (0..self.banks.len()).filter(|&at| self.run_one(at) | self.send(at)).count() == 0 {
                return;
            }
        }
        panic!("the banks never come to rest");
    }

    /// Has the others take all that a bank has for them, and says whether anything has happened.
    fn send(&mut self, from: usize) -> bool {
        let mut is_busy = self.banks[from].is_behind();
        let receivers = (0..self.banks.len()).filter(|&to| to != from && Some(to) != self.cut_off);
        for &lane in &self.lanes {
            apply(&mut self.banks[from], Command::Seal(lane));
            for to in receivers.clone() {
                let [sender, receiver] = self.banks.get_disjoint_mut([from, to]).unwrap();
                let (from, to) = (sender.id, receiver.id);
                let outbox = sender.channels.get(to).map(|it| &it.outboxes()[lane as usize]);
                if let Some((prefix, items)) =
                    outbox.and_then(|it| it.batch(receiver.received(from, lane) + 1))
                {
                    apply(receiver, Command::Batch { from, lane, prefix, items });
                    let batches = Lane::ALL.map(|lane| receiver.received(from, lane));
                    apply(sender, Command::Trim { to, batches });
                    is_busy = true;
                }
            }
        }
        is_busy
    }

    /// A task emits its payload. A continuation adds its results to that, and `!` if its scope was cancelled.
    fn run_one(&mut self, at: usize) -> bool {
        let bank = &mut self.banks[at];
        let tasks = &bank.identities.live.values().next().unwrap().tasks;
        let Some(&id) = tasks.ids().first() else { return false };
        let task = tasks.get(&id).unwrap();
        let (label, text) = (task.label(), |bytes| String::from_utf8_lossy(bytes).into_owned());
        let said = match codec::decode(&task.payload).ok().filter(|_| task.kind.has_results()) {
            Some(Continuation { task, results, closing }) => {
                let mut results = Vec::from_iter(results.iter().map(|it| text(it.payload)));
                results.sort();
                let cancelled = if closing.was_cancelled { "!" } else { "" };
                format!("{}({}){cancelled}", text(task.payload), results.join(" "))
            }
            None => text(&task.payload),
        };
        let (marks, outputs) = (-task.mark, vec![output(&said)]);
        let reports = vec![Report { marks, outputs, ..Report::empty(label.recipient()) }];
        let sent = (0..=SEEN).filter(|_| said == "spawner").map(|n| Spawn {
            label: Label { scope: None, ..label },
            mark: Mark::ZERO,
            place: Place::Once(GoalKey::of(&[n])),
            tables: Default::default(),
            payload: if n == SEEN { b"unseen" } else { b"seen" },
        });
        commit(
            bank,
            Commit { finished: vec![id], reports, sent: sent.collect(), ..Commit::default() },
        );
        self.ran.push(said);
        true
    }

    fn verdict(&self, job: JobId) -> Option<&Verdict> {
        self.banks[0].jobs.verdict(job)
    }

    fn results(&self, job: JobId) -> BTreeSet<String> {
        let outputs = self.banks[0].jobs.outputs_since(job, 0);
        outputs.map(|it| String::from_utf8(it.payload).unwrap()).collect()
    }

    /// Has the parked task run, and checks the answer.
    fn expect_the_answer(&mut self, job: JobId) {
        let status = self.banks[0].job_status(job, true).unwrap();
        assert_eq!((status.verdict, status.parked.reasons), (None, vec!["it broke".into()]));
        assert_eq!((status.counters["nodes"], status.bounds["best"]), (7, 5.into()));
        self.ask(Request::Retry(job));
        self.settle();
        assert_eq!(self.verdict(job), Some(&Verdict::Done));
        let all = [
            "cancelled(won)!",
            "early",
            "outer(a b inner(c kept))",
            "parked",
            "root(in-lot in-lot nested(fresh) started)",
            "spawner",
            "unseen",
        ];
        assert_eq!(self.results(job), all.map(String::from).into());
        assert_eq!(self.banks[0].job_status(job, false).unwrap().results, all.len() as u64);
    }

    fn expect_nothing_left(mut self, table: TableId) {
        for job in Vec::from_iter(self.banks[0].jobs.from(None).map(|(job, _)| job)) {
            self.ask(Request::Cancel(job));
            self.settle();
            assert_eq!(self.ask(Request::Delete(job)), Reply::Ok);
        }
        commit(&mut self.banks[0], Commit { dropped: vec![table], ..Commit::default() });
        self.settle();
        for bank in &self.banks {
            let left =
                Vec::from_iter(bank.remembered().into_iter().filter(|&(_, count)| count > 0));
            assert_eq!(left, [], "at bank {}", bank.id);
        }
    }
}

fn output(text: &str) -> Output {
    Output { tables: Default::default(), payload: text.into(), bound: None }
}

fn head(pages: &[Page]) -> Head {
    let Page::Job(job) = &pages[0] else { panic!("the job comes first") };
    Head {
        copy: 1,
        job: (**job).clone(),
        call: 1,
        program: None,
        options: Default::default(),
        rewinds: None,
        write_offs: Default::default(),
        lacks_backup: false,
    }
}

/// Every task has the mark 1, and refers to `table`.
fn copy(table: TableId) -> Vec<Page> {
    let name = |serial| ScopeId::new(BankId(9), serial);
    let task = |payload: &str, scope: Option<u64>| Task {
        kind: KIND,
        payload: payload.into(),
        tables: [table].into_iter().collect(),
        scope: scope.map(name),
        depth: 3,
        priority: 0,
        family: Default::default(),
        mark: Mark(1),
        history: None,
    };
    let result = |text| Output { tables: [table].into_iter().collect(), ..output(text) };
    let scope = |id, continuation, members, results| Scope {
        id: name(id),
        continuation,
        is_part: false,
        marks: Mark(members),
        results,
        ending: None,
        is_cancelled: false,
    };
    let node = |id, owner, task| {
        let (results, closing, is_refuted, is_over_limit, has_canceller, first_priority) =
            Default::default();
        Node {
            id,
            owner,
            task,
            results,
            closing,
            is_refuted,
            is_over_limit,
            has_canceller,
            first_priority,
        }
    };
    let goal = |id: u64, task| node(id, Owner::Waiters(GoalKey::of(&id.to_le_bytes())), task);
    let edge = |from, to, role| Edge { from, to, role, times: 1, priority: 0 };
    let wait = |from, to| edge(from, to, Some(Role::Plain));
    let lots = |lots| Gathered { lots, ..Gathered::default() };
    let best = Bound { name: "best".into(), sense: Sense::Max, score: 5.into() };
    let parked = History { parked: Some("it broke".into()), ..History::default() };
    let (type_name, payload, likeness, tally, shared) = Default::default();
    let job = Job {
        slot_us: 0,
        rewinds: 0,
        era: None,
        amendments: Default::default(),
        serial: None,
        resumed_at_ms: Vec::new(),
        name: "job".into(),
        first_task: FirstTask { type_name, kind: KIND, payload, likeness, call: Some(77) },
        keeps_lemmas: true,
        settings: Default::default(),
        parks: true,
        submitted_unix_ms: 0,
        age_ms: 0,
        marks: Mark(8),
        tally,
        counters: [("nodes".into(), Counter::Sum(7))].into(),
        shared,
    };
    vec![
        Page::Job(job.into()),
        Page::Results(vec![
            result("early"),
            Output { bound: Some(best.into()), ..result("offer") },
        ]),
        Page::Lemmas(vec![
            Lemma {
                of: LemmaOf::Lot(4),
                results: Gathered { own: vec![result("in-lot")], ..lots(vec![]) },
            },
            Lemma { of: LemmaOf::Lot(5), results: lots(vec![4, 4]) },
            Lemma {
                of: LemmaOf::Goal { key: GoalKey::of(b"lemma"), is_provisional: false },
                results: lots(vec![5]),
            },
        ]),
        Page::SeenKeys((0..SEEN).flat_map(|n| GoalKey::of(&[n]).to_bytes()).collect()),
        Page::Scopes(vec![scope(2, task("inner", Some(1)), 1, vec![result("kept")])]),
        Page::Scopes(vec![
            scope(1, task("outer", None), 3, vec![]),
            Scope {
                ending: Some(Ending::Cancelled),
                is_cancelled: true,
                ..scope(3, task("cancelled", None), 9, vec![result("won")])
            },
            Scope {
                is_part: true,
                ..scope(
                    4,
                    Task { mark: Mark::ZERO, tables: Default::default(), ..task("", None) },
                    1,
                    vec![],
                )
            },
        ]),
        Page::Nodes(vec![
            node(2, Owner::Node(1), Some(task("nested", None))),
            Node { results: lots(vec![5]), ..node(1, Owner::Job, Some(task("root", None))) },
            goal(3, Some(task("fresh", None))),
            goal(4, None),
            goal(5, Some(task("unwanted", None))),
            goal(6, None),
            goal(7, None),
        ]),
        // The last two goals are a ring.
        Page::Edges(vec![
            wait(2, 3),
            edge(1, 2, None),
            wait(1, 4),
            wait(1, 6),
            wait(6, 7),
            wait(7, 6),
        ]),
        Page::Parts(vec![Part { scope: name(4), node: 4 }]),
        Page::Tasks(vec![task("a", Some(1)), task("spawner", None), task("c", Some(2))]),
        Page::Tasks(vec![task("b", Some(1)), task("started", Some(4))]),
        Page::Tasks(vec![Task { history: Some(parked.into()), ..task("parked", None) }]),
    ]
}

#[test]
fn a_copy_gives_the_same_answer_on_any_number_of_banks_and_a_repeat_finds_the_same_job() {
    for banks in 1..=4 {
        let mut cluster = Cluster::new(banks);
        let table = cluster.table();
        let job = cluster.resume(&copy(table));
        cluster.expect_the_answer(job);
        assert_eq!(
            cluster.banks[0].lemmas.get(job, GoalKey::of(b"lemma")).unwrap().results.len(),
            2
        );
        assert!(!cluster.ran.contains(&"unwanted".into()));

        let ran = cluster.ran.len();
        assert_eq!((cluster.resume(&copy(table)), cluster.ran.len()), (job, ran));
        let other = Head { copy: 2, ..head(&copy(table)) };
        assert_eq!(cluster.order(Order::Begin(other.into())), Reply::Refused(Refusal::NameTaken));
        cluster.expect_nothing_left(table);
    }
}

#[test]
fn a_resume_that_is_cut_short_anywhere_gives_no_verdict_and_can_go_on_or_begin_anew() {
    let pages = copy(TableId::new(BankId::FIRST, 0)).len();
    for (sent, sequel) in (1..=pages)
        .flat_map(|sent| ["repeat", "abandon", "new copy", "new call"].map(|it| (sent, it)))
    {
        let mut cluster = Cluster::new(3);
        let table = cluster.table();
        let pages = copy(table);
        let [copy, call] = ["new copy", "new call"].map(|it| 1 + u64::from(sequel == it));
        let head = Head { copy, call, ..head(&pages) };
        let progress = cluster.load(head, &pages[..sent]).progress();
        let Some(Progress::Loading { job: first, .. }) = progress else { panic!("{progress:?}") };
        assert_eq!((cluster.verdict(first), cluster.ran.len()), (None, 0));
        if sequel == "abandon" {
            cluster.order(Order::Abandon(first));
        }
        let job = cluster.resume(&pages);
        assert_eq!(job == first, sequel == "repeat");
        let (waited_ms, is_new) = (cluster.banks[0].events.unix_ms, sequel.starts_with("new"));
        assert!(waited_ms <= if is_new { 11_000 } else { 0 }, "{sequel}: {waited_ms} ms");
        cluster.order(Order::Abandon(job));
        cluster.expect_the_answer(job);
        cluster.expect_nothing_left(table);
    }
}

#[test]
fn a_job_that_is_not_whole_counts_no_finished_goal_whose_lemma_it_lacks() {
    let mut cluster = Cluster::new(1);
    let mut pages = copy(cluster.table());
    let Page::Lemmas(lemmas) = &pages[2] else { panic!("the lemmas come third") };
    let goals = lemmas.iter().filter(|it| matches!(it.of, LemmaOf::Goal { .. })).count() as u64;
    let Page::Job(job) = &mut pages[0] else { panic!("the job comes first") };
    job.shared.finished = goals;
    for (sent, finished) in [(2, 0), (3, goals)] {
        let progress = cluster.load(head(&pages), &pages[..sent]).progress();
        let Some(Progress::Loading { job, .. }) = progress else { panic!("{progress:?}") };
        cluster.order(Order::Abandon(job));
        cluster.settle();
        assert_eq!(
            cluster.banks[0].jobs.get(job).unwrap().status(job, 0).shared.finished,
            finished
        );
    }
    assert!(goals > 0);
}

#[test]
fn a_second_call_neither_adds_to_a_load_nor_cancels_it_while_its_owner_is_heard() {
    let mut cluster = Cluster::new(1);
    let pages = copy(cluster.table());
    let progress = cluster.load(head(&pages), &pages[..2]).progress();
    let second = Order::Begin(Head { call: 2, ..head(&pages) }.into());
    assert_eq!(cluster.order(second.clone()), Reply::Resumption(Progress::Waiting));
    let whole = cluster.resume(&pages);
    assert!(matches!(progress, Some(Progress::Loading { job, .. }) if job == whole));
    assert_eq!(cluster.order(second), Reply::Resumption(Progress::Whole(whole)));
}

#[test]
fn a_suspended_job_stays_until_the_one_that_replaces_it_is_whole() {
    let mut cluster = Cluster::new(1);
    let table = cluster.table();
    let pages = copy(table);
    let old = cluster.resume(&pages);
    cluster.banks[0].end_early(old, Verdict::Suspended { place: "there".into() });
    cluster.settle();
    let results = cluster.results(old);
    let progress = cluster.load(head(&pages), &pages[..2]).progress();
    let Some(Progress::Loading { job, .. }) = progress else { panic!("{progress:?}") };
    cluster.order(Order::Abandon(job));
    cluster.settle();
    assert_eq!(cluster.ask(Request::Delete(job)), Reply::Ok);
    assert_eq!(cluster.banks[0].jobs.named(&head(&pages).job.name), Some(old));
    assert!(!results.is_empty() && cluster.results(old) == results);

    let new = cluster.resume(&pages);
    assert!(!cluster.banks[0].jobs.contains(old));
    cluster.expect_the_answer(new);
    cluster.expect_nothing_left(table);
}

#[test]
fn a_resumed_job_may_be_older_than_its_bank() {
    let mut cluster = Cluster::new(1);
    let mut pages = copy(cluster.table());
    let Page::Job(record) = &mut pages[0] else { panic!("the job comes first") };
    record.age_ms = 60_000;
    let job = cluster.resume(&pages);
    let bank = &cluster.banks[0];
    assert_eq!(bank.jobs.get(job).unwrap().age_ms(bank.clock.now_ms() + 5), 60_005);
}

#[test]
fn no_task_is_taken_while_seen_keys_are_on_their_way() {
    let mut cluster = Cluster::new(3);
    let (table, unreached) = (cluster.table(), Some(2));
    let pages = copy(table);
    let progress = cluster.load(head(&pages), &pages[..3]).progress();
    let Some(Progress::Loading { job, .. }) = progress else { panic!("{progress:?}") };
    cluster.cut_off = unreached;
    for (number, page) in (0..).zip(&pages).skip(3) {
        let reply = cluster.order(Order::Add(job, Parcel::new(number, page.clone()).into()));
        assert_eq!(reply, Reply::Resumption(Progress::Loading { job, pages: 4, is_busy: true }));
        cluster.settle();
    }
    cluster.cut_off = None;
    assert_eq!(cluster.resume(&pages), job);
    cluster.expect_the_answer(job);
}

#[test]
fn only_a_copy_of_the_same_job_takes_the_place_of_one_that_is_suspended() {
    let mut cluster = Cluster::new(2);
    let table = cluster.table();
    let first = cluster.resume(&copy(table));
    cluster.banks[0].end_early(first, Verdict::Suspended { place: String::new() });
    let mut stranger = head(&copy(table));
    (stranger.copy, stranger.job.first_task.call) = (2, Some(78));
    assert_eq!(cluster.order(Order::Begin(stranger.into())), Reply::Refused(Refusal::NameTaken));
    let job = cluster.resume(&copy(table));
    assert!(!cluster.banks[0].jobs.contains(first));
    cluster.expect_the_answer(job);
    cluster.expect_nothing_left(table);
}

#[test]
fn a_job_that_lacks_a_task_is_not_done_even_if_its_client_says_that_it_is_whole() {
    let mut cluster = Cluster::new(2);
    let mut pages = copy(cluster.table());
    pages.pop();
    let mut loader = cluster.load(head(&pages), &pages);
    let Some(Progress::Loading { job, pages, .. }) = loader.progress() else {
        panic!("it has ended")
    };
    assert!(loader.finish().is_err() && loader.request().is_none());
    cluster.order(Order::Finish(job, pages));
    cluster.settle();
    assert!(matches!(cluster.verdict(job), Some(Verdict::Failed { .. })));
}

#[test]
fn pages_that_are_changed_at_random_neither_stop_a_bank_nor_leave_anything_behind() {
    let mut reasons = BTreeSet::new();
    for seed in 0..1000 {
        let mut draws = (seed << 16..).map(mix);
        let mut below = |end: usize| draws.next().unwrap() as usize % end;
        let mut cluster = Cluster::new(2);
        let table = cluster.table();
        let mut pages = copy(table);
        for _ in 0..1 + below(4) {
            let page = &mut pages[1 + below(11)];
            let mut bytes = codec::encode(page).to_vec();
            let at = below(bytes.len());
            bytes[at] = [below(8) as u8, below(256) as u8, bytes[at] ^ 1][below(3)];
            *page = codec::decode(&bytes).unwrap_or(page.clone());
        }
        if let Some(Progress::Loading { job, pages, .. }) =
            cluster.load(head(&pages), &pages).progress()
        {
            cluster.order(Order::Finish(job, pages));
            cluster.settle();
        }
        let verdict = cluster.verdict(cluster.banks[0].jobs.named("job").unwrap());
        reasons.extend(verdict.and_then(Verdict::reason).map(String::from));
        cluster.expect_nothing_left(table);
    }
    assert!(reasons.len() >= 10, "{reasons:#?}");
}

#[test]
fn a_job_whose_resume_has_fallen_silent_fails_and_can_be_resumed_anew() {
    let mut cluster = Cluster::new(3);
    let table = cluster.table();
    let pages = copy(table);
    let progress = cluster.load(head(&pages), &pages[..6]).progress();
    let Some(Progress::Loading { job, .. }) = progress else { panic!("{progress:?}") };
    for unix_ms in [1000, 60_000, 119_000] {
        apply(&mut cluster.banks[0], Command::Clock { unix_ms });
        assert!(matches!(
            cluster.order(Order::Ask(job)),
            Reply::Resumption(Progress::Loading { .. })
        ));
    }
    apply(&mut cluster.banks[0], Command::Clock { unix_ms: 179_000 });
    cluster.settle();
    assert!(
        matches!(cluster.verdict(job), Some(Verdict::Failed { reason }) if reason.contains("cut short"))
    );
    let job = cluster.resume(&pages);
    cluster.expect_the_answer(job);
    cluster.expect_nothing_left(table);
}

#[test]
fn a_copy_in_which_live_work_passes_for_dropped_fails_its_job() {
    // The page and the record. The last is a node.
    for (page, nth) in [(4, 0), (5, 0), (5, 1), (5, 2), (6, 0)] {
        let mut cluster = Cluster::new(2);
        let table = cluster.table();
        let mut pages = copy(table);
        match &mut pages[page] {
            Page::Scopes(scopes) => scopes[nth].ending = Some(Ending::Abandoned),
            Page::Nodes(nodes) => nodes[nth].owner = Owner::Nobody,
            _ => unreachable!(),
        }
        let mut loader = cluster.load(head(&pages), &pages);
        _ = loader.finish();
        cluster.drive(&mut loader);
        let job = cluster.banks[0].jobs.named("job").unwrap();
        cluster.ask(Request::Retry(job));
        cluster.settle();
        assert!(matches!(cluster.verdict(job), Some(Verdict::Failed { .. })), "{page}, {nth}");
    }
}

#[test]
fn a_task_that_had_outgrown_a_worker_waits_for_a_larger_ones_return() {
    let mut cluster = Cluster::new(3);
    let mut pages = copy(cluster.table());
    let Page::Tasks(tasks) = &mut pages[9] else { unreachable!() };
    tasks.iter_mut().for_each(|it| it.history.get_or_insert_default().needs.least.memory_mib = 101);
    cluster.resume(&pages);
    let outgrown =
        cluster.banks.iter().flat_map(|it| it.queues.outgrown().map(move |class| (it, class)));
    let [(bank, class)] = Vec::from_iter(outgrown)[..] else { panic!("they wait at one bank") };
    assert_eq!([false, true].map(|is_overdue| bank.hopeless_jobs(class, is_overdue).len()), [0, 1]);
    assert!(!bank.queues.has_ever_fitted(class), "other jobs would wait too");
}

#[test]
fn only_its_own_load_can_give_a_job_a_program_until_it_is_whole() {
    let mut cluster = Cluster::new(1);
    let table = cluster.table();
    let pages = copy(table);
    let Some(Progress::Loading { job, .. }) = cluster.load(head(&pages), &pages[..1]).progress()
    else {
        panic!("it has not begun")
    };
    let set =
        |is_of_load| Request::SetProgram { job, table, extent: Default::default(), is_of_load };
    for request in [Request::Retry(job), set(false)] {
        assert_eq!(cluster.ask(request), Reply::Refused(Refusal::Resuming));
    }
    assert_eq!(cluster.ask(set(true)), Reply::Refused(Refusal::NotShipped));
}

#[test]
fn no_task_starts_before_its_job_is_whole_though_its_home_is_out_of_reach() {
    let mut cluster = Cluster::new(3);
    let table = cluster.table();
    let pages = copy(table);
    let mut loader = cluster.load(head(&pages), &pages);
    assert!(cluster.banks[1..].iter().any(|bank| bank.queues.len(&bank.parts) > 0));
    for reachable in [false, true] {
        for bank in &mut cluster.banks[1..] {
            apply(bank, Command::Route { bank: BankId::FIRST, reachable, open: reachable });
        }
        cluster.settle();
        assert_eq!(cluster.ran, [""; 0]);
    }
    loader.finish().unwrap();
    cluster.drive(&mut loader);
    cluster.expect_the_answer(cluster.banks[0].jobs.named("job").unwrap());
    cluster.expect_nothing_left(table);
}

#[test]
fn no_task_starts_before_its_job_is_whole_though_work_overtakes_credit() {
    let mut cluster = Cluster::new(3);
    let table = cluster.table();
    let mut pages = copy(table);
    pages.retain(|page| !matches!(page, Page::SeenKeys(_)));
    cluster.lanes = vec![Lane::Work];
    cluster.load(head(&pages), &pages);
    assert_eq!(cluster.ran, [""; 0]);
    cluster.lanes = Lane::ALL.into();
    cluster.expect_nothing_left(table);
}

#[test]
fn a_copy_from_before_a_suspension_does_not_replace_it_but_one_from_after_it_does() {
    for has_failed_load in [false, true] {
        let mut cluster = Cluster::new(1);
        let table = cluster.table();
        let of_age = |age_ms| {
            let mut pages = copy(table);
            let Page::Job(record) = &mut pages[0] else { panic!("the job comes first") };
            record.age_ms = age_ms;
            record.resumed_at_ms = [0, 500].into_iter().filter(|&it| it < age_ms).collect();
            pages
        };
        let old = cluster.resume(&of_age(0));
        cluster.banks[0].jobs.note_copy(old, 500);
        cluster.banks[0].end_early(old, Verdict::Suspended { place: "there".into() });
        cluster.settle();
        if has_failed_load {
            let progress = cluster.load(head(&of_age(500)), &of_age(500)[..2]).progress();
            let Some(Progress::Loading { job, .. }) = progress else { panic!("{progress:?}") };
            cluster.order(Order::Abandon(job));
            cluster.settle();
        }
        let refusal = cluster.order(Order::Begin(head(&of_age(499)).into()));
        assert_eq!(refusal, Reply::Refused(Refusal::OlderCopy));
        let new = cluster.resume(&of_age(501));
        assert!(!cluster.banks[0].jobs.contains(old));
        cluster.expect_the_answer(new);
    }
}

#[test]
fn an_older_backup_does_not_replace_a_suspended_job_however_long_it_has_run_since() {
    let of_age = |table, age_ms, resumed_at_ms| {
        let mut pages = copy(table);
        let Page::Job(record) = &mut pages[0] else { panic!("the job comes first") };
        (record.age_ms, record.resumed_at_ms) = (age_ms, resumed_at_ms);
        pages
    };
    // The last column says whether the suspended job has a list, as it has once it was resumed under this release.
    let cases = [
        (&[300][..], false, true),
        (&[0, 300, 700], false, true),
        (&[0, 500], true, true),
        (&[], false, true),
        (&[700], false, true),
        (&[700], true, false),
    ];
    for (starts_ms, may_replace, has_list) in cases {
        let resumed_at_ms = starts_ms.split_last().map_or(Vec::new(), |(&last_ms, earlier_ms)| {
            let mut elsewhere = Cluster::new(1);
            let table = elsewhere.table();
            let fork = elsewhere.resume(&of_age(table, last_ms, earlier_ms.into()));
            elsewhere.banks[0].jobs.get(fork).unwrap().record(0).resumed_at_ms
        });

        let mut cluster = Cluster::new(1);
        let table = cluster.table();
        let old = cluster.resume(&of_age(table, 0, vec![]));
        if !has_list {
            cluster.banks[0].jobs.set_resumptions(old, &[]);
        }
        cluster.banks[0].jobs.note_copy(old, 500);
        cluster.banks[0].end_early(old, Verdict::Suspended { place: "there".into() });
        cluster.settle();
        let reply = cluster.order(Order::Look(head(&of_age(table, 900, resumed_at_ms)).into()));
        assert_eq!(reply != Reply::Refused(Refusal::OlderCopy), may_replace, "{starts_ms:?}");
    }
}

#[test]
fn a_job_that_is_resumed_with_another_place_for_backups_starts_only_once_that_has_one() {
    for lacks_backup in [true, false] {
        let mut cluster = Cluster::new(3);
        let pages = copy(cluster.table());
        let mut head = Head { lacks_backup, ..head(&pages) };
        head.options.is_protected = true;
        let mut loader = cluster.load(head, &pages);
        loader.finish().unwrap();
        cluster.drive(&mut loader);
        let Some(Progress::Whole(job)) = loader.progress() else { panic!("it is not whole") };
        let protection = cluster.banks[0].jobs.get(job).unwrap().protection().unwrap().clone();
        assert_eq!((cluster.ran.is_empty(), protection.has_backup), (lacks_backup, !lacks_backup));
        cluster.order(Order::BackedUp(job, protection.era));
        cluster.settle();
        assert!(!cluster.ran.is_empty());
    }
}

#[test]
fn a_sticky_task_goes_to_the_bank_of_its_key_only_once_its_job_is_whole() {
    let mut cluster = Cluster::new(3);
    let table = cluster.table();
    let mut pages = copy(table);
    pages.retain(|page| !matches!(page, Page::SeenKeys(_)));
    let tasks =
        pages.iter_mut().filter_map(|it| if let Page::Tasks(all) = it { Some(all) } else { None });
    for (key, task) in (0..).zip(tasks.flatten()) {
        task.history.get_or_insert_default().sticky = Some(allback_protocol::task::StickyKey(key));
    }
    cluster.lanes = vec![Lane::Work];
    let mut loader = cluster.load(head(&pages), &pages);
    assert_eq!(cluster.ran, [""; 0]);
    cluster.lanes = Lane::ALL.into();
    loader.finish().unwrap();
    cluster.drive(&mut loader);
    assert!(cluster.ran.contains(&"outer(a b inner(c kept))".into()), "{:?}", cluster.ran);
    cluster.expect_nothing_left(table);
}

#[test]
fn no_task_starts_between_the_write_off_of_its_home_and_the_end_of_its_partial_job() {
    let (mut cluster, home) = (Cluster::new(2), BankId(1));
    let share = cluster.banks[1].ledger.open();
    let (job, bank) = (share.account(), &mut cluster.banks[0]);
    super::Embargo::Lay(job).handle(bank, home);
    apply(bank, Command::Clock { unix_ms: 1 });
    let task = crate::bank::task::Task::first(share, KIND, Vec::new(), &[], WorkerId::reader(home));
    let item = crate::bank::channel::Item::Task(Place::Anywhere, task);
    cluster.banks[1].channels.with(BankId::FIRST).push(Lane::Work, &item);
    cluster.send(1);
    cluster.ask(Request::Remove(allback_protocol::membership::Order::WriteOffBank(home)));
    assert!(!cluster.run_one(0), "its checkpoints would be lost");

    // The leader does that once it has found the job.
    cluster.banks[0].handle_cancel(job);
    apply(&mut cluster.banks[0], Command::Clock { unix_ms: 2 });
    assert!(!cluster.run_one(0) && !cluster.banks[0].loads.embargoes.contains(job));
}
