//! A result of a task in another language, as the job stores it.

use allback::{Mentioning, TableRef};
use ciborium::Value;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A result, with the tables that it keeps.
#[derive(Clone)]
pub struct Output(pub Body, pub Vec<TableRef>);

/// A result without its tables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// Any language can read it.
    Plain(#[serde(with = "as_cbor")] Value),
    /// Reading it runs code, so its maker must say that it is one: plain data may be anybody's.
    Pickle(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A Rust result that has references. Each `table_index` in it is a place among its tables. It is only ever read.
    Mentioning(#[serde(with = "as_cbor")] Value),
}

impl Serialize for Output {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Output(body, tables) = self;
        if let (Body::Plain(value), []) = (body, &tables[..]) {
            return value.serialize(to);
        }
        let mut fields = to.serialize_struct("Output", 2)?;
        match body {
            Body::Plain(value) => fields.serialize_field("value", value)?,
            Body::Mentioning(_) => return Err(serde::ser::Error::custom("it is only to be read")),
            Body::Pickle(it) => fields.serialize_field("$pickle", serde_bytes::Bytes::new(it))?,
        }
        fields.serialize_field("tables", tables)?;
        fields.end()
    }
}

/// By hand, since a derived one cannot read an integer beyond 64 bits.
impl<'de> Deserialize<'de> for Output {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Output, D::Error> {
        let Mentioning(mut value, tables) = Mentioning::deserialize(from)?;
        let body = match unwrap(&mut value, tables.len()) {
            Some(body) => body,
            None if tables.is_empty() => Body::Plain(value),
            None => Body::Mentioning(value),
        };
        Ok(Output(body, tables))
    }
}

/// Takes the body out of what an [`Output`] with so many `tables` writes.
fn unwrap(value: &mut Value, tables: usize) -> Option<Body> {
    let [a, b] = value.as_map_mut()?.as_mut_slice() else { return None };
    let (other, list) = if a.0.as_text() == Some("tables") { (b, a) } else { (a, b) };
    let listed = (list.0.as_text() == Some("tables")).then(|| list.1.deserialized().ok())?;
    listed.filter(|it: &Vec<TableRef>| it.len() == tables)?;
    match (other.0.as_text()?, &mut other.1) {
        // JSON has no bytes, so none is ever taken for a pickle.
        ("$pickle", Value::Bytes(pickle)) => Some(Body::Pickle(std::mem::take(pickle))),
        // With none, it is a plain object that happens to have those two keys.
        ("value", inner) if tables > 0 => Some(Body::Plain(std::mem::replace(inner, Value::Null))),
        _ => None,
    }
}

/// Postcard cannot read a value whose shape it does not know.
mod as_cbor {
    use allback::limits::MAX_RESULT_LEVELS;

    use super::*;

    pub fn serialize<S: Serializer>(value: &Value, to: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        ciborium::into_writer(value, &mut bytes).map_err(serde::ser::Error::custom)?;
        to.serialize_bytes(&bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Value, D::Error> {
        let bytes = <&[u8]>::deserialize(from)?;
        ciborium::de::from_reader_with_recursion_limit(bytes, 2 * MAX_RESULT_LEVELS)
            .map_err(serde::de::Error::custom)
    }
}
