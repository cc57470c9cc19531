//! Drafts: small tables that are in use, though no disk has them yet.
//!
//! A task's small put takes a [blank](crate::blanks) and keeps the bytes here. A draft leaves a worker
//! with its references and the drafts among those, and with its bytes if they fit. So whoever holds one
//! can read it, and can save it without its putter. That is done when a commit is to name it, or when it
//! has lived long. Most drafts are dropped before either, and never reach a disk.
//!
//! A draft whose bytes do not fit in a loan goes as a **stub**, and its lender, the **saver**, begins to
//! save them at once. The borrower's work counts only after the saver's does, and so after that save.
//! Whoever needs the bytes sooner makes an [inquiry](crate::inquiries).
//!
//! A handle without a draft is therefore one to a table that is saved, with all that it contains.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::WorkerId;
use allback_protocol::link::Time;
use allback_protocol::loan::{MAX_SENT_DRAFTS_BYTES, SentBytes, SentDraft};
use allback_protocol::nesting::{Extent, Listing};
use bytes::Bytes;
use rustc_hash::FxHashSet;

use crate::{Handle, Handles};

/// The largest table that can be a draft.
pub const MAX_DRAFT_BYTES: usize = 1 << 20;
/// The most that a worker puts without saving it. A commit may have to wait for all of that.
const UNSAVED_BYTES: usize = 4 << 20;
/// What a draft counts for besides its bytes. A save takes a while, however small the table.
const SAVE_BYTES: usize = 4 << 10;
/// What a stub counts for in a loan. No news of a save catches up with a fast line, so without this, a
/// line of tables that each contain the last would carry hundreds of stubs.
const STUB_BYTES: usize = 1 << 10;
/// A draft that is still in use after this long is saved, to make room and to show in the status.
const MAX_AGE: Duration = Duration::from_millis(250);
/// While a save has taken this long, puts wait for their own. Then only their tasks are held up.
const SLOW_SAVE: Duration = Duration::from_secs(1);
/// A stub is lost once its saver is gone, and then so many inquiries about it have come to nothing.
const SILENCES: u8 = 10;

/// The references in a table, as a worker holds them.
pub type References = Vec<(Handle, Extent)>;

#[derive(Default)]
pub(crate) struct Drafts {
    /// By the serial numbers that their handles know. A draft's is above those of the drafts in it.
    by_serial: BTreeMap<u64, Draft>,
    serial: u64,
    bytes: usize,
    /// Those whose saving has yet to be begun.
    to_save: Vec<u64>,
}

pub(crate) struct Draft {
    pub handle: Handle,
    /// A stub has none.
    pub bytes: Option<Bytes>,
    pub references: References,
    /// Who is saving its bytes, if it came as a stub.
    pub saver: Option<WorkerId>,
    /// When it came, or when it was found to need saving.
    since: Time,
    needs_saving: bool,
    /// The two parts of a save: the copies of its bytes, and the list of its references.
    copies: Progress,
    listing: Progress,
    /// How many inquiries have come to nothing since its saver went.
    silences: u8,
}

/// How far a part of a draft is from being known to its home.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    NotBegun,
    Begun,
    Done,
}

/// One of the things that make a draft a saved table.
pub(crate) enum Errand {
    SaveBytes(Bytes),
    /// Ask home whether the saver has saved them.
    Inquire,
    SendListing(Listing, Handles),
}

impl Drafts {
    pub fn insert(&mut self, handle: Handle, bytes: SentBytes, references: References, now: Time) {
        self.serial += 1;
        handle.set_draft(Some(self.serial));
        let (bytes, saver) = match bytes {
            SentBytes::Whole(bytes) => (Some(bytes), None),
            SentBytes::With(saver) => (None, Some(saver)),
        };
        let draft = Draft {
            handle,
            bytes,
            saver,
            since: now,
            needs_saving: false,
            copies: Progress::NotBegun,
            listing: if references.is_empty() { Progress::Done } else { Progress::NotBegun },
            references,
            silences: 0,
        };
        self.bytes += SAVE_BYTES + draft.size();
        self.by_serial.insert(self.serial, draft);
    }

    /// Gives `table` its bytes, if it is a stub.
    pub fn complete(&mut self, table: &Handle, bytes: Bytes) {
        let Some((serial, stub)) = self.stub_mut(table) else { return };
        let (len, needs_saving) = (bytes.len(), stub.needs_saving);
        stub.bytes = Some(bytes);
        self.bytes += len;
        self.to_save.extend(needs_saving.then_some(serial));
    }

    pub fn get(&self, handle: &Handle) -> Option<&Draft> {
        self.by_serial.get(&handle.draft()?)
    }

    /// The stub of `table`, unless home is known to have its copies.
    pub fn stub(&self, table: &Handle) -> Option<&Draft> {
        self.get(table).filter(|draft| draft.is_stub())
    }

    pub fn len(&self) -> usize {
        self.by_serial.len()
    }

    /// Whether a new table of this size may be a draft. If there is no room, it starts to make some.
    pub fn admit(&mut self, bytes: usize, references: usize, now: Time) -> bool {
        let size = SentDraft::size(bytes, references);
        if bytes > MAX_DRAFT_BYTES || SentDraft::size(0, references) > MAX_DRAFT_BYTES / 4 {
            return false;
        }
        if self.bytes + size > UNSAVED_BYTES {
            self.forget_unused();
        }
        let has_room = self.bytes + size <= UNSAVED_BYTES;
        if !has_room {
            self.save_older_than(Duration::ZERO, now);
        }
        has_room
    }

    /// Each of `tables` once, and all that they reach through drafts.
    pub fn closure<'a>(&'a self, tables: impl IntoIterator<Item = &'a Handle>) -> Handles {
        let (mut closure, mut seen) = (Handles::new(), FxHashSet::default());
        let mut next: Vec<_> = tables.into_iter().collect();
        while let Some(handle) = next.pop() {
            if seen.insert(handle.table()) {
                let references = self.get(handle).into_iter().flat_map(|it| &it.references);
                next.extend(references.map(|(inner, _)| inner));
                closure.push(handle.clone());
            }
        }
        closure
    }

    /// What the drafts among `tables` take up in a datagram, with their bytes.
    pub fn size_of<'a>(&self, tables: impl IntoIterator<Item = &'a Handle>) -> usize {
        tables.into_iter().filter_map(|handle| self.get(handle)).map(Draft::size).sum()
    }

    /// What a loan has left for bytes, if each of the drafts among `tables` goes as a stub.
    pub fn room_beside(&self, tables: &[Handle]) -> Option<usize> {
        let drafts = tables.iter().filter_map(|handle| self.get(handle));
        MAX_SENT_DRAFTS_BYTES.checked_sub(drafts.map(Draft::least_size).sum())
    }

    /// The drafts among `tables`, for a return. Each comes after those that it contains.
    pub fn pack(&self, tables: &[Handle]) -> Vec<SentDraft> {
        serials(tables).iter().map(|serial| self.by_serial[serial].pack(None)).collect()
    }

    /// The same for a loan from `me`. The newest go whole as far as there is room, and the rest as stubs.
    pub fn pack_for_loan(&mut self, tables: &[Handle], me: WorkerId, now: Time) -> Vec<SentDraft> {
        let (mut room, mut packed) = (self.room_beside(tables).unwrap_or(0), Vec::new());
        for serial in serials(tables).into_iter().rev() {
            let draft = &self.by_serial[&serial];
            let left = room.checked_sub(draft.size().saturating_sub(draft.least_size()));
            room = left.unwrap_or(room);
            packed.push(draft.pack(left.is_none().then_some(me)));
            if left.is_none() && draft.saver.is_none() {
                self.save(&draft.handle.clone(), now);
            }
        }
        packed.reverse();
        packed
    }

    /// Drops the drafts to which nobody has a reference any more, and those that only they contained.
    pub fn forget_unused(&mut self) {
        let mut end = u64::MAX;
        while let Some((&serial, _)) = self.by_serial.range(..end).rfind(|(_, it)| it.is_unused()) {
            self.remove(serial);
            end = serial;
        }
    }

    /// Somebody has shown that `table` is saved, with all that it contains. That settles their stubs.
    /// A draft with bytes stays, since it is cheaper to read than a saved table.
    pub fn forget_stubs_in(&mut self, table: &Handle) {
        for handle in self.closure([table]) {
            if let Some(draft) = self.get(&handle).filter(|it| it.bytes.is_none() && !it.is_busy())
            {
                self.remove_with_saved(draft.handle.draft().expect("it has a draft"));
            }
        }
    }

    /// Has `table` saved if it is a draft, and the drafts in it too.
    pub fn save(&mut self, table: &Handle, now: Time) {
        let mut next = Vec::from_iter(table.draft());
        while let Some(serial) = next.pop() {
            let draft = self.by_serial.get_mut(&serial).expect("its handle says so");
            if !draft.needs_saving {
                (draft.needs_saving, draft.since) = (true, now);
                next.extend(draft.references.iter().filter_map(|(inner, _)| inner.draft()));
                self.to_save.push(serial);
            }
        }
    }

    /// Forgets the unused, saves the old, and asks again about stubs. Says whether saves are quick
    /// enough to make more drafts.
    pub fn review(&mut self, now: Time) -> bool {
        self.forget_unused();
        self.save_older_than(MAX_AGE, now);
        let is_awaited = |it: &Draft| it.needs_saving && it.is_stub() && !it.is_lost();
        let awaited = self.by_serial.iter().filter(|(_, draft)| is_awaited(draft));
        self.to_save.extend(awaited.map(|(serial, _)| serial));
        self.by_serial.values().all(|it| !it.is_busy() || now < it.since + SLOW_SAVE)
    }

    pub fn has_saves_to_begin(&self) -> bool {
        !self.to_save.is_empty()
    }

    /// What is now to be done for the drafts that need saving.
    pub fn take_errands(&mut self) -> Vec<(Handle, Errand)> {
        let mut errands = Vec::new();
        for serial in std::mem::take(&mut self.to_save).into_iter().rev() {
            let Some(draft) = self.by_serial.get_mut(&serial) else { continue };
            match (&draft.bytes, draft.copies) {
                (Some(bytes), Progress::NotBegun) => {
                    errands.push((draft.handle.clone(), Errand::SaveBytes(bytes.clone())));
                    draft.copies = Progress::Begun;
                }
                (None, Progress::NotBegun) => errands.push((draft.handle.clone(), Errand::Inquire)),
                _ => {}
            }
            if draft.listing == Progress::NotBegun {
                let inner = draft.references.iter().map(|(inner, _)| inner.clone()).collect();
                errands.push((draft.handle.clone(), Errand::SendListing(draft.listing(), inner)));
                draft.listing = Progress::Begun;
            }
        }
        errands
    }

    /// Home has recorded the copies of `table`.
    pub fn handle_copies_saved(&mut self, table: &Handle) {
        self.advance(table, |draft| draft.copies = Progress::Done);
    }

    /// Home has taken the references of `table`.
    pub fn handle_listing_saved(&mut self, table: &Handle) {
        self.advance(table, |draft| draft.listing = Progress::Done);
    }

    /// An inquiry about `table` has come to nothing, and its saver is gone.
    pub fn handle_silence(&mut self, table: &Handle) {
        if let Some((_, stub)) = self.stub_mut(table) {
            stub.silences = stub.silences.saturating_add(1);
        }
    }

    /// Whether `tables` reach a stub whose bytes will probably never be anywhere.
    pub fn has_lost_any<'a>(&'a self, tables: impl Iterator<Item = &'a Handle>) -> bool {
        self.by_serial.values().any(Draft::is_lost)
            && self.closure(tables).iter().filter_map(|it| self.get(it)).any(Draft::is_lost)
    }

    fn stub_mut(&mut self, table: &Handle) -> Option<(u64, &mut Draft)> {
        let serial = table.draft()?;
        Some((serial, self.by_serial.get_mut(&serial).filter(|draft| draft.is_stub())?))
    }

    fn advance(&mut self, table: &Handle, step: impl FnOnce(&mut Draft)) {
        let Some(serial) = table.draft() else { return };
        let draft = self.by_serial.get_mut(&serial).expect("its handle says so");
        step(draft);
        if draft.is_saved() {
            self.remove_with_saved(serial);
        }
    }

    /// A stub is left alone: its saver is at work, and it takes up little room.
    fn save_older_than(&mut self, age: Duration, now: Time) {
        let is_old = |it: &&Draft| it.bytes.is_some() && !it.needs_saving && it.since + age <= now;
        let old = self.by_serial.values().filter(is_old);
        for handle in old.map(|draft| draft.handle.clone()).collect::<Vec<_>>() {
            self.save(&handle, now);
        }
    }

    /// Removes a draft that is saved, and those around it that waited only for that.
    fn remove_with_saved(&mut self, mut serial: u64) {
        self.remove(serial);
        while let Some((&outer, _)) = self.by_serial.range(serial..).find(|(_, it)| it.is_saved()) {
            self.remove(outer);
            serial = outer;
        }
    }

    fn remove(&mut self, serial: u64) {
        let draft = self.by_serial.remove(&serial).expect("it was just found");
        draft.handle.set_draft(None);
        self.bytes -= SAVE_BYTES + draft.size();
    }
}

impl Draft {
    /// Whether its bytes are neither here nor known to be saved.
    fn is_stub(&self) -> bool {
        self.bytes.is_none() && self.copies != Progress::Done
    }

    pub fn is_lost(&self) -> bool {
        self.is_stub() && self.silences >= SILENCES
    }

    fn listing(&self) -> Listing {
        self.references.iter().map(|(inner, extent)| (inner.table(), *extent)).collect()
    }

    /// It goes as a stub if it is one, or if `stripped_by` names the worker that keeps its bytes back.
    fn pack(&self, stripped_by: Option<WorkerId>) -> SentDraft {
        let bytes = match (&self.bytes, stripped_by) {
            (Some(bytes), None) => SentBytes::Whole(bytes.clone()),
            _ => SentBytes::With(self.saver.or(stripped_by).expect("a stub has a saver")),
        };
        SentDraft { table: self.handle.table(), bytes, references: self.listing() }
    }

    fn size(&self) -> usize {
        SentDraft::size(self.bytes.as_ref().map_or(0, Bytes::len), self.references.len())
    }

    fn least_size(&self) -> usize {
        let bytes = self.bytes.as_ref().map_or(STUB_BYTES, |bytes| bytes.len().min(STUB_BYTES));
        SentDraft::size(bytes, self.references.len())
    }

    /// Whether this worker has a part of its save to do. What only waits for another worker is not.
    fn is_busy(&self) -> bool {
        let has_copies_to_make = self.bytes.is_some() && self.copies != Progress::Done;
        self.needs_saving && (has_copies_to_make || self.listing != Progress::Done)
    }

    /// One that is being saved stays, since its handle keeps the account open for that.
    fn is_unused(&self) -> bool {
        !self.is_busy() && self.handle.users() == 1
    }

    fn is_saved(&self) -> bool {
        (self.copies, self.listing) == (Progress::Done, Progress::Done)
            && self.references.iter().all(|(inner, _)| inner.draft().is_none())
    }
}

/// Those of the drafts among `tables`, in order.
fn serials(tables: &[Handle]) -> Vec<u64> {
    let mut serials: Vec<_> = tables.iter().filter_map(Handle::draft).collect();
    serials.sort_unstable();
    serials
}
