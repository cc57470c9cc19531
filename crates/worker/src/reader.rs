//! Queries to a bank, repeated until they are answered.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::credential::Credential;
use allback_protocol::dialer::Dialer;
use allback_protocol::link::{Address, LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::message::{Answer, BankInfo, Caller, FromBank, Hello, Query, ToBank};
use allback_protocol::wait::{Need, Wait};
use allback_protocol::{BankId, ClusterId};

/// A bank of which no replica has said a word for this long is taken to be down.
const SILENCE: Duration = Duration::from_millis(1500);

/// A reader that has only been turned away for this long is not just meeting a wrong address.
const REJECTION: Duration = Duration::from_secs(3);

/// Puts queries to one bank, and puts them again to each new leader until they are answered.
///
/// Each query carries a `T` of the caller's, which comes back with the answer.
pub struct Reader<T> {
    dialer: Dialer,
    bank: BankId,
    cluster: Option<ClusterId>,
    position: u64,
    asked: u64,
    unanswered: BTreeMap<u64, (Query, T)>,
    turned_away: Option<String>,
    revoked: Option<Vec<Credential>>,
    /// When and why it was first turned away since its last welcome.
    rejection: Option<(Time, String)>,
    /// Where and when another release last answered.
    other_release: Option<(Address, Time)>,
    estrangement: Option<String>,
    guides: Vec<BankInfo>,
    /// When any replica was last heard.
    heard_at: Time,
    /// What replicas without a leader last said.
    needs: BTreeMap<LinkId, Need>,
    /// The last word of a bank that has halted. Its replicas exit, so none can repeat it.
    halt: Option<Need>,
}

impl<T> Reader<T> {
    /// A reader of `bank`, which must belong to `cluster` if that is given.
    pub fn new(bank: BankId, replicas: &[Address], cluster: Option<ClusterId>) -> Self {
        // Readers of different banks can thus share a network.
        let (dialer, unanswered) =
            (Dialer::new(replicas, u64::from(bank.0) << 32), BTreeMap::new());
        Reader {
            dialer,
            bank,
            cluster,
            position: 0,
            asked: 0,
            unanswered,
            turned_away: None,
            revoked: None,
            rejection: None,
            other_release: None,
            estrangement: None,
            guides: Vec::new(),
            heard_at: Time::ZERO,
            needs: BTreeMap::new(),
            halt: None,
        }
    }

    /// See [`Dialer::back_off`].
    pub fn back_off(&mut self, longest: Duration, seed: u64) {
        self.dialer.back_off(longest, seed);
    }

    /// See [`Dialer::answering`].
    pub fn answering(&self) -> Vec<Address> {
        self.dialer.answering()
    }

    /// See [`Dialer::is_answered`].
    pub fn is_answered(&self) -> bool {
        self.dialer.is_answered()
    }

    /// The leader's address, while there is a link to it.
    pub fn leader(&self) -> Option<&Address> {
        self.dialer.leader()
    }

    /// Asks a question.
    pub fn ask(&mut self, query: Query, asker: T, now: Time) {
        self.asked += 1;
        self.dialer.send(&ToBank::Query { id: self.asked, query: query.clone() }, now);
        self.unanswered.insert(self.asked, (query, asker));
    }

    /// Forgets the questions whose askers no longer care.
    pub fn withdraw(&mut self, is_gone: impl Fn(&T) -> bool, now: Time) {
        for (id, _) in self.unanswered.extract_if(.., |_, (_, asker)| is_gone(asker)) {
            self.dialer.send(&ToBank::Withdraw(id), now);
        }
    }

    /// Adds replicas to try.
    pub fn learn_replicas(&mut self, addresses: &[Address]) {
        self.dialer.learn(addresses);
    }

    /// Every replica known.
    pub fn replicas(&self) -> Vec<Address> {
        self.dialer.addresses()
    }

    /// Some banks of the cluster, as a replica has last named them.
    pub fn guides(&self) -> &[BankInfo] {
        &self.guides
    }

    /// Adds the guides' addresses for its bank, and says whether any was new.
    fn follow_guides(&mut self) -> bool {
        let known = self.dialer.addresses().len();
        let own = self.guides.iter().filter(|it| it.id == self.bank);
        own.for_each(|it| self.dialer.learn(&it.replicas));
        self.dialer.addresses().len() > known
    }

    /// Takes what happened on a link, and gives the answer in it, if any.
    pub fn handle_link(&mut self, event: &LinkEvent, now: Time) -> Option<(T, Answer)> {
        let link = event.link();
        self.needs
            .retain(|&said_on, _| said_on != link && self.dialer.links().any(|l| l == said_on));
        let message = self.dialer.handle_link(event, now);
        // It says nothing of the right one. If every address says so, this reader is turned away.
        if matches!(message, Some(FromBank::WrongBank(_))) {
            return None;
        }
        // A replica that hangs may still shake hands.
        let is_answering =
            matches!(event, LinkEvent::Progress(_)) && self.dialer.leader().is_some();
        // Any bank shows the way and names what is revoked.
        let is_of_any = matches!(message, Some(FromBank::Guides(..) | FromBank::Revoked(_)));
        if is_answering || matches!(event, LinkEvent::Frame(..)) && !is_of_any {
            self.heard_at = now;
        }
        match message? {
            FromBank::Leaderless(need @ Need::SoundDisks(_)) => self.halt = Some(need),
            FromBank::Leaderless(need) => _ = self.needs.insert(link, need),
            FromBank::Welcome { cluster, position, .. } => {
                (self.rejection, self.halt, self.other_release) = (None, None, None);
                if position < self.position {
                    self.estrangement = Some(format!("bank {} has been rolled back", self.bank));
                }
                (self.cluster, self.position) = (Some(cluster), self.position.max(position));
                for (&id, (query, _)) in &self.unanswered {
                    self.dialer.send(&ToBank::Query { id, query: query.clone() }, now);
                }
            }
            FromBank::Answer { id, mut answer } => {
                if let Answer::Status(status, ..) = &mut answer {
                    status.leader = self.dialer.leader().cloned();
                }
                return Some((self.unanswered.remove(&id)?.1, answer));
            }
            FromBank::Guides(cluster, banks)
                if self.cluster.is_none_or(|it| it.may_be(cluster)) =>
            {
                self.guides = banks
            }
            FromBank::TurnedAway(reason) => {
                // All of its addresses may be another bank's, which has just said where the right one is.
                if self.follow_guides() {
                    return None;
                }
                if now >= self.rejection.get_or_insert((now, reason.clone())).0 + REJECTION {
                    self.estrangement = Some(reason.clone());
                }
                self.turned_away = Some(reason);
            }
            FromBank::Revoked(credentials) => self.revoked = Some(credentials),
            _ => {}
        }
        None
    }

    /// Learns that what listens at `address` is of another release.
    pub fn handle_other_release(&mut self, address: &Address, now: Time) {
        self.other_release = Some((address.clone(), now));
    }

    /// Does what has fallen due.
    pub fn handle_timeout(&mut self, now: Time) {
        let Reader { bank, cluster, position, .. } = *self;
        self.dialer.handle_timeout(now, || Hello {
            cluster,
            bank,
            position,
            caller: Caller::Reader,
        });
    }

    /// When [`Reader::handle_timeout`] should next be called.
    pub fn poll_timeout(&self) -> Time {
        self.dialer.poll_timeout()
    }

    /// What to ask of the network.
    pub fn poll_link(&mut self) -> Option<LinkCommand> {
        self.dialer.poll_link()
    }

    /// The bank's cluster, while its leader answers.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.dialer.leader().and(self.cluster)
    }

    /// Whether its leader has answered the last pings. The link to one that is paused stays open far longer.
    pub fn hears_leader(&self, now: Time) -> bool {
        self.dialer.heard_at().is_some_and(|at| now < at + Duration::from_secs(1))
    }

    /// Why the bank has no leader, if an operator must see to that.
    pub fn wait(&self, now: Time) -> Option<Wait> {
        let need = if let (Some((_, reason)), None) = (&self.rejection, self.dialer.leader()) {
            Need::RightCluster(reason.clone())
        } else if let Some(halt) = &self.halt {
            halt.clone()
        } else if now >= self.heard_at + SILENCE {
            let own = self.guides.iter().find(|it| it.id == self.bank);
            let addresses = own.map_or_else(|| self.dialer.addresses(), |it| it.replicas.clone());
            let other = self.other_release.clone().filter(|(_, at)| now < *at + REJECTION);
            other.map_or(Need::AnyReplica(addresses), |(address, _)| Need::SameRelease(address))
        } else {
            self.needs.values().max().filter(|_| self.dialer.leader().is_none())?.clone()
        };
        Some(Wait::of_bank(self.bank, need))
    }

    /// Why the bank is no longer the one that this reader knew, if it is not. The ids that the reader
    /// has may name other jobs and tables by now.
    pub fn estrangement(&self) -> Option<&str> {
        self.estrangement.as_deref()
    }

    /// All the credentials that are revoked, if the bank has named them since the last call.
    pub fn take_revoked(&mut self) -> Option<Vec<Credential>> {
        self.revoked.take()
    }

    /// Why a replica last turned this reader away.
    pub fn take_turned_away(&mut self) -> Option<String> {
        self.turned_away.take()
    }
}

#[test]
fn only_if_every_address_is_of_another_bank_is_a_reader_turned_away() {
    let refusal = allback_protocol::codec::encode(&FromBank::WrongBank("this is bank 1".into()));
    for addresses in [&["wrong"][..], &["wrong", "silent"]] {
        let replicas = Vec::from_iter(addresses.iter().map(|it| it.to_string()));
        let mut reader = Reader::<()>::new(BankId::FIRST, &replicas, None);
        for now in (0..60).map(Duration::from_secs) {
            reader.handle_timeout(now);
            while let Some(command) = reader.poll_link() {
                if let LinkCommand::Dial(link, address) = command
                    && address == "wrong"
                {
                    reader.handle_link(&LinkEvent::Frame(link, refusal.clone()), now);
                }
            }
        }
        let is_hopeless = addresses.len() == 1;
        assert_eq!(reader.take_turned_away().is_some(), is_hopeless);
        assert_eq!(reader.estrangement().is_some(), is_hopeless);
        let need = reader.wait(Duration::from_secs(60)).unwrap().need;
        // The right bank may only be restarting, so nothing calls for a restore.
        let expected = match is_hopeless {
            true => Need::RightCluster("this is bank 1".into()),
            false => Need::AnyReplica(reader.replicas()),
        };
        assert_eq!(need, expected);
    }
}
