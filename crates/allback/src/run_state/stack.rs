//! Children, packed so that a tiny task has few bytes to write and move.

use allback_protocol::mark::Mark;
use allback_protocol::task::{Kind, Label, Place};
use allback_worker::{Call, Handle, Handles, Payload};

use crate::Error;

/// A stack is unpacked when it has this much, so that one always fits in a commit.
pub(crate) const FULL_BYTES: usize = 32 << 10;

/// Children that may run anywhere, and have their ancestor's job, scope and priority.
#[derive(Default)]
pub(crate) struct Stack {
    children: Vec<Packed>,
    payloads: Vec<u8>,
    tables: Vec<Handle>,
    /// Draws their marks.
    rng: fastrand::Rng,
}

/// What tells a child from the others.
#[derive(Clone, Copy)]
pub(crate) struct Packed {
    pub kind: Kind,
    pub depth: u32,
    pub mark: Mark,
    /// How many of the payloads' bytes, and of the tables, are its own. They are in the children's order.
    bytes: u32,
    tables: u32,
}

impl Stack {
    #[inline]
    pub fn len(&self) -> usize {
        self.children.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.children.is_empty()
    }

    /// Roughly its size in a commit.
    #[inline]
    pub fn bytes(&self) -> usize {
        32 * self.children.len() + self.payloads.len() + 10 * self.tables.len()
    }

    /// The sum of the children's marks.
    #[inline]
    pub fn marks(&self) -> Mark {
        self.children.iter().map(|child| child.mark).sum()
    }

    /// The child that was pushed last, with its payload and its tables.
    #[inline]
    pub fn top(&self) -> Option<(Packed, &[u8], &[Handle])> {
        let top = *self.children.last()?;
        let payload = &self.payloads[self.payloads.len() - top.bytes as usize..];
        Some((top, payload, &self.tables[self.tables.len() - top.tables as usize..]))
    }

    /// Has `encode` append a child's payload, and pushes it unless `check` refuses its tables.
    #[inline(always)] // Part of every tiny task.
    pub fn push(
        &mut self,
        kind: Kind,
        depth: u32,
        encode: impl FnOnce(&mut Vec<u8>, &mut Handles) -> Result<(), Error>,
        check: impl FnOnce(&[Handle]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (start, mut handles) = (self.payloads.len(), Handles::new());
        let draft = Draft { payloads: &mut self.payloads, start };
        encode(draft.payloads, &mut handles)?;
        let tables = handles.len() as u32;
        if tables > 0 {
            check(&handles)?;
            self.tables.extend(handles.drain(..));
        }
        std::mem::forget(draft);
        let bytes = (self.payloads.len() - start) as u32;
        self.children.push(Packed { kind, depth, mark: Mark(self.rng.u32(..)), bytes, tables });
        Ok(())
    }

    /// Drops the top child, if there is one.
    #[inline]
    pub fn pop(&mut self) {
        let Some(top) = self.children.pop() else { return };
        self.payloads.truncate(self.payloads.len() - top.bytes as usize);
        if top.tables > 0 {
            self.tables.truncate(self.tables.len() - top.tables as usize);
        }
    }

    /// Moves all of `later` onto this.
    #[inline]
    pub fn append(&mut self, later: &mut Stack) {
        self.children.append(&mut later.children);
        self.payloads.append(&mut later.payloads);
        if !later.tables.is_empty() {
            self.tables.append(&mut later.tables);
        }
    }

    /// Moves the children to the end of `calls`, in order. `ancestor` gives what they have in common.
    ///
    /// The payloads are only read, and stay until [`Stack::clear`]: one may be in use.
    pub fn unpack(&mut self, ancestor: Label, calls: &mut Vec<Call>) {
        let (mut handles, mut payloads) = (self.tables.drain(..), &self.payloads[..]);
        calls.extend(self.children.drain(..).map(|Packed { kind, depth, mark, bytes, tables }| {
            Call {
                label: Label { kind, depth, extra_slots: 0, ..ancestor },
                mark,
                place: Place::Anywhere,
                tables: handles.by_ref().take(tables as usize).collect(),
                payload: Payload::from_slice(
                    payloads.split_off(..bytes as usize).expect("it was pushed"),
                ),
            }
        }));
    }

    /// Empties it, and keeps no more memory than tiny tasks need.
    pub fn clear(&mut self) {
        self.children.clear();
        self.tables.clear();
        cut(&mut self.payloads, 0);
    }
}

/// The payload of a child that is not pushed yet. It is dropped after an error, and also after a panic in
/// the user's `Serialize`, which the task may catch. Bytes that stayed would shift those of every later child.
struct Draft<'a> {
    payloads: &'a mut Vec<u8>,
    start: usize,
}

impl Drop for Draft<'_> {
    #[cold]
    fn drop(&mut self) {
        cut(self.payloads, self.start);
    }
}

fn cut(payloads: &mut Vec<u8>, len: usize) {
    payloads.truncate(len);
    payloads.shrink_to(2 * FULL_BYTES);
}
