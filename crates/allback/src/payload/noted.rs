//! Notes the errors that a type makes while it is read, also those that it then passes over, as `untagged` does.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::thread;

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
    static MOST: Cell<usize> = const { Cell::new(usize::MAX) };
    static EVER_MADE: Cell<usize> = const { Cell::new(0) };
}

pub(super) fn counting_complaints<T>(read: impl FnOnce() -> T) -> (T, usize) {
    let before = EVER_MADE.get();
    (read(), EVER_MADE.get() - before)
}

/// How many a try may make, if the result has these `bytes` and was read with these `complaints`.
pub(super) fn most_complaints(bytes: usize, complaints: usize) -> usize {
    1024 + 16 * (bytes + complaints)
}

/// Gives nothing if `read` panics, or makes more than the `most` complaints, at which it is broken off.
pub(super) fn noting_complaints<T>(
    most: usize,
    read: impl FnOnce() -> T,
) -> (Option<T>, Vec<Complaint>) {
    let outer = (MADE.replace(Some(Vec::new())), MOST.replace(most));
    let read = catch_unwind(AssertUnwindSafe(read)).ok();
    MOST.set(outer.1);
    (read, MADE.replace(outer.0).unwrap_or_default())
}

fn note(complaint: Complaint) {
    EVER_MADE.set(EVER_MADE.get() + 1);
    let count = MADE.with_borrow_mut(|made| {
        let made = made.as_mut()?;
        made.push(complaint);
        Some(made.len())
    });
    // An error would not stop it, since `untagged` passes over those.
    if count > Some(MOST.get()) && cfg!(panic = "unwind") && !thread::panicking() {
        resume_unwind(Box::new(()));
    }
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
