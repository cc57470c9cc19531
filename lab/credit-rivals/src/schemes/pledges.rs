//! Pledge and reissue: the real `allback-credit`.

use allback_credit::{BankId, Ledger, Pool, Return, Share};
use serde::{Serialize, Serializer};

use super::{Scheme, Stall};

#[derive(Serialize)]
pub struct Pledges {
    ledger: Ledger,
    #[serde(skip)]
    pool: Pool,
}

/// Is encoded without the account's id, which the rivals leave out too.
pub struct Bare<T>(T);

impl Scheme for Pledges {
    type Share = Bare<Share>;
    type Message = Vec<Bare<Return>>;

    fn new(bank: usize, note_units: u32) -> Self {
        let bank = BankId(bank.try_into().expect("too many banks"));
        Pledges { ledger: Ledger::new(bank, note_units), pool: Pool::default() }
    }

    fn open(&mut self) -> Self::Share {
        Bare(self.ledger.open())
    }

    fn commit(
        &mut self,
        _worker: usize,
        ended: &mut Vec<Self::Share>,
        began: usize,
    ) -> Result<Vec<Self::Share>, Stall> {
        let Pledges { ledger, pool } = self;
        let account = ended[0].0.account();
        (0..began).for_each(|_| pool.want(account));
        ended.drain(..).for_each(|Bare(share)| pool.deposit(ledger, share));
        let shares = (0..began).map(|_| Bare(pool.withdraw(ledger, account))).collect();
        pool.clear();
        Ok(shares)
    }

    fn receive(&mut self, _from: usize, returns: Self::Message) {
        returns.into_iter().for_each(|Bare(credit)| self.ledger.accept(credit));
    }

    fn settle(&mut self) -> bool {
        !self.ledger.settle().is_empty()
    }

    fn take_messages(&mut self) -> Vec<(usize, Self::Message)> {
        let returns = self.ledger.take_returns().into_iter();
        returns.map(|(to, sums)| (to.0.into(), sums.into_iter().map(Bare).collect())).collect()
    }

    fn sums(returns: &Self::Message) -> usize {
        returns.len()
    }

    fn records(&self) -> usize {
        self.ledger.credit_out().count()
    }
}

impl Serialize for Bare<Share> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.0.issuer(), self.0.units()).serialize(serializer)
    }
}

impl Serialize for Bare<Return> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (_account, issuer, units) = self.0.credit();
        (issuer, units).serialize(serializer)
    }
}
