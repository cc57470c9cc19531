//! Pauses a job, and has every bank copy its part of one consistent **cut** for a client to read.
//!
//! The job is only read, so a suspension that is given up at any step leaves it as it was. Nor does anything rest on
//! the pause, which only makes it likely that the job keeps **still**. Whatever changes it at a bank **stirs** it there, and
//! its home then calls for another cut:
//!
//! 1. Each bank waits until it has nothing left to do for the job, says so, and from then on watches for a stir.
//! 2. Once all have, each copies its part. It has the homes of the tables that it names keep those.
//! 3. Each then sends every other a marker in both lanes. Whatever it had sent for the job arrives before those.
//! 4. A bank that has all markers and has not been stirred says so. If all do, nothing was on its way, and the cut is
//!    **whole**. As a second witness, the credit in the parts must be all that the job has out.
//!
//! From the first step until the job goes on, it is **fixed**: the bank moves none of its tasks. So workers may die, leave and
//! join, and none of that stirs it. What they held is [stranded](super::workers::returned) meanwhile.
//!
//! A worker that is late to hear of the pause may still commit after that. It confirms nothing to its runs until the
//! pause is over, and by then it has heard if the job has ended.
//!
//! `journal/cuts.md` has the reasons.

mod calls;
mod credit;
mod message;
mod part;
mod reading;
#[cfg(test)]
mod stories;

use std::collections::{BTreeMap, VecDeque};

use allback_credit::Share;
use allback_protocol::commit::Refusal;
use allback_protocol::limits::PAGE_BYTES;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::suspension::CutId;
use allback_protocol::suspension::records::Page;
use allback_protocol::window::Pause;
use allback_protocol::{BankId, JobId, codec};
use serde::{Deserialize, Serialize};

use self::calls::Call;
pub(crate) use self::calls::{CallsView, Obeyed, let_go, obey, outdate};
pub(crate) use self::message::Message;
pub(crate) use self::message::Spoiled;
pub(crate) use self::message::Terms;
pub(crate) use self::part::CutView;
use self::part::Part;
use super::budget::Budget;
use super::exchange::item::Item;
use super::storage::blobs::Blobs;
use super::storage::parts::{MOST_SMALL, Parts};
use super::tasks::job_part::JobParts;

/// The suspensions that a bank takes part in. They are few, so each entry may look at all.
#[derive(Debug, Serialize, Deserialize)]
pub struct Suspensions {
    /// Those of the jobs whose home this is.
    calls: BTreeMap<JobId, Call>,
    /// How many cuts it has called for.
    called: u64,
    parts: BTreeMap<JobId, Part>,
    /// The pages of those parts.
    files: Parts,
    /// What the bank has told itself. Empty between entries.
    own: VecDeque<(CutId, Message)>,
}

impl Default for Suspensions {
    fn default() -> Self {
        let (calls, called, parts, own) = Default::default();
        Suspensions {
            calls,
            called,
            parts,
            files: Parts::merged_below(4 * PAGE_BYTES, 16 * MOST_SMALL),
            own,
        }
    }
}

impl Suspensions {
    /// The jobs that are paused here, in order.
    pub(crate) fn paused(&self, now_ms: u64) -> Vec<(JobId, Pause)> {
        self.parts.iter().filter_map(|(&job, part)| Some((job, part.pause(now_ms)?))).collect()
    }

    pub(crate) fn is_copying(&self) -> bool {
        self.parts.values().any(Part::is_copying)
    }

    /// When the bank needs an entry, by its own clock.
    pub(crate) fn due_at(&self, now_ms: u64) -> Option<u64> {
        let calls = self.calls.values().map(|call| call.due_at(now_ms));
        self.parts.values().filter_map(Part::due_at).chain(calls).min()
    }

    pub fn page(&self, cut: CutId, number: u64) -> Result<Page, Refusal> {
        let part = self.parts.get(&cut.job).filter(|part| part.is_whole_part_of(cut));
        let &id = part.and_then(|it| it.pages.get(number as usize)).ok_or(Refusal::CutGone)?;
        Ok(codec::decode(&self.files.consult(id).read_all()).expect("it was encoded here"))
    }

    /// The shares of the tables that are kept for cuts, each with its cut's job.
    pub(crate) fn shares(&self) -> impl Iterator<Item = (JobId, &Share)> {
        self.parts.iter().flat_map(|(&job, part)| part.tables.values().map(move |it| (job, it)))
    }

    /// The portable state has no pages, and moves the tasks on disk. So no cut outlasts a stop.
    pub(crate) fn lose_pages(&mut self) {
        if self.files.blobs.count() > 0 {
            self.files = Suspensions::default().files;
        }
        self.parts.values_mut().for_each(Part::lose_pages);
    }

    /// Gives up every cut that has pages here, so that no job fails for the room that those take.
    pub(crate) fn make_room(&mut self, bank: BankId) {
        for part in self.parts.values_mut().filter(|part| !part.pages.is_empty()) {
            let reason = format!("a disk of bank {bank} has no room for a copy of the job");
            part.spoil(Spoiled::Hopeless(reason));
        }
    }

    pub fn blobs(&self) -> &Blobs {
        &self.files.blobs
    }

    pub(crate) fn blobs_mut(&mut self) -> &mut Blobs {
        &mut self.files.blobs
    }

    pub(crate) fn remembered(&self) -> usize {
        self.calls.len() + self.parts.len()
    }

    /// Notes an item that has arrived. It stirs its job even if it changes nothing here, and is only passed on.
    pub(crate) fn note_arrival(&self, item: &Item, parts: &mut JobParts) {
        let job = match item {
            _ if self.parts.is_empty() => None,
            Item::Suspension(..) | Item::Settings(..) => None,
            Item::Return(credit) => Some(credit.credit().0),
            item => item.job(),
        };
        job.inspect(|&job| parts.stir(job));
    }
}

pub(crate) fn handle(bank: &mut CutView, from: BankId, cut: CutId, message: Message) {
    match message {
        Message::AtRest | Message::Copied(..) | Message::Spoiled(_) => {
            calls::handle(&mut CallsView!(bank), from, cut, message)
        }
        message => part::handle(bank, cut, message),
    }
}

/// Copies as much of the parts as one entry may.
pub(crate) fn copy(bank: &mut CutView, budget: &mut Budget) {
    // A marker for a bank that this entry has removed would never leave.
    part::drop_overtaken(bank);
    for_each_part(bank, |part, bank| part.copy(bank, budget));
}

/// Takes the steps that an entry has made possible.
pub(crate) fn tend(bank: &mut CutView) {
    calls::tend(&mut CallsView!(bank));
    part::drop_overtaken(bank);
    for_each_part(bank, Part::tend);
}

/// Takes what the bank has told itself, and says whether there was anything.
pub(crate) fn hear_itself(bank: &mut CutView) -> bool {
    let has_any = !bank.suspensions.own.is_empty();
    while let Some((cut, message)) = bank.suspensions.own.pop_front() {
        handle(bank, bank.id, cut, message);
    }
    has_any
}

fn for_each_part(bank: &mut CutView, mut visit: impl FnMut(&mut Part, &mut CutView)) {
    let mut parts = std::mem::take(&mut bank.suspensions.parts);
    parts.values_mut().for_each(|part| visit(part, bank));
    bank.suspensions.parts = parts;
}

fn send(bank: &mut CallsView, to: BankId, lane: Lane, cut: CutId, message: Message) {
    if to == bank.id {
        bank.suspensions.own.push_back((cut, message));
    } else if !bank.directory.removal(to).is_some_and(Removal::is_out) {
        bank.channels.with(to).push(lane, &Item::Suspension(cut, message.into()));
        bank.channels.is_credit_urgent = true;
    }
}
