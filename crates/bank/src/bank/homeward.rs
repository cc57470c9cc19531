//! Takes a report to the home of its job or scope, by way of its escrow if it has one.

use allback_credit::Share;
use allback_protocol::limits::MAX_JOB_RESULTS_BYTES;
use allback_protocol::message::Lane;
use allback_protocol::status::Verdict;

use super::Bank;
use super::channel::{BATCH_BYTES, Item};
use super::early_results::Early;
use super::escrows;
use super::rewind::doubts;
use super::task_report::TaskReport;

impl Bank {
    pub(super) fn send_home(&mut self, mut report: TaskReport) {
        doubts::date(self, &mut report);
        report.job.inspect(|&job| self.parts.stir(job));
        let Some(mut report) = escrows::pass(self, report) else { return };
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
            // This may bring the verdict, and the lane for work can overtake what its run has cost so far.
            if !is_for_scope && escrow.is_none() {
                report.slot_us = report.slot_us.saturating_add(self.sums.take_cost(account));
            }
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
            home if home == self.id => self.take_early(report),
            home => self.channels.with(home).push(Lane::Work, &Item::TaskReport(Box::new(report))),
        }
    }

    pub(super) fn take_early(&mut self, mut report: TaskReport) {
        match report.early.take().expect("only such reports are sent ahead") {
            early @ (Early::Results(run) | Early::Last(run)) => {
                let has_ended = matches!(early, Early::Last(_));
                let Bank { parts, rules, ledger, jobs, .. } = self;
                parts.add_early_results(run, report, has_ended, rules, ledger, &mut jobs.files)
            }
            Early::End { run, counts } => {
                let job = report.share.account();
                self.deferred.add(self.parts.change(job, |it| it.early_results.end(run, counts)));
                report.discard(&mut self.ledger);
            }
        }
    }

    /// Files a report's contents, and only then takes its share back.
    fn file_for_job(&mut self, report: TaskReport) {
        let job = report.share.account();
        if !self.jobs.contains(job) {
            return self.file_for_cleanup(report);
        }
        let Some(mut report) = doubts::weigh(self, report) else { return };
        if let Some(reason) = self.jobs.file(&mut report, &self.rules)
            && !doubts::strand_if_in_doubt(self, job)
        {
            self.end_early(job, Verdict::Failed { reason });
        }
        report.discard(&mut self.ledger);
    }
}
