//! Finds an infinity or NaN that a `serde_json::Value` has taken for `null` out of sight.
//!
//! Under `flatten`, `tag` and `untagged`, serde reads from a copy of its own, so no wrapper sees which type gets a
//! number. But that shows in what else the type takes in its place: only a JSON value takes a list of texts
//! and refuses one of bytes.

use ciborium::Value;

use super::encoding;
use crate::Error;

/// A collection with more parts is hardly a tuple or a struct, so it can be read without those that do not matter.
const LONG: usize = 32;
/// How many bytes may be decoded for the sake of one result.
const MAX_BYTES: usize = 256 << 20;

/// Errs if a JSON value gets such a number of `result`. `can_read` says whether the reader's type takes some bytes.
pub(super) fn check(result: &Value, mut can_read: impl FnMut(&[u8]) -> bool) -> Result<(), Error> {
    let nested = |inner| Value::Array(vec![Value::Array(vec![inner])]);
    let (texts, bytes) = (nested(Value::Text("?".into())), nested(Value::Bytes(b"?".into())));
    let mut spent = 0;
    each_unheld(result, &mut Vec::new(), &mut |path, number| {
        let mut takes = |instead: &Value, long| {
            let mut payload = Vec::new();
            ciborium::into_writer(&with(result, Some(path), instead, long), &mut payload)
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
        let long = if takes(&Value::Float(number), LONG)? { LONG } else { usize::MAX };
        match takes(&texts, long)? && !takes(&bytes, long)? {
            true => Err(encoding(super::finite::refusal(number))),
            false => Ok(()),
        }
    })
}

/// Visits the numbers that JSON cannot hold, each with the indices that lead to it.
fn each_unheld(
    value: &Value,
    path: &mut Vec<usize>,
    visit: &mut impl FnMut(&[usize], f64) -> Result<(), Error>,
) -> Result<(), Error> {
    let parts: Vec<_> = match value {
        Value::Float(number) if !number.is_finite() => return visit(path, *number),
        Value::Tag(_, inner) => return each_unheld(inner, path, visit),
        Value::Array(items) => items.iter().collect(),
        Value::Map(entries) => entries.iter().map(|(_, value)| value).collect(),
        _ => Vec::new(),
    };
    for (at, part) in parts.into_iter().enumerate() {
        path.push(at);
        each_unheld(part, path, visit)?;
        path.pop();
    }
    Ok(())
}

/// A copy with `instead` at the end of `path`. A collection of over `long` parts keeps only one.
fn with(value: &Value, path: Option<&[usize]>, instead: &Value, long: usize) -> Value {
    let next = path.and_then(<[usize]>::split_first);
    let kept = |len| match next.map_or(0, |(&at, _)| at) {
        at if len > long => at..at + 1,
        _ => 0..len,
    };
    let part = |at, part| with(part, next.filter(|it| *it.0 == at).map(|it| it.1), instead, long);
    match value {
        Value::Tag(tag, inner) => Value::Tag(*tag, with(inner, path, instead, long).into()),
        Value::Array(all) => Value::Array(kept(all.len()).map(|at| part(at, &all[at])).collect()),
        Value::Map(all) => Value::Map(
            kept(all.len()).map(|at| (all[at].0.clone(), part(at, &all[at].1))).collect(),
        ),
        _ if path.is_some() => instead.clone(),
        other => other.clone(),
    }
}
