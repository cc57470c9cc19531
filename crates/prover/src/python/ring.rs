//! Messages between two processes, through a ring of shared memory each way.
//!
//! To send takes no system call. What is in a ring outlasts its sender, and can be read while that is busy.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::time::{Duration, Instant};
use std::{io, ptr, thread};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::thread::futex;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A power of two, so that positions may wrap. A longer message goes through in pieces.
const RING_BYTES: usize = 256 << 10;
const HEADER_BYTES: usize = size_of::<[Side; 2]>();
const MEMORY_BYTES: usize = HEADER_BYTES + 2 * RING_BYTES;
/// How long a side stays awake for the other. That is about what it costs to sleep and to be woken.
const AWAKE: Duration = Duration::from_micros(50);
/// A side that got its core back only after so long had given it to somebody's long task.
const CROWDED: Duration = Duration::from_micros(500);
/// It then sleeps at once for so many times as long, since a sleeper does get its core back when it is woken.
const CROWDED_FACTOR: u32 = 10;

/// What one side writes. Each field has its own cache line, or a side that waits would slow the other.
#[repr(C)]
struct Side {
    sent: Word,
    taken: Word,
    /// How often it has rung for the other.
    rings: Word,
    /// How many of its threads sleep until the other rings.
    sleepers: Word,
}

#[repr(C, align(128))]
struct Word(AtomicU32);

/// How one side calls for the other's attention, and waits for such a call.
#[derive(Clone)]
pub struct Bell {
    memory: Arc<MmapRaw>,
    side: usize,
}

/// One side's end of both rings. None of its methods waits.
pub struct End {
    bell: Bell,
    /// What the ring has had no room for.
    unsent: VecDeque<u8>,
    /// What has been taken out of the other's ring, and is not a whole message yet or has not been asked for.
    unread: Vec<u8>,
    read_bytes: usize,
    scratch: Vec<u8>,
}

impl End {
    /// The first end, and the file from which to [open](End::open) the second.
    pub fn create() -> io::Result<(End, File)> {
        let file = File::from(memfd_create("allback-link", MemfdFlags::CLOEXEC)?);
        file.set_len(MEMORY_BYTES as u64)?;
        Ok((End::of_side(0, &file)?, file))
    }

    /// The second end.
    pub fn open(file: &File) -> io::Result<End> {
        End::of_side(1, file)
    }

    /// This side's bell.
    pub fn bell(&self) -> &Bell {
        &self.bell
    }

    /// Adds a message. The other side finds it when it next looks, or when the bell is rung.
    pub fn send(&mut self, message: &impl Serialize) {
        // This may send the end of an earlier message, for which the other side is waiting.
        let was_behind = !self.unsent.is_empty();
        postcard::to_io(message, &mut self.scratch).expect("every message can be encoded");
        self.unsent.extend(&self.scratch.len().to_ne_bytes());
        self.unsent.extend(&self.scratch);
        self.scratch.clear();
        self.scratch.shrink_to(RING_BYTES);
        self.fill_ring();
        if was_behind || !self.unsent.is_empty() {
            self.bell.ring();
        }
    }

    /// Goes on with what the ring had no room for, and says whether all is in it now.
    pub fn flush(&mut self) -> bool {
        if !self.unsent.is_empty() && self.fill_ring() > 0 {
            self.bell.ring();
        }
        self.unsent.is_empty()
    }

    /// Whether the other side has taken all that was sent.
    pub fn is_all_taken(&self) -> bool {
        let (own, other) = self.bell.sides();
        self.unsent.is_empty() && other.taken.0.load(Acquire) == own.sent.0.load(Relaxed)
    }

    /// The next message, if all of it has come.
    pub fn receive<T: DeserializeOwned>(&mut self) -> postcard::Result<Option<T>> {
        // Only then, or a sender would never have to wait for a slow reader.
        if self.next_message().is_none() {
            self.empty_ring();
        }
        let Some(len) = self.next_message().map(<[u8]>::len) else { return Ok(None) };
        self.read_bytes += size_of::<usize>() + len;
        let bytes = &self.unread[self.read_bytes - len..self.read_bytes];
        postcard::from_bytes(bytes).map(Some)
    }

    fn of_side(side: usize, file: &File) -> io::Result<End> {
        let memory = Arc::new(MmapRaw::map_raw(file)?);
        if memory.len() != MEMORY_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (unsent, unread, scratch) = Default::default();
        Ok(End { bell: Bell { memory, side }, unsent, unread, read_bytes: 0, scratch })
    }

    fn next_message(&self) -> Option<&[u8]> {
        let (len, rest) = self.unread[self.read_bytes..].split_first_chunk()?;
        rest.get(..usize::from_ne_bytes(*len))
    }

    /// Says how many bytes it has moved.
    fn fill_ring(&mut self) -> usize {
        let ((own, other), ring) = (self.bell.sides(), self.bell.ring_of(self.bell.side));
        let mut sent = own.sent.0.load(Relaxed);
        let used = sent.wrapping_sub(other.taken.0.load(Acquire)) as usize;
        let all = self.unsent.len().min(RING_BYTES.saturating_sub(used));
        let mut left = all;
        while left > 0 {
            let (piece, at) = (self.unsent.as_slices().0, sent as usize % RING_BYTES);
            let len = left.min(piece.len()).min(RING_BYTES - at);
            // SAFETY: these bytes are within the ring, and the other side reads them only after the store below.
            unsafe { ptr::copy_nonoverlapping(piece.as_ptr(), ring.add(at), len) };
            self.unsent.drain(..len);
            (sent, left) = (sent.wrapping_add(len as u32), left - len);
        }
        own.sent.0.store(sent, Release);
        if self.unsent.is_empty() {
            self.unsent.shrink_to(RING_BYTES);
        }
        all
    }

    fn empty_ring(&mut self) {
        self.unread.drain(..std::mem::take(&mut self.read_bytes));
        if self.unread.is_empty() {
            self.unread.shrink_to(RING_BYTES);
        }
        let ((own, other), ring) = (self.bell.sides(), self.bell.ring_of(1 - self.bell.side));
        let taken = own.taken.0.load(Relaxed);
        // A task may have scribbled over the positions, and that must not take the worker out of the ring.
        let all = (other.sent.0.load(Acquire).wrapping_sub(taken) as usize).min(RING_BYTES);
        if all == 0 {
            return;
        }
        let at = taken as usize % RING_BYTES;
        let first = all.min(RING_BYTES - at);
        for (at, len) in [(at, first), (0, all - first)] {
            // SAFETY: these bytes are within the ring, and the other side leaves them alone until the store below.
            self.unread.extend_from_slice(unsafe { std::slice::from_raw_parts(ring.add(at), len) });
        }
        own.taken.0.store(taken.wrapping_add(all as u32), Release);
        // The other may be waiting for room. A full ring is emptied in two turns at most, so one of them rings.
        if all >= RING_BYTES / 2 {
            self.bell.ring();
        }
    }
}

impl Bell {
    /// Has the other side look at its ring. That takes a system call only if it sleeps.
    pub fn ring(&self) {
        let (own, other) = self.sides();
        own.rings.0.fetch_add(1, SeqCst);
        if other.sleepers.0.load(SeqCst) > 0 {
            _ = futex::wake(&own.rings.0, futex::Flags::empty(), i32::MAX as u32);
        }
    }

    /// How often the other side has rung. Take this before looking at the rings, or a call could be missed.
    pub fn count(&self) -> u32 {
        self.sides().1.rings.0.load(SeqCst)
    }

    /// Waits for about so long at `most`, or until the [count](Bell::count) is no longer the one `seen`.
    pub fn wait(&self, seen: u32, most: Duration) {
        let (own, other) = self.sides();
        if !self.rings_soon(seen) {
            own.sleepers.0.fetch_add(1, SeqCst);
            let most = most.try_into().ok();
            _ = futex::wait(&other.rings.0, futex::Flags::empty(), seen, most.as_ref());
            own.sleepers.0.fetch_sub(1, SeqCst);
        }
    }

    /// It yields and does not spin, since the other side may need this very core. See journal/jobs-process.md.
    fn rings_soon(&self, seen: u32) -> bool {
        thread_local!(static CROWDED_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) });
        let began = Instant::now();
        if CROWDED_UNTIL.get() > Some(began) {
            return false;
        }
        let mut waited = Duration::ZERO;
        while self.count() == seen && waited < AWAKE {
            thread::yield_now();
            waited = began.elapsed();
        }
        if waited > CROWDED {
            CROWDED_UNTIL.set(Some(began + (CROWDED_FACTOR * waited).min(Duration::from_secs(1))));
        }
        self.count() != seen
    }

    /// This side, and the other.
    fn sides(&self) -> (&Side, &Side) {
        // SAFETY: the mapping starts on a page, begins with these atomics, and lives as long as `self`.
        let sides = unsafe { &*self.memory.as_ptr().cast::<[Side; 2]>() };
        (&sides[self.side], &sides[1 - self.side])
    }

    /// The ring that a side writes.
    fn ring_of(&self, side: usize) -> *mut u8 {
        self.memory.as_mut_ptr().wrapping_add(HEADER_BYTES + side * RING_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use serde_bytes::ByteBuf;

    use super::*;

    /// A call that is missed makes this wait for so long.
    const FOR_EVER: Duration = Duration::from_secs(60);

    fn until<T>(end: &mut End, mut attempt: impl FnMut(&mut End) -> Option<T>) -> T {
        loop {
            let (seen, began) = (end.bell().count(), Instant::now());
            end.flush();
            if let Some(it) = attempt(end) {
                return it;
            }
            end.bell().wait(seen, FOR_EVER);
            assert!(began.elapsed() < FOR_EVER, "nobody rang");
        }
    }

    #[test]
    fn messages_of_any_size_come_back_whole_and_in_order_and_no_call_is_missed() {
        let (mut first, file) = End::create().unwrap();
        let mut second = End::open(&file).unwrap();
        let sizes = (0..3000).map(|n| if n % 50 == 0 { n * 397 } else { n % 70 });
        let messages = sizes
            .map(|size| ByteBuf::from(Vec::from_iter((0..size).map(|at: u32| (at % 251) as u8))));
        let count = messages.len();
        let echo = thread::spawn(move || {
            for _ in 0..count {
                let message: ByteBuf = until(&mut second, |end| end.receive().unwrap());
                second.send(&message);
                second.bell().ring();
            }
            until(&mut second, |end| end.flush().then_some(()));
        });
        for message in messages {
            first.send(&message);
            first.bell().ring();
            assert!(until(&mut first, |end| end.receive::<ByteBuf>().unwrap()) == message);
        }
        echo.join().unwrap();
        assert!(first.is_all_taken());
    }
}
