//! Finds the kind of each child that a thread spawns, fast enough for tiny tasks.

use std::any::TypeId;
use std::sync::Arc;

use allback_protocol::commit::Request;
use allback_worker::Handles;

use crate::node::Identity;
use crate::run_state::kinds::{Kinds, Spawned};
use crate::{Error, Task, shape};

impl Kinds {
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
        Ok(*self.by_kind.entry(kind).or_insert_with(|| {
            identity.with(|state, now| {
                let is_known = state.worker.can_run(kind);
                if !is_known {
                    // Perhaps no worker knows it, and then `status` could not name it.
                    state.worker.bank_link().request(
                        Request::NameType(kind, name.into()),
                        Handles::new(),
                        now,
                    );
                }
                Spawned { kind, layout, is_known }
            })
        }))
    }
}
