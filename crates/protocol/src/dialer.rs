//! Finds a bank's leader and stays in touch with it.
//!
//! A new link costs each side as much as thirty pings. If callers answered a slow leader by dialing, they would
//! make it slower still. So silence alone ends no link that a new one could not better (journal/overload.md).

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::codec;
use crate::link::{Address, LinkCommand, LinkEvent, LinkId, Time};
use crate::message::{FromBank, Hello, ToBank};

/// A link that is this quiet gets a ping.
const PING: Duration = Duration::from_millis(400);
/// A leader that is this quiet may have been replaced, so the other replicas are asked too.
const DOUBT: Duration = Duration::from_millis(700);
/// A link that is this quiet, and not known to be sound, is dialed anew: after a cut, TCP's own backoff takes far too long.
pub const GIVE_UP: Duration = Duration::from_millis(1500);
/// Even a sound link is given up after this long. It may end at a proxy, beyond which it is cut.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// When a leader that was doubted speaks after all, the links to the others are kept for this long.
const STAND_BY: Duration = Duration::from_secs(10);
/// While no leader is found, each link's name is looked up this often. The leader's may have led to a follower.
const VERIFY: Duration = Duration::from_secs(2);
/// The wait before a broken link is dialed again.
const REDIAL: Duration = Duration::from_millis(200);

/// Keeps one link to a bank's leader.
///
/// While it has none, it says hello to every replica. They all keep the hello, and the one that
/// leads or comes to lead answers it, so a new leader has its callers back the moment it is elected.
#[derive(Debug)]
pub struct Dialer {
    replicas: Vec<Candidate>,
    leader: Option<LinkId>,
    next_link: u64,
    commands: VecDeque<LinkCommand>,
    backoff: Option<Backoff>,
}

/// Spreads out the dials of callers that have long had no leader, since they would all come as the bank starts.
#[derive(Debug)]
struct Backoff {
    longest: Duration,
    random: fastrand::Rng,
    /// When a leader was last heard.
    served_at: Time,
}

#[derive(Debug)]
struct Candidate {
    address: Address,
    state: DialState,
    /// Whether its last word was that it is of another bank.
    is_wrong: bool,
}

#[derive(Clone, Copy, Debug)]
enum DialState {
    Closed { redial_at: Time },
    Open(Line),
}

#[derive(Clone, Copy, Debug)]
struct Line {
    link: LinkId,
    heard_at: Time,
    /// The same, but later by however long this node has since been kept from pinging and listening.
    silent_since: Time,
    /// For how much of that silence the link is known to have been sound.
    sound_for: Duration,
    sent_at: Time,
    pinged_at: Time,
    verified_at: Time,
    /// Whether anything has come, if only from the peer's kernel.
    has_answered: bool,
    /// The leader has spoken since this link's hello, which is therefore out of date. It is closed at this time,
    /// unless a new hello is called for.
    stands_by_until: Option<Time>,
}

impl Dialer {
    /// A dialer whose links are numbered from `first_link`.
    pub fn new(addresses: &[Address], first_link: u64) -> Self {
        let (replicas, commands) = Default::default();
        let mut dialer =
            Dialer { replicas, leader: None, next_link: first_link, commands, backoff: None };
        dialer.learn(addresses);
        dialer
    }

    /// Has it wait longer before each new dial: at random, for up to as long as it has had no leader,
    /// and at most for the `longest`. That is not for a caller with a lease to lose.
    pub fn back_off(&mut self, longest: Duration, seed: u64) {
        let random = fastrand::Rng::with_seed(seed);
        self.backoff = Some(Backoff { longest, random, served_at: Time::ZERO });
    }

    /// Gives the replica that has just been seen to lead a head start, which spares the others a handshake.
    pub fn expect_leader(&mut self, address: &Address, now: Time) {
        for other in self.replicas.iter_mut().filter(|it| it.address != *address) {
            if let DialState::Closed { redial_at } = &mut other.state {
                *redial_at = now + GIVE_UP;
            }
        }
    }

    /// Adds replicas to try. The leader's own list replaces them.
    pub fn learn(&mut self, addresses: &[Address]) {
        for address in addresses {
            if self.replicas.iter().all(|replica| replica.address != *address) {
                let state = DialState::Closed { redial_at: Time::ZERO };
                self.replicas.push(Candidate { address: address.clone(), state, is_wrong: false });
            }
        }
    }

    /// Every replica known.
    pub fn addresses(&self) -> Vec<Address> {
        self.replicas.iter().map(|replica| replica.address.clone()).collect()
    }

    /// The addresses at which something answers, even if it is slow or of another bank.
    pub fn answering(&self) -> Vec<Address> {
        let answers = |it: &&Candidate| it.is_wrong || it.answers();
        self.replicas.iter().filter(answers).map(|replica| replica.address.clone()).collect()
    }

    /// Whether any replica is there, even one that does not lead or has yet to get to this caller.
    pub fn is_answered(&self) -> bool {
        self.replicas.iter().any(|it| !it.is_wrong && it.answers())
    }

    /// Every link that is open.
    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.replicas.iter().filter_map(Candidate::link)
    }

    /// The leader's address, while there is a link to it.
    pub fn leader(&self) -> Option<&Address> {
        self.leading().map(|replica| &replica.address)
    }

    /// When the leader was last heard, while there is a link to it.
    pub fn heard_at(&self) -> Option<Time> {
        Some(self.leading()?.line()?.heard_at)
    }

    /// Sends to the leader. Without a link it is lost, as it may be with one.
    pub fn send(&mut self, message: &ToBank, now: Time) {
        self.send_as(LinkCommand::Send, message, now);
    }

    /// The same for a message that [makes way](LinkCommand::SendBulk) for others.
    pub fn send_bulk(&mut self, message: &ToBank, now: Time) {
        self.send_as(LinkCommand::SendBulk, message, now);
    }

    fn send_as(&mut self, command: fn(LinkId, Bytes) -> LinkCommand, message: &ToBank, now: Time) {
        let Some(link) = self.leader else { return };
        self.commands.push_back(command(link, codec::encode(message)));
        self.line(link).into_iter().for_each(|line| line.sent_at = now);
    }

    /// Gives the message in `event`, if it is for the caller.
    ///
    /// A `Welcome` starts a new link: whatever was sent and not acknowledged must be sent again.
    pub fn handle_link<'a>(&mut self, event: &'a LinkEvent, now: Time) -> Option<FromBank<'a>> {
        match event {
            LinkEvent::Frame(link, frame) => self.handle_frame(*link, frame, now),
            LinkEvent::Progress(link) => {
                self.line(*link)?.hear(now);
                None
            }
            LinkEvent::Sound(link) => {
                // What its machine has taken is the ping before the one that went with the probe.
                let line = self.line(*link)?;
                line.has_answered = true;
                line.sound_for = line.pinged_at.saturating_sub(line.silent_since + PING);
                None
            }
            LinkEvent::Closed(link) => {
                self.fail(*link, REDIAL, now);
                None
            }
        }
    }

    fn handle_frame<'a>(
        &mut self,
        link: LinkId,
        frame: &'a Bytes,
        now: Time,
    ) -> Option<FromBank<'a>> {
        self.line(link)?.hear(now);
        let message = match codec::decode(frame) {
            Ok(message) => message,
            Err(malformed) => {
                let replica = self.replicas.iter().find(|replica| replica.link() == Some(link));
                let address = replica.map(|replica| &replica.address);
                tracing::warn!(address, "closing a link to a bank because of a {malformed}");
                self.fail(link, REDIAL, now);
                return None;
            }
        };
        let leads = self.leader == Some(link);
        let replica = self.replicas.iter_mut().find(|replica| replica.link() == Some(link))?;
        replica.is_wrong = matches!(message, FromBank::WrongBank(_));
        let stands_by = replica.line()?.stands_by_until.is_some();
        match message {
            FromBank::Replicas(addresses) => {
                if leads {
                    self.replicas.retain(|replica| {
                        replica.link().is_some() || addresses.contains(&replica.address)
                    });
                }
                self.learn(&addresses);
                None
            }
            // The new leader would go on from where this caller stood at its hello.
            FromBank::Welcome { .. } if stands_by => {
                self.leader.into_iter().chain([link]).for_each(|link| self.close(link, now));
                None
            }
            FromBank::Welcome { .. } => {
                self.leader = Some(link);
                let others = Vec::from_iter(self.links().filter(|&other| other != link));
                others.into_iter().for_each(|other| self.close(other, now));
                Some(message)
            }
            FromBank::TurnedAway(_) => {
                self.fail(link, GIVE_UP, now);
                Some(message)
            }
            // Any other address may lead to the right bank, however long that has no leader.
            FromBank::WrongBank(reason) => {
                self.fail(link, GIVE_UP, now);
                let are_all_wrong = self.replicas.iter().all(|replica| replica.is_wrong);
                Some(if are_all_wrong {
                    FromBank::TurnedAway(reason)
                } else {
                    FromBank::WrongBank(reason)
                })
            }
            FromBank::Fenced
            | FromBank::Guides(..)
            | FromBank::Move
            | FromBank::Rejoin
            | FromBank::Membership(_)
            | FromBank::Leaderless(_) => Some(message),
            _ if leads => {
                for line in self.lines().filter(|line| line.link != link) {
                    line.stands_by_until.get_or_insert(now + STAND_BY);
                }
                Some(message)
            }
            _ => None,
        }
    }

    /// Dials, pings and gives up on links as they fall due.
    pub fn handle_timeout(&mut self, now: Time, hello: impl Fn() -> Hello) {
        // A node that was paused or had no core must not blame the others for its own deafness.
        self.lines().for_each(|line| {
            let late = now.saturating_sub(line.ping_at().max(line.silent_since));
            line.silent_since += late;
        });
        let hello = |link| LinkCommand::Send(link, codec::encode(&ToBank::Hello(hello())));
        for index in 0..self.replicas.len() {
            if self.due(&self.replicas[index]) > now {
                continue;
            }
            let doubts = self.doubts_at() <= now;
            let replica = &mut self.replicas[index];
            match &mut replica.state {
                DialState::Closed { .. } => {
                    let link = LinkId::Dialed(self.next_link);
                    self.next_link += 1;
                    replica.state = DialState::Open(Line::new(link, now));
                    let dial = LinkCommand::Dial(link, replica.address.clone());
                    self.commands.extend([dial, hello(link)]);
                }
                &mut DialState::Open(line) if line.ends_at() <= now => {
                    self.fail(line.link, Duration::ZERO, now)
                }
                DialState::Open(line) if doubts && line.stands_by_until.is_some() => {
                    (line.stands_by_until, line.pinged_at) = (None, now);
                    self.commands.push_back(hello(line.link));
                }
                DialState::Open(line) => {
                    if doubts && now >= line.verified_at + VERIFY {
                        line.verified_at = now;
                        self.commands.push_back(LinkCommand::Verify(line.link));
                    }
                    let is_unanswered = line.pinged_at > line.heard_at;
                    (line.sent_at, line.pinged_at) = (now, now);
                    self.commands.extend(is_unanswered.then_some(LinkCommand::Probe(line.link)));
                    self.commands
                        .push_back(LinkCommand::Send(line.link, codec::encode(&ToBank::Ping)));
                }
            }
        }
    }

    /// When [`Dialer::handle_timeout`] should next be called.
    pub fn poll_timeout(&self) -> Time {
        self.replicas.iter().map(|replica| self.due(replica)).min().unwrap_or(Time::MAX)
    }

    /// What to ask of the network.
    pub fn poll_link(&mut self) -> Option<LinkCommand> {
        self.commands.pop_front()
    }

    fn due(&self, replica: &Candidate) -> Time {
        match replica.state {
            DialState::Closed { redial_at } => redial_at.max(self.doubts_at()),
            DialState::Open(line) => {
                let hello_at = line.stands_by_until.map_or(Time::MAX, |_| self.doubts_at());
                line.ping_at().min(line.ends_at()).min(hello_at)
            }
        }
    }

    /// From when on every replica is to have a hello.
    fn doubts_at(&self) -> Time {
        self.leading().and_then(Candidate::line).map_or(Time::ZERO, |it| it.silent_since + DOUBT)
    }

    /// Closes a link that has come to nothing, and dials again after the `least` wait or more.
    fn fail(&mut self, link: LinkId, least: Duration, now: Time) {
        let heard_at = self.heard_at();
        let more = self.backoff.as_mut().map_or(Duration::ZERO, |it| {
            let lost_for = now.saturating_sub(heard_at.unwrap_or(it.served_at));
            lost_for.min(it.longest).mul_f32(it.random.f32())
        });
        self.close(link, now + least + more);
    }

    fn close(&mut self, link: LinkId, redial_at: Time) {
        if let Some((heard_at, backoff)) = self.heard_at().zip(self.backoff.as_mut()) {
            backoff.served_at = heard_at;
        }
        if let Some(replica) = self.replicas.iter_mut().find(|it| it.link() == Some(link)) {
            replica.state = DialState::Closed { redial_at };
            self.commands.push_back(LinkCommand::Close(link));
            self.leader.take_if(|leader| *leader == link);
        }
    }

    fn leading(&self) -> Option<&Candidate> {
        let leader = self.leader?;
        self.replicas.iter().find(|replica| replica.link() == Some(leader))
    }

    fn lines(&mut self) -> impl Iterator<Item = &mut Line> {
        self.replicas.iter_mut().filter_map(|replica| match &mut replica.state {
            DialState::Open(line) => Some(line),
            DialState::Closed { .. } => None,
        })
    }

    fn line(&mut self, link: LinkId) -> Option<&mut Line> {
        self.lines().find(|line| line.link == link)
    }
}

impl Candidate {
    fn answers(&self) -> bool {
        self.line().is_some_and(|it| it.has_answered)
    }

    fn line(&self) -> Option<&Line> {
        match &self.state {
            DialState::Open(line) => Some(line),
            DialState::Closed { .. } => None,
        }
    }

    fn link(&self) -> Option<LinkId> {
        Some(self.line()?.link)
    }
}

impl Line {
    fn new(link: LinkId, now: Time) -> Line {
        let ([heard_at, silent_since, sent_at, pinged_at, verified_at], sound_for) =
            ([now; 5], Duration::ZERO);
        Line {
            link,
            heard_at,
            silent_since,
            sound_for,
            sent_at,
            pinged_at,
            verified_at,
            has_answered: false,
            stands_by_until: None,
        }
    }

    fn hear(&mut self, now: Time) {
        (self.heard_at, self.silent_since, self.sound_for) = (now, now, Duration::ZERO);
        self.has_answered = true;
    }

    /// Each side must hear the other, so silence either way calls for a ping.
    fn ping_at(&self) -> Time {
        self.heard_at.min(self.sent_at).max(self.pinged_at) + PING
    }

    fn ends_at(&self) -> Time {
        let given_up_at = self.silent_since + (self.sound_for + GIVE_UP).min(LONGEST_SILENCE);
        given_up_at.min(self.stands_by_until.unwrap_or(Time::MAX))
    }
}

#[test]
fn a_name_whose_replica_answers_and_never_leads_is_looked_up_again() {
    let (mut dialer, mut lookups) = (Dialer::new(&["a:1".into()], 0), 0);
    let (bank, caller) = (crate::BankId::FIRST, || crate::message::Caller::Reader);
    for now in (0..50).map(|tick| Duration::from_millis(100 * tick)) {
        dialer.handle_timeout(now, || Hello { cluster: None, bank, position: 0, caller: caller() });
        dialer.handle_link(&LinkEvent::Progress(LinkId::Dialed(0)), now);
        let commands = std::iter::from_fn(|| dialer.poll_link());
        lookups += commands.filter(|it| matches!(it, LinkCommand::Verify(_))).count();
    }
    assert_eq!(lookups, 2);
}

#[test]
fn callers_that_have_long_been_refused_dial_seldom_and_apart() {
    let (bank, caller) = (crate::BankId::FIRST, || crate::message::Caller::Reader);
    let (longest, mut dials) = (Duration::from_secs(4), Vec::new());
    for seed in 0..100 {
        let (mut dialer, mut now) = (Dialer::new(&["a:1".into()], 0), Time::ZERO);
        dialer.back_off(longest, seed);
        while now < Time::from_secs(30) {
            dialer.handle_timeout(now, || Hello {
                cluster: None,
                bank,
                position: 0,
                caller: caller(),
            });
            let link = dialer.links().next().unwrap();
            dialer.handle_link(&LinkEvent::Closed(link), now);
            assert!(dialer.poll_timeout() <= now + REDIAL + longest.min(now));
            now = dialer.poll_timeout();
        }
        dials.push(now);
    }
    let within_half_a_second = dials.iter().filter(|at| at.as_millis() < 30_500).count();
    assert!(within_half_a_second < 40, "{within_half_a_second} of 100");
}

#[test]
fn the_others_are_dialed_only_if_the_expected_leader_is_late() {
    let (bank, caller) = (crate::BankId::FIRST, || crate::message::Caller::Reader);
    let mut dialer = Dialer::new(&["a:1".into(), "b:1".into(), "c:1".into()], 0);
    dialer.expect_leader(&"b:1".into(), Time::ZERO);
    for (now, links) in [(Time::ZERO, 1), (GIVE_UP, 3)] {
        dialer.handle_timeout(now, || Hello { cluster: None, bank, position: 0, caller: caller() });
        assert_eq!(dialer.links().count(), links);
    }
}
