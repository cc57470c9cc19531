//! Children that were staged together. They may be millions, so they stay packed while they wait.

use allback_credit::{Ledger, Pool};
use allback_protocol::WorkerId;
use allback_protocol::pack::Pack;
use allback_protocol::task::{Label, Place, Spawn};
use serde::{Deserialize, Serialize};

use super::events::Stamp;
use super::task::{Placed, Task};

/// The children of one task that came in one commit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Brood {
    pub(super) tasks: Pack<Task>,
    places: Pack<Place>,
    /// Their label, if they all have the same and may run anywhere.
    pub(super) alike: Option<Label>,
}

impl Brood {
    /// Accepts spawns, with shares from `pool`.
    pub(super) fn accept(
        spawns: &[Spawn],
        born: WorkerId,
        since: Stamp,
        pool: &mut Pool,
        ledger: &mut Ledger,
    ) -> Brood {
        let accept = |spawn| Task { since, ..Task::accept(spawn, born, pool, ledger) };
        let is_common = |label: &Label| {
            spawns.iter().all(|spawn| (spawn.label, spawn.place) == (*label, Place::Anywhere))
        };
        Brood {
            tasks: spawns.iter().map(accept).collect(),
            places: spawns.iter().map(|spawn| spawn.place).collect(),
            alike: spawns.first().map(|spawn| spawn.label).filter(is_common),
        }
    }

    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    pub(super) fn unpack(self) -> impl Iterator<Item = Placed> {
        self.places.unpack().into_iter().zip(self.tasks.unpack())
    }

    /// Ends children that will not run.
    pub(super) fn discard(self, ledger: &mut Ledger) {
        self.tasks.unpack().into_iter().for_each(|child| child.discard(ledger));
    }
}
