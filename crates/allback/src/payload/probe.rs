//! Finds an infinity or NaN that a `serde_json::Value` has taken for `null` out of sight.
//!
//! Under `flatten`, `tag` and `untagged`, serde reads from a copy of its own, so no wrapper sees which type gets a
//! number. But that shows in what else the type takes in its place: only a JSON value takes a list of texts
//! and refuses one of bytes.

use ciborium::Value;

use super::encoding;
use crate::Error;

/// A collection with more parts is hardly a tuple or a struct, so it can be read without those that do not matter.
pub(super) const LONG: usize = 32;
/// How many parts of such a collection are kept at each end, in one try after the other. A struct with
/// a flattened map has its own fields there. The last try changes nothing else either.
pub(super) const ENDS: [usize; 3] = [0, LONG, usize::MAX];
/// A text with more bytes is hardly a name, so its start will do.
pub(super) const LONG_TEXT: usize = 256;
/// How many bytes may be decoded for the sake of one result.
const MAX_BYTES: usize = 256 << 20;

/// Errs if a JSON value gets such a number of `result`. `can_read` says whether the reader's type takes some bytes.
pub(super) fn check(result: &Value, mut can_read: impl FnMut(&[u8]) -> bool) -> Result<(), Error> {
    let nested = |inner| Value::Array(vec![Value::Array(vec![inner])]);
    let (texts, bytes) = (nested(Value::Text("?".into())), nested(Value::Bytes(b"?".into())));
    let (mut spent, mut cleared) = (0, None);
    each_unheld(result, &mut Vec::new(), false, &mut |path, number, is_in_long_list| {
        let list = path.split_last().filter(|_| is_in_long_list).map(|(_, list)| list);
        if list.is_some() && list == cleared.as_deref() {
            return Ok(());
        }
        let mut takes = |instead: &Value, ends| {
            let mut payload = Vec::new();
            ciborium::into_writer(&with(result, Some(path), instead, ends), &mut payload)
                .map_err(encoding)?;
            spent += payload.len();
            if spent > MAX_BYTES {
                return Err(encoding(
                    "under `flatten`, `tag` or `untagged`, the result has too many numbers that are \
                     not finite to see that none is read as `null`: read it as a type without those",
                ));
            }
            Ok(can_read(&payload))
        };
        let mut ends = usize::MAX;
        for fewer in ENDS {
            if takes(&Value::Float(number), fewer)? {
                ends = fewer;
                break;
            }
        }
        // Alone in its list, each of the others would be tried in just the same way.
        cleared = list.filter(|_| ends == 0).map(<[usize]>::to_vec);
        match takes(&texts, ends)? && !takes(&bytes, ends)? {
            true => Err(encoding(super::finite::refusal(number))),
            false => Ok(()),
        }
    })
}

/// Visits the numbers that JSON cannot hold, each with the indices that lead to it, and whether it lies in a long list.
fn each_unheld(
    value: &Value,
    path: &mut Vec<usize>,
    is_in_long_list: bool,
    visit: &mut impl FnMut(&[usize], f64, bool) -> Result<(), Error>,
) -> Result<(), Error> {
    let parts: Vec<_> = match value {
        Value::Float(number) if !number.is_finite() => {
            return visit(path, *number, is_in_long_list);
        }
        Value::Tag(_, inner) => return each_unheld(inner, path, false, visit),
        Value::Array(items) => items.iter().collect(),
        Value::Map(entries) => entries.iter().map(|(_, value)| value).collect(),
        _ => Vec::new(),
    };
    let is_long_list = value.is_array() && parts.len() > LONG;
    for (at, part) in parts.into_iter().enumerate() {
        path.push(at);
        each_unheld(part, path, is_long_list, visit)?;
        path.pop();
    }
    Ok(())
}

/// A copy with `instead` at the end of `path`. A long collection keeps only one part, and so many at its `ends`.
pub(super) fn with(value: &Value, path: Option<&[usize]>, instead: &Value, ends: usize) -> Value {
    let next = path.and_then(<[usize]>::split_first);
    let kept = |len: usize| {
        let first = if len > LONG { ends.min(len) } else { len };
        let last = len.saturating_sub(ends).max(first);
        let own = Some(next.map_or(0, |(&at, _)| at)).filter(|at| (first..last).contains(at));
        (0..first).chain(own).chain(last..len)
    };
    let part = |at, part| with(part, next.filter(|it| *it.0 == at).map(|it| it.1), instead, ends);
    match value {
        Value::Tag(tag, inner) => Value::Tag(*tag, with(inner, path, instead, ends).into()),
        _ if path.is_some_and(<[usize]>::is_empty) => instead.clone(),
        Value::Array(all) => Value::Array(kept(all.len()).map(|at| part(at, &all[at])).collect()),
        Value::Map(all) => Value::Map(
            kept(all.len()).map(|at| (all[at].0.clone(), part(at, &all[at].1))).collect(),
        ),
        Value::Text(text) if text.len() > LONG_TEXT && ends != usize::MAX => {
            Value::Text(text.chars().take(LONG_TEXT).collect())
        }
        other => other.clone(),
    }
}
