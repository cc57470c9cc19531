//! How the user's values are encoded.
//!
//! Tasks are many and read by code that knows their type, so they use postcard. Results are few and
//! read by anyone, the command line included, so they use CBOR, which describes itself, after one byte for their form.
//!
//! A task arrives as its own `Deserialize` reads what its `Serialize` wrote. A result's reader loses none of its fields.

mod finite;
mod lost;
mod mentions;
mod readable;
mod sorted;
mod unreadable;

use std::cell::Cell;
use std::collections::HashSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use allback_protocol::limits::{Limit, MAX_PAYLOAD_BYTES, MAX_RESULT_LEVELS};
use allback_protocol::{TableId, codec, origins};
use allback_worker::{Emitted, Handle, Handles};
use ciborium::Value;
use serde::Serialize;
use serde::de::{self, DeserializeOwned};

use self::finite::{Doubts, Finite, noting_doubts, reading_readably};
use self::lost::Loss;
pub use self::mentions::{Mentioning, is_mention};
use self::readable::Readable;
use self::sorted::sorted;
use self::unreadable::Unreadable;
use crate::json_text::wide_integers;
use crate::shape::{Fit, Layout, layout_of};
use crate::survey::Survey;
use crate::table::{OpenPassage, for_comparison, with_tables};
use crate::worker::large_stack;
use crate::{DynamicTask, Error, TableRef, Task};

/// What a reference counts for toward the size of a payload.
const REFERENCE_BYTES: usize = 10;
/// CBOR's tags for integers beyond 64 bits.
const BIG_POSITIVE: u64 = 2;
const BIG_NEGATIVE: u64 = 3;
/// A result's first byte, with which no CBOR begins. Those of d30d071b and earlier have none, and serde's compact forms.
const READABLE: u8 = 0xfc;
/// The same for a result that has a 128-bit integer, which CBOR writes like any other if it is small.
const READABLE_AND_WIDE: u8 = 0xfd;
const BARE_MENTION: &str =
    "a table reference that was read as plain data: read it as a `TableRef` to pass it on";
const BUFFERED: &str = "Under `tag`, `flatten` or `untagged`, serde reads no 128-bit integer, and no compact form that \
    an earlier release has stored, such as that of an `IpAddr`: read such a result as a plain struct, or as JSON";

/// Encodes a task at the end of `payload`. After an error or a panic, part of it may be there.
pub(crate) fn encode_task<T: Task>(
    task: &T,
    payload: &mut Vec<u8>,
    tables: &mut Handles,
) -> Result<(), Error> {
    append_task(task, layout_of(task)?, payload, tables)
}

/// The same, for a caller that has kept the `layout` of its type.
#[inline(always)]
pub(crate) fn append_task<T: Task>(
    task: &T,
    layout: &'static Layout,
    payload: &mut Vec<u8>,
    tables: &mut Handles,
) -> Result<(), Error> {
    let (start, passage, fits) = (payload.len(), OpenPassage::new(tables), Cell::new(Fit::Proven));
    match task.as_dynamic() {
        Some(task) if task.is_json() => append_json(&task.arguments, &task.tables, payload)?,
        Some(_) => codec::try_append(payload, task).map_err(encoding)?,
        None => codec::try_append(payload, &layout.check(task, &fits)).map_err(encoding)?,
    }
    drop(passage);
    check_size(&payload[start..], tables)?;
    if fits.get() != Fit::Proven {
        read_back(task, fits.get(), &payload[start..], tables)?;
    }
    append_origins(payload, tables);
    Ok(())
}

/// Adds `json`, with a reference to the next of `tables` in place of each zero byte.
fn append_json(json: &[u8], tables: &[TableRef], payload: &mut Vec<u8>) -> Result<(), Error> {
    let (start, mut pieces) = (payload.len(), json.split(|&byte| byte == 0));
    payload.extend(pieces.next().unwrap_or_default());
    if pieces.clone().count() != tables.len() {
        return Err(encoding("a task in JSON needs one zero byte for each of its tables"));
    }
    for (table, piece) in tables.iter().zip(pieces) {
        serde_json::to_writer(&mut *payload, table).map_err(encoding)?;
        payload.extend(piece);
    }
    let whole = &payload[start..];
    if tables.is_empty() {
        return serde_json::from_slice::<de::IgnoredAny>(whole).map(drop).map_err(encoding);
    }
    // The index of any other mention would name one of this task's own tables.
    match mentions::count(&serde_json::from_slice(whole).map_err(encoding)?) > tables.len() {
        true => Err(encoding(format!("the task has {BARE_MENTION}"))),
        false => Ok(()),
    }
}

#[inline(always)]
fn append_origins(payload: &mut Vec<u8>, tables: &[Handle]) {
    if !tables.is_empty() {
        origins::append(payload, tables.iter().map(|it| (it.table(), it.origin())));
    }
}

/// Gives the user's value in a payload, and tells its `tables` their origins.
#[inline(always)]
pub(crate) fn take_origins<'a>(payload: &'a [u8], tables: &[Handle]) -> &'a [u8] {
    if tables.is_empty() {
        return payload;
    }
    let (value, origins) = origins::split(payload, tables.iter().map(Handle::table));
    origins.zip(tables).for_each(|(origin, table)| table.set_origin(origin));
    value
}

/// Encodes a job's first task. An equal task has the same bytes in another process, so that its bank knows a repeat.
pub(crate) fn encode_first_task<T: Task>(task: &T) -> Result<(Vec<u8>, Handles), Error> {
    let (mut payload, mut tables) = (Vec::new(), Handles::new());
    encode_task(task, &mut payload, &mut tables)?;
    if !task.as_dynamic().is_some_and(DynamicTask::is_json)
        && let Some(sorted) = sorted(task, take_origins(&payload, &tables), &mut tables)
    {
        (payload, tables) = sorted;
        append_origins(&mut payload, &tables);
    }
    Ok((payload, tables))
}

/// Refuses a task if its run would get another value from `payload`. The encoding never reorders a list or a text,
/// so another order in those is the type's own doing.
#[inline(never)]
fn read_back<T: Task>(
    task: &T,
    fit: Fit,
    payload: &[u8],
    tables: &mut Handles,
) -> Result<(), Error> {
    let given = Survey::in_any_order(task).ok_or_else(misread::<T>)?;
    let read = reread(&given, payload, tables, |it: &T| Survey::in_any_order(it))?;
    let is_sound = read.map_or(fit != Fit::Disproven, |it| it == given.content);
    if is_sound { Ok(()) } else { Err(misread::<T>()) }
}

/// The content that `survey` finds in the task that is read from `payload`, unless its type refuses or panics. That may be
/// for lack of something that only workers have. If not, the run fails in the same way.
fn reread<T: Task>(
    given: &Survey,
    payload: &[u8],
    tables: &mut Handles,
    survey: fn(&T) -> Option<Survey>,
) -> Result<Option<u64>, Error> {
    let mut content = || {
        let read = || match with_tables(tables, || postcard::take_from_bytes::<T>(payload)) {
            Ok((task, [])) => survey(&task).map(|it| Some(it.content)).ok_or_else(misread::<T>),
            Err(postcard::Error::SerdeDeCustom) => Ok(None),
            _ => Err(misread::<T>()),
        };
        catch_unwind(AssertUnwindSafe(read)).unwrap_or(Ok(None))
    };
    let is_deep = given.is_cut || given.levels as usize > MAX_RESULT_LEVELS;
    if is_deep {
        // The caller's thread may have far less stack than the task's will.
        thread::scope(|scope| large_stack().spawn_scoped(scope, content).map(|it| it.join()))?
            .unwrap_or(Ok(None))
    } else {
        content()
    }
}

#[cold]
pub(crate) fn misread<T: Task>() -> Error {
    Error::Misread(T::NAME)
}

pub(crate) fn encode_result(result: &impl Serialize) -> Result<Emitted, Error> {
    let (result, mut payload, mut tables) = (&Readable(result), vec![READABLE], Handles::new());
    with_tables(&mut tables, || ciborium::into_writer(result, &mut payload)).map_err(encoding)?;
    let survey = Survey::of(result);
    if survey.is_some_and(|it| it.is_wide) {
        payload[0] = READABLE_AND_WIDE;
    }
    check_size(&payload, &tables)?;
    append_origins(&mut payload, &tables);
    match survey.ok_or_else(|| encoding("it can be serialized only once"))? {
        it if it.is_cut || it.levels as usize > MAX_RESULT_LEVELS => {
            Err(Error::OverLimit(Limit::ResultLevels))
        }
        it if it.has_some_null => Err(encoding(
            "in a result, `Some(None)` or `Some(())` would be read as `None`: use an enum or a `bool`",
        )),
        it if it.has_bare_mention => Err(encoding(format!("the result has {BARE_MENTION}"))),
        _ => Ok(Emitted { tables, payload, bound: None }),
    }
}

pub(crate) fn decode_result<T: Serialize + DeserializeOwned>(
    payload: &[u8],
    mut tables: Handles,
) -> Result<T, Error> {
    let payload = take_origins(payload, &tables);
    let unmarked;
    let (form, payload, is_wide) = match payload {
        [READABLE, rest @ ..] => (Named::Cbor, rest, false),
        [READABLE_AND_WIDE, rest @ ..] => (Named::Cbor, rest, true),
        _ => {
            unmarked = unreadable::unmarked(payload);
            (Named::CompactCbor, unmarked.as_deref().unwrap_or(payload), unmarked.is_some())
        }
    };
    let ((result, doubts), unreadable) =
        Unreadable::during(|| noting_doubts(|| form.decode_cbor(payload, &mut tables)));
    let is_unreadable = is_wide && unreadable.wants_a_copied_integer()
        || form == Named::CompactCbor
            && unreadable.wants_an_address(|| form.read(payload, &mut tables));
    let result = result.map_err(|error| match error {
        Error::Encoding(cause) if doubts.has_copied || is_unreadable => {
            encoding(format!("{cause}. {BUFFERED}"))
        }
        other => other,
    })?;
    if is_unreadable {
        return Err(encoding(format!("it may be of a variant that cannot be read. {BUFFERED}")));
    }
    form.check(&result, doubts, payload, &mut tables).map_err(encoding)?;
    Ok(result)
}

/// A task in JSON.
pub(crate) fn decode_json<T: Serialize + DeserializeOwned>(
    json: &[u8],
    tables: &mut Handles,
) -> serde_json::Result<T> {
    let json = take_origins(json, tables);
    let (task, doubts) = noting_doubts(|| with_tables(tables, || serde_json::from_slice(json)));
    let Finite(task) = task?;
    if let Some(integer) = rounded_integer(json, &doubts.large_floats) {
        return Err(de::Error::custom(format!(
            "{integer} does not fit in 64 bits, and would be rounded: make it a string or a float, \
            or read it as a `u128` in a plain struct"
        )));
    }
    Named::Json.check(&task, doubts, json, tables).map_err(de::Error::custom)?;
    Ok(task)
}

/// An integer in `json` that serde has turned into one of these `floats`.
fn rounded_integer<'a>(json: &'a [u8], floats: &[f64]) -> Option<&'a str> {
    if floats.is_empty() {
        return None;
    }
    let floats = HashSet::<_>::from_iter(floats.iter().map(|it| it.to_bits()));
    let is_read = |it: f64| floats.contains(&it.to_bits());
    wide_integers(json).find(|word| serde_json::from_str(word).is_ok_and(is_read))
}

/// An encoding that names its fields. Serde skips those that a type lacks, and so takes an optional field that was
/// renamed for one that is not there.
#[derive(Clone, Copy, PartialEq)]
enum Named {
    Cbor,
    CompactCbor,
    Json,
}

impl Named {
    /// Errs if the `value` that was read from `payload` with these `doubts` has lost some of it.
    fn check<T: Serialize + DeserializeOwned>(
        self,
        value: &T,
        doubts: Doubts,
        payload: &[u8],
        tables: &mut Handles,
    ) -> Result<(), Loss> {
        if doubts.skipped.is_empty() && !doubts.has_copied {
            return Ok(());
        }
        let written = self.write(value);
        if written.as_deref() == Some(payload) {
            return Ok(());
        }
        let written: Option<Value> = written.and_then(|it| self.read(&it, tables));
        let is_a_tag = |name: &str| written.as_ref().is_some_and(|it| lost::has_tag(it, name));
        if let Some(field) = doubts.skipped.into_iter().find(|it| !is_a_tag(it)) {
            return Err(Loss::Field(field));
        }
        let content = |it: &T| Survey::in_any_order(it).map(|it| it.content);
        let (given, own) = (self.read(payload, tables).ok_or(Loss::Unknown)?, content(value));
        lost::check(&given, payload.len(), written.as_ref(), &mut |other| {
            let read = || self.read(&self.write(other)?, tables).map(|it| content(&it));
            catch_unwind(AssertUnwindSafe(read)).is_ok_and(|it| it == Some(own))
        })
    }

    fn write(self, value: &impl Serialize) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        for_comparison(|| match self {
            Named::Cbor => ciborium::into_writer(&Readable(value), &mut bytes).ok(),
            Named::CompactCbor => ciborium::into_writer(value, &mut bytes).ok(),
            Named::Json => serde_json::to_writer(&mut bytes, value).ok(),
        })?;
        Some(bytes)
    }

    fn read<T: DeserializeOwned>(self, bytes: &[u8], tables: &mut Handles) -> Option<T> {
        let (value, _) = noting_doubts(|| match self {
            Named::Cbor | Named::CompactCbor => self.decode_cbor(bytes, tables).ok(),
            Named::Json => with_tables(tables, || serde_json::from_slice(bytes)).ok(),
        });
        value
    }

    fn decode_cbor<T: DeserializeOwned>(
        self,
        payload: &[u8],
        tables: &mut Handles,
    ) -> Result<T, Error> {
        // A variant without fields counts as a level when it is read.
        let (mut rest, levels) = (payload, MAX_RESULT_LEVELS + 1);
        let read = || ciborium::de::from_reader_with_recursion_limit(&mut rest, levels);
        let read = || reading_readably(self == Named::Cbor, read);
        let Finite(result) = with_tables(tables, read).map_err(encoding)?;
        rest.is_empty()
            .then_some(result)
            .ok_or_else(|| encoding("the result has more than the type"))
    }
}

/// A result, for a reader that does not know its type.
pub(crate) fn result_to_json(
    payload: &[u8],
    tables: &[TableId],
) -> Result<serde_json::Value, Error> {
    let (payload, _) = origins::split(payload, tables.iter().copied());
    spelled_out(decode_result(payload, Handles::new())?)
}

/// A part of a result, as JSON.
pub fn spelled_out(mut value: Value) -> Result<serde_json::Value, Error> {
    spell_out(&mut value);
    serde_json::to_value(value).map_err(encoding)
}

/// Makes strings of the numbers and the keys that JSON values cannot hold.
fn spell_out(value: &mut Value) {
    let text = match value {
        Value::Array(items) => return items.iter_mut().for_each(spell_out),
        Value::Map(entries) => {
            entries.iter_mut().flat_map(|(a, b)| [a, b]).for_each(spell_out);
            return spell_out_keys(entries);
        }
        Value::Float(float) if !float.is_finite() => Some(float.to_string()),
        Value::Integer(int) if i128::from(*int) < i64::MIN.into() => {
            Some(i128::from(*int).to_string())
        }
        Value::Tag(BIG_POSITIVE, _) => value.deserialized().ok().map(|it: u128| it.to_string()),
        Value::Tag(BIG_NEGATIVE, _) => value.deserialized().ok().map(|it: i128| it.to_string()),
        Value::Tag(_, inner) => return spell_out(inner),
        _ => None,
    };
    if let Some(text) = text {
        *value = Value::Text(text);
    }
}

/// A key that is no string becomes its JSON. So do all, if `None` and `"null"` would otherwise be one.
fn spell_out_keys(entries: &mut [(Value, Value)]) {
    let json = |key: &Value| serde_json::to_string(key).expect("it has been spelled out");
    let others = entries.iter().filter(|(key, _)| !key.is_text()).map(|(key, _)| json(key));
    let others: HashSet<_> = others.collect();
    let clashes = entries.iter().filter_map(|(key, _)| key.as_text()).any(|it| others.contains(it));
    for (key, _) in entries.iter_mut().filter(|(key, _)| clashes || !key.is_text()) {
        *key = Value::Text(json(key));
    }
}

#[inline]
pub(crate) fn check_size(payload: &[u8], tables: &Handles) -> Result<(), Error> {
    // A payload must still fit once a resume has added its tables' origins.
    let bytes = payload.len() + (REFERENCE_BYTES * tables.len()).max(origins::bytes(tables.len()));
    if bytes > MAX_PAYLOAD_BYTES { Err(Error::Oversized(bytes)) } else { Ok(()) }
}

#[cold]
pub(crate) fn encoding(error: impl ToString) -> Error {
    Error::Encoding(error.to_string())
}

#[cfg(test)]
mod tests;
