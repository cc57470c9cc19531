//! In format 1 a loan could go to a worker of any bank, so the banks cleared their epochs together.
//!
//! What was held back now waits only for the bank's own workers. That is safe because no worker of such a release
//! can speak to this one: it has lost its lease for good, wherever it was, and can neither commit nor fetch.

use std::io;

use allback_protocol::loan::Epoch;
use allback_protocol::task::Place;

use super::{Tree, edit_items, invalid};

pub(super) fn forget_other_banks(bank: &mut Tree) -> io::Result<()> {
    let epochs = bank.at("epochs")?;
    for name in ["circle", "told", "heard", "hearsay", "relayed", "detours"] {
        epochs.remove(name)?;
    }
    // Epochs rose in steps of billions then, so a share could wait for one that would now never come.
    let next = epochs.at("current")?.parse::<Epoch>()? + 1;
    let (held_back, mut shares) = (epochs.at("held_back")?.entries()?, Vec::new());
    for (_, mut of_epoch) in std::mem::take(held_back) {
        shares.append(of_epoch.items()?);
    }
    if !shares.is_empty() {
        held_back.push((Tree::of(&next)?, Tree::List(shares)));
    }

    edit_items(bank, |name, contents| {
        if name == "Claimed" {
            // Its borrower is gone, so it runs anew. `Item::Task` is read under this name too.
            let task = contents.items()?.pop().ok_or_else(|| invalid("a claim lacks its task"))?;
            *contents = Tree::List(vec![Tree::of(&Place::Anywhere)?, task]);
        }
        Ok(name != "Epochs")
    })
}

#[test]
fn shares_of_far_epochs_are_freed_and_a_claimed_task_is_kept() -> io::Result<()> {
    use std::collections::BTreeMap;

    use allback_protocol::message::Lane;
    use allback_protocol::task::Kind;
    use allback_protocol::{BankId, WorkerId, codec};

    use crate::Bank;
    use crate::bank::exchange::item::Item;
    use crate::bank::tables::TablesView;
    use crate::bank::tasks::task::Task;

    let (mut bank, born) = (Bank::new(BankId::FIRST), WorkerId { bank: BankId(1), serial: 0 });
    let task = Task::first(bank.ledger.open(), Kind(0), Vec::new(), &[], born);
    let claimed = Tree::of(&BTreeMap::from([("Claimed", ((born, 7), 1u64 << 32, &task))]))?;
    bank.channels.with(born.bank).push(Lane::Credit, &Item::Task(Place::Anywhere, task));
    let held_back = [1, 1u64 << 33].map(|epoch| (epoch, [TablesView!(bank).open_table(None)]));

    let mut tree = Tree::of(&bank)?;
    tree.at("epochs")?.set("held_back", Tree::of(&BTreeMap::from(held_back))?)?;
    tree.at("epochs")?.set("hearsay", Tree::of(&BTreeMap::from([(born.bank, 0)]))?)?;
    let outboxes = tree.at("channels.by_bank")?.entries()?[0].1.at("outboxes")?.items()?;
    let news = Tree::of(&BTreeMap::from([("Epochs", 0)]))?;
    outboxes[Lane::Credit as usize].set("unsealed", Tree::List(vec![news, claimed]))?;

    forget_other_banks(&mut tree)?;
    let mut migrated: Bank = tree.parse()?;
    migrated.channels.measure();
    assert_eq!(codec::encode(&migrated.channels), codec::encode(&bank.channels));
    assert_eq!((migrated.epochs.shares().count(), migrated.catalog.len()), (2, 2));
    migrated.apply(&[]);
    assert_eq!(migrated.catalog.len(), 0);
    Ok(())
}
