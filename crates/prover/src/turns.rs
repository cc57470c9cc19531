//! Finds out which task uses a placeholder or changes its files, since the kernel does not say.
//!
//! Such a use voids all runs in the machine's copy, and none is charged. If that happens to a task again, its worker
//! becomes **wary** for a while: each task that has been excused runs in a **turn**, during which no other run starts.
//! A use in its turn is charged to it. A turn has a limit, so that no long task holds up the machine. Turns only assign
//! blame: no answer depends on them.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use allback::Context;
use parking_lot::Mutex;

use crate::scratch::Scratch;

const SHORTEST: Duration = Duration::from_secs(2);
/// A worker is wary for so many turns after a voided run. It waits no longer for a turn, since another may be paused.
const WARY_FOR: u32 = 30;
/// Within this time, all runs that one use voids have learnt of that.
const VOIDING: Duration = Duration::from_millis(300);
/// A task that has been excused so often is charged even without a turn. Each try may go to a worker that is not wary.
const DOUBTS: u8 = 3;
/// Whoever waits for the lock on `TURN` has that on `GATE`, so that nobody overtakes it.
const GATE: &str = "gate";
const TURN: &str = "turn";
/// Its time of change is when a task was last charged in its turn.
const CAUGHT: &str = "caught";

/// Those of one program, as one worker sees them.
#[derive(Default)]
pub(crate) struct Turns(Mutex<Option<Wary>>);

struct Wary {
    /// Has the locks, which outlast a damaged copy.
    folder: Scratch,
    length: Duration,
    since: Instant,
}

/// What a run has had to wait for.
pub(crate) struct Turn {
    began: Instant,
    /// If the worker is wary: whether this run is the only new one, and until when.
    terms: Option<(bool, Duration)>,
    /// Dropping it ends the turn.
    _end: Option<mpsc::Sender<()>>,
}

impl Turns {
    /// Before a run. It waits only if this worker is wary.
    pub fn take(&self, cx: &Context) -> Turn {
        let mut wary = self.0.lock();
        wary.take_if(|it| it.since.elapsed() > WARY_FOR * it.length);
        let terms = wary.as_ref().map(|it| (PathBuf::from(it.folder.path()), it.length));
        drop(wary);
        let taken = terms.and_then(|(folder, length)| {
            let is_alone = cx.excused_runs() > 0;
            let lock = wait_for_lock(&folder, is_alone, WARY_FOR * length, cx).ok()?;
            let (end, ended) = mpsc::channel();
            let hold = move || drop((ended.recv_timeout(length), lock));
            thread::Builder::new().name("turn".into()).spawn(hold).ok()?;
            Some(((is_alone, length), end))
        });
        let (terms, _end) = taken.unzip();
        Turn { began: Instant::now(), terms, _end }
    }

    /// After a run that was voided in the `copy` of this path: whether its task is to blame.
    pub fn is_to_blame(&self, turn: Turn, copy: &Path, cx: &Context) -> bool {
        if cx.excused_runs() == 0 {
            return false;
        }
        let (age, terms) = (turn.began.elapsed(), turn.terms);
        let is_caught = terms.is_some_and(|(is_alone, length)| is_alone && age < length);
        drop(turn);
        if let Some(folder) = self.become_wary(copy) {
            if is_caught {
                _ = File::create(folder.join(CAUGHT));
            } else if !has_caught_another(&folder) {
                // This task may need a longer turn to be caught.
                self.0.lock().iter_mut().for_each(|it| it.length = it.length.max(2 * age));
            }
        }
        is_caught || (terms.is_none() && cx.excused_runs() >= DOUBTS)
    }

    /// Gives the folder with the locks.
    fn become_wary(&self, copy: &Path) -> Option<PathBuf> {
        let mut wary = self.0.lock();
        let (folder, length) = match wary.take() {
            Some(it) => (it.folder, it.length),
            None => (Scratch::shared(&copy.with_extension("turns")).ok()?, SHORTEST),
        };
        Some(wary.insert(Wary { folder, length, since: Instant::now() }).folder.path().into())
    }
}

fn has_caught_another(folder: &Path) -> bool {
    thread::sleep(VOIDING);
    let caught_at = folder.join(CAUGHT).metadata().and_then(|it| it.modified());
    caught_at.is_ok_and(|it| it.elapsed().unwrap_or_default() < 2 * VOIDING)
}

fn wait_for_lock(folder: &Path, is_alone: bool, most: Duration, cx: &Context) -> io::Result<File> {
    let began = Instant::now();
    let wait = |name, try_lock: fn(&File) -> Result<(), TryLockError>| {
        let file = File::create(folder.join(name))?;
        loop {
            match try_lock(&file) {
                Err(TryLockError::WouldBlock) if began.elapsed() < most && !cx.is_cancelled() => {
                    thread::sleep(Duration::from_millis(5))
                }
                tried => return tried.map(|()| file).map_err(io::Error::from),
            }
        }
    };
    let _gate = wait(GATE, File::try_lock)?;
    wait(TURN, if is_alone { File::try_lock } else { File::try_lock_shared })
}
