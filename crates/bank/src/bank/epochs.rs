//! Holds tables back after a loss, until no stray run on any worker can refer to them.
//!
//! A task that was [lent](allback_protocol::loan) may be running on a worker that nobody can name:
//! A lent to B, B lent on to C, and B died. The task is rerun at once, and its job does not wait. But C
//! is live, so its references must stay good. So the bank keeps a share of each table concerned,
//! and begins a new epoch. It lets them go when every worker of every bank has cleared that.
//!
//! This is epoch-based reclamation, as in lock-free data structures. Many losses share one epoch.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::BankId;
use allback_protocol::loan::Epoch;
use serde::{Deserialize, Serialize};

use super::directory::Directory;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Epochs {
    current: Epoch,
    /// Shares, by the epoch that must be cleared before they go.
    held_back: BTreeMap<Epoch, Vec<Share>>,
    /// What the other banks were last told: the current epoch, and what this bank's workers had cleared.
    told: (Epoch, Epoch),
    /// What the workers of each other bank have cleared.
    cleared: BTreeMap<BankId, Epoch>,
}

/// What one bank tells the others whenever it changes.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct EpochNews {
    current: Epoch,
    cleared: Epoch,
    /// The banks whose workers its own may have lent to. The receiver may not know them all yet.
    banks: Vec<BankId>,
}

impl Epochs {
    /// No worker of this bank has made or taken a loan of a later epoch than this.
    pub fn current(&self) -> Epoch {
        self.current
    }

    /// Keeps shares of tables that this bank, or one of its workers, has lost track of.
    pub(super) fn hold_back(&mut self, shares: impl IntoIterator<Item = Share>) {
        self.hold_back_until(self.current.saturating_add(1), shares);
    }

    /// The same for what another bank has lost track of. That may be one epoch ahead, but no more:
    /// none begins before every bank has cleared the last.
    pub(super) fn hold_back_for_another(&mut self, shares: impl IntoIterator<Item = Share>) {
        self.hold_back_until(self.current.saturating_add(2), shares);
    }

    fn hold_back_until(&mut self, epoch: Epoch, shares: impl IntoIterator<Item = Share>) {
        let mut shares = shares.into_iter().peekable();
        if shares.peek().is_some() {
            self.held_back.entry(epoch).or_default().extend(shares);
        }
    }

    pub(super) fn handle_news(&mut self, from: BankId, news: EpochNews) {
        self.current = self.current.max(news.current);
        news.banks.into_iter().for_each(|bank| _ = self.cleared.entry(bank).or_default());
        self.cleared.insert(from, news.cleared);
    }

    /// What a bank that is new must hear.
    pub(super) fn news(&self, directory: &Directory) -> Option<EpochNews> {
        let (current, cleared) = self.told;
        (current > 0).then(|| EpochNews { current, cleared, banks: directory.ids().collect() })
    }

    /// Gives the shares that can go now, and any news for the other banks. `workers` are the epochs
    /// that the live workers of this bank have cleared.
    pub(super) fn advance(
        &mut self,
        own: BankId,
        workers: impl Iterator<Item = Epoch>,
        directory: &Directory,
    ) -> (Vec<Share>, Option<EpochNews>) {
        if self.held_back.is_empty() && self.told == (self.current, self.current) {
            return Default::default();
        }
        let cleared_here = workers.fold(self.current, Epoch::min);
        let is_member = |bank: &BankId| !directory.removal(*bank).is_some_and(|it| it.is_out());
        let others = directory.ids().chain(self.cleared.keys().copied()).filter(is_member);
        let cleared_there = |bank| self.cleared.get(&bank).copied().unwrap_or(0);
        let cleared =
            others.filter(|&bank| bank != own).map(cleared_there).fold(cleared_here, Epoch::min);

        let free = self.held_back.extract_if(..=cleared, |_, _| true);
        let free = free.flat_map(|(_, shares)| shares).collect();
        if cleared == self.current && !self.held_back.is_empty() {
            self.current += 1;
        }
        let state = (self.current, cleared_here);
        let is_news = std::mem::replace(&mut self.told, state) != state;
        (free, self.news(directory).filter(|_| is_news))
    }

    /// Whether [`Epochs::advance`] has more to do though nothing has happened: with no workers, a bank
    /// clears a new epoch at once.
    pub fn is_behind(&self, mut workers: impl Iterator<Item = Epoch>) -> bool {
        self.told.1 < self.current && workers.all(|cleared| cleared >= self.current)
    }

    pub(super) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.held_back.values().flatten()
    }

    /// Gives up a share, for the heir of a retiring bank to hold back instead.
    pub(super) fn bequeath(&mut self) -> Option<Share> {
        let mut epoch = self.held_back.first_entry()?;
        let share = epoch.get_mut().pop();
        if epoch.get().is_empty() {
            epoch.remove();
        }
        share
    }
}
