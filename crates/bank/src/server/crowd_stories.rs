//! What the first bank does when a whole fleet calls at once.

use std::time::Duration;

use allback_protocol::link::{LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::message::{
    Answer, BankInfo, Caller, FromBank, Hello, Profile, Query, ToBank,
};
use allback_protocol::status::ReplicaStatus;
use allback_protocol::tables::DiskId;
use allback_protocol::{BankId, codec};

use super::{Role, Server, ServerConfig, TICK};
use crate::command::Command;

struct Story {
    server: Server,
    now: Time,
    /// The links on which callers ping.
    callers: Vec<u64>,
    welcomed: usize,
    referred: usize,
}

impl Story {
    /// The other banks are down. After a `roll_call` it is in doubt too.
    fn among(banks: u16, roll_call: u64) -> Story {
        let (first_bank, seed, settings, now, callers) = Default::default();
        let server = Server::new(ServerConfig { bank: BankId::FIRST, first_bank, seed, settings });
        let mut story = Story { server, now, callers, welcomed: 0, referred: 0 };
        story.server.handle_replicas(vec![ReplicaStatus::default()]);
        story.elect(0);
        story.run(TICK, 4);
        for id in (1..banks).map(BankId) {
            let info = BankInfo { id, nonce: 1, version: 0, replicas: vec!["m".into()] };
            story.server.state.bank.apply(&codec::encode(&Command::Learn(info)));
        }
        story.elect(roll_call);
        story.run(TICK, 2);
        story
    }

    fn elect(&mut self, roll_call: u64) {
        self.server.handle_role(Role::Follower { leader: None }, self.now);
        self.server.handle_role(Role::Leader { roll_call, lineage: 0 }, self.now);
    }

    fn run(&mut self, each: Duration, ticks: usize) {
        for _ in 0..ticks {
            self.now += each;
            self.callers.clone().into_iter().for_each(|link| self.send(link, &ToBank::Ping));
            self.server.handle_timeout(self.now);
            self.server.poll_proposal(self.now).inspect(|entry| self.server.apply(entry, self.now));
            if self.server.poll_confirm() {
                self.server.handle_confirmed(self.now);
            }
            while let Some(command) = self.server.poll_link() {
                let LinkCommand::Send(LinkId::Accepted(_), frame) = command else { continue };
                match codec::decode(&frame).unwrap() {
                    FromBank::Welcome { .. } => self.welcomed += 1,
                    FromBank::Answer { answer: Answer::Banks(_), .. } => self.referred += 1,
                    _ => {}
                }
            }
        }
    }

    fn send(&mut self, link: u64, message: &ToBank) {
        let event = LinkEvent::Frame(LinkId::Accepted(link), codec::encode(message));
        self.server.handle_link(event, self.now);
    }

    fn call(&mut self, link: u64, caller: Caller) {
        let (cluster, bank) = (self.server.bank().cluster, BankId::FIRST);
        self.send(link, &ToBank::Hello(Hello { cluster, bank, position: 0, caller }));
        self.callers.push(link);
    }

    fn join(&mut self, nonce: u64, slots: u32) {
        let (host, pid, disk, inbox, types, memory) = Default::default();
        let profile = Profile { nonce, host, pid, slots, disk, inbox, types, memory };
        self.call(nonce, Caller::Joining(profile));
    }

    fn ask_the_way(&mut self, workers: u64) {
        (0..workers).for_each(|link| self.call(link, Caller::Reader));
        self.run(TICK, 2);
        for link in 0..workers {
            let query = Query::Referral { wish: None, disk: Some(DiskId(link)) };
            self.send(link, &ToBank::Query { id: 1, query });
        }
    }
}

#[test]
fn the_bank_that_is_up_first_takes_about_its_share_of_the_workers() {
    for (roll_call, share) in [(1, 150), (0, 300)] {
        let mut story = Story::among(8, roll_call);
        story.ask_the_way(1200);
        story.run(TICK, 100);
        assert!((share..share + 25).contains(&story.referred), "{}", story.referred);

        let before = story.referred;
        story.run(TICK, 20);
        assert!(story.referred > before, "a job may need one of the others");
    }
}

#[test]
fn no_worker_waits_for_room_at_a_small_bank_or_one_that_stands_in_for_another() {
    for (banks, roll_call, workers) in [(8, 1, 60), (2, 0, 250)] {
        let mut story = Story::among(banks, roll_call);
        story.ask_the_way(workers);
        story.run(TICK, 2);
        assert_eq!(story.referred, workers as usize);
    }
}

#[test]
fn workers_join_only_as_fast_as_the_leader_keeps_up() {
    let mut story = Story::among(1, 0);
    (0..1000).for_each(|nonce| story.join(nonce, 1));
    story.run(4 * TICK, 20);
    let workers = story.welcomed;
    assert!((257..300).contains(&workers), "{workers}");

    story.join(1000, 0);
    story.run(4 * TICK, 1);
    assert_eq!(story.welcomed, workers + 2, "a client does not wait");
    story.run(TICK, 30);
    assert_eq!(story.welcomed, 1001);
}

#[test]
fn a_worker_that_may_be_waiting_for_its_handshake_is_not_fenced_for_that() {
    for (is_crowded, seconds) in [(false, 2), (true, 12)] {
        let mut story = Story::among(1, 0);
        story.join(1, 1);
        story.run(TICK, 2);
        story.callers.clear();
        story.elect(0);
        story.server.handle_crowd(is_crowded);
        story.run(TICK, 20 * seconds);
        assert_eq!(story.server.bank().identities(), 1);
        story.run(TICK, 20);
        assert_eq!(story.server.bank().identities(), 0, "it may also be dead");
    }
}

#[test]
fn a_worker_that_is_short_of_cores_has_longer_unless_it_hangs_up() {
    for (hangs_up, seconds) in [(true, 2), (false, 9)] {
        let mut story = Story::among(1, 0);
        story.join(1, 1);
        story.run(TICK, 2);
        story.callers.clear();
        story.send(1, &ToBank::Starved);
        if hangs_up {
            story.server.handle_link(LinkEvent::Closed(LinkId::Accepted(1)), story.now);
        }
        story.run(TICK, 20 * seconds);
        assert_eq!(story.server.bank().identities(), 1);
        story.run(TICK, 30);
        assert_eq!(story.server.bank().identities(), 0);
    }
}
