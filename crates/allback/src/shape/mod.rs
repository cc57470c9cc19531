//! The shape of a task type: the names, order and types of its fields and variants, at every depth.
//!
//! A task's encoding has no names in it, so a type of another shape would misread it without a word.
//! The shape is therefore part of the task's [`Kind`], and only a worker with that kind gets the task.

mod layout;
mod trace;

use std::any::TypeId;
use std::borrow::Cow;

use allback_protocol::kind::{Kind, SHIPPED};
use allback_protocol::pool;
use allback_worker::{Handle, Handles};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::layout::Layout;
use self::trace::Graph;
use crate::Error;
use crate::error::check_pool;
use crate::table::{TableRef, with_tables};

/// What names a task's type. Every [`Task`](crate::Task) has this, and the code that encodes tasks needs no more,
/// so it does not depend on the code that runs them.
pub(crate) trait TaskType: Serialize + DeserializeOwned + 'static {
    const TYPE_NAME: &'static str;
    const TYPE_VERSION: u32;

    /// The name and the shape of a type that is known only at run time.
    fn dynamic_type(&self) -> Option<(&str, &str)>;

    fn asked_pool(&self) -> Option<&str>;

    /// The text and the tables of a task in JSON.
    fn as_json(&self) -> Option<(&[u8], &[TableRef])>;
}

/// The name under which banks list a task's type, and its kind. Both depend on its pool.
pub(crate) fn type_of<T: TaskType>(task: &T) -> Result<(Cow<'_, str>, Kind), Error> {
    let (name, kind) = match task.dynamic_type() {
        Some((_, SHIPPED)) => (SHIPPED, const { Kind::of(SHIPPED) }),
        Some((name, shape)) => (name, Kind::new(name, shape)),
        None => (T::TYPE_NAME, kind_of::<T>()?),
    };
    let pool = task.asked_pool().map_or(Ok(pool::DEFAULT), check_pool)?;
    Ok((pool::join(name, pool), kind.in_pool(pool)))
}

/// The kind of a Rust type.
pub(crate) fn kind_of<T: TaskType>() -> Result<Kind, Error> {
    Ok(known::<T>()?.0)
}

pub(crate) fn layout_of<T: TaskType>(task: &T) -> Result<&'static Layout, Error> {
    if task.dynamic_type().is_some() { Ok(&layout::UNKNOWN) } else { Ok(known::<T>()?.1) }
}

/// A type is traced once.
fn known<T: TaskType>() -> Result<(Kind, &'static Layout), Error> {
    static KNOWN: Mutex<FxHashMap<TypeId, (Kind, &Layout)>> =
        Mutex::new(FxHashMap::with_hasher(FxBuildHasher));
    if let Some(&known) = KNOWN.lock().get(&TypeId::of::<T>()) {
        return Ok(known);
    }
    let graph = graph::<T>();
    let kind = Kind::new(T::TYPE_NAME, &with_version::<T>(&graph)?);
    Ok(*KNOWN.lock().entry(TypeId::of::<T>()).or_insert_with(|| (kind, graph.layout())))
}

/// All that tells a type from others of its name.
pub(crate) fn describe<T: TaskType>() -> Result<String, Error> {
    with_version::<T>(&graph::<T>())
}

fn with_version<T: TaskType>(graph: &Graph) -> Result<String, Error> {
    match graph.text() {
        (shape, false) if T::TYPE_VERSION == 0 => {
            Err(Error::Untraceable { name: T::TYPE_NAME, shape })
        }
        (shape, _) => Ok(format!("version {} of {shape}", T::TYPE_VERSION)),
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
    use crate::{Context, TableRef, Task, TaskError};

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
