//! Tells when nobody needs a program's processes and its copy any more, since its job has ended.

use std::time::{Duration, Instant};

use allback::{Context, JobId, NewProgram};
use parking_lot::Mutex;

/// That of one program on one worker.
#[derive(Default)]
pub(crate) struct Ending(Mutex<State>);

#[derive(Default)]
enum State {
    #[default]
    Unused,
    Serves(JobId, Box<dyn Fn() -> bool + Send>),
    Ended(JobId, Instant),
    /// It was put once for several jobs, and the next is to find its processes warm.
    Shared,
}

impl Ending {
    pub fn note_run(&self, cx: &mut Context) {
        let mut state = self.0.lock();
        match *state {
            State::Unused => {
                *state = State::Serves(cx.job(), Box::new(NewProgram(cx).end_of_job()))
            }
            State::Serves(job, _) | State::Ended(job, _) if job != cx.job() => {
                *state = State::Shared
            }
            _ => {}
        }
    }

    pub fn has_come(&self) -> bool {
        self.has_come_within(Duration::MAX)
    }

    pub fn has_come_within(&self, time: Duration) -> bool {
        let mut state = self.0.lock();
        if let State::Serves(job, has_ended) = &*state
            && has_ended()
        {
            *state = State::Ended(*job, Instant::now());
        }
        matches!(*state, State::Ended(_, at) if at.elapsed() < time)
    }
}
