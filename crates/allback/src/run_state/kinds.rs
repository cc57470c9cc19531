//! What a thread remembers of the types that it has spawned.

use std::any::TypeId;

use allback_protocol::task::Kind;
use rustc_hash::FxHashMap;

use crate::layout::Layout;

/// The task types that one thread has spawned. Rust has no statics for each type, or this would be one.
#[derive(Default)]
pub(crate) struct Kinds {
    pub last: Option<(TypeId, Spawned)>,
    pub by_type: FxHashMap<TypeId, Spawned>,
    pub by_kind: FxHashMap<Kind, Spawned>,
}

#[derive(Clone, Copy)]
pub(crate) struct Spawned {
    pub kind: Kind,
    pub layout: &'static Layout,
    /// Whether this worker can run it.
    pub is_known: bool,
}
