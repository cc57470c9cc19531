//! Lets a client see that a bank still counts the copies on a disk which another bank has lost.
//!
//! Operators take a status without short tables as leave to wipe the next disk. News of a lost one may take any time
//! between two banks that both answer, so only someone who has asked both can tell.

use serde::{Deserialize, Serialize};

use crate::{BankId, WorkerId};

/// The workers with disks that one bank knows of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownDisks {
    /// The id that it will give to the next who joins it.
    pub next: WorkerId,
    /// The serial numbers of its own.
    pub own: Vec<u32>,
    /// For each bank, the newest of those that it counts on, and how many they are.
    pub counted: Vec<(WorkerId, u32)>,
}

impl KnownDisks {
    /// The banks among `all` that count on a worker which is gone.
    pub fn outdated(all: &[KnownDisks]) -> impl Iterator<Item = BankId> {
        let has_lost = |&(newest, count): &(WorkerId, u32)| {
            // A bank that answered before that worker joined cannot speak for it.
            let knows =
                |it: &&KnownDisks| it.next.bank == newest.bank && it.next.serial > newest.serial;
            let left = |it: &KnownDisks| it.own.iter().filter(|&&it| it <= newest.serial).count();
            all.iter().find(knows).is_some_and(|it| left(it) < count as usize)
        };
        all.iter().filter(move |it| it.counted.iter().any(has_lost)).map(|it| it.next.bank)
    }
}

#[test]
fn a_bank_is_outdated_by_a_worker_that_has_gone_and_not_by_one_that_has_come() {
    let id = |bank, serial| WorkerId { bank: BankId(bank), serial };
    // The second bank counts on the first's workers 1, 2 and 4.
    let is_outdated = |own: &[u32], next| {
        let first = KnownDisks { next: id(0, next), own: own.into(), counted: Vec::new() };
        let second = KnownDisks { next: id(1, 0), own: Vec::new(), counted: vec![(id(0, 4), 3)] };
        KnownDisks::outdated(&[first, second]).eq([BankId(1)])
    };
    assert!(
        !is_outdated(&[1, 2, 4], 5) && !is_outdated(&[1, 2, 4, 5], 6) && !is_outdated(&[1, 2], 4)
    );
    assert!(is_outdated(&[1, 4], 5) && is_outdated(&[1, 2], 5) && is_outdated(&[2, 4, 5], 6));
}
