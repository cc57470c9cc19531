//! Task types: how they are told apart, and which of them a worker knows.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::count::Count;
use crate::pool;

/// Says which code may decode a task: a hash of its type's name, and of that type's shape, version and [pool].
///
/// The top 16 bits depend on the name alone, so that a bank can tell people of types that differ
/// only in shape. The lowest bit marks a continuation, and the 47 between depend on everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(Rust, packed(4))] // A bank keeps millions, among fields of four bytes.
pub struct Kind(#[serde(with = "postcard::fixint::le")] pub u64);

/// The one type that stands for all those of programs that travel with their jobs.
pub const SHIPPED: &str = "shipped program";

/// The shape of a task in JSON. That names its own fields, so its type may read it in any shape.
pub const JSON: &str = "\0JSON";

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

    /// The kind of a task in [`JSON`].
    pub const fn of_json(name: &str) -> Kind {
        Kind::new(name, JSON)
    }

    /// The kind of a task in JSON that only this shape may read. It is known only in deliveries.
    pub const fn in_json(self) -> Kind {
        self.varied(JSON)
    }

    /// The same type, for the workers of one pool.
    pub fn in_pool(self, pool: &str) -> Kind {
        if pool == pool::DEFAULT { self } else { self.varied(pool) }
    }

    /// Whether it is that of [`SHIPPED`], in the pool that it is `listed` with.
    pub fn is_shipped(self, listed: &str) -> bool {
        self == Kind::of(SHIPPED).in_pool(pool::split(listed).1)
    }

    const fn varied(self, by: &str) -> Kind {
        let kept = NAME_BITS | HAS_RESULTS;
        Kind(self.0 & kept | hash(self.0 & !HAS_RESULTS, by) & !kept)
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TaskTypes(Vec<(Kind, String)>);

impl TaskTypes {
    /// Whether a task of this kind is of one of these types.
    #[inline]
    pub fn contains(&self, kind: Kind) -> bool {
        self.0.binary_search_by_key(&kind.without_results(), |(kind, _)| *kind).is_ok()
    }

    /// If `kind` is that of a task [in JSON](Kind::of_json), the kind of the type that reads it here.
    pub fn reader_of_json(&self, kind: Kind) -> Option<Kind> {
        let (json, listed) = self.iter().find(|&(it, _)| it == kind.without_results())?;
        let (name, pool) = pool::split(listed);
        (json == Kind::of_json(name).in_pool(pool)).then_some(())?;
        let (reader, _) =
            self.iter().find(|&(other, its_name)| its_name == listed && other != json)?;
        Some(Kind(reader.0 | kind.0 & HAS_RESULTS))
    }

    /// The pool of a task that was delivered with this `kind`.
    pub fn pool_of(&self, kind: Kind) -> &str {
        self.of_delivered(kind).map_or(pool::DEFAULT, |(_, listed)| pool::split(listed).1)
    }

    /// The type of a task that was delivered with this `kind`.
    pub fn of_delivered(&self, kind: Kind) -> Option<(Kind, &str)> {
        self.iter().find(|(it, _)| [*it, it.in_json()].contains(&kind.without_results()))
    }

    /// The kinds of those in the default pool.
    pub fn unpooled(&self) -> impl Iterator<Item = Kind> {
        self.iter().filter(|(_, listed)| pool::split(listed).1 == pool::DEFAULT).map(|it| it.0)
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

impl<S: Into<String>> FromIterator<(Kind, S)> for TaskTypes {
    fn from_iter<I: IntoIterator<Item = (Kind, S)>>(types: I) -> Self {
        let types: std::collections::BTreeMap<_, _> = types.into_iter().collect();
        TaskTypes(types.into_iter().map(|(kind, name)| (kind, name.into())).collect())
    }
}

/// Tasks that wait because no worker knows their type in their shape, version and pool.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unmatched {
    /// The type's name, if anyone has told the bank. That of any pool follows, as in `score (pool gpu)`.
    pub name: Option<String>,
    /// Its fingerprint, which a worker logs for each of its types as it starts.
    pub fingerprint: String,
    /// How many tasks wait. A bank that has very many such types does not count them all.
    pub tasks: u64,
    /// The other fingerprints that go by that name, each with someone who has it.
    pub others: Vec<(String, String)>,
    /// The other pools whose workers have a type of that name.
    pub pools: Vec<String>,
}

impl Unmatched {
    /// What an operator can do about it.
    pub(crate) fn advice(&self) -> String {
        let (name, pool) = pool::split(self.name.as_deref().unwrap_or_default());
        let flag = if pool == pool::DEFAULT { String::new() } else { format!(" --pool {pool}") };
        if name == SHIPPED {
            return format!(
                "start one with `allback worker --allow-programs{flag}`, or run `allback cancel JOB`"
            );
        }
        let with = if flag.is_empty() { flag } else { format!(" and has{flag}") };
        format!(
            "start a worker that matches{with}, or run `allback cancel JOB`, or for an object's \
             clean-up `allback write-off clean-ups {}`",
            self.fingerprint
        )
    }
}

impl fmt::Display for Unmatched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Unmatched { name, fingerprint, tasks, others, pools } = self;
        let (name, verb) =
            (name.as_deref().unwrap_or("?"), if *tasks == 1 { "waits" } else { "wait" });
        let (name, pool) = pool::split(name);
        write!(f, "{} of type `{name}` ({fingerprint}) {verb}: ", Count(*tasks, "task"))?;
        let has_pools = pool != pool::DEFAULT || !pools.is_empty();
        let there = if has_pools { format!(" in the pool `{pool}`") } else { String::new() };
        if others.is_empty() {
            write!(f, "no worker{there} knows that type")?;
            if !pools.is_empty() {
                write!(f, ", only those in `{}`", pools.join("`, `"))?;
            }
        } else {
            write!(f, "the workers{there} have it in another shape or version")?;
            others.iter().try_for_each(|(other, who)| write!(f, ", {other} on {who}"))?;
        }
        Ok(())
    }
}

#[test]
fn a_task_in_json_finds_the_reader_of_its_own_pool_even_as_a_continuation() {
    let (json, own) = (Kind::of_json("score"), Kind::new("score", "{ goal }"));
    let listed = |pool| [json, own].map(|it| (it.in_pool(pool), pool::join("score", pool)));
    let types = TaskTypes::from_iter([pool::DEFAULT, "gpu"].into_iter().flat_map(listed));
    let (json, own) = (json.in_pool("gpu"), own.in_pool("gpu"));
    assert_eq!(types.reader_of_json(json.with_results()), Some(own.with_results()));
    assert_eq!(
        (types.reader_of_json(own), types.pool_of(own.with_results().in_json())),
        (None, "gpu")
    );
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
