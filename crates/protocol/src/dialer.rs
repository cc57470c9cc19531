//! Finds a bank's leader and stays in touch with it.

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
/// A link that is this quiet is dialed anew: after a cut, TCP's own backoff takes far too long.
pub const GIVE_UP: Duration = Duration::from_millis(1500);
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
    Open { link: LinkId, heard_at: Time, sent_at: Time, pinged_at: Time },
}

impl Dialer {
    /// A dialer whose links are numbered from `first_link`.
    pub fn new(addresses: &[Address], first_link: u64) -> Self {
        let (replicas, commands) = Default::default();
        let mut dialer = Dialer { replicas, leader: None, next_link: first_link, commands };
        dialer.learn(addresses);
        dialer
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
        match self.leading()?.state {
            DialState::Open { heard_at, .. } => Some(heard_at),
            DialState::Closed { .. } => None,
        }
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
        if let Some(DialState::Open { sent_at, .. }) = self.state(link) {
            *sent_at = now;
        }
    }

    /// Gives the message in `event`, if it is for the caller.
    ///
    /// A `Welcome` starts a new link: whatever was sent and not acknowledged must be sent again.
    pub fn handle_link<'a>(&mut self, event: &'a LinkEvent, now: Time) -> Option<FromBank<'a>> {
        match event {
            LinkEvent::Frame(link, frame) => self.handle_frame(*link, frame, now),
            LinkEvent::Progress(link) => {
                if let Some(DialState::Open { heard_at, .. }) = self.state(*link) {
                    *heard_at = now;
                }
                None
            }
            LinkEvent::Closed(link) => {
                self.close(*link, now + REDIAL);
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
        let Some(DialState::Open { heard_at, .. }) = self.state(link) else { return None };
        *heard_at = now;
        let message = match codec::decode(frame) {
            Ok(message) => message,
            Err(malformed) => {
                let replica = self.replicas.iter().find(|replica| replica.link() == Some(link));
                let address = replica.map(|replica| &replica.address);
                tracing::warn!(address, "closing a link to a bank because of a {malformed}");
                self.close(link, now + REDIAL);
                return None;
            }
        };
        let leads = self.leader == Some(link);
        let replica = self.replicas.iter_mut().find(|replica| replica.link() == Some(link))?;
        replica.is_wrong = matches!(message, FromBank::WrongBank(_));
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
            FromBank::Welcome { .. } => {
                self.leader = Some(link);
                self.close_followers(now);
                Some(message)
            }
            FromBank::TurnedAway(_) => {
                self.close(link, now + GIVE_UP);
                Some(message)
            }
            // Any other address may lead to the right bank, however long that has no leader.
            FromBank::WrongBank(reason) => {
                self.close(link, now + GIVE_UP);
                let are_all_wrong = self.replicas.iter().all(|replica| replica.is_wrong);
                Some(if are_all_wrong {
                    FromBank::TurnedAway(reason)
                } else {
                    FromBank::WrongBank(reason)
                })
            }
            FromBank::Fenced
            | FromBank::Move
            | FromBank::Rejoin
            | FromBank::Membership(_)
            | FromBank::Leaderless(_) => Some(message),
            _ if leads => {
                self.close_followers(now);
                Some(message)
            }
            _ => None,
        }
    }

    /// Dials, pings and gives up on links as they fall due.
    pub fn handle_timeout(&mut self, now: Time, hello: impl Fn() -> Hello) {
        for index in 0..self.replicas.len() {
            if self.due(&self.replicas[index]) > now {
                continue;
            }
            let replica = &mut self.replicas[index];
            match &mut replica.state {
                DialState::Closed { .. } => {
                    let link = LinkId::Dialed(self.next_link);
                    self.next_link += 1;
                    replica.state =
                        DialState::Open { link, heard_at: now, sent_at: now, pinged_at: now };
                    let hello = codec::encode(&ToBank::Hello(hello()));
                    self.commands.push_back(LinkCommand::Dial(link, replica.address.clone()));
                    self.commands.push_back(LinkCommand::Send(link, hello));
                }
                &mut DialState::Open { link, heard_at, .. } if now >= heard_at + GIVE_UP => {
                    self.close(link, now);
                }
                DialState::Open { link, sent_at, pinged_at, .. } => {
                    (*sent_at, *pinged_at) = (now, now);
                    self.commands.push_back(LinkCommand::Send(*link, codec::encode(&ToBank::Ping)));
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
            DialState::Closed { redial_at } => {
                self.heard_at().map_or(redial_at, |heard_at| redial_at.max(heard_at + DOUBT))
            }
            // Each side must hear the other, so silence either way calls for a ping.
            DialState::Open { heard_at, sent_at, pinged_at, .. } => {
                (heard_at.min(sent_at).max(pinged_at) + PING).min(heard_at + GIVE_UP)
            }
        }
    }

    fn close_followers(&mut self, now: Time) {
        let leader = self.leader;
        while let Some(link) =
            self.replicas.iter().filter_map(Candidate::link).find(|&link| Some(link) != leader)
        {
            self.close(link, now);
        }
    }

    fn close(&mut self, link: LinkId, redial_at: Time) {
        if let Some(state) = self.state(link) {
            *state = DialState::Closed { redial_at };
            self.commands.push_back(LinkCommand::Close(link));
            self.leader.take_if(|leader| *leader == link);
        }
    }

    fn leading(&self) -> Option<&Candidate> {
        let leader = self.leader?;
        self.replicas.iter().find(|replica| replica.link() == Some(leader))
    }

    fn state(&mut self, link: LinkId) -> Option<&mut DialState> {
        let replica = self.replicas.iter_mut().find(|replica| replica.link() == Some(link))?;
        Some(&mut replica.state)
    }
}

impl Candidate {
    fn link(&self) -> Option<LinkId> {
        match self.state {
            DialState::Open { link, .. } => Some(link),
            DialState::Closed { .. } => None,
        }
    }
}
