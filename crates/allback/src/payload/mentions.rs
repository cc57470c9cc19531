//! Finds the table references in a value whose type is not known.

use ciborium::Value;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::TableRef;
use crate::table::MENTION_FIELDS;

/// A result as plain data, and the tables that it mentions. Each `table_index` in it is a place among those.
pub struct Mentioning(pub Value, pub Vec<TableRef>);

/// Whether a map with these keys reads as a reference. Under `tag` or `flatten`, one has others beside its own.
pub fn is_mention(has_key: impl Fn(&str) -> bool) -> bool {
    MENTION_FIELDS.into_iter().all(has_key)
}

/// How many mentions a task in JSON has.
pub(super) fn count(value: &serde_json::Value) -> usize {
    match value {
        serde_json::Value::Array(items) => items.iter().map(count).sum(),
        serde_json::Value::Object(fields) => {
            let inner: usize = fields.values().map(count).sum();
            inner + usize::from(is_mention(|key| fields.contains_key(key)))
        }
        _ => 0,
    }
}

fn take_tables(value: &mut Value, tables: &mut Vec<TableRef>) {
    let has_key = |key: &str| {
        value.as_map().is_some_and(|all| all.iter().any(|it| it.0.as_text() == Some(key)))
    };
    let mut table = is_mention(has_key).then(|| value.deserialized().ok()).flatten();
    match value {
        Value::Array(items) => items.iter_mut().for_each(|it| take_tables(it, tables)),
        Value::Tag(_, inner) => take_tables(inner, tables),
        Value::Map(entries) => entries.iter_mut().for_each(|(key, inner)| {
            match table.take_if(|_| key.as_text() == Some(MENTION_FIELDS[0])) {
                Some(table) => {
                    *inner = (tables.len() as u64).into();
                    tables.push(table);
                }
                None => [key, inner].into_iter().for_each(|it| take_tables(it, tables)),
            }
        }),
        _ => {}
    }
}

impl<'de> Deserialize<'de> for Mentioning {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Mentioning, D::Error> {
        let (mut value, mut tables) = (Value::deserialize(from)?, Vec::new());
        take_tables(&mut value, &mut tables);
        Ok(Mentioning(value, tables))
    }
}

/// Its mentions are plain data, so one that has any cannot be emitted.
impl Serialize for Mentioning {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(to)
    }
}
