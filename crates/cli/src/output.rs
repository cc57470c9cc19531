//! Results go to stdout, as text or as JSON. Progress and errors go to stderr.

use std::fmt::Display;
use std::io::{self, Write};

use allback::{Error, LogOptions};
use allback_protocol::text::{indented, one_line, printable};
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
        Ok(writeln!(io::stdout(), "{}", printable(line))?)
    }

    pub fn error(self, error: &anyhow::Error, logging: &LogOptions) {
        // A reader such as `head` has seen enough.
        if error.downcast_ref::<io::Error>().is_some_and(|e| e.kind() == io::ErrorKind::BrokenPipe)
        {
            return;
        }
        logging.report(indented(format_args!("{error:#}")));
        if self.json {
            let mut json = json!({ "error": format!("{error:#}") });
            if let Some(Error::Unreachable { wait: Some(wait), .. }) = error.downcast_ref() {
                json["waits"] = allback_monitor::waits_json([&**wait]);
            } else if let Some(Error::HomeUnreachable { waits, .. }) = error.downcast_ref() {
                json["waits"] = allback_monitor::waits_json(waits);
            }
            let _ = self.print(json, "");
        }
    }
}

/// Tells the user something that is not a result.
pub fn note(text: impl Display) {
    let _ = writeln!(io::stderr(), "{}", printable(text));
}

/// Lines up rows of text.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(one_line)).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
