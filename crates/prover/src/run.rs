//! One run of a task: the prover speaks, and the worker does as it says.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use allback::{Context, DynamicTask, Mapped, Prioritized, TableBytes, TableRef};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::Error;
use crate::message::{self, Child, Message, Types};
use crate::process::{Process, breach};

pub(crate) fn converse(
    process: &mut Process,
    types: &Types,
    task: &DynamicTask,
    cx: &mut Context,
) -> Result<(), Error> {
    if task.arguments.contains(&b'\n') {
        return Err(Error::Arguments);
    }
    let words = format!("task {} {} : ", task.name, task.tables.len());
    process.give_task(&[words.as_bytes(), &task.arguments], &|| cx.is_cancelled())?;
    Run { process, types, tables: task.tables.clone(), mapped: Vec::new() }.obey(cx, 0)
}

struct Run<'a> {
    process: &'a mut Process,
    types: &'a Types,
    /// The prover names tables by their index here.
    tables: Vec<TableRef>,
    /// A table's file lasts for as long as it is mapped.
    mapped: Vec<Mapped>,
}

/// A result.
#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Output {
    WithTables { value: Value, tables: Vec<TableRef> },
    Plain(Value),
}

impl Run<'_> {
    /// Until the end of the innermost of `nesting` open scopes, or else of the task.
    fn obey(&mut self, cx: &mut Context, nesting: u32) -> Result<(), Error> {
        loop {
            let line = self.process.hear(&|| cx.is_cancelled())?;
            let refuse = |problem: &str| Err(breach(&line, problem.into()));
            match message::parse(&line).map_err(|problem| breach(&line, problem))? {
                Message::Spawn(child) => cx.spawn_at(child.place, &self.task(&line, child)?)?,
                Message::Once(key, goal) => cx.spawn_once(key, &self.task(&line, goal)?)?,
                Message::Scope(then) => {
                    cx.scope(&self.task(&line, then)?, |cx| self.obey(cx, nesting + 1))?;
                }
                Message::Limit(time, instead) => {
                    cx.limit_at(time, instead.place, &self.task(&line, instead)?)?;
                }
                Message::Wait { key, role, goal } => {
                    cx.wait_as(role, key, &self.task(&line, goal)?)?
                }
                Message::Unresolved => {
                    let how = if cx.is_provisional() { "provisional" } else { "final" };
                    self.answer(cx, &[format!("unresolved {} {how}", cx.unresolved()).as_bytes()])?;
                }
                Message::Cancel => cx.cancel_scope()?,
                Message::Results => self.tell_results(cx)?,
                Message::Emit { tables, value } => cx.emit(&self.output(&line, &tables, value)?)?,
                Message::Offer { is_max, name, score, tables, value } => {
                    let offer = if is_max { Context::offer_max } else { Context::offer_min };
                    offer(cx, name, score, &self.output(&line, &tables, value)?)?;
                }
                Message::Best(name) => {
                    let best = cx.best(name).map_or("none".into(), |best| best.to_string());
                    self.answer(cx, &[b"best ", best.as_bytes()])?;
                }
                Message::Add(counter, amount) => cx.add(counter, amount),
                Message::Max(counter, value) => cx.max(counter, value),
                Message::Flush(name) => {
                    cx.flush(name)?;
                    self.answer(cx, &[b"flushed"])?;
                }
                Message::Map(index) => self.map(cx, &self.choose(&line, &[index])?[0])?,
                Message::Read { table, offset, len } => {
                    let table = &self.choose(&line, &[table])?[0];
                    let bytes = cx.read(table, offset..offset.saturating_add(len))?;
                    self.answer(cx, &[format!("bytes {len}\n").as_bytes(), &bytes])?;
                }
                Message::Put(len) => {
                    cx.check_table_len(len)?;
                    let mut writer = cx.writer();
                    self.process.hear_bytes(len, &mut writer, &|| cx.is_cancelled())?;
                    self.put(cx, writer.into())?;
                }
                Message::PutFile(path) => match TableBytes::file(OsStr::from_bytes(path)) {
                    Ok(bytes) => self.put(cx, bytes)?,
                    Err(cause) => return refuse(&format!("that file cannot be read: {cause}")),
                },
                Message::End if nesting == 0 => return refuse("no scope is open"),
                Message::Done if nesting > 0 => return refuse("a scope lacks its `end`"),
                Message::End | Message::Done => return Ok(()),
                Message::Error(text) => {
                    return Err(Error::Reported(String::from_utf8_lossy(text).into()));
                }
            }
        }
    }

    fn map(&mut self, cx: &mut Context, table: &TableRef) -> Result<(), Error> {
        let bytes = cx.map(table)?;
        let path = bytes.path().expect("the worker keeps its tables as files");
        self.mapped.push(bytes);
        let words = format!("file {} {} ", table.id(), table.len());
        self.answer(cx, &[words.as_bytes(), path.as_os_str().as_bytes()])
    }

    fn put(&mut self, cx: &mut Context, bytes: TableBytes) -> Result<(), Error> {
        self.tables.push(cx.put(bytes)?);
        self.answer(cx, &[format!("table {}", self.tables.len() - 1).as_bytes()])
    }

    fn tell_results(&mut self, cx: &Context) -> Result<(), Error> {
        let outputs = cx.results::<Output>()?;
        let how = if cx.scope_was_cancelled() { "cancelled" } else { "done" };
        self.answer(cx, &[format!("results {} {how}", outputs.len()).as_bytes()])?;
        outputs.into_iter().try_for_each(|output| {
            let (value, tables) = match output {
                Output::WithTables { value, tables } => (value, tables),
                Output::Plain(value) => (value, Vec::new()),
            };
            let line = format!("result {} {} : {value}", self.tables.len(), tables.len());
            self.tables.extend(tables);
            self.answer(cx, &[line.as_bytes()])
        })
    }

    fn output(&self, line: &[u8], tables: &[usize], value: Value) -> Result<Output, Error> {
        Ok(match tables {
            [] => Output::Plain(value),
            _ => Output::WithTables { value, tables: self.choose(line, tables)? },
        })
    }

    fn task(&self, line: &[u8], child: Child) -> Result<Prioritized, Error> {
        let Child { name, tables, priority, arguments, .. } = child;
        let tables = self.choose(line, &tables)?;
        let own = || (name, self.types.get(name).map_or("", String::as_str));
        let (name, version) = name.split_once('@').unwrap_or_else(own);
        Ok(DynamicTask {
            name: name.into(),
            shape: version.into(),
            arguments: arguments.into(),
            tables,
            priority: 0,
        }
        .with_priority(priority))
    }

    fn choose(&self, line: &[u8], indices: &[usize]) -> Result<Vec<TableRef>, Error> {
        let table = |&index: &usize| {
            let missing = || breach(line, format!("the task has no table {index}"));
            self.tables.get(index).cloned().ok_or_else(missing)
        };
        indices.iter().map(table).collect()
    }

    fn answer(&mut self, cx: &Context, parts: &[&[u8]]) -> Result<(), Error> {
        self.process.say(parts, &|| cx.is_cancelled())
    }
}
