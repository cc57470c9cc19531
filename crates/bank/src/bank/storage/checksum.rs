//! Finds out when the same entries have given two replicas different states.
//!
//! Worker and bank name a task only by counting. A replica that has handed out other tasks than its leader
//! would, once it leads, count the wrong ones as finished. So each entry begins with the leader's checksum, and
//! a replica that differs stops before it applies that entry. It thus never leads, and never answers.
//! Nor does a leader that differs: its frames wait until a majority has its checksum.
//!
//! To hash the whole state would take seconds. The checksum covers what others come to rely on: which task
//! each worker has under which number and with which bytes, every result and lemma, every batch for another bank, and the sizes
//! and totals of the rest.

use std::collections::VecDeque;

use allback_protocol::codec;
use serde::{Deserialize, Serialize};

use super::crc::extend;
use crate::bank::Bank;
use crate::command::Command;

/// A leader proposes an entry before it has applied the last few, so its checksum is that much older.
const KEPT: usize = 8;

/// The checksums after the latest entries, the newest first. Each covers the one before.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checksums(VecDeque<u32>);

/// A replica's state is not its leader's.
#[derive(Debug, thiserror::Error)]
#[error(
    "this replica's state differs from its leader's after entry {0}, through bad memory or a bug in allback. \
     If the bank goes on without it, start it on an empty folder. If most replicas say this, the bank is lost"
)]
pub struct Disagreement(u64);

impl Bank {
    /// Compares the state with that of the leader which made `entry`. Call it before that is applied.
    pub fn verify(&self, entry: &[u8]) -> Result<(), Disagreement> {
        let Ok((Command::Checksum { position, checksum }, _)) = codec::decode_first(entry) else {
            return Ok(());
        };
        // A bank that has halted counts entries but applies none, and must live to say why it has halted.
        if self.halt.is_some() {
            return Ok(());
        }
        let age = self.position.checked_sub(position).ok_or(Disagreement(position))?;
        let is_same = self.checksums.0.get(age as usize) == Some(&checksum);
        is_same.then_some(()).ok_or(Disagreement(position))
    }

    /// What a leader's next entry begins with, unless it is the first that has a checksum.
    pub fn checksum(&self) -> Option<Command<'static>> {
        Some(Command::Checksum { position: self.position, checksum: self.last_checksum()? })
    }

    /// It covers the state after every entry so far.
    pub fn last_checksum(&self) -> Option<u32> {
        self.checksums.0.front().copied()
    }

    /// Ends an entry.
    pub(crate) fn extend_checksum(&mut self) {
        let mut summary = Vec::with_capacity(1024);
        for (worker, identity) in &self.identities.live {
            let handles = (identity.handles.len(), identity.replies.len());
            codec::append(
                &mut summary,
                &(worker, identity.commits, identity.tasks.trail(), handles),
            );
        }
        self.channels.prefixes().for_each(|prefix| codec::append(&mut summary, &prefix));
        let sizes = (self.bytes(), self.blob_bytes(), self.catalog.bytes(), self.events.count());
        codec::append(&mut summary, &(sizes, self.totals, self.ledger.next_account()));
        codec::append(&mut summary, &(self.jobs.files.trail(), self.lemmas.trail));

        let Checksums(latest) = &mut self.checksums;
        let checksum = extend(latest.front().copied().unwrap_or(0), &summary);
        latest.truncate(KEPT - 1);
        latest.push_front(checksum);
    }
}

#[test]
fn a_replica_that_has_handed_out_tasks_in_another_order_or_with_other_bytes_takes_no_later_entry() {
    use allback_protocol::BankId;
    use allback_protocol::mark::Mark;
    use allback_protocol::task::Kind;

    use crate::bank::tasks::task::Task;

    let tick = codec::encode(&Command::Clock { unix_ms: 0 });
    let replica = |marks: [u32; 2], payload: u8| {
        let mut bank = Bank::new(BankId::FIRST);
        let client = codec::decode(&[0; 64]).unwrap();
        bank.apply(&codec::encode(&Command::Join(client)));
        let (&worker, identity) = bank.identities.live.iter_mut().next().unwrap();
        for mark in marks.map(Mark) {
            let task = Task::first(bank.ledger.open(), Kind(0), Vec::new(), &[payload], worker);
            identity.tasks.deliver(Task { mark, ..task }, false);
        }
        bank.apply(&tick);
        bank
    };
    let entry = codec::encode(&replica([1, 2], 0).checksum().unwrap());
    assert!(replica([1, 2], 1).verify(&entry).is_err());
    let (mut same, mut other) = (replica([1, 2], 0), replica([2, 1], 0));
    // Other entries may have been on their way when the leader made this one.
    for _ in 0..4 {
        assert!(same.verify(&entry).is_ok() && other.verify(&entry).is_err());
        _ = (same.apply(&tick), other.apply(&tick));
    }
}

#[test]
fn a_bank_that_has_halted_does_not_differ_from_itself() {
    let mut bank = Bank::new(allback_protocol::BankId::FIRST);
    let tick = codec::encode(&Command::Clock { unix_ms: 0 });
    bank.apply(&tick);
    let entry = codec::encode(&bank.checksum().unwrap());
    bank.halt = Some(crate::bank::Halt("it has lost state".into()));
    bank.apply(&tick);
    assert!(bank.verify(&entry).is_ok());
}
