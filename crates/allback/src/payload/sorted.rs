//! Sorts the hash tables of a job's first task, so that an equal one has the same bytes in another process.

use std::cell::Cell;

use allback_protocol::codec;
use allback_worker::Handles;
use serde::ser::{self, Serialize, SerializeMap, SerializeSeq, Serializer};

use super::reread;
use crate::shape::TaskType;
use crate::survey::{Survey, is_hash_table};
use crate::table::with_tables;

/// A task with its hash tables sorted, if each is read as one: neither a repeated member nor that order changes anything.
///
/// One that is not may be a column of keys, which must stay in step with a column of values.
pub(super) fn sorted<T: TaskType>(
    task: &T,
    payload: &[u8],
    tables: &mut Handles,
) -> Option<(Vec<u8>, Handles)> {
    let given = Survey::of(task).filter(|it| !it.is_cut)?;
    let count = Cell::new(0);
    let write = |change| {
        let (mut payload, mut tables) = (Vec::new(), Handles::new());
        count.set(0);
        let task = Rewritten(task, Rewriter { change, count: &count });
        with_tables(&mut tables, || codec::try_append(&mut payload, &task)).ok()?;
        Some((payload, tables))
    };
    let read = |payload: &[u8], tables: &mut Handles| {
        reread(&given, payload, tables, |it: &T| Survey::of(it)).ok()?
    };
    let mut sorted = write(Change::Sort).filter(|_| count.get() > 0)?;
    let content = Some(read(payload, tables)?);
    // The numbers of any two tables differ in some bit, so one of these puts them out of step.
    for bit in 0..=count.get().ilog2() {
        let (payload, mut tables) = write(Change::Repeat { bit })?;
        (read(&payload, &mut tables) == content).then_some(())?;
    }
    (read(&sorted.0, &mut sorted.1) == content).then_some(sorted)
}

#[derive(Clone, Copy)]
enum Change {
    /// The members of hash tables are in an order that is the same in every process.
    Sort,
    /// The first member is there twice, in each hash table whose number has this bit.
    Repeat { bit: u32 },
}

#[derive(Clone, Copy)]
struct Rewriter<'a> {
    change: Change,
    /// How many hash tables with several members it has met.
    count: &'a Cell<u64>,
}

/// Wraps a value, and then its serializer, so that every collection is met.
struct Rewritten<'a, T>(T, Rewriter<'a>);

impl Rewriter<'_> {
    /// The members of a collection, and how many of the first are to be repeated.
    fn members<I: IntoIterator>(
        self,
        all: I,
        rank: impl Fn(&I::Item) -> Option<u64>,
    ) -> (Vec<I::Item>, usize) {
        let (mut members, mut repeats) = (Vec::from_iter(all), 0);
        if is_hash_table::<I>() && members.len() > 1 {
            self.count.set(self.count.get() + 1);
            match self.change {
                Change::Sort => members.sort_by_cached_key(rank),
                Change::Repeat { bit } => repeats = (self.count.get() >> bit) as usize & 1,
            }
        }
        (members, repeats)
    }
}

impl<T: Serialize> Serialize for Rewritten<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Rewritten(serializer, self.1))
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
    ($($method:ident($($argument:ident: $type:ty),*);)*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $($argument: $type,)* value: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($argument,)* &Rewritten(value, self.1))
        }
    )*};
}

macro_rules! wholes {
    ($($method:ident($($argument:ident: $type:ty),*) -> $parts:ident;)*) => {$(
        type $parts = Rewritten<'a, S::$parts>;

        fn $method(self, $($argument: $type),*) -> Result<Self::$parts, S::Error> {
            Ok(Rewritten(self.0.$method($($argument),*)?, self.1))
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
        serialize_newtype_variant(name: Name, index: u32, variant: Name);
    }

    wholes! {
        serialize_tuple(len: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, len: usize) -> SerializeTupleStruct;
        serialize_struct(name: Name, len: usize) -> SerializeStruct;
        serialize_tuple_variant(name: Name, index: u32, it: Name, len: usize) -> SerializeTupleVariant;
        serialize_struct_variant(name: Name, index: u32, it: Name, len: usize) -> SerializeStructVariant;
        serialize_seq(len: Option<usize>) -> SerializeSeq;
        serialize_map(len: Option<usize>) -> SerializeMap;
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, members: I) -> Result<S::Ok, S::Error> {
        let (members, repeats) = self.1.members(members, rank);
        let mut list = self.serialize_seq(Some(repeats + members.len()))?;
        members[..repeats].iter().try_for_each(|it| list.0.serialize_element(it))?;
        members.iter().try_for_each(|it| list.serialize_element(it))?;
        list.end()
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<S::Ok, S::Error> {
        // By its key alone, since a table among the values has another id when it is put anew.
        let (entries, repeats) = self.1.members(entries, |(key, _)| rank(key));
        let mut map = self.serialize_map(Some(repeats + entries.len()))?;
        entries[..repeats].iter().try_for_each(|(key, value)| map.0.serialize_entry(key, value))?;
        entries.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }

    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable()
    }
}

macro_rules! parts {
    ($($trait:ident $($method:ident($($name:ident)?))*;)*) => {$(
        impl<S: ser::$trait> ser::$trait for Rewritten<'_, S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result<(), S::Error> {
                self.0.$method($($name,)? &Rewritten(value, self.1))
            })*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq serialize_element();
    SerializeMap serialize_key() serialize_value();
    SerializeTuple serialize_element();
    SerializeTupleStruct serialize_field();
    SerializeTupleVariant serialize_field();
    SerializeStruct serialize_field(name);
    SerializeStructVariant serialize_field(name);
}
