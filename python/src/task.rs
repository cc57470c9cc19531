//! A task as `allback/_task.py` encodes it.

use allback::limits::MAX_OPEN_SCOPES;
use allback::{Context, DynamicTask, Error, Limit, Place, Prioritized, Role};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::error::raise;
use crate::table::{self, TableRef};

/// Its type's name and shape, its arguments, the tables in them, its priority and its key.
#[derive(FromPyObject)]
pub(crate) struct Call<'py>(
    (String, String),
    Bound<'py, pyo3::types::PyBytes>,
    Vec<TableRef>,
    f64,
    Option<u64>,
);

impl Call<'_> {
    pub fn place(&self) -> Place {
        self.4.map_or(Place::Anywhere, Place::Key)
    }

    /// More than the task takes once it is encoded.
    fn most_bytes(&self) -> usize {
        let Call((name, _), arguments, tables, ..) = self;
        256 + name.len() + arguments.as_bytes().len() + 128 * tables.len()
    }

    pub fn into_task(self) -> Prioritized {
        let Call((name, shape), arguments, tables, priority, _) = self;
        let (arguments, tables) = (arguments.as_bytes().into(), table::unwrap(tables));
        DynamicTask { name, shape, arguments, tables, priority: 0 }.with_priority(priority)
    }
}

/// A task. The continuation of a scope has the members of that, and a goal its key.
pub(crate) struct Child {
    place: Place,
    task: Prioritized,
    members: Option<Vec<Child>>,
    /// With its role if a scope waits for it, and with none if it only runs once.
    goal: Option<(Option<Role>, Vec<u8>)>,
    /// With its members.
    pub most_bytes: usize,
}

impl Child {
    /// From `(call, members, goal)`, inside so many scopes.
    pub fn extract(child: &Bound<PyAny>, scopes: usize) -> PyResult<Child> {
        // Spawning would refuse it too, but by then this could have overflowed the stack.
        if scopes > MAX_OPEN_SCOPES {
            return Err(raise(Error::OverLimit(Limit::OpenScopes)));
        }
        let (call, members, goal): (Call, Option<Vec<Bound<PyAny>>>, _) = child.extract()?;
        let goal = Option::map(goal, extract_goal).transpose()?;
        let extract = |member| Child::extract(member, scopes + 1);
        let members = members.as_ref().map(|members| members.iter().map(extract).collect());
        let members: Option<Vec<Child>> = members.transpose()?;
        let of_members: usize = members.iter().flatten().map(|member| member.most_bytes).sum();
        let most_bytes = call.most_bytes() + of_members;
        Ok(Child { place: call.place(), task: call.into_task(), members, goal, most_bytes })
    }

    pub fn spawn(&self, cx: &mut Context) -> Result<(), Error> {
        match (&self.members, &self.goal) {
            (None, None) => cx.spawn_at(self.place, &self.task),
            (None, Some((None, key))) => cx.spawn_once(key, &self.task),
            (None, Some((Some(role), key))) => cx.wait_as(*role, key, &self.task),
            (Some(members), _) => {
                cx.scope(&self.task, |cx| members.iter().try_for_each(|member| member.spawn(cx)))
            }
        }
    }
}

fn extract_goal((role, key): (Option<String>, Vec<u8>)) -> PyResult<(Option<Role>, Vec<u8>)> {
    let Some(role) = role else { return Ok((None, key)) };
    let role = match &*role {
        "plain" => Role::Plain,
        "alternative" => Role::Alternative,
        "premise" => Role::Premise,
        _ => return Err(PyValueError::new_err(format!("there is no role {role:?}"))),
    };
    Ok((Some(role), key))
}
