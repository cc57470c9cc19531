//! Tells each worker of the cancelled jobs and scopes that it has tasks of, and of no others.
//!
//! No promise rests on this. A worker that is not told runs its tasks to no purpose.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use allback_protocol::AccountId;
use allback_protocol::limits::MAX_LISTED;
use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::FromBank;

use super::links::Links;
use allback_bank::Bank;

/// A scope does not wait for borrowers, so it may have ended before one of them asks about it.
const MEMORY: Duration = Duration::from_secs(1);

/// What was cancelled lately, whether or not it has ended since.
#[derive(Default)]
pub(crate) struct RecentCancellations(BTreeMap<AccountId, Time>);

/// What one worker wants to hear of, and has heard on its present link.
#[derive(Default)]
pub(crate) struct Watcher {
    borrowed: Vec<AccountId>,
    told: BTreeSet<AccountId>,
}

impl RecentCancellations {
    pub fn add(&mut self, accounts: &BTreeSet<AccountId>, now: Time) {
        self.0.extend(accounts.iter().map(|&account| (account, now)));
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, cancelled_at| now < *cancelled_at + MEMORY);
    }

    /// Whether the account is being cancelled, or lately was.
    pub fn covers(&self, bank: &Bank, account: &AccountId) -> bool {
        bank.cancelled().contains(account) || self.0.contains_key(account)
    }
}

impl Watcher {
    pub fn watch(&mut self, borrowed: Vec<AccountId>) {
        self.borrowed = borrowed;
    }

    /// The accounts that it watches, of those that pass the test.
    pub fn watched(&self, which: impl Fn(&AccountId) -> bool) -> Vec<AccountId> {
        self.borrowed.iter().copied().filter(which).collect()
    }

    /// Tells it of those of the `cancelled` that it has not heard of.
    pub fn tell(&mut self, links: &mut Links, link: LinkId, mut cancelled: Vec<AccountId>) {
        cancelled.retain(|&account| self.told.insert(account));
        cancelled.sort_unstable();
        for part in cancelled.chunks(MAX_LISTED) {
            links.send(link, &FromBank::Cancelled(part.to_vec()));
        }
    }

    /// Lets it forget those that have ended.
    pub fn tell_ended(
        &mut self,
        links: &mut Links,
        link: LinkId,
        has_ended: impl FnMut(&AccountId) -> bool,
    ) {
        let ended: Vec<_> = self.told.extract_if(.., has_ended).collect();
        for part in ended.chunks(MAX_LISTED) {
            links.send(link, &FromBank::Ended(part.to_vec()));
        }
    }
}

#[test]
fn a_long_list_of_cancelled_scopes_is_sent_in_parts_and_each_only_once() {
    use allback_protocol::link::LinkCommand;
    use allback_protocol::{BankId, codec};

    let all: Vec<_> = (0..=3 * MAX_LISTED as u64).map(|n| AccountId::new(BankId(1), n)).collect();
    let (mut watcher, mut links, mut told) = (Watcher::default(), Links::default(), Vec::new());
    for _ in 0..2 {
        watcher.tell(&mut links, LinkId::Accepted(0), all.clone());
    }
    while let Some(LinkCommand::Send(_, frame)) = links.poll() {
        let Ok(FromBank::Cancelled(part)) = codec::decode(&frame) else { panic!("not a list") };
        assert!(part.len() <= MAX_LISTED);
        told.extend(part);
    }
    assert_eq!(told, all);
}
