//! Proves, while a task is written, that its `Deserialize` will be handed the very values that its `Serialize` gave.
//!
//! That is so if each value is what the [trace](crate::shape) has seen the type ask for in that place.

use std::cell::Cell;
use std::sync::OnceLock;

use serde::ser::{self, Serialize, Serializer};

type Name = &'static str;

/// What a `Deserialize` asks for in one place.
pub(crate) struct Layout {
    /// The name of a leaf or a collection, as a shape has it, or else one of those below.
    pub(crate) asks: Name,
    /// Each with the name of its field or variant. They are set later, since a type may contain itself.
    pub(crate) parts: OnceLock<Vec<(Name, &'static Layout)>>,
}

pub(crate) const TUPLE: Name = "(,)";
pub(crate) const STRUCT: Name = "{}";
pub(crate) const ENUM: Name = "[]";

/// No value fits this.
pub(crate) static UNKNOWN: Layout = Layout { asks: "", parts: OnceLock::new() };

/// How a value compares with a layout.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    /// It has a variant that its reader lacks, or lacks a field that its reader takes.
    Disproven,
    Unknown,
    Proven,
}

impl Layout {
    /// Serializes as `value` does, and lowers `fits` if any part of that is not what this asks for.
    #[inline(always)]
    pub fn check<'a, T>(&'static self, value: T, fits: &'a Cell<Fit>) -> Checked<'a, T> {
        Checked { inner: value, layout: self, fits }
    }

    #[inline(always)]
    fn parts(&self) -> &[(Name, &'static Layout)] {
        self.parts.get().map_or(&[], Vec::as_slice)
    }
}

/// Wraps a value, and then its serializer. All of this is inlined, since it is part of every tiny task.
pub(crate) struct Checked<'a, T> {
    inner: T,
    layout: &'static Layout,
    fits: &'a Cell<Fit>,
}

/// A value with parts, while those are written.
pub(crate) struct Parts<'a, S> {
    whole: S,
    parts: &'static [(Name, &'static Layout)],
    written: usize,
    /// How many the reader will take.
    len: usize,
    fits: &'a Cell<Fit>,
}

#[inline(always)]
fn require(fits: &Cell<Fit>, holds: bool) {
    if !holds {
        fits.set(fits.get().min(Fit::Unknown));
    }
}

#[inline(always)]
fn part(parts: &[(Name, &'static Layout)], at: usize, name: Name) -> &'static Layout {
    parts.get(at).filter(|it| it.0 == name).map_or(&UNKNOWN, |it| it.1)
}

impl<'a, S> Checked<'a, S> {
    #[inline(always)]
    fn asks(self, asks: Name) -> Self {
        require(self.fits, self.layout.asks == asks);
        self
    }

    #[inline(always)]
    fn of_len(self, len: usize) -> Self {
        require(self.fits, self.layout.parts().len() == len);
        self
    }

    #[inline(always)]
    fn enter(self, at: u32, name: Name) -> Self {
        if at as usize >= self.layout.parts().len() && self.layout.asks == ENUM {
            self.fits.set(Fit::Disproven);
        }
        Checked { layout: part(self.layout.parts(), at as usize, name), ..self }
    }

    /// Begins a collection with `len` parts, or else a value with those of its layout.
    #[inline(always)]
    fn open<W, E>(
        self,
        len: Option<usize>,
        open: impl FnOnce(S) -> Result<W, E>,
    ) -> Result<Parts<'a, W>, E> {
        let (parts, fits) = (self.layout.parts(), self.fits);
        Ok(Parts {
            whole: open(self.inner)?,
            parts,
            written: 0,
            len: len.unwrap_or(parts.len()),
            fits,
        })
    }
}

impl<T: Serialize> Serialize for Checked<'_, T> {
    #[inline(always)]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.inner.serialize(self.layout.check(serializer, self.fits))
    }
}

macro_rules! leaves {
    ($($method:ident($type:ty) $asks:literal;)*) => {$(
        #[inline(always)]
        fn $method(self, value: $type) -> Result<S::Ok, S::Error> {
            self.asks($asks).inner.$method(value)
        }
    )*};
}

/// In this and the next two, the calls after a method's arguments lead to the layout of what it writes.
macro_rules! empties {
    ($($method:ident($($argument:ident: $type:ty),*) $(.$step:ident $with:tt)*;)*) => {$(
        #[inline(always)]
        fn $method(self, $($argument: $type),*) -> Result<S::Ok, S::Error> {
            self$(.$step $with)*.inner.$method($($argument),*)
        }
    )*};
}

macro_rules! wrappers {
    ($($method:ident($($argument:ident: $type:ty),*) $(.$step:ident $with:tt)*;)*) => {$(
        #[inline(always)]
        fn $method<T: Serialize + ?Sized>(self, $($argument: $type,)* value: &T) -> Result<S::Ok, S::Error> {
            let Checked { inner, layout, fits } = self$(.$step $with)*;
            inner.$method($($argument,)* &layout.check(value, fits))
        }
    )*};
}

macro_rules! wholes {
    ($($parts:ident: $method:ident($($argument:ident: $type:ty),*) $(.$step:ident $with:tt)*, $len:expr;)*) => {$(
        type $parts = Parts<'a, S::$parts>;

        #[inline(always)]
        fn $method(self, $($argument: $type),*) -> Result<Self::$parts, S::Error> {
            self$(.$step $with)*.open($len, |it| it.$method($($argument),*))
        }
    )*};
}

impl<'a, S: Serializer> Serializer for Checked<'a, S> {
    type Ok = S::Ok;
    type Error = S::Error;

    leaves! {
        serialize_u8(u8) "u8"; serialize_u16(u16) "u16"; serialize_u32(u32) "u32"; serialize_u64(u64) "u64";
        serialize_i8(i8) "i8"; serialize_i16(i16) "i16"; serialize_i32(i32) "i32"; serialize_i64(i64) "i64";
        serialize_u128(u128) "u128"; serialize_i128(i128) "i128"; serialize_f32(f32) "f32"; serialize_f64(f64) "f64";
        serialize_bool(bool) "bool"; serialize_char(char) "char"; serialize_str(&str) "str"; serialize_bytes(&[u8]) "bytes";
    }

    empties! {
        serialize_none().asks("Option");
        serialize_unit().asks("()");
        serialize_unit_struct(name: Name).asks(TUPLE).of_len(0);
        serialize_unit_variant(name: Name, at: u32, variant: Name).asks(ENUM).enter(at, variant).asks("()");
    }

    wrappers! {
        serialize_some().asks("Option").enter(0, "");
        serialize_newtype_struct(name: Name).asks(TUPLE).of_len(1).enter(0, "");
        serialize_newtype_variant(name: Name, at: u32, variant: Name).asks(ENUM).enter(at, variant);
    }

    wholes! {
        SerializeSeq: serialize_seq(len: Option<usize>).asks("Seq"), len;
        SerializeMap: serialize_map(len: Option<usize>).asks("Map"), len.map(|len| 2 * len);
        SerializeTuple: serialize_tuple(len: usize).asks(TUPLE), None;
        SerializeTupleStruct: serialize_tuple_struct(name: Name, len: usize).asks(TUPLE), None;
        SerializeStruct: serialize_struct(name: Name, len: usize).asks(STRUCT), None;
        SerializeTupleVariant: serialize_tuple_variant(name: Name, at: u32, variant: Name, len: usize)
            .asks(ENUM).enter(at, variant).asks(TUPLE), None;
        SerializeStructVariant: serialize_struct_variant(name: Name, at: u32, variant: Name, len: usize)
            .asks(ENUM).enter(at, variant).asks(STRUCT), None;
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

/// Each method says which part of the layout it writes, after so many others.
macro_rules! parts {
    ($($trait:ident $($method:ident($($name:ident)?) |$written:pat_param| $at:expr),*;)*) => {$(
        impl<S: ser::$trait> ser::$trait for Parts<'_, S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result<(), S::Error> {
                let $written = self.written;
                let (at, name) = $at;
                self.written += 1;
                self.whole.$method($($name,)? &part(self.parts, at, name).check(value, self.fits))
            })*

            #[inline(always)]
            fn end(self) -> Result<S::Ok, S::Error> {
                require(self.fits, self.written == self.len);
                if self.written < self.len {
                    self.fits.set(Fit::Disproven);
                }
                self.whole.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq serialize_element() |_| (0, "");
    SerializeMap serialize_key() |_| (0, ""), serialize_value() |_| (1, "");
    SerializeTuple serialize_element() |written| (written, "");
    SerializeTupleStruct serialize_field() |written| (written, "");
    SerializeTupleVariant serialize_field() |written| (written, "");
    SerializeStruct serialize_field(name) |written| (written, name);
    SerializeStructVariant serialize_field(name) |written| (written, name);
}
