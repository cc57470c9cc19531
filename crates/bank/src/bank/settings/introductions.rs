//! Has a job's settings go ahead of its work, in each channel.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::settings::JobSettings;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use super::Message;
use crate::bank::exchange::item::Item;

/// The settings that this bank knows, each with the banks that it has sent them to.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Introductions(BTreeMap<JobId, (JobSettings, BTreeSet<BankId>)>);

impl Introductions {
    pub(super) fn set(&mut self, job: JobId, settings: Option<JobSettings>) {
        self.0.remove(&job);
        self.0.extend(settings.map(|settings| (job, (settings, BTreeSet::new()))));
    }

    /// What must go to `bank` just before some `work`. The items of one job arrive in order.
    pub fn before(&mut self, work: &Item, bank: BankId) -> Option<Item> {
        let job = work.job()?;
        let (settings, told) = self.0.get_mut(&job)?;
        told.insert(bank).then(|| Item::Settings(job, Message::Are(settings.clone()).into()))
    }
}
