//! How the user's values are encoded.
//!
//! Tasks are many and read by code that knows their type, so they use postcard. Results are few and
//! read by anyone, the command line included, so they use CBOR, which describes itself.

use allback_protocol::task::{Kind, MAX_PAYLOAD_BYTES};
use allback_worker::{Emitted, Handles, Payload};
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::table::{OpenPassage, with_tables};
use crate::{Context, Error, Task, TaskError};

/// What a reference counts for toward the size of a payload.
const REFERENCE_BYTES: usize = 10;

/// The kind of a first task that is written in JSON.
pub(crate) fn json_kind(type_name: &str) -> Kind {
    Kind::of(&format!("{type_name} as JSON"))
}

#[inline(always)]
pub(crate) fn encode_task(
    task: &impl Serialize,
    payload: &mut Payload,
    tables: &mut Handles,
) -> Result<(), Error> {
    let passage = OpenPassage::new(tables);
    task.serialize(&mut postcard::Serializer { output: Append(payload) }).map_err(encoding)?;
    drop(passage);
    check_size(payload, tables)
}

/// Decodes a task and runs it. They are one step so that the task is not moved in between, which
/// costs a tiny task more than decoding does.
#[inline]
pub(crate) fn run_task<T: Task>(
    payload: &[u8],
    tables: &mut Handles,
    cx: &mut Context,
) -> Result<(), TaskError> {
    let passage = OpenPassage::new(tables);
    match T::deserialize(&mut postcard::Deserializer::from_bytes(payload)) {
        Ok(task) => {
            drop(passage);
            task.run(cx)
        }
        Err(error) => Err(encoding(error).into()),
    }
}

pub(crate) fn encode_result(result: &impl Serialize) -> Result<Emitted, Error> {
    let (mut payload, mut tables) = (Vec::new(), Handles::new());
    with_tables(&mut tables, || ciborium::into_writer(result, &mut payload)).map_err(encoding)?;
    check_size(&payload, &tables)?;
    Ok(Emitted { tables, payload })
}

pub(crate) fn decode_result<T: DeserializeOwned>(
    payload: &[u8],
    mut tables: Handles,
) -> Result<T, Error> {
    with_tables(&mut tables, || ciborium::from_reader(payload)).map_err(encoding)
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

/// Has postcard write straight into a task's payload.
struct Append<'a>(&'a mut Payload);

impl Append<'_> {
    /// What outgrows the inline bytes gets enough at once for most tasks.
    #[cold]
    fn grow(&mut self, more: usize) {
        self.0.reserve(more.max(64));
    }
}

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    /// Inlined, a field of fixed size is copied without a call. `extend_from_slice` makes two.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let len = self.0.len();
        if bytes.len() > self.0.capacity() - len {
            self.grow(bytes.len());
        }
        // SAFETY: there is room for `bytes` after `len`, and they are written before they count.
        unsafe {
            let end = self.0.as_mut_ptr().add(len);
            match bytes {
                &[byte] => end.write(byte),
                _ => end.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()),
            }
            self.0.set_len(len + bytes.len());
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
