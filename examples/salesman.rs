//! Finds a shortest round trip by branch and bound. That of TSPLIB's burma14 has 3,323 km.
//!
//!     cargo build --release --bin allback --example salesman
//!     target/release/allback up --dir cluster -- target/release/examples/salesman
//!     target/release/allback submit burma cities "$(cat examples/burma14.json)" --wait --join ADDRS

use allback::{Context, TableRef, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

/// Latitudes and longitudes, as TSPLIB gives them. It shares their distances as a table.
#[derive(Serialize, Deserialize)]
struct Cities(Vec<(f64, f64)>);

/// Tries each city as the next on `path`.
#[derive(Serialize, Deserialize)]
struct Trip {
    distances: TableRef,
    path: Vec<usize>,
    /// No round trip that begins like this is shorter.
    at_least: i64,
}

impl Task for Cities {
    const NAME: &str = "cities";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let pairs = self.0.iter().flat_map(|&a| self.0.iter().map(move |&b| kilometres(a, b)));
        let distances = cx.put(pairs.flat_map(i64::to_le_bytes).collect::<Vec<_>>())?;
        Ok(cx.spawn(&Trip { distances, path: vec![0], at_least: 0 })?)
    }
}

impl Task for Trip {
    const NAME: &str = "trip";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if cx.best("length").is_some_and(|best| best <= self.at_least.into()) {
            cx.add("pruned", 1);
            return Ok(());
        }
        let table = cx.map(&self.distances)?;
        let (table, cities) = (table.as_chunks().0, (table.len() / 8).isqrt());
        let distance = |a: usize, b: usize| i64::from_le_bytes(table[a * cities + b]);
        if self.path.len() == cities {
            eprintln!("found a round trip of {} km", self.at_least);
            cx.offer_min("length", self.at_least, &self.path)?;
        }
        for next in (0..cities).filter(|city| !self.path.contains(city)) {
            let path = [&self.path[..], &[next]].concat();
            // The first city and each that is still to come must be reached from somewhere.
            let to_come = || (0..cities).filter(|city| !path.contains(city));
            let nearest = |to| {
                let sources = to_come().chain([next]).filter(|&from| from != to);
                sources.map(|from| distance(from, to)).min().unwrap_or(0)
            };
            let so_far: i64 = path.windows(2).map(|leg| distance(leg[0], leg[1])).sum();
            let at_least = so_far + to_come().chain([0]).map(nearest).sum::<i64>();
            cx.spawn(&Trip { distances: self.distances.clone(), path, at_least })?;
        }
        Ok(())
    }

    /// The longest paths first, so that there is soon a bound, and among those the most promising.
    fn float_priority(&self) -> f64 {
        self.path.len() as f64 + 1.0 / (2.0 + self.at_least as f64 / 1000.0)
    }
}

/// TSPLIB's `GEO` distance, in which 16.47 means 16 degrees and 47 minutes.
#[expect(clippy::approx_constant, reason = "the published lengths rest on this value of pi")]
fn kilometres(a: (f64, f64), b: (f64, f64)) -> i64 {
    let radians = |x: f64| 3.141592 * (x.trunc() + x.fract() * 5.0 / 3.0) / 180.0;
    let (north, south) = (radians(a.0), radians(b.0));
    let across = (radians(a.1) - radians(b.1)).cos();
    let cosine =
        ((1.0 + across) * (north - south).cos() - (1.0 - across) * (north + south).cos()) / 2.0;
    (6378.388 * cosine.min(1.0).acos() + 1.0) as i64
}

fn main() -> std::process::ExitCode {
    Worker::new().task::<Cities>().task::<Trip>().main()
}
