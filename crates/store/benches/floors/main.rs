//! Times a put and a first map of a large table, in turns with [plain threads](plain) that move the same bytes.
//!
//! `cargo bench -p allback-store --bench floors -- [MEGABYTES] [ROUNDS]`. All nodes are in this process, on
//! loopback, with TLS.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/tables/cluster.rs"]
mod cluster;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../../../check/src/copies.rs"]
mod copies;
mod plain;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use allback_store::Options;
use rustix::time::{ClockId, clock_gettime};

use self::cluster::{Cluster, Table};
use self::plain::Plain;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut numbers = std::env::args().filter_map(|it| it.parse::<usize>().ok());
    let (len, rounds) = (numbers.next().unwrap_or(255) * 1_000_000, numbers.next().unwrap_or(15));
    let cluster = Cluster::new();
    let roomy = |options| Options { memory_budget: 4 * len as u64 + (1 << 30), ..options };
    let mut keepers = Vec::new();
    for name in 0..3 {
        keepers.push(cluster.start(roomy(cluster.options(name))).await);
    }
    let reader = cluster.start(roomy(cluster.options("reader"))).await;
    cluster.list(reader.id, None);
    let (mut plain, mut times) = (Plain::new(cluster.dir.path(), len), Times::default());
    for _ in 0..rounds {
        let Table { id, bytes } = Table::new(cluster.open(), len);
        times.take("save, plain", async { plain.save(&bytes) }).await;
        times.take("save", keepers[0].store.save(id, bytes.clone())).await.unwrap();
        assert!(times.take("cold map, plain", async { plain.fetch() }).await == bytes);
        let maps = [("cold map", &reader), ("own map", &keepers[0]), ("disk's map", &keepers[1])];
        for (name, node) in maps {
            assert!(*times.take(name, node.store.map(id, len as u64)).await.unwrap() == bytes);
        }
        plain.delete();
        cluster.close(id);
        cluster::within(30, "the free", || cluster.files(id).is_empty()).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    times.print(len);
}

/// For each step, the seconds and the CPU seconds of each round.
#[derive(Default)]
struct Times(BTreeMap<&'static str, [Vec<f64>; 2]>);

impl Times {
    async fn take<T>(&mut self, name: &'static str, step: impl Future<Output = T>) -> T {
        let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
        let (began, used) = (Instant::now(), cpu());
        let outcome = step.await;
        let [times, cpu_times] = self.0.entry(name).or_default();
        times.push(began.elapsed().as_secs_f64());
        cpu_times.push((cpu() - used).as_secs_f64());
        outcome
    }

    fn print(self, len: usize) {
        println!("{:16} {:>9} {:>9} {:>9} {:>9}", "", "least ms", "median", "most", "CPU s/GB");
        for (name, mut both) in self.0 {
            both.iter_mut().for_each(|it| it.sort_by(f64::total_cmp));
            let ([times, cpu], rounds) = (&both, both[0].len());
            let [least, median, most] = [0, rounds / 2, rounds - 1].map(|at| times[at] * 1e3);
            let cpu = cpu[rounds / 2] * 1e9 / len as f64;
            println!("{name:16} {least:9.1} {median:9.1} {most:9.1} {cpu:9.2}");
        }
    }
}
