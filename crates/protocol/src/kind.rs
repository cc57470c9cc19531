//! Task types: how they are told apart, and which of them a worker knows.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::count::Count;

/// Says which code may decode a task: a hash of its type's name, and of that type's shape and version.
///
/// The top 16 bits depend on the name alone, so that a bank can tell people of types that differ
/// only in shape. The lowest bit marks a continuation, and the 47 between depend on everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(Rust, packed(4))] // A bank keeps millions, among fields of four bytes.
pub struct Kind(#[serde(with = "postcard::fixint::le")] pub u64);

/// The one type that stands for all those of programs that travel with their jobs.
pub const SHIPPED: &str = "shipped program";

const NAME_BITS: u64 = 0xffff << 48;
const HAS_RESULTS: u64 = 1;

impl Kind {
    /// The kind of the type called `name`. Any text will do as a `shape`, if it changes with the type.
    pub const fn new(name: &str, shape: &str) -> Kind {
        let of_name = hash(0xcbf2_9ce4_8422_2325, name);
        Kind(of_name & NAME_BITS | hash(of_name, shape) & !NAME_BITS & !HAS_RESULTS)
    }

    /// The kind of a type that has only a name.
    pub const fn of(name: &str) -> Kind {
        Kind::new(name, "")
    }

    /// The kind of a first task in JSON. That names its own fields, so any shape may read it.
    pub const fn of_json(name: &str) -> Kind {
        Kind::new(name, "\0JSON")
    }

    /// The kind of a first task in JSON that only this shape may read. It is known only in deliveries.
    pub const fn in_json(self) -> Kind {
        Kind(self.0 & NAME_BITS | hash(self.0, "\0JSON") & !NAME_BITS & !HAS_RESULTS)
    }

    /// The same type, in a payload that is a [`Continuation`](crate::scope::Continuation).
    pub fn with_results(self) -> Kind {
        Kind(self.0 | HAS_RESULTS)
    }

    /// Undoes [`Kind::with_results`].
    #[inline]
    pub fn without_results(self) -> Kind {
        Kind(self.0 & !HAS_RESULTS)
    }

    /// Whether it came from [`Kind::with_results`].
    pub fn has_results(self) -> bool {
        self.0 & HAS_RESULTS != 0
    }

    /// The part of it that is the same in every shape and version.
    pub fn name_bits(self) -> u64 {
        self.0 & NAME_BITS
    }

    /// Whether the two probably have the same name. It is good enough for a message, and no more.
    pub fn has_same_name(self, other: Kind) -> bool {
        (self.0 ^ other.0) & NAME_BITS == 0
    }
}

/// FNV-1a, and then a mix, since FNV's low bits depend only on the low bits of the text.
const fn hash(mut hash: u64, text: &str) -> u64 {
    let mut at = 0;
    while at < text.len() {
        hash = (hash ^ text.as_bytes()[at] as u64).wrapping_mul(0x0100_0000_01b3);
        at += 1;
    }
    hash = (hash ^ hash >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    hash ^ hash >> 32
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", { self.0 })
    }
}

/// Some task types, with their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskTypes(Vec<(Kind, String)>);

impl TaskTypes {
    /// Whether a task of this kind is of one of these types.
    #[inline]
    pub fn contains(&self, kind: Kind) -> bool {
        self.0.binary_search_by_key(&kind.without_results(), |(kind, _)| *kind).is_ok()
    }

    /// If `kind` is that of a first task [in JSON](Kind::of_json), the kind of the type that reads it here.
    pub fn reader_of_json(&self, kind: Kind) -> Option<Kind> {
        let (_, name) = self.iter().find(|&(it, name)| it == kind && it == Kind::of_json(name))?;
        self.iter().find(|&(other, its_name)| its_name == name && other != kind).map(|it| it.0)
    }

    /// Each type, in order of kind.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Kind, &str)> {
        self.0.iter().map(|(kind, name)| (*kind, &**name))
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<'a> FromIterator<(Kind, &'a str)> for TaskTypes {
    fn from_iter<I: IntoIterator<Item = (Kind, &'a str)>>(types: I) -> Self {
        let types: std::collections::BTreeMap<_, _> = types.into_iter().collect();
        TaskTypes(types.into_iter().map(|(kind, name)| (kind, name.into())).collect())
    }
}

/// Tasks that wait because no worker knows their type in their shape and version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unmatched {
    /// The type's name, if anyone has told the bank.
    pub name: Option<String>,
    /// Its fingerprint, which a worker logs for each of its types as it starts.
    pub fingerprint: String,
    /// How many tasks wait. A bank that has very many such types does not count them all.
    pub tasks: u64,
    /// The other fingerprints that go by that name, each with someone who has it.
    pub others: Vec<(String, String)>,
}

impl fmt::Display for Unmatched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Unmatched { name, fingerprint, tasks, others } = self;
        let (name, verb) =
            (name.as_deref().unwrap_or("?"), if *tasks == 1 { "waits" } else { "wait" });
        write!(f, "{} of type `{name}` ({fingerprint}) {verb}: ", Count(*tasks, "task"))?;
        if others.is_empty() {
            f.write_str("no worker knows that type")?;
        } else {
            f.write_str("the workers have it in another shape or version")?;
            others.iter().try_for_each(|(other, who)| write!(f, ", {other} on {who}"))?;
        }
        Ok(())
    }
}

#[test]
fn a_change_of_shape_keeps_only_the_name() {
    let [old, new] = ["{ a, b }", "{ b, a }"].map(|shape| Kind::new("split", shape));
    assert!(
        old != new && old.has_same_name(new) && !old.has_same_name(Kind::new("join", "{ a, b }"))
    );
    let types: TaskTypes = [(old, "split")].into_iter().collect();
    assert!(types.contains(old) && types.contains(old.with_results()) && !types.contains(new));
}
