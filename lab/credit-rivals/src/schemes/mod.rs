//! The ways to keep count of one account's holders.
//!
//! Each pools the shares of a commit and adds up its returns as far as its arithmetic allows.

pub mod cells;
pub mod counting;
pub mod fractions;
pub mod pledges;
pub mod units;

use serde::Serialize;

/// One bank's part in a scheme.
pub trait Scheme: Serialize {
    type Share: Serialize;
    /// All that one bank has to tell another at one time.
    type Message: Serialize;

    fn new(bank: usize, note_units: u32) -> Self;

    /// Opens the account. Called once, at [`HOME`].
    fn open(&mut self) -> Self::Share;

    /// Takes all shares out of `ended` and makes `began` new ones, or stalls and takes none.
    fn commit(
        &mut self,
        worker: usize,
        ended: &mut Vec<Self::Share>,
        began: usize,
    ) -> Result<Vec<Self::Share>, Stall>;

    /// A task has come from another bank.
    fn share_arrived(&mut self, _from: usize) {}

    fn receive(&mut self, from: usize, message: Self::Message);

    /// Ends a log entry, and tells whether the account closed.
    fn settle(&mut self) -> bool;

    /// At most one for each other bank.
    fn take_messages(&mut self) -> Vec<(usize, Self::Message)>;

    /// How many numbers the receiver of `message` must enter in its books.
    fn sums(message: &Self::Message) -> usize;

    /// How many books, cells or fractions this bank keeps.
    fn records(&self) -> usize;
}

pub enum Stall {
    /// For another bank. The worker repeats its commit in the next round.
    Waiting,
    Exhausted,
}

/// The bank that opens the account.
pub const HOME: usize = 0;

/// Divides `units` among `holders` as evenly as can be.
fn divide(units: u64, holders: usize) -> impl Iterator<Item = u64> {
    let holders = holders as u64;
    (0..holders).map(move |index| units / holders + u64::from(index < units % holders))
}
