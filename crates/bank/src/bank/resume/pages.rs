//! What each sort of page makes. Only these functions of a load place tasks, or send reports home.

use allback_credit::Share;
use allback_protocol::limits::{Limit, MAX_RESULTS_BYTES};
use allback_protocol::resumption::Parcel;
use allback_protocol::suspension::records::{self, Page};

use super::graph::GraphView;
use super::load::Load;
use super::maker::Maker;
use super::scopes::{Lacks, ScopeLoad};
use super::{Fault, require, seen_keys, spread};
use crate::Bank;
use crate::bank::accounts::continuations::SCOPE_UNITS;
use crate::bank::accounts::results::bytes_in_scope;
use crate::bank::accounts::scopes::Scope;
use crate::bank::accounts::task_report::{Ending, TaskReport};
use crate::bank::budget::Budget;
use crate::bank::shared::ScopesView;

impl Load {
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
                let (outputs, tables) = maker.results(&mut bank.ledger, outputs).into_parts();
                let empty = TaskReport::empty(maker.share_of_job(&mut bank.ledger));
                bank.send_home(TaskReport { outputs, tables, ..empty });
            }
            Page::Lemmas(all) => all
                .into_iter()
                .try_for_each(|it| graph.add_lemma(&mut GraphView!(bank), maker, it))?,
            Page::SeenKeys(keys) => self.keys_under_way = seen_keys::send(bank, maker, &keys)?,
            Page::Scopes(all) => all.into_iter().try_for_each(|it| scopes.add(bank, maker, it))?,
            Page::Nodes(all) => all
                .into_iter()
                .try_for_each(|it| graph.add_node(&mut GraphView!(bank), maker, it))?,
            Page::Edges(all) => all
                .into_iter()
                .try_for_each(|it| graph.add_edge(&mut GraphView!(bank), maker.job(), it))?,
            Page::Parts(all) => all.into_iter().try_for_each(|part| {
                graph.add_part(
                    &mut GraphView!(bank),
                    maker.job(),
                    scopes.claim_part(part.scope)?,
                    part,
                )
            })?,
            Page::Tasks(tasks) => spread::place(bank, maker, scopes, tasks)?,
        }
        match self.bytes() + bank.loads.bytes() > bank.rules.shared_bytes {
            true if self.bytes() > 0 => Err(Fault::Over(Limit::SharedGoals)),
            _ => Ok(()),
        }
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
}

impl ScopeLoad {
    pub fn add(
        &mut self,
        bank: &mut Bank,
        maker: &mut Maker,
        record: records::Scope,
    ) -> Result<(), Fault> {
        let records::Scope { id, continuation, is_part, marks, results, ending, is_cancelled } =
            record;
        maker.check_waiting_task(&continuation)?;
        maker.check_outputs(&results)?;
        require(bytes_in_scope(&results) <= MAX_RESULTS_BYTES, "a scope has too many results")?;
        // It never runs, so nothing would give back any other share of it.
        let holds_only_job = continuation.tables.is_empty() && continuation.scope.is_none();
        require(!is_part || holds_only_job, "a part of a goal has a continuation")?;
        // Only a job that is ending has such a part. Its goal would never hear that it has closed.
        require(
            !is_part || ending != Some(records::Ending::Abandoned),
            "a part of a goal is abandoned",
        )?;
        let own = self.open(&mut bank.ledger, id);
        require(self.held[own as usize].1 == Lacks::Record, "a scope is there twice")?;
        let outer = continuation.scope.map(|outer| self.open(&mut bank.ledger, outer));
        require(outer.is_none_or(|it| self.nesting.nest(own, it)), "a scope is inside itself")?;

        self.held[own as usize].1 = if is_part { Lacks::Node } else { Lacks::Nothing };
        self.lacking -= usize::from(!is_part);
        let outer = outer.map(|outer| self.share(&mut bank.ledger, outer));
        let ending = ending.map(|ending| match ending {
            records::Ending::Cancelled => Ending::Cancelled,
            records::Ending::Abandoned => Ending::Abandoned,
        });
        let scope = Scope::before(
            maker.task(bank.id, &bank.events, &mut bank.ledger, continuation, outer),
            marks,
        );
        let scope = scope.resumed(maker.results(&mut bank.ledger, results), ending, is_part);
        ScopesView!(bank).keep_scope(self.id(own), scope);
        if is_cancelled {
            bank.cancel(self.id(own));
        }
        Ok(())
    }

    pub fn release(&mut self, bank: &mut Bank, budget: &mut Budget) {
        while !budget.is_spent()
            && let Some((share, _)) = self.held.pop()
        {
            budget.spend(SCOPE_UNITS, 0);
            // Only now are all the scopes around it sure to be there.
            ScopesView!(bank).find_shortcut(share.account());
            bank.ledger.give_back(share);
        }
    }
}
