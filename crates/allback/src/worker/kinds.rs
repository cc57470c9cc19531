//! Finds the kind of each child that a thread spawns, fast enough for tiny tasks.

use std::any::TypeId;
use std::sync::Arc;

use allback_protocol::commit::Request;
use allback_protocol::task::Kind;
use allback_worker::Handles;
use rustc_hash::FxHashMap;

use crate::node::Identity;
use crate::shape::{self, Layout};
use crate::{Error, Task};

/// The task types that one thread has spawned. Rust has no statics for each type, or this would be one.
pub(super) struct Kinds {
    last: Option<(TypeId, Spawned)>,
    by_type: FxHashMap<TypeId, Spawned>,
    by_kind: FxHashMap<Kind, Spawned>,
}

#[derive(Clone, Copy)]
pub(super) struct Spawned {
    pub kind: Kind,
    pub layout: &'static Layout,
    /// Whether this worker can run it.
    pub is_known: bool,
}

impl Kinds {
    pub fn new() -> Kinds {
        Kinds { last: None, by_type: FxHashMap::default(), by_kind: FxHashMap::default() }
    }

    #[inline(always)] // Part of every tiny task.
    pub fn of<T: Task>(&mut self, task: &T, identity: &Arc<Identity>) -> Result<Spawned, Error> {
        if task.as_dynamic().is_some() || task.pool().is_some() {
            return self.look_up(task, identity);
        }
        let id = TypeId::of::<T>();
        if let Some((last, spawned)) = self.last
            && last == id
        {
            return Ok(spawned);
        }
        let spawned = match self.by_type.get(&id) {
            Some(&spawned) => spawned,
            None => {
                self.look_up(task, identity).inspect(|&new| _ = self.by_type.insert(id, new))?
            }
        };
        self.last = Some((id, spawned));
        Ok(spawned)
    }

    #[inline(never)]
    fn look_up(&mut self, task: &impl Task, identity: &Arc<Identity>) -> Result<Spawned, Error> {
        let (name, kind) = shape::type_of(task)?;
        if let Some(&spawned) = self.by_kind.get(&kind) {
            return Ok(spawned);
        }
        crate::error::check_name(&name)?;
        shape::note_form(task, kind)?;
        let layout = shape::layout_of(task)?;
        Ok(*self.by_kind.entry(kind).or_insert_with(|| Spawned {
            kind,
            layout,
            is_known: name_unless_known(identity, kind, &name),
        }))
    }
}

/// Says whether this worker can run a type. If not, perhaps none can, and the bank is told its name for `status`.
pub(super) fn name_unless_known(identity: &Arc<Identity>, kind: Kind, name: &str) -> bool {
    identity.with(|state, now| {
        let is_known = state.worker.can_run(kind);
        if !is_known {
            let request = Request::NameType(kind, name.into());
            state.worker.bank_link().request(request, Handles::new(), now);
        }
        is_known
    })
}
