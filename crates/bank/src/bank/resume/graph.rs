//! The lemmas and the graph of waits that a load has made, by the names that their lots and nodes had.

use allback_credit::Ledger;
use allback_protocol::limits::{Limit, MAX_RESULTS_BYTES};
use allback_protocol::status::SharedTally;
use allback_protocol::suspension::records::{self, LemmaOf, Owner};
use allback_protocol::{BankId, JobId, ScopeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::forest::Forest;
use super::maker::Maker;
use super::{Fault, require};
use crate::Rules;
use crate::bank::accounts::gathered::{Gathered, Links};
use crate::bank::accounts::jobs::Jobs;
use crate::bank::accounts::lemmas::Lemmas;
use crate::bank::accounts::results::bytes_in_scope;
use crate::bank::events::Events;
use crate::bank::shared::{Builder, NodeId, Shared};
use crate::bank::tasks::job_part::JobParts;
use crate::bank::view::view;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct GraphLoad {
    /// The place of each lot, and what its results add to a continuation.
    lots: FxHashMap<u64, (u64, usize)>,
    /// Each with its number in `nesting`.
    nodes: FxHashMap<u64, (NodeId, u32)>,
    nesting: Forest,
    /// The nested nodes whose edge has yet to come, each with the node that it must come from.
    unnested: FxHashMap<u64, u64>,
}

view! {
    /// What it takes to make lemmas and a graph of waits.
    pub(crate) struct GraphView {
        copies { id: BankId }
        reads { rules: Rules, events: Events }
        changes { ledger: Ledger, lemmas: Lemmas, jobs: Jobs, shared: Shared, parts: JobParts }
    }
}

impl GraphLoad {
    pub fn names(&self) -> usize {
        self.lots.len() + self.nodes.len()
    }

    pub fn is_whole(&self) -> bool {
        self.unnested.is_empty()
    }

    pub fn add_lemma(
        &mut self,
        bank: &mut GraphView,
        maker: &mut Maker,
        lemma: records::Lemma,
    ) -> Result<(), Fault> {
        let (records::Lemma { of, results }, job) = (lemma, maker.job());
        match of {
            LemmaOf::Goal { key, is_provisional } => {
                let mut results = self.gather(bank.ledger, maker, results, MAX_RESULTS_BYTES)?;
                bank.lemmas.add(job, key, (&mut results, is_provisional), bank.ledger);
                results.discard(bank.ledger);
                bank.jobs.count_shared(job, SharedTally { finished: 1, ..SharedTally::default() });
            }
            LemmaOf::Lot(name) => {
                // Otherwise a few results could take any number of reads.
                require(
                    !results.own.is_empty() || results.lots.len() > 1,
                    "a lot of results is empty",
                )?;
                let results = self.gather(bank.ledger, maker, results, MAX_RESULTS_BYTES)?;
                let bytes = results.bytes();
                let place = bank.lemmas.append(job, None, results, bank.ledger);
                require(
                    self.lots.insert(name, (place, bytes)).is_none(),
                    "a lot of results is there twice",
                )?;
            }
        }
        match bank.lemmas.is_over_limit(job, bank.rules) {
            true => Err(Fault::Over(Limit::Lemmas)),
            false => Ok(()),
        }
    }

    pub fn add_node(
        &mut self,
        bank: &mut GraphView,
        maker: &mut Maker,
        mut node: records::Node,
    ) -> Result<(), Fault> {
        require(!self.nodes.contains_key(&node.id), "a goal is there twice")?;
        let is_scope = matches!(node.owner, Owner::Job | Owner::Node(_));
        require(!is_scope || node.task.is_some(), "a scope that waits has no continuation")?;
        node.task.iter().try_for_each(|task| maker.check_waiting_task(task))?;
        // No task ever gets the results of one that is over its limit.
        let most_bytes = if node.is_over_limit { usize::MAX } else { MAX_RESULTS_BYTES };
        let results =
            self.gather(bank.ledger, maker, std::mem::take(&mut node.results), most_bytes)?;
        let task =
            node.task.take().map(|task| maker.task(bank.id, bank.events, bank.ledger, task, None));
        let id = build(bank, maker.job(), |graph| graph.add_node(&node, task, results));
        let id = id.ok_or(Fault::Unsound("a goal is there twice"))?;
        self.nodes.insert(node.id, (id, self.nesting.add()));
        if let Owner::Node(outer) = node.owner {
            self.unnested.insert(node.id, outer);
        }
        Ok(())
    }

    pub fn add_edge(
        &mut self,
        bank: &mut GraphView,
        job: JobId,
        edge: records::Edge,
    ) -> Result<(), Fault> {
        let ((from, outer), (to, inner)) = (self.node(edge.from)?, self.node(edge.to)?);
        if edge.role.is_none() && self.unnested.get(&edge.to) == Some(&edge.from) {
            require(self.nesting.nest(inner, outer), "a scope is inside itself")?;
            self.unnested.remove(&edge.to);
            build(bank, job, |graph| graph.nest(to, from, edge.priority));
            return Ok(());
        }
        require(build(bank, job, |graph| graph.add_edge(from, to, &edge)), "a wait is for no goal")
    }

    pub fn add_part(
        &self,
        bank: &mut GraphView,
        job: JobId,
        scope: ScopeId,
        part: records::Part,
    ) -> Result<(), Fault> {
        let (node, _) = self.node(part.node)?;
        build(bank, job, |graph| graph.add_part(node, scope));
        Ok(())
    }

    fn node(&self, name: u64) -> Result<(NodeId, u32), Fault> {
        self.nodes.get(&name).copied().ok_or(Fault::Unsound("a goal is missing"))
    }

    fn gather(
        &self,
        ledger: &mut Ledger,
        maker: &mut Maker,
        records::Gathered { own, lots, .. }: records::Gathered,
        most_bytes: usize,
    ) -> Result<Gathered, Fault> {
        maker.check_outputs(&own)?;
        let mut links = Links::default();
        for name in lots {
            let lot = self.lots.get(&name).ok_or(Fault::Unsound("a lot of results is missing"));
            let &(place, bytes) = lot?;
            links.places.push(place);
            links.bytes += bytes;
        }
        require(bytes_in_scope(&own) + links.bytes <= most_bytes, "a goal has too many results")?;
        let links = (!links.places.is_empty()).then(|| links.into());
        Ok(Gathered::new(maker.results(ledger, own), links))
    }
}

fn build<T>(bank: &mut GraphView, job: JobId, add: impl FnOnce(&mut Builder) -> T) -> T {
    bank.shared.build(bank.parts, job, bank.rules, add)
}
