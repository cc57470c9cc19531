//! Works off what the parts of the bank return.
//!
//! A part that has only a [view](super::view) cannot place a task or cancel a job. It returns that step instead, and the step is
//! taken as soon as the part has returned.

use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::message::Lane;
use allback_protocol::status::Verdict;
use allback_protocol::suspension::{Order, Progress};
use allback_protocol::{BankId, JobId};

use super::accounts::task_report::RunId;
use super::budget::Budget;
use super::exchange::item::PayloadMessage;
use super::exchange::remote_call::RemoteCall;
use super::homes::forwarding;
use super::lifecycle::rewind::Home;
use super::sticky::StickyView;
use super::suspend::{CallsView, CutView, Obeyed};
use super::tables::TablesView;
use super::{Bank, sticky, suspend};
use crate::Halt;

impl Bank {
    /// Does some `work` as the home of jobs, and then drops the tasks of the jobs that it has ended.
    pub(crate) fn at_home<T>(&mut self, work: impl FnOnce(&mut Home) -> T) -> T {
        let mut home = Home {
            id: self.id,
            position: self.position,
            clock: &self.clock,
            directory: &self.directory,
            removals: &self.removals,
            jobs: &mut self.jobs,
            names: &mut self.names,
            lemmas: &mut self.lemmas,
            stand_ins: &mut self.stand_ins,
            loads: &mut self.loads,
            ledger: &mut self.ledger,
            deferred: &mut self.deferred,
            events: &mut self.events,
            channels: &mut self.channels,
            to_cancel: Vec::new(),
        };
        let outcome = work(&mut home);
        home.to_cancel.into_iter().for_each(|job| self.handle_cancel(job));
        outcome
    }

    /// Has every bank drop the job's tasks, unless it is ending already.
    pub(crate) fn end_early(&mut self, job: JobId, verdict: Verdict) {
        self.at_home(|home| home.end_early(job, verdict))
    }

    /// Fails the jobs whose time is up. This comes before an entry's closings, so none of them can still be `done`.
    pub(crate) fn enforce_deadlines(&mut self) {
        while !self.removals.has_parted_with_tables()
            && let Some((job, verdict)) =
                self.settings.pop_overdue(self.clock.wall_ms(&self.events))
        {
            self.end_early(job, verdict);
        }
    }

    /// Serves a client's order about the suspension of a job.
    pub(crate) fn obey_suspension(&mut self, job: JobId, order: Order) -> Result<Reply, Refusal> {
        match suspend::obey(&mut CallsView!(self), job, order, self.loads.contains(job))? {
            Obeyed::Reply(reply) => Ok(reply),
            Obeyed::End(verdict) => {
                // Each bank hears of this before it ends the pause, so no task starts in between.
                self.end_early(job, verdict.clone());
                suspend::let_go(&mut CallsView!(self), job);
                Ok(Reply::Suspension(Progress::Ended(verdict)))
            }
        }
    }

    /// Takes the steps of cuts that an entry has made possible, and sends on the tasks that those set free.
    pub(crate) fn tend_suspensions(&mut self) {
        self.identities.stir_for_cancelled_stranded(&self.cancelled, &mut self.parts);
        loop {
            suspend::tend(&mut CutView!(self));
            self.free_stranded();
            if !suspend::hear_itself(&mut CutView!(self)) {
                return;
            }
        }
    }

    /// Places anew some of the sticky tasks whose keys have moved.
    pub(crate) fn move_sticky(&mut self, budget: &mut Budget) {
        while let Some(task) = sticky::pop_moving(&mut StickyView!(self), budget) {
            self.keep(task);
        }
    }

    pub(crate) fn receive_payload(
        &mut self,
        from: BankId,
        run: (JobId, RunId),
        message: PayloadMessage,
    ) {
        match self.early_payloads.receive(from, run, message) {
            Ok(item) => item.into_iter().for_each(|item| self.handle_item(from, Lane::Work, item)),
            Err(reason) => self.halt = Some(Halt(reason)),
        }
    }

    pub(crate) fn run_remote_call(&mut self, remote_call: RemoteCall) {
        if let Some(forwarded) = TablesView!(self).take_remote_call(remote_call) {
            forwarding::answer(self, forwarded);
        }
    }
}
