//! How many jobs of one empty task a cluster finishes in a second. `journal/homes.md` has what it showed.
//!
//! ```text
//! allback up -- target/release/examples/jobs
//! target/release/examples/jobs CLIENTS THREADS SECONDS    # with ALLBACK_JOIN
//! ```
//!
//! Each of a client's threads submits a job, waits for it and deletes it, again and again.

use std::error::Error;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use allback::status::Verdict;
use allback::{Client, ClientOptions, Context, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Nothing;

impl Task for Nothing {
    const NAME: &'static str = "nothing";

    fn run(self, _: &mut Context) -> Result<(), TaskError> {
        Ok(())
    }
}

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let numbers: Result<Vec<u64>, _> = std::env::args().skip(1).map(|it| it.parse()).collect();
    let Ok(&[clients, threads, seconds]) = numbers.as_deref() else {
        return Ok(Worker::new().task::<Nothing>().main());
    };
    let options = ClientOptions {
        credentials: std::env::var_os("ALLBACK_CREDENTIALS").map(Into::into),
        ..ClientOptions::new(std::env::var("ALLBACK_JOIN")?.split(','))
    };
    let clients: Vec<_> =
        (0..clients).map(|_| Client::connect(options.clone())).collect::<Result<_, _>>()?;
    let (began, time) = (Instant::now(), Duration::from_secs(seconds));
    let callers = clients.iter().flat_map(|client| (0..threads).map(|_| client.clone()));
    let callers =
        Vec::from_iter(callers.map(|it| std::thread::spawn(move || call(&it, began + time))));
    let mut waits = Vec::new();
    for caller in callers {
        waits.extend(caller.join().map_err(|_| "a job has gone wrong")??);
    }
    let rate = waits.len() as f64 / began.elapsed().as_secs_f64();
    waits.sort();
    let [median, worst] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!("{rate:.0} jobs/s; from submit to verdict {median:.1?}, and 99% within {worst:.1?}");
    Ok(ExitCode::SUCCESS)
}

/// Gives the time to each verdict.
fn call(client: &Client, until: Instant) -> Result<Vec<Duration>, allback::Error> {
    let (mut waits, caller) = (Vec::new(), fastrand::u64(..));
    while let began = Instant::now()
        && began < until
    {
        let job = client.submit(&format!("{caller:x}-{}", waits.len()), &Nothing)?;
        let status = job.wait()?;
        waits.push(began.elapsed());
        assert_eq!((status.verdict, status.tally.finished), (Some(Verdict::Done), 1));
        job.delete()?;
    }
    Ok(waits)
}
