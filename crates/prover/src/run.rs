//! One run of a task: the prover speaks, and the worker does as it says.

use std::os::unix::ffi::OsStrExt;

use allback::{Context, DynamicTask, TableRef};
use serde::Serialize;

use crate::Error;
use crate::message::{self, Message};
use crate::process::{Process, breach};

pub(crate) fn converse(
    process: &mut Process,
    task: &DynamicTask,
    cx: &mut Context,
) -> Result<(), Error> {
    if task.arguments.contains(&b'\n') {
        return Err(Error::Arguments);
    }
    let words = format!("task {} {} : ", task.name, task.tables.len());
    process.give_task(&[words.as_bytes(), &task.arguments], &|| cx.is_cancelled())?;

    // The prover names tables by their index here. Their files last for as long as they are mapped.
    let (mut tables, mut mapped) = (task.tables.clone(), Vec::new());
    loop {
        let line = process.hear(&|| cx.is_cancelled())?;
        let table = |index: usize| {
            let missing = || breach(&line, format!("the task has no table {index}"));
            tables.get(index).cloned().ok_or_else(missing)
        };
        let chosen = |indices: Vec<usize>| indices.into_iter().map(table).collect::<Result<_, _>>();
        match message::parse(&line).map_err(|problem| breach(&line, problem))? {
            Message::Spawn { name, tables, priority, place, arguments } => {
                let (name, arguments, tables) = (name.into(), arguments.into(), chosen(tables)?);
                cx.spawn_at(place, &DynamicTask { name, arguments, tables, priority })?;
            }
            Message::Emit { tables, value } if tables.is_empty() => cx.emit(&value)?,
            Message::Emit { tables, value } => {
                cx.emit(&WithTables { value, tables: chosen(tables)? })?;
            }
            Message::Add(counter, amount) => cx.add(counter, amount),
            Message::Max(counter, value) => cx.max(counter, value),
            Message::Flush(name) => {
                cx.flush(name)?;
                answer(process, &[b"flushed"], cx)?;
            }
            Message::Map(index) => {
                let table = table(index)?;
                let bytes = cx.map(&table)?;
                let path = bytes.path().expect("the worker keeps its tables as files");
                mapped.push(bytes);
                let words = format!("file {} {} ", table.id(), table.len());
                answer(process, &[words.as_bytes(), path.as_os_str().as_bytes()], cx)?;
            }
            Message::Put(len) => {
                cx.check_table_len(len)?;
                let bytes = process.hear_bytes(len, &|| cx.is_cancelled())?;
                tables.push(cx.put(bytes)?);
                answer(process, &[format!("table {}", tables.len() - 1).as_bytes()], cx)?;
            }
            Message::Done => return Ok(()),
            Message::Error(text) => {
                return Err(Error::Reported(String::from_utf8_lossy(text).into()));
            }
        }
    }
}

/// A result that refers to tables.
#[derive(Serialize)]
struct WithTables {
    value: serde_json::Value,
    tables: Vec<TableRef>,
}

fn answer(process: &mut Process, parts: &[&[u8]], cx: &Context) -> Result<(), Error> {
    process.say(parts, &|| cx.is_cancelled())
}
