//! Takes a resumed job's seen keys to the banks that own them now.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::goal::GoalKey;
use allback_protocol::limits::Limit;
use allback_protocol::message::Lane;

use super::maker::Maker;
use super::message::SeenKeys;
use super::{Fault, require};
use crate::Bank;
use crate::bank::accounts::task_report::{Failure, TaskReport};
use crate::bank::exchange::item::Item;

impl SeenKeys {
    pub fn handle(self, bank: &mut Bank) {
        match self {
            SeenKeys::Take(share, keys) => {
                let job = share.account();
                keep(bank, share, &keys);
                let taken = Item::SeenKeys(SeenKeys::Taken(job));
                bank.channels.with(job.home()).push(Lane::Credit, &taken);
                bank.channels.is_credit_urgent = true;
            }
            SeenKeys::Taken(job) => {
                bank.loads.by_job.entry(job).and_modify(|load| load.keys_under_way -= 1);
            }
        }
    }
}

/// Says to how many other banks it has sent some.
pub(super) fn send(bank: &mut Bank, maker: &Maker, keys: &[u8]) -> Result<u32, Fault> {
    let (keys, rest) = keys.as_chunks();
    require(rest.is_empty(), "a key is cut short")?;
    let mut by_owner = BTreeMap::<_, Vec<_>>::new();
    for key in keys.iter().map(GoalKey::from_bytes) {
        let owner = bank
            .parts
            .goal_owner(maker.job(), key, &bank.jobs, &bank.directory, &mut bank.channels)
            .expect("a job's home knows the owners");
        by_owner.entry(owner).or_default().push(key);
    }
    if let Some(keys) = by_owner.remove(&bank.id) {
        let share = maker.share_of_job(&mut bank.ledger);
        keep(bank, share, &keys);
    }
    let sent = by_owner.len() as u32;
    for (owner, keys) in by_owner {
        let item = Item::SeenKeys(SeenKeys::Take(maker.share_of_job(&mut bank.ledger), keys));
        bank.channels.with(owner).push(Lane::Work, &item);
    }
    Ok(sent)
}

fn keep(bank: &mut Bank, share: Share, keys: &[GoalKey]) {
    bank.goals.note_seen(share.account(), keys);
    if bank.goals.is_over_limit(share.account(), &bank.rules) {
        let failure = Some(Failure { errors: 0, error: Fault::Over(Limit::Goals).to_string() });
        bank.send_home(TaskReport { failure, ..TaskReport::empty(share) });
    } else {
        bank.ledger.give_back(share);
    }
}
