//! One job's load: what each sort of page makes.

use allback_credit::Share;
use allback_protocol::limits::Limit;
use allback_protocol::resumption::{Parcel, Progress};
use allback_protocol::suspension::records::Page;
use serde::{Deserialize, Serialize};

use super::graph::GraphLoad;
use super::maker::Maker;
use super::scopes::ScopeLoad;
use super::{Fault, require, seen_keys, spread};
use crate::Bank;
use crate::bank::deferred::Budget;
use crate::bank::task_report::TaskReport;

/// About the memory that a load takes for each scope, node or lot whose old name it remembers.
const NAME_BYTES: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Load {
    job: Share,
    pages: u64,
    /// That of the last page.
    section: u8,
    /// How many lots of [seen keys](seen_keys) are on their way to their owners.
    pub keys_under_way: u32,
    scopes: ScopeLoad,
    graph: GraphLoad,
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

    /// Takes a page, unless it is a repeat. After a fault some of it has been taken, and no share is left over.
    pub fn add(
        &mut self,
        bank: &mut Bank,
        parcel: &Parcel,
        tables: &mut [Share],
    ) -> Result<(), Fault> {
        if parcel.number < self.pages {
            return Ok(());
        }
        require(parcel.number == self.pages, "a page is missing")?;
        let page = parcel.open().ok_or(Fault::Unsound("a page cannot be read"))?;
        require(page.section() >= self.section, "its pages are out of order")?;
        (self.pages, self.section) = (self.pages + 1, page.section());
        if let Page::Tasks(_) = page {
            self.check_all_but_tasks()?;
        }

        let Load { scopes, graph, .. } = self;
        let maker = &mut Maker::new(self.job.account(), tables);
        match page {
            Page::Job(_) => return Err(Fault::Unsound("it has two jobs")),
            Page::Results(outputs) => {
                maker.check_outputs(&outputs)?;
                let (outputs, tables) = maker.results(bank, outputs).into_parts();
                let empty = TaskReport::empty(maker.share_of_job(bank));
                bank.send_home(TaskReport { outputs, tables, ..empty });
            }
            Page::Lemmas(all) => {
                all.into_iter().try_for_each(|it| graph.add_lemma(bank, maker, it))?
            }
            Page::SeenKeys(keys) => self.keys_under_way = seen_keys::send(bank, maker, &keys)?,
            Page::Scopes(all) => all.into_iter().try_for_each(|it| scopes.add(bank, maker, it))?,
            Page::Nodes(all) => {
                all.into_iter().try_for_each(|it| graph.add_node(bank, maker, it))?
            }
            Page::Edges(all) => {
                all.into_iter().try_for_each(|it| graph.add_edge(bank, maker.job(), it))?
            }
            Page::Parts(all) => all.into_iter().try_for_each(|part| {
                graph.add_part(bank, maker.job(), scopes.claim_part(part.scope)?, part)
            })?,
            Page::Tasks(tasks) => spread::place(bank, maker, scopes, tasks)?,
        }
        match self.bytes() + bank.loads.bytes() > bank.rules.shared_bytes {
            true if self.bytes() > 0 => Err(Fault::Over(Limit::SharedGoals)),
            _ => Ok(()),
        }
    }

    /// No more pages come.
    pub fn finish(&mut self, bank: &mut Bank, pages: u64) -> Result<(), Fault> {
        require(pages == self.pages, "the number of its pages is wrong")?;
        self.check_all_but_tasks()?;
        // Its goals could go to a bank that knows of no embargo, so the graph has slept until now.
        bank.shared.wake(&mut bank.parts, self.job.account());
        Ok(())
    }

    /// Gives back as many shares as `budget` allows, and then what is left of the load.
    pub fn release(mut self: Box<Load>, bank: &mut Bank, budget: &mut Budget) -> Option<Box<Load>> {
        self.scopes.release(bank, budget);
        if self.scopes.len() > 0 {
            return Some(self);
        }
        bank.ledger.give_back(self.job);
        None
    }

    fn check_all_but_tasks(&self) -> Result<(), Fault> {
        require(self.scopes.is_whole(), "a scope is missing, or the goal that waits for one")?;
        require(self.graph.is_whole(), "a scope that waits is not inside its owner")
    }
}
