//! Finds what a type has lost of a value with names, by comparing that with what the type writes of it.
//!
//! Under `flatten`, `tag` and `untagged`, serde reads from a copy of its own, so no wrapper sees what is skipped.
//! A field that is written again was read. So was one that cannot be spoilt without a change to what is read.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use ciborium::Value;

/// A map with more entries is hardly a struct.
const MOST_FIELDS: usize = 32;
/// No field is spoilt that lies in more maps. After an error, `untagged` may read each level above it again as
/// another variant, in exponential time.
const MAX_TRIED_DEPTH: usize = 10;
/// How often a value may be read again, and how many more bytes may be read if it is small.
const MAX_TRIES: usize = 256;
const SPARE_BYTES: usize = 1 << 20;

type Entry = (Value, Value);

#[derive(Debug, thiserror::Error)]
pub(super) enum Loss {
    #[error("the type has no field `{0}`")]
    Field(String),
    #[error(
        "the type has no field `{0}`, or does not write it: under `flatten`, `tag` \
         or `untagged`, have its `Serialize` write what its `Deserialize` reads"
    )]
    Unwritten(String),
    #[error("the type loses the number {0}, which a `serde_json::Value` cannot hold")]
    Number(f64),
    #[error("it cannot be read as plain data, so nothing shows that the type has all its fields")]
    Unknown,
}

/// What has become of a field that is not written as it was given.
#[derive(Clone, Copy)]
enum Fate {
    Read,
    /// Its map is read as the variant with `#[serde(other)]`, which is there to drop everything.
    Waived,
}

/// A part of what was given, and what was written in its place.
#[derive(Clone, Copy)]
struct Pair<'a> {
    given: &'a Value,
    written: Option<&'a Value>,
    /// The name of the field that it lies in, and how many maps are around it.
    field: Option<&'a str>,
    depth: usize,
}

/// Compares the value of so many `bytes` that a type was `given` with what it has then `written`.
/// `reads_the_same` says whether the type makes the same of another value.
pub(super) fn check(
    given: &Value,
    bytes: usize,
    written: Option<&Value>,
    reads_the_same: &mut dyn FnMut(&Value) -> bool,
) -> Result<(), Loss> {
    let lacks_numbers = written.map_or(0, not_finite) < not_finite(given);
    let tries_left = MAX_TRIES + SPARE_BYTES / bytes.max(1);
    let mut trials = Trials { given, reads_the_same, tries_left, fates: HashMap::new() };
    // Level by level, so that a field is tried where it lies least deep.
    let mut pairs = VecDeque::from([Pair { given, written, field: None, depth: 0 }]);
    while let Some(pair) = pairs.pop_front() {
        match pair.given {
            &Value::Float(number) if !number.is_finite() => {
                let is_kept = pair.written.is_some_and(|it| not_finite(it) > 0);
                if pair.written.is_some_and(Value::is_null) || !is_kept && lacks_numbers {
                    return Err(Loss::Number(number));
                }
            }
            Value::Tag(_, given) => {
                let written = pair.written.map(|it| it.as_tag().map_or(it, |(_, inner)| inner));
                pairs.push_back(Pair { given, written, ..pair });
            }
            Value::Array(given) => {
                let written = pair.written.and_then(Value::as_array).into_iter().flatten();
                let members = match_up(given.iter().collect(), written.collect());
                pairs.extend(members.map(|(given, written)| Pair { given, written, ..pair }));
            }
            Value::Map(entries) => compare_maps(pair, entries, &mut trials, &mut pairs)?,
            _ => {}
        }
    }
    Ok(())
}

/// Whether some map in `value` begins with a text under this `name`, as does a struct with `#[serde(tag)]`.
pub(super) fn has_tag(value: &Value, name: &str) -> bool {
    let first = value.as_map().and_then(|entries| entries.first());
    first.is_some_and(|(key, tag)| key.as_text() == Some(name) && tag.is_text())
        || parts(value).any(|it| has_tag(it, name))
}

fn compare_maps<'a>(
    map: Pair<'a>,
    given: &'a [Entry],
    trials: &mut Trials,
    pairs: &mut VecDeque<Pair<'a>>,
) -> Result<(), Loss> {
    let written = map.written.and_then(Value::as_map).map_or(&[][..], Vec::as_slice);
    let (is_struct, depth) = (given.len() <= MOST_FIELDS, map.depth + 1);
    let mut new: HashMap<_, _> = written.iter().map(|(key, value)| (exact(key), value)).collect();
    let mut twins = Vec::from_iter(given.iter().map(|(key, _)| new.remove(&exact(key))));
    let mut doubtful = Vec::new();
    for (at, ((key, value), twin)) in given.iter().zip(&mut twins).enumerate() {
        if twin.is_none() && is_struct && substance(value) != 0 {
            // It has an alias, if its value is written under another name.
            *twin = new.extract_if(|_, it| substance(it) == substance(value)).next().map(|it| it.1);
        }
        doubtful
            .extend((key.is_text() && !twin.is_some_and(|it| is_like(value, it))).then_some(at));
    }
    let mut is_waived = vec![false; given.len()];
    if !doubtful.is_empty() {
        // Maps that lie in the same field and differ in the same way are of one class.
        let keys = |entries: &[Entry]| Vec::from_iter(entries.iter().map(|it| exact(&it.0)));
        let texts = |at: usize| twins[at].map(|twin| (given[at].1.as_text(), twin.as_text()));
        let change = |&at: &usize| (at, substance(&given[at].1) == 0, texts(at));
        let reappears = |&at: &usize| is_struct && new.values().any(|it| **it == given[at].1);
        let changes = Vec::from_iter(doubtful.iter().map(|at| (change(at), reappears(at))));
        let class = hash((map.field, keys(given), keys(written), changes));
        // In a set, the map that was written may be another member. Then what it has too proves nothing.
        let suspects = if is_struct { (0..given.len()).collect() } else { doubtful.clone() };
        for at in suspects {
            let (Value::Text(name), value) = &given[at] else { continue };
            // A struct's own tag is written and never read.
            if value.is_text() && written.first() == Some(&given[at]) {
                continue;
            }
            let is_kept = reappears(&at)
                || twins[at].is_some_and(|it| is_like(value, it) || substance(it) != 0);
            let fate = match trials.fates.get(&(class, at)) {
                Some(Fate::Waived) => Some(Fate::Waived),
                // Another type may look the same and not read it, so what is gone takes a try of its own.
                Some(Fate::Read) if is_kept || value.is_null() => Some(Fate::Read),
                _ => trials.fate(class, given, at, depth)?.or(is_kept.then_some(Fate::Read)),
            };
            let fate = fate.ok_or_else(|| Loss::Unwritten(name.clone()))?;
            is_waived[at] = matches!(fate, Fate::Waived);
        }
    }
    for (at, (key, value)) in given.iter().enumerate().filter(|&(at, _)| !is_waived[at]) {
        let field = if is_struct { key.as_text() } else { map.field };
        pairs.push_back(Pair { given: value, written: twins[at], field, depth });
    }
    let keys =
        |entries: &'a [Entry]| entries.iter().map(|it| &it.0).filter(|it| !it.is_text()).collect();
    pairs.extend(match_up(keys(given), keys(written)).map(|(given, written)| Pair {
        given,
        written,
        depth,
        ..map
    }));
    Ok(())
}

/// Has the type read what it was given again, with one value changed.
struct Trials<'a> {
    given: &'a Value,
    reads_the_same: &'a mut dyn FnMut(&Value) -> bool,
    tries_left: usize,
    fates: HashMap<(u64, usize), Fate>,
}

impl Trials<'_> {
    /// That of the field `at` this index in a `map`, if it can be tried.
    fn fate(
        &mut self,
        class: u64,
        map: &[Entry],
        at: usize,
        depth: usize,
    ) -> Result<Option<Fate>, Loss> {
        if depth > MAX_TRIED_DEPTH || self.tries_left == 0 {
            return Ok(None);
        }
        // A type with a random default would seem to read every field.
        if self.fates.is_empty() && !(self.reads_the_same)(self.given) {
            self.tries_left = 0;
            return Ok(None);
        }
        let junk = Value::Array(vec![Value::Bool(true), Value::Bytes(vec![0xff])]);
        let is_read = !self.overlooks(&map[at].1, &junk);
        let is_unknown_tag = |(_, it): &Entry| {
            it.is_text()
                && self.overlooks(it, &"no such variant".into())
                && !self.overlooks(it, &junk)
        };
        let fate = match is_read {
            true => Fate::Read,
            false if map.iter().take(8 * MOST_FIELDS).any(is_unknown_tag) => Fate::Waived,
            false => return Err(Loss::Field(map[at].0.as_text().unwrap_or_default().into())),
        };
        self.fates.insert((class, at), fate);
        Ok(Some(fate))
    }

    fn overlooks(&mut self, part: &Value, instead: &Value) -> bool {
        self.tries_left = self.tries_left.saturating_sub(1);
        (self.reads_the_same)(&with(self.given, part, instead))
    }
}

/// A copy of `value` with `instead` in the place of this very `part` of it.
fn with(value: &Value, part: &Value, instead: &Value) -> Value {
    let copy = |it| with(it, part, instead);
    match value {
        _ if std::ptr::eq(value, part) => instead.clone(),
        Value::Tag(tag, inner) => Value::Tag(*tag, copy(inner).into()),
        Value::Array(all) => Value::Array(all.iter().map(copy).collect()),
        Value::Map(all) => Value::Map(all.iter().map(|(key, it)| (copy(key), copy(it))).collect()),
        leaf => leaf.clone(),
    }
}

/// Pairs each member with one of the same substance, since a set has another order each time, or else in order.
fn match_up<'a>(
    given: Vec<&'a Value>,
    written: Vec<&'a Value>,
) -> impl Iterator<Item = (&'a Value, Option<&'a Value>)> {
    let wanted = Vec::from_iter(given.iter().map(|it| substance(it)));
    let (mut twins, mut moved) = (vec![None; given.len()], HashMap::<_, VecDeque<_>>::new());
    for (at, found) in written.iter().map(|it| substance(it)).enumerate() {
        match wanted.get(at) == Some(&found) {
            true => twins[at] = Some(at),
            false => moved.entry(found).or_default().push_back(at),
        }
    }
    for (twin, wanted) in twins.iter_mut().zip(&wanted) {
        *twin = twin.or_else(|| moved.get_mut(wanted)?.pop_front());
    }
    let mut rest = Vec::from_iter(moved.into_values().flatten());
    rest.sort_unstable();
    let mut rest = rest.into_iter();
    given
        .into_iter()
        .zip(twins)
        .map(move |(it, twin)| (it, twin.or_else(|| rest.next()).map(|at| written[at])))
}

/// Whether two values are the same, as far as shows without a look inside them.
fn is_like(given: &Value, written: &Value) -> bool {
    let number = |it: &Value| {
        it.as_float()
            .or(it.as_integer().map(|it| i128::from(it) as f64))
            .map(|it| (it as f32).to_bits())
    };
    match (given, written) {
        (Value::Array(given), Value::Array(written)) => given.len() == written.len(),
        (Value::Map(given), Value::Map(written)) => given.is_empty() || !written.is_empty(),
        _ => given == written || number(given).is_some_and(|it| Some(it) == number(written)),
    }
}

/// A hash of the texts and numbers in a value, whatever their names and order. Those that a default may be do not
/// count, so a field that a type adds changes nothing.
fn substance(value: &Value) -> u64 {
    let number = |it: f32| if it.is_normal() { hash(it.to_bits()) } else { 0 };
    match value {
        Value::Map(entries) => entries.iter().map(|it| substance(&it.1)).fold(0, u64::wrapping_add),
        Value::Integer(it) if i128::from(*it) != 0 => hash(i128::from(*it)),
        &Value::Float(it) => number(it as f32),
        Value::Text(it) if !it.is_empty() => hash(it),
        Value::Bytes(it) if !it.is_empty() => hash(it),
        Value::Bool(true) => hash(true),
        _ => parts(value).map(substance).fold(0, u64::wrapping_add),
    }
}

/// A hash of all of a key.
fn exact(key: &Value) -> u64 {
    key.as_text().map_or_else(|| !hash(format!("{key:?}")), hash)
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// How many infinities and NaNs it has.
fn not_finite(value: &Value) -> usize {
    value
        .as_float()
        .map_or_else(|| parts(value).map(not_finite).sum(), |it| usize::from(!it.is_finite()))
}

pub(super) fn parts(value: &Value) -> impl Iterator<Item = &Value> {
    let entries = value.as_map().into_iter().flatten().flat_map(|(key, value)| [key, value]);
    entries.chain(value.as_array().into_iter().flatten()).chain(value.as_tag().map(|it| it.1))
}

#[cfg(test)]
mod tests;
