//! Jobs that draw one size up to and past its limit. The numbers are those of `docs/limits.md`.

use allback::{Client, Context, Error, JobStatus, Place, TableRef, Task, TaskError, Verdict};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::PATIENCE;

const MIB: usize = 1 << 20;
const MOST_COUNTERS: usize = 1024;
const MOST_OPEN_SCOPES: usize = 100;
const SCOPE_BYTES: usize = 4 * MIB;
const JOB_BYTES: usize = 256 * MIB;
const CHILDREN_BYTES: usize = 1024 * MIB;
/// What a result's encoding adds to a text of 64 KiB or more.
const TEXT_HEADER: usize = 6;

/// A hostile task.
#[derive(Serialize, Deserialize, Clone, Debug)]
pub enum Greed {
    /// Spawns each of these so many times, on other workers.
    Spread(Vec<(usize, Greed)>),
    /// Adds one to the counters with these numbers, whose names have 256 bytes.
    Count {
        first: usize,
        end: usize,
    },
    /// Spawns so many children on its own worker, which all err with a message of this length.
    Rants {
        children: usize,
        bytes: usize,
    },
    Rant(usize),
    /// Emits so many results of this encoded size.
    Emit {
        results: usize,
        bytes: usize,
    },
    /// Runs this in a scope, whose continuation emits how many results it got.
    Gather(Box<Greed>),
    Sum,
    /// Spawns so many children with this much ballast.
    Brood {
        children: usize,
        bytes: usize,
    },
    Ballast(String),
    /// Spawns and emits the largest things that it can until it is refused, and then none of them.
    Glut,
    /// Fills so many scopes at once.
    Nest(usize),
    /// Opens so many scopes, each of which is cancelled.
    Cancels(usize),
    Cancel,
    /// Puts a table, and has so many children carry, emit, put and take out this many references.
    Refer {
        children: usize,
        references: usize,
    },
    Carry(Vec<TableRef>),
    /// Flushes so many children one by one.
    Flushes(usize),
}

impl Task for Greed {
    const NAME: &'static str = "greed";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let nothing = Greed::Ballast(String::new());
        match self {
            Greed::Spread(tasks) => {
                for (times, task) in &tasks {
                    (0..*times)
                        .try_for_each(|_| cx.spawn_at(Place::Away(fastrand::u64(..)), task))?;
                }
            }
            Greed::Count { first, end } => {
                (first..end).for_each(|n| cx.add(&format!("{n:0256}"), 1))
            }
            Greed::Rants { children, bytes } => {
                (0..children).try_for_each(|_| cx.spawn(&Greed::Rant(bytes)))?
            }
            Greed::Rant(bytes) => Err(format!("first words{}last words", "!".repeat(bytes)))?,
            Greed::Emit { results, bytes } => {
                let text = "x".repeat(bytes - TEXT_HEADER);
                (0..results).try_for_each(|_| cx.emit(&text))?;
            }
            Greed::Gather(member) => cx.scope(&Greed::Sum, |cx| cx.spawn(&*member))?,
            Greed::Sum => cx.add("gathered", cx.results::<String>()?.len() as u64),
            Greed::Brood { children, bytes } => {
                let child = Greed::Ballast("x".repeat(bytes));
                (0..children).try_for_each(|_| cx.spawn(&child))?;
            }
            Greed::Ballast(_) => {}
            Greed::Glut => {
                let (child, mut fitted) = (Greed::Ballast("x".repeat(MIB - 64)), 0);
                // A scope whose members err spawns none of them.
                let refusal = cx.scope(&nothing, |cx| {
                    (0..2 * CHILDREN_BYTES / MIB)
                        .try_for_each(|_| cx.spawn(&child).map(|()| fitted += 1))
                });
                cx.add("refused", matches!(refusal, Err(Error::OverLimit(_))).into());
                cx.add("fitted", fitted);
            }
            Greed::Nest(0) => {}
            Greed::Nest(depth) => cx.scope(&nothing, |cx| Greed::Nest(depth - 1).run(cx))?,
            Greed::Cancels(scopes) => {
                (0..scopes).try_for_each(|_| cx.scope(&nothing, |cx| cx.spawn(&Greed::Cancel)))?
            }
            Greed::Cancel => cx.cancel_scope()?,
            Greed::Refer { children, references } => {
                let child = Greed::Carry(vec![cx.put("referred to")?; references]);
                Greed::Spread(vec![(children, child)]).run(cx)?;
            }
            Greed::Carry(tables) => {
                let outer = cx.put_with("", &tables)?;
                let inner = cx.references(&outer)?;
                cx.add("references", inner.len() as u64);
                cx.emit(&inner[..inner.len() / 4].to_vec())?;
            }
            Greed::Flushes(flushes) => {
                for name in 0..flushes as u64 {
                    cx.spawn(&nothing)?;
                    cx.flush(name)?;
                }
            }
        }
        Ok(())
    }
}

/// A hostile job, and what the documents say must become of it.
pub struct Attack {
    task: Greed,
    fate: Fate,
}

#[derive(Debug)]
enum Fate {
    /// It fails, with these words in its reason.
    Fails(&'static str),
    /// It is done, with so many finished tasks and results, and with counters that add up to this.
    Done { tasks: usize, results: usize, counted: usize },
}

impl Attack {
    /// How many kinds there are.
    pub const KINDS: u64 = 11;

    pub fn draw(kind: u64, rng: &mut Rng) -> Attack {
        let done = |tasks, results, counted| Fate::Done { tasks, results, counted };
        let unless = |is_over, words, fate| if is_over { Fate::Fails(words) } else { fate };
        let (task, fate) = match kind % Attack::KINDS {
            0 => {
                let names = if rng.u8(..4) == 0 { 45_000 } else { around(rng, MOST_COUNTERS) };
                let half = |first, end| (2, Greed::Count { first, end });
                let task = Greed::Spread(vec![half(0, names / 2), half(names / 2, names)]);
                (task, unless(names > MOST_COUNTERS, "1,024 counters", done(5, 0, 2 * names)))
            }
            1 => {
                let (children, bytes) =
                    pick(rng, &[(12_000, 3_500), (20_000, 5_000), (50, 8 * MIB)]);
                (Greed::Rants { children, bytes }, Fate::Fails("!last words"))
            }
            2 => {
                // Exactly 1 MiB each, as the limit counts them.
                let (results, tasks) = (around(rng, JOB_BYTES / MIB), pick(rng, &[1, 8, 100]));
                let emit = |results| Greed::Emit { results, bytes: MIB - 64 };
                let task =
                    Greed::Spread(vec![(tasks, emit(results / tasks)), (1, emit(results % tasks))]);
                let fate = done(tasks + 2, results, 0);
                (task, unless(results * MIB > JOB_BYTES, "256 MiB for the results of a job", fate))
            }
            3 => {
                let piece = 128 << 10;
                let results = around(rng, SCOPE_BYTES / piece);
                let members =
                    Greed::Spread(vec![(results, Greed::Emit { results: 1, bytes: piece - 4 })]);
                let (is_over, fate) =
                    (results * piece > SCOPE_BYTES, done(results + 3, 0, results));
                (
                    Greed::Gather(members.into()),
                    unless(is_over, "4 MiB for the results of a scope", fate),
                )
            }
            4 => {
                let bytes = around(rng, MIB).max(1 << 17);
                (
                    Greed::Emit { results: 3, bytes },
                    unless(bytes > MIB, "put it in a table", done(1, 3, 0)),
                )
            }
            5 => {
                let (most, bytes) = pick(rng, &[(300_000, 0), (10_000, 10_000), (200, MIB - 64)]);
                let children = rng.usize(..=most);
                (Greed::Brood { children, bytes }, done(children + 1, 0, 0))
            }
            6 => (Greed::Glut, done(1, 0, 1 + CHILDREN_BYTES / MIB)),
            7 => {
                let depth = around(rng, MOST_OPEN_SCOPES);
                (
                    Greed::Nest(depth),
                    unless(depth > MOST_OPEN_SCOPES, "100 scopes", done(depth + 1, 0, 0)),
                )
            }
            8 => {
                let scopes = rng.usize(..20_000);
                (Greed::Cancels(scopes), done(2 * scopes + 1, 0, 0))
            }
            9 => {
                // A reference takes 10 bytes and a few of the payload's, so the limit lies between.
                let (children, references) =
                    (rng.usize(1..12), pick(rng, &[1_000, 50_000, 110_000]));
                let fate = done(children + 1, children, children * references);
                (
                    Greed::Refer { children, references },
                    unless(references > MIB / 10, "put it in a table", fate),
                )
            }
            _ => {
                let flushes = rng.usize(..300);
                (Greed::Flushes(flushes), done(flushes + 1, 0, 0))
            }
        };
        Attack { task, fate }
    }

    /// Runs the job and deletes it. Says what it was, and what was wrong with its end.
    pub fn launch(self, client: &Client, name: &str) -> Result<(String, Option<String>), Error> {
        let job = client.submit(name, &Greed::Spread(vec![(1, self.task.clone())]))?;
        let status = job.wait_timeout(PATIENCE)?;
        let read = status.verdict.as_ref().map_or(0, |_| job.results_json().flatten().count());
        let wrong = (!self.is_met(&status, read)).then(|| {
            let JobStatus { verdict, tally, results, counters, .. } = status;
            let (counted, verdict) = (counters.values().sum::<u64>(), format!("{verdict:?}"));
            format!("{verdict:.300}, {tally:?}, {read} of {results} results and {counted} counted, not {:?}", self.fate)
        });
        job.cancel()?;
        job.wait()?;
        job.delete()?;
        Ok((format!("{:?}", self.task), wrong))
    }

    fn is_met(&self, status: &JobStatus, read: usize) -> bool {
        let counted = status.counters.values().sum::<u64>() as usize;
        // The first task only sends the hostile one away.
        let told = ((status.tally.finished as usize).wrapping_sub(1), read, counted);
        status.results as usize == read
            && match (&self.fate, &status.verdict) {
                (Fate::Fails(words), Some(Verdict::Failed { reason })) => {
                    reason.contains(words) && reason.len() < 4_200
                }
                (&Fate::Done { tasks, results, counted }, Some(Verdict::Done)) => {
                    told == (tasks, results, counted)
                }
                _ => false,
            }
    }
}

/// The limit, one more, or anything up to twice as much.
fn around(rng: &mut Rng, limit: usize) -> usize {
    let any = rng.usize(1..=2 * limit);
    pick(rng, &[limit, limit + 1, any])
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}
