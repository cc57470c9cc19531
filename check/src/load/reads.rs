//! What one client was confirmed, another must read. They tell each other by a file, which no cut stops.

use std::time::Duration;
use std::{fs, thread};

use allback::{Client, Error, Refusal, Verdict};

use super::client::persist;
use super::homes::Dweller;
use crate::record::{self, Entry};

/// A job is deleted once so many later ones are done.
const KEPT: u64 = 20;
/// What a writer tells before it deletes its last jobs.
const OVER: u64 = u64::MAX;
const PERIOD: Duration = Duration::from_millis(20);

/// Runs one job after another and deletes the older ones. Tells of each once all that is confirmed.
pub fn write(client: &Client, _: &str, _: u64) -> Result<Option<String>, Error> {
    let delete = |n| persist(|| client.job(&name(record::node(), n))?.delete());
    let mut n = 0;
    while !is_over() {
        persist(|| client.submit(&name(record::node(), n), &Dweller::Leaf(n))?.wait())?;
        if n >= KEPT {
            delete(n - KEPT)?;
            tell(n);
        }
        n += 1;
        thread::sleep(PERIOD);
    }
    tell(OVER);
    (n.saturating_sub(KEPT)..n).try_for_each(delete).map(|()| None)
}

/// Asks for the other client's jobs. Each question has a thread, so one that waits holds up no other.
pub fn read(client: &Client, _: &str, _: u64) -> Result<Option<String>, Error> {
    let writer = if record::node() == "client-0" { "client-1" } else { "client-0" };
    let mut has_asked = false;
    thread::scope(|scope| {
        while !is_over() {
            if let Some(latest) = told(writer).filter(|&latest| latest != OVER) {
                has_asked = true;
                for n in [latest, latest - KEPT] {
                    scope.spawn(move || ask(client, writer, n, latest));
                }
            }
            thread::sleep(PERIOD);
        }
    });
    Ok((!has_asked).then(|| "nothing to read".into()))
}

fn ask(client: &Client, writer: &str, n: u64, latest: u64) {
    let answer = persist(|| client.job(&name(writer, n))?.status()).map(|status| status.verdict);
    let is_fresh = match &answer {
        Ok(verdict) => n == latest && *verdict == Some(Verdict::Done),
        // The writer may have begun to delete it by now.
        Err(Error::Refused(Refusal::NoSuchJob)) => told(writer) >= Some(n + KEPT - 1),
        Err(_) => false,
    };
    if !is_fresh {
        let wrong = Some(format!("the stale answer {answer:?}, once job {latest} was done"));
        record::write(Entry::Tried { what: name(writer, n), wrong });
    }
}

fn name(writer: &str, n: u64) -> String {
    format!("beat-{writer}-{n}")
}

fn tell(latest: u64) {
    let [draft, file] = ["draft", "latest"].map(|it| format!("/run/{}.{it}", record::node()));
    let told = fs::write(&draft, latest.to_string()).and_then(|()| fs::rename(draft, file));
    told.expect("the rig has mounted /run");
}

fn told(writer: &str) -> Option<u64> {
    fs::read_to_string(format!("/run/{writer}.latest")).ok()?.parse().ok()
}

/// The rig makes this file to end the load.
fn is_over() -> bool {
    fs::exists("finish").unwrap_or(false)
}
