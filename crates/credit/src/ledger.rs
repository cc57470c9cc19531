//! Opens accounts, splits shares, takes them back, and notices when all are.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{AccountId, AccountMap, BankId, Credit, Issuer, Recount, Share};

/// Above these is room for as many unique serials as there can be others.
const UNIQUE_OFFSETS: Range<u64> = AccountId::FIRST_UNIQUE..(1 << 48) - AccountId::FIRST_UNIQUE;

/// One bank's books: the credit that is out in its name, and the credit that it owes to others.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ledger {
    bank: BankId,
    /// The removed banks whose books are here too.
    inherited: Vec<BankId>,
    note_units: u32,
    /// How many accounts have been opened here.
    opened: u64,
    /// What [`Ledger::open_unique`] adds to that.
    #[serde(default)]
    unique_offset: u64,
    books: AccountMap<BookId, Book>,
    /// Credit given back here since the last [`Ledger::take_returns`], added up.
    returns: FxHashMap<BookId, u128>,
    /// Books whose credit was all back at some moment since the last [`Ledger::settle`].
    emptied: Vec<BookId>,
}

/// Credit that is out. An account and an issue of notes differ only in what follows when it is back.
#[derive(Debug, Serialize, Deserialize)]
struct Book {
    units_out: u128,
    /// The share that backs an issue. An account's own credit needs none.
    pledge: Option<Share>,
}

/// Credit adds up only within one account and one issuer.
pub(crate) type BookId = (AccountId, Issuer);

/// The sum of many shares on their way back to their issuer.
#[derive(Debug, Serialize, Deserialize)]
#[must_use = "a dropped return keeps its account open for ever"]
pub struct Return {
    account: AccountId,
    issuer: Issuer,
    units: u128,
}

/// All of a ledger's books for one account, on their way from a retiring bank to its successor.
#[derive(Debug, Serialize, Deserialize)]
#[must_use = "dropped books leave their credit with nowhere to return"]
pub struct Books {
    account: AccountId,
    books: Vec<(Issuer, Book)>,
}

impl Books {
    /// The account that they are for.
    pub fn account(&self) -> AccountId {
        self.account
    }

    /// The credit that they say is out.
    pub fn credit_out(&self) -> impl Iterator<Item = Credit> {
        self.books.iter().map(|(issuer, book)| (self.account, *issuer, book.units_out))
    }

    /// The shares that back their notes.
    pub fn pledges(&self) -> impl Iterator<Item = &Share> {
        self.books.iter().filter_map(|(_, book)| book.pledge.as_ref())
    }
}

impl Return {
    pub(crate) fn new(account: AccountId, issuer: Issuer, units: u128) -> Return {
        Return { account, issuer, units }
    }

    /// Whose credit this is, and how much.
    pub fn credit(&self) -> Credit {
        (self.account, self.issuer, self.units)
    }

    /// Adds more of the same account and issuer.
    pub fn add(&mut self, more: Return) {
        assert_eq!((self.account, self.issuer), (more.account, more.issuer), "other credit");
        self.units += more.units;
    }
}

impl Ledger {
    /// Empty books. An account's first share has `note_units` of credit, and so has each note.
    pub fn new(bank: BankId, note_units: u32) -> Self {
        assert!(note_units > 0, "a note must carry credit");
        let (inherited, books, returns, emptied) = Default::default();
        Ledger { bank, inherited, note_units, opened: 0, unique_offset: 0, books, returns, emptied }
    }

    /// The account that would be opened next. Their serial numbers rise.
    pub fn next_account(&self) -> AccountId {
        AccountId::new(self.bank, self.opened)
    }

    /// Opens an account at this bank, and hands out its credit but for home's reserve.
    pub fn open(&mut self) -> Share {
        self.open_as(self.next_account())
    }

    /// The same for an account whose id must be no other's in any cluster. The serials of these rise too.
    pub fn open_unique(&mut self) -> Share {
        self.open_as(AccountId::new(self.bank, self.unique_offset + self.opened))
    }

    /// Has the serials of unique accounts leap ahead at random, away from those of any other ledger of this bank's id.
    pub fn leap(&mut self, random: u64) {
        let from = self.unique_offset.max(UNIQUE_OFFSETS.start);
        // Half of the room is left for later leaps.
        self.unique_offset = from + random % ((UNIQUE_OFFSETS.end - from) / 2 + 1);
    }

    /// Whether it has ever done that.
    pub fn has_leapt(&self) -> bool {
        self.unique_offset > 0
    }

    fn open_as(&mut self, account: AccountId) -> Share {
        self.opened += 1;
        let book = Book { units_out: self.note_units.into(), pledge: None };
        self.books.insert((account, Issuer::Account), book);
        Share { account, issuer: Issuer::Account, units: self.note_units }
    }

    /// Hands out more credit of an account whose books are here, unless it has closed.
    ///
    /// The caller must know that some other share is still out. Then this is the same as splitting
    /// that share, without having to find it.
    pub fn issue(&mut self, account: AccountId) -> Option<Share> {
        let (issuer, units) = (Issuer::Account, self.note_units);
        self.books.get_mut(&(account, issuer))?.units_out += u128::from(units);
        Some(Share { account, issuer, units })
    }

    /// Opens anew an account that was lost with its home, and of which no credit is left anywhere.
    pub fn revive(&mut self, account: AccountId) {
        self.books.get_or_insert((account, Issuer::Account), Book { units_out: 0, pledge: None });
    }

    /// Makes two shares of one. It never fails and never waits for another bank.
    pub fn split(&mut self, share: &mut Share) -> Share {
        self.split_among(share, 2)
    }

    /// Splits off the part of one holder, out of `holders` who are to have `share` between them.
    pub fn split_among(&mut self, share: &mut Share, holders: u32) -> Share {
        // Home passes on no other bank's notes. Most credit then returns straight to it, and few
        // pledges stand between the last share and the closing (journal/unsplittable-credit.md).
        if share.units == 1 || self.is_foreign_note_at_home(share) {
            self.reissue(share);
        }
        if share.units == 1 {
            // Even a whole note is too small to split.
            return self.issue_note(share.account);
        }
        let units = (share.units / holders).max(1);
        share.units -= units;
        Share { account: share.account, issuer: share.issuer, units }
    }

    /// Makes sure that a share of an account of this bank can be given back without a message.
    pub fn repatriate(&mut self, share: &mut Share) {
        if self.is_foreign_note_at_home(share) {
            self.reissue(share);
        }
    }

    fn is_foreign_note_at_home(&self, share: &Share) -> bool {
        share.account.home() == self.bank && share.issuer.bank(share.account) != self.bank
    }

    /// Swaps a share for a full note of this bank's.
    ///
    /// The first such share becomes the pledge and later ones are given back. So a pledge is always
    /// older than its issue, and no ring of pledges can form.
    fn reissue(&mut self, share: &mut Share) {
        let issue = (share.account, Issuer::Bank(self.bank));
        let book = self.books.get_or_insert(issue, Book { units_out: 0, pledge: None });
        let has_pledge = book.pledge.is_some();
        let note = self.issue_note(share.account);
        let old = mem::replace(share, note);
        if has_pledge {
            self.give_back(old);
        } else if share.account.home() == self.bank {
            self.book(issue).pledge = Some(self.take_reserve(share.account));
            self.give_back(old);
        } else {
            self.book(issue).pledge = Some(old);
        }
    }

    /// One unit of every account's credit stays at home, so that home's pledge waits for no one.
    pub(crate) fn take_reserve(&mut self, account: AccountId) -> Share {
        self.book((account, Issuer::Account)).units_out += 1;
        Share { account, issuer: Issuer::Account, units: 1 }
    }

    fn issue_note(&mut self, account: AccountId) -> Share {
        let (issuer, units) = (Issuer::Bank(self.bank), self.note_units);
        self.book((account, issuer)).units_out += u128::from(units);
        Share { account, issuer, units }
    }

    /// Takes a share that its holder no longer needs.
    pub fn give_back(&mut self, share: Share) {
        let Share { account, issuer, units } = share;
        self.accept(Return { account, issuer, units: units.into() });
    }

    /// Takes credit that another bank returned.
    ///
    /// # Panics
    /// If more comes back than went out: the books are then wrong, and so could a verdict be.
    pub fn accept(&mut self, credit: Return) {
        let id = (credit.account, credit.issuer);
        if !self.keeps(credit.issuer.bank(credit.account)) {
            *self.returns.entry(id).or_default() += credit.units;
            return;
        }
        let book = self.book(id);
        book.units_out =
            book.units_out.checked_sub(credit.units).expect("more credit came back than went out");
        if book.units_out == 0 {
            self.emptied.push(id);
        }
    }

    /// Whether this bank has at least as much credit out as `credit` would return.
    pub fn expects(&self, credit: &Return) -> bool {
        let book = self.books.get(&(credit.account, credit.issuer));
        book.is_some_and(|book| book.units_out >= credit.units)
    }

    /// Whether [`Ledger::settle`] has any book to look at.
    pub fn is_unsettled(&self) -> bool {
        !self.emptied.is_empty()
    }

    /// Ends the issues whose notes are all back, and names the accounts that have closed.
    pub fn settle(&mut self) -> Vec<AccountId> {
        let mut closed = Vec::new();
        while let Some(id @ (account, _)) = self.emptied.pop() {
            // An issue that emptied may have issued again since.
            if self.books.get(&id).is_some_and(|book| book.units_out == 0) {
                match self.books.remove(&id).and_then(|book| book.pledge) {
                    Some(pledge) => self.give_back(pledge),
                    None => closed.push(account),
                }
            }
        }
        closed
    }

    /// Whether [`Ledger::take_returns`] would give anything.
    pub fn has_returns(&self) -> bool {
        !self.returns.is_empty()
    }

    /// The credit owed to other banks, for each of them. The caller must deliver it exactly once.
    pub fn take_returns(&mut self) -> BTreeMap<BankId, Vec<Return>> {
        // Sorted, so that every replica of a bank sends the same bytes.
        let mut sums: Vec<_> = self.returns.drain().collect();
        sums.sort_unstable();
        let mut returns = BTreeMap::<_, Vec<_>>::new();
        for ((account, issuer), units) in sums {
            let sum = Return { account, issuer, units };
            returns.entry(issuer.bank(account)).or_default().push(sum);
        }
        returns
    }

    /// The credit that is out in this bank's name, in no order.
    pub fn credit_out(&self) -> impl Iterator<Item = Credit> {
        self.books.iter().map(|(&(account, issuer), book)| (account, issuer, book.units_out))
    }

    /// The credit that the ledger itself holds, as pledges and unsent returns, in no order.
    pub fn credit_held(&self) -> impl Iterator<Item = Credit> {
        self.pledges().map(Share::credit).chain(self.unsent())
    }

    /// How much more of one account's credit this ledger has out than it holds itself, but for unsent returns.
    pub fn recount(&self, account: AccountId) -> Recount {
        let mut recount = Recount::default();
        let banks = self.inherited.iter().chain([&self.bank]);
        for issuer in banks.map(|&bank| Issuer::Bank(bank)).chain([Issuer::Account]) {
            if let Some(Book { units_out, pledge }) = self.books.get(&(account, issuer)) {
                recount.count_out((account, issuer, *units_out));
                pledge.iter().for_each(|pledge| recount.count_held(pledge.credit()));
            }
        }
        recount
    }

    /// The shares that back this bank's notes, in no order.
    pub fn pledges(&self) -> impl Iterator<Item = &Share> {
        self.books.iter().filter_map(|(_, book)| book.pledge.as_ref())
    }

    /// What [`Ledger::take_returns`] would give, in no order.
    pub fn unsent(&self) -> impl Iterator<Item = Credit> {
        self.returns.iter().map(|(&(account, issuer), &sum)| (account, issuer, sum))
    }

    /// Gives up one account's books, for another bank to [adopt](Ledger::adopt). Settle first.
    pub fn take_books(&mut self) -> Option<Books> {
        let keys = self.books.first_keys();
        let &(account, _) = keys.first()?;
        let books = keys.iter().filter_map(|key| Some((key.1, self.books.remove(key)?)));
        Some(Books { account, books: books.collect() })
    }

    /// Takes another bank's books. They take no returns until that bank is [inherited](Ledger::inherit).
    pub fn adopt(&mut self, Books { account, books }: Books) {
        books.into_iter().for_each(|(issuer, book)| self.books.insert((account, issuer), book));
    }

    /// From now on, credit that `bank` issued comes back here.
    pub fn inherit(&mut self, bank: BankId) {
        self.inherited.push(bank);
    }

    pub(crate) fn keeps(&self, bank: BankId) -> bool {
        bank == self.bank || self.inherited.contains(&bank)
    }

    pub(crate) fn has_book(&self, account: AccountId, issuer: Issuer) -> bool {
        self.books.contains_key(&(account, issuer))
    }

    pub(crate) fn open_book(
        &mut self,
        account: AccountId,
        issuer: Issuer,
        units_out: u128,
        pledge: Option<Share>,
    ) {
        self.books.insert((account, issuer), Book { units_out, pledge });
    }

    fn book(&mut self, id: BookId) -> &mut Book {
        self.books.get_mut(&id).expect("credit is out that no book records")
    }
}
