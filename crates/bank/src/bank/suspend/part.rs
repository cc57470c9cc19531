//! One bank's part of a cut, from the pause until it is dropped.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use allback_credit::Share;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::suspension::records::Page;
use allback_protocol::suspension::{CutId, CutPart, LEASE, Mode};
use allback_protocol::window::Pause;
use allback_protocol::{AccountId, BankId, EscrowId, ScopeId, TableId, codec};
use serde::{Deserialize, Serialize};

use super::credit::Witness;
use super::reading::{self, Cursor};
use super::{Message, Spoiled, Terms, send};
use crate::Bank;
use crate::bank::deferred::Budget;
use crate::bank::escrows::Subject;
use crate::bank::parts::PartId;

/// A job is not taken to be at rest until it has kept still for this long. Otherwise each of the commits in which
/// workers hand back its tasks would cost a cut.
const QUIET_MS: u64 = 20;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Part {
    cut: CutId,
    terms: Terms,
    /// Until when the job's runs may save their progress. None once it has gone on.
    grace_ends_ms: Option<u64>,
    stage: Stage,
    /// Whether it has yet to say that it is [copied](Message::Copied). Its stage forgets that if it is spoiled later.
    #[serde(default)]
    is_unreported: bool,
    /// Whether it would still go on without its home. One that an earlier release has stored does not, once reported.
    #[serde(default)]
    is_unbound: bool,
    /// When it does, unless the home is heard again by then.
    #[serde(default)]
    lapses_ms: Option<u64>,
    witness: Witness,
    /// How many [markers](Message::Marker) have come.
    markers: usize,
    pub pages: Vec<PartId>,
    /// Those of this bank's tables that any bank's pages name.
    pub tables: BTreeMap<TableId, Share>,
}

#[derive(Debug, Serialize, Deserialize)]
enum Stage {
    /// It looks at the job again at this time, unless that is stirred before.
    Settling(u64),
    AtRest,
    Copying(Cursor),
    /// It has sent its markers.
    Marked,
    Copied,
    /// What its home has yet to be told, if anything.
    Spoiled(Option<Spoiled>),
    /// Only the pause is left. The home may end the job with this part before it hears of the removal.
    Overtaken,
}

/// Takes a message from the job's home, or from another part.
pub(super) fn handle(bank: &mut Bank, cut: CutId, message: Message) {
    let part = match (bank.suspensions.parts.remove(&cut.job), message) {
        // It has been held up by a removal, and the job may have another home by now.
        (part, Message::Begin(terms)) if terms.are_overtaken(&bank.directory) => part,
        (old, Message::Begin(terms)) => Some(Part::begin(bank, cut, terms, old)),
        // The part may be of an earlier cut, if the `Begin` that would have replaced it was overtaken.
        (Some(part), Message::Drop)
            if part.cut.home == cut.home && part.cut.serial <= cut.serial =>
        {
            return part.end(bank);
        }
        (Some(mut part), message) if part.cut == cut => {
            part.hear(bank, message);
            Some(part)
        }
        (part, _) => part,
    };
    bank.suspensions.parts.extend(part.map(|part| (cut.job, part)));
}

pub(super) fn drop_overtaken(bank: &mut Bank) {
    // Then it has no workers, and hears no more from the home.
    let hands_over = bank.removal(bank.id) == Some(Removal::HandingOver);
    let is_overtaken = |_: &_, part: &mut Part| part.terms.are_overtaken(&bank.directory);
    for (job, mut part) in Vec::from_iter(bank.suspensions.parts.extract_if(.., is_overtaken)) {
        if part.may_end_its_job() && bank.knows(part.cut.home) && !hands_over {
            part.release(bank);
            bank.suspensions.parts.insert(job, Part { stage: Stage::Overtaken, ..part });
        } else {
            part.end(bank);
        }
    }
}

impl Part {
    fn begin(bank: &mut Bank, cut: CutId, terms: Terms, old: Option<Part>) -> Part {
        let (now_ms, begun) = (bank.clock.now_ms(), old.as_ref().and_then(|it| it.grace_ends_ms));
        old.into_iter().for_each(|old| old.end(bank));
        let (witness, markers, pages, tables, lapses_ms) = Default::default();
        let grace_ends_ms = begun.or(Some(now_ms + terms.grace_ms()));
        let (stage, is_unreported, is_unbound) = (Stage::Settling(now_ms), true, true);
        Part {
            cut,
            terms,
            grace_ends_ms,
            stage,
            is_unreported,
            is_unbound,
            lapses_ms,
            witness,
            markers,
            pages,
            tables,
        }
    }

    pub fn pause(&self, now_ms: u64) -> Option<Pause> {
        Some(if now_ms < self.grace_ends_ms? { Pause::Draining } else { Pause::Frozen })
    }

    pub fn due_at(&self) -> Option<u64> {
        match self.stage {
            Stage::Settling(at_ms) => Some(at_ms),
            Stage::Spoiled(Some(_)) => Some(0),
            _ => self.lapses_ms,
        }
    }

    pub fn is_copying(&self) -> bool {
        matches!(self.stage, Stage::Copying(_))
    }

    pub fn is_whole_part_of(&self, cut: CutId) -> bool {
        self.cut == cut && matches!(self.stage, Stage::Copied)
    }

    pub fn has_left_out(&self, escrow: EscrowId) -> bool {
        self.witness.left_out.contains(&escrow)
    }

    /// If so, only the home knows whether the job may go on.
    fn may_end_its_job(&self) -> bool {
        self.terms.mode != Mode::KeepRunning && !self.is_unreported
    }

    pub fn spoil(&mut self, why: Spoiled) {
        if !matches!(self.stage, Stage::Spoiled(_) | Stage::Overtaken) {
            self.stage = Stage::Spoiled(Some(why));
        }
    }

    pub fn lose_pages(&mut self) {
        self.pages.clear();
        self.spoil(Spoiled::Stirred);
    }

    pub fn tend(&mut self, bank: &mut Bank) {
        let (job, now_ms) = (self.cut.job, bank.clock.now_ms());
        let is_alone = bank.directory.is_away(self.cut.home);
        // A short outage must not cost the client a copy that it has half written.
        let waits = is_alone && self.may_end_its_job() && self.is_unbound;
        let lapses_ms = self.lapses_ms.take().unwrap_or(now_ms + LEASE.as_millis() as u64);
        if waits && now_ms < lapses_ms {
            self.lapses_ms = Some(lapses_ms);
        } else if waits {
            self.is_unreported = true;
            self.spoil(Spoiled::CutOff);
        }
        if is_alone && !self.may_end_its_job() {
            self.go_on(bank);
        }
        match self.stage {
            Stage::Settling(_) | Stage::AtRest | Stage::Copying(_) | Stage::Marked
                if !bank.directory.away.is_empty() =>
            {
                self.spoil(Spoiled::CutOff)
            }
            Stage::Settling(at_ms) if bank.parts.is_still(job) && now_ms < at_ms => {}
            Stage::Settling(_) if bank.parts.is_still(job) && self.comes_to_rest(bank) => {
                (self.stage, self.witness) = (Stage::AtRest, Witness::of(bank, job));
                self.grace_ends_ms = Some(now_ms);
                bank.parts.fix(job);
                self.tell_home(bank, Message::AtRest);
            }
            Stage::Settling(_) => {
                bank.parts.watch(job);
                self.stage = Stage::Settling(now_ms + QUIET_MS);
            }
            Stage::AtRest | Stage::Copying(_) | Stage::Marked if !bank.parts.is_still(job) => {
                self.spoil(Spoiled::Stirred)
            }
            Stage::Marked if self.markers == Lane::ALL.len() * self.terms.banks.len() => {
                self.conclude(bank)
            }
            _ => {}
        }
        if let Stage::Spoiled(why) = &mut self.stage
            && let Some(why) = why.take()
        {
            self.release(bank);
            self.tell_home(bank, Message::Spoiled(why));
        }
    }

    pub fn copy(&mut self, bank: &mut Bank, budget: &mut Budget) {
        // After a stir the cursor may point anywhere.
        while bank.parts.is_still(self.cut.job)
            && !budget.is_spent()
            && let Stage::Copying(cursor) = &mut self.stage
        {
            match cursor.read(bank, self.cut.job, &mut self.witness, budget) {
                Some(page) => self.keep_page(bank, page),
                None => self.send_markers(bank),
            }
        }
    }

    fn hear(&mut self, bank: &mut Bank, message: Message) {
        match (message, &self.stage) {
            (Message::GoOn, _) => self.go_on(bank),
            (_, Stage::Spoiled(_) | Stage::Overtaken) => {}
            (Message::Copy, _) => self.stage = Stage::Copying(Cursor::Job),
            (Message::Bind, Stage::Copied) => {
                self.is_unbound = false;
                self.tell_home(bank, Message::Bound);
            }
            (Message::Marker, _) => self.markers += 1,
            (Message::Named { tables, scopes }, _) => self.vouch_for(bank, tables, &scopes),
            _ => {}
        }
    }

    fn go_on(&mut self, bank: &mut Bank) {
        self.grace_ends_ms = None;
        bank.parts.unfix(self.cut.job);
        bank.escrows.note_change(Subject::Pause(self.cut.job));
    }

    /// Says whether nothing is left to do for the job here, and if so, has all that it has for other banks set out.
    fn comes_to_rest(&self, bank: &mut Bank) -> bool {
        let job = self.cut.job;
        // The grace serves saves too, since the copy lacks all that has been done in an open escrow.
        let awaits_runs = self.pause(bank.clock.now_ms()) == Some(Pause::Draining)
            && (bank.escrows.has_open_of(job) || !reading::holders(bank, job).is_empty());
        let agrees = Terms::now(self.terms.mode, &bank.directory).as_ref() == Some(&self.terms);
        // A cancellation could still take that back, and no marker would be behind its credit.
        let has_queued = bank.channels.queued().any(|(_, work)| work.jobs().any(|it| it == job));
        if awaits_runs || has_queued || !agrees || !reading::is_readable(bank, job) {
            return false;
        }
        // Counts that still added up here would be overtaken by the markers.
        bank.seal(Lane::Credit);
        bank.sums.credit().next().is_none()
    }

    fn keep_page(&mut self, bank: &mut Bank, mut page: Page) {
        if let Page::Job(record) = &mut page {
            bank.jobs.note_copy(self.cut.job, record.age_ms);
            let protection = bank.jobs.protection_mut(self.cut.job);
            record.serial = protection.zip(bank.cluster).map(|(it, cluster)| it.count_cut(cluster));
        }
        let mut named = BTreeMap::<BankId, (BTreeSet<_>, BTreeSet<_>)>::new();
        let home = |account: AccountId| bank.directory.successor(account.home());
        page.visit_tables(|table| _ = named.entry(home(table)).or_default().0.insert(table));
        page.visit_scopes(|scope| _ = named.entry(home(scope)).or_default().1.insert(scope));
        for (to, (tables, scopes)) in named {
            let (tables, scopes) = (Vec::from_iter(tables), Vec::from_iter(scopes));
            send(bank, to, Lane::Work, self.cut, Message::Named { tables, scopes });
        }
        self.pages.push(bank.suspensions.files.add(codec::encode(&page).to_vec()));
    }

    fn send_markers(&mut self, bank: &mut Bank) {
        self.stage = Stage::Marked;
        // To itself too, since it has yet to read what it has named to itself.
        for &to in &self.terms.banks {
            // A marker travels in its job's turn, but a scope's report may not know its job.
            bank.channels.hurry_unnamed(to);
            Lane::ALL.into_iter().for_each(|lane| send(bank, to, lane, self.cut, Message::Marker));
        }
    }

    fn vouch_for(&mut self, bank: &mut Bank, tables: Vec<TableId>, scopes: &[ScopeId]) {
        // The members of any other are dropped as soon as their banks hear.
        let goes_on =
            |id: &ScopeId| bank.scopes.job_of(*id).is_some() && !bank.cancelled.contains(id);
        if !scopes.iter().all(goes_on) {
            return self.spoil(Spoiled::Stirred);
        }
        for table in tables {
            let Entry::Vacant(place) = self.tables.entry(table) else { continue };
            // Only here can a share be had without rewriting a task, which may be packed or on disk.
            let share = bank.catalog.contains(table).then(|| bank.ledger.issue(table)).flatten();
            let Some(share) = share else {
                return self
                    .spoil(Spoiled::Flawed(format!("it refers to table {table}, which is lost")));
            };
            place.insert(share);
        }
    }

    fn conclude(&mut self, bank: &mut Bank) {
        match std::mem::take(&mut self.witness).conclude(bank, self.cut.job) {
            Ok(credit) => {
                let (pages, tables) = (self.pages.len() as u64, self.tables.len() as u64);
                let scope_bytes =
                    bank.parts.get(self.cut.job).map_or(0, |it| it.scopes.bytes() as u64);
                (self.stage, self.is_unreported) = (Stage::Copied, false);
                bank.parts.stir(self.cut.job);
                self.tell_home(
                    bank,
                    Message::Copied(CutPart { bank: bank.id, pages, tables, scope_bytes }, credit),
                );
            }
            Err(why) => self.spoil(why),
        }
    }

    fn tell_home(&self, bank: &mut Bank, message: Message) {
        send(bank, self.cut.home, Lane::Credit, self.cut, message);
    }

    fn release(&mut self, bank: &mut Bank) {
        bank.parts.stir(self.cut.job);
        bank.parts.unfix(self.cut.job);
        self.pages.drain(..).for_each(|page| bank.suspensions.files.remove(page));
        bank.deferred.give_back(std::mem::take(&mut self.tables).into_values());
    }

    fn end(mut self, bank: &mut Bank) {
        self.release(bank);
        self.go_on(bank);
    }
}
