//! Tasks that end their worker's process. They count their crashes in a file, so they need one machine.

use std::fs::{self, File};
use std::hint::black_box;
use std::io::Write;

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict};
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use crate::record::{self, Entry, Fault};

/// The kind of fault as which a crash is recorded.
pub const FAULT: &str = "TaskCrash";

#[derive(Serialize, Deserialize)]
pub struct Saboteur {
    /// How many workers it passes through first, so that it may be on loan.
    hops: u8,
    how: How,
    /// After so many crashes it behaves.
    times: u64,
    tally: String,
}

#[derive(Serialize, Deserialize, Clone, Copy, PartialEq, Debug)]
enum How {
    Abort,
    Overflow,
    Exit,
    /// SIGKILL, which leaves no evidence.
    Kill,
}

impl Task for Saboteur {
    const NAME: &'static str = "saboteur";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if let Some(hops) = self.hops.checked_sub(1) {
            return Ok(cx.spawn_at(Place::Away(fastrand::u64(..)), &Saboteur { hops, ..self })?);
        }
        if crashes(&self.tally) >= self.times {
            return Ok(());
        }
        File::options().create(true).append(true).open(&self.tally)?.write_all(b"!")?;
        announce();
        match self.how {
            How::Abort => std::process::abort(),
            How::Overflow => _ = overflow(0),
            How::Exit => std::process::exit(9),
            How::Kill => kill_process(getpid(), Signal::KILL)?,
        }
        Ok(())
    }
}

/// Notes that this process is about to crash on purpose.
pub fn announce() {
    let (kind, nodes, now) = (FAULT.into(), vec![record::node().into()], record::now());
    record::write(Entry::Fault(Fault { kind, nodes, from: now, to: now, beyond: false }));
}

fn overflow(depth: u64) -> u64 {
    let frame = black_box([depth; 512]);
    if black_box(true) { black_box(overflow(depth + 1)) + frame[depth as usize % 512] } else { 0 }
}

fn crashes(tally: &str) -> u64 {
    fs::metadata(tally).map_or(0, |file| file.len())
}

/// Runs a saboteur's job and deletes it. Says what was wrong with its end.
pub fn trial(client: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    let (how, times) = [
        (How::Abort, u64::MAX),
        (How::Kill, 5),
        (How::Overflow, u64::MAX),
        (How::Abort, 2),
        (How::Exit, u64::MAX),
    ][number as usize % 5];
    let tally = format!("/run/{name}");
    let saboteur = Saboteur { hops: fastrand::u8(..3), how, times, tally: tally.clone() };
    let job = client.submit(name, &saboteur)?;
    let (verdict, crashes) = (job.wait_timeout(PATIENCE)?.verdict, crashes(&tally));
    let right = match &verdict {
        Some(Verdict::Done) => times < u64::MAX,
        Some(Verdict::Failed { reason }) => {
            let named = ["`saboteur`", "crashed its worker", "ran alone"];
            times == u64::MAX && crashes >= 4 && named.iter().all(|words| reason.contains(words))
        }
        _ => false,
    };
    job.cancel()?;
    job.wait()?;
    job.delete()?;
    Ok((!right).then(|| format!("{verdict:?} after {crashes} crashes by {how:?}")))
}
