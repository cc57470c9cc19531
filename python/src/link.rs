//! This process's side of the link to its worker. The other is in `crates/prover/src/python`.
//!
//! Any thread may use it, and so may a finalizer or a signal's handler in the middle of another call. So nobody
//! waits, runs Python or drops a [`Held`] while it has the lock.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_prover::python::ring::{Bell, End};
use allback_prover::python::wire::{Fault, GREETING, Method, Notice, Number, Request, Task};
use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

use crate::error::{AllbackError, raise};

/// How often a wait looks for a signal that has gone to another thread.
const POLL: Duration = Duration::from_millis(100);

static LINK: OnceLock<Link> = OnceLock::new();
/// A forked child shares the rings, and would garble them.
static IS_FORKED: AtomicBool = AtomicBool::new(false);

pub(crate) struct Link {
    state: Mutex<State>,
    bell: Bell,
}

/// Counts the tasks that have ended. A thread that outlives its task has an old one, and cannot speak for the next.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turn {
    ended: u64,
    /// The task's place in its batch.
    pub member: u32,
}

/// What the worker has given this process to run.
pub(crate) enum Work {
    Task(Task),
    Batch(Vec<Task>),
}

struct State {
    end: End,
    /// That of the last call.
    turn: Turn,
    next_task: Option<Work>,
    /// The places of the running tasks that are cancelled.
    cancelled: Vec<u32>,
    /// The places of those that are to end at their next checkpoint. A batch may have tasks of several jobs.
    draining: Vec<u32>,
    /// Questions are answered in order, so each is known by how many came before it.
    asked: u64,
    answered: u64,
    /// The questions whose callers still wait, with their answers once those have come.
    awaited: HashMap<u64, Option<(ByteBuf, Range<Number>)>>,
}

/// What the worker has said of the running task.
pub(crate) struct Heard {
    pub is_cancelled: bool,
    pub is_draining: bool,
}

/// The worker keeps something for as long as this lives.
pub(crate) struct Held(pub Number);

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(link) = LINK.get().filter(|_| !IS_FORKED.load(Relaxed)) {
            link.state.lock().end.send(&Request::Release(self.0));
        }
    }
}

impl Link {
    /// Greets the worker on standard output, and gets the rings on standard input.
    pub fn connect() -> io::Result<()> {
        extern "C" fn note_fork() {
            IS_FORKED.store(true, Relaxed);
        }
        writeln!(io::stdout(), "{GREETING}")?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut files = RecvAncillaryBuffer::new(&mut space);
        recvmsg(
            io::stdin(),
            &mut [IoSliceMut::new(&mut [0])],
            &mut files,
            RecvFlags::CMSG_CLOEXEC,
        )?;
        let Some(RecvAncillaryMessage::ScmRights(mut files)) = files.drain().next() else {
            return Err(io::Error::other("the worker has gone"));
        };
        let end = End::open(&File::from(files.next().ok_or(io::ErrorKind::InvalidData)?))?;
        let (bell, turn) = (end.bell().clone(), Turn::default());
        let (next_task, cancelled, draining, asked, answered, awaited) = Default::default();
        let state = State { end, turn, next_task, cancelled, draining, asked, answered, awaited };
        LINK.get_or_init(|| Link { state: Mutex::new(state), bell });
        // SAFETY: the handler only stores to an atomic, and an extension is never unloaded.
        unsafe { libc::pthread_atfork(None, None, Some(note_fork)) };
        Ok(())
    }

    pub fn get() -> PyResult<&'static Link> {
        if IS_FORKED.load(Relaxed) {
            let why = "a forked process cannot use its task's context: return to the task";
            return Err(AllbackError::new_err(why));
        }
        LINK.get().ok_or_else(|| AllbackError::new_err("no worker has started this process"))
    }

    /// Sends what belongs to no task, and has the worker look at it.
    pub fn announce(&self, py: Python, request: &Request) -> PyResult<()> {
        self.state.lock().end.send(request);
        self.bell.ring();
        self.await_room(py)
    }

    /// Makes a call without waiting for it, unless the worker is far behind.
    pub fn tell(&self, py: Python, turn: Turn, method: Method) -> PyResult<()> {
        let mut state = self.state.lock();
        state.speak_for(turn)?;
        state.end.send(&Request::Tell(method));
        let is_sent = state.end.flush();
        drop(state);
        if is_sent { Ok(()) } else { self.await_room(py) }
    }

    /// Makes a call, and waits for what it gives.
    pub fn ask<T: DeserializeOwned>(&self, py: Python, turn: Turn, method: Method) -> PyResult<T> {
        let question = self.state.lock().ask(turn, method)?;
        self.bell.ring();
        let answer = self.wait_for(py, |state| state.awaited.get_mut(&question)?.take());
        self.state.lock().forget(question);
        let answer: Result<T, Fault> =
            postcard::from_bytes(&answer?.0).expect("the worker has the same version");
        answer.map_err(raise)
    }

    pub fn heard(&self, turn: Turn) -> PyResult<Heard> {
        let mut state = self.state.lock();
        state.ensure(turn)?;
        state.exchange();
        Ok(Heard {
            is_cancelled: state.cancelled.contains(&turn.member),
            is_draining: state.draining.contains(&turn.member),
        })
    }

    /// The next task. If there is none, this waits for a while and gives none.
    pub fn next_task(&self, py: Python) -> PyResult<Option<(Turn, Work)>> {
        self.look_or_wait(py, &mut |state| Some((state.turn, state.next_task.take()?)))
    }

    pub fn end_task(&self, traceback: Option<String>) {
        let mut state = self.state.lock();
        state.turn = Turn { ended: state.turn.ended + 1, member: 0 };
        state.end.send(&Request::Done(traceback));
        self.bell.ring();
    }

    fn await_room(&self, py: Python) -> PyResult<()> {
        self.wait_for(py, |state| state.end.flush().then_some(()))
    }

    /// Other threads run meanwhile, and so do the handlers of signals. If one of those raises, this does.
    fn wait_for<T>(&self, py: Python, mut it: impl FnMut(&mut State) -> Option<T>) -> PyResult<T> {
        loop {
            if let Some(found) = self.look_or_wait(py, &mut it)? {
                return Ok(found);
            }
        }
    }

    fn look_or_wait<T>(
        &self,
        py: Python,
        look: &mut impl FnMut(&mut State) -> Option<T>,
    ) -> PyResult<Option<T>> {
        let (seen, mut state) = (self.bell.count(), self.state.lock());
        state.exchange();
        let found = look(&mut state);
        drop(state);
        if found.is_none() {
            py.detach(|| self.bell.wait(seen, POLL));
            py.check_signals()?;
        }
        Ok(found)
    }
}

impl State {
    fn ensure(&self, turn: Turn) -> PyResult<()> {
        let has_ended = || AllbackError::new_err("this context's task has ended");
        (turn.ended == self.turn.ended).then_some(()).ok_or_else(has_ended)
    }

    fn speak_for(&mut self, turn: Turn) -> PyResult<()> {
        self.ensure(turn)?;
        if std::mem::replace(&mut self.turn.member, turn.member) != turn.member {
            self.end.send(&Request::Member(turn.member));
        }
        Ok(())
    }

    fn begin(&mut self, work: Work) {
        self.next_task = Some(work);
        self.cancelled.clear();
        self.draining.clear();
    }

    fn ask(&mut self, turn: Turn, method: Method) -> PyResult<u64> {
        self.speak_for(turn)?;
        self.end.send(&Request::Ask(method));
        self.awaited.insert(self.asked, None);
        self.asked += 1;
        Ok(self.asked - 1)
    }

    /// Its caller has the answer, or was interrupted and will never take it.
    fn forget(&mut self, question: u64) {
        if let Some(Some((_, numbers))) = self.awaited.remove(&question) {
            self.release(numbers);
        }
    }

    fn release(&mut self, numbers: Range<Number>) {
        numbers.for_each(|number| self.end.send(&Request::Release(number)));
    }

    /// Sends and takes all that it can without waiting.
    fn exchange(&mut self) {
        self.end.flush();
        while let Some(notice) = self.end.receive().expect("the worker has the same version") {
            match notice {
                Notice::Task(task) => self.begin(Work::Task(task)),
                Notice::Batch(tasks) => self.begin(Work::Batch(tasks)),
                Notice::Cancelled(member) => self.cancelled.push(member),
                Notice::Draining(member) => self.draining.push(member),
                Notice::Answer(bytes, numbers) => {
                    match self.awaited.get_mut(&self.answered) {
                        Some(answer) => *answer = Some((bytes, numbers)),
                        None => self.release(numbers),
                    }
                    self.answered += 1;
                }
            }
        }
    }
}
