//! In format 1 every job and pin is at the first bank, and nothing counts them by shelf.
//!
//! Without the counts their shelves would look empty and be lent out, and each name could be used a second time.

use std::io;

use allback_protocol::BankId;
use allback_protocol::names::Name;

use super::Tree;
use crate::bank::homes::Names;

pub(super) fn count(bank: &mut Tree) -> io::Result<()> {
    let mut names = Names::default();
    for (name, _) in bank.at("jobs.by_name")?.entries()? {
        names.add(BankId::FIRST, Name::Job(name.parse()?));
    }
    for (name, _) in bank.at("pins")?.entries()? {
        names.add(BankId::FIRST, Name::Pin(name.parse()?));
    }
    bank.set("names", Tree::of(&names)?)
}
