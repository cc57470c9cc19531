//! Page-aligned memory for [direct](crate::direct) reads and writes, which is used again.
//!
//! To touch fresh memory takes longer than a quick disk needs for its bytes (journal/table-floors.md).

use std::io;
use std::ops::{Deref, DerefMut};
use std::time::{Duration, Instant};

use memmap2::MmapMut;
use parking_lot::Mutex;

/// Some bytes, which hold whatever their last user has left.
pub(crate) struct Buffer {
    /// It is there until the drop.
    memory: Option<MmapMut>,
    len: usize,
}

/// Those that nobody has, the oldest first, each with when it was given back.
static SPARE: Mutex<Vec<(MmapMut, Instant)>> = Mutex::new(Vec::new());

/// All have at least this size, so that any suits. Only the pages that were used take memory.
const USUAL_BYTES: usize = 4 << 20;
const MAX_SPARE: usize = 12;
const KEPT_FOR: Duration = Duration::from_secs(5);

impl Buffer {
    pub fn new(len: usize) -> io::Result<Buffer> {
        let spare = SPARE.lock().pop_if(|(memory, _)| memory.len() >= len);
        let memory = match spare {
            Some((memory, _)) => memory,
            None => MmapMut::map_anon(len.max(USUAL_BYTES))?,
        };
        Ok(Buffer { memory: Some(memory), len })
    }
}

/// Gives back to the kernel those that have not been used lately.
pub(crate) fn release_idle() {
    SPARE.lock().retain(|(_, since)| since.elapsed() < KEPT_FOR);
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut spare = SPARE.lock();
        if spare.len() < MAX_SPARE {
            spare.extend(self.memory.take().map(|memory| (memory, Instant::now())));
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory.as_deref().unwrap_or_default()[..self.len]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory.as_deref_mut().unwrap_or_default()[..self.len]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
