//! What a leader tells its callers, when some of them mean harm.

use allback_protocol::commit::{Commit, Refusal, Reply, Request, WorkerDemand};
use allback_protocol::credential::{Credential, Role};
use allback_protocol::fleet::Inbox;
use allback_protocol::link::{LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::membership::{Membership, Order};
use allback_protocol::message::{
    Answer, BankInfo, Caller, FromBank, Hello, Profile, Query, ToBank,
};
use allback_protocol::status::ReplicaStatus;
use allback_protocol::summary::{JobSummary, QueueSummary};
use allback_protocol::tables::{Copies, Digest, FromCatalog, ToCatalog};
use allback_protocol::wait::{self, Need, Wait};
use allback_protocol::{BankId, TableId, WorkerId, codec};

use super::feed::Cursor;
use super::news::{Feeds, Follower};
use super::{Server, ServerConfig, TICK};
use crate::Bank;
use crate::command::Command;

const STOLEN: Credential = Credential { role: Role::Worker, fingerprint: 7 };

/// The first bank's only replica.
struct Story {
    server: Server,
    now: Time,
}

impl Story {
    fn new() -> Story {
        let (first_bank, seed, settings) = Default::default();
        let server = Server::new(ServerConfig { bank: BankId::FIRST, first_bank, seed, settings });
        let mut story = Story { server, now: Time::ZERO };
        story.server.handle_role(super::Role::Leader { roll_call: 0, lineage: 0 }, story.now);
        let only = ReplicaStatus { voter: true, leads: true, healthy: true, ..Default::default() };
        story.server.handle_replicas(vec![only]);
        story.run(4);
        story
    }

    /// Lets some ticks pass, and gives what was sent on each link.
    fn run(&mut self, ticks: usize) -> Vec<(u64, FromBank<'static>)> {
        for _ in 0..ticks {
            self.now += TICK;
            self.server.handle_timeout(self.now);
            if let Some(entry) = self.server.poll_proposal(self.now) {
                self.server.apply(&entry, self.now);
            }
            if self.server.poll_confirm() {
                self.server.handle_confirmed(self.now);
            }
        }
        let sent = std::iter::from_fn(|| self.server.poll_link()).filter_map(|it| match it {
            LinkCommand::Send(LinkId::Accepted(link), frame) => {
                Some((link, codec::decode(frame.to_vec().leak()).unwrap()))
            }
            _ => None,
        });
        sent.collect()
    }

    fn send(&mut self, link: u64, role: Role, message: &ToBank) {
        let event = LinkEvent::Frame(LinkId::Accepted(link), codec::encode(message));
        self.server.handle_link_of(role, event, self.now);
    }

    fn call(&mut self, link: u64, role: Role, caller: Caller) -> Vec<(u64, FromBank<'static>)> {
        let (cluster, bank) = (self.server.bank().cluster, BankId::FIRST);
        self.send(link, role, &ToBank::Hello(Hello { cluster, bank, position: 0, caller }));
        let sent = self.run(2);
        assert!(sent.iter().any(|(_, it)| matches!(it, FromBank::Welcome { .. })), "{sent:?}");
        sent
    }

    fn commit(
        &mut self,
        link: u64,
        role: Role,
        seq: u64,
        commit: Commit,
    ) -> Vec<(u64, FromBank<'static>)> {
        self.send(link, role, &ToBank::Commit { seq, commit: &codec::encode(&commit) });
        self.run(1)
    }
}

fn client(nonce: u64) -> Profile {
    let (host, pid, slots, disk, inbox, types) = Default::default();
    Profile { nonce, host, pid, slots, disk, inbox, types, memory: Default::default() }
}

fn worker(nonce: u64) -> Profile {
    let inbox = Inbox { address: "127.0.0.1:1".into(), secret: Default::default() };
    let types = [(allback_protocol::kind::Kind(8), "task")].into_iter().collect();
    Profile { slots: 1, inbox: Some(inbox), types, ..client(nonce) }
}

fn asking(requests: Vec<Request>) -> Commit<'static> {
    Commit { requests, ..Commit::default() }
}

/// A leader whose only worker has four slots, and the first task of a job.
pub(super) fn leader_with_a_task() -> Server {
    let mut story = Story::new();
    story.call(1, Role::Worker, Caller::Joining(Profile { slots: 4, ..worker(1) }));
    let submit = Request::Submit {
        name: "job".into(),
        type_name: "task".into(),
        kind: allback_protocol::kind::Kind(8),
        tables: Default::default(),
        likeness: None,
        payload: Default::default(),
        keeps_lemmas: false,
        parks: false,
        call: None,
        earliest: Vec::new(),
        extra_slots: 0,
        patience_ms: None,
        sticky: None,
        options: Default::default(),
    };
    let demand = WorkerDemand { width: 4, want: 4 };
    story.commit(1, Role::Worker, 1, Commit { demand, ..Commit::default() });
    story.call(2, Role::Operator, Caller::Joining(client(2)));
    let mut sent = story.commit(2, Role::Operator, 1, asking(vec![submit]));
    sent.extend(story.run(2));
    assert!(sent.iter().any(|(_, it)| matches!(it, FromBank::Deliveries { .. })), "{sent:?}");
    story.server
}

#[test]
fn a_worker_may_say_what_it_has_found_of_a_jobs_tables_but_may_not_send_that_back() {
    use allback_protocol::commit::Refusal;
    use allback_protocol::resumption::Order;

    let (mut story, job) = (Story::new(), allback_protocol::JobId::new(BankId::FIRST, 1));
    story.call(1, Role::Worker, Caller::Joining(worker(1)));
    let orders = [Order::Confirm(job), Order::Refute(job, job), Order::Lost(job)];
    let sent = story.commit(1, Role::Worker, 1, asking(orders.map(Request::Resume).into()));
    let replies = sent.iter().find_map(|(_, it)| match it {
        FromBank::Receipt { replies, .. } => Some(replies),
        _ => None,
    });
    let is_barred = |it: &Reply| matches!(it, Reply::Refused(Refusal::NotAllowed(_)));
    assert!(replies.unwrap().iter().map(is_barred).eq([false, false, true]));
}

#[test]
fn a_leader_that_wakes_up_takes_no_word_of_copies_that_has_waited_for_it() {
    let mut story = Story::new();
    story.call(1, Role::Worker, Caller::Joining(worker(1)));
    let sent = story.commit(1, Role::Worker, 1, asking(vec![Request::OpenTable]));
    let table = sent.iter().find_map(|(_, it)| match it {
        FromBank::Receipt { replies, .. } => match replies[..] {
            [Reply::Table(table, _)] => Some(table),
            _ => None,
        },
        _ => None,
    });
    let digest = Digest { len: 0, checksum: [0; 32], likeness: Default::default() };
    let copies = Copies { table: table.unwrap(), digest, disks: Vec::new() };
    let is_taken = |story: &mut Story| {
        let message = ToCatalog::Saved(copies.clone());
        story.send(1, Role::Worker, &ToBank::ForCatalog { home: BankId::FIRST, message });
        story.run(1).iter().any(|(_, it)| matches!(it, FromBank::Catalog(FromCatalog::Answer(..))))
    };
    // A new leader first waits to hear of all disks.
    assert!((0..400).any(|_| is_taken(&mut story)));
    assert!(is_taken(&mut story));
    story.now += 40 * TICK;
    assert!(!is_taken(&mut story));
    story.run(10);
    assert!(is_taken(&mut story));
}

#[test]
fn a_worker_that_first_hears_from_its_bank_after_a_revocation_takes_a_new_secret() {
    let mut story = Story::new();
    // All that it is sent on this link is lost.
    story.call(1, Role::Worker, Caller::Joining(worker(1)));
    story.call(2, Role::Operator, Caller::Joining(client(2)));
    story.commit(2, Role::Operator, 1, asking(vec![Request::Remove(Order::Revoke(STOLEN))]));

    let must_move = |sent: Vec<_>| sent.iter().any(|(_, it)| matches!(it, FromBank::Rejoin));
    assert!(must_move(story.call(3, Role::Worker, Caller::Joining(worker(1)))));
    assert!(!must_move(story.call(4, Role::Worker, Caller::Joining(worker(4)))));
}

#[test]
fn a_worker_counts_as_silent_until_it_has_answered_its_notice() {
    let mut story = Story::new();
    story.call(1, Role::Worker, Caller::Joining(worker(1)));
    story.call(2, Role::Operator, Caller::Reader);
    let named = vec![WorkerId { bank: BankId::FIRST, serial: 0 }];
    let ask = |story: &mut Story, id| {
        story.send(2, Role::Operator, &ToBank::Query { id, query: Query::Drain(named.clone()) });
        story.run(2).into_iter().find_map(|(_, it)| match it {
            FromBank::Answer { answer: Answer::Draining(_, silent), .. } => Some(silent),
            _ => None,
        })
    };
    assert_eq!(ask(&mut story, 1).unwrap(), named);
    story.send(1, Role::Worker, &ToBank::Noticed);
    assert_eq!(ask(&mut story, 2).unwrap(), []);
}

#[test]
fn only_those_who_may_suspend_a_job_may_read_its_cut() {
    let (mut story, bank) = (Story::new(), BankId::FIRST);
    let job = allback_protocol::JobId::new(bank, 0);
    let cut = allback_protocol::suspension::CutId { job, home: bank, serial: 0 };
    for (link, role) in (1..).zip([Role::Watcher, Role::Worker, Role::Client]) {
        story.call(link, role, Caller::Reader);
        story.send(
            link,
            role,
            &ToBank::Query { id: 1, query: Query::CutPage { cut, bank, page: 0 } },
        );
        let is_refusal = |(_, it): &(_, FromBank)| {
            matches!(it, FromBank::Answer { answer: Answer::Refused(Refusal::NotAllowed(_)), .. })
        };
        assert_eq!(story.run(2).iter().any(is_refusal), role != Role::Client);
    }
}

#[test]
fn a_caller_that_comes_just_after_a_halt_is_told_of_it() {
    let mut story = Story::new();
    story.server.apply(&codec::encode(&Command::Halt("it forgot".into())), story.now);
    let hello = Hello { cluster: None, bank: BankId::FIRST, position: 0, caller: Caller::Reader };
    story.send(1, Role::Watcher, &ToBank::Hello(hello));
    let sent = story.run(1);
    assert!(
        matches!(sent.last(), Some((1, FromBank::Leaderless(Need::SoundDisks(_))))),
        "{sent:?}"
    );
}

#[test]
fn a_bank_passes_on_no_secret_of_another_banks_worker_before_a_revocation_or_after() {
    let apply = |bank: &mut Bank, command| _ = bank.apply(&codec::encode(&command));
    let mut banks = [1, 2].map(|id| Bank::new(BankId(id)));
    let infos =
        [1, 2].map(|id| BankInfo { id: BankId(id), nonce: 1, version: 0, replicas: Vec::new() });
    let revocation = || {
        let (banks, revoked) = (infos.to_vec(), [STOLEN].into());
        Command::Membership(Membership { version: 1, banks, revoked, ..Default::default() })
    };
    for bank in &mut banks {
        apply(bank, Command::Found { nonce: 1, rules: Default::default() });
        infos.iter().for_each(|info| apply(bank, Command::Learn(info.clone())));
    }
    let [ahead, behind] = &mut banks;
    apply(ahead, revocation());
    apply(ahead, Command::Join(worker(1)));
    let (mut original, mut copies) = (Feeds::new(ahead), Feeds::new(behind));
    original.publish(ahead, &Default::default(), &Default::default(), Time::ZERO);
    copies.handle_changes(ahead.id, original.for_peer(&mut Cursor::default()).unwrap());

    let is_told = |bank: &Bank| {
        let news =
            copies.for_worker((&mut Follower::default(), &worker(2)), bank, true, Time::ZERO);
        news.unwrap().changes.iter().any(|(from, it)| *from == ahead.id && !it.facts.is_empty())
    };
    assert!(!is_told(behind));
    apply(behind, revocation());
    assert!(!is_told(behind));
}

#[test]
fn a_client_that_speaks_of_tasks_is_fenced() {
    let stock = JobSummary { job: TableId::new(BankId::FIRST, 0), tasks: 1, floor: 0 };
    let summary = Some(QueueSummary { depth: 1, stocks: vec![stock; 1000].into() });
    let given_up = vec![allback_protocol::TaskId::local(0); 1000];
    for commit in [Commit { summary, ..asking(vec![]) }, Commit { given_up, ..asking(vec![]) }] {
        let mut story = Story::new();
        story.call(1, Role::Client, Caller::Joining(client(1)));
        story.commit(1, Role::Client, 1, commit);
        let id = WorkerId { bank: BankId::FIRST, serial: 0 };
        assert!(!story.server.bank().identities.live.contains_key(&id));
    }
}

#[test]
fn readers_take_turns_at_explanations() {
    // With that many tables an explanation is made elsewhere.
    for commits in [30, 101] {
        let mut story = Story::new();
        story.call(1, Role::Client, Caller::Joining(client(1)));
        for seq in 1..=commits {
            story.commit(1, Role::Client, seq, asking(vec![Request::OpenTable; 1000]));
        }
        let query = || Query::Explain(TableId::new(BankId::FIRST, 0));
        for link in [2, 3] {
            story.call(link, Role::Watcher, Caller::Reader);
        }
        for (link, id) in (0..1000).map(|id| (2, id)).chain([(3, 0)]) {
            story.send(link, Role::Watcher, &ToBank::Query { id, query: query() });
        }
        let mut sent = story.run(4);
        for _ in 0..2 {
            let inquiry = story.server.poll_inquiry();
            inquiry.into_iter().for_each(|it| story.server.answer(it, None));
        }
        sent.extend(story.run(0));
        assert!(sent.iter().any(|it| matches!(it, (3, FromBank::Answer { .. }))), "{commits}");
    }
}

#[test]
fn the_first_bank_says_with_whom_it_trades() {
    let (mut story, id) = (Story::new(), BankId(1));
    let info = BankInfo { id, nonce: 1, version: 0, replicas: vec!["there".into()] };
    story.server.apply(&codec::encode(&Command::Learn(info)), story.now);
    story.call(1, Role::Operator, Caller::Reader);
    let partners = |story: &mut Story| {
        story.send(1, Role::Operator, &ToBank::Query { id: 0, query: Query::Partners });
        story.run(1).into_iter().find_map(|(_, message)| match message {
            FromBank::Answer { answer: Answer::Banks(banks), .. } => Some(banks.len()),
            _ => None,
        })
    };
    assert_eq!(partners(&mut story), Some(0));

    let link = story.server.leader.as_ref().unwrap().peers[&id].dialer.links().next().unwrap();
    let cluster = story.server.bank().cluster.unwrap();
    for word in [FromBank::Welcome { cluster, position: 0, worker: None }, FromBank::Trading] {
        let event = LinkEvent::Frame(link, codec::encode(&word));
        story.server.handle_link_of(Role::Replica, event, story.now);
    }
    assert_eq!(partners(&mut story), Some(1));
    story.run(20);
    assert_eq!(partners(&mut story), Some(0));
}

#[test]
fn a_link_is_named_if_both_of_its_banks_have_long_missed_the_other() {
    let (mut story, id) = (Story::new(), BankId(1));
    let info = BankInfo { id, nonce: 1, version: 0, replicas: vec!["there".into()] };
    story.server.apply(&codec::encode(&Command::Learn(info)), story.now);
    let link = Wait::of_bank(BankId::FIRST, Need::Link(id));
    let shown = |story: &mut Story, reader, of_the_other: &[Wait]| {
        story.call(reader, Role::Operator, Caller::Reader);
        story.send(reader, Role::Operator, &ToBank::Query { id: 0, query: Query::Status });
        let mut waits = of_the_other.to_vec();
        for (_, message) in story.run(1) {
            if let FromBank::Answer { answer: Answer::Status(_, own, _), .. } = message {
                waits.extend(own);
            }
        }
        wait::tidy(&mut waits);
        waits
    };
    let back = [Wait::of_bank(id, Need::Link(BankId::FIRST))];
    assert_eq!(shown(&mut story, 1, &back), []);
    story.run((3000 / TICK.as_millis()) as usize);
    assert_eq!(shown(&mut story, 2, &back), [link]);
    assert_eq!(shown(&mut story, 3, &[]), [], "the other is merely down");
}

#[test]
fn a_client_that_drops_more_tables_than_any_could_is_fenced() {
    let mut story = Story::new();
    story.call(1, Role::Client, Caller::Joining(client(1)));
    let dropped = vec![TableId::new(BankId::FIRST, 0); 1 << 20];
    story.commit(1, Role::Client, 1, Commit { dropped, ..asking(vec![]) });
    assert!(story.server.bank().identities.live.is_empty());
}

#[test]
fn a_clients_large_frame_is_decoded_only_if_it_is_a_commit() {
    let mut story = Story::new();
    story.call(1, Role::Client, Caller::Joining(client(1)));
    let padded = [&codec::encode(&ToBank::Ping), &vec![0; 8 << 20][..]].concat();
    let event = LinkEvent::Frame(LinkId::Accepted(1), padded.into());
    story.server.handle_link_of(Role::Client, event, story.now);
    assert!(!story.server.state.links.is_open(LinkId::Accepted(1)));
}

#[test]
fn clients_large_commits_wait_for_the_log_at_their_senders() {
    let mut story = Story::new();
    for link in 1..=21 {
        story.call(link, Role::Client, Caller::Joining(client(link)));
        (1..link).for_each(|link| story.send(link, Role::Client, &ToBank::Ping));
    }
    let empty = codec::encode(&asking(vec![]));
    let commit = [&empty, &vec![0; 8 << 20][..]].concat();
    for link in 1..=20 {
        story.send(link, Role::Client, &ToBank::Commit { seq: 1, commit: &commit });
    }
    story.send(21, Role::Client, &ToBank::Commit { seq: 1, commit: &empty });
    let commits = |story: &Story| {
        Vec::from_iter(story.server.bank().identities.live.values().map(|it| it.commits))
    };
    story.run(22);
    let first = commits(&story);
    assert!((1..10).contains(&first[..20].iter().sum::<u64>()) && first[20] == 1, "{first:?}");

    story.call(22, Role::Client, Caller::Joining(client(20)));
    story.send(22, Role::Client, &ToBank::Commit { seq: 1, commit: &commit });
    story.run(1);
    assert_eq!(commits(&story)[19], 1);
}

#[test]
fn all_watchers_share_one_allowance_of_answers_and_take_turns() {
    let mut story = Story::new();
    story.call(0, Role::Client, Caller::Reader);
    let (cluster, bank) = (story.server.bank().cluster, BankId::FIRST);
    for link in 1..=20 {
        let hello = Hello { cluster, bank, position: 0, caller: Caller::Reader };
        story.send(link, Role::Watcher, &ToBank::Hello(hello));
    }
    story.run(2);
    for (link, id) in (1..=20).flat_map(|link| (0..2000).map(move |id| (link, id))) {
        story.send(link, Role::Watcher, &ToBank::Query { id, query: Query::Position });
    }
    story.send(0, Role::Client, &ToBank::Query { id: 0, query: Query::Position });
    let mut answered = Vec::new();
    for _ in 0..10 {
        let answers = story.run(1).into_iter().filter(|it| matches!(it.1, FromBank::Answer { .. }));
        let links = Vec::from_iter(answers.map(|it| it.0));
        assert!(links.len() < 35_000, "{} answers at once", links.len());
        answered.extend(links);
    }
    assert_eq!(answered.len(), 40_001);
}

#[test]
fn a_home_that_does_not_exist_vouches_for_no_bytes() {
    use allback_protocol::tables::{Answer, FromCatalog, ToCatalog};

    let (mut story, home) = (Story::new(), BankId(77));
    story.call(1, Role::Worker, Caller::Joining(worker(1)));
    let table = TableId::new(home, 0);
    story.send(1, Role::Worker, &ToBank::ForCatalog { home, message: ToCatalog::Checksum(table) });
    let denial = FromCatalog::Answer(table, Answer::Checksum(None));
    assert!(story.run(1).iter().any(|it| matches!(&it.1, FromBank::Catalog(it) if *it == denial)));
}
