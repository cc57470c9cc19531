//! The worker's side of the link: it makes the calls of a Python task on the real [`Context`].

use std::collections::HashMap;
use std::io::Write;
use std::ops::Range;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use allback::{
    Context, DynamicTask, Mapped, PendingTable, Place, Prioritized, TableBytes, TableRef,
    TableWriter,
};
use serde::Serialize;
use serde_bytes::ByteBuf;

use super::ring::End;
use super::wire::{
    Call, Child, Closing, Exception, FOREIGN, Fault, Given, Method, Notice, Number, Output,
    Request, Source, Table, Task, complete,
};
use crate::grace::Grace;
use crate::mending::Lineage;
use crate::process::{IsCancelled, Process, breach};
use crate::{Error, mending, program};

/// How often the worker looks at a process that has not rung. That is how it hears of what a busy task has dropped.
const POLL: Duration = Duration::from_millis(25);
/// A cancelled task has as long to notice that as its process took to start, within these bounds, whatever its [`Grace`].
const NOTICE: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(1);

pub(crate) struct Link {
    end: End,
    /// How long a task that is cancelled has to return, which spares its process.
    notice: Duration,
    held: Held,
}

/// What the process has objects for. Each stays until Python has freed that, whichever task is running by then.
#[derive(Default)]
struct Held {
    next: Number,
    tables: HashMap<Number, TableRef>,
    views: HashMap<Number, Mapped>,
    writers: HashMap<Number, TableWriter>,
    pending: HashMap<Number, PendingTable>,
}

impl Link {
    /// Answers the greeting of a process that was `started` then, and waits until it has loaded its tasks.
    pub fn open(
        process: &mut Process,
        started: Instant,
        is_cancelled: IsCancelled,
    ) -> Result<(Link, Vec<(String, String)>), Error> {
        let end =
            End::create().and_then(|(end, file)| process.send_files(&[file.as_fd()]).map(|()| end));
        let end = end.map_err(|cause| Error::Unfit(cause.to_string()))?;
        let mut link = Link { end, notice: Duration::ZERO, held: Held::default() };
        loop {
            match link.hear(process, is_cancelled)? {
                None => {}
                Some(Request::Ready(types)) => {
                    link.notice = started.elapsed().clamp(NOTICE.start, NOTICE.end);
                    return Ok((link, types));
                }
                Some(_) => return Err(garbled()),
            }
        }
    }

    /// Runs one task. `program` ends in the table that it came in, if any.
    pub fn run(
        &mut self,
        process: &mut Process,
        task: &DynamicTask,
        program: Option<&Lineage>,
        grace: &mut Grace,
        cx: &mut Context,
    ) -> Result<(), Error> {
        let tables = self.held.lend_all(task.tables.iter().cloned());
        let (name, arguments) = (task.name.clone(), task.arguments.clone().into());
        let (depth, slots, is_in_escrow) = (cx.depth(), cx.slots(), cx.is_in_escrow());
        self.notify(&Notice::Task(Task { name, arguments, tables, depth, slots, is_in_escrow }));
        process.has_spoken = false;
        let result = self.obey(process, program, grace, cx);
        // A process that has taken its task has begun on it, so a crash is that task's.
        process.has_spoken |= result.is_err() && self.end.is_all_taken();
        result
    }

    /// Whether an idle process has its variables as its import has left them. A task without a name asks that.
    pub fn is_as_imported(
        &mut self,
        process: &mut Process,
        is_cancelled: IsCancelled,
    ) -> Result<bool, Error> {
        self.notify(&Notice::Task(Task::default()));
        loop {
            match self.hear(process, is_cancelled)? {
                None => {}
                Some(Request::Done(change)) => return Ok(change.is_none()),
                Some(_) => return Err(garbled()),
            }
        }
    }

    /// Lets go of what the process has dropped since its last task, and says whether it still has anything.
    pub fn tidy(&mut self) -> bool {
        _ = self.next_request();
        let Held { tables, views, writers, pending, .. } = &self.held;
        tables.len() + views.len() + writers.len() + pending.len() > 0
    }

    fn obey(
        &mut self,
        process: &mut Process,
        program: Option<&Lineage>,
        grace: &mut Grace,
        cx: &mut Context,
    ) -> Result<(), Error> {
        let (mut looked_at, mut is_cancelled) = (Instant::now(), false);
        let mut is_draining = false;
        loop {
            let request = self.hear(process, &|| false)?;
            let first_new = self.held.next;
            let mut calls = Calls { held: &mut self.held, program };
            process.has_spoken |= request.is_some();
            if request.as_ref().is_some_and(may_outlast_a_failure) {
                process.ensure_unmisled()?;
            }
            match request {
                None => {}
                Some(Request::Tell(Method::Keeping)) => grace.note_keeping(),
                Some(Request::Tell(method)) => _ = calls.make(method, cx)?,
                Some(Request::Ask(method)) => {
                    let answer =
                        calls.make(method, cx).unwrap_or_else(|it| encode(Err::<(), _>(it)));
                    self.notify(&Notice::Answer(answer, first_new..self.held.next));
                }
                Some(Request::Done(None)) => return Ok(()),
                Some(Request::Done(Some(traceback))) => {
                    // So that in the job's log the error comes after what led to it.
                    process.stderr.catch_up();
                    process.spent_at = Some(Instant::now());
                    return Err(Error::Reported(traceback));
                }
                Some(_) => return Err(garbled()),
            }
            if is_cancelled && grace.is_over(cx) && looked_at.elapsed() >= self.notice {
                return Err(allback::Error::Cancelled.into());
            }
            if !is_cancelled && looked_at.elapsed() >= POLL {
                (looked_at, is_cancelled) = (Instant::now(), cx.is_cancelled());
                if is_cancelled {
                    self.notify(&Notice::Cancelled);
                } else if !is_draining && cx.is_draining() {
                    is_draining = true;
                    self.notify(&Notice::Draining);
                }
            }
        }
    }

    fn notify(&mut self, notice: &Notice) {
        self.end.send(notice);
        self.end.bell().ring();
    }

    /// The next request. If there is none, this waits for a while and gives none.
    fn hear(
        &mut self,
        process: &mut Process,
        is_cancelled: IsCancelled,
    ) -> Result<Option<Request>, Error> {
        process.look(is_cancelled)?;
        let seen = self.end.bell().count();
        self.end.flush();
        let request = self.next_request()?;
        if request.is_none() {
            self.end.bell().wait(seen, POLL);
            // The count is read again, since a process may say its last and end between the two.
            let is_silent = || self.end.bell().count() == seen;
            if is_silent() && process.has_exited() && is_silent() {
                return Err(process.ended());
            }
        }
        Ok(request)
    }

    /// Does at once what belongs to no task.
    fn next_request(&mut self) -> Result<Option<Request>, Error> {
        loop {
            match self.end.receive().map_err(|_| garbled())? {
                Some(Request::Release(number)) => self.held.release(number),
                Some(Request::Write(number, bytes)) => {
                    let writer = self.held.writers.get_mut(&number).ok_or_else(Fault::was_put)?;
                    writer.write_all(&bytes).expect("a table's writer never fails");
                }
                other => return Ok(other),
            }
        }
    }
}

impl Held {
    fn lend(&mut self, table: TableRef) -> Table {
        let (id, account, len) = (table.id(), table.account(), table.len());
        Table { number: add(&mut self.next, &mut self.tables, table), id, account, len }
    }

    fn lend_all(&mut self, tables: impl IntoIterator<Item = TableRef>) -> Vec<Table> {
        tables.into_iter().map(|table| self.lend(table)).collect()
    }

    fn release(&mut self, number: Number) {
        self.tables.remove(&number);
        self.views.remove(&number);
        self.writers.remove(&number);
        self.pending.remove(&number);
    }

    fn table(&self, number: Number) -> Result<&TableRef, Fault> {
        Ok(self.tables.get(&number).ok_or(allback::Error::ForeignTable)?)
    }

    fn tables(&self, numbers: &[Number]) -> Result<Vec<TableRef>, Fault> {
        numbers.iter().map(|&number| self.table(number).cloned()).collect()
    }

    fn bytes(&mut self, given: Given) -> Result<TableBytes, Fault> {
        match given {
            Given::Bytes(bytes) => Ok(bytes.into_vec().into()),
            Given::Written(it) => Ok(self.writers.remove(&it).ok_or_else(Fault::was_put)?.into()),
            Given::File(path) => TableBytes::file(path).map_err(|cause| {
                Fault(Exception::AllbackError, format!("the worker cannot read that file: {cause}"))
            }),
        }
    }
}

/// Turns the process's numbers and names into tables and tasks.
struct Calls<'a> {
    held: &'a mut Held,
    program: Option<&'a Lineage>,
}

impl Calls<'_> {
    /// Gives the encoded answer.
    fn make(&mut self, method: Method, cx: &mut Context) -> Result<ByteBuf, Fault> {
        let held = &mut *self.held;
        match method {
            Method::Spawn(child) => self.spawn(child, cx)?,
            Method::Limit(time, call) => cx.limit_at(time, place(&call), &self.task(call)?)?,
            Method::OnFailure(call) => cx.on_failure_at(place(&call), &self.task(call)?)?,
            Method::Checkpoint(rest) => cx.checkpoint(&self.task(rest)?)?,
            Method::Excuse => cx.excuse(),
            Method::Keeping => {}
            Method::CancelScope => cx.cancel_scope()?,
            Method::Flush(name) => cx.flush(name)?,
            Method::Emit(body, tables) => cx.emit(&Output(body, held.tables(&tables)?))?,
            Method::Offer { is_max, name, score, body, tables } => {
                let offer = if is_max { Context::offer_max } else { Context::offer_min };
                offer(cx, &name, score, &Output(body, held.tables(&tables)?))?;
            }
            Method::Add(name, amount) => cx.add(&name, amount),
            Method::Max(name, value) => cx.max(&name, value),
            Method::Best(name) => return answer(cx.best(&name)),
            Method::Results => {
                let lend = |Output(body, tables)| (body, held.lend_all(tables));
                return answer(Vec::from_iter(cx.results()?.into_iter().map(lend)));
            }
            Method::Closing => {
                return answer(Closing {
                    was_cancelled: cx.scope_was_cancelled(),
                    unresolved: cx.unresolved(),
                    is_provisional: cx.is_provisional(),
                });
            }
            Method::Worker => return answer(cx.worker().to_string()),
            Method::Writer => return answer(add(&mut held.next, &mut held.writers, cx.writer())),
            Method::Put(given, inner) => {
                let inner = held.tables(&inner)?;
                // First, so that a writer is not used up if they are too many.
                TableRef::check_count(&inner)?;
                let bytes = held.bytes(given)?;
                let put = if inner.is_empty() { cx.put(bytes) } else { cx.put_with(bytes, &inner) };
                return answer(held.lend(put?));
            }
            Method::StartPut(given) => {
                let pending = cx.start_put(held.bytes(given)?)?;
                return answer(add(&mut held.next, &mut held.pending, pending));
            }
            Method::FinishPut(number) => {
                let pending = held.pending.remove(&number).ok_or_else(Fault::was_put)?;
                return answer(held.lend(cx.finish_put(pending)?));
            }
            Method::PutObject(location, cleanup) => {
                let table = cx.put_object(location, &self.task(cleanup)?)?;
                return answer(self.held.lend(table));
            }
            Method::References(table) => {
                let inner = cx.references(held.table(table)?)?;
                return answer(held.lend_all(inner));
            }
            Method::Read(table, range) => {
                return answer(serde_bytes::Bytes::new(&cx.read(held.table(table)?, range)?));
            }
            Method::Map { table, has_copy } => {
                let view = cx.map(held.table(table)?)?;
                let copy = || Source::Bytes(view.to_vec().into());
                let source = (!has_copy).then(|| view.path().map_or_else(copy, Source::File));
                return answer((add(&mut held.next, &mut held.views, view), source));
            }
        }
        answer(())
    }

    fn spawn(&self, mut child: Child, cx: &mut Context) -> Result<(), Fault> {
        if let Child::Once(key, _) | Child::Wait(_, key, _) = &mut child {
            self.program.iter().for_each(|it| it.respell(key));
        }
        match child {
            Child::Plain(call) => Ok(cx.spawn_at(place(&call), &self.task(call)?)?),
            Child::Once(tag, call) => Ok(cx.spawn_once(tag, &self.task(call)?)?),
            Child::Wait(role, key, call) => Ok(cx.wait_as(role, key, &self.task(call)?)?),
            Child::Scope(then, members) => cx.scope(&self.task(then)?, |cx| {
                members.into_iter().try_for_each(|member| self.spawn(member, cx))
            }),
        }
    }

    fn task(&self, call: Call) -> Result<Prioritized, Fault> {
        let Call { name, shape, arguments, tables, options } = call;
        let (arguments, tables) = (arguments.into_vec(), self.held.tables(&tables)?);
        let task = match self.program.filter(|_| !shape.starts_with(FOREIGN)) {
            None => DynamicTask { name, shape, arguments, tables, priority: 0 },
            Some(it) => {
                program::task(mending::shaped(&name, &shape), arguments, tables, &it.tables)
            }
        };
        Ok(complete(task, options))
    }
}

/// The others count for nothing unless the run succeeds. They are frequent, and so are spared two system calls.
fn may_outlast_a_failure(request: &Request) -> bool {
    use Method::{Add, Emit, Keeping, Max, Spawn};
    !matches!(
        request,
        Request::Tell(Spawn(_) | Emit(..) | Add(..) | Max(..) | Keeping) | Request::Done(Some(_))
    )
}

fn add<T>(next: &mut Number, to: &mut HashMap<Number, T>, it: T) -> Number {
    to.insert(*next, it);
    std::mem::replace(next, *next + 1)
}

fn place(call: &Call) -> Place {
    let (_, key, ..) = call.options;
    key.map_or(Place::Anywhere, Place::Key)
}

fn answer(value: impl Serialize) -> Result<ByteBuf, Fault> {
    Ok(encode(Ok(value)))
}

fn encode(answer: Result<impl Serialize, Fault>) -> ByteBuf {
    postcard::to_stdvec(&answer).expect("every answer can be encoded").into()
}

fn garbled() -> Error {
    breach(b"", "the memory that it shares with its worker has been overwritten".into())
}
