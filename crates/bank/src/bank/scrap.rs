//! Dead tasks, whose jobs and scopes have their credit back. No verdict waits for what is here.
//!
//! They still take memory and have shares of tables, and are cleared away a part at a time.

use std::collections::VecDeque;

use allback_protocol::JobId;
use serde::{Deserialize, Serialize};

use super::holdings::Waiting;
use super::levels::{EscrowMembers, Levels, Members, MembersOf, Stack};
use super::ready_queue::ReadyQueue;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Scrap {
    /// The oldest go first, or steady cancellations could keep a table for ever.
    stacks: VecDeque<Stack>,
    /// The whole queues of jobs, whose levels are still among the [`Members`].
    queues: VecDeque<(JobId, ReadyQueue, Levels)>,
    bytes: usize,
}

impl Scrap {
    pub fn is_empty(&self) -> bool {
        self.stacks.is_empty() && self.queues.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn stacks(&self) -> impl Iterator<Item = &Stack> {
        self.stacks.iter().chain(self.queues.iter().flat_map(|(.., levels)| levels.stacks()))
    }

    pub fn add(&mut self, stack: Stack) {
        self.bytes += stack.bytes();
        self.stacks.extend((stack.len() > 0).then_some(stack));
    }

    pub fn add_queue(&mut self, job: JobId, queue: ReadyQueue, levels: Levels) {
        self.bytes += levels.task_bytes();
        self.queues.extend(levels.best().is_some().then_some((job, queue, levels)));
    }

    pub fn pop(&mut self, scopes: &mut Members, escrows: &mut EscrowMembers) -> Option<Waiting> {
        // One level joins the stacks for each task that leaves, so neither waits for the other to run out.
        if let Some(&mut (job, queue, ref mut levels)) = self.queues.front_mut() {
            self.stacks.extend(levels.take_any(&mut MembersOf { scopes, escrows, job, queue }));
            self.queues.pop_front_if(|(.., levels)| levels.best().is_none());
        }
        let task = self.stacks.front_mut()?.pop_newest().expect("no stack is empty");
        self.stacks.pop_front_if(|stack| stack.len() == 0);
        self.bytes -= task.bytes();
        if self.is_empty() {
            *self = Scrap::default();
        }
        Some(task)
    }
}
