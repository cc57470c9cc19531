//! Writes a task with a change to its collections, wherever in it they are.

use std::any::type_name;
use std::cell::RefCell;
use std::ops::Range;

use serde::ser::{self, Serialize, SerializeMap, SerializeSeq, SerializeTuple, Serializer};

use crate::survey::{LIST, MAP, Place, Places, Survey, TUPLE, is_hash_table};

#[derive(Clone, Copy)]
pub(super) enum Change<'a> {
    /// The members of hash tables are in an order that is the same in every process.
    Sort,
    /// The first member of each collection at these places is there twice.
    Repeat(&'a Places),
    /// Nothing changes. It notes the places of the lists that are fields within this memory, and so no passing copies.
    FindFields(&'a Range<usize>, &'a RefCell<Places>),
}

/// Wraps a value, and then its serializer, so that every collection is met.
pub(super) struct Rewritten<'a, T>(T, At<'a>);

#[derive(Clone, Copy)]
struct At<'a> {
    change: Change<'a>,
    place: Place,
}

/// A value with parts, while those are written.
pub(super) struct Parts<'a, S> {
    whole: S,
    at: At<'a>,
    fields: u64,
    /// Whether the next member is to be written twice.
    repeats: bool,
    /// The encoding of that one's key, in a map.
    key: Vec<u8>,
}

impl<'a> Change<'a> {
    pub fn of<T>(self, value: T) -> Rewritten<'a, T> {
        At { change: self, place: Place::default() }.of(value)
    }
}

impl<'a> At<'a> {
    fn of<T>(self, value: T) -> Rewritten<'a, T> {
        Rewritten(value, self)
    }

    fn field<T: ?Sized>(self, value: &T) -> Rewritten<'a, &T> {
        if let Change::FindFields(memory, found) = self.change
            && memory.contains(&std::ptr::from_ref(value).addr())
            && is_list(type_name::<T>())
        {
            found.borrow_mut().insert(self.place.inside(LIST));
        }
        self.of(value)
    }

    fn to(self, place: Place) -> At<'a> {
        At { place, ..self }
    }

    fn repeats(self, len: Option<usize>) -> bool {
        len > Some(0) && matches!(self.change, Change::Repeat(at) if at.contains(&self.place))
    }

    fn parts<S>(self, whole: S, repeats: bool) -> Parts<'a, S> {
        Parts { whole, at: self, fields: 0, repeats, key: Vec::new() }
    }
}

/// Whether the type of this name is a list of the standard library, or a pointer to one.
fn is_list(name: &str) -> bool {
    const LISTS: [&str; 2] = ["alloc::vec::Vec<", "alloc::collections::vec_deque::VecDeque<"];
    const POINTERS: [&str; 4] =
        ["alloc::boxed::Box<", "alloc::sync::Arc<", "alloc::rc::Rc<", "alloc::borrow::Cow<"];
    match POINTERS.iter().find_map(|it| name.strip_prefix(it)) {
        Some(inner) => {
            let inner = inner.trim_start_matches("'_, ");
            inner.starts_with('[') || is_list(inner)
        }
        None => LISTS.iter().any(|it| name.starts_with(it)),
    }
}

impl<T: Serialize> Serialize for Rewritten<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(self.1.of(serializer))
    }
}

/// Bytes that a task's encoding takes as they are.
struct Encoded<'a>(&'a [u8]);

impl Serialize for Encoded<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

fn rank(member: &impl Serialize) -> Option<u64> {
    Survey::of(member).map(|it| it.content)
}

type Name = &'static str;

macro_rules! leaves {
    ($($method:ident($($argument:ident: $type:ty),*);)*) => {$(
        fn $method(self, $($argument: $type),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($argument),*)
        }
    )*};
}

macro_rules! wrappers {
    ($($method:ident($($argument:ident: $type:ty),*) $(in $name:ident)?;)*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $($argument: $type,)* value: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($argument,)* &self.1.to(self.1.place$(.inside($name))?).field(value))
        }
    )*};
}

macro_rules! wholes {
    ($($method:ident($($argument:ident: $type:ty),*) in $name:ident -> $parts:ident;)*) => {$(
        type $parts = Parts<'a, S::$parts>;

        fn $method(self, $($argument: $type),*) -> Result<Self::$parts, S::Error> {
            Ok(self.1.to(self.1.place.inside($name)).parts(self.0.$method($($argument),*)?, false))
        }
    )*};
}

macro_rules! collections {
    ($($method:ident in $name:ident -> $parts:ident;)*) => {$(
        type $parts = Parts<'a, S::$parts>;

        fn $method(self, len: Option<usize>) -> Result<Self::$parts, S::Error> {
            let at = self.1.to(self.1.place.inside($name));
            let repeats = at.repeats(len);
            Ok(at.parts(self.0.$method(len.map(|len| len + usize::from(repeats)))?, repeats))
        }
    )*};
}

impl<'a, S: Serializer> Serializer for Rewritten<'a, S> {
    type Ok = S::Ok;
    type Error = S::Error;

    leaves! {
        serialize_bool(it: bool); serialize_char(it: char); serialize_f32(it: f32); serialize_f64(it: f64);
        serialize_u8(it: u8); serialize_u16(it: u16); serialize_u32(it: u32); serialize_u64(it: u64);
        serialize_i8(it: i8); serialize_i16(it: i16); serialize_i32(it: i32); serialize_i64(it: i64);
        serialize_u128(it: u128); serialize_i128(it: i128); serialize_str(it: &str); serialize_bytes(it: &[u8]);
        serialize_none(); serialize_unit(); serialize_unit_struct(name: Name);
        serialize_unit_variant(name: Name, index: u32, variant: Name);
    }

    wrappers! {
        serialize_some();
        serialize_newtype_struct(name: Name);
        serialize_newtype_variant(name: Name, index: u32, variant: Name) in variant;
    }

    wholes! {
        serialize_tuple(len: usize) in TUPLE -> SerializeTuple;
        serialize_tuple_struct(name: Name, len: usize) in name -> SerializeTupleStruct;
        serialize_struct(name: Name, len: usize) in name -> SerializeStruct;
        serialize_tuple_variant(name: Name, index: u32, it: Name, len: usize) in it -> SerializeTupleVariant;
        serialize_struct_variant(name: Name, index: u32, it: Name, len: usize) in it -> SerializeStructVariant;
    }

    collections! {
        serialize_seq in LIST -> SerializeSeq;
        serialize_map in MAP -> SerializeMap;
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, members: I) -> Result<S::Ok, S::Error> {
        let mut members: Vec<_> = members.into_iter().collect();
        if matches!(self.1.change, Change::Sort) && is_hash_table::<I>() {
            members.sort_by_cached_key(rank);
        }
        let mut list = self.serialize_seq(Some(members.len()))?;
        members.iter().try_for_each(|it| list.serialize_element(it))?;
        list.end()
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<S::Ok, S::Error> {
        let mut entries: Vec<_> = entries.into_iter().collect();
        if matches!(self.1.change, Change::Sort) && is_hash_table::<I>() {
            // By its key alone, since a table among the values has another id when it is put anew.
            entries.sort_by_cached_key(|(key, _)| rank(key));
        }
        let mut map = self.serialize_map(Some(entries.len()))?;
        entries.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }

    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable()
    }
}

impl<S: SerializeSeq> SerializeSeq for Parts<'_, S> {
    type Ok = S::Ok;
    type Error = S::Error;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), S::Error> {
        self.whole.serialize_element(&self.at.to(self.at.place.step(0)).of(value))?;
        if std::mem::take(&mut self.repeats) { self.whole.serialize_element(value) } else { Ok(()) }
    }

    fn end(self) -> Result<S::Ok, S::Error> {
        self.whole.end()
    }
}

impl<S: SerializeMap> SerializeMap for Parts<'_, S> {
    type Ok = S::Ok;
    type Error = S::Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), S::Error> {
        if self.repeats {
            self.key = postcard::to_stdvec(key).map_err(ser::Error::custom)?;
        }
        self.whole.serialize_key(&self.at.to(self.at.place.step(0)).of(key))
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), S::Error> {
        self.whole.serialize_value(&self.at.to(self.at.place.step(1)).of(value))?;
        if std::mem::take(&mut self.repeats) {
            self.whole.serialize_entry(&Encoded(&self.key), value)?;
        }
        Ok(())
    }

    fn end(self) -> Result<S::Ok, S::Error> {
        self.whole.end()
    }
}

macro_rules! fields {
    ($($trait:ident $method:ident($($name:ident)?);)*) => {$(
        impl<S: ser::$trait> ser::$trait for Parts<'_, S> {
            type Ok = S::Ok;
            type Error = S::Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result<(), S::Error> {
                self.fields += 1;
                self.whole.$method($($name,)? &self.at.to(self.at.place.step(self.fields)).field(value))
            }

            fn end(self) -> Result<S::Ok, S::Error> {
                self.whole.end()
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
