//! Jobs that are at home at every bank, and a client that begins while one of those is down.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{fs, thread};

use allback::{Client, ClientOptions, Context, Error, Job, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::client::persist;
use crate::judge::DONE_WITHIN;
use crate::record::{self, Entry};

/// So many lasting jobs has each client.
const RESIDENTS: usize = 12;
const ERRANDS: usize = 10;
const LEAVES: u64 = 50;

#[derive(Serialize, Deserialize)]
pub enum Dweller {
    /// A step of a line that emits a page at a time, until the load ends.
    Resident(u64),
    Errand,
    Leaf(u64),
}

impl Task for Dweller {
    const NAME: &'static str = "dweller";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            // The rig makes this file to end the load.
            Dweller::Resident(n) if fs::exists("finish")? => cx.add("pages", n),
            Dweller::Resident(n) => {
                cx.emit(&page(n))?;
                let next = move |cx: &mut Context| {
                    Ok(cx.spawn_at(Place::Away(fastrand::u64(..)), &Dweller::Resident(n + 1))?)
                };
                return cx.after_delay(Duration::from_millis(100), next);
            }
            Dweller::Errand => (0..LEAVES).try_for_each(|n| cx.spawn(&Dweller::Leaf(n)))?,
            Dweller::Leaf(n) => cx.emit(&n)?,
        }
        Ok(())
    }
}

/// The first pages are large, so that every bank soon has results in files.
fn page(n: u64) -> String {
    format!("{n:10}").repeat(if n < 20 { 20_000 } else { 100 })
}

fn resident_names(client: &str) -> impl Iterator<Item = String> {
    (0..RESIDENTS).map(move |i| format!("resident-{client}-{i}"))
}

/// A name with this prefix whose home is the first bank, for a job whose scene is set there.
pub fn at_first_bank(client: &Client, prefix: &str) -> Result<String, Error> {
    let mut name = String::from(prefix);
    for i in 0.. {
        if client.home_of(&name)?.0 == 0 {
            break;
        }
        name = format!("{prefix}-{i}");
    }
    Ok(name)
}

/// Runs jobs at every bank until the load ends, and reads their results meanwhile and afterwards.
pub fn residents(client: &Client, _: &str, _: u64) -> Result<Option<String>, Error> {
    let (mut jobs, mut homes) = (Vec::new(), BTreeSet::new());
    for name in resident_names(record::node()) {
        jobs.push(persist(|| client.submit(&name, &Dweller::Resident(0)))?);
        homes.insert(client.home_of(&name)?);
    }
    let is_spread = client.status()?.banks.iter().all(|bank| homes.contains(&bank.id));
    let wrong = thread::scope(|scope| {
        let readers = Vec::from_iter(jobs.iter().map(|job| scope.spawn(|| follow(client, job))));
        let mut ends = readers.into_iter().map(|reader| reader.join().expect("it has no panic"));
        ends.try_fold(None, |wrong, end| end.map(|end| wrong.or(end)))
    })?;
    Ok(wrong.or((!is_spread).then(|| format!("homes only at {homes:?}"))))
}

fn follow(client: &Client, job: &Job) -> Result<Option<String>, Error> {
    // The numbers of the pages that are whole. Those of different tasks may come in any order.
    let number = |text: String| text.get(..10)?.trim().parse().ok().filter(|&n| text == page(n));
    let read = |job: &Job| -> Result<Vec<Option<u64>>, Error> {
        job.results().map(|result| result.map(number)).collect()
    };
    let streamed = persist(|| read(job))?;
    let found = persist(|| client.job(job.name()))?;
    let (status, mut again) = (persist(|| found.wait())?, persist(|| read(&found))?);
    persist(|| job.delete())?;
    let pages = status.counters.get("pages").copied().unwrap_or(0);
    let (verdict, ids) = (status.verdict, [job.id(), found.id()]);
    let is_same = streamed == again && ids[0] == ids[1];
    again.sort_unstable();
    let is_exact = is_same && again.iter().copied().eq((0..pages).map(Some));
    Ok((verdict != Some(Verdict::Done) || !is_exact)
        .then(|| format!("{verdict:?} as {ids:?}: {streamed:?} and {again:?} of {pages} pages")))
}

/// Connects while a bank is down, runs jobs to their end, and asks for every lasting job.
pub fn newcomer(options: ClientOptions) -> anyhow::Result<()> {
    let client = Client::connect(options)?;
    for name in resident_names("client-0") {
        let client = client.clone();
        // The questions for the bank that is down must wait, so these threads are never joined.
        thread::spawn(move || {
            if let Err(error @ Error::Refused(_)) = client.job(&name) {
                record::write(Entry::Missing { what: format!("job {name} ({error})") });
            }
        });
    }
    for _ in 0..ERRANDS {
        let (name, since) = (client.fresh_name("errand")?, Instant::now());
        let limit = Duration::from_micros(DONE_WITHIN);
        let job = client.submit(&name, &Dweller::Errand)?;
        let (verdict, took) = (job.wait_timeout(limit)?.verdict, since.elapsed());
        if verdict != Some(Verdict::Done) || took > limit {
            let wrong = Some(format!("{verdict:?} after {took:?}, while another bank was down"));
            record::write(Entry::Tried { what: name, wrong });
            break;
        }
        let mut results: Vec<u64> = job.results().collect::<Result<_, _>>()?;
        results.sort_unstable();
        job.delete()?;
        let wrong = results.iter().copied().ne(0..LEAVES).then(|| format!("{results:?}"));
        record::write(Entry::Tried { what: name, wrong });
    }
    Ok(())
}
