//! Results go to stdout, as text or as JSON. Progress and errors go to stderr.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use allback::LogOptions;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde::Serialize;
use serde_json::json;

/// How a command prints.
#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints one thing, in the form that was asked for.
    pub fn print(self, json: impl Serialize, text: impl Display) -> anyhow::Result<()> {
        let line = if self.json { serde_json::to_string(&json)? } else { text.to_string() };
        Ok(writeln!(io::stdout(), "{line}")?)
    }

    pub fn error(self, error: &anyhow::Error, logging: &LogOptions) {
        // A reader such as `head` has seen enough.
        if error.downcast_ref::<io::Error>().is_some_and(|e| e.kind() == io::ErrorKind::BrokenPipe)
        {
            return;
        }
        logging.report(format_args!("{error:#}"));
        if self.json {
            let _ = self.print(json!({ "error": format!("{error:#}") }), "");
        }
    }
}

/// Tells the user something that is not a result.
pub fn note(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// A job's progress: a live line on a terminal, and in a pipe a plain line now and then.
pub struct Progress {
    bar: ProgressBar,
    last_line: Instant,
    tasks_then: u64,
}

impl Progress {
    pub fn new() -> Progress {
        Progress { bar: ProgressBar::no_length(), last_line: Instant::now(), tasks_then: 0 }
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

/// Lines up rows of text.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// Reads a time for clap: seconds, or with a unit as in `500ms` or `2m`.
pub fn parse_time(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string()),
        Err(_) => humantime::parse_duration(text).map_err(|error| error.to_string()),
    }
}
