//! The log of a process.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};

use tracing_subscriber::EnvFilter;

/// How a process writes its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    /// For people
    Text,
    /// One object a line, with `timestamp`, `level`, `target`, `message` and the event's own fields
    Json,
}

/// What a process logs, and how.
#[derive(Clone, Debug, clap::Args)]
pub struct LogOptions {
    /// How much to log to standard error, as in debug or warn,allback_store=debug
    #[arg(
        long,
        env = "ALLBACK_LOG",
        value_name = "FILTER",
        global = true,
        help_heading = "Output"
    )]
    pub log: Option<String>,
    /// How to write the log
    #[arg(long, env = "ALLBACK_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    #[arg(global = true, help_heading = "Output")]
    pub log_format: LogFormat,
}

impl LogOptions {
    /// Sends this process's [`tracing`] events to standard error, unless they go elsewhere already.
    pub fn start(&self, default_filter: &str) {
        let filter = EnvFilter::new(self.log.as_deref().unwrap_or(default_filter));
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
        // Otherwise a line that cannot be written is a panic, in whichever task or thread logged it.
        let logger = logger.log_internal_errors(false);
        let _ = match self.log_format {
            LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).try_init(),
            LogFormat::Json => logger.json().flatten_event(true).try_init(),
        };
    }

    /// Tells of the error that ends this process, without breaking a log of JSON.
    pub fn report(&self, error: impl Display) {
        match self.log_format {
            LogFormat::Text => _ = writeln!(io::stderr(), "error: {error}"),
            LogFormat::Json => tracing::error!("{error}"),
        }
    }
}
