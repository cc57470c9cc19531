//! Whole units that all go back to home (Bevan; Watson and Watson, 1987).

use std::collections::BTreeMap;

use serde::Serialize;

use super::{HOME, Scheme, Stall, divide};

/// Gives up when a commit has fewer units than holders.
pub type Halving = Units<false>;

/// Such a commit waits for a loan from home. Only its own worker waits, and home's never do.
pub type Borrowing = Units<true>;

#[derive(Serialize)]
pub struct Units<const BORROWS: bool> {
    note_units: u64,
    /// At home, while the account is open.
    units_out: Option<u64>,
    /// The workers that wait, and whether their loans have come.
    loans: BTreeMap<usize, bool>,
    outbox: BTreeMap<usize, Message>,
}

#[derive(Default, Serialize)]
pub struct Message {
    returned_units: u64,
    /// Workers that ask home for a loan, or that home grants one to.
    loans: Vec<usize>,
}

impl<const BORROWS: bool> Scheme for Units<BORROWS> {
    type Share = u64;
    type Message = Message;

    fn new(_bank: usize, note_units: u32) -> Self {
        let (loans, outbox) = Default::default();
        Units { note_units: note_units.into(), units_out: None, loans, outbox }
    }

    fn open(&mut self) -> u64 {
        *self.units_out.insert(self.note_units)
    }

    fn commit(
        &mut self,
        worker: usize,
        ended: &mut Vec<u64>,
        began: usize,
    ) -> Result<Vec<u64>, Stall> {
        let mut units: u64 = ended.iter().sum();
        if units < began as u64 {
            units += self.borrow(worker, began)?;
        }
        ended.clear();
        if began == 0 {
            match &mut self.units_out {
                Some(units_out) => *units_out -= units,
                None => self.outbox.entry(HOME).or_default().returned_units += units,
            }
        }
        Ok(divide(units, began).collect())
    }

    fn receive(&mut self, from: usize, message: Message) {
        let Some(units_out) = &mut self.units_out else {
            return self.loans.extend(message.loans.into_iter().map(|worker| (worker, true)));
        };
        *units_out -= message.returned_units;
        for worker in message.loans {
            *units_out += self.note_units;
            self.outbox.entry(from).or_default().loans.push(worker);
        }
    }

    fn settle(&mut self) -> bool {
        self.units_out.take_if(|units| *units == 0).is_some()
    }

    fn take_messages(&mut self) -> Vec<(usize, Message)> {
        std::mem::take(&mut self.outbox).into_iter().collect()
    }

    fn sums(message: &Message) -> usize {
        usize::from(message.returned_units > 0) + message.loans.len()
    }

    fn records(&self) -> usize {
        usize::from(self.units_out.is_some()) + self.loans.len()
    }
}

impl<const BORROWS: bool> Units<BORROWS> {
    fn borrow(&mut self, worker: usize, holders: usize) -> Result<u64, Stall> {
        if !BORROWS {
            return Err(Stall::Exhausted);
        }
        if let Some(units_out) = &mut self.units_out {
            let loan = self.note_units.max(holders as u64);
            *units_out += loan;
            return Ok(loan);
        }
        let has_come = *self.loans.entry(worker).or_insert_with(|| {
            self.outbox.entry(HOME).or_default().loans.push(worker);
            false
        });
        if !has_come {
            return Err(Stall::Waiting);
        }
        assert!(self.note_units >= holders as u64, "one loan must cover a commit");
        self.loans.remove(&worker);
        Ok(self.note_units)
    }
}
