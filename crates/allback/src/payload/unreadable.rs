//! Notices when `untagged` has passed over a variant only because serde's copy cannot give it its value.
//!
//! That copy has no 128-bit integers, and calls itself human-readable, so an address wants its text. An earlier
//! release has stored its compact form. `untagged` drops those errors and tries the next variant. But they are of our type, so we see them made.

use std::cell::Cell;
use std::fmt::Display;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};

use ciborium::Value;
use serde::de::{DeserializeOwned, Error, Expected, Unexpected};

use super::lost::parts;

/// What serde calls a type, and whether a value is the compact form of one.
type Address = (&'static str, fn(&Value) -> bool);

const ADDRESSES: [Address; 6] = [
    ("IP address", is::<IpAddr>),
    ("IPv4 address", is::<Ipv4Addr>),
    ("IPv6 address", is::<Ipv6Addr>),
    ("socket address", is::<SocketAddr>),
    ("IPv4 socket address", is::<SocketAddrV4>),
    ("IPv6 socket address", is::<SocketAddrV6>),
];

/// What a type has asked of serde's copy in vain, and what the value has shown of that on its way.
#[derive(Clone, Copy, Default)]
pub(super) struct Unreadable {
    wants_address: [bool; ADDRESSES.len()],
    wants_wide_integer: bool,
    pub has_copied_integer: bool,
}

thread_local! {
    static NOTED: Cell<Unreadable> = Cell::default();
}

impl Unreadable {
    pub fn during<T>(read: impl FnOnce() -> T) -> (T, Unreadable) {
        let outer = NOTED.take();
        (read(), NOTED.replace(outer))
    }

    pub fn note(change: impl FnOnce(&mut Unreadable)) {
        let mut noted = NOTED.get();
        change(&mut noted);
        NOTED.set(noted);
    }

    /// Whether the type has asked in vain for a 128-bit integer, and the copy had any integer.
    pub fn wants_a_copied_integer(self) -> bool {
        self.wants_wide_integer && self.has_copied_integer
    }

    /// Whether the value that was `given` has the compact form of an address that the type has asked for in vain.
    pub fn wants_an_address(self, given: impl FnOnce() -> Option<Value>) -> bool {
        self.wants_address.contains(&true) && given().is_none_or(|it| self.has_address(&it))
    }

    fn has_address(self, value: &Value) -> bool {
        ADDRESSES.iter().zip(self.wants_address).any(|((_, is), wanted)| wanted && is(value))
            || parts(value).any(|it| self.has_address(it))
    }
}

/// It is written again, since a reader of a `Value` overlooks what follows a tuple's last member.
fn is<T: DeserializeOwned + serde::Serialize>(value: &Value) -> bool {
    value.deserialized::<T>().is_ok_and(|it| Value::serialized(&it).is_ok_and(|it| it == *value))
}

/// The payload in its shortest form, if d30d071b has marked it as having a 128-bit integer.
///
/// That release gave the first length or integer its longest form.
pub(super) fn unmarked(payload: &[u8]) -> Option<Vec<u8>> {
    let at = first_argument(payload).filter(|&at| payload[at] & !KIND == EIGHT_BYTES)?;
    let (&argument, rest) = payload[at + 1..].split_first_chunk()?;
    let mut plain = payload[..at].to_vec();
    ciborium::into_writer(&u64::from_be_bytes(argument), &mut plain).ok()?;
    plain[at] |= payload[at] & KIND;
    plain.extend(rest);
    Some(plain)
}

/// The bits of an item's first byte that give its kind. The others give the form of its argument.
const KIND: u8 = 0xe0;
const ONE_BYTE: u8 = 24;
const EIGHT_BYTES: u8 = 27;

/// Where the first item starts that has an argument. Floats, constants and lists of unknown length have none.
fn first_argument(payload: &[u8]) -> Option<usize> {
    let mut at = 0;
    loop {
        let byte = payload.get(at)?;
        at += match (byte & KIND, byte & !KIND) {
            (KIND, float @ ONE_BYTE..=EIGHT_BYTES) => 1 + (1 << (float - ONE_BYTE)),
            (..KIND, ..=EIGHT_BYTES) => return Some(at),
            _ => 1,
        };
    }
}

/// A decoder's error, which is noted as it is made.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) struct Noted<E>(pub E);

macro_rules! unchanged {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method($($name: $type),*) -> Self {
            Noted(E::$method($($name),*))
        }
    )*};
}

impl<E: Error> Error for Noted<E> {
    fn custom<T: Display>(message: T) -> Self {
        let message = message.to_string();
        if ["u128 is not supported", "i128 is not supported"].contains(&&*message) {
            Unreadable::note(|it| it.wants_wide_integer = true);
        }
        Noted(E::custom(message))
    }

    fn invalid_type(found: Unexpected, expected: &dyn Expected) -> Self {
        if let Unexpected::Map | Unexpected::Seq = found {
            let expected = expected.to_string();
            if let Some(at) = ADDRESSES.iter().position(|&(name, _)| name == expected) {
                Unreadable::note(|it| it.wants_address[at] = true);
            }
        }
        Noted(E::invalid_type(found, expected))
    }

    unchanged! {
        invalid_value(found: Unexpected, expected: &dyn Expected)
        invalid_length(len: usize, expected: &dyn Expected)
        unknown_variant(name: &str, expected: &'static [&'static str])
        unknown_field(name: &str, expected: &'static [&'static str])
        missing_field(name: &'static str)
        duplicate_field(name: &'static str)
    }
}
