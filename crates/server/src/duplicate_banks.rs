//! New banks that keep calling, and are turned away because another bank has their number.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::BankId;
use allback_protocol::link::{Address, Time};
use allback_protocol::message::BankInfo;
use allback_protocol::wait::{Need, Wait};

/// One that runs calls several times in this long.
const SILENCE: Duration = Duration::from_secs(5);

/// For each number, where the last such bank is and when it called.
#[derive(Default)]
pub(crate) struct DuplicateBanks(BTreeMap<BankId, (Vec<Address>, Time)>);

impl DuplicateBanks {
    pub fn note(&mut self, info: &BankInfo, now: Time) {
        self.0.insert(info.id, (info.replicas.clone(), now));
    }

    pub fn forget_the_silent(&mut self, now: Time) {
        self.0.retain(|_, (_, called_at)| now < *called_at + SILENCE);
    }

    pub fn waits(&self) -> impl Iterator<Item = Wait> {
        self.0.iter().map(|(&bank, (at, _))| Wait::of_bank(bank, Need::OwnNumber(at.clone())))
    }
}
