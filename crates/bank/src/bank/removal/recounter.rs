//! How far one bank has come with counting the credit after a loss, and the losses that must wait.

use std::collections::BTreeSet;

use allback_credit::{Balance, Loss, Recount};
use allback_protocol::BankId;
use allback_protocol::message::Lane;
use serde::{Deserialize, Serialize};

/// The recount that is under way, if there is one.
///
/// A bank reports its count once, and only when nothing that belongs in it is on its way any more.
/// Whatever is heard of a recount that a later loss has overtaken is ignored.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Recounter {
    /// How many banks had been lost when it began. That tells it from earlier ones.
    number: Option<usize>,
    /// The lanes whose items were on their way at the cut, and are still to be counted. That of a lost
    /// bank's credit brings nothing, and ends only once that bank must have missed this one.
    awaited: BTreeSet<(BankId, Lane)>,
    has_reported: bool,
    /// At the first bank: the sum of the counts so far, and whose are complete.
    total: Recount,
    reported: BTreeSet<BankId>,
}

/// At the first bank: the losses of accounts whose books a retiring bank is handing over, each with the
/// banks that were lost. One bank hands over at a time, so they are all of that one.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct PendingLosses(Vec<(Loss, Vec<BankId>)>);

impl Recounter {
    pub fn begin(number: usize, awaited: BTreeSet<(BankId, Lane)>) -> Recounter {
        Recounter { number: Some(number), awaited, ..Recounter::default() }
    }

    pub fn is_on(&self) -> bool {
        self.number.is_some()
    }

    /// Whether what arrives in this lane was sent before its sender's cut.
    pub fn awaits(&self, from: BankId, lane: Lane) -> bool {
        self.awaited.contains(&(from, lane))
    }

    /// What follows in this lane was sent after the cut.
    pub fn handle_cut(&mut self, number: usize, from: BankId, lane: Lane) {
        if self.number == Some(number) {
            self.awaited.remove(&(from, lane));
        }
    }

    pub fn handle_parting(&mut self, lost: BankId) {
        self.awaited.remove(&(lost, Lane::Credit));
    }

    pub fn can_report(&self) -> bool {
        self.is_on() && self.awaited.is_empty() && !self.has_reported
    }

    /// Up to so many `books` of this bank's count, once that is complete. `None` follows the last part.
    pub fn report(&mut self, balance: &mut Balance, books: usize) -> Vec<(usize, Option<Recount>)> {
        let is_complete = self.can_report() && !balance.is_counting();
        let Some(number) = self.number.filter(|_| is_complete) else { return Vec::new() };
        let part = balance.count().take_part(books);
        self.has_reported = balance.count().is_empty();
        [(number, Some(part))]
            .into_iter()
            .chain(self.has_reported.then_some((number, None)))
            .collect()
    }

    /// At the first bank: takes what [`Recounter::report`] gave at bank `from`.
    pub fn handle_report(&mut self, number: usize, from: BankId, part: Option<Recount>) {
        match part {
            _ if self.number != Some(number) => {}
            Some(part) => self.total.merge(part),
            None => _ = self.reported.insert(from),
        }
    }

    pub fn has_counts_of(&self, mut members: impl Iterator<Item = BankId>) -> bool {
        self.is_on() && members.all(|bank| self.reported.contains(&bank))
    }

    /// Takes out up to so many `books` of the sum of all counts, and says whether they were the last.
    pub fn take_missing(&mut self, books: usize) -> (Recount, bool) {
        (self.total.take_part(books), self.total.is_empty())
    }
}

impl PendingLosses {
    pub fn iter(&self) -> impl Iterator<Item = &Loss> {
        self.0.iter().map(|(loss, _)| loss)
    }

    pub fn push(&mut self, loss: Loss, lost: Vec<BankId>) {
        self.0.push((loss, lost));
    }

    pub fn has_any_of(&self, home: BankId) -> bool {
        self.0.last().is_some_and(|(loss, _)| loss.account().home() == home)
    }

    pub fn pop_of(&mut self, home: BankId) -> Option<(Loss, Vec<BankId>)> {
        self.has_any_of(home).then(|| self.0.pop())?
    }
}

#[test]
fn a_bank_reports_once_and_only_after_the_cut_in_every_lane() {
    let (other, mut balance) = (BankId(1), Balance::default());
    let mut recounter = Recounter::begin(2, Lane::ALL.map(|lane| (other, lane)).into());
    recounter.handle_cut(2, other, Lane::Credit);
    recounter.handle_cut(1, other, Lane::Work);
    assert!(recounter.awaits(other, Lane::Work), "that cut was for an earlier loss");
    assert!(recounter.report(&mut balance, 10).is_empty());

    recounter.handle_cut(2, other, Lane::Work);
    assert!(matches!(recounter.report(&mut balance, 10)[..], [(2, Some(_)), (2, None)]));
    assert!(recounter.report(&mut balance, 10).is_empty());
}

#[test]
fn a_count_for_an_earlier_loss_does_not_complete_a_recount() {
    let (mut recounter, members) = (Recounter::begin(2, BTreeSet::new()), [0, 1].map(BankId));
    recounter.handle_report(2, members[0], None);
    recounter.handle_report(1, members[1], None);
    assert!(!recounter.has_counts_of(members.into_iter()));
    recounter.handle_report(2, members[1], None);
    assert!(recounter.has_counts_of(members.into_iter()));
}
