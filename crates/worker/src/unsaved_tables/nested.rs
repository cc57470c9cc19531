//! Unsaved tables that contain others.
//!
//! Its home may never learn what such a table contains, since its putter may die first. So nothing rests on that:
//! **whoever has the table has handles to its contents,** through every unsaved level, and a loan or a return treats
//! those as if its task carried them too.
//!
//! Only its putter saves it, in three steps. Home is **filled** with its references, the bytes are saved and
//! **recorded**, and it counts as saved once all inside it is. The tables of a chain take these steps side by side.

use allback_protocol::commit::Request;
use allback_protocol::link::Time;
use allback_protocol::nesting::Listing;
use allback_protocol::{JobId, TableId, WorkerId};
use rustc_hash::FxHashSet;

use super::{Form, SILENCES, UnsavedTable, UnsavedTables};
use crate::{Handle, References};

/// An unsaved table has no more references than this, through all its unsaved levels. They travel with it.
const MAX_CONTENTS: usize = 48;

pub(super) struct Nested {
    references: References,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It was put here for this job, and the bank has no share yet of some table in it.
    Unfilled(JobId),
    Filling,
    /// Only its bytes are left to save, or it is a stub and that is another worker's business.
    Unrecorded,
    Recorded,
}

impl Nested {
    pub fn of_stub(references: References) -> Nested {
        Nested { references, stage: Stage::Unrecorded }
    }

    pub fn listing(&self) -> Listing {
        self.references.iter().map(|(table, extent)| (table.table(), *extent)).collect()
    }
}

impl UnsavedTable {
    pub(super) fn contents(&self) -> impl Iterator<Item = &Handle> {
        self.nested.iter().flat_map(|it| &it.references).map(|(table, _)| table)
    }

    /// Its bytes must not be saved yet, since others take home's record of them to mean that it is filled.
    pub(super) fn awaits_fill(&self) -> bool {
        matches!(self.stage(), Some(Stage::Unfilled(_) | Stage::Filling))
    }

    pub(super) fn is_recorded(&self) -> bool {
        self.stage() == Some(Stage::Recorded)
    }

    fn stage(&self) -> Option<Stage> {
        self.nested.as_ref().map(|it| it.stage)
    }

    fn set_stage(&mut self, stage: Stage) {
        self.nested.iter_mut().for_each(|it| it.stage = stage);
    }
}

impl UnsavedTables {
    /// Whether a table with these `references` may be unsaved.
    pub fn can_contain(&self, references: &References) -> bool {
        let inner = references.iter().map(|(table, _)| table);
        let listed = |table| self.get(table).map_or(0, |it| it.contents().count());
        references.len() <= MAX_CONTENTS
            && references.len() + self.with_contents(inner).map(listed).sum::<usize>()
                <= MAX_CONTENTS
    }

    /// Notes what a table contains that a task of `job` has just put.
    pub fn nest(&mut self, outer: &Handle, references: References, job: JobId) {
        let nested = Nested { references, stage: Stage::Unfilled(job) };
        self.get_mut(outer).expect("it was just put").nested = Some(nested.into());
        self.unfilled.extend(outer.unsaved_table());
    }

    /// The references in `table`, if it has any and is not saved yet.
    pub fn references(&self, table: &Handle) -> Option<&References> {
        Some(&self.get(table)?.nested.as_ref()?.references)
    }

    /// What is in the unsaved ones among `tables`, and in the unsaved ones among that, each once.
    pub fn contents_of<'a>(&'a self, tables: impl Iterator<Item = &'a Handle>) -> Vec<&'a Handle> {
        let (mut contents, mut seen) = (Vec::new(), FxHashSet::default());
        let mut open = |table: &'a Handle, contents: &mut Vec<&'a Handle>| {
            let inner = self.get(table).into_iter().flat_map(UnsavedTable::contents);
            contents.extend(inner.filter(|it| seen.insert(it.table())));
        };
        tables.for_each(|table| open(table, &mut contents));
        let mut next = 0;
        while let Some(&table) = contents.get(next) {
            open(table, &mut contents);
            next += 1;
        }
        contents
    }

    /// All that travels with a task that carries `tables`. One that is in another may come twice.
    pub fn with_contents<'a>(
        &'a self,
        tables: impl Iterator<Item = &'a Handle> + Clone,
    ) -> impl Iterator<Item = &'a Handle> {
        let contents = self.contents_of(tables.clone());
        tables.chain(contents)
    }

    /// Whether `outer` is `table`, or cannot count as saved before that does.
    pub fn waits_for(&self, outer: &Handle, table: TableId) -> bool {
        self.with_contents([outer].into_iter()).any(|it| it.table() == table)
    }

    /// The fills that the bank now has the shares for. Each must be [answered](UnsavedTables::handle_filled).
    pub fn take_fills(&mut self) -> Vec<Request> {
        let mut fills = Vec::new();
        self.unfilled.retain(|serial| {
            let outer = self.by_serial.get_mut(serial).expect("it stays until it is filled");
            let can_fill = outer.contents().all(Handle::is_backed);
            if can_fill
                && let Some(nested) = &mut outer.nested
                && let Stage::Unfilled(job) = std::mem::replace(&mut nested.stage, Stage::Filling)
            {
                let (table, references) = (outer.handle.table(), nested.listing());
                fills.push(Request::Fill { table, references, job: Some(job) });
            }
            !can_fill
        });
        fills
    }

    /// Home has answered the fill of `table`.
    pub fn handle_filled(&mut self, table: &Handle) {
        let Some(outer) = self.get_mut(table) else { return };
        outer.set_stage(Stage::Unrecorded);
        let serial = table.unsaved_table().filter(|_| outer.needs_saving);
        self.to_save.extend(serial.filter(|it| !self.to_save.contains(it)));
    }

    /// Notes that home has the copies of `table` on record, if it contains others. Says whether it does.
    pub(super) fn record_if_nested(&mut self, table: &Handle) -> bool {
        let Some(outer) = self.get_mut(table).filter(|it| it.nested.is_some()) else {
            return false;
        };
        if !outer.is_recorded() {
            outer.set_stage(Stage::Recorded);
            self.recorded.extend(table.unsaved_table());
        }
        true
    }

    /// Takes a recorded table for saved whose contents now all are. Names it, and the workers that have asked.
    pub fn complete_one(&mut self) -> Option<(TableId, Vec<WorkerId>)> {
        self.recorded.retain(|serial| self.by_serial.contains_key(serial));
        let is_complete =
            |serial: &mut u64| !self.by_serial[serial].contents().any(Handle::may_be_unsaved);
        let serial = self.recorded.extract_if(.., is_complete).next()?;
        let table = self.by_serial[&serial].handle.clone();
        Some((table.table(), self.remove_saved(&table)))
    }

    /// Follows up what is inside the tables that need saving. One with a lost table inside is lost too.
    pub(super) fn review_contents(&mut self, now: Time) {
        let is_due = |it: &&UnsavedTable| it.nested.is_some() && it.needs_saving && !it.is_lost();
        let due =
            Vec::from_iter(self.by_serial.values().filter(is_due).map(|it| it.handle.clone()));
        for table in &due {
            self.save_contents(table, now);
            if !self.get(table).is_some_and(|it| it.contents().any(|it| self.is_lost(it))) {
                continue;
            }
            let outer = self.get_mut(table).expect("it was just there");
            if let Form::Stub { silences, .. } = &mut outer.form {
                *silences = SILENCES;
            } else if outer.is_recorded() {
                // Until then its save needs the handle, which keeps its account open.
                self.handle_unreadable(table);
            }
        }
    }

    pub(super) fn save_contents(&mut self, table: &Handle, now: Time) {
        let contents = self.get(table).into_iter().flat_map(UnsavedTable::contents);
        Vec::from_iter(contents.cloned()).iter().for_each(|inner| self.save(inner, now));
    }

    /// Gives up the tables that are only kept here to wait for the save of `inner`, and so would keep that going.
    pub fn give_up_unused_around(&mut self, inner: TableId) {
        loop {
            let is_idle = |it: &&UnsavedTable| {
                it.is_recorded() && it.body().is_some() && it.handle.users() == 1
            };
            let mut idle = self.by_serial.values().filter(is_idle).map(|it| &it.handle);
            let Some(outer) = idle.find(|it| self.waits_for(it, inner)).cloned() else { return };
            self.handle_unreadable(&outer);
            drop(outer);
            self.forget_unused();
        }
    }
}
