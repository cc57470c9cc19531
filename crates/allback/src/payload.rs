//! How the user's values are encoded.
//!
//! Tasks are many and read by code that knows their type, so they use postcard. Results are few and
//! read by anyone, the command line included, so they use CBOR, which describes itself.

mod dropped;
mod finite;
mod noted;
mod probe;
mod rewritten;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use allback_protocol::codec;
use allback_protocol::limits::{Limit, MAX_PAYLOAD_BYTES, MAX_RESULT_LEVELS};
use allback_worker::{Emitted, Handles};
use ciborium::Value;
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize};

use self::finite::Finite;
use self::noted::{Noted, counting_complaints, most_complaints, noting_complaints};
use self::rewritten::Change;
use crate::survey::{Form, Orders, Place, Places, Survey};
use crate::table::{OpenPassage, with_tables};
use crate::worker::large_stack;
use crate::{Error, Task};

/// What a reference counts for toward the size of a payload.
const REFERENCE_BYTES: usize = 10;
/// CBOR's tags for integers beyond 64 bits.
const BIG_POSITIVE: u64 = 2;
const BIG_NEGATIVE: u64 = 3;
/// How often a task is read back to see whether the order in one of its lists or texts is left to chance. A hash set
/// of two keeps its order about every other time.
const REREADS: usize = 100;
/// How many bytes of a first task are read at most, to see whether its hash tables may be sorted.
const MAX_TRIED_BYTES: usize = 64 << 20;

/// Encodes a task at the end of `payload`. After an error or a panic, part of it may be there.
#[inline(always)]
pub(crate) fn encode_task<T: Task>(
    task: &T,
    payload: &mut Vec<u8>,
    tables: &mut Handles,
) -> Result<(), Error> {
    let (start, passage) = (payload.len(), OpenPassage::new(tables));
    codec::try_append(payload, task).map_err(encoding)?;
    drop(passage);
    check_size(&payload[start..], tables)?;
    if task.as_dynamic().is_some() {
        return Ok(());
    }
    read_back(task, &payload[start..], tables)
}

/// Encodes a job's first task. An equal task has the same bytes in another process, so that its bank knows a repeat.
pub(crate) fn encode_first_task<T: Task>(task: &T) -> Result<(Vec<u8>, Handles), Error> {
    let (mut payload, mut tables) = (Vec::new(), Handles::new());
    encode_task(task, &mut payload, &mut tables)?;
    Ok(sorted(task, &payload, &mut tables).unwrap_or((payload, tables)))
}

fn rewrite(task: &impl Task, change: Change) -> Result<(Vec<u8>, Handles), Error> {
    let (mut payload, mut tables) = (Vec::new(), Handles::new());
    with_tables(&mut tables, || codec::try_append(&mut payload, &change.of(task)))
        .map_err(encoding)?;
    Ok((payload, tables))
}

/// A task with its hash tables sorted, if each is read as one: neither a repeated member nor that order changes anything.
///
/// One that is not may be a column of keys, which must stay in step with a column of values.
fn sorted<T: Task>(task: &T, payload: &[u8], tables: &mut Handles) -> Option<(Vec<u8>, Handles)> {
    let given = Survey::of(task).filter(|it| !it.is_cut)?;
    let seen = Orders::of(&Places::default(), task).into_iter().flat_map(|it| it.seen);
    let sortable = seen.filter(|(_, it)| it.form == Form::HashTable && it.members > 1);
    let places: Vec<_> = sortable.map(|(place, _)| place).collect();
    if places.is_empty() || places.len().saturating_mul(payload.len()) > MAX_TRIED_BYTES {
        return None;
    }
    let content = |it: &T| Survey::of(it).map(|it| it.content);
    let Ok(read @ Some(_)) = reread(&given, payload, tables, content) else { return None };
    let is_a_set =
        |place| read_with_repeats(task, &given, &Places::from_iter([place]), content) == read;
    if !places.into_iter().all(is_a_set) {
        return None;
    }
    let (payload, mut tables) = rewrite(task, Change::Sort).ok()?;
    (reread(&given, &payload, &mut tables, content).ok()? == read).then_some((payload, tables))
}

/// What `survey` finds in the task that is read if the collections at these places have a member twice.
fn read_with_repeats<T: Task, R: Send>(
    task: &T,
    given: &Survey,
    places: &Places,
    survey: impl Fn(&T) -> Option<R> + Sync,
) -> Option<R> {
    if given.is_cut {
        return None;
    }
    let (payload, mut tables) = rewrite(task, Change::Repeat(places)).ok()?;
    reread(given, &payload, &mut tables, survey).ok()?
}

/// Refuses a task if its run would get another value from `payload`.
fn read_back<T: Task>(task: &T, payload: &[u8], tables: &mut Handles) -> Result<(), Error> {
    let given = Survey::of(task).ok_or_else(misread::<T>)?;
    let read = reread(&given, payload, tables, |it: &T| Survey::of(it))?;
    if read.is_none_or(|it| it.content == given.content) {
        return Ok(());
    }
    excuse_order(task, &given, payload, tables)
}

/// A list, a map or a text may be made of a hash table, and so come back in another order. That is told from
/// a mistake only if it is read as a set, or if the order at that place is another at each reading.
#[cold]
fn excuse_order<T: Task>(
    task: &T,
    given: &Survey,
    payload: &[u8],
    tables: &mut Handles,
) -> Result<(), Error> {
    let (mut moved, mut excused, mut last) = (Places::default(), Places::default(), None);
    let fields = if given.is_cut { Places::default() } else { list_fields(task)? };
    let mut is_unexplained = false;
    for _ in 0..REREADS {
        let written = Orders::of(&moved, task).ok_or_else(misread::<T>)?;
        let read = reread(given, payload, tables, |it: &T| Orders::of(&moved, it))?;
        let read = read.ok_or_else(misread::<T>)?;
        let changes: Places = written.changes(&read).collect();
        if !changes.is_subset(&moved) {
            // Some of these may only be around another that has moved. The next reading tells.
            moved.extend(changes);
            (last, is_unexplained) = (None, false);
            continue;
        }
        // Equal sets may swap their orders, which shows only at the list around them, until they move in another way.
        is_unexplained |= read.content != written.content || !changes.is_disjoint(&fields);
        if is_unexplained {
            continue;
        }
        match &last {
            None => excused.extend(sets_among(&changes, task, given, &written)),
            Some(last) => excused.extend(read.changes(last)),
        }
        if changes.is_subset(&excused) {
            let content = |it: &T| Survey::loosely(&excused, it);
            if reread(given, payload, tables, content)? == content(task) {
                return Ok(());
            }
        }
        last = Some(read);
    }
    Err(misread::<T>())
}

/// The places of the lists that a task has as fields. Its code sees their order, even if a set makes it.
fn list_fields<T: Task>(task: &T) -> Result<Places, Error> {
    let (start, found) = (std::ptr::from_ref(task).addr(), Default::default());
    rewrite(task, Change::FindFields(&(start..start + size_of::<T>()), &found))?;
    Ok(found.into_inner())
}

/// Those of `places` that have no more members if one is written twice, or maps that then cannot be read.
fn sets_among<T: Task>(places: &Places, task: &T, given: &Survey, written: &Orders) -> Vec<Place> {
    let is_collection = |at: &Place| matches!(written.seen[at].form, Form::List | Form::Map);
    let places: Places = places.iter().copied().filter(is_collection).collect();
    if places.is_empty() {
        return Vec::new();
    }
    let read = read_with_repeats(task, given, &places, |it| Orders::of(&Places::default(), it));
    let is_a_set = |at: &Place| match &read {
        Some(read) => read.seen.get(at).is_some_and(|it| it.members <= written.seen[at].members),
        None => written.seen[at].form == Form::Map,
    };
    places.into_iter().filter(is_a_set).collect()
}

/// What `survey` finds in the task that is read from `payload`, unless its type refuses or panics. That may be
/// for lack of something that only workers have. If not, the run fails in the same way.
fn reread<T: Task, R: Send>(
    given: &Survey,
    payload: &[u8],
    tables: &mut Handles,
    survey: impl Fn(&T) -> Option<R> + Sync,
) -> Result<Option<R>, Error> {
    let mut content = || {
        let read = || match with_tables(tables, || postcard::take_from_bytes::<T>(payload)) {
            Ok((task, [])) => survey(&task).map(Some).ok_or_else(misread::<T>),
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
    let (mut payload, mut tables) = (Vec::new(), Handles::new());
    with_tables(&mut tables, || ciborium::into_writer(result, &mut payload)).map_err(encoding)?;
    check_size(&payload, &tables)?;
    match Survey::of(result).ok_or_else(|| encoding("it can be serialized only once"))? {
        it if it.is_cut || it.levels as usize > MAX_RESULT_LEVELS => {
            Err(Error::OverLimit(Limit::ResultLevels))
        }
        it if it.has_some_null => Err(encoding(
            "in a result, `Some(None)` or `Some(())` would be read as `None`: use an enum or a `bool`",
        )),
        it if it.has_bare_mention => Err(encoding(
            "the result has a table reference that was read as plain data: read it as a `TableRef` to pass it on",
        )),
        _ => Ok(Emitted { tables, payload, bound: None }),
    }
}

pub(crate) fn decode_result<T: DeserializeOwned>(
    payload: &[u8],
    mut tables: Handles,
) -> Result<T, Error> {
    let read = || finite::noting_copies(|| decode_cbor(payload, &mut tables));
    let ((result, copied), complaints) = counting_complaints(read);
    let result = result?;
    if copied.number || copied.field {
        let plain = decode_cbor(payload, &mut tables)?;
        let mut can_read = |other: &[u8]| decode_cbor::<T>(other, &mut tables).is_ok();
        if copied.number {
            // A try that backtracks without end has been refused by the type that got the number.
            let most = most_complaints(payload.len(), complaints);
            probe::check(&plain, |it| noting_complaints(most, || can_read(it)).0 == Some(true))?;
        }
        if let Some(field) = dropped::find(&plain, payload.len(), complaints, &mut can_read) {
            return Err(encoding(lacks(field)));
        }
    }
    Ok(result)
}

/// A first task in JSON.
pub(crate) fn decode_json<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    let read = || finite::noting_copies(|| serde_json::from_slice(json));
    let ((task, copied), complaints) = counting_complaints(read);
    let Strict(task) = task?;
    if copied.field {
        // JSON cannot hold what the type is tried with. Serde's copy is the same if it is made from CBOR.
        let plain = serde_json::from_slice(json)?;
        let mut can_read = |other: &[u8]| decode_cbor::<T>(other, &mut Handles::new()).is_ok();
        if let Some(field) = dropped::find(&plain, json.len(), complaints, &mut can_read) {
            return Err(de::Error::custom(lacks(field)));
        }
    }
    Ok(task)
}

fn decode_cbor<T: DeserializeOwned>(payload: &[u8], tables: &mut Handles) -> Result<T, Error> {
    // A variant without fields counts as a level when it is read.
    let (mut rest, levels) = (payload, MAX_RESULT_LEVELS + 1);
    let read = || ciborium::de::from_reader_with_recursion_limit(&mut rest, levels);
    let Strict(result) = with_tables(tables, read).map_err(encoding)?;
    rest.is_empty().then_some(result).ok_or_else(|| encoding("the result has more than the type"))
}

/// A result, for a reader that does not know its type.
pub(crate) fn result_to_json(payload: &[u8]) -> Result<serde_json::Value, Error> {
    let mut value = decode_result(payload, Handles::new())?;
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
    let others: std::collections::HashSet<_> = others.collect();
    let clashes = entries.iter().filter_map(|(key, _)| key.as_text()).any(|it| others.contains(it));
    for (key, _) in entries.iter_mut().filter(|(key, _)| clashes || !key.is_text()) {
        *key = Value::Text(json(key));
    }
}

/// A value in a format that names its fields, of which the type must know every one. Serde would skip
/// the others, and so take an optional field that was renamed for one that is not there.
struct Strict<T>(T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Strict<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (value, unknown) = finite::noting_skips(|| T::deserialize(Finite(deserializer)));
        let value = value.map_err(|Noted(error)| error)?;
        match unknown {
            Some(field) => Err(de::Error::custom(lacks(&field))),
            None => Ok(Strict(value)),
        }
    }
}

fn lacks(field: &str) -> String {
    format!("the type has no field `{field}`")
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

#[cfg(test)]
mod tests;
