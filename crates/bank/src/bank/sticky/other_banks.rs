//! Which other banks have keys.
//!
//! A route closes for a moment whenever either bank changes its leader. Keys that left each time would keep nothing
//! warm. So a bank keeps its keys for a while after that, and their tasks wait.

use std::collections::BTreeMap;

use allback_protocol::BankId;
use allback_protocol::size::{Class, Sizes};
use serde::{Deserialize, Serialize};

use crate::bank::directory::Directory;

/// Longer than an election takes.
const AWAITED_MS: u64 = 2000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct OtherBanks {
    /// What each could run at the last look.
    sizes: BTreeMap<BankId, Sizes>,
    /// Until when those keep their keys whose routes have closed.
    awaited: BTreeMap<BankId, u64>,
}

impl OtherBanks {
    /// Says whether any has come to run something that it did not, and so may have got keys.
    pub fn review(&mut self, directory: &Directory, now_ms: u64) -> bool {
        let (before, awaited) =
            (std::mem::take(&mut self.sizes), std::mem::take(&mut self.awaited));
        for route in directory.routes() {
            let bank = route.info.id;
            if !route.open {
                let until_ms = awaited.get(&bank).copied().unwrap_or(now_ms + AWAITED_MS);
                if !before.contains_key(&bank) || now_ms >= until_ms {
                    continue;
                }
                self.awaited.insert(bank, until_ms);
            }
            let known = route.sizes.iter().filter(|&(kind, _)| route.types.contains(kind));
            self.sizes.insert(bank, known.collect());
        }
        self.sizes.iter().any(|(bank, sizes)| {
            sizes.iter().any(|(kind, size)| before.get(bank).is_none_or(|it| !it.fit(kind, size)))
        })
    }

    /// When the next is given up.
    pub fn due_at_ms(&self) -> Option<u64> {
        self.awaited.values().copied().min()
    }

    /// Those that have keys for such tasks, whether or not they can be sent any just now.
    pub fn that_run(&self, directory: &Directory, class: Class) -> impl Iterator<Item = BankId> {
        // Its route may have closed in this very entry.
        let has_keys = |bank| self.sizes.contains_key(&bank) && directory.removal(bank).is_none();
        let routes = directory.routes().iter().filter(move |it| it.open || has_keys(it.info.id));
        routes.filter(move |it| it.can_run(class)).map(|it| it.info.id)
    }
}
