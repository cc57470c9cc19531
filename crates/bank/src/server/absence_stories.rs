//! When bank 1 acts as a home, though it cannot ask the first bank whether it was written off.

use std::time::Duration;

use allback_protocol::credential::{self, Credential};
use allback_protocol::link::{LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::membership::{HOME_LEASE, Membership};
use allback_protocol::message::{Answer, BankInfo, Caller, FromBank, Hello, Query, ToBank};
use allback_protocol::names::Matter;
use allback_protocol::{BankId, ClusterId, codec};

use super::{Role, Server, ServerConfig, TICK};
use crate::command::Command;

const OWN: BankId = BankId(1);
const CLUSTER: ClusterId = ClusterId(1);
const STOLEN: Credential = Credential { role: credential::Role::Worker, fingerprint: 7 };
const WELCOME: FromBank = FromBank::Welcome { cluster: CLUSTER, position: 0, worker: None };

struct Story {
    server: Server,
    now: Time,
}

fn info(id: u16) -> BankInfo {
    BankInfo { id: BankId(id), nonce: 1, version: 0, replicas: vec!["m".into()] }
}

impl Story {
    /// It has just started, and leads.
    fn among(banks: u16) -> Story {
        let mut bank = crate::Bank::new(OWN);
        let found = Command::Found { nonce: 1, rules: Default::default() };
        let commands =
            [found, Command::Lineage { lineage: 0, random: 0 }, Command::Enroll(CLUSTER)]
                .into_iter();
        for command in commands.chain((0..banks).map(|id| Command::Learn(info(id)))) {
            bank.apply(&codec::encode(&command));
        }
        Story::start(&codec::encode(&bank), Time::ZERO)
    }

    fn start(snapshot: &[u8], now: Time) -> Story {
        let (first_bank, seed, settings) = Default::default();
        let mut server = Server::new(ServerConfig { bank: OWN, first_bank, seed, settings });
        server.state.config.settings.unix_time_at_start = now;
        server.restore(snapshot, Vec::new()).unwrap();
        let mut story = Story { server, now: Time::ZERO };
        story.elect();
        story
    }

    fn restarted_after(&self, seconds: u64) -> Story {
        Story::start(&self.server.snapshot(), self.now + Duration::from_secs(seconds))
    }

    fn elect(&mut self) {
        self.server.handle_role(Role::Follower { leader: None }, self.now);
        self.server.handle_role(Role::Leader { roll_call: 0, lineage: 0 }, self.now);
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.server.handle_timeout(self.now);
        self.server.poll_proposal(self.now).inspect(|entry| self.server.apply(entry, self.now));
    }

    fn is_home_after(&mut self, seconds: u64) -> bool {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.tick();
        }
        let answer = self.server.answer_at_once(&Query::Home(Matter::Jobs(OWN)), self.now);
        matches!(answer, Some(Answer::Position(_)))
    }

    fn link_to(&mut self, bank: u16) -> LinkId {
        loop {
            let peers = &self.server.leader.as_ref().unwrap().peers;
            if let Some(link) = peers[&BankId(bank)].dialer.links().next() {
                return link;
            }
            self.now += TICK;
            self.server.handle_timeout(self.now);
        }
    }

    fn hear(&mut self, link: LinkId, word: &impl serde::Serialize) {
        self.server.handle_link(LinkEvent::Frame(link, codec::encode(word)), self.now);
    }

    fn is_assured_by(&mut self, bank: u16) {
        let link = self.link_to(bank);
        self.hear(link, &WELCOME);
        self.hear(link, &FromBank::StillMember(HOME_LEASE));
    }

    fn has_assured_another(&mut self) -> bool {
        let assures = |frame: &[u8]| matches!(codec::decode(frame), Ok(FromBank::StillMember(_)));
        std::iter::from_fn(|| self.server.poll_link())
            .any(|it| matches!(it, LinkCommand::Send(_, frame) if assures(&frame)))
    }
}

#[test]
fn a_bank_that_was_down_is_no_home_until_another_has_assured_it() {
    let mut story = Story::among(2);
    assert!(!story.is_home_after(20));
    story.elect();
    assert!(!story.is_home_after(20), "its next leader knows no better");

    story.is_assured_by(0);
    assert!(story.is_home_after(20));
    story.elect();
    assert!(story.is_home_after(20), "an election is no outage");
    assert!(story.restarted_after(2).is_home_after(20), "nor is a quick restart");
    assert!(!story.restarted_after(19).is_home_after(20));
}

#[test]
fn idle_time_beside_another_bank_does_not_count_as_an_outage_at_a_restart() {
    let mut story = Story::among(3);
    story.is_assured_by(2);
    let link = story.link_to(2);
    while story.now < Duration::from_secs(20) {
        story.hear(link, &FromBank::Trading);
        story.tick();
    }
    let mut story = story.restarted_after(1);
    let link = story.link_to(2);
    story.hear(link, &WELCOME);
    assert!(story.is_home_after(1));
}

#[test]
fn banks_that_were_both_down_do_not_assure_each_other() {
    let mut story = Story::among(3);
    let (link, (batches, received)) = (story.link_to(2), Default::default());
    for word in [WELCOME, FromBank::Trading, FromBank::Received { received, position: 0 }] {
        story.hear(link, &word);
    }
    let caller = Caller::Bank { info: info(2), batches, received };
    let hello = Hello { cluster: Some(CLUSTER), bank: OWN, position: 0, caller };
    story.hear(LinkId::Accepted(1), &ToBank::Hello(hello));
    assert!(!story.is_home_after(1) && !story.has_assured_another());

    story.is_assured_by(0);
    assert!(story.is_home_after(1) && story.has_assured_another());
}

#[test]
fn a_leader_that_was_paused_believes_nothing_that_was_said_before() {
    let mut story = Story::among(2);
    story.is_assured_by(0);
    let old = story.link_to(0);
    story.now += Duration::from_secs(11);
    story.hear(old, &FromBank::StillMember(HOME_LEASE));
    assert!(!story.is_home_after(0) && !story.is_home_after(20));

    story.is_assured_by(0);
    story.now += Duration::from_secs(5);
    assert!(story.is_home_after(20), "nobody is written off in so short a pause");
}

#[test]
fn a_follower_that_was_paused_does_not_take_its_old_leader_for_a_live_one() {
    let mut story = Story::among(2);
    story.is_assured_by(0);
    assert!(story.is_home_after(20));
    story.server.handle_role(Role::Follower { leader: Some("other".into()) }, story.now);
    story.now += Duration::from_secs(11);
    story.is_home_after(3);
    story.elect();
    assert!(!story.is_home_after(20));
}

#[test]
fn a_bank_that_is_cut_off_from_the_first_and_another_is_no_home_until_it_hears_either() {
    let mut story = Story::among(3);
    story.is_assured_by(0);
    assert!(story.is_home_after(1) && !story.is_home_after(9));
    let link = story.link_to(2);
    story.hear(link, &WELCOME);
    assert!(story.is_home_after(0));
}

#[test]
fn a_bank_whose_leaders_never_last_misses_the_others_too() {
    let mut story = Story::among(3);
    story.is_assured_by(0);
    for _ in 0..12 {
        story.is_home_after(1);
        story.elect();
    }
    assert!(!story.is_home_after(0));
}

#[test]
fn a_bank_that_misses_only_the_first_is_a_home_until_its_lease_ends() {
    let mut story = Story::among(2);
    story.is_assured_by(0);
    assert!(story.is_home_after(HOME_LEASE.as_secs() - 1) && !story.is_home_after(2));
    let link = story.link_to(0);
    story.hear(link, &WELCOME);
    assert!(story.is_home_after(1));
}

#[test]
fn neither_an_election_nor_a_quick_restart_prolongs_the_lease() {
    let mut story = Story::among(2);
    story.is_assured_by(0);
    assert!(story.is_home_after(200));
    story.elect();
    assert!(story.is_home_after(200));
    let mut story = story.restarted_after(9);
    assert!(story.is_home_after(100) && !story.is_home_after(91));
}

#[test]
fn a_bank_that_was_down_gets_only_what_is_left_of_anothers_lease() {
    let mut story = Story::among(3);
    let link = story.link_to(2);
    story.hear(link, &WELCOME);
    story.hear(link, &FromBank::StillMember(Duration::from_secs(30)));
    let is_home_beside_it = |_| {
        story.hear(link, &FromBank::Trading);
        story.tick();
        story.is_home_after(0)
    };
    let ticks = (0..10_000).map(is_home_beside_it).take_while(|&is_home| is_home).count();
    assert_eq!((TICK * (ticks as u32 + 1)).as_secs(), 30);
}

impl Story {
    /// Has a reader ask, and the banks in `echoing` answer this one. Gives the reader's answer after so many ticks.
    fn ask(&mut self, query: Query, echoing: &[u16], ticks: u32) -> Option<Answer> {
        let reader = LinkId::Accepted(self.now.as_millis() as u64);
        let hello =
            Hello { cluster: Some(CLUSTER), bank: OWN, position: 0, caller: Caller::Reader };
        self.hear(reader, &ToBank::Hello(hello));
        self.tick();
        self.hear(reader, &ToBank::Query { id: 1, query });
        let links = Vec::from_iter(echoing.iter().map(|&bank| self.link_to(bank)));
        for _ in 0..ticks {
            self.hear(reader, &ToBank::Ping);
            self.tick();
            if self.server.poll_confirm() {
                self.server.handle_confirmed(self.now);
            }
            while let Some(command) = self.server.poll_link() {
                let LinkCommand::Send(link, frame) = command else { continue };
                if link == reader {
                    if let Ok(FromBank::Answer { answer, .. }) = codec::decode(&frame) {
                        return Some(answer);
                    }
                } else if links.contains(&link) {
                    self.answer_as_peer(link, codec::decode(&frame).unwrap());
                }
            }
        }
        None
    }

    fn answer_as_peer(&mut self, link: LinkId, question: ToBank) {
        let membership = Membership { version: 1, revoked: [STOLEN].into(), ..Default::default() };
        let word = match question {
            ToBank::Echo(round) => FromBank::Echo(round),
            ToBank::Query { id, .. } => {
                FromBank::Answer { id, answer: Answer::Membership(membership) }
            }
            _ => FromBank::Pong,
        };
        self.hear(link, &word);
    }

    /// It is in touch with every bank.
    fn trading_among(banks: u16) -> Story {
        let mut story = Story::among(banks);
        story.tick();
        for bank in (0..banks).filter(|&it| it != OWN.0) {
            story.is_assured_by(bank);
            let link = story.link_to(bank);
            story.hear(link, &FromBank::Trading);
            let peer = story.server.leader.as_mut().unwrap().peers.get_mut(&BankId(bank));
            peer.unwrap().knows = Some(Vec::new());
        }
        story.tick();
        story
    }
}

/// The bank's clocks show nothing of the time in which it was frozen and written off. The others are just silent.
#[test]
fn a_bank_is_a_home_only_on_a_word_that_is_newer_than_the_query() {
    let ask = |banks, echoing: &[u16], ticks| {
        Story::trading_among(banks).ask(Query::Home(Matter::Jobs(OWN)), echoing, ticks)
    };
    assert!(matches!(ask(3, &[0], 3), Some(Answer::Position(_))));
    assert!(matches!(ask(3, &[2], 50), Some(Answer::Position(_))), "the first may be down");
    assert!(matches!(ask(3, &[], 100), Some(Answer::Refused(_))));
    assert!(ask(3, &[2], 20).is_none(), "that one may have been frozen with it");
    assert!(ask(2, &[], 20).is_none(), "the first has yet to be dialed anew");
}

#[test]
fn a_bank_finds_out_for_a_worker_who_is_revoked_from_the_first_or_all_the_others() {
    for (echoing, is_enough) in [(&[0][..], true), (&[2, 3], true), (&[2], false)] {
        let answer = Story::trading_among(4).ask(Query::Clearance, echoing, 60);
        let knows = matches!(&answer, Some(Answer::Clearance { revoked, stays: true }) if *revoked == [STOLEN]);
        assert!(if is_enough { knows } else { answer.is_none() }, "{answer:?}");
    }
    let alone = Story::trading_among(2).ask(Query::Clearance, &[], 60);
    assert!(matches!(alone, Some(Answer::Clearance { stays: false, .. })));
}
