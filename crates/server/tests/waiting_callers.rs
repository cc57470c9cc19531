//! Callers who must wait for the log, the other replicas, or the other banks.

use allback_protocol::commit::{Refusal, Request};
use allback_protocol::link::{LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::message::{
    Answer, BankInfo, Caller, FromBank, Hello, Profile, Query, ToBank,
};
use allback_protocol::names::Matter;
use allback_protocol::status::ReplicaStatus;
use allback_protocol::{BankId, ClusterId, JobId, codec};
use allback_server::{Role, Server, ServerConfig, Settings};

#[test]
fn a_worker_that_redials_while_the_log_stands_still_is_not_fenced() {
    let mut bank = Leader::new();
    let (host, pid, disk, inbox, types) = Default::default();
    let profile =
        Profile { nonce: 7, host, pid, slots: 1, disk, inbox, types, memory: Default::default() };
    bank.call(1, None, Caller::Joining(profile));
    let Some(FromBank::Welcome { cluster, worker: Some(worker), .. }) =
        bank.run(2, |it| matches!(it, FromBank::Welcome { .. }))
    else {
        panic!("it was not welcomed")
    };

    bank.is_stalled = true;
    bank.call(2, Some(cluster), Caller::Returning { worker, nonce: 7, commits: 0, deliveries: 0 });
    for _ in 0..20 {
        bank.send(2, &ToBank::Ping);
        bank.run(6, |_| false);
    }
    bank.is_stalled = false;
    assert!(bank.run(10, |it| matches!(it, FromBank::Fenced)).is_none());
}

#[test]
fn the_status_waits_for_a_check_of_the_replicas_that_began_after_the_question() {
    let mut bank = Leader::new();
    bank.call(1, None, Caller::Reader);
    bank.run(2, |_| false);
    let is_answer = |it: &FromBank| matches!(it, FromBank::Answer { .. });
    bank.send(1, &ToBank::Query { id: 0, query: Query::Status });
    assert!(bank.run(2, is_answer).is_none() && bank.server.poll_check());
    bank.send(1, &ToBank::Query { id: 1, query: Query::Status });
    assert!(bank.run(2, is_answer).is_none() && !bank.server.poll_check());
    for wanted in 0..2 {
        bank.server.handle_checked(bank.now);
        let answer = bank.run(2, is_answer);
        assert!(matches!(answer, Some(FromBank::Answer { id, .. }) if id == wanted));
        assert_eq!(bank.server.poll_check(), wanted == 0);
    }
}

#[test]
fn a_read_takes_no_entry_and_waits_for_a_confirmation_that_began_after_it() {
    let mut bank = Leader::new();
    bank.call(1, None, Caller::Reader);
    bank.run(2, |_| false);
    bank.is_stalled = true;
    let is_answer = |it: &FromBank| matches!(it, FromBank::Answer { .. });
    bank.send(1, &ToBank::Query { id: 0, query: Query::Position });
    assert!(bank.run(2, is_answer).is_none() && bank.server.poll_confirm());
    bank.send(1, &ToBank::Query { id: 1, query: Query::Position });
    assert!(!bank.server.poll_confirm());
    for wanted in 0..2 {
        bank.server.handle_confirmed(bank.now);
        let answer = bank.run(2, is_answer);
        assert!(matches!(answer, Some(FromBank::Answer { id, .. }) if id == wanted));
        assert_eq!(bank.server.poll_confirm(), wanted == 0);
    }
    assert!(bank.log.is_empty());
}

#[test]
fn a_caller_whose_pings_wait_behind_other_frames_gets_signs_of_life() {
    let mut bank = Leader::new();
    bank.call(1, None, Caller::Reader);
    bank.run(2, |_| false);
    let signs = (0..14).filter(|&id| {
        bank.send(1, &ToBank::Withdraw(id));
        bank.run(2, |it| matches!(it, FromBank::Pong)).is_some()
    });
    assert_eq!(signs.count(), 2);
}

#[test]
fn a_bank_in_doubt_denies_no_job_and_takes_no_name() {
    let job = JobId::new(BankId::FIRST, 0);
    for has_a_witness in [false, true] {
        let mut bank = Leader::new();
        if has_a_witness {
            let info =
                BankInfo { id: BankId(1), nonce: 1, version: 0, replicas: vec!["m3".into()] };
            let (batches, received) = Default::default();
            bank.call(2, None, Caller::Bank { info, batches, received });
            bank.run(2, |_| false);
        }
        bank.server.handle_role(Role::Follower { leader: None }, bank.now);
        bank.server.handle_role(Role::Leader { roll_call: 2, lineage: 0 }, bank.now);
        bank.call(1, None, Caller::Reader);
        bank.run(2, |_| false);
        for (id, query) in (0..).zip([
            Query::JobNamed("forgotten".into()),
            Query::Job { job, wait: true },
            Query::Outputs { job, from: 0 },
            Query::Jobs { from: None },
            Query::Home(Matter::of("new")),
            Query::Request(Request::Cancel(job).into()),
        ]) {
            bank.send(1, &ToBank::Query { id, query });
            let answer = bank.run(2, |it| matches!(it, FromBank::Answer { .. }));
            let Some(FromBank::Answer { answer, .. }) = answer else { panic!("no answer to {id}") };
            let is_put_off = matches!(answer, Answer::Refused(Refusal::Elsewhere(_)));
            assert_eq!(is_put_off, has_a_witness, "{id}: {answer:?}");
        }
    }
}

struct Leader {
    server: Server,
    now: Time,
    is_stalled: bool,
    log: Vec<bytes::Bytes>,
}

impl Leader {
    fn new() -> Leader {
        let (first_bank, settings) = (Vec::new(), Settings::default());
        let mut server =
            Server::new(ServerConfig { bank: BankId::FIRST, first_bank, seed: 0, settings });
        let replica = |n: usize| ReplicaStatus {
            address: format!("m{n}"),
            domain: format!("d{n}"),
            voter: true,
            leads: n == 0,
            healthy: true,
            ..ReplicaStatus::default()
        };
        server.handle_replicas((0..3).map(replica).collect());
        server.handle_role(Role::Leader { roll_call: 1, lineage: 0 }, Time::ZERO);
        let mut leader = Leader { server, now: Time::ZERO, is_stalled: false, log: Vec::new() };
        leader.run(5, |_| false);
        leader
    }

    fn call(&mut self, link: u64, cluster: Option<ClusterId>, caller: Caller) {
        let hello = Hello { cluster, bank: BankId::FIRST, position: 0, caller };
        self.send(link, &ToBank::Hello(hello));
    }

    fn send(&mut self, link: u64, message: &ToBank) {
        let frame = LinkEvent::Frame(LinkId::Accepted(link), codec::encode(message));
        self.server.handle_link(frame, self.now);
    }

    /// Runs for so many ticks, and gives the last frame that passes the test.
    fn run(&mut self, ticks: usize, test: impl Fn(&FromBank) -> bool) -> Option<FromBank<'static>> {
        let mut found = None;
        for _ in 0..ticks {
            self.now += Time::from_millis(50);
            self.server.handle_timeout(self.now);
            self.log.extend(self.server.poll_proposal(self.now));
            if !self.is_stalled {
                self.log.drain(..).for_each(|entry| self.server.apply(&entry, self.now));
                if self.server.poll_confirm() {
                    self.server.handle_confirmed(self.now);
                }
            }
            while let Some(command) = self.server.poll_link() {
                if let LinkCommand::Send(_, frame) = command {
                    found = codec::decode(Vec::from(frame).leak()).ok().filter(&test).or(found);
                }
            }
        }
        found
    }
}
