//! Finds out whether things that are put inside each other, in any order, form a circle.
//!
//! Scopes in a circle would never close, and a search for the outermost would hold up the bank for ever.

use serde::{Deserialize, Serialize};

/// Things that are numbered from 0. This is union-find with path halving.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Forest {
    /// For each, one that it is in, however indirectly, or else itself.
    outer: Vec<u32>,
}

impl Forest {
    /// Adds one that is in no other, and gives its number.
    pub fn add(&mut self) -> u32 {
        let number = self.outer.len() as u32;
        self.outer.push(number);
        number
    }

    /// Puts `inner`, which is in no other yet, in `outer`. Says no if that is in `inner`.
    pub fn nest(&mut self, inner: u32, outer: u32) -> bool {
        let mut at = outer as usize;
        while self.outer[at] as usize != at {
            self.outer[at] = self.outer[self.outer[at] as usize];
            at = self.outer[at] as usize;
        }
        self.outer[inner as usize] = at as u32;
        at as u32 != inner
    }
}
