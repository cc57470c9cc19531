//! Makes a commit: one consistent cut through everything on the worker.
//!
//! After it the bank knows every task that is alive here, so whatever happens to this worker next,
//! the bank can carry on from exactly this point.

use std::collections::VecDeque;
use std::mem;

use allback_protocol::commit::{Commit, Part};
use allback_protocol::task::Spawn;
use allback_protocol::{TaskId, codec};
use bytes::Bytes;

use crate::call::{Call, Emitted};
use crate::tasks::{Changes, State, Tasks, Then};
use crate::ticket::Ticket;

/// One commit stages no more after this much.
const PARTS_BYTES: usize = 1 << 20;

/// As much of one task's effects as this commit stages.
struct Taken {
    parent: usize,
    children: Vec<Call>,
    emitted: Vec<Emitted>,
}

impl Tasks {
    /// Fills in `commit` and encodes it. Also names the flushes that its receipt will acknowledge.
    pub fn cut(&mut self, commit: Commit<'static>) -> (Bytes, Vec<Ticket>) {
        let Changes {
            finished, born, sent, reports, erred, given_up, passed, saved, bytes, ..
        } = mem::take(&mut self.changes);
        let logged: Vec<_> = born.into_iter().filter(|&at| self.log(at)).collect();
        let erred: Vec<_> = erred.into_iter().map(|(at, error)| (at, self.id(at), error)).collect();
        erred.iter().for_each(|&(at, ..)| self.tables.uncarry(&self.held[at].call.tables));
        let (mut parts, ends) = self.take_parts();
        let (kept, dropped) = self.tables.cut();

        let flushes = ends.iter().filter_map(|(parent, then)| match *then {
            Then::Flush(name, ticket) => Some(((self.id(*parent), name), ticket)),
            Then::Finish(_) => None,
        });
        let (flushed, tickets) = flushes.unzip();
        let staged = parts.iter_mut().map(|Taken { parent, children, emitted }| Part {
            parent: self.id(*parent),
            account: self.held[*parent].call.label.recipient(),
            children: children.iter().map(Call::spawn).collect(),
            outputs: emitted.drain(..).map(Emitted::into_output).collect(),
        });
        let commit = Commit {
            finished,
            logged: logged.iter().map(|&at| self.held[at].call.spawn()).collect(),
            sent: sent
                .iter()
                .map(|(call, tables)| Spawn { tables: tables.clone(), ..call.spawn() })
                .collect(),
            reports: reports.into_values().collect(),
            staged: staged.collect(),
            flushed,
            erred: erred.iter().map(|(_, id, error)| (*id, error.clone())).collect(),
            given_up,
            passed,
            saved,
            kept,
            dropped,
            ..commit
        };
        let mut encoded = Vec::with_capacity(bytes + 256);
        codec::append(&mut encoded, &commit);
        drop(commit);

        erred.into_iter().for_each(|(at, ..)| _ = self.held.remove(at));
        for (parent, then) in ends {
            if let Then::Finish(mut rest) = then {
                self.finish(parent, &mut rest);
            }
        }
        (encoded.into(), tickets)
    }

    /// Numbers the task in `held[at]`, if it is alive and the bank does not know of it yet.
    fn log(&mut self, at: usize) -> bool {
        let unlogged = self
            .held
            .get_mut(at)
            .filter(|task| task.id.is_none() && task.state != State::Abandoned);
        let Some(task) = unlogged else { return false };
        task.id = Some(TaskId::local(self.logged));
        self.logged += 1;
        self.tables.carry(&task.call.tables);
        true
    }

    fn id(&self, at: usize) -> TaskId {
        self.held[at].id.expect("every live task was just logged")
    }

    /// The next parts to stage, and what follows for each parent that has no more.
    fn take_parts(&mut self) -> (Vec<Taken>, Vec<(usize, Then)>) {
        let (mut parts, mut ends, mut room) = (Vec::new(), Vec::new(), PARTS_BYTES);
        while room > 0
            && let Some(mut staging) = self.staging.pop_front()
        {
            let children = take_while_room(&mut staging.children, &mut room, Call::bytes);
            let emitted = take_while_room(&mut staging.emitted, &mut room, Emitted::bytes);
            parts.push(Taken { parent: staging.parent, children, emitted });
            if staging.children.is_empty() && staging.emitted.is_empty() {
                ends.push((staging.parent, staging.then));
            } else {
                // To the back, so that a small flush does not wait for a huge fan-out.
                self.staging.push_back(staging);
            }
        }
        (parts, ends)
    }
}

fn take_while_room<T>(items: &mut VecDeque<T>, room: &mut usize, bytes: fn(&T) -> usize) -> Vec<T> {
    let fits = |item: &&T| std::mem::replace(room, room.saturating_sub(bytes(item))) > 0;
    let count = items.iter().take_while(fits).count();
    items.drain(..count).collect()
}
