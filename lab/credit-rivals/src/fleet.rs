//! A fleet without faults, in rounds. In a round each bank applies one log entry: it takes what was
//! sent in the round before, and one commit from each worker. So a round is one hop between banks.

use std::collections::BTreeMap;
use std::{fmt, mem};

use serde::Serialize;

use crate::schemes::{HOME, Scheme, Stall};
use crate::tree::{Task, Tree};

pub struct Setup {
    pub tree: Tree,
    pub banks: usize,
    pub note_units: u32,
    pub summing: Summing,
    pub seed: u64,
}

/// How long a bank adds up its returns before they leave.
#[derive(Clone, Copy)]
pub enum Summing {
    /// Each commit's returns are messages of their own.
    Never,
    /// So many rounds, but only one if the bank has no tasks.
    Every(usize),
}

#[derive(Debug, Default)]
pub struct Figures {
    pub tasks: usize,
    pub rounds: usize,
    /// Of all tasks' shares, encoded, without the account's id.
    pub share_bytes: usize,
    /// Books, cells or fractions in all banks at once.
    pub peak_records: usize,
    pub peak_bank_bytes: usize,
    /// Commits that had to wait for another bank.
    pub waits: usize,
    /// By bank.
    pub received: Vec<Load>,
    /// Messages of credit that no task going the same way could have taken along.
    pub lone_messages: usize,
    /// From the last task's commit to the account's closing.
    pub unwind_hops: usize,
}

/// The credit that a bank got from other banks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub messages: usize,
    /// The numbers in those messages, each of which the bank must enter in its books.
    pub sums: usize,
    pub bytes: usize,
}

/// The job cannot go on, for a share could not be split.
#[derive(Debug)]
pub struct Exhausted {
    pub depth: u32,
}

/// Runs one job to its verdict.
///
/// # Panics
/// If the account closes early or never, or a bank keeps records of it afterwards.
pub fn run<S: Scheme>(setup: Setup) -> Result<Figures, Exhausted> {
    let mut fleet = Fleet::<S>::new(setup);
    loop {
        let unwinding = fleet.unfinished == 0;
        fleet.figures.unwind_hops += usize::from(unwinding);
        assert!(!unwinding || !fleet.mail.is_empty(), "the account never closes");
        if fleet.next_round()? {
            break;
        }
    }
    assert_eq!(fleet.unfinished, 0, "the account closed early");
    assert!(fleet.banks.iter().all(|bank| bank.scheme.records() == 0), "records were left behind");
    Ok(fleet.figures)
}

impl Figures {
    pub fn busiest(&self) -> Load {
        *self.received.iter().max_by_key(|load| load.sums).expect("a fleet has banks")
    }
}

const WORKERS_PER_BANK: usize = 16;
const TASKS_PER_COMMIT: usize = 8;
/// Encoding every bank's books in every round would take most of the time.
const ROUNDS_PER_WEIGHING: usize = 16;

struct Fleet<S: Scheme> {
    setup: Setup,
    banks: Vec<Bank<S>>,
    mail: Vec<Letter<S>>,
    unfinished: usize,
    figures: Figures,
}

struct Bank<S: Scheme> {
    scheme: S,
    workers: Vec<Worker<S>>,
    /// The workers share it, newest task first, so none idles while its bank has work.
    stack: Vec<(Task, S::Share)>,
    /// Slow tasks, by the round in which they end.
    slow: BTreeMap<usize, Vec<(Task, S::Share)>>,
    unfinished: usize,
}

/// The commit being made: the shares of the tasks that ended, and the tasks that began.
struct Worker<S: Scheme> {
    ended: Vec<S::Share>,
    began: Vec<Task>,
}

struct Letter<S: Scheme> {
    from: usize,
    to: usize,
    content: Content<S>,
}

enum Content<S: Scheme> {
    Task { task: Task, share: S::Share },
    Credit(S::Message),
}

impl<S: Scheme> Fleet<S> {
    fn new(setup: Setup) -> Self {
        let worker = |_| Worker { ended: vec![], began: vec![] };
        let bank = |bank| Bank {
            scheme: S::new(bank, setup.note_units),
            workers: (0..WORKERS_PER_BANK).map(worker).collect(),
            stack: vec![],
            slow: BTreeMap::new(),
            unfinished: 0,
        };
        let mut banks: Vec<Bank<S>> = (0..setup.banks).map(bank).collect();
        let share = banks[HOME].scheme.open();
        banks[HOME].push(Task::root(setup.seed), share, 0);
        let figures =
            Figures { received: vec![Load::default(); setup.banks], ..Figures::default() };
        Fleet { setup, banks, mail: vec![], unfinished: 1, figures }
    }

    /// Tells whether the account closed.
    fn next_round(&mut self) -> Result<bool, Exhausted> {
        self.figures.rounds += 1;
        let round = self.figures.rounds;
        self.deliver_mail();
        let mut closed = false;
        for bank in 0..self.banks.len() {
            if self.banks[bank].unfinished > 0 {
                let Bank { stack, slow, .. } = &mut self.banks[bank];
                stack.extend(slow.remove(&round).unwrap_or_default());
                (0..WORKERS_PER_BANK).try_for_each(|worker| self.commit(bank, worker))?;
            }
            closed |= self.banks[bank].scheme.settle();
            match self.setup.summing {
                Summing::Every(n)
                    if !round.is_multiple_of(n) && self.banks[bank].unfinished > 0 => {}
                _ => self.post_credit(bank),
            }
        }
        let records = self.banks.iter().map(|bank| bank.scheme.records()).sum();
        self.figures.peak_records = self.figures.peak_records.max(records);
        if round.is_multiple_of(ROUNDS_PER_WEIGHING) {
            let bytes = self.banks.iter().map(|bank| weigh(&bank.scheme));
            self.figures.peak_bank_bytes = bytes.fold(self.figures.peak_bank_bytes, usize::max);
        }
        Ok(closed)
    }

    fn deliver_mail(&mut self) {
        let mail = mem::take(&mut self.mail);
        let tasks = mail.iter().filter(|letter| matches!(letter.content, Content::Task { .. }));
        let mut task_routes: Vec<_> = tasks.map(|letter| (letter.from, letter.to)).collect();
        task_routes.sort_unstable();
        for Letter { from, to, content } in mail {
            let bank = &mut self.banks[to];
            match content {
                Content::Task { task, share } => {
                    bank.scheme.share_arrived(from);
                    bank.push(task, share, self.figures.rounds);
                }
                Content::Credit(message) => {
                    let load = &mut self.figures.received[to];
                    load.messages += 1;
                    load.sums += S::sums(&message);
                    load.bytes += weigh(&message);
                    let is_alone = task_routes.binary_search(&(from, to)).is_err();
                    self.figures.lone_messages += usize::from(is_alone);
                    bank.scheme.receive(from, message);
                }
            }
        }
    }

    fn commit(&mut self, from: usize, index: usize) -> Result<(), Exhausted> {
        let Bank { scheme, workers, stack, unfinished, .. } = &mut self.banks[from];
        let worker = &mut workers[index];
        let is_retry = !worker.ended.is_empty();
        if !is_retry {
            let newest = stack.len().saturating_sub(TASKS_PER_COMMIT);
            for (task, share) in stack.drain(newest..) {
                self.setup.tree.spawn(&task, &mut worker.began);
                self.figures.share_bytes += weigh(&share);
                worker.ended.push(share);
            }
        }
        let (ended, began) = (worker.ended.len(), worker.began.len());
        if ended == 0 {
            return Ok(());
        }
        let shares = match scheme.commit(index, &mut worker.ended, began) {
            Ok(shares) => shares,
            Err(Stall::Waiting) => {
                self.figures.waits += usize::from(!is_retry);
                return Ok(());
            }
            Err(Stall::Exhausted) => return Err(Exhausted { depth: worker.began[0].depth }),
        };
        assert_eq!((worker.ended.len(), shares.len()), (0, began));
        *unfinished -= ended;
        self.unfinished = self.unfinished + began - ended;
        self.figures.tasks += ended;

        for (task, share) in mem::take(&mut worker.began).into_iter().zip(shares) {
            let to = task.key.map_or(from, |key| key as usize % self.banks.len());
            if to == from {
                self.banks[to].push(task, share, self.figures.rounds);
            } else {
                self.mail.push(Letter { from, to, content: Content::Task { task, share } });
            }
        }
        if let Summing::Never = self.setup.summing {
            self.post_credit(from);
        }
        Ok(())
    }

    fn post_credit(&mut self, from: usize) {
        for (to, message) in self.banks[from].scheme.take_messages() {
            self.mail.push(Letter { from, to, content: Content::Credit(message) });
        }
    }
}

impl<S: Scheme> Bank<S> {
    fn push(&mut self, task: Task, share: S::Share, round: usize) {
        match task.extra_rounds {
            0 => self.stack.push((task, share)),
            extra => self.slow.entry(round + extra).or_default().push((task, share)),
        }
        self.unfinished += 1;
    }
}

/// Its size in the encoding that banks use.
fn weigh(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("plain data can be encoded")
}

impl fmt::Display for Summing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Summing::Never => write!(f, "with each commit"),
            Summing::Every(1) => write!(f, "summed, each round"),
            Summing::Every(rounds) => write!(f, "summed, every {rounds} rounds"),
        }
    }
}
