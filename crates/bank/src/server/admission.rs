//! Answers a hello: welcomes the caller, turns it away, or learns from it that data was lost.

use allback_protocol::limits::MAX_HELLO_BYTES;
use allback_protocol::link::{LinkId, Time};
use allback_protocol::membership::Removal;
use allback_protocol::message::{BankInfo, Caller, FromBank, Hello, Lane, Profile};
use allback_protocol::wait::{Need, Wait};
use allback_protocol::{BankId, ClusterId, WorkerId};

use super::ServerState;
use super::duplicate_disks::Ruling;
use super::leader::{Leader, unknown_batches};
use super::links::Standing;
use super::proposals::Waiter;
use crate::Bank;
use crate::command::Command;

/// Why a caller is not welcomed.
enum Denial {
    Stranger(String),
    /// A new bank whose number is taken.
    DuplicateBank(BankInfo),
    Fenced,
    /// The caller remembers something that this bank acknowledged and no longer knows.
    Amnesia(String),
}

impl Leader {
    fn rule_on(
        &mut self,
        state: &ServerState,
        link: LinkId,
        profile: &Profile,
        now: Time,
    ) -> Ruling {
        let (disks, known, _) = self.duplicate_disks(state);
        disks.rule_on(&known, link, profile, now)
    }

    /// Sends a hello through the log, if the bank is ready for callers.
    pub fn consider(&mut self, state: &mut ServerState, link: LinkId, now: Time) {
        let bank = &state.bank;
        let (Some(cluster), Some(hello)) = (bank.cluster, state.links.hello(link)) else { return };
        if !state.is_open() {
            return;
        }
        if let Some(reason) = wrong_address(bank.id, cluster, hello) {
            return state.links.dismiss(link, &FromBank::TurnedAway(reason));
        }
        // A caller that was given this id would also fit the next restore of that name.
        if cluster.is_provisional() {
            return;
        }
        match &hello.caller {
            Caller::Joining(profile) if !self.intake.has_room_for(profile) => return,
            Caller::Joining(profile) => match self.rule_on(state, link, profile, now) {
                Ruling::Admit => {
                    self.intake.count(profile);
                    self.proposals.push(&Command::Join(profile.clone()))
                }
                Ruling::Hold => return,
                Ruling::TurnAway(need) => {
                    let reason = Wait::of_bank(bank.id, need).to_string();
                    return state.links.dismiss(link, &FromBank::TurnedAway(reason));
                }
            },
            Caller::Bank { info, .. } if hello.cluster.is_some() => {
                self.hear_of_member(bank, info.clone())
            }
            Caller::Bank { info, .. } if info.id != bank.id && bank.directory.is_news(info) => {
                self.proposals.push(&Command::Learn(info.clone()));
            }
            &Caller::Returning { worker, deliveries, .. } if !is_impostor(state, link) => {
                self.renew_lease(worker);
                if state.links.role(link).is_trusted() {
                    self.proposals.push(&Command::Returning { worker, deliveries });
                }
            }
            Caller::Bank { .. } | Caller::Returning { .. } | Caller::Reader => {}
        }
        self.proposals.wait(Waiter::Hello(link));
        state.links.promote(link, Standing::Considered);
    }

    /// A worker that has redialed is alive, however long the log takes over its hello.
    pub fn hear_returning(&mut self, state: &ServerState, link: LinkId) {
        if let Some(&Caller::Returning { worker, .. }) =
            state.links.hello(link).map(|it| &it.caller)
            && !is_impostor(state, link)
        {
            self.renew_lease(worker);
        }
    }

    /// Answers a hello that has been through the log.
    pub fn admit(&mut self, state: &mut ServerState, link: LinkId, now: Time) {
        let (Some(cluster), Some(hello)) = (state.bank.cluster, state.links.hello(link)) else {
            return;
        };
        let bank = &state.bank;
        if let Caller::Bank { info, .. } = &hello.caller {
            // A new bank must know who is out before it is enrolled, or it might trade with them.
            let is_out = bank.removal(info.id).is_some_and(Removal::is_out);
            state.links.send(link, &FromBank::Membership(bank.directory.membership().clone()));
            if is_out {
                return state.links.close(link);
            }
        } else if bank.removal(bank.id).is_some() && !matches!(hello.caller, Caller::Reader) {
            state.links.send(link, &FromBank::Move);
        }
        let Some(hello) = state.links.hello(link) else { return };
        let standing = match judge(&state.bank, hello) {
            Ok(_) if is_impostor(state, link) => {
                return state.links.dismiss(link, &FromBank::Fenced);
            }
            Ok(standing) => standing,
            Err(Denial::Stranger(reason)) => {
                return state.links.dismiss(link, &FromBank::TurnedAway(reason));
            }
            Err(Denial::DuplicateBank(info)) => {
                self.duplicate_banks.note(&info, now);
                let reason = Wait::of_bank(info.id, Need::OwnNumber(info.replicas)).to_string();
                return state.links.dismiss(link, &FromBank::TurnedAway(reason));
            }
            Err(Denial::Fenced) => return state.links.dismiss(link, &FromBank::Fenced),
            Err(Denial::Amnesia(proof)) if state.links.role(link).is_trusted() => {
                return self.halt_for_amnesia(&proof);
            }
            // Anyone can claim to remember. If a client is right, a worker will soon say the same.
            Err(Denial::Amnesia(proof)) => {
                tracing::warn!("a client says that this bank has forgotten something: {proof}");
                return state.links.dismiss(link, &FromBank::Fenced);
            }
        };
        let (commits, deliveries) = match hello.caller {
            Caller::Returning { commits, deliveries, .. } => (commits, deliveries),
            _ => (0, 0),
        };
        let worker = if let Standing::Worker(worker) = standing { Some(worker) } else { None };
        state.links.promote(link, standing);
        state
            .links
            .send(link, &FromBank::Welcome { cluster, position: state.bank.position, worker });
        state.links.send(link, &FromBank::Replicas(state.addresses()));
        match standing {
            Standing::Worker(worker) => {
                self.connect_worker(state, worker, link, commits, deliveries)
            }
            Standing::Bank(bank) => self.connect_peer(state, bank, link, now),
            Standing::Reader if !state.bank.revoked().is_empty() => {
                state.links.send_revoked(link, state.bank.revoked())
            }
            _ => {}
        }
    }
}

/// Whether a hello, which came in `frame`, is too large. It would go into the log as it is, and an entry
/// that fits in no frame can never be replicated.
pub(super) fn is_oversized(hello: &Hello, frame: &[u8]) -> bool {
    frame.len() > MAX_HELLO_BYTES
        || matches!(&hello.caller, Caller::Joining(profile) if profile.has_long_label())
}

/// Whether a caller that may only be a client names an identity that is a worker's, or not its own.
fn is_impostor(ServerState { bank, links, .. }: &ServerState, link: LinkId) -> bool {
    let (named, nonce) = match links.hello(link).map(|hello| &hello.caller) {
        _ if links.role(link).is_trusted() => return false,
        Some(Caller::Joining(it)) => (bank.identities.with_nonce(it.nonce), it.nonce),
        Some(&Caller::Returning { worker, nonce, .. }) => (Some(worker), nonce),
        _ => return false,
    };
    let profile = named.and_then(|id| bank.identities.live.get(&id)).map(|it| &it.profile);
    !profile.is_some_and(|profile| profile.nonce == nonce && profile.offers_nothing())
}

fn wrong_address(bank: BankId, cluster: ClusterId, hello: &Hello) -> Option<String> {
    let may_be_new = match hello.caller {
        Caller::Joining(_) | Caller::Reader => true,
        Caller::Bank { .. } => bank == BankId::FIRST,
        Caller::Returning { .. } => false,
    };
    match hello.cluster {
        Some(theirs) if !theirs.may_be(cluster) => Some(format!(
            "this is cluster {cluster}, not cluster {theirs}: it is another, or was restored from a backup"
        )),
        None if !may_be_new || hello.position > 0 => {
            Some("the caller did not name its cluster".into())
        }
        _ => None,
    }
}

fn judge(bank: &Bank, hello: &Hello) -> Result<Standing, Denial> {
    let remembers = |what: &str, theirs: u64, ours: u64| match theirs > ours {
        true => {
            Err(Denial::Amnesia(format!("a caller saw {theirs} {what}, and it knows of {ours}")))
        }
        false => Ok(()),
    };
    // A reader holds nothing that could be counted twice, and one that was merely left running must
    // not stop a bank. It sees for itself from the welcome that the bank has gone back.
    if !matches!(hello.caller, Caller::Reader) {
        remembers("log entries", hello.position, bank.position)?;
    }
    match &hello.caller {
        Caller::Joining(profile) => {
            bank.identities.with_nonce(profile.nonce).map(Standing::Worker).ok_or(Denial::Fenced)
        }
        &Caller::Returning { worker, nonce, commits, deliveries } => {
            let WorkerId { serial, .. } = worker;
            remembers("identities", u64::from(serial) + 1, bank.identities.joined().into())?;
            let identity = bank.identities.live.get(&worker).ok_or(Denial::Fenced)?;
            if identity.profile.nonce != nonce {
                return Err(Denial::Amnesia(format!("it gave identity {worker} out twice")));
            }
            remembers("commits", commits, identity.commits)?;
            remembers("deliveries", deliveries, identity.tasks.delivered())?;
            Ok(Standing::Worker(worker))
        }
        Caller::Bank { info, batches, received } => {
            if bank.directory.get(info.id).is_none() && !bank.directory.admits_banks() {
                return Err(Denial::Stranger("no bank can join while another is removed".into()));
            }
            let listed =
                bank.directory.get(info.id).is_some_and(|route| route.info.nonce == info.nonce);
            if !listed || info.id == bank.id {
                return Err(Denial::DuplicateBank(info.clone()));
            }
            for (&theirs, lane) in batches.iter().zip(Lane::ALL) {
                remembers("batches", theirs, bank.received(info.id, lane))?;
            }
            if !bank.channels.has_sent(info.id, *received) {
                return Err(Denial::Amnesia(unknown_batches(info.id)));
            }
            Ok(Standing::Bank(info.id))
        }
        Caller::Reader => Ok(Standing::Reader),
    }
}
