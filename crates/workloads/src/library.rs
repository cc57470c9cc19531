//! `library`: many short tasks that each look up a few bytes in one of some large tables.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use allback::{Context, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::answer::{
    Answer, CHECKSUM, TABLES_CREATED, TABLES_READ, count_task, counter, mix, numbered_checksum,
};
use crate::content::{ByteRange, Content};
use crate::{Bench, BenchError};

/// The size of a `library`.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
pub struct Library {
    /// How many tables the first task puts
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    pub tables: u64,
    /// The sizes of the tables
    #[arg(long, value_name = "MIN..MAX", default_value = "10MB..100MB")]
    pub table_bytes: ByteRange,
    /// How many tasks look something up
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub tasks: u64,
    /// How long each of them sleeps afterwards
    #[arg(long, default_value_t = 0.1)]
    pub task_ms: f64,
    /// How many keys each table has
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub homes: u64,
    // Gains: 10,000 tasks fetched 2.6 GB of the 132 that they would have mapped
    // (journal/earlier-fleets.md). Off, since `library` measures caches of whole tables. Turn it on
    // for tasks that look at little of a table. See journal/machine-cache.md for those caches.
    /// Read only the bytes that are looked up, instead of mapping the table
    #[arg(long)]
    pub ranges: bool,
    /// How many tables may still be on their way while the next is made
    #[arg(long, default_value_t = 0)]
    pub pending_puts: usize,
}

impl Library {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let sleep = Duration::try_from_secs_f64(self.task_ms / 1e3)
            .map_err(|_| BenchError::Size("--task-ms must be a time"))?;
        let start = Start { seed: bench.seed(), size: *self, sleep };
        let expected = Answer {
            tasks: 1 + self.tasks,
            checksum: numbered_checksum(start.seed, self.tasks),
            max_depth: 1,
            tables_created: self.tables,
            tables_read: self.tasks,
            results: 0,
        };
        let job = bench.run_job(&start, expected)?.status()?;
        let bytes: u64 = (0..self.tables).map(|number| start.content(number).len).sum();
        let put_seconds = counter(&job, PUT_US) as f64 / 1e6;
        bench.figure("bytes_needed", bytes * self.homes);
        bench.figure("put_seconds", put_seconds);
        bench.figure("read_seconds", bench.seconds() - put_seconds);
        Ok(())
    }
}

/// Puts the tables, and sends out their readers.
#[derive(Serialize, Deserialize)]
pub struct Start {
    seed: u64,
    size: Library,
    sleep: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct LookUp {
    /// What it adds to the checksum, and where it looks.
    seed: u64,
    content: Content,
    table: TableRef,
    ranges: bool,
    sleep: Duration,
}

impl Task for Start {
    const NAME: &'static str = "library";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        let (size, sleep, began) = (self.size, self.sleep, Instant::now());
        let (mut tables, mut pending) = (Vec::new(), VecDeque::new());
        for number in 0..size.tables {
            pending.push_back(cx.start_put(self.content(number).bytes())?);
            let allowed = if number + 1 < size.tables { size.pending_puts } else { 0 };
            for table in pending.drain(..pending.len().saturating_sub(allowed)) {
                tables.push(cx.finish_put(table)?);
            }
        }
        cx.add(TABLES_CREATED, size.tables);
        cx.max(PUT_US, began.elapsed().as_micros() as u64);

        let popularity = Zipf::new(size.tables);
        for n in 0..size.tasks {
            let seed = mix(self.seed, n);
            let number = popularity.draw(mix(seed, 0));
            let (content, table) = (self.content(number as u64), tables[number].clone());
            let home = Place::Key(mix(content.seed, mix(seed, 1) % size.homes));
            cx.spawn_at(home, &LookUp { seed, content, table, ranges: size.ranges, sleep })?;
        }
        Ok(())
    }
}

impl Task for LookUp {
    const NAME: &'static str = "library.look_up";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        cx.add_wrapping(CHECKSUM, self.seed);
        let len = LOOKED_UP_BYTES.min(self.content.len);
        let at = mix(self.seed, 2) % (self.content.len - len + 1);
        let is_right = |bytes: &[u8]| bytes.iter().copied().eq(self.content.part(at..at + len));
        let intact = match self.ranges {
            true => is_right(&cx.read(&self.table, at..at + len)?),
            false => is_right(&cx.map(&self.table)?[at as usize..][..len as usize]),
        };
        cx.add(TABLES_READ, intact.into());
        std::thread::sleep(self.sleep);
        Ok(())
    }
}

const LOOKED_UP_BYTES: u64 = 64;
const PUT_US: &str = "put_us";

impl Start {
    fn content(&self, number: u64) -> Content {
        self.size.table_bytes.content(mix(!self.seed, number))
    }
}

/// Zipf's law: the nth of some things is wanted 1/n as often as the first.
struct Zipf {
    running_sums: Vec<f64>,
}

impl Zipf {
    fn new(things: u64) -> Zipf {
        let sums = (1..=things).scan(0.0, |sum, n| {
            *sum += 1.0 / n as f64;
            Some(*sum)
        });
        Zipf { running_sums: sums.collect() }
    }

    fn draw(&self, random: u64) -> usize {
        let point = random as f64 / u64::MAX as f64 * self.running_sums.last().expect("1 or more");
        self.running_sums.partition_point(|&sum| sum < point)
    }
}
