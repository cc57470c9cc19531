//! How the user's values are encoded.
//!
//! Tasks are many and read by code that knows their type, so they use postcard. Results are few and
//! read by anyone, the command line included, so they use CBOR, which describes itself.

use allback_protocol::codec;
use allback_protocol::limits::MAX_PAYLOAD_BYTES;
use allback_worker::{Emitted, Handles};
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize};

use crate::Error;
use crate::table::{OpenPassage, with_tables};

/// What a reference counts for toward the size of a payload.
const REFERENCE_BYTES: usize = 10;

/// Encodes a task at the end of `payload`. After an error, part of it may be there.
#[inline(always)]
pub(crate) fn encode_task(
    task: &impl Serialize,
    payload: &mut Vec<u8>,
    tables: &mut Handles,
) -> Result<(), Error> {
    let (start, passage) = (payload.len(), OpenPassage::new(tables));
    codec::try_append(payload, task).map_err(encoding)?;
    drop(passage);
    check_size(&payload[start..], tables)
}

pub(crate) fn encode_result(result: &impl Serialize) -> Result<Emitted, Error> {
    let (mut payload, mut tables) = (Vec::new(), Handles::new());
    with_tables(&mut tables, || ciborium::into_writer(result, &mut payload)).map_err(encoding)?;
    check_size(&payload, &tables)?;
    Ok(Emitted { tables, payload, bound: None })
}

pub(crate) fn decode_result<T: DeserializeOwned>(
    payload: &[u8],
    mut tables: Handles,
) -> Result<T, Error> {
    let result = with_tables(&mut tables, || ciborium::from_reader(payload));
    result.map(|Strict(result)| result).map_err(encoding)
}

/// A value in a format that names its fields, of which the type must know every one. Serde would skip
/// the others, and so take an optional field that was renamed for one that is not there.
pub(crate) struct Strict<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Strict<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut unknown = None;
        let value = serde_ignored::deserialize(deserializer, |path| {
            if matches!(path, serde_ignored::Path::Map { .. }) {
                unknown.get_or_insert_with(|| path.to_string());
            }
        })?;
        match unknown {
            Some(field) => Err(de::Error::custom(format!("the type has no field `{field}`"))),
            None => Ok(Strict(value)),
        }
    }
}

#[inline]
pub(crate) fn check_size(payload: &[u8], tables: &Handles) -> Result<(), Error> {
    let bytes = payload.len() + REFERENCE_BYTES * tables.len();
    if bytes > MAX_PAYLOAD_BYTES { Err(Error::Oversized(bytes)) } else { Ok(()) }
}

#[cold]
pub(crate) fn encoding(error: impl ToString) -> Error {
    Error::Encoding(error.to_string())
}
