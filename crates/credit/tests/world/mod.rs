//! Ledgers, the shares held at them, and the returns between them.

use std::collections::BTreeMap;

use allback_credit::{AccountId, BankId, Issuer, Ledger, Pool, Return, Share};
use proptest::sample::Index;

#[derive(Clone, Debug)]
pub enum Step {
    Open { bank: Index },
    Split { share: Index },
    Move { share: Index, to: Index },
    GiveBack { share: Index },
    Commit { bank: Index, ended: Vec<Index>, began: Vec<Index> },
    Settle { bank: Index },
    Send { bank: Index },
    Deliver { credit: Index },
}

pub struct World {
    ledgers: Vec<Ledger>,
    /// Each share, and the bank that it is at.
    held: Vec<(usize, Share)>,
    /// Returns arrive after any delay and in any order.
    in_transit: Vec<(BankId, Return)>,
    opened: Vec<AccountId>,
    closed: Vec<AccountId>,
}

impl World {
    pub fn new(banks: u16, note_units: u32) -> Self {
        let ledgers = (0..banks).map(|bank| Ledger::new(BankId(bank), note_units)).collect();
        let (held, in_transit, opened, closed) = Default::default();
        let mut world = World { ledgers, held, in_transit, opened, closed };
        world.open(0);
        world
    }

    /// Takes the steps, then gives everything back, and calls `check` all along the way.
    pub fn play(&mut self, steps: &[Step], check: fn(&World)) {
        for step in steps {
            self.take(step);
            check(self);
        }
        while let Some((bank, share)) = self.held.pop() {
            self.ledgers[bank].give_back(share);
            self.exchange_returns();
            check(self);
        }
        // The longest way home leads through every bank once, and then to the account.
        for _ in 0..self.ledgers.len() + 2 {
            self.exchange_returns();
            check(self);
        }
    }

    pub fn take(&mut self, step: &Step) {
        let banks = self.ledgers.len();
        match step {
            Step::Open { bank } => self.open(bank.index(banks)),
            Step::Split { share } => {
                if let Some((bank, mut share)) = pick(&mut self.held, share) {
                    let part = self.ledgers[bank].split(&mut share);
                    self.held.extend([(bank, share), (bank, part)]);
                }
            }
            Step::Move { share, to } => {
                if let Some((_, share)) = pick(&mut self.held, share) {
                    self.held.push((to.index(banks), share));
                }
            }
            Step::GiveBack { share } => {
                if let Some((bank, share)) = pick(&mut self.held, share) {
                    self.ledgers[bank].give_back(share);
                }
            }
            Step::Commit { bank, ended, began } => self.commit(bank.index(banks), ended, began),
            Step::Settle { bank } => self.settle(bank.index(banks)),
            Step::Send { bank } => self.send(bank.index(banks)),
            Step::Deliver { credit } => {
                if let Some((to, credit)) = pick(&mut self.in_transit, credit) {
                    self.deliver(to, credit);
                }
            }
        }
    }

    pub fn restore_ledgers(&mut self) {
        for ledger in &mut self.ledgers {
            *ledger = copy(ledger);
        }
    }

    /// All that the ledgers have told the outside.
    pub fn outputs(&self) -> String {
        format!("{:?}", (&self.held, &self.in_transit, &self.opened, &self.closed))
    }

    pub fn assert_conserved(&self) {
        let shares = self.held.iter().map(|(_, s)| (s.account(), s.issuer(), s.units().into()));
        let in_transit = self.in_transit.iter().map(|(_, credit)| credit.credit());
        let in_ledgers = self.ledgers.iter().flat_map(Ledger::credit_held);
        let out = self.ledgers.iter().flat_map(Ledger::credit_out);
        assert_eq!(add_up(shares.chain(in_transit).chain(in_ledgers)), add_up(out));
        assert!(self.held.iter().all(|(_, share)| share.units() > 0), "a share carries no credit");
    }

    pub fn assert_held_accounts_are_open(&self) {
        for (_, share) in &self.held {
            assert!(!self.closed.contains(&share.account()), "{share:?} outlived its account");
        }
    }

    pub fn assert_pledges_lead_home(&self) {
        let mut backers = BTreeMap::new();
        for (bank, ledger) in (0..).map(BankId).zip(&self.ledgers) {
            // Once its returns have left, a ledger holds nothing but pledges.
            let mut ledger = copy(ledger);
            drop(ledger.take_returns());
            for (account, backer, _) in ledger.credit_held() {
                let other = backers.insert((account, Issuer::Bank(bank)), backer);
                assert_eq!(other, None, "bank {bank} has two pledges for {account}");
            }
        }
        for (account, mut issuer, _) in self.ledgers.iter().flat_map(Ledger::credit_out) {
            for _ in 0..self.ledgers.len() {
                if issuer != Issuer::Account {
                    issuer = *backers.get(&(account, issuer)).expect("notes without a pledge");
                }
            }
            assert_eq!(issuer, Issuer::Account, "the pledges of {account} form a ring");
        }
    }

    pub fn assert_all_closed_once(&self) {
        let (mut opened, mut closed) = (self.opened.clone(), self.closed.clone());
        opened.sort();
        closed.sort();
        assert_eq!(opened, closed);
        assert!(opened.is_sorted_by(|a, b| a < b), "an account's id was reused");
    }

    pub fn assert_state_is_empty(&self) {
        assert!(self.in_transit.is_empty());
        for ledger in &self.ledgers {
            assert_eq!(ledger.credit_out().chain(ledger.credit_held()).next(), None);
            assert!(!ledger.has_returns());
        }
    }

    fn open(&mut self, bank: usize) {
        let share = self.ledgers[bank].open();
        self.opened.push(share.account());
        self.held.push((bank, share));
    }

    /// Ends some holders at `bank`, and begins others that refer to the same accounts.
    fn commit(&mut self, bank: usize, ended: &[Index], began: &[Index]) {
        let mut here: Vec<_> = self.held.extract_if(.., |(at, _)| *at == bank).collect();
        let ended: Vec<_> = ended.iter().filter_map(|index| pick(&mut here, index)).collect();
        self.held.append(&mut here);
        if ended.is_empty() {
            return;
        }
        let began: Vec<_> = began.iter().map(|index| index.get(&ended).1.account()).collect();

        let (mut pool, ledger) = (Pool::default(), &mut self.ledgers[bank]);
        began.iter().for_each(|&account| pool.want(account));
        ended.iter().for_each(|(_, share)| pool.cover(share.account()));
        assert_eq!(pool.uncovered(), []);
        ended.into_iter().for_each(|(_, share)| pool.deposit(ledger, share));
        for account in began {
            let share = pool.withdraw(ledger, account);
            assert_eq!(share.account(), account);
            self.held.push((bank, share));
        }
        pool.clear();
    }

    fn settle(&mut self, bank: usize) {
        for account in self.ledgers[bank].settle() {
            assert_eq!(usize::from(account.home().0), bank, "{account} closed away from home");
            self.closed.push(account);
        }
    }

    fn send(&mut self, bank: usize) {
        for (to, returns) in self.ledgers[bank].take_returns() {
            self.in_transit.extend(returns.into_iter().map(|credit| (to, credit)));
        }
    }

    fn deliver(&mut self, to: BankId, credit: Return) {
        let ledger = &mut self.ledgers[usize::from(to.0)];
        assert!(ledger.expects(&credit), "bank {to} does not expect {credit:?}");
        ledger.accept(credit);
    }

    /// Moves all credit that is on its way one hop further.
    fn exchange_returns(&mut self) {
        for bank in 0..self.ledgers.len() {
            self.settle(bank);
            self.send(bank);
        }
        while let Some((to, credit)) = self.in_transit.pop() {
            self.deliver(to, credit);
        }
    }
}

fn pick<T>(items: &mut Vec<T>, index: &Index) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(index.index(items.len())))
}

fn copy(ledger: &Ledger) -> Ledger {
    postcard::from_bytes(&postcard::to_stdvec(ledger).unwrap()).unwrap()
}

fn add_up(
    credit: impl Iterator<Item = (AccountId, Issuer, u128)>,
) -> BTreeMap<(AccountId, Issuer), u128> {
    let mut sums = BTreeMap::new();
    for (account, issuer, units) in credit.filter(|&(_, _, units)| units > 0) {
        *sums.entry((account, issuer)).or_default() += units;
    }
    sums
}
