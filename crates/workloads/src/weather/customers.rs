//! The small jobs that many owners submit during a `weather`, and one owner's flood.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use allback::status::Verdict;
use allback::{Client, Context, Error, Job, JobOptions, Place, Task, TaskError};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::tasks::{find_solver, work};
use crate::answer::{Answer, CHECKSUM, count_task};

const OWNERS: u32 = 50;
/// The small jobs need one in so many of the slots, and the flood has that part of the search's work.
const PART: u32 = 4;
/// The flood has as many jobs as the others submit in this time.
const FLOOD_SECONDS: u64 = 20;
/// It is submitted on so many threads.
const FLOODERS: usize = 16;

/// The jobs that a seed has drawn.
pub struct Customers {
    /// Each with the second at which it comes, and its owner.
    small: Vec<(f64, u32, Request)>,
    flood: Vec<Request>,
    flood_at: f64,
}

/// How they have fared.
#[derive(Default)]
pub struct Outcome {
    /// How much longer than its longest path each small job took, in order.
    pub delays: Vec<Duration>,
    /// The most small jobs that were under way at once.
    pub most_at_once: i64,
    pub flood_jobs: usize,
    /// When the last job had its verdict.
    pub seconds: f64,
    pub problems: Vec<String>,
}

/// A task, with all that follows from it.
#[derive(Serialize, Deserialize)]
pub struct Request {
    id: u64,
    time: Duration,
    children: Vec<Request>,
    /// If there is one, the children are its scope.
    then: Option<Box<Request>>,
}

impl Customers {
    /// `rate` jobs a second during `span`, beside a search of so many `tasks` of `task_time` on so many `slots`.
    pub fn draw(
        dice: &mut Rng,
        (rate, span): (u16, Range<f64>),
        (tasks, task_time): (u64, Duration),
        slots: u64,
    ) -> Customers {
        let work_of_each = slots as f64 / f64::from(PART) / f64::from(rate);
        let mean = Duration::from_secs_f64(work_of_each / Request::MEAN_TASKS);
        let (mut small, mut at) = (Vec::new(), span.start);
        while at < span.end {
            small.push((at, dice.u32(..OWNERS), Request::small(dice, mean)));
            at += exponential(dice) / f64::from(rate);
        }
        let tasks = tasks.div_ceil(PART.into());
        let jobs = tasks.min(u64::from(rate) * FLOOD_SECONDS);
        let flood = (0..jobs).map(|_| {
            let children = (0..tasks / jobs).map(|_| Request::leaf(dice, task_time)).collect();
            Request { children, ..Request::leaf(dice, Duration::ZERO) }
        });
        Customers { small, flood: flood.collect(), flood_at: (3.0 * span.start + span.end) / 4.0 }
    }

    /// The time that all their tasks take.
    pub fn work(&self) -> Duration {
        let jobs = self.small.iter().map(|it| &it.2).chain(&self.flood);
        jobs.flat_map(Request::tasks).map(|task| task.time).sum()
    }

    /// The second before which no cluster could have done them all.
    pub fn earliest_end(&self) -> f64 {
        let small = self.small.iter().map(|(at, _, root)| (*at, root));
        let all = small.chain(self.flood.iter().map(|root| (self.flood_at, root)));
        all.map(|(at, root)| at + root.path().as_secs_f64()).fold(0.0, f64::max)
    }

    /// Submits each job when it is due, counted from `began`, and checks its answer. None is awaited beyond `deadline`.
    pub fn run(
        &self,
        client: &Client,
        began: Instant,
        deadline: Instant,
    ) -> Result<Outcome, Error> {
        let due = |at: f64| {
            let due = began + Duration::from_secs_f64(at);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            due
        };
        let (mut outcome, mut changes) = (Outcome::default(), Vec::new());
        thread::scope(|scope| {
            let parts = self.flood.chunks(self.flood.len().div_ceil(FLOODERS));
            let flooders = Vec::from_iter(parts.map(|roots| {
                scope.spawn(move || {
                    due(self.flood_at);
                    let jobs = roots.iter().map(|root| root.submit(client, "flooder"));
                    let jobs = jobs.collect::<Result<Vec<_>, _>>()?;
                    let checks =
                        roots.iter().zip(&jobs).map(|(root, job)| root.check(job, deadline));
                    checks.collect::<Result<Vec<_>, _>>()
                })
            }));
            let callers = Vec::from_iter(self.small.iter().map(|(at, owner, root)| {
                let owner = format!("customer-{owner}");
                let call = move || root.check(&root.submit(client, &owner)?, deadline);
                (due(*at), root.path(), scope.spawn(call))
            }));
            let mut ends = Vec::new();
            for (came, path, caller) in callers {
                let (ended, problem) = caller.join().expect("it only waits for its job")?;
                outcome.delays.push((ended - came).saturating_sub(path));
                changes.extend([(came, 1), (ended, -1)]);
                ends.push((ended, problem));
            }
            for flooder in flooders {
                ends.extend(flooder.join().expect("it only waits for its jobs")?);
            }
            let last = ends.iter().map(|(ended, _)| *ended).max().unwrap_or(began);
            outcome.seconds = (last - began).as_secs_f64();
            outcome.problems.extend(ends.into_iter().filter_map(|(_, problem)| problem));
            Ok::<_, Error>(())
        })?;
        outcome.delays.sort_unstable();
        changes.sort_unstable();
        let mut under_way = 0;
        for (_, change) in changes {
            under_way += change;
            outcome.most_at_once = outcome.most_at_once.max(under_way);
        }
        Ok(Outcome { flood_jobs: self.flood.len(), ..outcome })
    }
}

impl Outcome {
    /// The delay that this `part` of the small jobs did not exceed, in seconds.
    pub fn delay(&self, part: f64) -> f64 {
        self.delays[((self.delays.len() - 1) as f64 * part) as usize].as_secs_f64()
    }
}

impl Request {
    /// How many tasks a small job has on average.
    const MEAN_TASKS: f64 = (12.0 + 2.0 * 5.0) / 3.0;

    fn leaf(dice: &mut Rng, mean: Duration) -> Request {
        let time = mean.mul_f64(exponential(dice));
        Request { id: dice.u64(..), time, children: Vec::new(), then: None }
    }

    /// One in three is a line of up to ten nested scopes. The others are a task with up to eight children.
    fn small(dice: &mut Rng, mean: Duration) -> Request {
        let last = Request::leaf(dice, mean);
        if dice.u8(..3) > 0 {
            let children = (0..dice.u8(..=8)).map(|_| Request::leaf(dice, mean)).collect();
            return Request { children, ..last };
        }
        (0..dice.u8(1..=10)).fold(last, |inner, _| Request {
            children: vec![inner],
            then: Some(Request::leaf(dice, mean).into()),
            ..Request::leaf(dice, mean)
        })
    }

    /// It, and all that follow from it.
    fn tasks(&self) -> Vec<&Request> {
        let next = self.children.iter().chain(self.then.as_deref());
        next.flat_map(Request::tasks).chain([self]).collect()
    }

    fn path(&self) -> Duration {
        let children = self.children.iter().map(Request::path).max().unwrap_or_default();
        self.time + children + self.then.as_deref().map_or(Duration::ZERO, Request::path)
    }

    fn submit(&self, client: &Client, owner: &str) -> Result<Job, Error> {
        let client = client.with_job_options(JobOptions::new().owner(owner));
        client.submit(&format!("{owner}-{:016x}", self.id), self)
    }

    /// Waits for its `job`, and deletes that if it is right. Says when it ended, and what is wrong.
    fn check(&self, job: &Job, deadline: Instant) -> Result<(Instant, Option<String>), Error> {
        let status = job.wait_timeout(deadline.saturating_duration_since(Instant::now()))?;
        let ended = Instant::now();
        let own = |task: &Request| Answer { tasks: 1, checksum: task.id, ..Answer::default() };
        let expected = self.tasks().into_iter().map(own).fold(Answer::default(), Answer::merge);
        let answer = Answer { max_depth: 0, ..Answer::of(&status) };
        let problem = match status.verdict {
            Some(Verdict::Done) => answer.mistakes(&expected).next(),
            Some(verdict) => Some(verdict.to_string()),
            None => Some("it had no verdict in time".into()),
        };
        if problem.is_some() { job.cancel() } else { job.delete() }?;
        Ok((ended, problem.map(|problem| format!("job {}: {problem}", job.name()))))
    }
}

impl Task for Request {
    const NAME: &'static str = "weather.request";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        find_solver()?;
        work(self.time, 0)?;
        cx.add_wrapping(CHECKSUM, self.id);
        let spawn = |cx: &mut Context| {
            self.children.iter().try_for_each(|child| {
                let is_keyed = child.id.is_multiple_of(4);
                cx.spawn_at(if is_keyed { Place::Key(child.id) } else { Place::Anywhere }, child)
            })
        };
        match self.then.as_deref() {
            Some(then) => Ok(cx.scope(then, spawn)?),
            None => Ok(spawn(cx)?),
        }
    }
}

/// With a mean of 1.
fn exponential(dice: &mut Rng) -> f64 {
    -(1.0 - dice.f64()).ln()
}
