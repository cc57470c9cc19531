//! A `serde_json::Value` takes an infinity or NaN for `null`. Wherever in a result one is read, this makes that an error.
//! On its way it notes the fields that a type skips, and what serde copies.

use std::any::{TypeId, type_name};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fmt;

use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, EnumAccess, Error, IgnoredAny, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};

use super::lost::Loss;
use super::unreadable::{Noted, Unreadable};

/// Wraps a value, its deserializer, and then each of serde's helpers on the way down to a number.
pub(super) struct Finite<T>(pub T);

/// What a type may have lost of a value.
#[derive(Default)]
pub(super) struct Doubts {
    /// The names of the fields that it has skipped.
    pub skipped: BTreeSet<String>,
    /// Whether serde has put a field, an infinity or NaN in a copy of its own, from which any type may read it, or none.
    pub has_copied: bool,
    /// The floats beyond 64-bit integers that such a copy or a `serde_json::Value` has taken. In JSON each may have been an integer.
    pub large_floats: Vec<f64>,
}

thread_local! {
    static DOUBTS: RefCell<Doubts> = const {
        RefCell::new(Doubts { skipped: BTreeSet::new(), has_copied: false, large_floats: Vec::new() })
    };
    /// The start of the last text that was read. Before a field's value, that is its name.
    static LAST_TEXT: RefCell<String> = const { RefCell::new(String::new()) };
    static IS_READABLE: Cell<bool> = const { Cell::new(false) };
}

const NAME_BYTES: usize = 100;

pub(super) fn noting_doubts<T>(read: impl FnOnce() -> T) -> (T, Doubts) {
    let outer = DOUBTS.take();
    (read(), DOUBTS.replace(outer))
}

/// Says which of their forms the types are to expect during `read`.
pub(super) fn reading_readably<T>(is_readable: bool, read: impl FnOnce() -> T) -> T {
    let outer = IS_READABLE.replace(is_readable);
    (read(), IS_READABLE.set(outer)).0
}

/// Serde's type for its copy is private, so only its name tells.
fn is_copy<T>() -> bool {
    let name = type_name::<T>();
    name.starts_with("serde") && name.contains("Content")
}

fn note_integer<Reader>() {
    if is_copy::<Reader>() {
        Unreadable::note(|it| it.has_copied_integer = true);
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Finite<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(Finite(deserializer)).map(Finite).map_err(|Noted(it)| it)
    }
}

type Name = &'static str;
type Names = &'static [Name];

/// Methods that take a visitor, after any other arguments.
macro_rules! with_visitor {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.0.$method($($name,)* Finite(visitor)).map_err(Noted)
        }
    )*};
}

macro_rules! unchanged {
    ($($method:ident($($value:ident: $type:ty)?))*) => {$(
        fn $method<E: Error>(self, $($value: $type)?) -> Result<Self::Value, E> {
            self.0.$method($($value)?)
        }
    )*};
}

macro_rules! texts {
    ($($method:ident($type:ty))*) => {$(
        fn $method<E: Error>(self, text: $type) -> Result<Self::Value, E> {
            let start = &text[..text.floor_char_boundary(NAME_BYTES)];
            LAST_TEXT.with_borrow_mut(|last| start.clone_into(last));
            self.0.$method(text)
        }
    )*};
}

macro_rules! with_parts {
    ($($method:ident($parts:ident))*) => {$(
        fn $method<P: $parts<'de>>(self, parts: P) -> Result<Self::Value, P::Error> {
            self.0.$method(Finite(parts)).map_err(|Noted(it)| it)
        }
    )*};
}

impl<'de, T: Visitor<'de>> Visitor<'de> for Finite<T> {
    type Value = T::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.expecting(formatter)
    }

    /// CBOR's decoder gives every float to a reader of any value in this way.
    fn visit_f64<E: Error>(self, float: f64) -> Result<T::Value, E> {
        let is_json = || typeid::of::<T::Value>() == TypeId::of::<serde_json::Value>();
        if !float.is_finite() {
            if is_json() {
                return Err(E::custom(Loss::Number(float)));
            }
            if is_copy::<T::Value>() {
                DOUBTS.with_borrow_mut(|it| it.has_copied = true);
            }
        } else if float.abs() >= -(i64::MIN as f64) && (is_json() || is_copy::<T::Value>()) {
            DOUBTS.with_borrow_mut(|it| it.large_floats.push(float));
        }
        self.0.visit_f64(float)
    }

    fn visit_u64<E: Error>(self, integer: u64) -> Result<T::Value, E> {
        note_integer::<T::Value>();
        self.0.visit_u64(integer)
    }

    fn visit_i64<E: Error>(self, integer: i64) -> Result<T::Value, E> {
        note_integer::<T::Value>();
        self.0.visit_i64(integer)
    }

    unchanged! {
        visit_unit() visit_none() visit_bool(it: bool) visit_char(it: char) visit_f32(it: f32)
        visit_i8(it: i8) visit_i16(it: i16) visit_i32(it: i32) visit_i128(it: i128)
        visit_u8(it: u8) visit_u16(it: u16) visit_u32(it: u32) visit_u128(it: u128)
        visit_bytes(it: &[u8]) visit_borrowed_bytes(it: &'de [u8]) visit_byte_buf(it: Vec<u8>)
    }

    texts! { visit_str(&str) visit_borrowed_str(&'de str) visit_string(String) }

    with_parts! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

/// Takes only a name. The visitor itself would take a number for the place of a field.
struct Identifier<T>(T);

impl<'de, T: Visitor<'de>> Visitor<'de> for Identifier<T> {
    type Value = T::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.expecting(formatter)
    }

    unchanged! {
        visit_str(it: &str) visit_borrowed_str(it: &'de str)
        visit_bytes(it: &[u8]) visit_borrowed_bytes(it: &'de [u8])
    }
}

impl<'de, T: Deserializer<'de>> Deserializer<'de> for Finite<T> {
    type Error = Noted<T::Error>;

    with_visitor! {
        deserialize_any()
        deserialize_unit() deserialize_bool() deserialize_char() deserialize_f32() deserialize_f64()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_string() deserialize_byte_buf()
        deserialize_option() deserialize_seq() deserialize_map() deserialize_tuple(len: usize)
        deserialize_unit_struct(name: Name) deserialize_newtype_struct(name: Name)
        deserialize_tuple_struct(name: Name, len: usize)
        deserialize_struct(name: Name, fields: Names) deserialize_enum(name: Name, variants: Names)
    }

    /// CBOR's decoder lends only what fits in its buffer of 4 KiB. Any visitor takes what is given to it instead.
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        self.deserialize_string(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        self.deserialize_byte_buf(visitor)
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        self.deserialize_any(Identifier(visitor))
    }

    /// Nothing inside is read, and so nothing in it is a field that the type lacks.
    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        self.0.deserialize_ignored_any(visitor).map_err(Noted)
    }

    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable() || IS_READABLE.get()
    }
}

impl<'de, T: DeserializeSeed<'de>> DeserializeSeed<'de> for Finite<T> {
    type Value = T::Value;

    with_parts! { deserialize(Deserializer) }
}

impl<'de, T: SeqAccess<'de>> SeqAccess<'de> for Finite<T> {
    type Error = Noted<T::Error>;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Self::Error> {
        self.0.next_element_seed(Finite(seed)).map_err(Noted)
    }

    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }
}

impl<'de, T: MapAccess<'de>> MapAccess<'de> for Finite<T> {
    type Error = Noted<T::Error>;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Self::Error> {
        self.0.next_key_seed(Finite(seed)).map_err(Noted)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<S::Value, Self::Error> {
        if typeid::of::<S::Value>() == TypeId::of::<IgnoredAny>() {
            let name = LAST_TEXT.with_borrow(String::clone);
            DOUBTS.with_borrow_mut(|it| it.skipped.insert(name));
        } else if is_copy::<S::Value>() {
            DOUBTS.with_borrow_mut(|it| it.has_copied = true);
        }
        self.0.next_value_seed(Finite(seed)).map_err(Noted)
    }

    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }
}

impl<'de, T: EnumAccess<'de>> EnumAccess<'de> for Finite<T> {
    type Error = Noted<T::Error>;
    type Variant = Finite<T::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Self::Error> {
        self.0.variant_seed(seed).map(|(name, variant)| (name, Finite(variant))).map_err(Noted)
    }
}

impl<'de, T: VariantAccess<'de>> VariantAccess<'de> for Finite<T> {
    type Error = Noted<T::Error>;

    fn unit_variant(self) -> Result<(), Self::Error> {
        self.0.unit_variant().map_err(Noted)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<S::Value, Self::Error> {
        self.0.newtype_variant_seed(Finite(seed)).map_err(Noted)
    }

    with_visitor! { tuple_variant(len: usize) struct_variant(fields: Names) }
}
