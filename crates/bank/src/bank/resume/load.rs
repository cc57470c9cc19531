//! One job's load: what it holds while its [pages](super::pages) come.

use allback_credit::Share;
use allback_protocol::resumption::Progress;
use serde::{Deserialize, Serialize};

use super::graph::GraphLoad;
use super::scopes::ScopeLoad;
use super::{Fault, require};
use crate::bank::shared::Shared;
use crate::bank::tasks::job_part::JobParts;

/// About the memory that a load takes for each scope, node or lot whose old name it remembers.
const NAME_BYTES: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Load {
    pub(super) job: Share,
    pub(super) pages: u64,
    /// That of the last page.
    pub(super) section: u8,
    /// How many lots of [seen keys](seen_keys) are on their way to their owners.
    pub keys_under_way: u32,
    pub(super) scopes: ScopeLoad,
    pub(super) graph: GraphLoad,
    /// Whose it is. Another call's pages would name twins of the tables that these do.
    #[serde(default)]
    pub call: u64,
    /// When that was last heard of, by the bank's own clock.
    #[serde(default)]
    pub heard_ms: u64,
}

impl Load {
    pub fn new(job: Share, call: u64, heard_ms: u64) -> Load {
        let (section, keys_under_way, scopes, graph) = Default::default();
        Load { job, pages: 1, section, keys_under_way, scopes, graph, call, heard_ms }
    }

    pub fn progress(&self) -> Progress {
        // A task that ran before its job's seen keys had arrived could spawn a unique task for the second time.
        let is_busy = self.keys_under_way > 0;
        Progress::Loading { job: self.job.account(), pages: self.pages, is_busy }
    }

    pub fn shares(&self) -> impl Iterator<Item = &Share> {
        self.scopes.shares().chain([&self.job])
    }

    pub fn bytes(&self) -> usize {
        NAME_BYTES * (self.scopes.len() + self.graph.names())
    }

    /// No more pages come.
    pub fn finish(
        &mut self,
        shared: &mut Shared,
        parts: &mut JobParts,
        pages: u64,
    ) -> Result<(), Fault> {
        require(pages == self.pages, "the number of its pages is wrong")?;
        self.check_all_but_tasks()?;
        // Its goals could go to a bank that knows of no embargo, so the graph has slept until now.
        shared.wake(parts, self.job.account());
        Ok(())
    }

    pub(super) fn check_all_but_tasks(&self) -> Result<(), Fault> {
        require(self.scopes.is_whole(), "a scope is missing, or the goal that waits for one")?;
        require(self.graph.is_whole(), "a scope that waits is not inside its owner")
    }
}
