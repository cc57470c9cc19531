//! Indirection cells (Bevan, 1987). A share that is too small goes into a new cell, which hands out
//! credit of its own, and gives the share back when all that has returned.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::Serialize;

use super::{Scheme, Stall, divide};

/// A new cell for each share that is too small.
pub type ManyCells = Cells<false>;

/// A bank that has a cell gives such a share back, and hands out more of that cell's credit. This
/// is pledge and reissue as first designed, when home was a bank like any other.
pub type OneCell = Cells<true>;

#[derive(Serialize)]
pub struct Cells<const ONE: bool> {
    bank: usize,
    note_units: u64,
    made: u64,
    cells: BTreeMap<u64, Cell>,
    /// Units for each cell of each other bank.
    outbox: BTreeMap<usize, BTreeMap<u64, u64>>,
    closed: bool,
}

#[derive(Serialize)]
struct Cell {
    units_out: u64,
    /// The account is the cell that has none.
    content: Option<Share>,
}

#[derive(Serialize)]
pub struct Share {
    bank: usize,
    cell: u64,
    units: u64,
}

impl<const ONE: bool> Scheme for Cells<ONE> {
    type Share = Share;
    type Message = BTreeMap<u64, u64>;

    fn new(bank: usize, note_units: u32) -> Self {
        let (cells, outbox) = Default::default();
        Cells { bank, note_units: note_units.into(), made: 0, cells, outbox, closed: false }
    }

    fn open(&mut self) -> Share {
        self.cells.insert(0, Cell { units_out: self.note_units, content: None });
        Share { bank: self.bank, cell: 0, units: self.note_units }
    }

    fn commit(
        &mut self,
        _worker: usize,
        ended: &mut Vec<Share>,
        began: usize,
    ) -> Result<Vec<Share>, Stall> {
        // Credit of two cells does not add up, so the largest sum stays.
        let mut sums = BTreeMap::<_, u64>::new();
        ended.drain(..).for_each(|s| *sums.entry((s.bank, s.cell)).or_default() += s.units);
        ended.extend(sums.into_iter().map(|((bank, cell), units)| Share { bank, cell, units }));
        ended.sort_by_key(|share| share.units);
        let pooled = if began > 0 { ended.pop() } else { None };
        ended.drain(..).for_each(|share| self.give_back(share));

        let Share { bank, cell, units } = match pooled {
            None => return Ok(vec![]),
            Some(small) if small.units < began as u64 => self.enlarge(small, began),
            Some(share) => share,
        };
        Ok(divide(units, began).map(|units| Share { bank, cell, units }).collect())
    }

    fn receive(&mut self, _from: usize, returns: Self::Message) {
        for (cell, units) in returns {
            self.give_back(Share { bank: self.bank, cell, units });
        }
    }

    fn settle(&mut self) -> bool {
        self.closed
    }

    fn take_messages(&mut self) -> Vec<(usize, Self::Message)> {
        std::mem::take(&mut self.outbox).into_iter().collect()
    }

    fn sums(returns: &Self::Message) -> usize {
        returns.len()
    }

    fn records(&self) -> usize {
        self.cells.len()
    }
}

impl<const ONE: bool> Cells<ONE> {
    fn enlarge(&mut self, small: Share, holders: usize) -> Share {
        let units = self.note_units.max(holders as u64);
        let (cell, small) = match self.cells.entry(if ONE { 1 } else { self.made + 1 }) {
            Entry::Occupied(mut cell) => {
                cell.get_mut().units_out += units;
                (*cell.key(), Some(small))
            }
            Entry::Vacant(place) => {
                self.made = *place.key();
                place.insert(Cell { units_out: units, content: Some(small) });
                (self.made, None)
            }
        };
        small.into_iter().for_each(|small| self.give_back(small));
        Share { bank: self.bank, cell, units }
    }

    fn give_back(&mut self, mut share: Share) {
        while share.bank == self.bank {
            let cell = self.cells.get_mut(&share.cell).expect("a share's cell exists");
            cell.units_out -= share.units;
            if cell.units_out > 0 {
                return;
            }
            match self.cells.remove(&share.cell).and_then(|cell| cell.content) {
                Some(content) => share = content,
                None => return self.closed = true,
            }
        }
        *self.outbox.entry(share.bank).or_default().entry(share.cell).or_default() += share.units;
    }
}
