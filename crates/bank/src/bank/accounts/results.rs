//! What the tasks of a scope have emitted, and how that reaches its continuation.

use allback_credit::{Ledger, Share};
use allback_protocol::codec;
use allback_protocol::origins;
use allback_protocol::scope::{Closing, Continuation, Piece};
use allback_protocol::task::Output;
use serde::{Deserialize, Serialize, Serializer};

use crate::bank::tasks::task::Task;

/// They may wait for days, and so have a checksum of their own, as a job's [do](super::output_page).
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vec<Output>")]
struct CheckedOutputs {
    list: Vec<Output>,
    checksum: u32,
}

impl CheckedOutputs {
    fn read(&self) -> &Vec<Output> {
        assert!(
            checksum(&self.list) == self.checksum,
            "bad memory has changed a scope's results here"
        );
        &self.list
    }
}

impl From<Vec<Output>> for CheckedOutputs {
    fn from(list: Vec<Output>) -> Self {
        CheckedOutputs { checksum: checksum(&list), list }
    }
}

impl Serialize for CheckedOutputs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.read().serialize(serializer)
    }
}

/// A sum, so that two lists can be joined without reading them.
fn checksum(outputs: &[Output]) -> u32 {
    outputs.iter().map(|it| crc32fast::hash(&it.payload)).fold(0, u32::wrapping_add)
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Results {
    outputs: CheckedOutputs,
    /// A share for each reference in `outputs`.
    tables: Vec<Share>,
    bytes: usize,
}

impl Results {
    pub fn new(outputs: Vec<Output>, tables: Vec<Share>) -> Results {
        Results { bytes: bytes_in_scope(&outputs), outputs: outputs.into(), tables }
    }

    /// What they will add to a continuation.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn len(&self) -> usize {
        self.outputs.list.len()
    }

    pub fn is_empty(&self) -> bool {
        self.outputs.list.is_empty()
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.tables.iter()
    }

    pub fn append(&mut self, mut more: Results) {
        if self.is_empty() && self.tables.is_empty() {
            // Most scopes get one lot, and a growing vector would start with room for four.
            return *self = more;
        }
        self.outputs.list.append(&mut more.outputs.list);
        self.outputs.checksum = self.outputs.checksum.wrapping_add(more.outputs.checksum);
        self.tables.append(&mut more.tables);
        self.bytes += more.bytes;
    }

    /// The same results again, with shares of their own.
    pub fn copy(&mut self, ledger: &mut Ledger) -> Results {
        let tables = self.tables.iter_mut().map(|share| ledger.split(share)).collect();
        Results { outputs: self.outputs.clone(), tables, bytes: self.bytes }
    }

    /// Makes a continuation into a task like any other, which carries these results.
    pub fn hand_to(self, task: &mut Task, closing: Closing) {
        let tables = task.references().len();
        let results = self
            .outputs
            .read()
            .iter()
            .map(|output: &Output| Piece { tables: output.tables.len(), payload: &output.payload });
        let own = Piece { tables, payload: &task.payload };
        let mut payload = Vec::new();
        codec::append(
            &mut payload,
            &Continuation { task: own, results: results.collect(), closing },
        );
        (task.kind, task.payload) = (task.kind.with_results(), payload.into());
        task.tables.extend(self.tables);
    }

    pub fn record(&self) -> Vec<Output> {
        self.outputs.read().clone()
    }

    pub fn into_parts(self) -> (Vec<Output>, Vec<Share>) {
        self.outputs.read();
        (self.outputs.list, self.tables)
    }

    pub fn discard(self, ledger: &mut Ledger) {
        self.tables.into_iter().for_each(|share| ledger.give_back(share));
    }
}

/// What results count for toward the limit of a scope.
pub(crate) fn bytes_in_scope(outputs: &[Output]) -> usize {
    let value = |it: &Output| origins::value(&it.payload, it.tables.iter().copied()).len();
    outputs.iter().map(|output| 4 + value(output) + 24 * output.tables.len()).sum()
}

/// Takes out the results after the first `len`, with the shares for their references.
pub(crate) fn split_off(
    outputs: &mut Vec<Output>,
    tables: &mut Vec<Share>,
    len: usize,
) -> (Vec<Output>, Vec<Share>) {
    let outputs = outputs.split_off(len.min(outputs.len()));
    let references: usize = outputs.iter().map(|output| output.tables.len()).sum();
    (outputs, tables.split_off(tables.len() - references))
}

#[test]
fn results_with_a_flipped_bit_are_neither_passed_on_nor_saved() {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    let one = || {
        let output = Output { tables: Default::default(), payload: b"1".to_vec(), bound: None };
        Results::new(vec![output], Vec::new())
    };
    let uses: [fn(Results); 3] =
        [|it| drop(it.record()), |it| drop(it.into_parts()), |it| drop(codec::encode(&it))];
    for (way, flip) in uses.into_iter().flat_map(|way| [(way, 0), (way, 1)]) {
        let mut results = one();
        results.outputs.list[0].payload[0] ^= flip;
        results.append(one());
        assert_eq!(catch_unwind(AssertUnwindSafe(|| way(results))).is_ok(), flip == 0);
    }
}
