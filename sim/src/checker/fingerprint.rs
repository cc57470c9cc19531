//! A hash of anything that can be serialized, in which the order of a map's entries does not count.
//!
//! Snapshots cannot be compared as bytes: a restored replica has its hash maps in another order.

use std::fmt::Error;
use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;
use serde::{Serialize, ser};

/// Each is the name of a struct, and of a field of that.
pub(super) type Fields = &'static [(Name, Name)];

pub(crate) fn fingerprint<T: Serialize + ?Sized>(value: &T) -> u64 {
    fingerprint_without(&[], value)
}

pub(super) fn fingerprint_without<T: Serialize + ?Sized>(left_out: Fields, value: &T) -> u64 {
    let mut print = Print(FxHasher::with_seed(1), left_out);
    value.serialize(&mut print).expect("hashing cannot fail");
    print.0.finish()
}

struct Print(FxHasher, Fields);

struct Struct<'a> {
    print: &'a mut Print,
    name: Name,
}

struct Map<'a> {
    print: &'a mut Print,
    key: u64,
    sum: u64,
}

macro_rules! values {
    ($($method:ident($($ignored:ty),* ; $value:ty))*) => {$(
        fn $method(self, $(_: $ignored,)* value: $value) -> Result<(), Error> {
            value.hash(&mut self.0);
            Ok(())
        }
    )*};
}

macro_rules! compounds {
    ($($name:ident: $method:ident($($ignored:ty)?))*) => {$(
        impl ser::$name for &mut Print {
            type Ok = ();
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $ignored,)? value: &T) -> Result<(), Error> {
                value.serialize(&mut **self)
            }

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq: serialize_element()
    SerializeTuple: serialize_element()
    SerializeTupleStruct: serialize_field()
    SerializeTupleVariant: serialize_field()
    SerializeStructVariant: serialize_field(&'static str)
}

type Name = &'static str;

impl<'a> ser::Serializer for &'a mut Print {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeStruct = Struct<'a>;
    type SerializeStructVariant = Self;
    type SerializeMap = Map<'a>;

    /// Otherwise values that are kept as bytes would be decoded first.
    fn is_human_readable(&self) -> bool {
        false
    }

    values! {
        serialize_bool(; bool) serialize_char(; char) serialize_str(; &str) serialize_bytes(; &[u8])
        serialize_i8(; i8) serialize_i16(; i16) serialize_i32(; i32) serialize_i64(; i64)
        serialize_u8(; u8) serialize_u16(; u16) serialize_u32(; u32) serialize_u64(; u64)
        serialize_i128(; i128) serialize_u128(; u128)
        serialize_unit_struct(; Name) serialize_unit_variant(Name, u32; Name)
    }

    fn serialize_f32(self, value: f32) -> Result<(), Error> {
        self.serialize_u32(value.to_bits())
    }

    fn serialize_f64(self, value: f64) -> Result<(), Error> {
        self.serialize_u64(value.to_bits())
    }

    fn serialize_unit(self) -> Result<(), Error> {
        Ok(())
    }

    fn serialize_none(self) -> Result<(), Error> {
        self.serialize_bool(false)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        (true, value).serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        variant: u32,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        (variant, value).serialize(self)
    }

    fn serialize_seq(self, len: Option<usize>) -> Result<Self, Error> {
        len.hash(&mut self.0);
        Ok(self)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_struct(self, name: Name, _: usize) -> Result<Struct<'a>, Error> {
        Ok(Struct { print: self, name })
    }

    fn serialize_tuple_variant(
        self,
        _: Name,
        variant: u32,
        _: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.serialize_seq(Some(variant as usize))
    }

    fn serialize_struct_variant(
        self,
        _: Name,
        variant: u32,
        _: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.serialize_seq(Some(variant as usize))
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Map<'a>, Error> {
        Ok(Map { print: self, key: 0, sum: 0 })
    }
}

impl ser::SerializeStruct for Struct<'_> {
    type Ok = ();
    type Error = Error;

    fn serialize_field<T: Serialize + ?Sized>(
        &mut self,
        field: Name,
        value: &T,
    ) -> Result<(), Error> {
        if self.print.1.contains(&(self.name, field)) {
            return Ok(());
        }
        value.serialize(&mut *self.print)
    }

    fn end(self) -> Result<(), Error> {
        Ok(())
    }
}

impl ser::SerializeMap for Map<'_> {
    type Ok = ();
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        self.key = fingerprint_without(self.print.1, key);
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        // Squared, or else values could trade keys and leave the sum as it was.
        let entry = fingerprint_without(self.print.1, &(self.key, value));
        self.sum = self.sum.wrapping_add(entry.wrapping_mul(entry | 1));
        Ok(())
    }

    fn end(self) -> Result<(), Error> {
        self.sum.serialize(self.print)
    }
}

#[test]
fn only_the_order_of_a_map_is_ignored() {
    use std::collections::{BTreeMap, HashMap};

    let pairs = || (0..100u32).map(|key| (key, vec![key, 7]));
    let sorted: BTreeMap<_, _> = pairs().collect();
    assert_eq!(fingerprint(&sorted), fingerprint(&pairs().collect::<HashMap<_, _>>()));

    let mut traded = sorted.clone();
    traded.extend([(1, vec![2, 7]), (2, vec![1, 7])]);
    assert_ne!(fingerprint(&sorted), fingerprint(&traded));
    assert_ne!(fingerprint(&[1, 2]), fingerprint(&[2, 1]));
}
