//! Takes a report to the home of its job or scope.

use allback_protocol::BankId;
use allback_protocol::limits::MAX_JOB_RESULTS_BYTES;
use allback_protocol::message::{Lane, PerLane};
use allback_protocol::status::Verdict;

use super::Bank;
use super::channel::{BATCH_BYTES, Item};
use super::early_results::Early;
use super::task_report::TaskReport;

impl Bank {
    pub(super) fn send_home(&mut self, mut report: TaskReport) {
        if report.early.is_some() {
            return self.send_ahead(report);
        }
        let account = report.share.account();
        if self.scopes.contains(account) {
            return self.file_for_scope(report);
        }
        if self.directory.successor(account.home()) == self.id {
            return self.file_for_job(report);
        }
        let is_for_scope = report.job != Some(account);
        if is_for_scope {
            report.fit_to_scope(&mut self.ledger);
        }
        let mut channel = self.channels.with(account.home());
        // A job may have a second's worth of work waiting here, and its offers are promised in less.
        if let Some(offers) = report.split_offers(channel.room_to_overtake(), &mut self.ledger) {
            channel.push(Lane::Credit, &Item::TaskReport(Box::new(offers)));
            self.is_credit_urgent = true;
        }
        if account.home() == BankId::FIRST && channel.has_queued() {
            self.waiting_offers.take_from(&mut report, &mut self.ledger);
        }
        let bytes = report.results_bytes();
        // While home is down nobody stops the job, and its results would fill this bank's memory.
        if bytes > 0 && channel.count_results(account, bytes) > MAX_JOB_RESULTS_BYTES {
            report.overflow(&mut self.ledger);
        }
        // A scope that has been cancelled takes a report whole or not at all, and goes by their order.
        if is_for_scope && (bytes > 0 || report.has_overflowed) {
            return channel.push(Lane::Work, &Item::TaskReport(Box::new(report)));
        }
        if bytes > BATCH_BYTES {
            for part in report.split_results(BATCH_BYTES, &mut self.ledger) {
                channel.push(Lane::Work, &Item::TaskReport(Box::new(part)));
            }
        }
        if !report.outputs.is_empty() || report.failure.is_some() || report.ending.is_some() {
            return channel.push(Lane::Work, &Item::TaskReport(Box::new(report)));
        }
        // Mere counts can wait, and add up meanwhile.
        self.sums.add_counts(report, &mut self.ledger);
    }

    /// Forgets the batches that `to` has replicated. If it has taken work, the offers that waited get their turn.
    pub(super) fn trim(&mut self, to: BankId, batches: PerLane<u64>) {
        let has_taken_work =
            batches[Lane::Work as usize] > self.channels.trimmed(to)[Lane::Work as usize];
        self.channels.trim(to, batches, self.events.unix_ms);
        if has_taken_work && to == BankId::FIRST {
            for offer in self.waiting_offers.take_all() {
                self.channels.with(to).push(Lane::Work, &Item::TaskReport(Box::new(offer)));
            }
        }
    }

    /// Takes [early results](super::early_results) to the first bank, where they wait for their run's end.
    fn send_ahead(&mut self, mut report: TaskReport) {
        if self.id != BankId::FIRST {
            let item = Item::TaskReport(Box::new(report));
            return self.channels.with(BankId::FIRST).push(Lane::Work, &item);
        }
        match report.early.take().expect("only such reports are sent ahead") {
            Early::Results(run) => {
                self.early_results.add(run, report, &self.rules, &mut self.ledger)
            }
            Early::End { run, counts } => {
                self.deferred.add(self.early_results.end(run, counts));
                report.discard(&mut self.ledger);
            }
        }
        self.announce_crowding();
    }

    /// Tells the other banks if there is no more room for a job's early results, or is again.
    pub(super) fn announce_crowding(&mut self) {
        if self.id == BankId::FIRST
            && let Some(crowding) = self.early_results.review(&self.rules)
        {
            self.broadcast(&Item::Crowded(crowding));
        }
    }

    /// Files a report's contents, and only then takes its share back.
    fn file_for_job(&mut self, mut report: TaskReport) {
        let job = report.share.account();
        if !self.jobs.contains(job) {
            return self.file_for_cleanup(report);
        }
        if let Some(reason) = self.jobs.file(&mut report, &self.rules) {
            self.end_early(job, Verdict::Failed { reason });
        }
        report.discard(&mut self.ledger);
    }
}
