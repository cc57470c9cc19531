//! Links to the other replicas, and who is at the end of each.
//!
//! A replica sends only on links that it dialed, and learns who is at an address only from the
//! answers on those. So a late frame from a dead process can never pass for its successor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use allback_protocol::codec;
use allback_protocol::link::{Address, LinkCommand, LinkEvent, LinkId, Time};

use crate::configuration::Id;
use crate::wire::{Fitness, Frame, Lane, Message, Name, PeerAnswer, Presence};

const HELLO_EVERY: Duration = Duration::from_millis(200);
/// A link that is silent for this long is given up, since TCP's own backoff is far too patient.
pub const SILENCE: Duration = Duration::from_secs(1);
/// A new link gets longer, for the round trips of its handshake. TCP tries again within it.
const FIRST_SILENCE: Duration = Duration::from_millis(1500);
/// Without a leader, a link is also given up if it answers, but this far behind. An election would
/// wait for all that is queued on it, and a new link has nothing queued.
const MAX_LAG: Duration = FIRST_SILENCE;
/// The same holds for so long after an election. A leader that was chosen over links that lag would
/// soon lose its majority, and the next one would have to wait for the workers' leases all over.
const NEW_LEADER: Duration = MAX_LAG;
/// Answers to a bulk link wait behind its data, so it gets this much longer per queued byte.
const SILENCE_PER_BYTE: Duration = Duration::from_nanos(500);
/// The dialer is the one to give up. This only clears away links that it left behind.
const CALLER_SILENCE: Duration = Duration::from_secs(60);
/// A link that has led to somebody else is dialed anew after this long, since its name may have been out of date.
const ASTRAY: Duration = Duration::from_secs(2);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// A bulk link reports what has arrived at least this often.
const RECEIPT_BYTES: u64 = 256 << 10;
/// Nothing is queued behind more than this. Raft sends it again.
const MAX_BACKLOG_BYTES: u64 = 64 << 20;

pub struct Peers {
    me: Presence,
    peers: BTreeMap<Address, Dialing>,
    callers: BTreeMap<LinkId, Accepted>,
    /// As the last leader that we heard gave them. A spare has no log to find them in, and those whom
    /// it was told of may all have been replaced by the time that it is needed.
    seats: Vec<Address>,
    commands: VecDeque<LinkCommand>,
    links_dialed: u64,
    hello_at: Time,
    /// Until when the leader is new.
    settles_at: Time,
}

/// What a link event amounts to.
pub enum News {
    Message(Box<Name>, Message),
    /// The replica at this address said who it is, or its links broke.
    About(Address),
    /// An operator on this link says that the disk at this address is gone.
    Gone(LinkId, Address),
}

/// An address that we keep dialed.
#[derive(Default)]
struct Dialing {
    /// One for each [`Lane`]. They are opened and closed together.
    links: Option<[Dialed; 2]>,
    /// Its latest answer on the present links.
    presence: Option<Presence>,
    seen_at: Time,
    dialed_at: Time,
    redial_at: Time,
    backoff: Duration,
}

struct Dialed {
    id: LinkId,
    sent: u64,
    received: u64,
    heard_at: Time,
    /// For each hello that has not been answered, when it was sent and `sent` just after.
    hellos: VecDeque<(Time, u64)>,
}

/// A link that another replica dialed.
struct Accepted {
    name: Name,
    lane: Lane,
    received: u64,
    reported: u64,
    answered_at: Time,
}

impl Peers {
    pub fn new(me: Presence) -> Peers {
        Peers {
            me,
            peers: BTreeMap::new(),
            callers: BTreeMap::new(),
            seats: Vec::new(),
            commands: VecDeque::new(),
            links_dialed: 0,
            hello_at: Time::ZERO,
            settles_at: Time::ZERO,
        }
    }

    /// The replica of our bank that answers at `address`, which may be our own.
    pub fn at(&self, address: &str) -> Option<&Presence> {
        if address == self.me.name.address {
            return Some(&self.me);
        }
        let presence = self.peers.get(address)?.presence.as_ref()?;
        presence.is_at(address, &self.me).then_some(presence)
    }

    /// The other replicas of our bank that answer.
    pub fn present(&self) -> impl Iterator<Item = &Presence> {
        self.peers.keys().filter_map(|address| self.at(address))
    }

    /// The one of the highest term among those who say that they lead, which may be ourselves.
    pub fn leader(&self) -> Option<&Presence> {
        let leaders = self.present().chain([&self.me]).filter(|it| !it.seats.is_empty());
        leaders.max_by_key(|leader| leader.term)
    }

    /// Whether something answers at `address` that is not of our bank.
    pub fn is_foreign(&self, address: &str) -> bool {
        let presence = self.peers.get(address).and_then(|peer| peer.presence.as_ref());
        presence.is_some_and(|presence| !presence.name.is_kin(&self.me.name))
    }

    /// Whether this replica's log and ours may come from two restores.
    pub fn is_apart(&self, other: &Presence) -> bool {
        other.name.is_apart(&self.me.name)
    }

    /// When a replica of our bank last answered at `address`.
    pub fn seen_at(&self, address: &str) -> Time {
        self.peers.get(address).map_or(Time::ZERO, |peer| peer.seen_at)
    }

    /// Says hello to everyone out of turn, so that their answers show who is there now.
    pub fn ask_all(&mut self, now: Time) {
        for [control, _] in self.peers.values_mut().filter_map(|peer| peer.links.as_mut()) {
            self.commands.push_back(control.say_hello(&self.me.name, Lane::Control, now));
        }
    }

    /// When the oldest hello was sent that the replica at `address` has not answered.
    pub fn unanswered_since(&self, address: &str) -> Option<Time> {
        let [control, _] = self.peers.get(address)?.links.as_ref()?;
        control.hellos.front().map(|&(sent_at, _)| sent_at)
    }

    /// The bulk link to a process, and how many bytes are on their way through it.
    pub fn backlog(&self, id: Id) -> Option<(LinkId, u64)> {
        self.bulk(id).map(|bulk| (bulk.id, bulk.backlog()))
    }

    /// How many bytes that link has been given.
    pub fn sent_in_bulk(&self, id: Id) -> u64 {
        self.bulk(id).map_or(0, |bulk| bulk.sent)
    }

    /// Sets what we say about ourselves, and says it at once if anyone may be waiting for it.
    pub fn announce(&mut self, me: Presence, now: Time) {
        if me.leader != self.me.leader {
            self.settles_at = now + NEW_LEADER;
        }
        let is_news = (&me.leader, me.fitness, me.has_notice, &me.leavers)
            != (&self.me.leader, self.me.fitness, self.me.has_notice, &self.me.leavers);
        let room = |it: &Presence| (it.is_short_of_room, it.is_out_of_room);
        let is_news = is_news || room(&me) != room(&self.me);
        let urgent = is_news || me != self.me && me.leader.is_none();
        self.me = me;
        if urgent {
            let frame = codec::encode(&PeerAnswer::Presence(self.me.clone().into()));
            let links = self.callers.iter().filter(|(_, caller)| caller.lane == Lane::Control);
            self.commands.extend(links.map(|(&link, _)| LinkCommand::Send(link, frame.clone())));
        }
    }

    /// Keeps links to `wanted`, to the seats, to whoever calls us and to whoever they follow, and to no others.
    pub fn keep(&mut self, mut wanted: BTreeSet<Address>, now: Time) {
        let callers = self.callers.values().filter(|caller| caller.name.is_kin(&self.me.name));
        wanted.extend(callers.map(|caller| caller.name.address.clone()));
        wanted.extend(self.present().filter_map(|presence| presence.leader.clone()));
        if let Some(leader) = self.leader() {
            self.seats = leader.seats.clone();
        }
        wanted.extend(self.seats.iter().cloned());
        wanted.remove(&self.me.name.address);
        for (_, peer) in self.peers.extract_if(.., |address, _| !wanted.contains(address)) {
            self.commands.extend(peer.links.iter().flatten().map(|l| LinkCommand::Close(l.id)));
        }
        for address in wanted {
            let peer = self.peers.entry(address.clone());
            let peer = peer.or_insert(Dialing { seen_at: now, ..Dialing::default() });
            if peer.links.is_none() && peer.redial_at <= now {
                self.dial(&address, now);
            }
        }
    }

    /// Sends a message, unless there is no way to that process or the way is clogged.
    pub fn send(&mut self, to: Id, message: Message) -> bool {
        let Some(address) = self.address_of(to).cloned() else { return false };
        let links = self.peers.get_mut(&address).and_then(|peer| peer.links.as_mut());
        let link = links.map(|links| &mut links[message.lane() as usize]);
        let Some(link) = link.filter(|link| link.backlog() < MAX_BACKLOG_BYTES) else {
            return false;
        };
        self.commands.push_back(link.send(&Frame::Message { to, message }));
        true
    }

    pub fn handle_link(&mut self, event: LinkEvent, now: Time) -> Option<News> {
        match event {
            LinkEvent::Frame(link @ LinkId::Accepted(_), bytes) => {
                self.handle_frame(link, &bytes, now)
            }
            LinkEvent::Closed(link @ LinkId::Accepted(_)) => {
                self.callers.remove(&link);
                None
            }
            LinkEvent::Frame(link, bytes) => {
                self.handle_answer(link, codec::decode(&bytes).ok(), now)
            }
            LinkEvent::Closed(link) => self.handle_answer(link, None, now),
            LinkEvent::Sound(_) => None,
            LinkEvent::Progress(link) => {
                self.give_receipt(link, false, now);
                None
            }
        }
    }

    /// Says hello when it is due, and gives up links that are silent or lag.
    pub fn tick(&mut self, now: Time) {
        let silent = |_: &LinkId, caller: &mut Accepted| now > caller.answered_at + CALLER_SILENCE;
        let closed = self.callers.extract_if(.., silent).map(|(link, _)| LinkCommand::Close(link));
        self.commands.extend(closed);

        let hello_is_due = now >= self.hello_at;
        if hello_is_due {
            self.hello_at = now + HELLO_EVERY * 3 / 4;
        }
        for (address, peer) in &mut self.peers {
            let is_astray = peer.presence.as_ref().is_some_and(|it| !it.is_at(address, &self.me));
            let Some(links) = &mut peer.links else { continue };
            let is_unsettled = self.me.leader.is_none() || now < self.settles_at;
            if links.iter().any(|link| link.is_silent(now) || is_unsettled && link.lags(now)) {
                self.commands.extend(peer.hang_up(now));
                peer.redial_at = now;
            } else if is_astray && now >= peer.dialed_at + ASTRAY {
                // Its answer stands until the next, so that an operator is told the same meanwhile.
                let answer = peer.presence.take();
                self.commands.extend(peer.hang_up(now));
                (peer.presence, peer.redial_at) = (answer, now);
            } else if hello_is_due {
                self.commands.extend(say_hello(links, &self.me.name, now));
            }
        }
    }

    /// When [`keep`](Self::keep) should next be called in order to redial.
    pub fn redial_at(&self) -> Option<Time> {
        self.peers.values().filter(|peer| peer.links.is_none()).map(|peer| peer.redial_at).min()
    }

    pub fn poll_link(&mut self) -> Option<LinkCommand> {
        self.commands.pop_front()
    }

    fn bulk(&self, id: Id) -> Option<&Dialed> {
        let [_, bulk] = self.peers.get(self.address_of(id)?)?.links.as_ref()?;
        Some(bulk)
    }

    fn address_of(&self, id: Id) -> Option<&Address> {
        let answering = self.peers.values().filter_map(|peer| Some(&peer.presence.as_ref()?.name));
        let mut names = answering.chain(self.callers.values().map(|caller| &caller.name));
        names.find(|name| name.id == id).map(|name| &name.address)
    }

    fn dial(&mut self, address: &Address, now: Time) {
        let mut links = [(); 2].map(|()| {
            self.links_dialed += 1;
            let id = LinkId::Dialed(self.links_dialed);
            self.commands.push_back(LinkCommand::Dial(id, address.clone()));
            Dialed { id, sent: 0, received: 0, heard_at: now, hellos: VecDeque::new() }
        });
        self.commands.extend(say_hello(&mut links, &self.me.name, now));
        let peer = self.peers.entry(address.clone()).or_default();
        (peer.links, peer.dialed_at) = (Some(links), now);
    }

    fn handle_frame(&mut self, link: LinkId, bytes: &[u8], now: Time) -> Option<News> {
        match (codec::decode(bytes), self.callers.get_mut(&link)) {
            (Ok(Frame::Hello { from, lane }), known) => {
                let is_new = known.is_none();
                let received = known.map_or(0, |caller| caller.received) + bytes.len() as u64;
                self.answer(link, &PeerAnswer::Received(received));
                if lane == Lane::Control {
                    self.answer(link, &PeerAnswer::Presence(self.me.clone().into()));
                }
                let address = from.address.clone();
                let caller =
                    Accepted { name: from, lane, received, reported: received, answered_at: now };
                self.callers.insert(link, caller);
                // It is up, so there is no point in backing off. (A stranger would redial in turn.)
                if is_new
                    && self.callers[&link].name.is_kin(&self.me.name)
                    && let Some(peer) = self.peers.get_mut(&address)
                {
                    peer.redial_at = peer.redial_at.min(now + MIN_BACKOFF / 4);
                }
                is_new.then_some(News::About(address))
            }
            (Ok(Frame::Message { to, message }), Some(caller)) if message.is_well_formed() => {
                caller.received += bytes.len() as u64;
                let from = caller.name.clone();
                // A transfer ends only with the receipt for its last chunk.
                self.give_receipt(link, matches!(message, Message::Chunk { .. }), now);
                let me = &self.me.name;
                let is_ours = to == me.id && ![0, me.id].contains(&from.id) && from.is_kin(me);
                is_ours.then(|| News::Message(from.into(), message))
            }
            (Ok(Frame::Gone(gone)), None) if gone.bank == self.me.name.bank => {
                Some(News::Gone(link, gone.address))
            }
            _ => {
                self.callers.remove(&link);
                self.commands.push_back(LinkCommand::Close(link));
                None
            }
        }
    }

    /// Shows a caller that its bytes arrive. On a slow link its hellos wait behind them, and it would give up.
    fn give_receipt(&mut self, link: LinkId, is_awaited: bool, now: Time) {
        let Some(caller) = self.callers.get_mut(&link) else { return };
        let is_due = now >= caller.answered_at + SILENCE / 3
            || caller.received - caller.reported >= RECEIPT_BYTES;
        if is_awaited || is_due {
            (caller.reported, caller.answered_at) = (caller.received, now);
            let receipt = PeerAnswer::Received(caller.received);
            self.answer(link, &receipt);
        }
    }

    /// Handles an answer on a link that we dialed, or its end.
    fn handle_answer(&mut self, id: LinkId, answer: Option<PeerAnswer>, now: Time) -> Option<News> {
        let has_link = |peer: &Dialing| peer.links.iter().flatten().any(|link| link.id == id);
        let (address, peer) = self.peers.iter_mut().find(|(_, peer)| has_link(peer))?;
        let link = peer.links.iter_mut().flatten().find(|link| link.id == id)?;
        link.heard_at = now;
        match answer {
            Some(PeerAnswer::Received(bytes)) => {
                link.received = bytes.min(link.sent);
                link.hellos.retain(|&(_, sent)| sent > bytes);
                return None;
            }
            Some(PeerAnswer::Presence(presence)) if presence.fitness == Fitness::Hung => {
                peer.presence = None;
            }
            Some(PeerAnswer::Presence(presence)) if presence.is_well_formed() => {
                if presence.is_at(address, &self.me) {
                    peer.seen_at = now;
                }
                peer.presence = Some(*presence);
                peer.backoff = Duration::ZERO;
            }
            _ => self.commands.extend(peer.hang_up(now)),
        }
        Some(News::About(address.clone()))
    }

    pub fn answer(&mut self, link: LinkId, answer: &PeerAnswer) {
        self.commands.push_back(LinkCommand::Send(link, codec::encode(answer)));
    }
}

impl Presence {
    /// Whether this is the replica of our bank that goes by `address`.
    fn is_at(&self, address: &str, me: &Presence) -> bool {
        self.name.address == address && self.name.is_kin(&me.name)
    }
}

impl Dialing {
    fn hang_up(&mut self, now: Time) -> impl Iterator<Item = LinkCommand> + use<> {
        self.presence = None;
        self.backoff = (self.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
        self.redial_at = now + self.backoff;
        self.links.take().into_iter().flatten().map(|link| LinkCommand::Close(link.id))
    }
}

impl Dialed {
    fn send(&mut self, frame: &Frame) -> LinkCommand {
        let bytes = codec::encode(frame);
        self.sent += bytes.len() as u64;
        LinkCommand::Send(self.id, bytes)
    }

    fn backlog(&self) -> u64 {
        self.sent - self.received
    }

    fn is_silent(&self, now: Time) -> bool {
        let silence = if self.received == 0 { FIRST_SILENCE } else { SILENCE };
        now >= self.heard_at + silence + SILENCE_PER_BYTE * self.backlog() as u32
    }

    fn lags(&self, now: Time) -> bool {
        self.hellos.front().is_some_and(|&(sent_at, _)| now >= sent_at + MAX_LAG)
    }

    fn say_hello(&mut self, me: &Name, lane: Lane, now: Time) -> LinkCommand {
        let command = self.send(&Frame::Hello { from: me.clone(), lane });
        self.hellos.push_back((now, self.sent));
        command
    }
}

fn say_hello([control, bulk]: &mut [Dialed; 2], me: &Name, now: Time) -> [LinkCommand; 2] {
    [control.say_hello(me, Lane::Control, now), bulk.say_hello(me, Lane::Bulk, now)]
}

#[cfg(test)]
mod tests {
    use allback_protocol::BankId;

    use super::*;

    fn following(leader: Option<Address>) -> Peers {
        Peers::new(Presence {
            name: Name {
                bank: BankId(0),
                logic: 0,
                lineage: None,
                emblems: BTreeSet::new(),
                has_run: false,
                address: "me".into(),
                id: 1,
            },
            domain: String::new(),
            term: 1,
            leader,
            seats: Vec::new(),
            blank: false,
            past: None,
            last: Default::default(),
            committed: Default::default(),
            seats_saved_at: 0,
            may_start: false,
            founding: None,
            excuses: BTreeSet::new(),
            gone: BTreeSet::new(),
            is_short_of_room: false,
            is_out_of_room: false,
            is_checking: false,
            spare_disk_bytes: None,
            is_swamped: false,
            is_writing: false,
            awaits_roll_call: false,
            is_electable: false,
            fitness: Fitness::Fit,
            host: String::new(),
            has_notice: false,
            leavers: BTreeMap::new(),
        })
    }

    /// For how long a replica keeps links that answer one hello in four, if for less than 5 s.
    fn keeps_lagging_links_for(leader: Option<Address>) -> Option<Duration> {
        let mut peers = following(leader);
        peers.keep(["other".into()].into(), Time::ZERO);
        let (mut unread, mut received) = (VecDeque::new(), BTreeMap::new());
        for tick in 1..50 {
            let now = Duration::from_millis(100 * tick);
            peers.tick(now);
            while let Some(command) = peers.poll_link() {
                match command {
                    LinkCommand::Dial(..)
                    | LinkCommand::SendBulk(..)
                    | LinkCommand::Probe(_)
                    | LinkCommand::Verify(_) => {}
                    LinkCommand::Send(link, hello) => unread.push_back((link, hello)),
                    LinkCommand::Close(_) => return Some(now),
                }
            }
            for (link, hello) in unread.drain(..if tick % 8 == 0 { 2 } else { 0 }) {
                let bytes = received.entry(link).or_insert(0);
                *bytes += hello.len() as u64;
                let answer = codec::encode(&PeerAnswer::Received(*bytes));
                peers.handle_link(LinkEvent::Frame(link, answer), now);
            }
        }
        None
    }

    #[test]
    fn a_caller_is_answered_for_as_long_as_its_bytes_arrive() {
        let link = LinkId::Accepted(1);
        let small = codec::encode(&Frame::Message { to: 1, message: Message::LacksBlob });
        for is_one_frame in [true, false] {
            let (mut peers, mut answered_at) = (following(None), Time::ZERO);
            let from = Name { id: 2, ..peers.me.name.clone() };
            let hello = codec::encode(&Frame::Hello { from, lane: Lane::Bulk });
            peers.handle_link(LinkEvent::Frame(link, hello), Time::ZERO);
            for now in (0..50).map(|tick| Duration::from_millis(200 * tick)) {
                let frame = LinkEvent::Frame(link, small.clone());
                peers
                    .handle_link(if is_one_frame { LinkEvent::Progress(link) } else { frame }, now);
                if let Some(LinkCommand::Send(..)) = peers.poll_link() {
                    answered_at = now;
                }
                assert!(now < answered_at + SILENCE);
            }
        }
    }

    #[test]
    fn a_name_that_has_led_to_another_replica_is_dialed_anew() {
        for (answers_as, dials) in [("other", 2), ("third", 6)] {
            let (mut peers, mut dialed) = (following(None), 0);
            let mut answer = peers.me.clone();
            (answer.name.id, answer.name.address) = (2, answers_as.into());
            let answer = codec::encode(&PeerAnswer::Presence(answer.into()));
            for now in (0..50).map(|tick| Duration::from_millis(100 * tick)) {
                peers.tick(now);
                peers.keep(["other".into()].into(), now);
                while let Some(command) = peers.poll_link() {
                    dialed += usize::from(matches!(command, LinkCommand::Dial(..)));
                    if let LinkCommand::Send(link, _) = command {
                        peers.handle_link(LinkEvent::Frame(link, answer.clone()), now);
                        let sent = PeerAnswer::Received(1 << 40);
                        peers.handle_link(LinkEvent::Frame(link, codec::encode(&sent)), now);
                    }
                }
            }
            assert_eq!(dialed, dials);
        }
    }

    #[test]
    fn a_lagging_link_is_given_up_only_for_want_of_a_leader() {
        assert_eq!(keeps_lagging_links_for(None), Some(Duration::from_millis(1600)));
        assert_eq!(keeps_lagging_links_for(Some("other".into())), None);
    }
}
