//! Looks at what a value's `Serialize` says, to find what an encoding would not bring back.
//!
//! Neither encoding complains by itself. A task's has no names, so it goes wrong whenever `Serialize`
//! and `Deserialize` disagree. A result's has one `null` for several values, and writes deeper than it reads.

use std::fmt::Error;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::ser::{self, Serialize, Serializer};

use crate::table::{MENTION_FIELDS, by_id};

/// It looks no deeper, so that it needs little stack whatever the value.
const MAX_DEPTH: u32 = 2048;

/// What was found in one value.
#[derive(Clone, Copy, Default)]
pub(crate) struct Survey {
    /// A hash of all of it, but for the order in collections, which a hash map does not keep.
    pub content: u64,
    /// How many arrays and maps it has one in the other, as a result.
    pub levels: u32,
    /// Whether some of it was too deep to look at.
    pub is_cut: bool,
    /// Whether it has a `Some` that a result cannot tell from `None`.
    pub has_some_null: bool,
    /// Whether it has plain data that a reader would take for a table reference.
    pub has_bare_mention: bool,
    is_null: bool,
}

impl Survey {
    /// Gives nothing if the value's `Serialize` errs.
    #[inline(always)] // Part of every tiny task.
    pub fn of(value: &impl Serialize) -> Option<Survey> {
        Survey::with(Texts::Exact, value)
    }

    #[inline(always)]
    pub fn with(texts: Texts, value: &impl Serialize) -> Option<Survey> {
        by_id(|| value.serialize(Surveyor { depth: 0, texts }).ok())
    }

    #[inline(always)]
    fn leaf(name: &str, content: u64) -> Survey {
        Survey { content: mix(hash(name), content), ..Survey::default() }
    }

    /// Takes in all that was found in a part, but for its hash.
    #[inline(always)]
    fn note(&mut self, part: &Survey) {
        self.levels = self.levels.max(part.levels);
        self.is_cut |= part.is_cut;
        self.has_some_null |= part.has_some_null;
        self.has_bare_mention |= part.has_bare_mention;
    }

    /// This, followed by `part`.
    #[inline(always)]
    fn and(mut self, part: Survey) -> Survey {
        self.note(&part);
        self.content = mix(self.content, part.content);
        self
    }
}

#[inline(always)]
fn hash(value: impl std::hash::Hash) -> u64 {
    FxBuildHasher.hash_one(value)
}

/// Which texts, and which bytes, count as the same.
#[derive(Clone, Copy)]
pub(crate) enum Texts {
    Exact,
    /// Also JSON that differs only in the order of its objects' fields.
    Json,
    InAnyOrder,
}

impl Texts {
    #[inline(always)]
    fn hash(self, bytes: &[u8]) -> u64 {
        match self {
            Texts::Exact => hash(bytes),
            Texts::Json => hash_as_json(bytes),
            Texts::InAnyOrder => hash_in_any_order(bytes),
        }
    }
}

fn hash_as_json(bytes: &[u8]) -> u64 {
    // The bytes count too, since a number may have more digits than a JSON value keeps.
    let of_value = |value: serde_json::Value| mix(hash(value), hash_in_any_order(bytes));
    serde_json::from_slice(bytes).map_or_else(|_| hash(bytes), of_value)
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

#[inline(always)]
const fn mix(first: u64, second: u64) -> u64 {
    let product = (first.rotate_left(23) ^ second) as u128 * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

#[derive(Clone, Copy)]
struct Surveyor {
    depth: u32,
    texts: Texts,
}

impl Surveyor {
    #[inline(always)]
    fn part(self, value: &(impl Serialize + ?Sized)) -> Result<Survey, Error> {
        match self.depth {
            MAX_DEPTH => Ok(Survey { is_cut: true, ..Survey::default() }),
            depth => value.serialize(Surveyor { depth: depth + 1, ..self }),
        }
    }

    #[inline(always)]
    fn parts(self, name: &str, levels: u32) -> Result<Parts, Error> {
        let (whole, key) = (Survey::leaf(name, 0), Survey::default());
        Ok(Parts { surveyor: self, whole, levels, key, keys: 0 })
    }
}

/// A value with parts, while those are looked at.
struct Parts {
    surveyor: Surveyor,
    whole: Survey,
    /// How many it adds to those of its parts.
    levels: u32,
    /// In a map, the one whose value comes next.
    key: Survey,
    /// The sum of the hashes of its keys or its fields' names.
    keys: u64,
}

impl Parts {
    #[inline(always)]
    fn add_in_order(&mut self, part: Survey) {
        self.whole = self.whole.and(part);
    }

    #[inline(always)]
    fn add_in_any_order(&mut self, part: Survey) {
        self.whole.note(&part);
        self.whole.content = self.whole.content.wrapping_add(part.content);
    }

    #[inline(always)]
    fn finish(mut self) -> Result<Survey, Error> {
        let [index, len, nesting] = MENTION_FIELDS;
        let mention = text(index).wrapping_add(text(len)).wrapping_add(text(nesting));
        self.whole.has_bare_mention |= self.keys == mention;
        self.whole.levels += self.levels;
        Ok(self.whole)
    }
}

/// The content of a string.
#[inline(always)]
fn text(text: &str) -> u64 {
    Survey::leaf("str", hash(text.as_bytes())).content
}

macro_rules! leaves {
    ($($method:ident $name:literal |$value:ident: $type:ty| $content:expr;)*) => {$(
        #[inline(always)]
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
        serialize_u128 "u128" |it: u128| hash(it);
        serialize_i8 "i8" |it: i8| it as u64;
        serialize_i16 "i16" |it: i16| it as u64;
        serialize_i32 "i32" |it: i32| it as u64;
        serialize_i64 "i64" |it: i64| it as u64;
        serialize_i128 "i128" |it: i128| hash(it);
        serialize_f32 "f32" |it: f32| it.to_bits().into();
        serialize_f64 "f64" |it: f64| it.to_bits();
        serialize_char "char" |it: char| it.into();
    }

    #[inline(always)]
    fn serialize_str(self, text: &str) -> Result<Survey, Error> {
        Ok(Survey::leaf("str", self.texts.hash(text.as_bytes())))
    }

    #[inline(always)]
    fn serialize_bytes(self, bytes: &[u8]) -> Result<Survey, Error> {
        Ok(Survey::leaf("bytes", self.texts.hash(bytes)))
    }

    #[inline(always)]
    fn serialize_none(self) -> Result<Survey, Error> {
        self.serialize_unit_struct("None")
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<Survey, Error> {
        let part = self.part(value)?;
        Ok(Survey { has_some_null: part.is_null, ..Survey::leaf("Some", 0) }.and(part))
    }

    #[inline(always)]
    fn serialize_unit(self) -> Result<Survey, Error> {
        self.serialize_unit_struct("()")
    }

    #[inline(always)]
    fn serialize_unit_struct(self, name: Name) -> Result<Survey, Error> {
        Ok(Survey { is_null: true, ..Survey::leaf(name, 0) })
    }

    #[inline(always)]
    fn serialize_unit_variant(self, _: Name, _: u32, variant: Name) -> Result<Survey, Error> {
        Ok(Survey::leaf(variant, 0))
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<Survey, Error> {
        self.part(value)
    }

    #[inline(always)]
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

    #[inline(always)]
    fn serialize_seq(self, _: Option<usize>) -> Result<Parts, Error> {
        self.parts("[]", 1)
    }

    #[inline(always)]
    fn serialize_tuple(self, _: usize) -> Result<Parts, Error> {
        self.parts("(,)", 1)
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, name: Name, _: usize) -> Result<Parts, Error> {
        self.parts(name, 1)
    }

    #[inline(always)]
    fn serialize_tuple_variant(self, _: Name, _: u32, it: Name, _: usize) -> Result<Parts, Error> {
        self.parts(it, 2)
    }

    #[inline(always)]
    fn serialize_map(self, _: Option<usize>) -> Result<Parts, Error> {
        self.parts("{}", 1)
    }

    #[inline(always)]
    fn serialize_struct(self, name: Name, _: usize) -> Result<Parts, Error> {
        self.parts(name, 1)
    }

    #[inline(always)]
    fn serialize_struct_variant(self, _: Name, _: u32, it: Name, _: usize) -> Result<Parts, Error> {
        self.parts(it, 2)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements serde's traits for the parts of a value, which differ only in what they do with one.
macro_rules! parts {
    ($($trait:ident { $($method:ident($($name:ident)?) |$parts:ident, $part:ident| $add:expr;)+ })*) => {$(
        impl ser::$trait for Parts {
            type Ok = Survey;
            type Error = Error;

            $(
                #[inline(always)]
                fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result<(), Error> {
                    let ($part, $parts) = (self.surveyor.part(value)?, self);
                    $(
                        $parts.keys = $parts.keys.wrapping_add(text($name));
                        let $part = Survey::leaf($name, 0).and($part);
                    )?
                    $add;
                    Ok(())
                }
            )+

            #[inline(always)]
            fn end(self) -> Result<Survey, Error> {
                self.finish()
            }
        }
    )*};
}

parts! {
    SerializeSeq { serialize_element() |parts, part| parts.add_in_any_order(part); }
    SerializeTuple { serialize_element() |parts, part| parts.add_in_order(part); }
    SerializeTupleStruct { serialize_field() |parts, part| parts.add_in_order(part); }
    SerializeTupleVariant { serialize_field() |parts, part| parts.add_in_order(part); }
    SerializeStruct { serialize_field(name) |parts, part| parts.add_in_order(part); }
    SerializeStructVariant { serialize_field(name) |parts, part| parts.add_in_order(part); }
    SerializeMap {
        serialize_key() |parts, key| (parts.key, parts.keys) = (key, parts.keys.wrapping_add(key.content));
        serialize_value() |parts, part| parts.add_in_any_order(parts.key.and(part));
    }
}
