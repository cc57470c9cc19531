//! Holds tables back after a loss, until no orphan run on a worker of this bank can refer to them.
//!
//! A task that was [lent](allback_protocol::loan) may be running on a worker that nobody can name:
//! A lent to B, B lent on to C, and B died. The task is rerun at once, and its job does not wait. But C
//! is live, so its references must stay good. So the bank keeps a share of each table concerned,
//! and begins a new epoch. It lets them go when all of its workers have cleared that. No loan leaves
//! its bank, so no other bank has a say.
//!
//! This is epoch-based reclamation, as in lock-free data structures. Many losses share one epoch.

use std::collections::BTreeMap;

use allback_credit::{Ledger, Share};
use allback_protocol::TableId;
use allback_protocol::loan::{Cleared, Epoch};
use allback_protocol::message::Lane;
use serde::{Deserialize, Serialize};

use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Epochs {
    current: Epoch,
    /// Shares, by the epoch that must be cleared before they go.
    held_back: BTreeMap<Epoch, Vec<Share>>,
    /// Those of them that have passed [`Cleared::own`], and must wait for [`Cleared::all`] too.
    #[serde(default)]
    awaiting_all: BTreeMap<Epoch, Vec<Share>>,
}

impl Epochs {
    /// No worker of this bank has made or taken a loan of a later epoch than this.
    pub fn current(&self) -> Epoch {
        self.current
    }

    /// Keeps shares of tables that this bank, or one of its workers, has lost track of.
    pub(crate) fn hold_back(&mut self, shares: impl IntoIterator<Item = Share>) {
        let mut shares = shares.into_iter().peekable();
        if shares.peek().is_some() {
            self.held_back.entry(self.current + 1).or_default().extend(shares);
        }
    }

    /// Gives the shares that can go now. `workers` are the epochs that the live workers have cleared.
    ///
    /// A table `is_self_contained` if its home is here and it contains no other. Any other table may be all
    /// that keeps one for whose share a worker is still waiting, because its home is down.
    pub(crate) fn advance(
        &mut self,
        workers: impl Iterator<Item = Cleared>,
        is_self_contained: impl Fn(TableId) -> bool,
    ) -> Vec<Share> {
        if self.held_back.is_empty() && self.awaiting_all.is_empty() {
            return Vec::new();
        }
        let (slowest, before) = (workers.reduce(Cleared::min), Cleared::at(self.current));
        let may_begin = slowest.is_none_or(|it| it.own >= self.current);
        self.current += u64::from(may_begin && self.held_back.contains_key(&(self.current + 1)));
        // With no workers, even the new epoch is clear: whoever joins takes no loan from before it.
        let cleared = slowest.map_or(Cleared::at(self.current), |it| it.min(before));

        let mut free = Vec::new();
        for (epoch, mut shares) in self.held_back.extract_if(..=cleared.own, |_, _| true) {
            free.extend(shares.extract_if(.., |share| is_self_contained(share.account())));
            if !shares.is_empty() {
                self.awaiting_all.entry(epoch).or_default().extend(shares);
            }
        }
        free.extend(self.awaiting_all.extract_if(..=cleared.all, |_, _| true).flat_map(|it| it.1));
        free
    }

    pub(crate) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.held_back.values().chain(self.awaiting_all.values()).flatten()
    }

    /// Keeps an account open until the workers of every bank have cleared an epoch. A table of a lost bank no
    /// longer keeps what is inside it, and a worker of any bank may have counted on that.
    pub(crate) fn hold_back_everywhere(
        &mut self,
        mut share: Share,
        ledger: &mut Ledger,
        directory: &Directory,
        channels: &mut Channels,
    ) {
        for bank in directory.others() {
            let item = Item::HeldBack(ledger.split(&mut share));
            channels.with(bank).push(Lane::Credit, &item);
        }
        self.hold_back([share]);
    }
}

#[test]
fn a_worker_that_waits_for_another_bank_delays_only_the_tables_that_may_lead_there() {
    let mut ledger = allback_credit::Ledger::new(allback_protocol::BankId::FIRST, 64);
    let (mut epochs, shares) = (Epochs::default(), [ledger.open(), ledger.open()]);
    let [plain, outer] = shares.each_ref().map(Share::account);
    epochs.hold_back(shares);
    let mut advance = |all, own| {
        let workers = [Cleared::at(1), Cleared { all, own }].into_iter();
        Vec::from_iter(epochs.advance(workers, |it| it == plain).iter().map(Share::account))
    };
    assert_eq!([advance(0, 0), advance(0, 1), advance(1, 1)], [vec![], vec![plain], vec![outer]]);
}
