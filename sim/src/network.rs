//! Links that behave like TCP connections: in order, until they break or stall. And
//! datagrams, which do as they please.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use allback_protocol::fleet::Inbox;
use allback_protocol::limits::MAX_FRAME_BYTES;
use allback_protocol::link::{Address, LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::loan::MAX_DATAGRAM_BYTES;
use bytes::Bytes;
use fastrand::Rng;
use rustc_hash::FxHashMap;

use crate::ms;

/// A simulated machine, which runs one replica, worker or client.
pub type Machine = usize;

/// Which core of a process has a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Port {
    Consensus,
    Server,
    Worker,
    Reader,
}

pub(crate) struct Network {
    pub hosts: Vec<Host>,
    /// One in so many frames and datagrams to or from workers and readers is damaged.
    pub garble_rarity: Option<u32>,
    /// One in so many datagrams is lost, and as many are repeated or come seconds late.
    pub datagram_trouble: Option<u32>,
    /// How many bytes each link carries in a second, each way.
    pub bandwidth: Option<u32>,
    /// The same for links between banks, if they differ.
    pub bank_bandwidth: Option<u32>,
    /// By when they arrive, and then in the order of sending. Each has its sender.
    datagrams: BTreeMap<(Time, u64), (Machine, Inbox, Bytes)>,
    datagrams_sent: u64,
    /// The two ends of a link are neighbours: `end ^ 1` is the other.
    ends: Vec<End>,
    due: BinaryHeap<Reverse<(Time, usize)>>,
    /// The ends that are about to be told that their links are sound.
    sound: VecDeque<(Time, usize)>,
    delay: Duration,
    rng: Rng,
}

#[derive(Default)]
pub(crate) struct Host {
    /// What has arrived, and waits for the process to read it.
    pub inbox: VecDeque<(Port, LinkEvent)>,
    /// The same for datagrams, each with the secret that it was sealed with.
    pub datagrams: Vec<([u8; 16], Bytes)>,
    /// Copies of the datagrams that were sent to it, if they are kept.
    pub tapped: Option<Vec<([u8; 16], Bytes)>>,
    /// A bit for each machine that hears nothing from this one.
    pub cut_from: u64,
    /// The most by which what it sends is late.
    pub lag: Duration,
    /// How many bytes have come on its links.
    pub received_bytes: usize,
    pub is_listening: bool,
    pub is_dark: bool,
    ends: FxHashMap<(Port, LinkId), usize>,
}

impl Host {
    /// Only the first 64 machines can be cut off.
    fn is_cut_from(&self, other: Machine) -> bool {
        self.cut_from.unbounded_shr(other as u32) & 1 == 1
    }
}

struct End {
    machine: Machine,
    port: Port,
    id: LinkId,
    state: State,
    /// `None` is the end of the stream.
    arriving: VecDeque<(Time, Option<Bytes>)>,
    /// How many of the last frames that were sent to it are bulk.
    bulk: usize,
    is_due: bool,
    /// Doubles for as long as nothing gets through, so a link stays silent well after its cut heals.
    backoff: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unanswered,
    Open,
    /// Its process is gone, and the other end does not know.
    Vanished,
    Closed,
}

const FIRST_BACKOFF: Duration = ms(200);

pub(crate) fn address(machine: Machine) -> Address {
    machine.to_string()
}

impl Network {
    pub fn new(machines: usize, delay: Duration, rng: Rng) -> Network {
        let hosts = (0..machines).map(|_| Host::default()).collect();
        Network {
            hosts,
            garble_rarity: None,
            datagram_trouble: None,
            bandwidth: None,
            bank_bandwidth: None,
            datagrams: BTreeMap::new(),
            datagrams_sent: 0,
            ends: Vec::new(),
            due: BinaryHeap::new(),
            sound: VecDeque::new(),
            delay,
            rng,
        }
    }

    pub fn execute(&mut self, machine: Machine, port: Port, command: LinkCommand, now: Time) {
        match command {
            LinkCommand::Dial(id, address) => {
                let Some(to) = address.parse().ok().filter(|&to| to < self.hosts.len()) else {
                    return;
                };
                let reused = self.hosts[machine].ends.insert((port, id), self.ends.len());
                assert!(reused.is_none(), "a link's number was used twice");
                let service = if port == Port::Consensus { port } else { Port::Server };
                let accepted = LinkId::Accepted(self.ends.len() as u64);
                self.ends.push(End::new(machine, port, id, State::Open));
                self.ends.push(End::new(to, service, accepted, State::Unanswered));
            }
            LinkCommand::Send(id, frame) => {
                assert!(frame.len() <= MAX_FRAME_BYTES, "a frame is too large for any link");
                if let Some(&end) = self.hosts[machine].ends.get(&(port, id)) {
                    let is_callers =
                        matches!(self.ends[end & !1].port, Port::Worker | Port::Reader);
                    let frame = if is_callers { self.garble(frame) } else { frame };
                    self.send(end, Some(frame), now);
                }
            }
            LinkCommand::SendBulk(id, frame) => {
                if let Some(&end) = self.hosts[machine].ends.get(&(port, id)) {
                    let bulk = std::mem::take(&mut self.ends[end ^ 1].bulk);
                    self.send(end, Some(frame), now);
                    self.ends[end ^ 1].bulk = bulk + 1;
                }
            }
            LinkCommand::Verify(_) => {}
            LinkCommand::Probe(id) => {
                if let Some(&end) = self.hosts[machine].ends.get(&(port, id))
                    && self.is_sound(end)
                {
                    self.sound.push_back((now, end));
                }
            }
            LinkCommand::Close(id) => {
                if let Some(end) = self.hosts[machine].ends.remove(&(port, id)) {
                    self.close(end, now);
                }
            }
        }
    }

    /// Whether the other machine has all that was sent from this end, and can say so.
    fn is_sound(&self, end: usize) -> bool {
        let (here, there) = (self.ends[end].machine, &self.ends[end ^ 1]);
        there.state == State::Open
            && there.arriving.is_empty()
            && self.ends[end].backoff == FIRST_BACKOFF
            && !self.hosts[there.machine].is_cut_from(here)
    }

    /// How many links have been dialed to banks' servers.
    pub fn calls(&self) -> usize {
        self.ends.iter().step_by(2).filter(|end| end.port != Port::Consensus).count()
    }

    pub fn send_datagram(&mut self, from: Machine, to: &Inbox, datagram: Bytes, now: Time) {
        assert!(datagram.len() <= MAX_DATAGRAM_BYTES, "a datagram is too large to send");
        let (datagram, trouble) = (self.garble(datagram), self.datagram_trouble);
        let mut is_troubled = || trouble.is_some_and(|rarity| crate::one_in(&mut self.rng, rarity));
        let (is_lost, is_repeated, is_late) = (is_troubled(), is_troubled(), is_troubled());
        for is_repeat in
            [false, true].into_iter().filter(|&it| if it { is_repeated } else { !is_lost })
        {
            let late = if is_late || is_repeat {
                crate::pick(&mut self.rng, &[5, 100, 1500, 9000])
            } else {
                0
            };
            let most = self.delay + self.hosts[from].lag + ms(late);
            let at = now + most.mul_f64(0.25 + 0.75 * self.rng.f64());
            self.datagrams_sent += 1;
            self.datagrams.insert((at, self.datagrams_sent), (from, to.clone(), datagram.clone()));
        }
    }

    pub fn due_at(&self) -> Time {
        let others =
            [self.datagrams.keys().next().map(|it| it.0), self.sound.front().map(|it| it.0)];
        others.into_iter().flatten().fold(self.frame_due_at(), Time::min)
    }

    fn frame_due_at(&self) -> Time {
        self.due.peek().map_or(Time::MAX, |Reverse((at, _))| *at)
    }

    /// Moves the frames that are due first, and names the machine that has something to read.
    pub fn deliver(&mut self, now: Time) -> Option<Machine> {
        if let Some((_, end)) = self.sound.pop_front() {
            let End { machine, port, id, state, .. } = self.ends[end];
            (state == State::Open)
                .then(|| self.hosts[machine].inbox.push_back((port, LinkEvent::Sound(id))))?;
            return Some(machine);
        }
        if self.frame_due_at() > now {
            let (_, (from, Inbox { address, secret }, datagram)) = self.datagrams.pop_first()?;
            let to = address.parse().ok().filter(|&to: &Machine| to < self.hosts.len())?;
            self.hosts[to].tapped.iter_mut().for_each(|it| it.push((secret, datagram.clone())));
            let arrives = self.hosts[to].is_listening && !self.hosts[from].is_cut_from(to);
            arrives.then(|| self.hosts[to].datagrams.push((secret, datagram)))?;
            return Some(to);
        }
        let Reverse((_, index)) = self.due.pop()?;
        let End { machine: from, state: sender, .. } = self.ends[index ^ 1];
        let End { machine: to, state, .. } = self.ends[index];
        let is_cut = |from: Machine, to: Machine| self.hosts[from].is_cut_from(to);
        let needs_handshake = state == State::Unanswered;
        let is_stalled =
            is_cut(from, to) || self.hosts[to].is_dark || needs_handshake && is_cut(to, from);
        let end = &mut self.ends[index];
        if state == State::Closed || is_stalled && needs_handshake && sender != State::Open {
            end.arriving.clear();
        } else if is_stalled && !end.arriving.is_empty() {
            self.due.push(Reverse((now + end.backoff, index)));
            end.backoff *= 2;
            return None;
        }
        (end.is_due, end.backoff) = (false, FIRST_BACKOFF);
        end.arriving.front()?;

        let host = &mut self.hosts[to];
        if needs_handshake && host.is_listening {
            end.state = State::Open;
            host.ends.insert((end.port, end.id), index);
        }
        if end.state != State::Open {
            self.close(index, now);
            return None;
        }
        while let Some((_, frame)) = end.arriving.pop_front_if(|(at, _)| *at <= now) {
            let Some(frame) = frame else {
                end.state = State::Closed;
                end.arriving.clear();
                host.ends.remove(&(end.port, end.id));
                host.inbox.push_back((end.port, LinkEvent::Closed(end.id)));
                break;
            };
            host.received_bytes += frame.len();
            host.inbox.push_back((end.port, LinkEvent::Frame(end.id, frame)));
        }
        self.schedule(index);
        Some(to)
    }

    /// Closes a core's links, as dropping its sockets would.
    pub fn hang_up(&mut self, machine: Machine, port: Port, now: Time) {
        self.hosts[machine].inbox.retain(|(to, _)| *to != port);
        for end in self.take_ends(machine, |other| other == port) {
            self.close(end, now);
        }
    }

    /// A process has ended, and some of what it sent last is lost. Unless the machine went `dark`,
    /// its peers are told.
    pub fn stop(&mut self, machine: Machine, dark: bool, now: Time) {
        let host = &mut self.hosts[machine];
        (host.is_listening, host.is_dark) = (false, host.is_dark || dark);
        host.inbox.clear();
        host.datagrams.clear();
        for end in self.take_ends(machine, |_| true) {
            self.lose_suffix(end ^ 1);
            self.ends[end].state = State::Vanished;
            if !dark {
                self.close(end, now);
            }
        }
    }

    /// Breaks one of a machine's links. Either end may notice long after the other.
    pub fn break_link(&mut self, machine: Machine, now: Time) {
        let mut ends: Vec<_> = self.hosts[machine].ends.values().copied().collect();
        ends.sort_unstable();
        let Some(end) = self.rng.choice(ends) else { return };
        for end in [end, end ^ 1] {
            self.lose_suffix(end);
            let at = now + ms(crate::pick(&mut self.rng, &[0, 0, 20, 1000]));
            self.ends[end].arriving.push_back((at, None));
            self.schedule(end);
        }
    }

    fn take_ends(&mut self, machine: Machine, which: impl Fn(Port) -> bool) -> Vec<usize> {
        let taken = self.hosts[machine].ends.extract_if(|&(port, _), _| which(port));
        let mut ends: Vec<_> = taken.map(|(_, end)| end).collect();
        ends.sort_unstable();
        ends
    }

    fn lose_suffix(&mut self, end: usize) {
        let arriving = &mut self.ends[end].arriving;
        arriving.truncate(self.rng.usize(..=arriving.len()));
        self.ends[end].bulk = 0;
    }

    fn close(&mut self, end: usize, now: Time) {
        self.ends[end].state = State::Closed;
        self.ends[end].arriving.clear();
        self.send(end, None, now);
    }

    fn send(&mut self, from: usize, frame: Option<Bytes>, now: Time) {
        let most = self.delay + self.hosts[self.ends[from].machine].lag;
        let mut delay = most.as_nanos() as u64;
        delay = self.rng.u64(delay / 4..=delay);
        if self.ends[from ^ 1].state == State::Unanswered {
            delay *= 3;
        }
        let is_from_a_bank = self.ends[from & !1].port == Port::Server;
        let bandwidth = self.bank_bandwidth.filter(|_| is_from_a_bank).or(self.bandwidth);
        let End { arriving, bulk, .. } = &mut self.ends[from ^ 1];
        // The first frame is on its way, and the end of the stream overtakes nothing.
        *bulk = if frame.is_some() { arriving.len().saturating_sub(1).min(*bulk) } else { 0 };
        let place = arriving.len() - *bulk;
        let mut at = now + Duration::from_nanos(delay);
        if let Some((bandwidth, frame)) = bandwidth.zip(frame.as_ref()) {
            let takes = Duration::from_secs(frame.len() as u64) / bandwidth;
            at = arriving.range(..place).next_back().map_or(at, |&(last, _)| last.max(at)) + takes;
            arriving.range_mut(place..).for_each(|(at, _)| *at += takes);
        }
        arriving.insert(place, (at, frame));
        self.schedule(from ^ 1);
    }

    fn schedule(&mut self, index: usize) {
        let end = &mut self.ends[index];
        if let Some(&(at, _)) = end.arriving.front().filter(|_| !end.is_due) {
            end.is_due = true;
            self.due.push(Reverse((at, index)));
        }
    }

    fn garble(&mut self, frame: Bytes) -> Bytes {
        let rng = &mut self.rng;
        if !self.garble_rarity.is_some_and(|rarity| crate::one_in(rng, rarity)) {
            return frame;
        }
        let mut frame = frame.to_vec();
        let at = rng.usize(..frame.len());
        match rng.u8(..6) {
            0 => frame[at] = rng.u8(..),
            1 => drop(frame.splice(at..at, [0xff; 9].into_iter().take(rng.usize(1..10)))),
            2 => frame[at] = rng.u8(..12),
            _ => frame[at] ^= 1 << rng.u8(..3),
        }
        frame.into()
    }
}

impl End {
    fn new(machine: Machine, port: Port, id: LinkId, state: State) -> End {
        let arriving = VecDeque::new();
        End { machine, port, id, state, arriving, bulk: 0, is_due: false, backoff: FIRST_BACKOFF }
    }
}
