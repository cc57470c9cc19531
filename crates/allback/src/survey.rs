//! Looks at what a value's `Serialize` says, to find what an encoding would not bring back.
//!
//! Neither encoding complains by itself. A task's has no names, so it goes wrong whenever `Serialize`
//! and `Deserialize` disagree. A result's has one `null` for several values, and writes deeper than it reads.

use std::any::type_name;
use std::cell::RefCell;
use std::fmt::Error;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::ser::{self, Serialize, SerializeMap, SerializeSeq, Serializer};

use crate::table::{MENTION_FIELDS, by_id};

/// It looks no deeper, so that it needs little stack whatever the value.
const MAX_DEPTH: u32 = 2048;
/// The names of what has none in serde.
pub(crate) const LIST: &str = "[]";
pub(crate) const MAP: &str = "{}";
pub(crate) const TUPLE: &str = "(,)";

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
    is_null: bool,
}

impl Survey {
    /// Gives nothing if the value's `Serialize` errs.
    #[inline(always)] // Part of every tiny task.
    pub fn of(value: &impl Serialize) -> Option<Survey> {
        Survey::with(Exact, value)
    }

    #[inline(always)]
    fn with(order: impl Order, value: &impl Serialize) -> Option<Survey> {
        by_id(|| value.serialize(Surveyor { depth: 0, place: Place::default(), order }).ok())
    }

    /// The hash of a value, but for the order at the `loose` places too, and among the fields in a text of JSON.
    pub fn loosely(loose: &Places, value: &impl Serialize) -> Option<u64> {
        Survey::with(loose, value).map(|it| it.content)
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

/// Whether an iterator of this type goes through a hash set or a hash map, whose order means nothing.
#[inline(always)]
pub(crate) fn is_hash_table<I: IntoIterator>() -> bool {
    source::<I>().starts_with("std::collections::hash::")
        || source::<I>().starts_with("hashbrown::")
}

/// The name of the iterator that gives one of this type its members and their order, if that can be told.
#[inline(always)]
fn source<I: IntoIterator>() -> &'static str {
    let mut name = type_name::<I::IntoIter>();
    while let Some(adapter) = name.strip_prefix("core::iter::adapters::") {
        let one_for_one = ["map::Map<", "cloned::Cloned<", "copied::Copied<"];
        name = one_for_one.iter().find_map(|it| adapter.strip_prefix(it)).unwrap_or("");
    }
    name
}

/// A hash of the way to a part, through fields and variants. All members of a collection have the same.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Place(u64);

pub(crate) type Places = FxHashSet<Place>;

impl Place {
    /// That of a field, counted from 1, or with 0 that of a list's members or a map's keys, whose values have 1.
    #[inline(always)]
    pub fn step(self, step: u64) -> Place {
        Place(mix(self.0, step))
    }

    /// That of a variant, a struct or a collection that is here.
    #[inline(always)]
    pub fn inside(self, name: &str) -> Place {
        self.step(hash(name))
    }
}

/// What it is that has an order.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Form {
    List,
    Map,
    /// A text, bytes, or a collection that is made for keeping its order.
    Sequence,
    HashTable,
}

/// Says where order counts, outside hash tables.
trait Order: Copy {
    /// Whether it does among the fields of an object in a text of JSON.
    const COUNTS_IN_JSON: bool = false;

    /// Of the two hashes of the collection or text at `place`, gives the one that counts.
    fn choose(self, place: Place, seen: Seen, in_any_order: impl FnOnce() -> u64) -> u64;
}

/// One collection or text, or all that are at one place together.
#[derive(Clone, Copy)]
pub(crate) struct Seen {
    pub form: Form,
    pub members: u64,
    in_order: u64,
}

#[derive(Clone, Copy)]
struct Exact;

impl Order for Exact {
    const COUNTS_IN_JSON: bool = true;

    #[inline(always)]
    fn choose(self, _: Place, seen: Seen, _: impl FnOnce() -> u64) -> u64 {
        seen.in_order
    }
}

/// Order counts but at these places.
impl Order for &Places {
    fn choose(self, place: Place, seen: Seen, in_any_order: impl FnOnce() -> u64) -> u64 {
        if self.contains(&place) { in_any_order() } else { seen.in_order }
    }
}

/// The order that a value has at each place.
pub(crate) struct Orders {
    /// As [`Survey::loosely`] gives it.
    pub content: u64,
    pub seen: FxHashMap<Place, Seen>,
}

impl Orders {
    /// Another order at a `loose` place shows there alone. At any other it shows at all around that too.
    pub fn of(loose: &Places, value: &impl Serialize) -> Option<Orders> {
        let seen = RefCell::default();
        let content = Survey::with(Noting(loose, &seen), value)?.content;
        Some(Orders { content, seen: seen.into_inner() })
    }

    /// The places at which `other` has another.
    pub fn changes(&self, other: &Orders) -> impl Iterator<Item = Place> {
        let is_same =
            |place, it: &Seen| other.seen.get(place).map(|it| it.in_order) == Some(it.in_order);
        self.seen.iter().filter(move |(place, it)| !is_same(*place, it)).map(|it| *it.0)
    }
}

#[derive(Clone, Copy)]
struct Noting<'a>(&'a Places, &'a RefCell<FxHashMap<Place, Seen>>);

impl Order for Noting<'_> {
    fn choose(self, place: Place, seen: Seen, in_any_order: impl FnOnce() -> u64) -> u64 {
        let mut by_place = self.1.borrow_mut();
        let all = by_place.entry(place).or_insert(Seen { members: 0, in_order: 0, ..seen });
        all.members += seen.members;
        all.in_order = all.in_order.wrapping_add(mix(place.0, seen.in_order));
        self.0.choose(place, seen, in_any_order)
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
struct Surveyor<O> {
    depth: u32,
    place: Place,
    order: O,
}

impl<O: Order> Surveyor<O> {
    #[inline(always)]
    fn part(self, value: &(impl Serialize + ?Sized)) -> Result<Survey, Error> {
        match self.depth {
            MAX_DEPTH => Ok(Survey { is_cut: true, ..Survey::default() }),
            depth => value.serialize(Surveyor { depth: depth + 1, ..self }),
        }
    }

    #[inline(always)]
    fn to(self, place: Place) -> Self {
        Surveyor { place, ..self }
    }

    #[inline(always)]
    fn step(self, step: u64) -> Self {
        self.to(self.place.step(step))
    }

    #[inline(always)]
    fn parts(self, name: &str, levels: u32) -> Result<Parts<O>, Error> {
        let (whole, key) = (Survey::leaf(name, 0), Survey::default());
        let surveyor = self.to(self.place.inside(name));
        Ok(Parts { surveyor, whole, sum: whole.content, len: 0, levels, key, keys: 0 })
    }

    #[inline(always)]
    fn text(self, name: &str, bytes: &[u8]) -> Result<Survey, Error> {
        let in_order = if O::COUNTS_IN_JSON { hash(bytes) } else { hash_as_json(bytes) };
        let seen = Seen { form: Form::Sequence, members: bytes.len() as u64, in_order };
        Ok(Survey::leaf(name, self.order.choose(self.place, seen, || hash_in_any_order(bytes))))
    }
}

/// A value with parts, while those are looked at.
struct Parts<O> {
    surveyor: Surveyor<O>,
    whole: Survey,
    /// The hash of the whole, if the order of its parts does not count.
    sum: u64,
    /// How many parts it has had.
    len: u64,
    /// How many it adds to those of its parts.
    levels: u32,
    /// In a map, the one whose value comes next.
    key: Survey,
    /// The sum of the hashes of its keys or its fields' names.
    keys: u64,
}

impl<O: Order> Parts<O> {
    #[inline(always)]
    fn add(&mut self, part: Survey) -> Result<(), Error> {
        (self.whole, self.sum) = (self.whole.and(part), self.sum.wrapping_add(part.content));
        self.len += 1;
        Ok(())
    }

    #[inline(always)]
    fn field(&mut self, value: &(impl Serialize + ?Sized)) -> Result<Survey, Error> {
        self.surveyor.step(self.len + 1).part(value)
    }

    #[inline(always)]
    fn finish_collection(&self, form: Form) -> Result<Survey, Error> {
        let Surveyor { order, place, .. } = self.surveyor;
        let in_order = if form == Form::HashTable { self.sum } else { self.whole.content };
        self.finish(order.choose(place, Seen { form, members: self.len, in_order }, || self.sum))
    }

    /// Ends a list or a map that has come from an iterator, whose type may say more.
    #[inline(always)]
    fn finish_from<I: IntoIterator>(&self, form: Form) -> Result<Survey, Error> {
        self.finish_collection(match form {
            _ if is_hash_table::<I>() => Form::HashTable,
            _ if source::<I>().starts_with("indexmap::") => Form::Sequence,
            form => form,
        })
    }

    #[inline(always)]
    fn finish(&self, content: u64) -> Result<Survey, Error> {
        let [index, len, nesting] = MENTION_FIELDS;
        let mention = text(index).wrapping_add(text(len)).wrapping_add(text(nesting));
        let has_bare_mention = self.whole.has_bare_mention || self.keys == mention;
        Ok(Survey {
            content,
            has_bare_mention,
            levels: self.whole.levels + self.levels,
            ..self.whole
        })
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

impl<O: Order> Serializer for Surveyor<O> {
    type Ok = Survey;
    type Error = Error;
    type SerializeSeq = Parts<O>;
    type SerializeTuple = Parts<O>;
    type SerializeTupleStruct = Parts<O>;
    type SerializeTupleVariant = Parts<O>;
    type SerializeMap = Parts<O>;
    type SerializeStruct = Parts<O>;
    type SerializeStructVariant = Parts<O>;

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
        self.text("str", text.as_bytes())
    }

    #[inline(always)]
    fn serialize_bytes(self, bytes: &[u8]) -> Result<Survey, Error> {
        self.text("bytes", bytes)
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
        let whole = Survey::leaf(variant, 0).and(self.to(self.place.inside(variant)).part(value)?);
        Ok(Survey { levels: whole.levels + 1, ..whole })
    }

    #[inline(always)]
    fn serialize_seq(self, _: Option<usize>) -> Result<Parts<O>, Error> {
        self.parts(LIST, 1)
    }

    #[inline(always)]
    fn serialize_tuple(self, _: usize) -> Result<Parts<O>, Error> {
        self.parts(TUPLE, 1)
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, name: Name, _: usize) -> Result<Parts<O>, Error> {
        self.parts(name, 1)
    }

    #[inline(always)]
    fn serialize_tuple_variant(
        self,
        _: Name,
        _: u32,
        it: Name,
        _: usize,
    ) -> Result<Parts<O>, Error> {
        self.parts(it, 2)
    }

    #[inline(always)]
    fn serialize_map(self, _: Option<usize>) -> Result<Parts<O>, Error> {
        self.parts(MAP, 1)
    }

    #[inline(always)]
    fn serialize_struct(self, name: Name, _: usize) -> Result<Parts<O>, Error> {
        self.parts(name, 1)
    }

    #[inline(always)]
    fn serialize_struct_variant(
        self,
        _: Name,
        _: u32,
        it: Name,
        _: usize,
    ) -> Result<Parts<O>, Error> {
        self.parts(it, 2)
    }

    #[inline(always)]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, members: I) -> Result<Survey, Error> {
        let mut parts = self.serialize_seq(None)?;
        members.into_iter().try_for_each(|it| parts.serialize_element(&it))?;
        parts.finish_from::<I>(Form::List)
    }

    #[inline(always)]
    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<Survey, Error> {
        let mut parts = self.serialize_map(None)?;
        entries.into_iter().try_for_each(|(key, value)| parts.serialize_entry(&key, &value))?;
        parts.finish_from::<I>(Form::Map)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<O: Order> SerializeSeq for Parts<O> {
    type Ok = Survey;
    type Error = Error;

    #[inline(always)]
    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.add(self.surveyor.step(0).part(value)?)
    }

    #[inline(always)]
    fn end(self) -> Result<Survey, Error> {
        self.finish_collection(Form::List)
    }
}

impl<O: Order> SerializeMap for Parts<O> {
    type Ok = Survey;
    type Error = Error;

    #[inline(always)]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        self.key = self.surveyor.step(0).part(key)?;
        self.keys = self.keys.wrapping_add(self.key.content);
        Ok(())
    }

    #[inline(always)]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.add(self.key.and(self.surveyor.step(1).part(value)?))
    }

    #[inline(always)]
    fn end(self) -> Result<Survey, Error> {
        self.finish_collection(Form::Map)
    }
}

/// Implements serde's traits for values with fields, which differ only in whether those have names.
macro_rules! fields {
    ($($trait:ident $method:ident($($name:ident)?);)*) => {$(
        impl<O: Order> ser::$trait for Parts<O> {
            type Ok = Survey;
            type Error = Error;

            #[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result<(), Error> {
                let part = self.field(value)?;
                $(
                    self.keys = self.keys.wrapping_add(text($name));
                    let part = Survey::leaf($name, 0).and(part);
                )?
                self.add(part)
            }

            #[inline(always)]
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
