//! Deals a resumed job's tasks out to the banks. One bank's disk might not hold what many have held.

use allback_protocol::limits::shorten;
use allback_protocol::message::Lane;
use allback_protocol::suspension::records;
use allback_protocol::task::Place;
use allback_protocol::{BankId, JobId};

use super::maker::Maker;
use super::scopes::ScopeLoad;
use super::{Fault, Loads};
use crate::Bank;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::queue::queues::Queues;

/// Up to so many in a row go to one bank. They tend to share a scope and a priority, and each such mix costs memory
/// at every bank where it waits.
const LONGEST_ROW: usize = 256;

pub(super) fn place(
    bank: &mut Bank,
    maker: &mut Maker,
    scopes: &ScopeLoad,
    records: Vec<records::Task>,
) -> Result<(), Fault> {
    let takers =
        takers(bank.id, &bank.queues, &bank.loads, &bank.directory, &bank.channels, maker.job());
    let row = (records.len() / takers.len()).clamp(1, LONGEST_ROW);
    for (nth, mut record) in records.into_iter().enumerate() {
        maker.check_task(&record)?;
        let scope =
            record.scope.map(|name| scopes.share_for_member(&mut bank.ledger, name)).transpose()?;
        let parked = record.history.as_mut().and_then(|history| history.parked.take());
        let task = maker.task(bank.id, &bank.events, &mut bank.ledger, record, scope);
        let to = takers[(bank.position as usize + nth / row) % takers.len()];
        bank.totals.tasks_logged += 1;
        if let Some(mut reason) = parked {
            shorten(&mut reason);
            bank.fail_for_good(task, reason);
        } else if task.needs().least.memory_mib > 0 && !bank.cancelled.covers(&task.label()) {
            if let Some(Some(resumed)) = bank.jobs.resumed_mut(maker.job()) {
                resumed.memory_mib = resumed.memory_mib.max(task.needs().least.memory_mib);
            }
            bank.keep(task);
        } else if to == bank.id || bank.cancelled.covers(&task.label()) {
            bank.keep(task);
        } else {
            bank.channels.with(to).push(Lane::Work, &Item::Task(Place::Anywhere, task));
        }
    }
    Ok(())
}

/// One that has not taken what it was sent is left out. What waits for it is in memory, and what stays here can go to disk.
fn takers(
    own: BankId,
    queues: &Queues,
    loads: &Loads,
    directory: &Directory,
    channels: &Channels,
    job: JobId,
) -> Vec<BankId> {
    let has_workers = queues.has_workers();
    let others = directory.routes().iter().filter(|route| {
        let id = route.info.id;
        loads.embargoes.is_confirmed_by(id, job)
            && route.reachable
            && (route.open || !has_workers)
            && directory.removal(id).is_none()
            && channels.untaken_bytes(id) <= channels.window_bytes()
    });
    let mut takers = Vec::from_iter(others.map(|route| route.info.id));
    if takers.is_empty() || !has_workers || !queues.known().is_empty() {
        takers.push(own);
    }
    takers
}
