//! The shape of a task type: the names, order and types of its fields and variants, at every depth.
//!
//! A task's encoding has no names in it, so a type of another shape would misread it without a word.
//! The shape is therefore part of the task's [`Kind`], and only a worker with that kind gets the task.

mod trace;

use std::any::TypeId;
use std::borrow::Cow;
use std::panic::{AssertUnwindSafe, catch_unwind};

use allback_protocol::kind::{Kind, SHIPPED};
use allback_protocol::pool;
use allback_worker::{Handle, Handles};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::de::DeserializeOwned;

use self::trace::Graph;
use crate::error::check_pool;
use crate::layout::{self, Layout};
use crate::survey::Survey;
use crate::table::{with_aliases, with_tables};
use crate::{Error, Task};

/// The name under which banks list a task's type, and its kind. Both depend on its pool.
pub(crate) fn type_of<T: Task>(task: &T) -> Result<(Cow<'_, str>, Kind), Error> {
    let (name, kind) = match task.as_dynamic() {
        Some(task) if task.shape == SHIPPED => (SHIPPED, const { Kind::of(SHIPPED) }),
        Some(task) => (&*task.name, Kind::new(&task.name, &task.shape)),
        None => (T::NAME, kind_of::<T>()?),
    };
    let pool = task.pool().map_or(Ok(pool::DEFAULT), check_pool)?;
    Ok((pool::join(name, pool), kind.in_pool(pool)))
}

/// The kind of a Rust type.
pub(crate) fn kind_of<T: Task>() -> Result<Kind, Error> {
    Ok(known::<T>()?.0)
}

pub(crate) fn layout_of<T: Task>(task: &T) -> Result<&'static Layout, Error> {
    if task.as_dynamic().is_some() { Ok(&layout::UNKNOWN) } else { Ok(known::<T>()?.1) }
}

/// How to tell whether two encoded tasks of one kind are equal.
#[derive(Clone, Copy)]
pub(crate) enum Form {
    /// It is no Rust type of this process.
    Dynamic,
    /// The same, and its last tables are its programs.
    Shipped,
    /// Its payload is JSON, and no [`DynamicTask`](crate::DynamicTask).
    Json,
    /// By their bytes.
    Ordered,
    /// It has a hash table, and so by this hash of a payload, its tables, and the numbers that stand for those.
    Unordered(fn(&[u8], &mut Handles, &[u64]) -> Option<u64>),
}

static FORMS: RwLock<FxHashMap<Kind, Form>> = RwLock::new(FxHashMap::with_hasher(FxBuildHasher));

/// Notes the form of a task that is spawned as this `kind`. A kind is a hash, and shows neither its pool nor its shape.
pub(crate) fn note_form<T: Task>(task: &T, kind: Kind) -> Result<(), Error> {
    let form = match task.as_dynamic() {
        Some(task) if task.shape == SHIPPED => Form::Shipped,
        Some(task) if task.is_json() => Form::Json,
        Some(_) => Form::Dynamic,
        None => form_of(kind_of::<T>()?),
    };
    FORMS.write().insert(kind, form);
    Ok(())
}

/// The form of a kind that this process has spawned.
pub(crate) fn form_of(kind: Kind) -> Form {
    FORMS.read().get(&kind.without_results()).copied().unwrap_or(Form::Dynamic)
}

fn survey<T: Task>(payload: &[u8], tables: &mut Handles, aliases: &[u64]) -> Option<u64> {
    let aliases = tables.iter().map(Handle::table).zip(aliases.iter().copied()).collect();
    let read = || {
        let task: T = with_tables(tables, || postcard::from_bytes(payload)).ok()?;
        with_aliases(aliases, || Survey::of(&task))
    };
    catch_unwind(AssertUnwindSafe(read)).ok()?.filter(|it| !it.is_cut).map(|it| it.content)
}

/// A type is traced once.
fn known<T: Task>() -> Result<(Kind, &'static Layout), Error> {
    static KNOWN: Mutex<FxHashMap<TypeId, (Kind, &Layout)>> =
        Mutex::new(FxHashMap::with_hasher(FxBuildHasher));
    if let Some(&known) = KNOWN.lock().get(&TypeId::of::<T>()) {
        return Ok(known);
    }
    let graph = graph::<T>();
    let kind = Kind::new(T::NAME, &with_version::<T>(&graph)?);
    let form = if graph.has_hash_table { Form::Unordered(survey::<T>) } else { Form::Ordered };
    FORMS.write().insert(kind, form);
    Ok(*KNOWN.lock().entry(TypeId::of::<T>()).or_insert_with(|| (kind, graph.layout())))
}

/// All that tells a type from others of its name.
pub(crate) fn describe<T: Task>() -> Result<String, Error> {
    with_version::<T>(&graph::<T>())
}

/// How 6b514bc1 described the type, if that was different.
pub(crate) fn describe_without_aliases<T: Task>() -> Result<Option<String>, Error> {
    let mut graph = graph::<T>();
    let current = with_version::<T>(&graph)?;
    graph.forget_aliases();
    Ok(Some(with_version::<T>(&graph)?).filter(|it| *it != current))
}

fn with_version<T: Task>(graph: &Graph) -> Result<String, Error> {
    match graph.text() {
        (shape, false) if T::VERSION == 0 => Err(Error::Untraceable { name: T::NAME, shape }),
        (shape, _) => Ok(format!("version {} of {shape}", T::VERSION)),
    }
}

fn graph<T: DeserializeOwned>() -> Graph {
    // A made-up reference names table 0 or 1 of those beside its payload.
    let mut tables = Handles::from([Handle::void(), Handle::void()]);
    with_tables(&mut tables, trace::trace::<T>)
}

#[cfg(test)]
#[allow(dead_code)]
mod tests {
    use std::collections::{BTreeMap, HashSet};
    use std::net::SocketAddr;
    use std::num::NonZeroU8;
    use std::path::PathBuf;
    use std::time::{Duration, SystemTime};

    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::{Context, TableRef, TaskError};

    fn whole<T: DeserializeOwned>() -> String {
        let (text, is_whole) = graph::<T>().text();
        assert!(is_whole, "{text}");
        text
    }

    /// The shape of `T`, which is one of these items.
    macro_rules! shape_of {
        ($($item:item)*) => {{
            $(#[derive(Deserialize)] $item)*
            whole::<T>()
        }};
    }

    /// Refuses every value that the tracer can make up.
    #[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
    #[serde(try_from = "u32")]
    struct Picky(u32);

    impl TryFrom<u32> for Picky {
        type Error = &'static str;

        fn try_from(number: u32) -> Result<Picky, &'static str> {
            if number == 1234 { Ok(Picky(number)) } else { Err("not that one") }
        }
    }

    #[test]
    fn every_change_that_would_be_misread_changes_the_shape() {
        let shapes = [
            shape_of! { struct T { a: u32, b: u32 } },
            shape_of! { struct T { b: u32, a: u32 } },
            shape_of! { struct T { a: u32, c: u32 } },
            shape_of! { struct T { a: u32, b: i32 } },
            shape_of! { struct T { a: u32, b: u32, c: () } },
            shape_of! { struct T(A, B); struct A(u32); struct B(u32); },
            shape_of! { struct T(B, A); struct A(u32); struct B(u32); },
            shape_of! { struct T(Vec<Option<E>>); enum E { X, Y(F) } enum F { P, Q { a: u8, b: u8 } } },
            shape_of! { struct T(Vec<Option<E>>); enum E { X, Y(F) } enum F { P, Q { b: u8, a: u8 } } },
            shape_of! { struct T(Vec<Option<E>>); enum E { Y(F), X } enum F { P, Q { a: u8, b: u8 } } },
            shape_of! { struct T(Result<u8, u8>, Result<u8, u16>); },
            shape_of! { struct T(Result<u8, u8>, Result<u8, u32>); },
            shape_of! { struct T(BTreeMap<String, (TableRef, u8)>); },
            shape_of! { struct T(BTreeMap<String, (TableRef, u16)>); },
            shape_of! { struct T { a: Picky, b: u8 } },
            shape_of! { struct T { a: Picky, b: u16 } },
            shape_of! { enum T { A(u8, u8), B(u8, u16) } },
            shape_of! { enum T { A(u8, u8), B(u8, u8) } },
            shape_of! { enum T { A, B, C, D } },
            shape_of! { enum T { #[serde(alias = "B")] A, C, D } },
            shape_of! { enum T { A, #[serde(alias = "C")] B, D } },
            shape_of! { enum T { #[serde(alias = "B", alias = "C")] A, D } },
            shape_of! { enum T { #[serde(alias = "B")] A, #[serde(alias = "D")] C } },
        ];
        assert_eq!(shapes.iter().collect::<HashSet<_>>().len(), shapes.len(), "{shapes:#?}");
    }

    #[test]
    fn a_recursive_type_is_traced_though_its_first_variant_never_ends() {
        let shape = shape_of! { enum T { Pair(Box<T>, Box<T>, char), List(Vec<T>), Leaf } };
        assert_eq!(shape, "[Pair: (#0, #0, char) | List: Seq<#0> | Leaf: ()]");
        assert_eq!(shape_of! { #[serde(transparent)] struct T(Vec<T>); }, "Seq<^0>");
    }

    #[test]
    fn common_types_are_traced_whole() {
        whole::<(
            SocketAddr,
            NonZeroU8,
            Duration,
            SystemTime,
            PathBuf,
            [u8; 32],
            serde_json::Value,
            u8,
        )>();
        shape_of! {
            struct T { #[serde(alias = "z")] a: E, #[serde(with = "serde_bytes")] b: Vec<u8>, c: Never }
            enum E { #[serde(alias = "Z")] X, Y, #[serde(other)] Other }
            enum Never {}
        };
    }

    #[test]
    fn a_type_that_hides_a_part_must_declare_a_version() {
        #[derive(Serialize, Deserialize)]
        struct Hiding<const VERSION: u32>(BTreeMap<Picky, u8>);

        impl<const VERSION: u32> Task for Hiding<VERSION> {
            const NAME: &'static str = "hiding";
            const VERSION: u32 = VERSION;

            fn run(self, _: &mut Context) -> Result<(), TaskError> {
                Ok(())
            }
        }
        assert!(kind_of::<Hiding<0>>().unwrap_err().to_string().contains("(Map<u32, ?>)"));
        assert_ne!(kind_of::<Hiding<1>>().unwrap(), kind_of::<Hiding<2>>().unwrap());
    }
}
