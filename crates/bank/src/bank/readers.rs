//! What a [`Bank`] shows to those outside this crate. They can read each part, and change none.

use allback_catalog::Catalog;
use allback_protocol::status::Totals;
use allback_protocol::{BankId, ClusterId};
use allback_sched::standing::Standings;

use super::accounts::jobs::Jobs;
use super::accounts::lemmas::Lemmas;
use super::dispatch::heavy_jobs::HeavyJobs;
use super::escrows::Escrows;
use super::events::Events;
use super::exchange::channel::Channels;
use super::exchange::directory::Directory;
use super::homes::Names;
use super::lifecycle::cancelled::Cancelled;
use super::lifecycle::pauses::Pauses;
use super::queue::queues::Queues;
use super::removal::Removals;
use super::resume::Loads;
use super::settings::KnownSettings;
use super::steady_clock::SteadyClock;
use super::suspend::Suspensions;
use super::tables::contents::Containers;
use super::tables::epochs::Epochs;
use super::tables::pins::Pins;
use super::tasks::job_part::JobParts;
use super::workers::identities::Identities;
use super::workers::windows::Windows;
use super::{Bank, Halt};
use crate::Rules;

impl Bank {
    /// Its number in the cluster.
    pub fn id(&self) -> BankId {
        self.id
    }

    /// How many entries have been applied.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// What tells it from any other bank with its number, once it has been founded.
    pub fn nonce(&self) -> Option<u64> {
        self.nonce
    }

    /// The cluster that it belongs to, if it knows. The id may be provisional.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    /// The lineage of its log, as last noted.
    pub fn lineage(&self) -> Option<u64> {
        self.lineage
    }

    /// Why it has stopped for good, if it has.
    pub fn halt(&self) -> Option<&Halt> {
        self.halt.as_ref()
    }

    /// The last roll call after which every other bank has vouched for this one.
    pub fn vouched_roll_call(&self) -> u64 {
        self.vouched_roll_call
    }

    /// What was fixed when it was founded.
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Its live workers and clients.
    pub fn identities(&self) -> &Identities {
        &self.identities
    }

    /// What it keeps for each job that has work here.
    pub fn parts(&self) -> &JobParts {
        &self.parts
    }

    /// The tasks that wait for a worker.
    pub fn queues(&self) -> &Queues {
        &self.queues
    }

    /// The jobs that the leader has found to be heavy.
    pub fn heavy(&self) -> &HeavyJobs {
        &self.heavy
    }

    /// The jobs and scopes that are ending early, and the escrows that are void.
    pub fn cancelled(&self) -> &Cancelled {
        &self.cancelled
    }

    /// The jobs that it is home to.
    pub fn jobs(&self) -> &Jobs {
        &self.jobs
    }

    /// The jobs that are being built from suspended ones.
    pub fn loads(&self) -> &Loads {
        &self.loads
    }

    /// The accounts of work that descends from unsaved tables.
    pub fn escrows(&self) -> &Escrows {
        &self.escrows
    }

    /// The shared goals that have finished.
    pub fn lemmas(&self) -> &Lemmas {
        &self.lemmas
    }

    /// The tables that it is home to.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// What those tables hold besides their bytes.
    pub fn contents(&self) -> &Containers {
        &self.contents
    }

    /// The tables that are kept under a name.
    pub fn pins(&self) -> &Pins {
        &self.pins
    }

    /// Which bank is home to each name of a job or pin.
    pub fn names(&self) -> &Names {
        &self.names
    }

    /// What holds tables back after a loss.
    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// The banks of the cluster.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Its channels to the other banks.
    pub fn channels(&self) -> &Channels {
        &self.channels
    }

    /// How much more each job's runs may make.
    pub fn windows(&self) -> &Windows {
        &self.windows
    }

    /// The jobs that are stopped until a cancellation has caught up.
    pub fn pauses(&self) -> &Pauses {
        &self.pauses
    }

    /// The settings of the jobs that have work here.
    pub fn settings(&self) -> &KnownSettings {
        &self.settings
    }

    /// Its part in taking banks out of the cluster.
    pub fn removals(&self) -> &Removals {
        &self.removals
    }

    /// Its part in the cuts of jobs that are being suspended.
    pub fn suspensions(&self) -> &Suspensions {
        &self.suspensions
    }

    /// What has happened here lately.
    pub fn recent_events(&self) -> &Events {
        &self.events
    }

    /// What it has counted since it was founded.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Its own time, which never jumps.
    pub fn clock(&self) -> &SteadyClock {
        &self.clock
    }

    /// How far each worker is trusted.
    pub fn standings(&self) -> &Standings {
        &self.standings
    }
}
