//! No credit at all (Dijkstra and Scholten, 1980, with banks for nodes). A bank counts its own
//! holders and those that it sent away. It answers each arrival at once, except the first, which it
//! answers when its count is zero.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Scheme, Stall};

#[derive(Default, Serialize)]
pub struct Counting {
    /// Holders here, and holders sent away and not yet answered for.
    count: Option<usize>,
    /// Where the first holder came from. Home has none.
    parent: Option<usize>,
    answers: BTreeMap<usize, usize>,
}

impl Scheme for Counting {
    type Share = ();
    type Message = usize;

    fn new(_bank: usize, _note_units: u32) -> Self {
        Counting::default()
    }

    fn open(&mut self) {
        self.count = Some(1);
    }

    fn commit(
        &mut self,
        _worker: usize,
        ended: &mut Vec<()>,
        began: usize,
    ) -> Result<Vec<()>, Stall> {
        *self.count() += began;
        *self.count() -= ended.drain(..).len();
        Ok(vec![(); began])
    }

    fn share_arrived(&mut self, from: usize) {
        match self.count {
            Some(_) => *self.answers.entry(from).or_default() += 1,
            None => self.parent = Some(from),
        }
        *self.count.get_or_insert(0) += 1;
    }

    fn receive(&mut self, _from: usize, answers: usize) {
        *self.count() -= answers;
    }

    fn settle(&mut self) -> bool {
        if self.count.take_if(|count| *count == 0).is_none() {
            return false;
        }
        let Some(parent) = self.parent.take() else { return true };
        *self.answers.entry(parent).or_default() += 1;
        false
    }

    fn take_messages(&mut self) -> Vec<(usize, usize)> {
        std::mem::take(&mut self.answers).into_iter().collect()
    }

    fn sums(_answers: &usize) -> usize {
        1
    }

    fn records(&self) -> usize {
        usize::from(self.count.is_some())
    }
}

impl Counting {
    fn count(&mut self) -> &mut usize {
        self.count.as_mut().expect("a bank that has holders counts them")
    }
}
