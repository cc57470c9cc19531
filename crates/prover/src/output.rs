//! A result of a task in another language, as the job stores it.

use allback::TableRef;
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
            Body::Pickle(it) => fields.serialize_field("$pickle", serde_bytes::Bytes::new(it))?,
        }
        fields.serialize_field("tables", tables)?;
        fields.end()
    }
}

/// By hand, since a derived one cannot read an integer beyond 64 bits.
impl<'de> Deserialize<'de> for Output {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Output, D::Error> {
        let mut value = Value::deserialize(from)?;
        let Some([a, b]) = value.as_map_mut().map(Vec::as_mut_slice) else {
            return Ok(Output(Body::Plain(value), Vec::new()));
        };
        let (other, tables) = if a.0.as_text() == Some("tables") { (b, a) } else { (a, b) };
        let tables =
            (tables.0.as_text() == Some("tables")).then(|| tables.1.deserialized::<Vec<_>>());
        Ok(match (other.0.as_text(), &mut other.1, tables) {
            // JSON has no bytes, so none is ever taken for a pickle.
            (Some("$pickle"), Value::Bytes(pickle), Some(Ok(tables))) => {
                Output(Body::Pickle(std::mem::take(pickle)), tables)
            }
            // With none, it is a plain object that happens to have those two keys.
            (Some("value"), inner, Some(Ok(tables))) if !tables.is_empty() => {
                Output(Body::Plain(std::mem::replace(inner, Value::Null)), tables)
            }
            _ => Output(Body::Plain(value), Vec::new()),
        })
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
