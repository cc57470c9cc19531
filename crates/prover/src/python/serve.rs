//! The worker's side of the link: it makes the calls of a Python task on the real [`Context`].

use std::collections::HashMap;
use std::io::Write;
use std::ops::Range;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use allback::{
    Context, DynamicTask, Mapped, PendingTable, Place, Prioritized, TableBytes, TableId, TableRef,
    TableWriter,
};
use serde::Serialize;
use serde_bytes::ByteBuf;

use super::ring::End;
use super::wire::{
    AWAY, Call, Child, Closing, Exception, FOREIGN, Fault, Given, Method, Notice, Number, Output,
    Request, Source, Table, Task, complete,
};
use crate::batch::Member;
use crate::grace::Grace;
use crate::keepsakes::Keepsake;
use crate::mending::Lineage;
use crate::process::{IsCancelled, Process, breach};
use crate::{Error, mending, program};

/// How often the worker looks at a process that has not rung. That is how it hears of what a busy task has dropped.
const POLL: Duration = Duration::from_millis(25);
/// A cancelled task has as long to notice that as its process took to start, within these bounds, whatever its [`Grace`].
const NOTICE: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(1);
/// A cancelled task may be what keeps its batch from ending. The others wait for twice the longest batch so far, within these bounds.
const STRAGGLING: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(20);

pub(crate) struct Link {
    end: End,
    /// How long a task that is cancelled has to return, which spares its process.
    notice: Duration,
    longest_batch: Duration,
    held: Held,
}

/// What the process has objects for. Each stays until Python has freed that, whichever task is running by then.
#[derive(Default)]
struct Held {
    next: Number,
    /// The first that [`Link::new_keepsakes`] has yet to look at.
    unseen: Number,
    tables: HashMap<Number, TableRef>,
    /// Each with the account of its table.
    views: HashMap<Number, (Mapped, TableId)>,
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
        let mut link = Link {
            end,
            notice: Duration::ZERO,
            longest_batch: Duration::ZERO,
            held: Held::default(),
        };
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

    /// Runs one task, or a batch.
    pub fn run(
        &mut self,
        process: &mut Process,
        members: &mut [Member],
        is_batch: bool,
        grace: &mut Grace,
    ) -> Result<(), Error> {
        let mut given = |Member { task, cx, .. }: &Member| {
            let tables = self.held.lend_all(task.tables.iter().cloned());
            let (name, arguments) = (task.name.clone(), task.arguments.clone().into());
            Task { name, arguments, tables, depth: cx.depth(), slots: cx.slots() }
        };
        let notice = match is_batch {
            true => Notice::Batch(members.iter().map(given).collect()),
            false => Notice::Task(given(&members[0])),
        };
        self.notify(&notice);
        process.has_spoken = false;
        let began = is_batch.then(Instant::now);
        let result = self.obey(process, members, grace);
        self.longest_batch =
            began.map_or(Duration::ZERO, |it| it.elapsed()).max(self.longest_batch);
        // A process that has taken its task has begun on it, so a crash is that task's.
        process.has_spoken |= result.is_err() && self.end.is_all_taken();
        result
    }

    /// Lets go of what the process has dropped since its last task, and gives what it still has.
    pub fn tidy(&mut self) -> Vec<Keepsake> {
        _ = self.next_request();
        let held @ Held { tables, views, writers, pending, .. } = &self.held;
        let numbers = tables.keys().chain(views.keys()).chain(writers.keys()).chain(pending.keys());
        numbers.filter_map(|&it| held.keepsake(it)).collect()
    }

    /// What it still has of all that it has got since the last call.
    pub fn new_keepsakes(&mut self) -> Vec<Keepsake> {
        let first = std::mem::replace(&mut self.held.unseen, self.held.next);
        (first..self.held.next).filter_map(|it| self.held.keepsake(it)).collect()
    }

    fn obey(
        &mut self,
        process: &mut Process,
        members: &mut [Member],
        grace: &mut Grace,
    ) -> Result<(), Error> {
        let (mut looked_at, mut cancelled) = (Instant::now(), Vec::<(usize, Instant)>::new());
        let (mut speaker, mut wanted) = (0, None);
        let (mut draining, mut must_stay) = (Vec::new(), false);
        loop {
            let request = self.hear(process, &|| false)?;
            let first_new = self.held.next;
            let Member { program, cx, error, .. } = members.get_mut(speaker).ok_or_else(garbled)?;
            let mut calls = Calls { held: &mut self.held, program: *program };
            process.has_spoken |= request.is_some();
            if request.as_ref().is_some_and(may_outlast_a_failure) {
                process.ensure_unmisled()?;
            }
            match request {
                None => {}
                Some(Request::Member(at)) => speaker = at as usize,
                Some(Request::Tell(Method::Batch(batch))) => wanted = Some(batch),
                Some(Request::Tell(Method::Fail(text))) => *error = Some(Error::Reported(text)),
                Some(Request::Tell(Method::Stay)) => must_stay = true,
                Some(Request::Tell(Method::Keeping)) => grace.note_keeping(),
                Some(Request::Tell(method)) => _ = calls.make(method, cx)?,
                Some(Request::Ask(method)) => {
                    let answer =
                        calls.make(method, cx).unwrap_or_else(|it| encode(Err::<(), _>(it)));
                    self.notify(&Notice::Answer(answer, first_new..self.held.next));
                }
                Some(Request::Done(None)) => {
                    return wanted.map_or(Ok(()), |it| Err(Error::Batched(it)));
                }
                Some(Request::Done(Some(traceback))) => {
                    // So that in the job's log the error comes after what led to it.
                    process.stderr.catch_up();
                    process.spent_at = (!must_stay).then(Instant::now);
                    return Err(Error::Reported(traceback));
                }
                Some(_) => return Err(garbled()),
            }
            if let Some(&(first, since)) = cancelled.first() {
                let is_over = match cancelled.last().filter(|_| cancelled.len() == members.len()) {
                    Some((_, last)) => {
                        grace.is_over(members[first].cx) && last.elapsed() >= self.notice
                    }
                    None => {
                        since.elapsed()
                            >= (2 * self.longest_batch).clamp(STRAGGLING.start, STRAGGLING.end)
                    }
                };
                if is_over {
                    return Err(allback::Error::Cancelled.into());
                }
            }
            if cancelled.len() < members.len() && looked_at.elapsed() >= POLL {
                looked_at = Instant::now();
                for (at, Member { cx, .. }) in members.iter().enumerate() {
                    if cancelled.iter().any(|it| it.0 == at) {
                        cx.linger(false);
                    } else if cx.is_cancelled() {
                        cancelled.push((at, looked_at));
                        self.notify(&Notice::Cancelled(at as u32));
                    } else if !draining.contains(&at) && cx.is_draining() {
                        draining.push(at);
                        self.notify(&Notice::Draining(at as u32));
                    }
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

    fn keepsake(&self, number: Number) -> Option<Keepsake> {
        if self.writers.contains_key(&number) || self.pending.contains_key(&number) {
            return Some(Keepsake::Draft(number));
        }
        let viewed = || self.views.get(&number).map(|it| it.1);
        self.tables.get(&number).map(TableRef::account).or_else(viewed).map(Keepsake::Table)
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
            Method::Limit(time, mut call) => {
                cx.limit_at(time, take_place(&mut call), &self.task(call)?)?
            }
            Method::OnFailure(mut call) => {
                cx.on_failure_at(take_place(&mut call), &self.task(call)?)?
            }
            Method::Checkpoint(rest) => cx.checkpoint(&self.task(rest)?)?,
            Method::Excuse => cx.excuse(),
            // A run that this cancels has its grace like any other, which spares the process.
            Method::SkipRecheck => _ = cx.skip_recheck(),
            Method::Stay | Method::Keeping | Method::Batch(_) | Method::Fail(_) => {}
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
                let table = held.table(table)?;
                let (view, account) = (cx.map(table)?, table.account());
                let copy = || Source::Bytes(view.to_vec().into());
                let source = (!has_copy).then(|| view.path().map_or_else(copy, Source::File));
                return answer((add(&mut held.next, &mut held.views, (view, account)), source));
            }
        }
        answer(())
    }

    fn spawn(&self, mut child: Child, cx: &mut Context) -> Result<(), Fault> {
        if let Child::Once(key, _) | Child::Wait(_, key, _) = &mut child {
            self.program.iter().for_each(|it| it.respell(key));
        }
        match child {
            Child::Plain(mut call) => Ok(cx.spawn_at(take_place(&mut call), &self.task(call)?)?),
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
        Ok(complete(task, options)?)
    }
}

/// The others count for nothing unless the run succeeds. They are frequent, and so are spared two system calls.
fn may_outlast_a_failure(request: &Request) -> bool {
    use Method::{Add, Emit, Keeping, Max, Spawn};
    !matches!(
        request,
        Request::Tell(Spawn(_) | Emit(..) | Add(..) | Max(..) | Keeping)
            | Request::Member(_)
            | Request::Done(Some(_))
    )
}

fn add<T>(next: &mut Number, to: &mut HashMap<Number, T>, it: T) -> Number {
    to.insert(*next, it);
    std::mem::replace(next, *next + 1)
}

fn take_place(call: &mut Call) -> Place {
    let (_, key, _, _, tie) = &mut call.options;
    if *tie == AWAY {
        *tie = 0;
        return Place::OtherHost;
    }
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
