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
//! join, and none of that stirs it. What they held is [stranded](super::returned) meanwhile.
//!
//! No cut waits for a save. It takes an open [escrow](super::escrows) as if that were void: it has the understudy, and none of the
//! members. The escrow itself goes on, but does not become firm while its job is frozen.
//!
//! A bank that loses the job's home while the client writes the copy lets the job go on. So the home ends that only once
//! each has promised not to: it is then **bound**.
//!
//! A worker that is late to hear of the pause may still commit after that. It confirms nothing to its runs until the
//! pause is over, and by then it has heard if the job has ended.
//!
//! `journal/cuts.md` has the reasons.

mod calls;
mod credit;
mod part;
mod reading;
#[cfg(test)]
mod stories;

use std::collections::{BTreeMap, VecDeque};

use allback_credit::{Recount, Share};
use allback_protocol::commit::Refusal;
use allback_protocol::limits::PAGE_BYTES;
use allback_protocol::membership::Removal;
use allback_protocol::message::Lane;
use allback_protocol::suspension::records::Page;
use allback_protocol::suspension::{CutId, CutPart, Mode};
use allback_protocol::window::Pause;
use allback_protocol::{BankId, JobId, ScopeId, TableId, codec};
use serde::{Deserialize, Serialize};

use self::calls::Call;
pub(super) use self::calls::{obey, outdate};
use self::part::Part;
use super::Bank;
use super::blobs::Blobs;
use super::channel::Item;
use super::deferred::Budget;
use super::directory::Directory;
use super::parts::{MOST_SMALL, Parts};

/// The suspensions that a bank takes part in. They are few, so each entry may look at all.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Suspensions {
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

/// What banks tell each other about one cut. One that is about any other than the latest is ignored.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// From the home: pause the job, and begin this cut in place of any other.
    Begin(Terms),
    /// To the home.
    AtRest,
    /// From the home: every bank is at rest.
    Copy,
    /// To the home of what a page names: keep these tables, and object unless these scopes go on.
    Named { tables: Vec<TableId>, scopes: Vec<ScopeId> },
    /// To every bank: all that the sender had for the job in this lane has come.
    Marker,
    /// To the home: the sender's part, and how much more of the job's credit it has out than in that.
    Copied(CutPart, Recount),
    /// To the home: the sender has no part of this cut.
    Spoiled(Spoiled),
    /// From the home: end the pause, and keep the part.
    GoOn,
    /// From the home: end the pause, and drop the part.
    Drop,
    /// From the home: the copy is at its place, so keep the pause until you hear, whatever happens to the link.
    Bind,
    /// To the home: it may end the job.
    Bound,
}

/// Why a cut has come to nothing.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Spoiled {
    /// The next may well succeed.
    Stirred,
    /// It could be by chance, but not again and again.
    Flawed(String),
    /// No other should be tried.
    Hopeless(String),
    /// The sender has no link to some bank, and would wait for its markers or orders.
    CutOff,
}

/// What every bank must know to take part in a cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Terms {
    mode: Mode,
    banks: Vec<BankId>,
    /// As [`removals`] gives it.
    removals: u64,
}

impl Terms {
    /// Those of a cut that begins now. None can while accounts are moving to another bank or being recounted.
    fn now(mode: Mode, directory: &Directory) -> Option<Terms> {
        let terms =
            || Terms { mode, banks: directory.ids().collect(), removals: removals(directory) };
        directory.admits_banks().then(terms)
    }

    fn grace_ms(&self) -> u64 {
        if let Mode::Stop { grace_ms } = self.mode { grace_ms.into() } else { 0 }
    }

    /// Whether a removal has begun since. Every bank then drops the cut by itself, since its home may be gone.
    fn are_overtaken(&self, directory: &Directory) -> bool {
        removals(directory) > self.removals
    }
}

/// How many hand-overs and write-offs have ever begun.
fn removals(directory: &Directory) -> u64 {
    directory.membership().hand_overs + directory.membership().losses() as u64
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
    pub(super) fn paused(&self, now_ms: u64) -> Vec<(JobId, Pause)> {
        self.parts.iter().filter_map(|(&job, part)| Some((job, part.pause(now_ms)?))).collect()
    }

    pub(super) fn is_frozen(&self, job: JobId, now_ms: u64) -> bool {
        self.parts.get(&job).and_then(|part| part.pause(now_ms)) == Some(Pause::Frozen)
    }

    pub(super) fn is_copying(&self) -> bool {
        self.parts.values().any(Part::is_copying)
    }

    /// When the bank needs an entry, by its own clock.
    pub(super) fn due_at(&self, now_ms: u64) -> Option<u64> {
        let calls = self.calls.values().map(|call| call.due_at(now_ms));
        self.parts.values().filter_map(Part::due_at).chain(calls).min()
    }

    pub fn page(&self, cut: CutId, number: u64) -> Result<Page, Refusal> {
        let part = self.parts.get(&cut.job).filter(|part| part.is_whole_part_of(cut));
        let &id = part.and_then(|it| it.pages.get(number as usize)).ok_or(Refusal::CutGone)?;
        Ok(codec::decode(&self.files.consult(id).read_all()).expect("it was encoded here"))
    }

    /// The shares of the tables that are kept for cuts, each with its cut's job.
    pub(super) fn shares(&self) -> impl Iterator<Item = (JobId, &Share)> {
        self.parts.iter().flat_map(|(&job, part)| part.tables.values().map(move |it| (job, it)))
    }

    /// The portable state has no pages, and moves the tasks on disk. So no cut outlasts a stop.
    pub(super) fn lose_pages(&mut self) {
        if self.files.blobs.count() > 0 {
            self.files = Suspensions::default().files;
        }
        self.parts.values_mut().for_each(Part::lose_pages);
    }

    /// Gives up every cut that has pages here, so that no job fails for the room that those take.
    pub(super) fn make_room(&mut self, bank: BankId) {
        for part in self.parts.values_mut().filter(|part| !part.pages.is_empty()) {
            let reason = format!("a disk of bank {bank} has no room for a copy of the job");
            part.spoil(Spoiled::Hopeless(reason));
        }
    }

    pub fn blobs(&self) -> &Blobs {
        &self.files.blobs
    }

    pub(super) fn blobs_mut(&mut self) -> &mut Blobs {
        &mut self.files.blobs
    }

    pub(super) fn remembered(&self) -> usize {
        self.calls.len() + self.parts.len()
    }
}

/// Notes an item that has arrived. It stirs its job even if it changes nothing here, and is only passed on.
pub(super) fn note_arrival(bank: &mut Bank, item: &Item) {
    let job = match item {
        _ if bank.suspensions.parts.is_empty() => None,
        Item::Suspension(..) | Item::Settings(..) => None,
        // Its home may have decided this before it came to rest, and then has no understudy in its part.
        &Item::Firm(escrow) => {
            let mut parts = bank.suspensions.parts.iter();
            parts.find(|(_, part)| part.has_left_out(escrow)).map(|(&job, _)| job)
        }
        Item::Return(credit) => Some(credit.credit().0),
        item => item.job(),
    };
    job.inspect(|&job| bank.parts.stir(job));
}

pub(super) fn handle(bank: &mut Bank, from: BankId, cut: CutId, message: Message) {
    match message {
        Message::AtRest | Message::Copied(..) | Message::Spoiled(_) | Message::Bound => {
            calls::handle(bank, from, cut, message)
        }
        message => part::handle(bank, cut, message),
    }
}

/// Copies as much of the parts as one entry may.
pub(super) fn copy(bank: &mut Bank, budget: &mut Budget) {
    // A marker for a bank that this entry has removed would never leave.
    part::drop_overtaken(bank);
    for_each_part(bank, |part, bank| part.copy(bank, budget));
}

/// Takes the steps that an entry has made possible.
pub(super) fn tend(bank: &mut Bank) {
    bank.stir_for_cancelled_stranded();
    loop {
        calls::tend(bank);
        part::drop_overtaken(bank);
        for_each_part(bank, Part::tend);
        bank.free_stranded();
        if bank.suspensions.own.is_empty() {
            return;
        }
        while let Some((cut, message)) = bank.suspensions.own.pop_front() {
            handle(bank, bank.id, cut, message);
        }
    }
}

fn for_each_part(bank: &mut Bank, mut visit: impl FnMut(&mut Part, &mut Bank)) {
    let mut parts = std::mem::take(&mut bank.suspensions.parts);
    parts.values_mut().for_each(|part| visit(part, bank));
    bank.suspensions.parts = parts;
}

fn send(bank: &mut Bank, to: BankId, lane: Lane, cut: CutId, message: Message) {
    if to == bank.id {
        bank.suspensions.own.push_back((cut, message));
    } else if !bank.removal(to).is_some_and(Removal::is_out) {
        bank.channels.with(to).push(lane, &Item::Suspension(cut, message.into()));
        bank.channels.is_credit_urgent = true;
    }
}
