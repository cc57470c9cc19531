//! Looks at all that can shut or open a job's [window](super::windows), once in each entry.

use allback_protocol::BankId;
use allback_protocol::window::WindowNews;

use super::identities::Identities;
use super::windows::{Windows, too_much};
use crate::Rules;
use crate::bank::budget::BYTES_PER_UNIT;
use crate::bank::exchange::channel::Channels;
use crate::bank::exchange::directory::Directory;
use crate::bank::exchange::item::Item;
use crate::bank::lifecycle::pauses::Pauses;
use crate::bank::queue::queues::{Queues, workers};
use crate::bank::resume::Loads;
use crate::bank::steady_clock::SteadyClock;
use crate::bank::suspend::Suspensions;
use crate::bank::tasks::job_part::{Has, JobParts};
use crate::bank::view::view;

/// The goals and waits that have arrived may be the work of so many entries.
const ARRIVED_ENTRIES: usize = 16;
/// All that waits on a worker comes back in the entry that fences it.
const MOST_WAITING_BYTES: usize = 32 << 20;

view! {
    /// All that can shut or open a window.
    pub(crate) struct WindowsView {
        copies { id: BankId }
        reads {
            rules: Rules,
            clock: SteadyClock,
            directory: Directory,
            identities: Identities,
            queues: Queues,
            parts: JobParts,
            pauses: Pauses,
            loads: Loads,
            suspensions: Suspensions,
        }
        changes { windows: Windows, channels: Channels }
    }
}

/// Looks at every pile, at the end of an entry.
pub(crate) fn review(bank: &mut WindowsView) {
    let arrived = bank.parts.with(Has::Pile).map(|(job, part)| (job, part.pile())).collect();
    let limit = ARRIVED_ENTRIES * BYTES_PER_UNIT * bank.rules.work_per_entry as usize;
    // These windows open only at half, since every bank must hear of each change.
    let limit = |job| if bank.windows.news.is_shut(job) { limit / 2 } else { limit };
    let news = WindowNews {
        shut: too_much(arrived, limit).collect(),
        full: bank.parts.full_jobs(bank.rules),
        paused: Vec::new(),
        crowded: Vec::new(),
        waiting_bytes: None,
    };
    if bank.windows.hear(bank.id, news.clone()) {
        bank.channels.broadcast(&Item::Windows(news), bank.directory);
    }
    let shut = bank.pauses.jobs().chain(bank.loads.embargoes.jobs()).collect();
    bank.windows.conclude(bank.id, shut, bank.channels, bank.directory);
    bank.windows.news.paused = bank.suspensions.paused(bank.clock.now_ms());
    bank.windows.news.waiting_bytes = bank.queues.frontier_limit.map(|limit| {
        // Every worker is told of each change, so it changes only when their number doubles or halves.
        let workers = workers(bank.identities).count().next_power_of_two();
        (limit / 4 / workers).min(MOST_WAITING_BYTES)
    });
}
