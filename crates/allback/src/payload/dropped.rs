//! Finds a field that a type has dropped out of sight.
//!
//! Under `flatten`, `tag` and `untagged`, serde reads from a copy of its own, so no wrapper sees what is skipped.
//! But a struct complains if it is given one of its own fields twice, and not if it is given another twice.

use std::collections::{HashMap, HashSet};

use ciborium::Value;

use super::noted::{Complaint, most_complaints, noting_complaints};
use super::probe::{ENDS, LONG, LONG_TEXT, with};

/// How many of a map's entries are tried to find its tag, and to see what that names.
const MAX_TRIED: usize = 256;

type Entry = (Value, Value);

/// The name of a field of `result`, which has `bytes`, that its reader drops. `can_read` says whether that takes some bytes.
/// It has read the result with so many `complaints`.
pub(super) fn find<'a>(
    result: &'a Value,
    bytes: usize,
    complaints: usize,
    can_read: &mut dyn FnMut(&[u8]) -> bool,
) -> Option<&'a str> {
    let most_complaints = most_complaints(bytes, complaints);
    let mut reader = Reader { result, can_read, spent: 0, most_complaints, has_given_up: false };
    // Each try may read all of a tree again, so to try every node of a large one would take hours.
    let budgets = [(1 << 20) + 64 * bytes, (32 << 10) + 8 * bytes];
    for (maps, budget) in by_novelty(result).into_iter().zip(budgets) {
        reader.spent = 0;
        for map in maps {
            if reader.spent > budget {
                break;
            }
            let suspect =
                ENDS.into_iter().find_map(|ends| Some(reader.trial(&map, ends)?.dropped()));
            // With shorter lists, `untagged` may have chosen another variant. So only the whole result is proof.
            if suspect.flatten().is_some()
                && let Some(at) = reader.trial(&map, usize::MAX).and_then(Trial::dropped)
                && !reader.has_given_up
            {
                return map.entries[at].0.as_text();
            }
            if reader.has_given_up {
                return None;
            }
        }
    }
    None
}

struct Map<'a> {
    path: Vec<usize>,
    /// The name of the field that it lies in.
    field: Option<&'a str>,
    entries: &'a [Entry],
}

/// The maps that may be structs: those with new keys, and the others. Of these, the first have a new text in a field
/// with few different ones, such as a tag.
fn by_novelty(result: &Value) -> [Vec<Map<'_>>; 2] {
    let mut maps = Vec::new();
    collect(result, &mut Vec::new(), None, &mut maps);
    let (mut shapes, mut texts) = (HashMap::new(), HashMap::<_, HashSet<_>>::new());
    let (mut firsts, mut others) = (Vec::new(), Vec::new());
    for map in maps {
        let keys: Vec<_> = map.entries.iter().map(|(key, _)| key.as_text()).collect();
        let count = shapes.len();
        let shape = *shapes.entry((map.field, keys)).or_insert(count);
        let places = names(map.entries).map(|(at, text)| ((shape, at), text));
        let news = places.filter(|&(place, text)| texts.entry(place).or_default().insert(text));
        let news: Vec<_> = news.map(|(place, _)| place).collect();
        if shape == count { firsts.push(map) } else { others.push((map, news)) }
    }
    others.sort_by_cached_key(|(_, news)| {
        news.iter().map(|place| texts[place].len()).min().unwrap_or(usize::MAX)
    });
    [firsts, others.into_iter().map(|(map, _)| map).collect()]
}

fn collect<'a>(
    value: &'a Value,
    path: &mut Vec<usize>,
    field: Option<&'a str>,
    maps: &mut Vec<Map<'a>>,
) {
    let parts: Vec<_> = match value {
        Value::Tag(_, inner) => return collect(inner, path, field, maps),
        Value::Array(items) => items.iter().map(|it| (field, it)).collect(),
        Value::Map(entries) => {
            if entries.iter().any(|(key, _)| key.is_text()) {
                maps.push(Map { path: path.clone(), field, entries });
            }
            let name = |key: &'a Value| if entries.len() > LONG { field } else { key.as_text() };
            entries.iter().map(|(key, value)| (name(key), value)).collect()
        }
        _ => return,
    };
    for (at, (field, part)) in parts.into_iter().enumerate() {
        path.push(at);
        collect(part, path, field, maps);
        path.pop();
    }
}

/// The values that may name a variant, with their indices.
fn names(entries: &[Entry]) -> impl Iterator<Item = (usize, &str)> {
    let texts = entries.iter().enumerate().filter_map(|(at, it)| Some((at, it.1.as_text()?)));
    texts.filter(|(_, text)| text.len() <= LONG_TEXT).take(MAX_TRIED)
}

struct Reader<'a> {
    result: &'a Value,
    can_read: &'a mut dyn FnMut(&[u8]) -> bool,
    /// How many bytes it has been given.
    spent: usize,
    /// After an error deep in a tree, `untagged` may read each level again as another variant, in exponential time.
    most_complaints: usize,
    /// Whether a try has made more than those. It proves nothing, and no other follows.
    has_given_up: bool,
}

impl<'a> Reader<'a> {
    /// There is none if the result cannot be read with only these `ends` of its long collections.
    fn trial<'t>(&'t mut self, map: &'t Map, ends: usize) -> Option<Trial<'t, 'a>> {
        let shortened = |(key, value): &Entry| (key.clone(), with(value, None, value, ends));
        let entries: Vec<_> = map.entries.iter().map(shortened).collect();
        let usual = self.complaints(&map.path, &Value::Map(entries.clone()), ends)?;
        Some(Trial { reader: self, path: &map.path, ends, entries, usual })
    }

    /// What the type passes over with `instead` at the end of `path`, if it takes that.
    fn complaints(
        &mut self,
        path: &[usize],
        instead: &Value,
        ends: usize,
    ) -> Option<Vec<Complaint>> {
        if self.has_given_up {
            return None;
        }
        let mut payload = Vec::new();
        ciborium::into_writer(&with(self.result, Some(path), instead, ends), &mut payload).ok()?;
        self.spent += payload.len();
        let (is_read, complaints) =
            noting_complaints(self.most_complaints, || (self.can_read)(&payload));
        self.has_given_up = complaints.len() > self.most_complaints;
        is_read?.then_some(complaints)
    }
}

/// Tries other things in the place of one map.
struct Trial<'t, 'a> {
    reader: &'t mut Reader<'a>,
    path: &'t [usize],
    ends: usize,
    entries: Vec<Entry>,
    /// The complaints about the map as it is.
    usual: Vec<Complaint>,
}

/// Bytes that are no text. A struct takes them for the name of a field that it lacks, and a `String` refuses them.
fn no_text() -> Value {
    Value::Bytes(vec![0xff])
}

/// What hardly any type takes.
fn junk() -> Value {
    Value::Array(vec![Value::Bool(true), no_text()])
}

impl Trial<'_, '_> {
    /// The index of an entry that nothing reads.
    fn dropped(mut self) -> Option<usize> {
        // A map keeps every key, and `deny_unknown_fields` skips none.
        if !self.overlooks(no_text()) {
            return None;
        }
        let at = (0..self.entries.len()).find(|&at| {
            let key = self.entries[at].0.clone();
            // A flattened enum overlooks a repeat of its variant, but needs the first one.
            key.is_text()
                && self.overlooks(key)
                && self.takes_edited(|all| all[at].1 = junk())
                && self.takes_edited(|all| drop(all.remove(at)))
        })?;
        (!self.takes_anything() && !self.may_be_other_variant()).then_some(at)
    }

    /// Whether the map, or all of it but a tag, is read as a type like `IgnoredAny` or `ciborium::Value`.
    fn takes_anything(&mut self) -> bool {
        let after = |tag: &str| Value::Array([vec![tag.into()], vec![junk(); LONG]].concat());
        let tags: Vec<_> = names(&self.entries).map(|(_, it)| it.to_owned()).collect();
        (self.takes(&no_text()) && self.takes(&Value::Bool(true)))
            || tags.iter().any(|tag| self.takes(&after(tag)))
    }

    /// Whether the map may be read as the variant with `#[serde(other)]`, which is there to drop everything.
    fn may_be_other_variant(&mut self) -> bool {
        let texts: Vec<_> = names(&self.entries).map(|(at, _)| at).collect();
        texts.into_iter().any(|at| {
            let is_open_tag = !self.takes_edited(|all| all[at].1 = Value::Bool(true))
                && self.takes_edited(|all| all[at].1 = no_text());
            is_open_tag && !self.names_a_stricter_variant(at)
        })
    }

    /// Whether something is refused with this tag, and taken with an unknown one.
    fn names_a_stricter_variant(&mut self, tag: usize) -> bool {
        // A variant without fields can be read from a list of its tag alone, and takes any key.
        let alone = |tag| Value::Array(vec![tag]);
        if !self.takes(&alone(self.entries[tag].1.clone())) && self.takes(&alone(no_text())) {
            return true;
        }
        let own = self.entries.iter().take(MAX_TRIED).map(|(key, _)| key.clone());
        let keys: Vec<_> = own.chain([Value::Bool(true)]).collect();
        keys.into_iter().any(|key| {
            !self.takes_edited(|all| all.push((key.clone(), junk())))
                && self.takes_edited(|all| {
                    all[tag].1 = no_text();
                    all.push((key, junk()));
                })
        })
    }

    /// Whether nothing changes with one more entry.
    fn overlooks(&mut self, key: Value) -> bool {
        let mut entries = self.entries.clone();
        entries.push((key, junk()));
        let complaints = self.reader.complaints(self.path, &Value::Map(entries), self.ends);
        complaints.is_some_and(|it| it == self.usual)
    }

    fn takes_edited(&mut self, edit: impl FnOnce(&mut Vec<Entry>)) -> bool {
        let mut entries = self.entries.clone();
        edit(&mut entries);
        self.takes(&Value::Map(entries))
    }

    /// Whether `instead` is read, and not only by falling back on a later variant.
    fn takes(&mut self, instead: &Value) -> bool {
        let complaints = self.reader.complaints(self.path, instead, self.ends);
        complaints.is_some_and(|it| it.len() <= self.usual.len())
    }
}

#[cfg(test)]
mod tests;
