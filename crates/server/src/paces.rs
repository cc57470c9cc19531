//! How long identities are told to wait between their commits.
//!
//! Only those that commit share the bank's time. If idle ones counted, a single small job on a large fleet
//! would be paced as if the bank were full. Clients count apart, so that a busy job does not slow their calls.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::WorkerId;
use allback_protocol::link::Time;
use allback_sched::tuning::{
    COMMIT_COST, FEW_COMMITTERS, LIGHT_COMMIT_INTERVAL, MAX_COMMIT_INTERVAL, MAX_LAZY,
};

use super::attendance::{Attendance, Keeping};
use allback_bank::Bank;
use allback_bank::Identity;

pub(crate) struct Paces {
    workers: u32,
    clients: u32,
}

impl Paces {
    /// Counts those who have tasks, and so will commit, and those who have committed lately.
    pub fn of(attendance: &BTreeMap<WorkerId, Attendance>, bank: &Bank, now: Time) -> Paces {
        let mut paces = Paces { workers: 0, clients: 0 };
        let is_recent = |it: &Attendance| it.committed_at.is_some_and(|at| now < at + MAX_LAZY);
        let mut recent = attendance.iter().filter(|(_, it)| is_recent(it)).peekable();
        for (id, identity) in bank.identities().live() {
            while recent.next_if(|(other, _)| *other < id).is_some() {}
            let is_active =
                recent.next_if(|(other, _)| *other == id).is_some() || identity.held() > 0;
            match identity.profile.is_client() {
                true => paces.clients += u32::from(is_active),
                false => paces.workers += u32::from(is_active),
            }
        }
        paces
    }

    pub fn for_one(&self, identity: &Identity, keeping: &Keeping) -> Duration {
        let sharing = if identity.profile.is_client() { self.clients } else { self.workers };
        // Each step of a light job waits for a commit, and there are few such steps.
        let most = if keeping.is_in_use() { LIGHT_COMMIT_INTERVAL } else { MAX_COMMIT_INTERVAL };
        (COMMIT_COST * (sharing + sharing.min(FEW_COMMITTERS)).max(2) / 2).min(most)
    }
}
