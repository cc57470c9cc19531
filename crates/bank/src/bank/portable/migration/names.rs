//! In format 1 every job and pin is at the first bank, and nothing counts them by shelf.
//!
//! Without the counts their shelves would look empty and be lent out, and each name could be used a second time.

use std::collections::BTreeMap;
use std::io;

use allback_protocol::BankId;
use allback_protocol::names::{Name, Shelf};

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

/// In format 2, the first bank did not count the names at other banks.
pub(super) fn count_those_abroad(bank: &mut Tree) -> io::Result<()> {
    let names = bank.at("names")?;
    names.remove("with_losses")?;
    let mut used: BTreeMap<Shelf, u32> = names.at("used")?.parse()?;
    for (name, _) in names.at("abroad")?.entries()? {
        *used.entry(name.parse::<Name>()?.shelf()).or_default() += 1;
    }
    names.set("used", Tree::of(&used)?)
}
