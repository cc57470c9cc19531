//! One run of a task: the prover speaks, and the worker does as it says.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use allback::{Context, DynamicTask, Mapped, Prioritized, TableBytes, TableRef};
use ciborium::Value;
use tempfile::TempDir;

use crate::copy::Name;
use crate::grace::Grace;
use crate::mending::Lineage;
use crate::message::{self, Child, Given, Message};
use crate::output::{Body, Output};
use crate::process::{Process, breach};
use crate::python::starts::Starts;
use crate::scratch::Scratch;
use crate::stand_in::{self, StandIn};
use crate::{Error, Killer, mending, own_folder, program};

/// Runs a task in an idle prover, or else in one that it starts. `program` ends in the table that it came in, if any.
///
/// Gives the prover back only if it saw the task through. After any other end, nobody knows its state.
pub(crate) fn in_prover(
    starts: &Starts,
    take_idle: impl Fn(&Context) -> Option<Process>,
    start: impl Fn(&mut Context) -> Result<Process, Error>,
    task: &DynamicTask,
    program: Option<&Lineage>,
    cx: &mut Context,
) -> (Result<(), Error>, Option<Process>) {
    let (mut idle, mut turn) = match starts.idle_or_turn(|| take_idle(cx), cx) {
        Ok(either) => either,
        Err(error) => {
            error.excuse(cx);
            return (Err(error), None);
        }
    };
    // Only a new prover shows whether this task goes over a cap by itself.
    idle.take_if(|it| it.is_capped() && cx.excused_runs() > 0);
    loop {
        let is_new = idle.is_none();
        let started = idle.take().map_or_else(|| start(cx), Ok);
        drop(turn.take());
        let mut process = match started {
            Ok(process) => process,
            Err(error) => return (Err(error), None),
        };
        cx.runs_in(process.pid());
        let Some(_watched) = process.watch_mappings(&task.tables, &starts.familiar) else {
            continue;
        };
        let mut grace = Grace::new(&starts.habits, &task.name, &mut process, program.is_some());
        let result = converse(&mut process, task, program, &mut grace, cx);
        let is_spared = matches!(
            result,
            Ok(()) | Err(Error::Reported(_) | Error::UnknownType(_) | Error::Misfit(_))
        );
        process.warmth = grace.end(is_spared);
        return match result {
            result if is_spared => (result, Some(process)),
            // An earlier task may be the cause. If this one is, it will do the same to a new prover.
            Err(error @ (Error::Ended { .. } | Error::Protocol { .. }))
                if !is_new && !process.has_spoken && !cx.is_cancelled() =>
            {
                tracing::debug!("{error}; it is replaced");
                continue;
            }
            // What earlier tasks have used counts toward the cap too.
            Err(
                error @ (Error::OutOfMemory(_) | Error::Ended { killer: Killer::OwnLimit, .. }),
            ) if !is_new && process.is_capped() => {
                cx.excuse();
                (Err(error), None)
            }
            Err(Error::OutOfMemory(_)) if cx.exceed_limit() => (Ok(()), None),
            result => (result.inspect_err(|error| error.excuse(cx)), None),
        };
    }
}

fn converse(
    process: &mut Process,
    task: &DynamicTask,
    program: Option<&Lineage>,
    grace: &mut Grace,
    cx: &mut Context,
) -> Result<(), Error> {
    mending::ensure_fit(task, &process.types)?;
    if program.is_some() && cx.depth() == 0 {
        mending::keep_to_version(task, &process.types, cx)?;
    }
    // A shipped task whose arguments are a pickle brings the name of any module that must be imported for it.
    let may_be_new =
        program.is_some() && process.link.is_some() && task.arguments.starts_with(b"\x80");
    if !may_be_new && !process.types.contains_key(&task.name) {
        return Err(Error::UnknownType(process.types.keys().cloned().collect()));
    }
    process.stderr.attribute_to(&task.name, cx);
    if let Some(mut link) = process.link.take() {
        let result = link.run(process, task, program, grace, cx);
        process.link = Some(link);
        return result;
    }
    if task.arguments.contains(&b'\n') {
        return Err(Error::Arguments);
    }
    let words = format!("{} {} : ", task.name, task.tables.len());
    let arguments = own_folder::put_in(&process.folder, &task.arguments)?;
    process.give_task(&[words.as_bytes(), &arguments], &|| grace.is_over(cx))?;
    let tables = task.tables.iter().cloned().chain(process.kept.drain(..)).map(Some).collect();
    let (mapped, in_memory, copies) = Default::default();
    Conversation { process, program, grace, tables, mapped, in_memory, copies }.obey(cx, 0)
}

struct Conversation<'a> {
    process: &'a mut Process,
    program: Option<&'a Lineage>,
    grace: &'a Grace<'a>,
    /// The prover names tables by their index here. One that it has dropped leaves a gap.
    tables: Vec<Option<TableRef>>,
    /// By the same index, each with the path that the prover was given. That lasts for as long as it is mapped.
    mapped: HashMap<usize, (Mapped, PathBuf)>,
    /// Has files that stand in for the small tables which the worker does not keep as files. They have
    /// names, since there may be more of them than it can keep open.
    in_memory: OnceCell<Option<Scratch>>,
    /// Has those for which that has no room.
    copies: Option<TempDir>,
}

impl Conversation<'_> {
    /// Until the end of the innermost of `nesting` open scopes, or else of the task.
    fn obey(&mut self, cx: &mut Context, nesting: u32) -> Result<(), Error> {
        loop {
            let mut line = self.process.hear(&|| self.grace.is_over(cx))?;
            if self.program.is_some() {
                line = own_folder::take_out(&self.process.folder, line);
            }
            let refuse = |problem: &str| Err(breach(&line, problem.into()));
            match message::parse(&line).map_err(|problem| breach(&line, problem))? {
                Message::Spawn(child) => cx.spawn_at(child.place, &self.task(&line, child)?)?,
                Message::Once(key, goal) => cx.spawn_once(key, &self.task(&line, goal)?)?,
                Message::Scope(then) => {
                    cx.fill_every_scope();
                    cx.scope(&self.task(&line, then)?, |cx| self.obey(cx, nesting + 1))?;
                }
                Message::Limit(time, instead) => {
                    cx.limit_at(time, instead.place, &self.task(&line, instead)?)?;
                }
                Message::OnFailure(it) => cx.on_failure_at(it.place, &self.task(&line, it)?)?,
                Message::Checkpoint(rest) => {
                    cx.checkpoint(&self.task(&line, rest)?)?;
                    self.answer(cx, &[b"saved"])?;
                }
                Message::Draining if cx.is_draining() => self.answer(cx, &[b"draining yes"])?,
                Message::Draining => self.answer(cx, &[b"draining no"])?,
                Message::Wait { key, role, goal } => {
                    cx.wait_as(role, key, &self.task(&line, goal)?)?
                }
                Message::Unresolved => {
                    let how = if cx.is_provisional() { "provisional" } else { "final" };
                    self.answer(cx, &[format!("unresolved {} {how}", cx.unresolved()).as_bytes()])?;
                }
                Message::Outcome => self.answer(cx, &[b"outcome ", outcome(cx).as_bytes()])?,
                Message::Cancel => cx.cancel_scope()?,
                Message::Excuse => cx.excuse(),
                Message::Results => self.tell_results(cx)?,
                Message::Emit(result) => cx.emit(&self.output(&line, result)?)?,
                Message::Offer { is_max, name, score, result } => {
                    let offer = if is_max { Context::offer_max } else { Context::offer_min };
                    offer(cx, &name, score, &self.output(&line, result)?)?;
                }
                Message::Best(name) => {
                    let best = cx.best(&name).map_or("none".into(), |best| best.to_string());
                    self.answer(cx, &[b"best ", best.as_bytes()])?;
                }
                Message::Add(counter, amount) => cx.add(&counter, amount),
                Message::Max(counter, value) => cx.max(&counter, value),
                Message::Flush(name) => {
                    cx.flush(name)?;
                    self.answer(cx, &[b"flushed"])?;
                }
                Message::Map(index) => self.map(cx, index, &self.choose(&line, &[index])?[0])?,
                Message::Unmap(index) => self.unmap(index),
                Message::Drop(index) => {
                    self.choose(&line, &[index])?;
                    self.tables[index] = None;
                }
                Message::Read { table, offset, len } => {
                    let table = &self.choose(&line, &[table])?[0];
                    let bytes = cx.read(table, offset..offset.saturating_add(len))?;
                    self.answer(cx, &[format!("bytes {len}\n").as_bytes(), &bytes])?;
                }
                Message::Put(len, inner) => {
                    cx.check_table_len(len)?;
                    let mut writer = cx.writer();
                    self.process.hear_bytes(len, &mut writer, &|| self.grace.is_over(cx))?;
                    self.put(cx, writer.into(), &self.choose(&line, &inner)?)?;
                }
                Message::PutFile(path, inner) => {
                    let path = &own_folder::put_in(&self.process.folder, path)?;
                    match TableBytes::file(self.process.folder.join(OsStr::from_bytes(path))) {
                        Ok(bytes) => self.put(cx, bytes, &self.choose(&line, &inner)?)?,
                        Err(cause) => return refuse(&format!("that file cannot be read: {cause}")),
                    }
                }
                Message::Object(location, cleanup) => {
                    let table = cx.put_object(location, &self.task(&line, cleanup)?)?;
                    self.add_table(cx, table)?;
                }
                Message::References(index) => {
                    let inner = cx.references(&self.choose(&line, &[index])?[0])?;
                    let words = format!("tables {} {}", self.tables.len(), inner.len());
                    self.tables.extend(inner.into_iter().map(Some));
                    self.answer(cx, &[words.as_bytes()])?;
                }
                Message::About(index) => {
                    let table = &self.choose(&line, &[index])?[0];
                    self.answer(cx, &[format!("about {} {}", table.id(), table.len()).as_bytes()])?;
                }
                Message::Keep(indices) => self.process.kept = self.choose(&line, &indices)?,
                Message::Where => {
                    self.answer(cx, &[format!("where {} {}", cx.depth(), cx.worker()).as_bytes()])?;
                }
                Message::End if nesting == 0 => return refuse("no scope is open"),
                Message::Done if nesting > 0 => return refuse("a scope lacks its `end`"),
                Message::End | Message::Done => return Ok(()),
                Message::Error(text) => {
                    // So that in the job's log the error comes after what led to it.
                    self.process.stderr.catch_up();
                    return Err(Error::Reported(text));
                }
            }
        }
    }

    fn map(&mut self, cx: &mut Context, index: usize, table: &TableRef) -> Result<(), Error> {
        let path = match self.mapped.get(&index) {
            Some((_, path)) => path.clone(),
            None => self.map_anew(cx, index, table)?,
        };
        let words = format!("file {} {} ", table.id(), table.len());
        self.answer(cx, &[words.as_bytes(), path.as_os_str().as_bytes()])
    }

    fn map_anew(
        &mut self,
        cx: &mut Context,
        index: usize,
        table: &TableRef,
    ) -> Result<PathBuf, Error> {
        // The protocol cannot stop a task, so one that follows its table costs a new prover.
        let bytes = cx.map_or_leave(table, Some(self.process.start_took))?;
        let path = match bytes.path().or_else(|| self.copy_in_memory(index, &bytes)) {
            Some(path) => path,
            None => {
                // A program's folder is removed even if this worker is killed.
                let above = self.process.folder.ancestors().filter(|it| Name::at(it).is_some());
                let beside_files = self.program.and(above.last());
                let folder =
                    beside_files.map_or_else(|| self.process.temporary_folder(), PathBuf::from);
                self.copy(index, &bytes, &folder).map_err(|cause| {
                    cx.excuse();
                    Error::Unpack { folder, cause }
                })?
            }
        };
        let lent = &mut self.process.lent;
        let new = bytes.lent().filter(|new| lent.iter().all(|old| old.1.inode != new.inode));
        lent.extend(new.map(|it| (table.account(), it)));
        self.mapped.insert(index, (bytes, path.clone()));
        Ok(path)
    }

    fn unmap(&mut self, index: usize) {
        // Otherwise a stand-in goes with its folder.
        if let Some((_, path)) = self.mapped.remove(&index).filter(|it| it.0.path().is_none()) {
            _ = fs::remove_file(path);
        }
    }

    fn copy_in_memory(&self, index: usize, bytes: &[u8]) -> Option<PathBuf> {
        let folder = self.in_memory.get_or_init(stand_in::folder_in_memory).as_ref()?;
        let path = folder.path().join(index.to_string());
        stand_in::write_in_memory(&path, bytes).ok().map(|()| path)
    }

    fn copy(&mut self, index: usize, bytes: &[u8], folder: &Path) -> io::Result<PathBuf> {
        let copies = match &self.copies {
            Some(copies) => copies,
            None => {
                let mut private = tempfile::Builder::new();
                private.prefix(".allback-tables-").permissions(Permissions::from_mode(0o700));
                self.copies.insert(private.tempdir_in(folder)?)
            }
        };
        let path = copies.path().join(index.to_string());
        self.process.stand_ins.push(StandIn::write(&path, bytes)?);
        Ok(path)
    }

    fn put(
        &mut self,
        cx: &mut Context,
        bytes: TableBytes,
        inner: &[TableRef],
    ) -> Result<(), Error> {
        let table = if inner.is_empty() { cx.put(bytes) } else { cx.put_with(bytes, inner) };
        self.add_table(cx, table?)
    }

    fn add_table(&mut self, cx: &Context, table: TableRef) -> Result<(), Error> {
        self.tables.push(Some(table));
        self.answer(cx, &[format!("table {}", self.tables.len() - 1).as_bytes()])
    }

    fn tell_results(&mut self, cx: &Context) -> Result<(), Error> {
        let outputs = cx.results::<Output>()?;
        self.answer(cx, &[format!("results {} {}", outputs.len(), outcome(cx)).as_bytes()])?;
        outputs.into_iter().try_for_each(|Output(body, tables)| {
            let (kind, text) = match body {
                Body::Pickle(pickle) => (" pickle", message::escape(&pickle)),
                Body::Plain(value) | Body::Mentioning(value) => ("", json(&value)?.into()),
            };
            let words = format!("result {} {}{kind} : ", self.tables.len(), tables.len());
            self.tables.extend(tables.into_iter().map(Some));
            self.answer(cx, &[words.as_bytes(), &own_folder::put_in(&self.process.folder, &text)?])
        })
    }

    fn output(&self, line: &[u8], (body, tables): Given) -> Result<Output, Error> {
        Ok(Output(body, self.choose(line, &tables)?))
    }

    fn task(&self, line: &[u8], child: Child) -> Result<Prioritized, Error> {
        let Child { name, tables, priority, slots, sticky_key, pool, arguments, .. } = child;
        let tables = self.choose(line, &tables)?;
        let (types, arguments) = (&self.process.types, arguments.to_vec());
        let own = || (name, types.get(name).map_or("", String::as_str));
        let (name, version) = name.split_once('@').unwrap_or_else(own);
        let is_known = types.get(name).is_some_and(|known| known == version);
        let task = match self.program.filter(|_| is_known) {
            Some(program) => {
                program::task(mending::shaped(name, version), arguments, tables, &program.tables)
            }
            None => DynamicTask {
                name: name.into(),
                shape: version.into(),
                arguments,
                tables,
                priority: 0,
            },
        };
        let task = task.with_priority(priority).with_slots(slots).with_sticky_key(sticky_key);
        Ok(task.with_pool(pool.map(String::from)))
    }

    fn choose(&self, line: &[u8], indices: &[usize]) -> Result<Vec<TableRef>, Error> {
        let table = |&index: &usize| {
            let missing = || breach(line, format!("the task has no table {index}"));
            self.tables.get(index).cloned().flatten().ok_or_else(missing)
        };
        indices.iter().map(table).collect()
    }

    fn answer(&mut self, cx: &Context, parts: &[&[u8]]) -> Result<(), Error> {
        self.process.say(parts, &|| self.grace.is_over(cx))
    }
}

fn outcome(cx: &Context) -> &'static str {
    if cx.scope_was_cancelled() { "cancelled" } else { "done" }
}

/// Serde would write a float that fits in 32 bits with too few digits for one of 64.
fn json(value: &Value) -> Result<String, Error> {
    let list = |items: Result<Vec<String>, Error>| items.map(|items| items.join(","));
    let refuse =
        || allback::Error::Encoding(format!("a result has {value:?}, which JSON cannot hold"));
    Ok(match value {
        Value::Float(float) => serde_json::Number::from_f64(*float).ok_or_else(refuse)?.to_string(),
        Value::Array(items) => format!("[{}]", list(items.iter().map(json).collect())?),
        Value::Map(entries) => {
            let entry = |(key, value): &(Value, Value)| {
                let key = if key.is_text() { json(key)? } else { json(&json(key)?.into())? };
                Ok(format!("{key}:{}", json(value)?))
            };
            format!("{{{}}}", list(entries.iter().map(entry).collect())?)
        }
        Value::Tag(..) => allback::spelled_out(value.clone())?.to_string(),
        other => serde_json::to_string(other).map_err(|_| refuse())?,
    })
}

#[test]
fn a_prover_is_told_an_integer_beyond_64_bits_by_its_digits() {
    let counts = Value::serialized(&(1_u128 << 64, i128::MIN, u64::MAX)).unwrap();
    let digits = format!(r#"["{}","{}",{}]"#, 1_u128 << 64, i128::MIN, u64::MAX);
    assert_eq!(json(&counts).unwrap(), digits);
}
