//! Takes a parcel to the home of its job or scope.

use allback_protocol::limits::MAX_JOB_RESULTS_BYTES;
use allback_protocol::message::Lane;
use allback_protocol::status::Verdict;

use super::Bank;
use super::channel::{BATCH_BYTES, Item};
use super::parcel::Parcel;

impl Bank {
    pub(super) fn send_home(&mut self, mut parcel: Parcel) {
        let account = parcel.share.account();
        if self.scopes.contains(account) {
            return self.file_for_scope(parcel);
        }
        if self.directory.heir(account.home()) == self.id {
            return self.file_for_job(parcel);
        }
        let (mut channel, bytes) = (self.channels.with(account.home()), parcel.results_bytes());
        // While home is down nobody stops the job, and its results would fill this bank's memory.
        if bytes > 0 && channel.count_results(account, bytes) > MAX_JOB_RESULTS_BYTES {
            parcel.overflow(&mut self.ledger);
        } else if bytes > BATCH_BYTES {
            for part in parcel.split_results(BATCH_BYTES, &mut self.ledger) {
                channel.push(Lane::Work, &Item::Parcel(Box::new(part)));
            }
        }
        if !parcel.outputs.is_empty() || parcel.failure.is_some() || parcel.ending.is_some() {
            return channel.push(Lane::Work, &Item::Parcel(Box::new(parcel)));
        }
        // Mere counts can wait, and add up meanwhile.
        self.sums.add_counts(parcel, &mut self.ledger);
    }

    /// Files a parcel's contents, and only then takes its share back.
    fn file_for_job(&mut self, mut parcel: Parcel) {
        let job = parcel.share.account();
        if !self.jobs.contains(job) {
            return self.file_for_cleanup(parcel);
        }
        if let Some(reason) = self.jobs.file(&mut parcel, &self.rules) {
            self.end_early(job, Verdict::Failed { reason });
        }
        parcel.discard(&mut self.ledger);
    }
}
