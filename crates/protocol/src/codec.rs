//! One encoding for messages, log entries and snapshots.

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Bytes that are not what they were expected to be. Retrying cannot help.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// Encodes one of the runtime's own types.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut bytes = Vec::with_capacity(64);
    append(&mut bytes, value);
    bytes.into()
}

/// Encodes one of the runtime's own types at the end of `bytes`.
pub fn append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    try_append(bytes, value).expect("our own types always encode");
}

/// Encodes any value at the end of `bytes`. After an error, part of it may be there.
#[inline(always)] // Part of every tiny task.
pub fn try_append<T: Serialize + ?Sized>(
    bytes: &mut impl Buffer,
    value: &T,
) -> postcard::Result<()> {
    value.serialize(&mut postcard::Serializer { output: Append(bytes) })
}

/// Decodes what [`encode`] made.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes a run of values that [`append`] made. It stops after the first malformed one.
pub fn decode_each<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = Result<T, Malformed>> {
    std::iter::from_fn(move || {
        let rest = std::mem::take(&mut bytes);
        (!rest.is_empty()).then(|| {
            let (value, rest) = postcard::take_from_bytes(rest)?;
            bytes = rest;
            Ok(value)
        })
    })
}

/// Bytes that a value can be encoded at the end of.
pub trait Buffer {
    /// Adds `bytes` at the end.
    fn write(&mut self, bytes: &[u8]);
}

impl Buffer for Vec<u8> {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) {
        match bytes {
            // Most numbers are this short, and are not worth a call to `memcpy`.
            &[byte] => self.push(byte),
            _ => self.extend_from_slice(bytes),
        }
    }
}

impl<const INLINE: usize> Buffer for SmallVec<[u8; INLINE]> {
    /// Inlined, a field of fixed size is copied without a call. `extend_from_slice` makes two.
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) {
        let len = self.len();
        if bytes.len() > self.capacity() - len {
            std::hint::cold_path();
            // What outgrows the inline bytes gets enough at once for most tasks.
            self.reserve(bytes.len().max(64));
        }
        // SAFETY: there is room for `bytes` after `len`, and they are written before they count.
        unsafe {
            let end = self.as_mut_ptr().add(len);
            match bytes {
                &[byte] => end.write(byte),
                _ => end.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()),
            }
            self.set_len(len + bytes.len());
        }
    }
}

/// Postcard's own way to extend a vector copies payloads a byte at a time.
struct Append<'a, B>(&'a mut B);

impl<B: Buffer> Flavor for Append<'_, B> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.write(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
