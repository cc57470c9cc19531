//! A user who has a journey backed up, by commands that are killed and that overlap. Another only waits for it.

use std::fs;
use std::io::Read;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use allback::{Backups, Client, Error, Job, Verdict};

use super::PATIENCE;
use super::client::persist;
use super::journey::{Journey, Part, audit};
use crate::record::{self, Entry};

/// Tables that have copies have been read by then, whatever the faults.
const READ_WITHIN: Duration = Duration::from_secs(30);

/// A journey that outlasts the faults.
pub fn staying(client: &Client, name: &str, journey: u64) -> Result<Option<String>, Error> {
    trial(client, name, journey, Part::StartAndStay)
}

/// A journey that ends when it will.
pub fn passing(client: &Client, name: &str, journey: u64) -> Result<Option<String>, Error> {
    trial(client, name, journey, Part::Start)
}

/// Runs a journey, and deletes it. Says what was wrong with its end, or with what was seen on the way.
fn trial(client: &Client, name: &str, journey: u64, part: Part) -> Result<Option<String>, Error> {
    let (place, first) = (format!("/run/places/{name}"), Journey { number: journey, part });
    let (since, began) = (record::now(), Instant::now());
    // A client of its own, which stays only for the first backup.
    let founder = persist(|| client.reconnect())?;
    let protecting = founder.with_backups(Backups::new(&place, Duration::from_secs(1)));
    persist(|| protecting.submit(name, &first))?;
    let job = persist(|| client.job(name))?;
    let plain = Waiter::start(&format!("wait {name} --json"))?;
    let (mut keepers, mut rewinds) = (Vec::new(), 0);
    let wrong = loop {
        let rest =
            Duration::from_millis(if keepers.is_empty() { 500 } else { fastrand::u64(..12_000) });
        let status = persist(|| job.wait_timeout(rest))?;
        if status.rewinds < rewinds {
            break Some(format!("{} rewinds after {rewinds}", status.rewinds));
        } else if status.rewinds > std::mem::replace(&mut rewinds, status.rewinds) {
            record::write(Entry::Rewound { journey, since });
        }
        match status.verdict {
            Some(Verdict::Done) => {
                record::write(Entry::Arrived { journey });
                let wrong = audit_in_time(client, &job, journey)?;
                break wrong.or(plain.expect(status.results)?);
            }
            None if began.elapsed() < PATIENCE => {}
            verdict => break Some(format!("{verdict:?}")),
        }
        if status.protection.is_some_and(|it| it.has_backup) {
            founder.leave();
            if keepers.len() == 2 && fs::exists("finish")? {
                continue;
            } else if keepers.len() == 2 {
                keepers.swap_remove(fastrand::usize(..2));
            }
            let flags = format!("--back-up-to {place} --every 1s --rewind-after 1s");
            keepers.push(Waiter::start(&format!("wait {name} {flags}"))?);
        }
    };
    drop(keepers);
    founder.leave();
    persist(|| job.cancel().and_then(|()| job.wait()).and_then(|_| job.delete())).ok();
    record::write(Entry::Protected { since });
    fs::remove_dir_all(&place).ok();
    Ok(wrong)
}

/// The reader of a lost table waits for good, so it is a client of its own. The judge decides whether that loss may be.
fn audit_in_time(client: &Client, job: &Job, journey: u64) -> Result<Option<String>, Error> {
    let reader = persist(|| client.reconnect())?;
    let (own, (sender, outcome)) = (persist(|| reader.job(job.name()))?, mpsc::channel());
    let is_given_up = AtomicBool::new(false);
    let read = || match is_given_up.load(Relaxed) {
        true => Ok(None),
        false => audit(Some(&reader), &own, journey, false),
    };
    let outcome = thread::scope(|threads| {
        threads.spawn(|| sender.send(persist(read)).is_ok());
        let outcome = outcome.recv_timeout(READ_WITHIN);
        is_given_up.store(true, Relaxed);
        reader.leave();
        outcome
    });
    outcome.unwrap_or_else(|_| {
        record::write(Entry::Bereft { journey });
        persist(|| audit(None, job, journey, false))
    })
}

/// An `allback wait`, which is killed when this is dropped.
struct Waiter(Child);

impl Waiter {
    fn start(line: &str) -> std::io::Result<Waiter> {
        let mut command = Command::new(std::env::current_exe()?.with_file_name("allback"));
        command.args(line.split_whitespace()).args(["--connect-timeout", "10m"]);
        command.stdout(Stdio::piped()).spawn().map(Waiter)
    }

    /// Says what is wrong, unless it succeeds with so many results, no two of them alike.
    fn expect(mut self, results: u64) -> std::io::Result<Option<String>> {
        let mut text = String::new();
        self.0.stdout.take().expect("it was piped").read_to_string(&mut text)?;
        let mut lines = Vec::from_iter(text.lines().filter(|it| it.starts_with("{\"result\"")));
        let (printed, exit) = (lines.len() as u64, self.0.wait()?);
        lines.sort_unstable();
        lines.dedup();
        let is_right = exit.success() && printed == results && lines.len() as u64 == results;
        Ok((!is_right).then(|| {
            format!("a plain `wait` printed {printed} of {results} results, and gave {exit}")
        }))
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
