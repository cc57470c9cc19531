//! A user who suspends, backs up and resumes a journey, and whose commands are killed or paused.

use std::fs;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use allback::{Client, Error, Verdict};
use rustix::process::{Pid, Signal, kill_process};

use super::PATIENCE;
use super::client::persist;
use super::journey::{Journey, Part, audit};
use crate::record::{self, Entry, SECOND, Time, files_below};

/// How long `docs/suspending.md` lets a job stay paused for a command that has died.
const PAUSE_ENDS_WITHIN: Time = 10 * SECOND;
const MOST_COPIES: u32 = 5;

/// Runs a journey with several such moves, and deletes it. Says what was wrong with its end.
pub fn trial(client: &Client, name: &str, journey: u64) -> Result<Option<String>, Error> {
    travel(client, name, journey, Part::Start)
}

/// The same, with lines of tasks that run in escrows.
pub fn laden_trial(client: &Client, name: &str, journey: u64) -> Result<Option<String>, Error> {
    travel(client, name, journey, Part::Laden)
}

fn travel(client: &Client, name: &str, journey: u64, part: Part) -> Result<Option<String>, Error> {
    let is_laden = matches!(part, Part::Laden);
    let mut mover = Mover { journey, place: format!("/run/places/{name}"), mishaps: 0 };
    let first = Journey { number: journey, part };
    let mut job = persist(|| client.submit(name, &first))?;
    let (began, mut copies) = (Instant::now(), 0);
    let wrong = loop {
        let rest = Duration::from_millis(fastrand::u64(..1_200));
        let moved = match persist(|| job.wait_timeout(rest))?.verdict {
            Some(Verdict::Done) => {
                record::write(Entry::Arrived { journey });
                break persist(|| audit(Some(client), &job, journey, is_laden))?;
            }
            // Only then is every file in the place sure to be a part of the copy.
            Some(Verdict::Suspended { .. }) if (copies, mover.mishaps) == (1, 0) => {
                mover.resume_damaged().and_then(|()| mover.resume())
            }
            Some(Verdict::Suspended { .. }) if copies > 0 => mover.resume(),
            None if began.elapsed() < PATIENCE => {
                if copies == MOST_COPIES || fs::exists("finish").unwrap_or(true) {
                    continue;
                }
                copies += 1;
                let (since, is_backup) = (record::now(), fastrand::bool());
                let flag = if is_backup { "--keep-running" } else { "" };
                match mover.risk(&format!("suspend {name} --to {} {flag}", mover.place)) {
                    // The job is lost, and its backup takes its place.
                    Ok(true) if is_backup && fastrand::bool() => {
                        persist(|| job.cancel().and_then(|()| job.wait()))?;
                        persist(|| job.delete()).ok();
                        record::write(Entry::Rewound { journey, since });
                        mover.resume()
                    }
                    Err(_) if persist(|| job.status())?.verdict == Some(Verdict::Done) => Ok(()),
                    outcome => outcome.map(drop),
                }
            }
            verdict => Err(format!("{verdict:?}")),
        };
        match moved {
            Ok(()) => job = persist(|| client.job(name))?,
            Err(wrong) => break Some(wrong),
        }
    };
    persist(|| job.cancel().and_then(|()| job.wait()).and_then(|_| job.delete())).ok();
    fs::remove_dir_all(&mover.place).ok();
    Ok(wrong)
}

struct Mover {
    journey: u64,
    place: String,
    /// How many of its commands were killed or paused.
    mishaps: u32,
}

impl Mover {
    /// The second command mends a first that was killed, and must otherwise be harmless.
    fn resume(&mut self) -> Result<(), String> {
        let line = format!("resume {}", self.place);
        self.risk(&line).and_then(|_| self.command(&line, None)).map(drop)
    }

    fn resume_damaged(&self) -> Result<(), String> {
        let files = files_below(self.place.as_ref()).into_iter();
        let files = files.filter_map(|path| Some((fs::read(&path).ok()?, path)));
        let files = Vec::from_iter(files.filter(|(bytes, _)| !bytes.is_empty()));
        let (sound, path) = fastrand::choice(files).ok_or("an empty place")?;
        let (mut damaged, at) = (sound.clone(), fastrand::usize(..sound.len()));
        damaged[at] ^= 1;
        fs::write(&path, damaged).expect("the rig has mounted /run");
        let outcome = self.command(&format!("resume {}", self.place), None);
        fs::write(&path, sound).expect("the rig has mounted /run");
        match outcome {
            Ok(_) => Err(format!("a resume, though byte {at} of {} was wrong", path.display())),
            Err(_) => Ok(()),
        }
    }

    /// Runs a command that may be killed or paused. More mishaps would outlast the end of the load.
    fn risk(&mut self, line: &str) -> Result<bool, String> {
        let signals = [Some(Signal::KILL), Some(Signal::STOP), None, None, None, None];
        let signal = fastrand::choice(signals).flatten().filter(|_| self.mishaps == 0);
        self.mishaps += u32::from(signal.is_some());
        self.command(line, signal)
    }

    /// Says whether it ran to its end, or else gives its error.
    fn command(&self, line: &str, signal: Option<Signal>) -> Result<bool, String> {
        let since = record::now();
        let run = || {
            let mut command = Command::new(std::env::current_exe()?.with_file_name("allback"));
            command.args(line.split_whitespace()).args(["--connect-timeout", "10m"]);
            let mut child = command.stderr(Stdio::piped()).spawn()?;
            if let Some(signal) = signal {
                sleep(Duration::from_millis(fastrand::u64(..40 << fastrand::u8(..5))));
                kill_process(Pid::from_child(&child), signal)?;
                if signal == Signal::STOP && child.try_wait()?.is_none() {
                    // The first outlasts its identity, and the second the job's pause too.
                    sleep(Duration::from_millis(if fastrand::bool() { 3_500 } else { 11_000 }));
                    kill_process(Pid::from_child(&child), Signal::CONT)?;
                }
            }
            child.wait_with_output()
        };
        let output = run().map_err(|error| error.to_string())?;
        let was_killed = signal == Some(Signal::KILL) && output.status.code().is_none();
        let lasts = if was_killed && line.starts_with("suspend") { PAUSE_ENDS_WITHIN } else { 0 };
        let words = String::from_utf8_lossy(&output.stderr);
        let what = format!("`{line}`, sent {signal:?}: {} {}", output.status, words.trim());
        let (journey, until) = (self.journey, record::now() + lasts);
        record::write(Entry::Moved { journey, since, until, what: what.clone() });
        if output.status.success() || was_killed { Ok(!was_killed) } else { Err(what) }
    }
}
