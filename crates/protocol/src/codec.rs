//! One encoding for messages, log entries and snapshots.

use std::marker::PhantomData;
use std::{fmt, io};

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::MAX_NAME_BYTES;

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
pub fn try_append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) -> postcard::Result<()> {
    value.serialize(&mut postcard::Serializer { output: VecSink(bytes) })
}

/// Encodes one of the runtime's own types into `sink`, in very small writes.
pub fn write<T: Serialize + ?Sized>(sink: &mut impl io::Write, value: &T) -> io::Result<()> {
    postcard::to_io(value, sink).map(drop).map_err(io::Error::other)
}

/// Decodes what [`encode`] made.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes the first of a run of values that [`append`] made, and says how long it was.
pub fn decode_first<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, usize), Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    Ok((value, bytes.len() - rest.len()))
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

/// Decodes a field that is a list of at most `MOST` items. A longer one is malformed, and costs no more
/// memory than that: an item may be a hundred times as large as its encoding.
pub(crate) fn at_most<'de, const MOST: usize, D: Deserializer<'de>, T: Deserialize<'de>>(
    field: D,
) -> Result<Vec<T>, D::Error> {
    struct List<const MOST: usize, T>(PhantomData<T>);

    impl<'de, const MOST: usize, T: Deserialize<'de>> Visitor<'de> for List<MOST, T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "at most {MOST} items")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            let mut list = Vec::with_capacity(items.size_hint().unwrap_or(0).min(MOST));
            while let Some(item) = items.next_element()? {
                if list.len() == MOST {
                    return Err(Error::invalid_length(MOST + 1, &self));
                }
                list.push(item);
            }
            Ok(list)
        }
    }

    field.deserialize_seq(List::<MOST, T>(PhantomData))
}

/// Decodes a field that is a name. Its sender has refused the call that gave a longer one.
pub(crate) fn name<'de, D: Deserializer<'de>>(field: D) -> Result<String, D::Error> {
    match String::deserialize(field)? {
        name if name.len() > MAX_NAME_BYTES => Err(Error::invalid_length(name.len(), &"a name")),
        name => Ok(name),
    }
}

/// Postcard's own way to extend a vector copies payloads a byte at a time.
struct VecSink<'a>(&'a mut Vec<u8>);

impl Flavor for VecSink<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            // Most numbers are this short, and are not worth a call to `memcpy`.
            &[byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
