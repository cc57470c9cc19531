//! Notes the errors that a type makes while it is read, also those that it then passes over, as `untagged` does.

use std::cell::RefCell;
use std::fmt::Display;

use serde::de::{Error, Expected, Unexpected};

/// A deserializer's error. Serde makes those of this type even while it reads from a copy of its own.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) struct Noted<E>(pub E);

#[derive(PartialEq)]
pub(super) enum Complaint {
    /// A field is missing, or there twice. A variant that is passed over for the one may be for the other.
    Fields,
    Other,
}

thread_local! {
    static MADE: RefCell<Option<Vec<Complaint>>> = const { RefCell::new(None) };
}

pub(super) fn noting_complaints<T>(read: impl FnOnce() -> T) -> (T, Vec<Complaint>) {
    let outer = MADE.replace(Some(Vec::new()));
    (read(), MADE.replace(outer).unwrap_or_default())
}

fn note(complaint: Complaint) {
    MADE.with_borrow_mut(|made| made.as_mut().map(|it| it.push(complaint)));
}

macro_rules! noted {
    ($($complaint:ident $method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method($($name: $type),*) -> Self {
            note(Complaint::$complaint);
            Noted(E::$method($($name),*))
        }
    )*};
}

impl<E: Error> Error for Noted<E> {
    noted! {
        Fields missing_field(field: &'static str)
        Fields duplicate_field(field: &'static str)
        Other unknown_field(field: &str, expected: &'static [&'static str])
        Other unknown_variant(variant: &str, expected: &'static [&'static str])
        Other invalid_type(found: Unexpected, expected: &dyn Expected)
        Other invalid_value(found: Unexpected, expected: &dyn Expected)
        Other invalid_length(len: usize, expected: &dyn Expected)
    }

    fn custom<T: Display>(message: T) -> Self {
        note(Complaint::Other);
        Noted(E::custom(message))
    }
}
