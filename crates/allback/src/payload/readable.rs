//! Has a value write the form that it would give JSON, whatever the encoding.
//!
//! Under `tag`, `flatten` and `untagged`, serde reads from a copy that always asks for that form. A type that found its
//! compact form there would err, and `untagged` would go on to a later variant.

use std::fmt::Display;

use serde::ser::{self, Serialize, SerializeMap, Serializer};

/// Wraps a value, its serializer, and then each of serde's helpers on the way down.
pub(super) struct Readable<T>(pub T);

impl<T: Serialize> Serialize for Readable<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Readable(serializer))
    }
}

type Name = &'static str;

macro_rules! unchanged {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method(self, $($name: $type),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($name),*)
        }
    )*};
}

macro_rules! with_one_part {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $($name: $type,)* part: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($name,)* &Readable(part))
        }
    )*};
}

macro_rules! with_parts {
    ($($method:ident($($name:ident: $type:ty),*) $parts:ident)*) => {$(
        type $parts = Readable<S::$parts>;

        fn $method(self, $($name: $type),*) -> Result<Self::$parts, S::Error> {
            self.0.$method($($name),*).map(Readable)
        }
    )*};
}

impl<S: Serializer> Serializer for Readable<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    unchanged! {
        serialize_none() serialize_unit() serialize_bool(it: bool) serialize_char(it: char)
        serialize_i8(it: i8) serialize_i16(it: i16) serialize_i32(it: i32) serialize_i64(it: i64)
        serialize_u8(it: u8) serialize_u16(it: u16) serialize_u32(it: u32) serialize_u64(it: u64)
        serialize_i128(it: i128) serialize_u128(it: u128) serialize_f32(it: f32) serialize_f64(it: f64)
        serialize_str(it: &str) serialize_bytes(it: &[u8]) serialize_unit_struct(name: Name)
        serialize_unit_variant(name: Name, index: u32, variant: Name)
    }

    with_one_part! {
        serialize_some() serialize_newtype_struct(name: Name)
        serialize_newtype_variant(name: Name, index: u32, variant: Name)
    }

    with_parts! {
        serialize_seq(len: Option<usize>) SerializeSeq
        serialize_map(len: Option<usize>) SerializeMap
        serialize_tuple(len: usize) SerializeTuple
        serialize_struct(name: Name, len: usize) SerializeStruct
        serialize_tuple_struct(name: Name, len: usize) SerializeTupleStruct
        serialize_tuple_variant(name: Name, index: u32, variant: Name, len: usize) SerializeTupleVariant
        serialize_struct_variant(name: Name, index: u32, variant: Name, len: usize) SerializeStructVariant
    }

    fn collect_str<T: Display + ?Sized>(self, text: &T) -> Result<S::Ok, S::Error> {
        self.0.collect_str(text)
    }

    fn is_human_readable(&self) -> bool {
        true
    }
}

impl<S: SerializeMap> SerializeMap for Readable<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), S::Error> {
        self.0.serialize_key(&Readable(key))
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), S::Error> {
        self.0.serialize_value(&Readable(value))
    }

    unchanged! { end() }
}

/// Implements serde's traits for lists and for values with fields, which differ only in whether those have names.
macro_rules! parts {
    ($($trait:ident $method:ident($($name:ident)?))*) => {$(
        impl<S: ser::$trait> ser::$trait for Readable<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? part: &T) -> Result<(), S::Error> {
                self.0.$method($($name,)? &Readable(part))
            }

            unchanged! { end() }
        }
    )*};
}

parts! {
    SerializeSeq serialize_element()
    SerializeTuple serialize_element()
    SerializeTupleStruct serialize_field()
    SerializeTupleVariant serialize_field()
    SerializeStruct serialize_field(name)
    SerializeStructVariant serialize_field(name)
}
