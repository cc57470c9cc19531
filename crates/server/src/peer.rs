//! What the leader keeps for one other bank: the links both ways, and how far batches have come.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::dialer::Dialer;
use allback_protocol::link::{Address, LinkId, Time};
use allback_protocol::message::{Estate, FromBank, Lane, Load, PerLane, Prefix, ToBank};
use allback_protocol::wait::Need;

use super::feed::Cursor;
use super::links::Links;
use allback_bank::Bank;
use allback_bank::Directory;
use allback_bank::{BUSY_BYTES, Channel};

/// No more is sent in a lane while this much is unacknowledged.
const WINDOW_BYTES: usize = 4 << 20;
/// Work is sent in frames of this size, since credit, offers and bounds can overtake it only between two.
const PIECE_BYTES: usize = 16 << 10;
/// A bank acknowledges much work at once. If it says nothing of it for this long, its leader may be frozen. By the
/// time that it is unreachable, a fast job would have sent it all of its tasks.
const LAG: Duration = Duration::from_millis(100);
/// Keyed tasks are not sent to a bank that has been quiet for this long.
pub(crate) const UNREACHABLE: Duration = Duration::from_millis(700);

/// A bank that stays so for longer than an election takes is away: its workers' disks get no copies, and it gets no workers.
pub(crate) const AWAY: Duration = Duration::from_secs(2);

/// The other banks.
#[derive(Default)]
pub(crate) struct Peers(pub BTreeMap<BankId, Peer>);

impl Deref for Peers {
    type Target = BTreeMap<BankId, Peer>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Peers {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

pub(crate) struct Peer {
    pub dialer: Dialer,
    /// The highest position that it has shown.
    pub position: u64,
    /// How far our batches have come, once it has said where to begin on this link.
    pub outgoing: Option<PerLane<Outgoing>>,
    pub incoming: Option<Incoming>,
    /// How many of its batches are in the log or on their way there, whichever links they came on.
    pub proposed: PerLane<u64>,
    /// Whether it has said, on the link that this bank dialed, that it is not in doubt.
    pub is_trading: bool,
    pub load: Load,
    /// Until then its lack is taken to be met by the tasks that it is owed, unless it says otherwise.
    pub met_until: Time,
    /// What it was last told of our load, and when.
    pub told_load: Option<(Load, Time)>,
    /// How much of this bank's feed it has been sent.
    pub cursor: Cursor,
    pub told_directory: Option<u64>,
    /// The banks that it knows, once it has said.
    pub knows: Option<Vec<BankId>>,
    /// Its last word, if it has halted. Its replicas exit, so only others can tell an operator.
    pub halt: Option<Need>,
    /// What it last said that it would hand over, and when.
    pub estate: Option<(Estate, Time)>,
    /// When it last spoke on a link that it dialed, or else when this leader first looked.
    pub called_at: Option<Time>,
    /// How long it may then have meant to [rest](super::rests).
    pub rest: Duration,
    /// When it last dialed this leader.
    pub dialed_at: Time,
    /// If this is the first bank: which banks it was last told are overdue.
    pub told_overdue: Vec<BankId>,
    /// Whether calls have long failed in either direction.
    pub is_cut_off: bool,
    /// When it may next be told of a few batches that have arrived.
    pub ack_at: Time,
    /// The last tick at which it had little work to acknowledge.
    kept_up_at: Time,
    /// Since when this leader has found it unreachable.
    unheard_since: Option<Time>,
    /// When it last answered, as of the last tick. The dialer forgets that with the link.
    answered_at: Option<Time>,
}

#[derive(Clone, Copy)]
pub(crate) struct Outgoing {
    pub sent: u64,
    pub replicated: u64,
    pub unacked_bytes: usize,
}

/// The link on which its batches come.
pub(crate) struct Incoming {
    pub link: LinkId,
    /// What it was last told to have arrived. It sends nothing until it has been told once.
    pub acked: Option<PerLane<Prefix>>,
    pub unacked_bytes: usize,
    /// Whether a batch came while this bank was in doubt.
    pub was_ignored: bool,
    /// Whether it has been told that it is still a member.
    pub is_assured: bool,
    /// What has come of its next batch of work.
    pub pieces: Vec<u8>,
}

impl Peer {
    pub fn new(addresses: &[Address], first_link: u64, received: PerLane<Prefix>) -> Peer {
        Peer {
            dialer: Dialer::new(addresses, first_link),
            position: 0,
            outgoing: None,
            incoming: None,
            proposed: received.map(|prefix| prefix.batches),
            is_trading: false,
            load: Load::default(),
            met_until: Time::ZERO,
            told_load: None,
            cursor: Cursor::default(),
            told_directory: None,
            knows: None,
            halt: None,
            estate: None,
            called_at: None,
            rest: Duration::ZERO,
            dialed_at: Time::ZERO,
            told_overdue: Vec::new(),
            is_cut_off: false,
            ack_at: Time::ZERO,
            kept_up_at: Time::ZERO,
            unheard_since: None,
            answered_at: None,
        }
    }

    /// Its load, once the tasks that it is owed have come.
    pub fn expected_load(&self, now: Time) -> Load {
        if now < self.met_until { Load { spare: 0, ..self.load } } else { self.load }
    }

    /// Whether tasks sent there would be run soon.
    pub fn is_open(&self, now: Time) -> bool {
        self.load.width > 0 && self.trades(now)
    }

    /// Whether it answers and has workers, though it may be in doubt.
    pub fn has_workers(&self, now: Time) -> bool {
        self.load.width > 0 && self.is_heard(now)
    }

    /// Whether it may have tasks to pass on. A bank without workers still has those of its new jobs.
    pub fn may_offer(&self, now: Time) -> bool {
        (self.load.width > 0 || self.load.tasks > 0) && self.trades(now)
    }

    /// Whether batches get there and back. For that, a bank in doubt is as good as down.
    pub fn trades(&self, now: Time) -> bool {
        self.is_trading && self.is_heard(now)
    }

    /// Once a tick: whether it has fallen silent in the midst of much work.
    pub fn lags(&mut self, now: Time) -> bool {
        let unacked = self.outgoing.map_or(0, |lanes| lanes[Lane::Work as usize].unacked_bytes);
        if unacked < 2 * BUSY_BYTES {
            self.kept_up_at = now;
        }
        self.dialer.heard_at().is_some_and(|heard_at| now >= heard_at.max(self.kept_up_at) + LAG)
    }

    pub fn is_heard(&self, now: Time) -> bool {
        self.dialer.silent_since().is_some_and(|since| now < since + UNREACHABLE)
    }

    /// Whether it has not answered for longer than an election takes. A new leader misses it until it answers, or
    /// a bank whose leaders never last would miss nobody.
    pub fn is_missed(&self, now: Time) -> bool {
        let answered_at = self.answered_at.max(self.dialer.heard_at());
        answered_at.is_none_or(|at| now >= at + UNREACHABLE + AWAY)
    }

    /// If it `was` away, it stays so for a new leader until it is heard.
    pub fn is_away(&mut self, was: bool, now: Time) -> bool {
        self.unheard_since = (!self.trades(now)).then(|| self.unheard_since.unwrap_or(now));
        self.unheard_since.is_some_and(|since| was || now >= since + AWAY)
    }

    /// For how long this leader has found it unreachable, unless it trades.
    pub fn silence(&self, now: Time) -> Option<Duration> {
        (!self.trades(now)).then(|| now - self.unheard_since.unwrap_or(now))
    }

    /// For how long it has said nothing on any link. It may hear this bank for as long as it calls.
    pub fn unheard_for(&self, now: Time) -> Duration {
        let since_its_call = now.saturating_sub(self.called_at.unwrap_or(now));
        self.silence(now).unwrap_or_default().min(since_its_call)
    }

    /// Whether its own batches have long had no way here. It may answer this bank all the same.
    pub fn has_stopped_calling(&mut self, now: Time) -> bool {
        now >= *self.called_at.get_or_insert(now) + self.rest + UNREACHABLE + AWAY
    }

    pub fn watch_link(&mut self, now: Time) {
        self.answered_at = self.answered_at.max(self.dialer.heard_at());
        self.is_cut_off =
            self.has_stopped_calling(now) || !self.is_heard(now) && self.is_away(false, now);
    }

    /// Whether it has only batches that `bank` remembers sending, and knows no bank that `bank` forgot.
    pub fn vouches(&self, bank: &Bank) -> bool {
        let is_known =
            |&id: &BankId| bank.directory().get(id).is_some() || bank.removal(id).is_some();
        let all_listed = |ids: &Vec<BankId>| ids.iter().all(is_known);
        self.outgoing.is_some() && self.knows.as_ref().is_some_and(all_listed)
    }

    /// Tells it that this bank is not in doubt, and has it send again the batches that were ignored.
    pub fn invite_batches(&self, links: &mut Links) {
        let Some(incoming) = &self.incoming else { return };
        links.send(incoming.link, &FromBank::Trading);
        if incoming.was_ignored {
            links.send(incoming.link, &FromBank::SendAgain);
        }
    }

    /// Tells it that it is still a member, once on each link.
    pub fn assure(&mut self, lease: Duration, links: &mut Links) {
        if let Some(incoming) = self.incoming.as_mut().filter(|it| !it.is_assured) {
            incoming.is_assured = true;
            links.send(incoming.link, &FromBank::StillMember(lease));
        }
    }

    /// Drops the links that this bank has dialed, with all that is on its way there.
    pub fn redial(&mut self, links: &mut Links) {
        self.dialer.links().for_each(|link| links.close(link));
        self.dialer = Dialer::new(&self.dialer.addresses(), links.reserve_dialed());
        self.outgoing = None;
    }

    /// Takes what it has not acknowledged for unsent.
    pub fn rewind(&mut self) {
        for lane in self.outgoing.iter_mut().flatten() {
            (lane.sent, lane.unacked_bytes) = (lane.replicated, 0);
        }
    }

    pub fn handle_received(&mut self, channel: Option<&Channel>, batches: PerLane<u64>) {
        let start = |replicated| Outgoing { sent: replicated, replicated, unacked_bytes: 0 };
        let outgoing = self.outgoing.get_or_insert(batches.map(start));
        let Some(channel) = channel else { return };
        for ((lane, outbox), replicated) in outgoing.iter_mut().zip(channel.outboxes()).zip(batches)
        {
            (lane.replicated, lane.sent) = (replicated, lane.sent.max(replicated));
            let unacked = (replicated + 1..=lane.sent).filter_map(|seq| Some(outbox.batch(seq)?.1));
            lane.unacked_bytes = unacked.map(<[u8]>::len).sum();
        }
    }

    /// Tells it which banks there are, unless it has been told that on this link.
    pub fn tell_directory(&mut self, directory: &Directory, now: Time) {
        if self.told_directory.replace(directory.version()) != Some(directory.version()) {
            self.dialer.send(&ToBank::Membership(directory.membership().clone()), now);
            self.dialer.send(&ToBank::Directory(directory.infos()), now);
        }
    }

    /// The directory goes first, so that no credit comes from a bank of which the receiver has not
    /// heard, even by way of others.
    pub fn send_batches(&mut self, directory: &Directory, channel: &Channel, now: Time) {
        self.tell_directory(directory, now);
        let Some(outgoing) = &mut self.outgoing else { return };
        for ((progress, outbox), lane) in outgoing.iter_mut().zip(channel.outboxes()).zip(Lane::ALL)
        {
            // What was trimmed has arrived, perhaps on an earlier link.
            progress.sent = progress.sent.max(outbox.trimmed());
            while progress.unacked_bytes < WINDOW_BYTES
                && let Some((Prefix { batches: seq, checksum }, items)) =
                    outbox.batch(progress.sent + 1)
            {
                progress.sent += 1;
                progress.unacked_bytes += items.len();
                if lane == Lane::Credit {
                    self.dialer.send(&ToBank::Batch { lane, seq, checksum, items }, now);
                    continue;
                }
                let (pieces, items) = items.split_at(items.len().saturating_sub(PIECE_BYTES));
                for piece in pieces.chunks(PIECE_BYTES) {
                    self.dialer.send_bulk(&ToBank::Piece(piece), now);
                }
                self.dialer.send_bulk(&ToBank::Batch { lane, seq, checksum, items }, now);
            }
        }
    }

    /// Says what has been applied here, and so replicated.
    pub fn acknowledge(&mut self, received: PerLane<Prefix>, position: u64, links: &mut Links) {
        let Some(incoming) = &mut self.incoming else { return };
        let is_due = match incoming.acked {
            Some(acked) => acked != received,
            // The first word on a link vouches for that bank, so it must cover all that came before.
            None => received.map(|prefix| prefix.batches) == self.proposed,
        };
        if is_due {
            (incoming.acked, incoming.unacked_bytes) = (Some(received), 0);
            links.send(incoming.link, &FromBank::Received { received, position });
        }
    }
}
