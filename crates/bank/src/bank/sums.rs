//! Counts and returned credit for other banks, added up until they are sent.
//!
//! For a bank that cannot be reached they go on adding up. In its outbox they would come no sooner, and
//! would pile up for as long as their job runs. Here each account takes the same room however long that is.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use allback_credit::{Credit, Issuer, Ledger, Return, Share};
use allback_protocol::message::Lane;
use allback_protocol::{AccountId, BankId, EscrowId, JobId};
use serde::{Deserialize, Serialize};

use super::channel::{Channels, Item};
use super::directory::Directory;
use super::task_report::TaskReport;

/// After an outage, millions of sums may be owed to one bank. So many go at a time.
const SENT_AT_ONCE: usize = 32_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Sums {
    /// None of these is empty.
    by_bank: BTreeMap<BankId, Owed>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Owed {
    counts: BTreeMap<AccountId, TaskReport>,
    /// Those that are to wait in an escrow of that bank.
    #[serde(default)]
    escrowed: BTreeMap<(EscrowId, AccountId), TaskReport>,
    returns: BTreeMap<(AccountId, Issuer), Return>,
    #[serde(default)]
    slot_us: BTreeMap<JobId, u64>,
}

impl Owed {
    fn len(&self) -> usize {
        self.slot_us.len() + self.counts.len() + self.escrowed.len() + self.returns.len()
    }

    fn pop(&mut self) -> Option<Item> {
        // Costs go first, so that they are home before the credit that gives a cancelled job its verdict.
        if let Some((job, slot_us)) = self.slot_us.pop_first() {
            return Some(Item::Cost(job, slot_us));
        }
        let counts = self.counts.pop_first().map(|(_, report)| report);
        let counts = counts.or_else(|| Some(self.escrowed.pop_first()?.1));
        let counts = counts.map(|report| Item::TaskReport(Box::new(report)));
        counts.or_else(|| Some(Item::Return(self.returns.pop_first()?.1)))
    }
}

impl Sums {
    /// Takes a report that has nothing but counts.
    pub fn add_counts(&mut self, report: TaskReport, ledger: &mut Ledger) {
        fn add<K: Ord>(sum: Entry<K, TaskReport>, report: TaskReport, ledger: &mut Ledger) {
            match sum {
                Entry::Vacant(entry) => _ = entry.insert(report),
                Entry::Occupied(mut sum) => sum.get_mut().add_counts(report, ledger),
            }
        }
        let (account, escrow) =
            (report.share.account(), report.escrow.as_ref().map(Share::account));
        let owed = self.by_bank.entry(escrow.unwrap_or(account).home()).or_default();
        match escrow {
            None => add(owed.counts.entry(account), report, ledger),
            Some(escrow) => add(owed.escrowed.entry((escrow, account)), report, ledger),
        }
    }

    /// Takes a job's [cost](super::cost) that is in no report.
    pub fn add_cost(&mut self, home: BankId, job: JobId, slot_us: u64) {
        let sum = self.by_bank.entry(home).or_default().slot_us.entry(job).or_default();
        *sum = sum.saturating_add(slot_us);
    }

    /// Gives up what waits here of a job's cost, for a report that leaves sooner.
    pub fn take_cost(&mut self, job: JobId) -> u64 {
        let owed = self.by_bank.get_mut(&job.home());
        owed.and_then(|it| it.slot_us.get_mut(&job)).map_or(0, std::mem::take)
    }

    /// Takes credit that cannot go to its issuer for now.
    fn add_return(&mut self, credit: Return) {
        let (account, issuer, _) = credit.credit();
        let owed = self.by_bank.entry(issuer.bank(account)).or_default();
        match owed.returns.entry((account, issuer)) {
            Entry::Vacant(entry) => _ = entry.insert(credit),
            Entry::Occupied(mut sum) => sum.get_mut().add(credit),
        }
    }

    pub fn len(&self) -> usize {
        self.by_bank.values().map(Owed::len).sum()
    }

    /// The banks for which something waits, and can be sent.
    pub fn due(&self, directory: &Directory) -> impl Iterator<Item = BankId> {
        self.by_bank.keys().copied().filter(|&bank| can_send(bank, directory))
    }

    /// Sends some of that, and the credit that the ledger has for other banks.
    pub fn send(&mut self, ledger: &mut Ledger, directory: &Directory, channels: &mut Channels) {
        for (&bank, owed) in self.by_bank.iter_mut().filter(|it| can_send(*it.0, directory)) {
            let is_last = [bank, directory.own()].iter().any(|&it| directory.removal(it).is_some());
            let mut channel = channels.with(bank);
            let items = std::iter::from_fn(|| owed.pop());
            let most = if is_last { usize::MAX } else { SENT_AT_ONCE };
            items.take(most).for_each(|item| channel.push(Lane::Credit, &item));
        }
        self.by_bank.retain(|_, owed| owed.len() > 0);
        for (issuer, returns) in ledger.take_returns() {
            if can_send(issuer, directory) {
                let mut channel = channels.with(issuer);
                returns.into_iter().for_each(|it| channel.push(Lane::Credit, &Item::Return(it)));
            } else {
                returns.into_iter().for_each(|it| self.add_return(it));
            }
        }
    }

    /// All the credit here, with the bank that it is for.
    pub fn credit(&self) -> impl Iterator<Item = (BankId, Credit)> {
        self.by_bank.iter().flat_map(|(&bank, owed)| {
            let reports = owed.counts.values().chain(owed.escrowed.values());
            let shares = reports.flat_map(TaskReport::shares).map(Share::credit);
            shares.chain(owed.returns.values().map(Return::credit)).map(move |it| (bank, it))
        })
    }
}

/// Sums wait for a bank that cannot be reached, but one that is leaving can keep nothing.
fn can_send(to: BankId, directory: &Directory) -> bool {
    directory.get(to).is_none_or(|route| route.reachable)
        || directory.removal(directory.own()).is_some()
}

#[test]
fn very_many_sums_are_sent_a_part_at_a_time() {
    let (mut bank, mut other) = (super::Bank::new(BankId(1)), Ledger::new(BankId::FIRST, 64));
    for _ in 0..2 * SENT_AT_ONCE + 1 {
        bank.sums.add_counts(TaskReport::empty(other.open()), &mut bank.ledger);
    }
    for left in [SENT_AT_ONCE + 1, 1, 0] {
        assert!(bank.has_unsealed(Lane::Credit));
        bank.sums.send(&mut bank.ledger, &bank.directory, &mut bank.channels);
        assert_eq!(bank.sums.len(), left);
    }
    assert_eq!(bank.sums.due(&bank.directory).count(), 0);
}
