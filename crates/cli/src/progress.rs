//! Shows how far a job has come.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::output::note;

/// A job's progress: a live line on a terminal, and in a pipe a plain line now and then.
pub struct Progress {
    bar: ProgressBar,
    last_line: Instant,
    tasks_then: u64,
}

impl Progress {
    /// For a job that had finished so many tasks before anyone looked. They are no part of its rate.
    pub fn after(tasks: u64) -> Progress {
        let bar = ProgressBar::no_length().with_position(tasks);
        bar.reset_eta();
        Progress { bar, last_line: Instant::now(), tasks_then: tasks }
            .styled("{spinner} {elapsed} {human_pos} tasks, {msg}")
    }

    /// For a job whose size is known.
    pub fn of(tasks: u64) -> Progress {
        Progress { bar: ProgressBar::new(tasks), last_line: Instant::now(), tasks_then: 0 }
            .styled("{elapsed:>3} {bar:24} {human_pos}/{human_len} tasks, {msg}")
    }

    pub fn update(&mut self, tasks: u64, details: String) {
        let gap = self.last_line.elapsed();
        if !io::stderr().is_terminal() && gap >= Duration::from_secs(5) {
            let rate = tasks.saturating_sub(self.tasks_then) as f64 / gap.as_secs_f64();
            let (seconds, count) = (self.bar.elapsed().as_secs(), HumanCount(tasks));
            note(format_args!(
                "{seconds} s: {count} tasks, {}/s, {details}",
                HumanCount(rate as u64)
            ));
            (self.last_line, self.tasks_then) = (Instant::now(), tasks);
        }
        self.bar.set_position(tasks);
        self.bar.set_message(format!("{}/s, {details}", HumanCount(self.bar.per_sec() as u64)));
    }

    /// Prints something above the live line.
    pub fn above<T>(&self, print: impl FnOnce() -> T) -> T {
        self.bar.suspend(print)
    }

    fn styled(self, template: &str) -> Progress {
        self.bar.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
        self
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
