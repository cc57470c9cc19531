//! Values that are kept as bytes, and still have their field names in a bank's portable state.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use serde::de::DeserializeOwned;
use serde::ser::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

use crate::codec;

/// What [`codec::append`] has made of a run of `T`s.
///
/// Such bytes mean something only to the release that wrote them. So a bank's state must never hold
/// them as plain bytes, which a later release would misread once `T` has another field.
pub struct Encoded<T>(Vec<u8>, PhantomData<T>);

/// Writes a run of encoded `T`s: as a list if the format has field names, and else as it is.
pub(crate) fn serialize<T: Serialize + DeserializeOwned, S: Serializer>(
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if !serializer.is_human_readable() {
        return serializer.serialize_bytes(bytes);
    }
    let values: Result<Vec<T>, _> = codec::decode_each(bytes).collect();
    values.map_err(S::Error::custom)?.serialize(serializer)
}

/// Undoes [`serialize`]. The bytes may not be the same as then, nor as many.
pub(crate) fn deserialize<'de, T, B, D>(deserializer: D) -> Result<B, D::Error>
where
    T: Serialize + DeserializeOwned,
    B: From<Vec<u8>>,
    D: Deserializer<'de>,
{
    if !deserializer.is_human_readable() {
        return Ok(ByteBuf::deserialize(deserializer)?.into_vec().into());
    }
    let mut bytes = Vec::new();
    Vec::<T>::deserialize(deserializer)?.iter().for_each(|value| codec::append(&mut bytes, value));
    bytes.shrink_to_fit();
    Ok(bytes.into())
}

impl<T: Serialize + DeserializeOwned> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize::<T, S>(self, serializer)
    }
}

impl<'de, T: Serialize + DeserializeOwned> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize::<T, Self, D>(deserializer)
    }
}

impl<T> From<Vec<u8>> for Encoded<T> {
    fn from(bytes: Vec<u8>) -> Self {
        Encoded(bytes, PhantomData)
    }
}

impl<T> Default for Encoded<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T> Deref for Encoded<T> {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl<T> DerefMut for Encoded<T> {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

impl<T> fmt::Debug for Encoded<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
