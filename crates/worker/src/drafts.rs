//! Drafts: small tables that are in use, though no disk has them yet.
//!
//! A task's small put takes a [blank](crate::blanks) and keeps the bytes here. A draft leaves a worker
//! only whole: with its bytes, its references and the drafts among those. So whoever holds one can read
//! it, and can save it without its putter. That is done when a commit is to name it, or when it has
//! lived long. Most drafts are dropped before either, and never reach a disk.
//!
//! A handle without a draft is therefore one to a table that is saved, with all that it contains.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::loan::SentDraft;
use allback_protocol::nesting::{Extent, Listing};
use bytes::Bytes;
use rustc_hash::FxHashSet;

use crate::{Handle, Handles};

/// The largest table that can be a draft.
pub const MAX_DRAFT_BYTES: usize = 256 << 10;
/// The most that a worker puts without saving it. A commit may have to wait for all of that.
const UNSAVED_BYTES: usize = 2 << 20;
/// What a draft counts for besides its bytes. A save takes a while, however small the table.
const SAVE_BYTES: usize = 2 << 10;
/// A draft that is still in use after this long is saved, to make room and to show in the status.
const MAX_AGE: Duration = Duration::from_millis(250);
/// While a save has taken this long, puts wait for their own. Then only their tasks are held up.
const SLOW_SAVE: Duration = Duration::from_secs(1);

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
    pub bytes: Bytes,
    pub references: References,
    /// When it came, or when it was found to need saving.
    since: Time,
    /// While it is being saved: how many of the two parts, bytes and references, home still lacks.
    parts_left: Option<u8>,
}

impl Drafts {
    pub fn insert(&mut self, handle: Handle, bytes: Bytes, references: References, now: Time) {
        self.serial += 1;
        handle.set_draft(Some(self.serial));
        let draft = Draft { handle, bytes, references, since: now, parts_left: None };
        self.bytes += SAVE_BYTES + draft.size();
        self.by_serial.insert(self.serial, draft);
    }

    pub fn get(&self, handle: &Handle) -> Option<&Draft> {
        self.by_serial.get(&handle.draft()?)
    }

    pub fn len(&self) -> usize {
        self.by_serial.len()
    }

    /// Whether a new table of this size may be a draft. If there is no room, it starts to make some.
    pub fn admit(&mut self, bytes: usize, references: usize, now: Time) -> bool {
        let size = SentDraft::size(bytes, references);
        if size > SentDraft::size(MAX_DRAFT_BYTES, 0) {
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

    /// What the drafts among `tables` take up in a datagram.
    pub fn size_of<'a>(&self, tables: impl IntoIterator<Item = &'a Handle>) -> usize {
        tables.into_iter().filter_map(|handle| self.get(handle)).map(Draft::size).sum()
    }

    /// The drafts among `tables`, for a datagram. Each comes after those that it contains.
    pub fn pack<'a>(&self, tables: impl IntoIterator<Item = &'a Handle>) -> Vec<SentDraft> {
        let mut serials: Vec<_> = tables.into_iter().filter_map(Handle::draft).collect();
        serials.sort_unstable();
        let pack = |draft: &Draft| SentDraft {
            table: draft.handle.table(),
            bytes: draft.bytes.clone(),
            references: draft.listing(),
        };
        serials.iter().map(|serial| pack(&self.by_serial[serial])).collect()
    }

    /// Drops the drafts to which nobody has a reference any more, and those that only they contained.
    pub fn forget_unused(&mut self) {
        let mut end = u64::MAX;
        while let Some((&serial, _)) = self.by_serial.range(..end).rfind(|(_, it)| it.is_unused()) {
            self.remove(serial);
            end = serial;
        }
    }

    /// Has `table` saved if it is a draft, and the drafts in it too.
    pub fn save(&mut self, table: &Handle, now: Time) {
        let mut next = Vec::from_iter(table.draft());
        while let Some(serial) = next.pop() {
            let draft = self.by_serial.get_mut(&serial).expect("its handle says so");
            if draft.parts_left.is_none() {
                (draft.parts_left, draft.since) = (Some(1 + u8::from(draft.is_nested())), now);
                next.extend(draft.references.iter().filter_map(|(inner, _)| inner.draft()));
                self.to_save.push(serial);
            }
        }
    }

    /// Forgets the unused, and saves the old. Says whether saves are quick enough to make more drafts.
    pub fn review(&mut self, now: Time) -> bool {
        self.forget_unused();
        self.save_older_than(MAX_AGE, now);
        self.by_serial.values().all(|it| it.parts_left.is_none() || now < it.since + SLOW_SAVE)
    }

    pub fn has_saves_to_begin(&self) -> bool {
        !self.to_save.is_empty()
    }

    /// A draft whose bytes and references are now to be sent off.
    pub fn next_to_save(&mut self) -> Option<&Draft> {
        self.to_save.pop().map(|serial| &self.by_serial[&serial])
    }

    /// Home has recorded the copies of `table`, or has taken its references.
    pub fn handle_part_saved(&mut self, table: &Handle) {
        let draft = table.draft().and_then(|serial| self.by_serial.get_mut(&serial));
        let Some(parts_left) = draft.and_then(|draft| draft.parts_left.as_mut()) else { return };
        *parts_left -= 1;
        let mut start = table.draft().unwrap_or_default();
        while let Some((&serial, _)) = self.by_serial.range(start..).find(|(_, it)| it.is_saved()) {
            self.remove(serial);
            start = serial;
        }
    }

    fn save_older_than(&mut self, age: Duration, now: Time) {
        let old =
            self.by_serial.values().filter(|it| it.parts_left.is_none() && it.since + age <= now);
        for handle in old.map(|draft| draft.handle.clone()).collect::<Vec<_>>() {
            self.save(&handle, now);
        }
    }

    fn remove(&mut self, serial: u64) {
        let draft = self.by_serial.remove(&serial).expect("it was just found");
        draft.handle.set_draft(None);
        self.bytes -= SAVE_BYTES + draft.size();
    }
}

impl Draft {
    pub fn is_nested(&self) -> bool {
        !self.references.is_empty()
    }

    pub fn listing(&self) -> Listing {
        self.references.iter().map(|(inner, extent)| (inner.table(), *extent)).collect()
    }

    fn size(&self) -> usize {
        SentDraft::size(self.bytes.len(), self.references.len())
    }

    /// One that is being saved stays, since its handle keeps the account open for that.
    fn is_unused(&self) -> bool {
        self.parts_left.is_none() && self.handle.users() == 1
    }

    fn is_saved(&self) -> bool {
        self.parts_left == Some(0) && self.references.iter().all(|(it, _)| it.draft().is_none())
    }
}
