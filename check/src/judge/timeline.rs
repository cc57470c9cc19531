//! When the cluster was under faults, and when it was healed.

use crate::load::crash;
use crate::record::{Fault, SECOND, Time};

/// The faults of a record, by their start.
pub struct Timeline {
    pub faults: Vec<Fault>,
    /// When more was first lost than P7 allows. The cluster is never healed after that.
    pub beyond: Option<Time>,
}

impl Timeline {
    pub fn new(mut faults: Vec<Fault>) -> Timeline {
        faults.sort_by_key(|fault| fault.from);
        let beyond = faults.iter().find(|fault| fault.beyond).map(|fault| fault.from);
        Timeline { faults, beyond }
    }

    /// The longest stretch between two times in which no fault began or lasted: P5's clock.
    pub fn longest_healed(&self, from: Time, to: Time) -> Time {
        let to = to.min(self.beyond.unwrap_or(to));
        let (mut longest, mut healed) = (0, from);
        for fault in self.faults.iter().take_while(|fault| fault.from < to) {
            longest = longest.max(fault.from.saturating_sub(healed));
            healed = healed.max(fault.to);
        }
        longest.max(to.saturating_sub(healed))
    }

    /// Whether no more was lost by then than P7 allows.
    pub fn tolerates(&self, at: Time) -> bool {
        self.beyond.is_none_or(|since| at < since)
    }

    /// Whether a fault began between two times.
    pub fn strikes(&self, from: Time, to: Time) -> bool {
        self.faults.iter().any(|fault| (from..=to).contains(&fault.from))
    }

    /// Whether the latest fault was that this node went silent.
    pub fn has_vanished(&self, node: &str, at: Time) -> bool {
        let latest = self.faults.iter().rfind(|fault| fault.from < at);
        latest.is_some_and(|fault| fault.kind == "Vanish" && fault.nodes.iter().any(|n| n == node))
    }

    /// Whether a task has just crashed this node on purpose. Its report may take 3 s.
    pub fn was_sabotaged(&self, node: &str, at: Time) -> bool {
        let mut crashes = self.faults.iter().filter(|fault| fault.kind == crash::FAULT);
        crashes.any(|crash| {
            crash.nodes == [node] && (crash.from..crash.from + 5 * SECOND).contains(&at)
        })
    }

    /// Whether a fault was on this node at some point between two times.
    pub fn hits(&self, node: &str, from: Time, to: Time) -> bool {
        let mut then = self.faults.iter().filter(|fault| fault.from <= to && fault.to >= from);
        then.any(|fault| fault.nodes.iter().any(|hit| hit == node))
    }
}
