//! Runs a task in the program that its job has been given since the task was spawned, if it fits that.
//!
//! No waiting task is ever rewritten. Each still carries the program that spawned it, which can always read it. It also
//! has the shape or version of its type after its name, to be compared with that in the new program.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use allback::{Context, DynamicTask, JobId, NewProgram, TableRef, WorkerId};
use parking_lot::Mutex;

use crate::copy::Name;
use crate::message::Types;
use crate::{Error, own_folder};

/// Comes between a task's name and its shape. That has no space, and a digest may follow after one.
const SHAPE_MARK: &str = "@=";
/// What a first task demands whose submitter does not know its shape: one in JSON, or one of an `allback.Program`.
const ANY_SHAPE: &str = "*";

/// A pickle may name its protocol twice, and is then read as usual. No pickler does so.
const OTHER_HASHES: [u8; 2] = *b"\x80\x02";

/// The new programs of the jobs that this worker has lately run tasks of.
#[derive(Default)]
pub(crate) struct Mended(Mutex<HashMap<(WorkerId, JobId, i64), Known>>);

struct Known {
    table: TableRef,
    used_at: Instant,
    /// The types of which the job's log has been told that they do not fit.
    misfits: HashSet<String>,
}

impl Mended {
    /// `run` runs a task in the program that is its last table. It is told from which other the task was moved there.
    pub fn run(
        &self,
        task: DynamicTask,
        cx: &mut Context,
        run: impl Fn(DynamicTask, Option<&TableRef>, &mut Context) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Some(number) = NewProgram(cx).number()? else { return run(task, None, cx) };
        let (key, own) =
            ((cx.worker(), cx.job(), number), task.tables.last().ok_or(Error::NoProgram)?);
        let Some(new) = self.table(key, cx)?.filter(|new| new.account() != own.account()) else {
            return run(task, None, cx);
        };
        let mut moved = DynamicTask { shape: demand(&task), ..task.clone() };
        moved.tables.pop();
        moved.tables.push(new);
        let name = match run(moved, Some(own), cx) {
            Err(Error::Misfit(name)) => name,
            result => return result,
        };
        let note = Error::Misfit(name.clone());
        if self.0.lock().get_mut(&key).is_some_and(|it| it.misfits.insert(name)) {
            cx.log(&note);
        }
        run(task, None, cx).map_err(|error| Error::Reported(format!("{error}\n{note}")))
    }

    /// Lets go of the programs that no task has needed for so long.
    pub fn tidy(&self, unused_for: Duration) {
        self.0.lock().retain(|_, it| it.used_at.elapsed() <= unused_for);
    }

    fn table(
        &self,
        key: (WorkerId, JobId, i64),
        cx: &mut Context,
    ) -> Result<Option<TableRef>, Error> {
        if let Some(known) = self.0.lock().get_mut(&key) {
            known.used_at = Instant::now();
            return Ok(Some(known.table.clone()));
        }
        Ok(NewProgram(cx).table()?.inspect(|table| {
            let (table, used_at, misfits) = (table.clone(), Instant::now(), HashSet::new());
            self.0.lock().entry(key).or_insert(Known { table, used_at, misfits });
        }))
    }
}

/// The programs that a task's ancestors have run in, and then its own.
pub(crate) struct Lineage {
    pub tables: Vec<TableRef>,
    /// Those of their copies.
    pub names: Vec<Name>,
    /// What each of those puts before the client's paths. There are none if an earlier release has submitted the job,
    /// whose bank may already have keys with them.
    pub prefixes: Vec<Arc<[u8]>>,
    /// Where each has its folder, for as long as they were named by a Python file or folder. A mended one may have come
    /// from another, or from an earlier release, which had that at the top of the copy.
    pub folders: Vec<Arc<[u8]>>,
    /// How Python was started for the first, unless the task is still in that. The job keeps those hashes of texts.
    pub first_launch: Option<String>,
}

impl Lineage {
    /// Gives a path in a tag or a statement the client's spelling, or else that of the job's first program.
    pub fn respell(&self, key: &mut Vec<u8>) {
        for later in self.folders.iter().skip(1) {
            *key = own_folder::replace(key, later, &self.folders[0]);
        }
        for prefix in &self.prefixes {
            let mut end = key.len();
            while let Some(at) = memchr::memmem::rfind(&key[..end], prefix) {
                key.drain(at..at + prefix.len());
                end = at;
            }
        }
        self.names.iter().skip(1).for_each(|later| later.replace(&self.names[0], key));
    }
}

/// The name under which a task of a type with this `shape` is spawned.
pub(crate) fn shaped(name: &str, shape: &str) -> String {
    [name, SHAPE_MARK, shape].concat()
}

/// Errs unless a prover with these `types` may read `task`. One that is in its own program demands no shape.
pub(crate) fn ensure_fit(task: &DynamicTask, types: &Types) -> Result<(), Error> {
    if task.shape.is_empty() {
        return Ok(());
    }
    let fits = match types.get(&task.name) {
        Some(shape) => task.shape == ANY_SHAPE || task.shape == shaped("", shape),
        // Python is yet to import its module, which the arguments name. It compares the shapes itself then.
        None => is_pickle(task) && task.arguments.ends_with(b"\0"),
    };
    if fits { Ok(()) } else { Err(Error::Misfit(task.name.clone())) }
}

/// Tells Python that a process that may have had other hashes of texts has pickled the arguments. See `allback/_running.py`.
pub(crate) fn note_other_hashes(task: &mut DynamicTask) {
    if is_pickle(task) {
        task.arguments.splice(..0, OTHER_HASHES);
    }
}

/// Errs if a first task has flushed under another version than these `types` have, which could give the same names to
/// other children. Its own program may be such a one, if a mended one has flushed.
pub(crate) fn keep_to_version(
    task: &DynamicTask,
    types: &Types,
    cx: &mut Context,
) -> Result<(), Error> {
    let Some(shape) = types.get(&task.name) else { return Ok(()) };
    let version = NewProgram::version(shape);
    let fits = match NewProgram(cx).flushed_as() {
        None => true,
        // No version was kept: it is an heir, whose name has its shape, or an earlier release flushed.
        Some(0) => task.shape != ANY_SHAPE,
        Some(earlier) => earlier == version,
    };
    if fits {
        NewProgram(cx).run_as(version);
        Ok(())
    } else if task.shape.is_empty() {
        let cure = "give the job a program that has that version";
        Err(Error::Reported(format!("`{}` has flushed under another version: {cure}", task.name)))
    } else {
        Err(Error::Misfit(task.name.clone()))
    }
}

fn demand(task: &DynamicTask) -> String {
    match task.name.rsplit_once(SHAPE_MARK) {
        Some((_, rest)) => match rest.split(' ').next().unwrap_or(rest) {
            ANY_SHAPE => ANY_SHAPE.into(),
            shape => shaped("", shape),
        },
        None if task.name.contains('@') && !is_pickle(task) => ANY_SHAPE.into(),
        None => shaped("", ""),
    }
}

fn is_pickle(task: &DynamicTask) -> bool {
    task.arguments.starts_with(b"\x80")
}
