//! Exact fractions (Mattern, 1989). A share is 2^-k and is written as k, so it never runs out.
//! Home keeps the sum of what is out, which has no more binary ones than there are shares.

use std::collections::BTreeSet;
use std::mem;

use serde::{Serialize, Serializer};

use super::{HOME, Scheme, Stall};

#[derive(Serialize)]
pub struct Fractions {
    /// At home, while the account is open.
    out: Option<Sum>,
    returns: Sum,
}

/// A binary fraction, as the places of its ones.
#[derive(Default)]
pub struct Sum(BTreeSet<u64>);

impl Scheme for Fractions {
    type Share = u64;
    type Message = Sum;

    fn new(_bank: usize, _note_units: u32) -> Self {
        Fractions { out: None, returns: Sum::default() }
    }

    fn open(&mut self) -> u64 {
        self.out = Some(Sum([0].into()));
        0
    }

    fn commit(
        &mut self,
        _worker: usize,
        ended: &mut Vec<u64>,
        began: usize,
    ) -> Result<Vec<u64>, Stall> {
        let mut pool = Sum::default();
        ended.drain(..).for_each(|place| pool.add(place));
        let mut shares: Vec<_> = pool.0.into_iter().collect();
        // The smallest go back, and the largest are halved.
        shares.drain(began.min(shares.len())..).for_each(|place| self.returns.add(place));
        while shares.len() < began {
            let half = shares.remove(0) + 1;
            let at = shares.partition_point(|&place| place <= half);
            shares.splice(at..at, [half, half]);
        }
        Ok(shares)
    }

    fn receive(&mut self, _from: usize, sum: Sum) {
        sum.0.into_iter().for_each(|place| self.returns.add(place));
    }

    fn settle(&mut self) -> bool {
        if let Some(out) = &mut self.out {
            mem::take(&mut self.returns).0.into_iter().for_each(|place| out.subtract(place));
        }
        self.out.take_if(|out| out.0.is_empty()).is_some()
    }

    fn take_messages(&mut self) -> Vec<(usize, Sum)> {
        if self.out.is_some() || self.returns.0.is_empty() {
            return vec![];
        }
        vec![(HOME, mem::take(&mut self.returns))]
    }

    fn sums(sum: &Sum) -> usize {
        sum.0.len()
    }

    fn records(&self) -> usize {
        self.out.as_ref().map_or(0, |out| out.0.len())
    }
}

impl Sum {
    fn add(&mut self, mut place: u64) {
        while self.0.remove(&place) {
            place -= 1;
        }
        self.0.insert(place);
    }

    fn subtract(&mut self, place: u64) {
        let lender = *self.0.range(..=place).next_back().expect("more came back than went out");
        self.0.remove(&lender);
        self.0.extend(lender + 1..=place);
    }
}

/// As the gaps between the places, which mostly take one byte each.
impl Serialize for Sum {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        serializer.collect_seq(self.0.iter().map(|&place| place - mem::replace(&mut last, place)))
    }
}
