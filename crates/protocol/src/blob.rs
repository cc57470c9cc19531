//! Parts of a bank's state that never change, and so need be neither in memory nor in every snapshot.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use arc_swap::ArcSwap;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::checked::Checked;
use crate::codec;

/// A file is made of blocks that end in a checksum. They are small, since a lookup checks a whole one.
const BLOCK: usize = 512;
const CHECKSUM: usize = 4;
const DATA: usize = BLOCK - CHECKSUM;

/// 128 bits of the BLAKE3 hash of a blob's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId([u8; 16]);

/// Up to a few megabytes that never change. Clones share them.
///
/// They begin in memory. A replica that saves them [puts](Blob::move_to_file) the file
/// in their place, and no holder can tell. The kernel may fetch any page of that anew at any time,
/// so every read copies what it needs, and checks the copy. If that fails, it unwinds with
/// [`DamagedBlob`]: a replica that went on without those bytes would differ from the others.
#[derive(Clone)]
pub struct Blob(Arc<BlobInner>);

struct BlobInner {
    id: BlobId,
    size: usize,
    /// Not behind a lock, since a forked child may read it.
    place: ArcSwap<Place>,
}

enum Place {
    Memory(Checked<Bytes>),
    File { file: Arc<dyn Source>, is_scratch: bool },
}

/// A file that has what [`Blob::to_file`] gave.
pub trait Source: Send + Sync {
    /// Fills `into` with the bytes from `offset` on.
    fn read(&self, offset: usize, into: &mut [u8]) -> io::Result<()>;
    /// Has the system fetch a part in large pieces.
    fn read_ahead(&self, part: Range<usize>);
}

/// What a read unwinds with if the blob's file is not as it was written.
#[derive(Debug)]
pub struct DamagedBlob(pub BlobId);

impl Blob {
    /// Reads all of `bytes`, to name them.
    pub fn new(bytes: Bytes) -> Blob {
        let id = BlobId(*blake3::hash(&bytes).as_bytes().first_chunk().expect("it has 32"));
        let (size, place) =
            (bytes.len(), ArcSwap::from_pointee(Place::Memory(Checked::new(bytes))));
        Blob(Arc::new(BlobInner { id, size, place }))
    }

    /// Reads what [`Blob::to_file`] made into memory, if it is whole and has that name.
    pub fn from_file(id: BlobId, file: &[u8]) -> Option<Blob> {
        let blob = Blob::new(checked(id, 0, file.to_vec())?.into());
        (blob.id() == id).then_some(blob)
    }

    /// One that is [in a file](Blob::move_to_file) from the start, if that is as long as `size` bytes need.
    /// None of it is read.
    pub fn in_file(id: BlobId, size: usize, file: Arc<dyn Source>, len: u64) -> Option<Blob> {
        let fits = len == file_bytes(size) as u64;
        let place = ArcSwap::from_pointee(Place::File { file, is_scratch: false });
        fits.then(|| Blob(Arc::new(BlobInner { id, size, place })))
    }

    /// What its file must hold.
    pub fn to_file(&self) -> Vec<u8> {
        let mut file = Vec::with_capacity(self.size().div_ceil(DATA) * BLOCK);
        for (number, data) in self.read_all().chunks(DATA).enumerate() {
            file.extend_from_slice(data);
            file.extend(checksum(self.id(), number, data));
        }
        file
    }

    /// Its name, which is the same on every replica.
    pub fn id(&self) -> BlobId {
        self.0.id
    }

    /// How many bytes it has.
    pub fn size(&self) -> usize {
        self.0.size
    }

    /// A part of it. If it is in memory, all of it stays there for as long as this is kept.
    pub fn read(&self, part: Range<usize>) -> Bytes {
        match &**self.0.place.load() {
            Place::Memory(bytes) => bytes.check(part.clone()).slice(part),
            Place::File { file, .. } => {
                let blocks = self.blocks_around(part.clone());
                let mut copy = vec![0; blocks.len()];
                let bytes = (file.read(blocks.start, &mut copy).ok())
                    .and_then(|()| checked(self.id(), part.start / DATA, copy))
                    .unwrap_or_else(|| self.give_up());
                Bytes::from(bytes).slice(part.start % DATA..part.start % DATA + part.len())
            }
        }
    }

    /// All of it.
    pub fn read_all(&self) -> Bytes {
        self.read_ahead(0..self.size());
        self.read(0..self.size())
    }

    /// A few bytes, without allocating.
    pub fn read_array<const N: usize>(&self, start: usize) -> [u8; N] {
        let mut array = [0; N];
        match &**self.0.place.load() {
            Place::Memory(bytes) => {
                array.copy_from_slice(&bytes.check(start..start + N)[start..start + N])
            }
            Place::File { file, .. } => {
                let (mut copy, mut filled) = ([0; BLOCK], 0);
                while filled < N {
                    let at = start + filled;
                    let block = self.blocks_around(at..at + 1);
                    let copy = &mut copy[..block.len()];
                    let was_read = file.read(block.start, copy).ok();
                    let data = was_read.and_then(|()| checked_block(self.id(), at / DATA, copy));
                    let data = &data.unwrap_or_else(|| self.give_up())[at % DATA..];
                    assert!(!data.is_empty(), "a read beyond the end of a blob");
                    let len = data.len().min(N - filled);
                    array[filled..filled + len].copy_from_slice(&data[..len]);
                    filled += len;
                }
            }
        }
        array
    }

    /// The value that was encoded at `start`, and how long it is there.
    pub fn decode_at<T: DeserializeOwned>(&self, start: usize) -> (T, usize) {
        if let Place::Memory(bytes) = &**self.0.place.load() {
            return bytes.decode_at(start);
        }
        // Only decoding it shows how much must be read.
        let mut len = DATA - start % DATA;
        loop {
            let end = self.size().min(start + len);
            match codec::decode_first(&self.read(start..end)) {
                Ok(found) => return found,
                Err(error) => assert!(end < self.size(), "no value was encoded here: {error}"),
            }
            len = 2 * len + DATA;
        }
    }

    /// How much of it has yet to be written to its own file.
    pub fn unsaved_bytes(&self) -> usize {
        match **self.0.place.load() {
            Place::File { is_scratch: false, .. } => 0,
            _ => self.size(),
        }
    }

    /// Says that a part of it is about to be read. Otherwise a file is read a page at a time.
    pub fn read_ahead(&self, part: Range<usize>) {
        if let Place::File { file, .. } = &**self.0.place.load() {
            file.read_ahead(self.blocks_around(part));
        }
    }

    /// Whether it has been moved to a file.
    pub fn is_in_file(&self) -> bool {
        matches!(**self.0.place.load(), Place::File { .. })
    }

    /// Replaces its bytes by a file.
    pub fn move_to_file(&self, file: Arc<dyn Source>) {
        self.0.place.store(Arc::new(Place::File { file, is_scratch: false }));
    }

    /// The same for a file that no snapshot can name. If it has left memory meanwhile, it stays where it is.
    pub fn move_to_scratch(&self, file: Arc<dyn Source>) {
        let place = self.0.place.load_full();
        if let Place::Memory(_) = *place {
            let scratch = Arc::new(Place::File { file, is_scratch: true });
            self.0.place.compare_and_swap(&place, scratch);
        }
    }

    /// Where in its file the blocks are that have this part.
    fn blocks_around(&self, part: Range<usize>) -> Range<usize> {
        let place = |block| file_bytes(self.size()).min(block * BLOCK);
        place(part.start / DATA)..place(part.end.div_ceil(DATA))
    }

    fn give_up(&self) -> ! {
        std::panic::resume_unwind(Box::new(DamagedBlob(self.id())))
    }
}

fn file_bytes(size: usize) -> usize {
    size + size.div_ceil(DATA) * CHECKSUM
}

/// Takes the checksums out of a copy of the blocks from number `first` on, if they are all right.
fn checked(id: BlobId, first: usize, mut copy: Vec<u8>) -> Option<Vec<u8>> {
    let mut kept = 0;
    for start in (0..copy.len()).step_by(BLOCK) {
        let block = &copy[start..copy.len().min(start + BLOCK)];
        let len = checked_block(id, first + start / BLOCK, block)?.len();
        copy.copy_within(start..start + len, kept);
        kept += len;
    }
    copy.truncate(kept);
    Some(copy)
}

fn checked_block(id: BlobId, number: usize, copy: &[u8]) -> Option<&[u8]> {
    // Or the compiler might read the file again, in the belief that it cannot have changed.
    let (data, found) = std::hint::black_box(copy).split_last_chunk()?;
    (checksum(id, number, data) == *found).then_some(data)
}

/// It covers where the block belongs, so that a sound one in the wrong place is noticed too.
fn checksum(id: BlobId, number: usize, data: &[u8]) -> [u8; CHECKSUM] {
    let place = u128::from_le_bytes(id.0) as u32 ^ number as u32;
    let mut hasher = crc32fast::Hasher::new_with_initial(place);
    hasher.update(data);
    hasher.finalize().to_le_bytes()
}

impl BlobId {
    /// Whether some id is displayed so.
    pub fn is_name(name: &str) -> bool {
        u128::from_str_radix(name, 16).is_ok_and(|id| BlobId(id.to_be_bytes()).to_string() == name)
    }
}

impl PartialEq for Blob {
    fn eq(&self, other: &Blob) -> bool {
        self.id() == other.id()
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "blob {}", self.id())
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    impl Source for Vec<u8> {
        fn read(&self, offset: usize, into: &mut [u8]) -> io::Result<()> {
            io::Read::read_exact(&mut &self[offset..], into)
        }

        fn read_ahead(&self, _: Range<usize>) {}
    }

    #[test]
    fn no_read_of_a_file_gives_other_bytes_than_were_written() {
        let values = [0, 3, 500, 1, 1200, 40].map(|len| vec![len as u8 | 1; len]);
        let (mut bytes, mut starts) = (Vec::new(), Vec::new());
        for value in &values {
            starts.push(bytes.len());
            codec::append(&mut bytes, value);
        }
        let sound = Blob::new(bytes.clone().into()).to_file();
        for flipped in (0..sound.len()).step_by(7).map(Some).chain([None]) {
            let (blob, mut file) = (Blob::new(bytes.clone().into()), sound.clone());
            flipped.inspect(|&at| file[at] ^= 1 << (at % 8));
            assert_eq!(Blob::from_file(blob.id(), &file).is_some(), flipped.is_none());
            blob.move_to_file(Arc::new(file));
            let reads: [&dyn Fn() -> bool; 3] = [
                &|| blob.read_all() == bytes && blob.read(507..1020) == bytes[507..1020],
                &|| (0..=bytes.len() - 16).all(|at| blob.read_array::<16>(at) == bytes[at..][..16]),
                &|| {
                    starts
                        .iter()
                        .zip(&values)
                        .all(|(&at, it)| blob.decode_at::<Vec<u8>>(at).0 == *it)
                },
            ];
            for read in reads {
                match catch_unwind(AssertUnwindSafe(read)) {
                    Ok(is_right) => assert!(is_right && flipped.is_none(), "{flipped:?}"),
                    Err(cause) => assert!(cause.is::<DamagedBlob>() && flipped.is_some()),
                }
            }
        }
    }
}
