//! Holds tables back after a loss, until no orphan run on any worker can refer to them.
//!
//! A task that was [lent](allback_protocol::loan) may be running on a worker that nobody can name:
//! A lent to B, B lent on to C, and B died. The task is rerun at once, and its job does not wait. But C
//! is live, so its references must stay good. So the bank keeps a share of each table concerned,
//! and begins a new epoch. It lets them go when every worker of every bank has cleared that.
//!
//! This is epoch-based reclamation, as in lock-free data structures. Many losses share one epoch.
//!
//! A bank that is down clears nothing, and its workers are not fenced, so it can never just be skipped.
//! The others draw a **circle** instead: each logs that neither it nor its workers will send anything
//! outside. A table that is opened once all of them keep to that is unknown outside the circle, so only
//! the circle has to clear its epoch. Older tables wait for every bank. `models/src/circles.rs` checks this.
//!
//! Banks that draw different circles hear different banks. They **relay** what those have cleared, so
//! two that are apart still finish their epochs by way of a third. So do the shares that their workers
//! need for that, of the tables that they have borrowed from each other.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::loan::{Cleared, Epoch};
use allback_protocol::{BankId, TableId};
use serde::{Deserialize, Serialize};

use super::directory::Directory;

/// Epochs come in rounds of this many, and no round begins before every bank has cleared the last. So
/// no bank is more than a round ahead of another. Only circles use the epochs within a round.
const ROUND: Epoch = 1 << 32;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Epochs {
    current: Epoch,
    circle: Option<Circle>,
    /// Shares, by the epoch that must be cleared before they go.
    held_back: BTreeMap<Epoch, Vec<Share>>,
    /// What the other banks were last told.
    told: EpochProgress,
    /// What each of them has last said.
    heard: BTreeMap<BankId, EpochProgress>,
    /// What third banks have said that each has cleared, for all tables. That stays true however old it is.
    hearsay: BTreeMap<BankId, Epoch>,
    /// What this one last relayed of that and of what it has heard.
    relayed: BTreeMap<BankId, Epoch>,
    /// For banks outside the circle, one inside that reaches them.
    detours: BTreeMap<BankId, BankId>,
}

/// How far a bank has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct EpochProgress {
    current: Epoch,
    /// What all of its workers have cleared.
    cleared: Cleared,
    circle: Option<Circle>,
}

/// The only banks to which a bank sends batches, and to whose workers its own send datagrams.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Circle {
    /// In order, and itself among them.
    banks: Vec<BankId>,
    /// The epoch that began with it. A worker that has heard of this epoch keeps to the circle.
    since: Epoch,
    new_tables: Option<NewTables>,
}

/// A bank's tables from serial number `first` on were opened after its circle had cleared `cleared`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct NewTables {
    cleared: Epoch,
    first: u64,
}

/// What one bank tells the others whenever it changes.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct EpochNews {
    progress: EpochProgress,
    /// The banks whose workers its own may have lent to. The receiver may not know them all yet.
    banks: Vec<BankId>,
    /// What others have cleared for all tables. If it lists any, it lists all to whose workers theirs may have lent.
    relayed: BTreeMap<BankId, Epoch>,
}

impl Epochs {
    /// No worker of this bank has made or taken a loan of a later epoch than this.
    pub fn current(&self) -> Epoch {
        self.current
    }

    /// The banks of this one's circle, while it leaves any out.
    pub fn circle(&self) -> Option<&[BankId]> {
        self.circle.as_ref().map(|circle| &circle.banks[..])
    }

    /// The epoch after which this bank's tables count as new, once its circle holds.
    pub fn new_since(&self) -> Option<Epoch> {
        Some(self.circle.as_ref()?.new_tables?.cleared)
    }

    /// Whether nothing may be sent to `bank`. It might learn of a table that will be freed without its word.
    pub fn shuts_out(&self, bank: BankId) -> bool {
        self.circle().is_some_and(|banks| !banks.contains(&bank))
    }

    /// A bank in this one's circle that has both this one and `bank`, which is shut out, in its own.
    fn go_between(&self, own: BankId, bank: BankId) -> Option<BankId> {
        let reaches_both = |third: &BankId| {
            let circle = self.heard.get(third).and_then(|it| it.circle.as_ref());
            circle.is_none_or(|it| it.banks.contains(&own) && it.banks.contains(&bank))
        };
        self.circle()?.iter().copied().filter(|&third| third != own).find(reaches_both)
    }

    /// Finds the [detours](Epochs::way_to) anew, and gives the banks to which the way has changed.
    pub(super) fn find_detours(&mut self, own: BankId, directory: &Directory) -> Vec<BankId> {
        let outside = directory.ids().filter(|&bank| self.shuts_out(bank));
        let detours =
            outside.filter_map(|bank| Some((bank, self.go_between(own, bank)?))).collect();
        let before = std::mem::replace(&mut self.detours, detours);
        directory.ids().filter(|bank| before.get(bank) != self.detours.get(bank)).collect()
    }

    /// Where to send what must reach `bank` for an epoch to be cleared: there, or to one that passes it on.
    pub(super) fn way_to(&self, bank: BankId) -> BankId {
        self.detours.get(&bank).copied().unwrap_or(bank)
    }

    /// Draws a circle, or opens it. That is safe at any time, but all tables so far then count as old.
    pub(super) fn set_circle(&mut self, banks: Option<Vec<BankId>>) {
        if self.circle() != banks.as_deref() {
            self.current += 1;
            let since = self.current;
            self.circle = banks.map(|banks| Circle { banks, since, new_tables: None });
        }
    }

    /// Keeps shares of tables that this bank, or one of its workers, has lost track of.
    pub(super) fn hold_back(&mut self, shares: impl IntoIterator<Item = Share>) {
        self.hold_back_past(self.current, shares);
    }

    /// The same for what another bank has lost track of, in an epoch that is at most a round ahead.
    pub(super) fn hold_back_for_another(&mut self, shares: impl IntoIterator<Item = Share>) {
        self.hold_back_past(end_of_round(self.current.saturating_add(ROUND)), shares);
    }

    /// The same for lines that are known to be of no later `epoch` than this.
    pub(super) fn hold_back_past(&mut self, epoch: Epoch, shares: impl IntoIterator<Item = Share>) {
        let mut shares = shares.into_iter().peekable();
        if shares.peek().is_some() {
            self.held_back.entry(epoch.saturating_add(1)).or_default().extend(shares);
        }
    }

    pub(super) fn handle_news(&mut self, from: BankId, news: EpochNews) {
        self.current = self.current.max(news.progress.current);
        news.banks.into_iter().for_each(|bank| _ = self.heard.entry(bank).or_default());
        self.heard.insert(from, news.progress);
        for (bank, cleared) in news.relayed {
            self.heard.entry(bank).or_default();
            let known = self.hearsay.entry(bank).or_default();
            *known = cleared.max(*known);
        }
    }

    /// What a bank that is new must hear.
    pub(super) fn news(&self, directory: &Directory) -> Option<EpochNews> {
        let (progress, relayed) = (self.told.clone(), self.relayed.clone());
        let news = || EpochNews { progress, banks: directory.ids().collect(), relayed };
        (self.told.current > 0).then(news)
    }

    /// Gives the shares that can go now, and any news for the other banks. `workers` are the epochs
    /// that the live workers of this bank have cleared, and `next` is the next table that it would open.
    pub(super) fn advance(
        &mut self,
        next: TableId,
        workers: impl Iterator<Item = Cleared>,
        directory: &Directory,
    ) -> (Vec<Share>, Option<EpochNews>) {
        let own = next.home();
        let relayed = self.to_relay(own, directory);
        if self.held_back.is_empty()
            && self.circle.is_none()
            && self.told.cleared.all == self.current
            && self.relayed == relayed
        {
            return Default::default();
        }
        let cleared_here = workers.fold(Cleared::at(self.current), Cleared::min);
        let others = self.others(own, directory);
        let cleared = others.map(|bank| self.cleared_at(bank)).fold(cleared_here.all, Epoch::min);

        let mut free = self.take_held_back(cleared);
        if cleared == self.current && !self.held_back.is_empty() {
            self.current = end_of_round(self.current) + 1;
        } else {
            free.extend(self.advance_in_circle(next, cleared_here).into_iter().flatten());
        }
        let progress = EpochProgress {
            current: self.current,
            cleared: cleared_here,
            circle: self.circle.clone(),
        };
        let is_news = self.told != progress || self.relayed != relayed;
        (self.told, self.relayed) = (progress, relayed);
        (free, is_news.then(|| self.news(directory)).flatten())
    }

    /// The other banks whose workers may have loans, some of them twice.
    fn others(&self, own: BankId, directory: &Directory) -> impl Iterator<Item = BankId> {
        let is_member = |bank| !directory.removal(bank).is_some_and(|it| it.is_out());
        let known = directory.ids().chain(self.heard.keys().copied());
        known.filter(move |&bank| bank != own && is_member(bank))
    }

    /// The last epoch that the workers of another bank are known to have cleared for all tables.
    fn cleared_at(&self, bank: BankId) -> Epoch {
        let said = self.heard.get(&bank).map_or(0, |it| it.cleared.all);
        said.max(self.hearsay.get(&bank).copied().unwrap_or(0))
    }

    /// Nothing, as long as the banks in this one's circle have drawn the same.
    fn to_relay(&self, own: BankId, directory: &Directory) -> BTreeMap<BankId, Epoch> {
        let circle_of = |bank| Some(&self.heard.get(&bank)?.circle.as_ref()?.banks[..]);
        let mut near = directory.ids().filter(|&bank| bank != own && !self.shuts_out(bank));
        if near.all(|bank| circle_of(bank) == self.circle()) {
            return BTreeMap::new();
        }
        self.others(own, directory).map(|bank| (bank, self.cleared_at(bank))).collect()
    }

    /// Gives the shares that can go without a word from outside, if all in the circle have drawn the same.
    fn advance_in_circle(&mut self, next: TableId, cleared_here: Cleared) -> Option<Vec<Share>> {
        let (own, circle) = (next.home(), self.circle.as_ref()?);
        let others = || circle.banks.iter().copied().filter(|&bank| bank != own);
        let (mut since, mut new_tables) = (circle.since, BTreeMap::new());
        for bank in others() {
            let theirs = self.heard.get(&bank)?.circle.as_ref();
            let theirs = theirs.filter(|theirs| theirs.banks == circle.banks)?;
            since = since.max(theirs.since);
            new_tables.insert(bank, theirs.new_tables);
        }
        let cleared_there = others().map(|bank| self.heard[&bank].cleared);
        let cleared = cleared_there.fold(cleared_here, Cleared::min).inside;
        if cleared < since {
            return None;
        }
        // What was new in another bank's earlier circle may have left it in the meantime.
        let is_current = |tables: &NewTables| tables.cleared >= since;
        let ours = &mut self.circle.as_mut()?.new_tables;
        *ours = ours.filter(is_current).or(Some(NewTables { cleared, first: next.serial() }));
        new_tables.insert(own, *ours);

        let is_new = |share: &Share| {
            let (home, serial) = (share.account().home(), share.account().serial());
            let tables = new_tables.get(&home).copied().flatten();
            tables.is_some_and(|tables| is_current(&tables) && serial >= tables.first)
        };
        let (new, old): (Vec<_>, _) = self.take_held_back(cleared).into_iter().partition(is_new);
        let last = end_of_round(self.current);
        self.hold_back_past(last, old);
        if cleared == self.current && self.held_back.range(..=last).next().is_some() {
            self.current += 1;
        }
        Some(new)
    }

    fn take_held_back(&mut self, cleared: Epoch) -> Vec<Share> {
        self.held_back.extract_if(..=cleared, |_, _| true).flat_map(|(_, shares)| shares).collect()
    }

    /// Whether [`Epochs::advance`] has more to do though nothing has happened: with no workers, a bank
    /// clears a new epoch at once.
    pub fn is_behind(&self, mut workers: impl Iterator<Item = Cleared>) -> bool {
        self.told.cleared.all < self.current && workers.all(|cleared| cleared.all >= self.current)
    }

    pub(super) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.held_back.values().flatten()
    }

    /// Gives up a share, for the successor of a retiring bank to hold back instead.
    pub(super) fn take_share(&mut self) -> Option<Share> {
        let mut epoch = self.held_back.first_entry()?;
        let share = epoch.get_mut().pop();
        if epoch.get().is_empty() {
            epoch.remove();
        }
        share
    }
}

/// The last epoch of the round that `epoch` is in.
fn end_of_round(epoch: Epoch) -> Epoch {
    epoch | (ROUND - 1)
}
