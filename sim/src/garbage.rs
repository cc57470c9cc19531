//! Feeds one core whatever frames a script holds. Seeded tests and the fuzzer both write such scripts.
//!
//! A script is a run of encoded `(u8, bytes)`: what to do, and the frame to do it with.

use std::collections::BTreeMap;

use allback_protocol::commit::{Commit, Request};
use allback_protocol::feed::{Changes, Fact, News, Version};
use allback_protocol::fleet::{Inbox, Member};
use allback_protocol::link::{LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::loan::{Datagram, Loan, LoanId, Return};
use allback_protocol::message::{Caller, FromBank, Hello, Profile, ToBank};
use allback_protocol::standing::Blame;
use allback_protocol::status::ReplicaStatus;
use allback_protocol::task::{Delivery, Kind, Place, Spawn};
use allback_protocol::{BankId, ClusterId, TableId, WorkerId, codec};
use allback_server::{Role, Server, ServerConfig, Settings};
use allback_worker::{Call, Effects, Worker, WorkerConfig};
use bytes::Bytes;
use fastrand::Rng;

use crate::{Report, ms, pick};

/// A script of frames that mostly decode, with small numbers that tend to name something real.
pub fn draw_script(seed: u64) -> Vec<u8> {
    let (mut rng, mut script) = (Rng::with_seed(seed), Vec::new());
    for _ in 0..400 {
        let (mut frame, zeros) = (vec![rng.u8(..14) * rng.u8(..2)], pick(&mut rng, &[2, 4, 8, 12]));
        for _ in 0..60 {
            let account = |serial: u64| serial << 16;
            let rare = [u64::MAX, u32::MAX.into(), 200, account(1), account(1), account(2)];
            let (small, rare) = (pick(&mut rng, &[1, 1, 1, 2, 3, 4, 6]), pick(&mut rng, &rare));
            let number = if rng.u8(..5) == 0 { rare } else { small };
            codec::append(&mut frame, &if rng.u8(..zeros) == 0 { number } else { 0 });
        }
        codec::append(&mut script, &(rng.u8(..), frame));
    }
    script
}

/// Plays two workers, a reader and a stranger to a leading server. Says how far its log came.
///
/// # Panics
/// If the server does, or if its credit no longer adds up.
pub fn pester_server(script: &[u8]) -> u64 {
    let mut settings = Settings::default();
    settings.rules.note_units = 2;
    let config = ServerConfig { bank: BankId::FIRST, first_bank: Vec::new(), seed: 0, settings };
    let mut desk =
        Desk { server: Server::new(config), now: Time::ZERO, lines: [None; 4], links: 0 };
    let (address, domain) = Default::default();
    desk.server.handle_replicas(vec![ReplicaStatus {
        address,
        domain,
        voter: true,
        leads: true,
        healthy: true,
        ..ReplicaStatus::default()
    }]);
    desk.server.handle_role(Role::Leader { roll_call: 1, lineage: 0 }, Time::ZERO);
    (0..3).for_each(|_| desk.wait(ms(50)));
    // Accounts 0 and 2 are jobs. Account 1 is a table that is pinned, kept and carried by a task.
    let table = TableId::new(BankId::FIRST, 1);
    let submit = |name: &str, tables: &[TableId]| {
        let (type_name, payload) = Default::default();
        Request::Submit {
            patience_ms: None,
            name: name.into(),
            type_name,
            kind: Kind(0),
            tables: tables.into(),
            likeness: None,
            payload,
            keeps_lemmas: true,
            parks: false,
            call: None,
            earliest: Vec::new(),
            extra_slots: 0,
            sticky: None,
            options: Default::default(),
        }
    };
    let pin = Request::Pin { name: String::new(), table, extent: Default::default() };
    let requests = vec![submit("first", &[]), Request::OpenTable, submit("", &[table]), pin];
    desk.commit(0, &codec::encode(&Commit { requests, ..Commit::default() }));

    for (action, frame) in codec::decode_each::<(u8, &[u8])>(script).flatten() {
        match action % 16 {
            // A stranger may enrol as a bank, and then its word on credit is trusted.
            _ if matches!(codec::decode(frame), Ok(ToBank::Batch { .. })) => {}
            _ if desk.server.halted().is_some() => break,
            caller @ 0..4 => desk.send(caller.into(), Bytes::copy_from_slice(frame)),
            4 => desk.wait(ms(action.into())),
            _ if codec::decode::<Commit>(frame).is_ok() || action == 5 => {
                desk.commit(usize::from(action % 2), frame);
            }
            _ => {}
        }
        desk.count_credit();
    }
    desk.server.bank().position()
}

/// Plays a bank and two other workers to a worker whose slots are busy meanwhile. Says how many tasks
/// started, and how many loans it made and took.
///
/// # Panics
/// If the worker does.
pub fn pester_worker(script: &[u8]) -> Report {
    let (bank, replicas) = (BankId::FIRST, vec![String::new()]);
    let profile = Profile { inbox: Some(inbox()), ..profile(0) };
    let config = WorkerConfig {
        bank,
        replicas,
        cluster: None,
        profile,
        cores: 1,
        unsaved_bytes: allback_worker::UNSAVED_BYTES,
    };
    let (mut worker, mut now, mut link) = (Worker::new(config), Time::ZERO, LinkId::Dialed(0));
    let (mut runs, mut delivered, mut peers) = (Vec::new(), 0, Peers::default());
    let mut report = Report { seeds: 1, ..Report::default() };
    for (action, frame) in codec::decode_each::<(u8, &[u8])>(script).flatten() {
        worker.handle_timeout(now);
        while let Some(command) = worker.poll_link() {
            if let LinkCommand::Dial(dialed, _) = command {
                let (cluster, id) = (ClusterId(0), Some(peer(0)));
                for news in [FromBank::Welcome { cluster, position: 0, worker: id }, Peers::news()]
                {
                    worker.handle_link(&LinkEvent::Frame(dialed, codec::encode(&news)), now);
                }
                link = dialed;
            }
        }
        for (_, datagram) in worker.loans().take_datagrams() {
            report.count_datagram(Some(peer(0)), &datagram);
            peers.hear(datagram).inspect(|answer| worker.loans().handle_datagram(answer, now));
        }
        while worker.poll_event().is_some() {}
        match (action % 20, runs.pop_if(|_| action % 20 < 4)) {
            (0, Some(run)) => worker.fail(run, Blame::Task, String::new(), now),
            (1, Some(run)) => worker.fail(run, Blame::Worker, String::new(), now),
            (_, Some(run)) => {
                let place = if action < 128 { Place::Anywhere } else { Place::Key(action.into()) };
                let children = vec![Call { place, ..worker.call(&run).clone() }; 2];
                worker.finish(run, &mut Effects { children, ..Effects::default() }, now);
            }
            (4, _) => now += ms(action.into()),
            (5 | 6, _) => {
                if let Some(run) = worker.start(now) {
                    report.runs += 1;
                    report.speculative_runs += u64::from(worker.is_speculative(&run));
                    runs.push(run);
                }
            }
            (7, _) => _ = worker.bank_link().request(Request::OpenTable, Default::default(), now),
            (9..13, _) => {
                let returned = peers.returns.pop_if(|_| action % 20 == 12).unwrap_or_default();
                let mut tasks = claimed_in(&returned);
                tasks.extend(codec::decode_each::<Delivery>(frame).take(2).flatten());
                let first = delivered;
                delivered += tasks.len() as u64;
                let frame = codec::encode(&FromBank::Deliveries { first, tasks });
                worker.handle_link(&LinkEvent::Frame(link, frame), now);
            }
            (15, _) => worker.loans().handle_datagram(&Bytes::copy_from_slice(frame), now),
            (13 | 16, _) => {
                worker.loans().handle_datagram(&peers.lend(frame).unwrap_or_default(), now)
            }
            (14, _) => {
                worker.loans().handle_datagram(&peers.give_back(frame).unwrap_or_default(), now)
            }
            // These would end the identity or the link, and with it all that there is to test.
            _ if action != 8
                && matches!(
                    codec::decode(frame),
                    Ok(FromBank::Fenced | FromBank::Move | FromBank::Rejoin) | Err(_)
                ) => {}
            _ => worker.handle_link(&LinkEvent::Frame(link, Bytes::copy_from_slice(frame)), now),
        }
    }
    report
}

/// The other workers. They put real names on garbage, which would otherwise be dropped at first sight.
#[derive(Default)]
struct Peers {
    /// The serial number of their last loan.
    serial: u64,
    /// The loans and returns that they were sent.
    loans: Vec<Bytes>,
    returns: Vec<Bytes>,
}

impl Peers {
    fn news() -> FromBank<'static> {
        let member = |n| Member {
            id: peer(n),
            inbox: Some(inbox()),
            takes_tasks: true,
            is_present: true,
            domain: None,
        };
        let version = Version { origin: 0, change: 1 };
        let facts = (0..3).map(|n| (version, Fact::Bucket(n, Some(member(n))))).collect();
        let changes = vec![(BankId::FIRST, Changes { version, facts, ..Changes::default() })];
        FromBank::News(News { changes, ..News::default() })
    }

    /// Gives the answer, if there is one at once.
    fn hear(&mut self, datagram: Bytes) -> Option<Bytes> {
        match codec::decode(&datagram).expect("a worker's own datagrams decode") {
            Datagram::Ping(_) => return Some(codec::encode(&Datagram::Pong)),
            Datagram::Loan(_) => self.loans.push(datagram),
            Datagram::Return(_) => self.returns.push(datagram),
            _ => {}
        }
        None
    }

    /// A new loan of whatever `frame` holds.
    fn lend(&mut self, frame: &[u8]) -> Option<Bytes> {
        self.serial += 1;
        let id = LoanId { lender: peer(1), serial: self.serial };
        let mut loan: Loan = codec::decode(frame).ok()?;
        loan.task.label.kind = Kind(0);
        let (term_us, lead_us) = (loan.term_us.wrapping_add(100_000), !loan.lead_us);
        Some(codec::encode(&Datagram::Loan(Loan { id, owner: peer(2), term_us, lead_us, ..loan })))
    }

    /// Returns the last loan with whatever `frame` holds.
    fn give_back(&mut self, frame: &[u8]) -> Option<Bytes> {
        let mut back: Return = codec::decode(frame).ok()?;
        let loan = self.loans.pop()?;
        let Ok(Datagram::Loan(Loan { id, task, .. })) = codec::decode(&loan) else { return None };
        back.loan = id;
        let claimed = back.claimed.iter_mut().map(|(_, task)| task);
        let lent = back.lent.iter_mut().map(|(.., task)| task);
        back.sent.iter_mut().chain(claimed).chain(lent).for_each(|it| it.label = task.label);
        Some(codec::encode(&Datagram::Return(back)))
    }
}

/// The deliveries that would confirm the claims in a return.
fn claimed_in(datagram: &[u8]) -> Vec<Delivery<'_>> {
    let Ok(Datagram::Return(back)) = codec::decode(datagram) else { return Vec::new() };
    let (tie, moved, needs) = Default::default();
    let deliveries =
        back.claimed.into_iter().map(|(claim, Spawn { label, mark, tables, payload, .. })| {
            let claim = Some(claim.serial);
            Delivery {
                is_given_up: false,
                flushed_as: None,
                keeps_failing: false,
                puts_wait: false,
                witnesses: Vec::new(),
                label,
                mark,
                tie,
                moved,
                needs,
                hindered: 0,
                claim,
                tables,
                payload,
            }
        });
    deliveries.collect()
}

fn peer(serial: u32) -> WorkerId {
    WorkerId { bank: BankId::FIRST, serial }
}

fn inbox() -> Inbox {
    Inbox { address: String::new(), secret: [0; 16] }
}

/// A server whose proposals are applied at once, and its callers.
struct Desk {
    server: Server,
    now: Time,
    /// Each caller's link, and how many of its commits were acknowledged.
    lines: [Option<(LinkId, u64)>; 4],
    links: u64,
}

impl Desk {
    fn commit(&mut self, worker: usize, commit: &[u8]) {
        let seq = self.lines[worker].map_or(0, |(_, commits)| commits) + 1;
        self.send(worker, codec::encode(&ToBank::Commit { seq, commit, patience_us: 0 }));
    }

    fn send(&mut self, caller: usize, frame: Bytes) {
        let link = self.lines[caller].map_or_else(|| self.call(caller), |(link, _)| link);
        self.server.handle_link(LinkEvent::Frame(link, frame), self.now);
        self.wait(ms(1));
    }

    fn call(&mut self, who: usize) -> LinkId {
        self.links += 1;
        let link = LinkId::Accepted(self.links);
        self.lines[who] = Some((link, 0));
        let caller = match who {
            0 | 1 => Caller::Joining(profile(self.links)),
            2 => Caller::Reader,
            _ => return link,
        };
        let hello = Hello { cluster: None, bank: BankId::FIRST, position: 0, caller };
        self.send(who, codec::encode(&ToBank::Hello(hello)));
        link
    }

    fn wait(&mut self, time: Time) {
        self.now += time;
        self.server.handle_timeout(self.now);
        while let Some(entry) = self.server.poll_proposal(self.now) {
            self.server.apply(&entry, self.now);
        }
        if self.server.poll_confirm() {
            self.server.handle_confirmed(self.now);
        }
        while let Some(command) = self.server.poll_link() {
            use LinkCommand::{Close, Dial, Probe, Send, SendBulk, Verify};
            let (Dial(to, _) | Send(to, _) | SendBulk(to, _) | Probe(to) | Verify(to) | Close(to)) =
                command;
            for line in
                self.lines.iter_mut().filter(|line| line.is_some_and(|(link, _)| link == to))
            {
                if let LinkCommand::Close(_) = command {
                    *line = None;
                } else if let LinkCommand::Send(_, frame) = &command
                    && let Ok(FromBank::Receipt { seq, .. }) = codec::decode(frame)
                {
                    *line = Some((to, seq));
                }
            }
        }
    }

    fn count_credit(&self) {
        let (bank, mut balances) = (self.server.bank(), BTreeMap::<_, i128>::new());
        let out = bank.credit_out(|_, _| 0).into_iter().map(|credit| (credit, 1));
        let held = bank.credit_held(|_, _| 0).into_iter().map(|credit| (credit, -1));
        for ((account, issuer, units), sign) in out.chain(held) {
            *balances.entry((account, issuer)).or_default() += sign * units as i128;
        }
        assert!(balances.values().all(|&balance| balance == 0), "credit: {balances:?}");
    }
}

fn profile(nonce: u64) -> Profile {
    Profile {
        inbox: None,
        nonce,
        host: String::new(),
        pid: 0,
        slots: 2,
        disk: None,
        types: [(Kind(0), "")].into_iter().collect(),
        memory: Default::default(),
    }
}
