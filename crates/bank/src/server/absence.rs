//! A bank that has been down may have been written off. It acts as no home until another bank has let it in.
//!
//! Every other bank knows of a write-off before the command returns, and would say so instead. A bank that has served
//! all along goes on: it cannot tell a cut from an outage of the first bank, which must not stop it.

use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::Time;

use super::ServerState;
use super::peer::Peers;
use super::proposals::Proposals;
use crate::command::Command;

/// A bank without a leader for this long has been down. An election takes less, even on starved machines.
const OUTAGE: Duration = Duration::from_secs(10);
/// How often a bank that reaches no other notes in its log that it serves.
const NOTE_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Absence {
    pub may_be_written_off: bool,
    note_at: Time,
}

impl Absence {
    /// That of a new leader.
    pub fn new(state: &ServerState, now: Time) -> Absence {
        let bank = &state.bank;
        let has_seen_it_serve = state.served_at.is_some_and(|at| now < at + OUTAGE);
        // A replica that has just started has only the log to go by.
        let log_shows_it = bank.directory.is_away(BankId::FIRST)
            && Duration::from_millis(state.unix_ms(now).abs_diff(bank.events.unix_ms)) < OUTAGE;
        let was_down = bank.id != BankId::FIRST && !has_seen_it_serve && !log_shows_it;
        let may_be_written_off = was_down || bank.directory.may_be_written_off;
        Absence { may_be_written_off, note_at: now + NOTE_EVERY }
    }

    /// Call it once a tick, unless the bank is in [doubt](super::doubt), which ends only with the first bank's word.
    pub fn tend(
        &mut self,
        state: &ServerState,
        peers: &Peers,
        proposals: &mut Proposals,
        now: Time,
    ) {
        let directory = &state.bank.directory;
        self.may_be_written_off &= peers.values().all(|peer| peer.outgoing.is_none());
        let is_alone =
            state.bank.id != BankId::FIRST && directory.others().all(|it| directory.is_away(it));
        if self.may_be_written_off != directory.may_be_written_off
            || is_alone && now >= self.note_at
        {
            self.note_at = now + NOTE_EVERY;
            proposals.push(&Command::MayBeWrittenOff(self.may_be_written_off));
        }
    }
}

#[test]
fn a_bank_that_was_down_is_no_home_until_another_has_let_it_in() {
    use allback_protocol::message::{Answer, BankInfo, Query};
    use allback_protocol::names::Matter;

    use super::{Role, Server, ServerConfig, TICK};

    let own = BankId(1);
    let start = |snapshot: &[u8]| {
        let (first_bank, seed, settings) = Default::default();
        let mut server = Server::new(ServerConfig { bank: own, first_bank, seed, settings });
        server.restore(snapshot, Vec::new()).unwrap();
        server
    };
    // It wins an election at that second, and leads for 20 more.
    let lead = |server: &mut Server, second| {
        let mut now = Time::from_secs(second);
        server.handle_role(Role::Leader { roll_call: 0, lineage: 0 }, now);
        while now < Time::from_secs(second + 20) {
            now += TICK;
            server.handle_timeout(now);
            server.poll_proposal(now).inspect(|entry| server.apply(entry, now));
        }
        let answer = server.answer_at_once(&Query::Home(Matter::Jobs(own)), now);
        matches!(answer, Some(Answer::Position(_)))
    };
    let mut bank = crate::Bank::new(own);
    let learn =
        |id| Command::Learn(BankInfo { id, nonce: 1, version: 0, replicas: vec!["m".into()] });
    let found = Command::Found { nonce: 1, rules: Default::default() };
    let enroll = Command::Enroll(allback_protocol::ClusterId(1));
    for command in [found, Command::Lineage(0), enroll, learn(BankId::FIRST), learn(own)] {
        bank.apply(&allback_protocol::codec::encode(&command));
    }

    let mut server = start(&allback_protocol::codec::encode(&bank));
    assert!(!lead(&mut server, 0));
    server.handle_role(Role::Follower { leader: None }, Time::from_secs(20));
    assert!(!lead(&mut server, 20), "its next leader knows no better");

    let peers = &mut server.leader.as_mut().unwrap().peers;
    let first = super::peer::Peer::new(&[], 0, Default::default());
    peers.entry(BankId::FIRST).or_insert(first).handle_received(None, [0; 2]);
    assert!(lead(&mut server, 40));
    server.handle_role(Role::Follower { leader: None }, Time::from_secs(60));
    assert!(lead(&mut server, 61), "an election is no outage");
    assert!(
        lead(&mut start(&server.snapshot()), 83),
        "nor is a quick restart while the first is away"
    );
    assert!(!lead(&mut start(&server.snapshot()), 100));
}
