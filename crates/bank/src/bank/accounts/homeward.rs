//! Takes a report to the home of its job or scope, by way of its escrow if it has one.

use allback_credit::Share;
use allback_protocol::limits::MAX_JOB_RESULTS_BYTES;
use allback_protocol::message::Lane;
use allback_protocol::status::{EventKind, Verdict};

use super::task_report::TaskReport;
use crate::bank::exchange::channel::BATCH_BYTES;
use crate::bank::exchange::item::Item;
use crate::bank::lifecycle::rewind;
use crate::bank::{Bank, escrows};

impl Bank {
    pub(crate) fn send_home(&mut self, report: TaskReport) {
        report.job.inspect(|&job| self.parts.stir(job));
        let Some(mut report) = escrows::pass(self, report) else { return };
        rewind::date(self.id, &self.directory, &mut report);
        if report.early.is_some() {
            return self.send_ahead(report);
        }
        let account = report.share.account();
        let escrow = report.escrow.as_ref().map(Share::account);
        if escrow.is_none() && self.scopes.contains(account) {
            return self.file_for_scope(report);
        }
        if escrow.is_none() && self.directory.answers_for(account) {
            return self.file_for_job(report);
        }
        let is_for_scope = report.job != Some(account);
        if is_for_scope {
            report.fit_to_scope(&mut self.ledger);
        }
        let mut channel = self.channels.with(escrow.unwrap_or(account).home());
        // A job may have a second's worth of work waiting here, and its offers are promised in less.
        channel.let_offers_overtake(&mut report, &mut self.ledger);
        // While home is down no bound moves, so every task may offer. That alone must not shut the job's window.
        report.retain_offers(|bound| channel.is_news(account, bound), &mut self.ledger);
        let (bytes, has_results) =
            (report.results_bytes(), report.outputs.iter().any(|it| it.bound.is_none()));
        // While home is down nobody fails the job, and its results would fill this bank's memory.
        if has_results
            && channel.count_results(account, bytes - report.offers_bytes()) > MAX_JOB_RESULTS_BYTES
        {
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
        if !report.has_only_counts() {
            return channel.push(Lane::Work, &Item::TaskReport(Box::new(report)));
        }
        // Mere counts can wait, and add up meanwhile.
        self.sums.add_counts(report, &mut self.ledger);
    }

    /// Takes [early results](super::early_results) to their job's home, where they wait for their run's end.
    ///
    /// Even the successor of that home uses the channel, or the end could overtake results that are parked in it.
    fn send_ahead(&mut self, report: TaskReport) {
        match report.job.unwrap_or(report.share.account()).home() {
            home if home == self.id => self.parts.take_early(
                report,
                &self.rules,
                &mut self.ledger,
                &mut self.jobs,
                &mut self.deferred,
            ),
            home => self.channels.with(home).push(Lane::Work, &Item::TaskReport(Box::new(report))),
        }
    }

    /// Files a report's contents, and only then takes its share back.
    fn file_for_job(&mut self, report: TaskReport) {
        let job = report.share.account();
        if !self.jobs.contains(job) {
            return self.file_for_cleanup(report);
        }
        let Some(mut report) = self.at_home(|home| rewind::weigh(home, report)) else { return };
        let has_findings = report.findings.is_some();
        let failure = self.jobs.file(&mut report, &self.rules);
        if has_findings {
            crate::bank::tasks::hearing::judge(self, job);
        }
        if let Some(reason) = failure
            && !self.at_home(|home| rewind::strand_if_in_doubt(home, job))
        {
            self.end_early(job, Verdict::Failed { reason });
        }
        report.discard(&mut self.ledger);
    }

    /// Nobody reads what a clean-up task reports, and its failure stops no other. If their descendants have
    /// outgrown a bank, those are dropped.
    pub(crate) fn file_for_cleanup(&mut self, mut report: TaskReport) {
        if report.ending.is_some() {
            self.at_home(|home| home.cancel_job(report.share.account()));
        }
        // What is left of a user's job ends here too, if its home was written off.
        let is_lost = self.directory.is_lost(report.share.account().home());
        if let Some(failure) = report.failure.take().filter(|_| !is_lost) {
            self.events.push(EventKind::CleanupFailed { error: failure.error });
        }
        report.discard(&mut self.ledger);
    }
}
