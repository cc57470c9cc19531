//! Lends a part of the bank the few fields that it needs, so that it cannot reach the rest.
//!
//! A **view** says at the top of a file all that the code below can read, and all that it can change. Whatever must
//! happen outside of that is returned as a value, and [worked off](super::steps) by the caller.

/// Declares a view, and a macro of the same name which borrows it from a `Bank` or from a wider view.
///
/// That macro names its argument once for each field, so give it a variable and not a call.
macro_rules! view {
    (
        $(#[$doc:meta])*
        pub(crate) struct $name:ident {
            copies { $($copied:ident: $value:ty),* $(,)? }
            reads { $($read:ident: $shared:ty),* $(,)? }
            changes { $($changed:ident: $exclusive:ty),* $(,)? }
        }
    ) => {
        $(#[$doc])*
        pub(crate) struct $name<'a> {
            $(pub $copied: $value,)*
            $(pub $read: &'a $shared,)*
            $(pub $changed: &'a mut $exclusive,)*
        }

        macro_rules! borrow {
            ($from:expr) => {
                $name {
                    $($copied: $from.$copied,)*
                    $($read: &$from.$read,)*
                    $($changed: &mut $from.$changed,)*
                }
            };
        }
        pub(crate) use borrow as $name;
    };
}
pub(crate) use view;
