//! Keeps track of the credit that has left a bank or come to it, so that a count need not look for shares.

use std::ops::{Bound, RangeBounds};

use serde::{Deserialize, Serialize};

use crate::ledger::BookId;
use crate::{Credit, Recount};

/// For each account and issuer, how much more credit is out by one bank's books than that bank holds.
///
/// Nothing that a bank does by itself changes this: whatever it issues, it holds, and whatever it takes
/// back, it held. So it is enough to note what leaves and what arrives.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Balance {
    now: Recount,
    /// Where the count of an earlier moment goes on, if one is under way.
    unread: Option<Bound<BookId>>,
    /// That count: the books that have been read, and for the others, what undoes their later changes.
    count: Recount,
}

impl Balance {
    /// Notes credit that has left the bank, or a book that has arrived with so much out.
    pub fn raise(&mut self, (account, issuer, units): Credit) {
        self.add((account, issuer), units as i128);
    }

    /// Notes credit that has arrived, or a book that has left.
    pub fn lower(&mut self, (account, issuer, units): Credit) {
        self.add((account, issuer), -(units as i128));
    }

    /// Notes that this bank makes up for what a recount has found, by [`Recount::conclude`].
    pub fn make_up_for(&mut self, found: &Recount) {
        found.0.iter().for_each(|(&book, &units)| self.add(book, -units));
    }

    /// The balance at this moment.
    pub fn now(&self) -> &Recount {
        &self.now
    }

    /// Begins to count the balance as it is at this moment, and gives up any earlier count.
    pub fn begin_count(&mut self) {
        (self.unread, self.count) = (Some(Bound::Unbounded), Recount::default());
    }

    /// Whether a count has begun, and has books left to read.
    pub fn is_counting(&self) -> bool {
        self.unread.is_some()
    }

    /// Reads so many more books. Once none is left, [`Balance::count`] is complete.
    pub fn read(&mut self, books: usize) {
        let Some(from) = self.unread else { return };
        let mut unread = self.now.0.range((from, Bound::Unbounded));
        unread.by_ref().take(books).for_each(|(&book, &units)| self.count.add(book, units));
        self.unread = unread.next().map(|(&book, _)| Bound::Included(book));
    }

    /// The count, to which the caller may add what was on its way here when it began.
    pub fn count(&mut self) -> &mut Recount {
        &mut self.count
    }

    fn add(&mut self, book: BookId, units: i128) {
        self.now.add(book, units);
        if self.unread.is_some_and(|from| (from, Bound::Unbounded).contains(&book)) {
            self.count.add(book, -units);
        }
    }
}
