//! `tables`: a stream of full-size tables, then one table that every node reads at once.

use std::time::{Duration, Instant};

use allback::{Client, Context, JobStatus, Place, TableId, TableRef, Task, TaskError};
use bytesize::ByteSize;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::answer::{Answer, CHECKSUM, TABLES_CREATED, count_task, counter, mix};
use crate::content::{ByteRange, Content};
use crate::{Bench, BenchError};

/// The size of a `tables`.
#[derive(Clone, Debug, clap::Args)]
pub struct Tables {
    /// How much to pass through the cluster [default: five times a worker's part of the memory budget]
    #[arg(long, value_name = "BYTES")]
    pub total_bytes: Option<ByteSize>,
    /// The sizes of the tables
    #[arg(long, value_name = "MIN..MAX", default_value = "10MB..500MB")]
    pub table_bytes: ByteRange,
    /// How many tables are on their way at once [default: one for every two workers]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub lanes: Option<u64>,
    /// The size of the hot table, or 0 for none [default: the largest size]
    #[arg(long, value_name = "BYTES")]
    pub hot_bytes: Option<ByteSize>,
}

impl Tables {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let (workers, budget) = workers_and_budget(bench.client())?;
        let total_bytes = self.total_bytes.map_or(5 * budget, |total| total.0);
        let bytes = self.stream(bench, total_bytes, self.lanes.unwrap_or(workers.div_ceil(2)))?;
        bench.figure("bytes_created", bytes);
        bench.figure("budgets_passed", bytes as f64 / budget as f64);

        let len = self.hot_bytes.map_or(self.table_bytes.max(), |hot| hot.0);
        if len > 0 {
            // Keys cannot name a node, but this many miss one less than once in a hundred runs.
            let crowd = (workers as f64 * ((workers as f64).ln() + 5.0)) as u64;
            let seconds = |job: &JobStatus, name| counter(job, name) as f64 / 1e6;
            let job = read_hot(bench, len, 1)?;
            bench.figure("save_seconds", seconds(&job, PUT_US));
            bench.figure("one_copy_seconds", seconds(&job, SLOWEST_MAP_US));
            let job = read_hot(bench, len, crowd)?;
            bench.figure("hot_seconds", seconds(&job, SLOWEST_MAP_US));
            bench.figure("hot_nodes", counter(&job, HOT_NODES));
        }
        Ok(())
    }

    /// Returns the bytes created.
    fn stream(&self, bench: &mut Bench, total_bytes: u64, lanes: u64) -> Result<u64, BenchError> {
        let mut start = Start { seed: bench.seed(), sizes: self.table_bytes, tables: 0, lanes };
        let (mut bytes, mut checksum) = (0, 0u64);
        while bytes < total_bytes {
            let content = start.content(start.tables);
            bytes += content.len;
            checksum = checksum.wrapping_add(content.seed);
            start.tables += 1;
        }
        let expected = Answer {
            tasks: 1 + start.tables * (1 + READERS),
            checksum,
            max_depth: start.tables.div_ceil(lanes) * (1 + READERS),
            tables_created: start.tables,
            tables_read: start.tables * READERS,
            results: 0,
        };
        bench.run_job(&start, expected)?;
        bench.figure("tables_per_s", start.tables as f64 / bench.seconds());
        bench.figure("bytes_created_per_s", bytes as f64 / bench.seconds());
        Ok(bytes)
    }
}

/// Starts the lanes. Each creates a table, has it read on other nodes, drops it, and so on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Start {
    seed: u64,
    sizes: ByteRange,
    tables: u64,
    lanes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Create {
    stream: Start,
    number: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Read {
    of: Create,
    table: TableRef,
    readers_left: u64,
}

/// Puts the hot table, and sends out its readers.
#[derive(Serialize, Deserialize)]
pub struct Publish {
    content: Content,
    readers: u64,
}

/// Reads the hot table, unless another task has on this node.
#[derive(Serialize, Deserialize)]
pub struct ReadHot {
    content: Content,
    table: TableRef,
}

impl Task for Start {
    const NAME: &'static str = "tables";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        (0..self.lanes).try_for_each(|number| self.create(cx, number))
    }
}

impl Task for Create {
    const NAME: &'static str = "tables.create";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        let content = self.stream.content(self.number);
        cx.add_wrapping(CHECKSUM, content.seed);
        let read = Read { of: self, table: content.put(cx)?, readers_left: READERS };
        Ok(cx.spawn_at(Place::Away(mix(content.seed, READERS)), &read)?)
    }
}

impl Task for Read {
    const NAME: &'static str = "tables.read";

    fn run(mut self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        let Create { stream, number } = self.of;
        let content = stream.content(number);
        content.read(cx, &self.table)?;
        self.readers_left -= 1;
        match self.readers_left {
            0 => stream.create(cx, number + stream.lanes),
            left => Ok(cx.spawn_at(Place::Away(mix(content.seed, left)), &self)?),
        }
    }
}

impl Task for Publish {
    const NAME: &'static str = "tables.publish";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        let bytes = self.content.bytes();
        let began = Instant::now();
        let read = ReadHot { content: self.content, table: cx.put(bytes)? };
        cx.max(PUT_US, began.elapsed().as_micros() as u64);
        cx.add(TABLES_CREATED, 1);
        for n in 0..self.readers {
            // A lone reader is there to fetch, which it would not do on this node.
            let place = if self.readers == 1 { Place::Away } else { Place::Key };
            cx.spawn_at(place(mix(self.content.seed, n)), &read)?;
        }
        Ok(())
    }
}

impl Task for ReadHot {
    const NAME: &'static str = "tables.read_hot";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        #[derive(Default)]
        struct LastRead(Mutex<Option<TableId>>);

        count_task(cx);
        let id = Some(self.table.id());
        if std::mem::replace(&mut *cx.kept::<LastRead>().0.lock(), id) != id {
            let began = Instant::now();
            let bytes = cx.map(&self.table)?;
            cx.max(SLOWEST_MAP_US, began.elapsed().as_micros() as u64);
            cx.add(HOT_NODES, 1);
            // No checksum is expected, so a wrong byte spoils the answer.
            cx.add_wrapping(CHECKSUM, (!self.content.matches(&bytes)).into());
        }
        Ok(())
    }
}

/// How many nodes read each table of the stream, one after the other.
const READERS: u64 = 2;

const PUT_US: &str = "put_us";
const SLOWEST_MAP_US: &str = "slowest_map_us";
const HOT_NODES: &str = "hot_nodes";

impl Start {
    fn content(self, number: u64) -> Content {
        self.sizes.content(mix(self.seed, number))
    }

    fn create(self, cx: &mut Context, number: u64) -> Result<(), TaskError> {
        if number < self.tables {
            cx.spawn_at(Place::Key(mix(self.seed, number)), &Create { stream: self, number })?;
        }
        Ok(())
    }
}

/// How many workers there are, and their largest memory budget, once one of them has told its own.
fn workers_and_budget(client: &Client) -> Result<(u64, u64), BenchError> {
    loop {
        let workers = client.status()?.banks.into_iter().flat_map(|bank| bank.workers);
        let budgets: Vec<_> = workers.map(|worker| worker.usage.budget_share()).collect();
        match budgets.iter().max() {
            Some(&budget @ 1..) => return Ok((budgets.len() as u64, budget)),
            _ => std::thread::sleep(Duration::from_millis(100)),
        }
    }
}

fn read_hot(bench: &mut Bench, len: u64, readers: u64) -> Result<JobStatus, BenchError> {
    let content = Content { seed: mix(!bench.seed(), readers), len };
    let expected =
        Answer { tasks: 1 + readers, max_depth: 1, tables_created: 1, ..Answer::default() };
    Ok(bench.run_job(&Publish { content, readers }, expected)?.status()?)
}
