//! A user who has a journey backed up, by commands that are killed and that overlap. Another only waits for it.

use std::fs;
use std::io::Read;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use allback::{Backups, Client, Error, Verdict};

use super::PATIENCE;
use super::client::persist;
use super::journey::{Journey, Part, audit};
use crate::record::{self, Entry};

/// Runs a journey that outlasts the faults, since its tables are not protected once it has ended. Then deletes it.
/// Says what was wrong with its end, or with what was seen on the way.
pub fn trial(client: &Client, name: &str, journey: u64) -> Result<Option<String>, Error> {
    let (place, first) =
        (format!("/run/places/{name}"), Journey { number: journey, part: Part::StartAndStay });
    let (since, began) = (record::now(), Instant::now());
    // A client of its own, which stays only for the first backup.
    let founder = persist(|| client.reconnect())?;
    let protecting = founder.with_backups(Backups::new(&place, Duration::from_secs(1)));
    persist(|| protecting.submit(name, &first))?;
    let job = persist(|| client.job(name))?;
    let plain = Waiter::start(&format!("wait {name} --json"))?;
    let (mut keepers, mut rewinds, mut cost) = (Vec::new(), 0, 0.0);
    let wrong = loop {
        let rest =
            Duration::from_millis(if keepers.is_empty() { 500 } else { fastrand::u64(..12_000) });
        let status = persist(|| job.wait_timeout(rest))?;
        if status.slot_seconds < std::mem::replace(&mut cost, status.slot_seconds) {
            break Some(format!("a cost that fell to {cost}"));
        } else if status.rewinds < rewinds {
            break Some(format!("{} rewinds after {rewinds}", status.rewinds));
        } else if status.rewinds > std::mem::replace(&mut rewinds, status.rewinds) {
            record::write(Entry::Rewound { journey, since });
        }
        match status.verdict {
            Some(Verdict::Done) => {
                record::write(Entry::Arrived { journey });
                let wrong = persist(|| audit(client, &job, journey, false))?;
                let report = persist(|| job.report())?;
                let runs = report.hosts.iter().map(|it| it.runs).sum();
                let is_true = (report.rewinds, report.runs, runs)
                    == (rewinds, status.tally.finished, status.tally.finished);
                let wrong = wrong.or((!is_true).then(|| format!("{report:?}")));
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
