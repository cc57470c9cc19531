//! Looks at what a value's `Serialize` says, to find what an encoding would not bring back.
//!
//! Neither encoding complains by itself. A task's has no names, so it goes wrong whenever `Serialize`
//! and `Deserialize` disagree. A result's has one `null` for several values, and writes deeper than it reads.

use std::any::type_name;
use std::fmt::Error;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::ser::{self, Serialize, SerializeMap, SerializeSeq, Serializer};

use crate::table::{BY_ID, MENTION_FIELDS, by_id};

/// It looks no deeper, so that it needs little stack whatever the value.
const MAX_DEPTH: u32 = 2048;
/// The names of what has none in serde.
const LIST: &str = "[]";
const MAP: &str = "{}";
const TUPLE: &str = "(,)";

/// What was found in one value.
#[derive(Clone, Copy, Default)]
pub(crate) struct Survey {
    /// A hash of all of it, but for the order in hash tables, which they do not keep.
    pub content: u64,
    /// How many arrays and maps it has one in the other, as a result.
    pub levels: u32,
    /// Whether some of it was too deep to look at.
    pub is_cut: bool,
    /// Whether it has a `Some` that a result cannot tell from `None`.
    pub has_some_null: bool,
    /// Whether it has plain data that a reader would take for a table reference.
    pub has_bare_mention: bool,
    /// Whether it has a `u128` or an `i128`.
    pub is_wide: bool,
    is_null: bool,
}

impl Survey {
    /// Gives nothing if the value's `Serialize` errs.
    pub fn of(value: &impl Serialize) -> Option<Survey> {
        by_id(|| value.serialize(Surveyor { depth: 0, is_loose: false }).ok())
    }

    /// The same, but order counts in no list, map or text, since any may be a copy of a hash table.
    pub fn in_any_order(value: &impl Serialize) -> Option<Survey> {
        by_id(|| value.serialize(Surveyor { depth: 0, is_loose: true }).ok())
    }

    #[inline]
    fn leaf(name: &str, content: u64) -> Survey {
        Survey { content: mix(hash(name), content), ..Survey::default() }
    }

    /// Takes in all that was found in a part, but for its hash.
    #[inline]
    fn note(&mut self, part: &Survey) {
        self.levels = self.levels.max(part.levels);
        self.is_cut |= part.is_cut;
        self.is_wide |= part.is_wide;
        self.has_some_null |= part.has_some_null;
        self.has_bare_mention |= part.has_bare_mention;
    }

    /// This, followed by `part`.
    #[inline]
    fn and(mut self, part: Survey) -> Survey {
        self.note(&part);
        self.content = mix(self.content, part.content);
        self
    }
}

fn hash(value: impl std::hash::Hash) -> u64 {
    FxBuildHasher.hash_one(value)
}

/// Whether an iterator of this type goes through a hash set or a hash map, whose order means nothing.
pub(crate) fn is_hash_table<I: IntoIterator>() -> bool {
    source::<I>().starts_with("std::collections::hash::")
        || source::<I>().starts_with("hashbrown::")
}

/// The name of the iterator that gives one of this type its members and their order, if that can be told.
fn source<I: IntoIterator>() -> &'static str {
    let mut name = type_name::<I::IntoIter>();
    while let Some(adapter) = name.strip_prefix("core::iter::adapters::") {
        let one_for_one = ["map::Map<", "cloned::Cloned<", "copied::Copied<"];
        name = one_for_one.iter().find_map(|it| adapter.strip_prefix(it)).unwrap_or("");
    }
    name
}

fn hash_in_any_order(bytes: &[u8]) -> u64 {
    static HASHES: [u64; 256] = {
        let (mut hashes, mut at) = ([1; 256], 1);
        while at < hashes.len() {
            hashes[at] = mix(hashes[at - 1], at as u64);
            at += 1;
        }
        hashes
    };
    bytes.iter().fold(0, |sum: u64, &byte| sum.wrapping_add(HASHES[usize::from(byte)]))
}

#[inline]
const fn mix(first: u64, second: u64) -> u64 {
    let product = (first.rotate_left(23) ^ second) as u128 * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

#[derive(Clone, Copy)]
struct Surveyor {
    depth: u32,
    is_loose: bool,
}

impl Surveyor {
    fn part(self, value: &(impl Serialize + ?Sized)) -> Result<Survey, Error> {
        match self.depth {
            MAX_DEPTH => Ok(Survey { is_cut: true, ..Survey::default() }),
            depth => value.serialize(Surveyor { depth: depth + 1, ..self }),
        }
    }

    #[inline]
    fn parts(self, name: &str, levels: u32) -> Result<Parts, Error> {
        let (whole, key) = (Survey::leaf(name, 0), Survey::default());
        Ok(Parts {
            surveyor: self,
            whole,
            sum: whole.content,
            levels,
            key,
            has_fields: Default::default(),
        })
    }

    #[inline]
    fn text(self, name: &str, bytes: &[u8]) -> Result<Survey, Error> {
        Ok(Survey::leaf(name, if self.is_loose { hash_in_any_order(bytes) } else { hash(bytes) }))
    }
}

/// A value with parts, while those are looked at.
struct Parts {
    surveyor: Surveyor,
    whole: Survey,
    /// The hash of the whole, if the order of its parts does not count.
    sum: u64,
    /// How many it adds to those of its parts.
    levels: u32,
    /// In a map, the one whose value comes next.
    key: Survey,
    /// Which of a mention's fields it has.
    has_fields: [bool; MENTION_FIELDS.len()],
}

impl Parts {
    #[inline]
    fn add(&mut self, part: Survey) -> Result<(), Error> {
        (self.whole, self.sum) = (self.whole.and(part), self.sum.wrapping_add(part.content));
        Ok(())
    }

    #[inline]
    fn note_key(&mut self, content: u64) {
        for (has, field) in self.has_fields.iter_mut().zip(MENTION_FIELDS) {
            *has |= content == text(field);
        }
    }

    #[inline]
    fn finish_collection(&self, is_hash_table: bool) -> Result<Survey, Error> {
        self.finish(if is_hash_table || self.surveyor.is_loose {
            self.sum
        } else {
            self.whole.content
        })
    }

    #[inline]
    fn finish(&self, content: u64) -> Result<Survey, Error> {
        let has_bare_mention = self.whole.has_bare_mention || !self.has_fields.contains(&false);
        Ok(Survey {
            content,
            has_bare_mention,
            levels: self.whole.levels + self.levels,
            ..self.whole
        })
    }
}

/// The content of a string.
#[inline]
fn text(text: &str) -> u64 {
    Survey::leaf("str", hash(text.as_bytes())).content
}

macro_rules! leaves {
    ($($method:ident $name:literal |$value:ident: $type:ty| $content:expr;)*) => {$(
        #[inline]
        fn $method(self, $value: $type) -> Result<Survey, Error> {
            Ok(Survey::leaf($name, $content))
        }
    )*};
}

type Name = &'static str;

impl Serializer for Surveyor {
    type Ok = Survey;
    type Error = Error;
    type SerializeSeq = Parts;
    type SerializeTuple = Parts;
    type SerializeTupleStruct = Parts;
    type SerializeTupleVariant = Parts;
    type SerializeMap = Parts;
    type SerializeStruct = Parts;
    type SerializeStructVariant = Parts;

    leaves! {
        serialize_bool "bool" |it: bool| it.into();
        serialize_u8 "u8" |it: u8| it.into();
        serialize_u16 "u16" |it: u16| it.into();
        serialize_u32 "u32" |it: u32| it.into();
        serialize_u64 "u64" |it: u64| it;
        serialize_i8 "i8" |it: i8| it as u64;
        serialize_i16 "i16" |it: i16| it as u64;
        serialize_i32 "i32" |it: i32| it as u64;
        serialize_i64 "i64" |it: i64| it as u64;
        serialize_f32 "f32" |it: f32| it.to_bits().into();
        serialize_f64 "f64" |it: f64| it.to_bits();
        serialize_char "char" |it: char| it.into();
    }

    fn serialize_u128(self, it: u128) -> Result<Survey, Error> {
        Ok(Survey { is_wide: true, ..Survey::leaf("u128", hash(it)) })
    }

    fn serialize_i128(self, it: i128) -> Result<Survey, Error> {
        Ok(Survey { is_wide: true, ..Survey::leaf("i128", hash(it)) })
    }

    fn serialize_str(self, text: &str) -> Result<Survey, Error> {
        self.text("str", text.as_bytes())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Result<Survey, Error> {
        self.text("bytes", bytes)
    }

    fn serialize_none(self) -> Result<Survey, Error> {
        self.serialize_unit_struct("None")
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<Survey, Error> {
        let part = self.part(value)?;
        Ok(Survey { has_some_null: part.is_null, ..Survey::leaf("Some", 0) }.and(part))
    }

    fn serialize_unit(self) -> Result<Survey, Error> {
        self.serialize_unit_struct("()")
    }

    fn serialize_unit_struct(self, name: Name) -> Result<Survey, Error> {
        Ok(Survey { is_null: true, ..Survey::leaf(name, 0) })
    }

    fn serialize_unit_variant(self, _: Name, _: u32, variant: Name) -> Result<Survey, Error> {
        Ok(Survey::leaf(variant, 0))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<Survey, Error> {
        self.part(value)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Result<Survey, Error> {
        let whole = Survey::leaf(variant, 0).and(self.part(value)?);
        Ok(Survey { levels: whole.levels + 1, ..whole })
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Parts, Error> {
        self.parts(LIST, 1)
    }

    fn serialize_tuple(self, _: usize) -> Result<Parts, Error> {
        self.parts(TUPLE, 1)
    }

    fn serialize_tuple_struct(self, name: Name, _: usize) -> Result<Parts, Error> {
        self.parts(name, 1)
    }

    fn serialize_tuple_variant(self, _: Name, _: u32, it: Name, _: usize) -> Result<Parts, Error> {
        self.parts(it, 2)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Parts, Error> {
        self.parts(MAP, 1)
    }

    /// A reference counts as a tuple of its id, since banks keep digests of flushes that were made so.
    fn serialize_struct(self, name: Name, _: usize) -> Result<Parts, Error> {
        self.parts(if name == BY_ID { TUPLE } else { name }, 1)
    }

    fn serialize_struct_variant(self, _: Name, _: u32, it: Name, _: usize) -> Result<Parts, Error> {
        self.parts(it, 2)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, members: I) -> Result<Survey, Error> {
        let mut parts = self.serialize_seq(None)?;
        members.into_iter().try_for_each(|it| parts.serialize_element(&it))?;
        parts.finish_collection(is_hash_table::<I>())
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<Survey, Error> {
        let mut parts = self.serialize_map(None)?;
        entries.into_iter().try_for_each(|(key, value)| parts.serialize_entry(&key, &value))?;
        parts.finish_collection(is_hash_table::<I>())
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl SerializeSeq for Parts {
    type Ok = Survey;
    type Error = Error;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.add(self.surveyor.part(value)?)
    }

    fn end(self) -> Result<Survey, Error> {
        self.finish_collection(false)
    }
}

impl SerializeMap for Parts {
    type Ok = Survey;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        self.key = self.surveyor.part(key)?;
        self.note_key(self.key.content);
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.add(self.key.and(self.surveyor.part(value)?))
    }

    fn end(self) -> Result<Survey, Error> {
        self.finish_collection(false)
    }
}

/// Implements serde's traits for values with fields, which differ only in whether those have names.
macro_rules! fields {
    ($($trait:ident $method:ident($($name:ident)?);)*) => {$(
        impl ser::$trait for Parts {
            type Ok = Survey;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result<(), Error> {
                let part = self.surveyor.part(value)?;
                $(
                    self.note_key(text($name));
                    let part = if $name == BY_ID { part } else { Survey::leaf($name, 0).and(part) };
                )?
                self.add(part)
            }

            fn end(self) -> Result<Survey, Error> {
                self.finish(self.whole.content)
            }
        }
    )*};
}

fields! {
    SerializeTuple serialize_element();
    SerializeTupleStruct serialize_field();
    SerializeTupleVariant serialize_field();
    SerializeStruct serialize_field(name);
    SerializeStructVariant serialize_field(name);
}
