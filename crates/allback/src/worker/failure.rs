//! Puts into words why a run failed, so that nobody has to look for its worker's log.

use std::any::Any;
use std::cell::Cell;
use std::fmt::Write;
use std::mem::take;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Once;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use allback_protocol::limits;

use crate::{Context, TaskError};

/// A signal may end a task's child this long before the worker has noticed its own.
const SIGNAL_LAG: Duration = Duration::from_millis(100);
/// Runs that err wait for it only once in this time, so that a job with many errors keeps its pace.
const SIGNAL_WAITS_APART: Duration = Duration::from_secs(1);

/// How the user's code failed.
pub(super) enum Failure {
    Error(TaskError),
    Panic(Box<dyn Any + Send>),
}

thread_local! {
    /// The file and line of this thread's last panic, which `catch_unwind` does not give.
    static PANICKED_AT: Cell<Option<String>> = const { Cell::new(None) };
}

static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

/// Whether any thread of this process has.
pub(super) fn has_panicked() -> bool {
    HAS_PANICKED.load(Relaxed)
}

/// Has panics leave word of where they happened. They are still printed as before.
pub(super) fn locate_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            _ = PANICKED_AT.try_with(|at| at.set(panic.location().map(ToString::to_string)));
            HAS_PANICKED.store(true, Relaxed);
            print(panic);
        }));
    });
}

/// Whether a run has erred as its worker was told to stop. Slurm and a terminal send their signal to
/// every process, so it may have ended the task's children.
#[cold]
pub(super) fn may_be_due_to_a_signal(cx: &mut Context) -> bool {
    if !cx.identity.is_signalled.load(Relaxed) && !cx.is_cancelled() {
        let mut began = cx.identity.signal_awaited_at.lock();
        began.take_if(|at| at.elapsed() >= SIGNAL_WAITS_APART);
        let left = SIGNAL_LAG.saturating_sub(began.get_or_insert_with(Instant::now).elapsed());
        drop(began);
        cx.off_the_clock(|_| std::thread::sleep(left));
    }
    cx.identity.is_signalled.load(Relaxed)
}

impl Failure {
    /// The text for the verdict. It goes into the job's log too, unless the run is not to blame.
    #[cold]
    pub fn explain(self, task: &str, arguments: Option<String>, cx: &mut Context) -> String {
        let mut text = format!("task `{task}` at depth {}", cx.depth());
        // To show an error, or to drop it, is the user's code too.
        let words = catch_unwind(AssertUnwindSafe(|| self.into_words())).unwrap_or_else(|panic| {
            format!(" erred, and showing the error{}", Failure::Panic(panic).into_words())
        });
        cx.is_over_limit =
            !take(&mut cx.has_crashed) && super::fixed_limits::is_exceeded_in(&words);
        text += &words;
        if cx.was_hindered {
            return text;
        }
        arguments.inspect(|arguments| _ = write!(text, "\n  with the arguments {arguments}"));
        let (worker, pid, host) = (cx.worker(), std::process::id(), cx.identity.host());
        _ = write!(text, "\n  on worker {worker}, process {pid} on {host}");
        limits::shorten(&mut text);
        // A cancelled task that returns an error has done as it should.
        if !cx.is_cancelled() {
            cx.logger(task).add(text.clone(), true);
        }
        text
    }

    fn into_words(self) -> String {
        match self {
            Failure::Error(error) => format!(": {error}"),
            Failure::Panic(panic) => {
                let at = PANICKED_AT.take().map_or(String::new(), |at| format!("\n  at {at}"));
                format!(" panicked: {}{at}", message_of(&*panic))
            }
        }
    }
}

pub(super) fn message_of(panic: &(dyn Any + Send)) -> &str {
    let message = panic.downcast_ref::<String>().map(String::as_str);
    message.or(panic.downcast_ref::<&str>().copied()).unwrap_or("(no message)")
}
