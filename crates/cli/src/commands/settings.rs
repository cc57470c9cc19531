//! The flags for a job's settings, and how those are shown.

use std::time::{Duration, UNIX_EPOCH};

use allback::{Deadline, JobOptions, JobSettings, Weight};

use super::parse_time;

/// Nobody means 30 years from now. A larger number is a time stamp, and the job would never be ended.
const LONGEST: Duration = Duration::from_secs(1_000_000_000);

/// The settings that an update can change.
#[derive(clap::Args)]
#[group(id = "settings")]
pub struct SettingsArgs {
    /// Its claim on slots beside other jobs, from 0.001 to 1000. A job begins with 1
    #[arg(long, value_name = "NUMBER")]
    weight: Option<Weight>,
    /// It fails unless it is done by then: a time from now as in 90s or 2h, a date as in
    /// 2030-01-31T18:00:00Z, or `none`
    #[arg(long, value_name = "TIME", value_parser = parse_deadline)]
    deadline: Option<Deadline>,
}

impl SettingsArgs {
    pub fn options(&self, owner: Option<String>) -> JobOptions {
        let options = owner.into_iter().fold(JobOptions::new(), JobOptions::owner);
        let options = self.weight.into_iter().fold(options, JobOptions::weight);
        self.deadline.into_iter().fold(options, JobOptions::deadline)
    }
}

/// A row of a job's status for each setting that is not the default.
pub fn rows(settings: &JobSettings) -> impl Iterator<Item = [String; 2]> {
    let JobSettings { owner, weight, deadline_unix_ms, recheck, barred, .. } = settings;
    let date = |ms| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms));
    let rows = [
        ("owner", (!owner.is_empty()).then(|| owner.clone())),
        ("weight", (*weight != Weight::default()).then(|| weight.to_string())),
        ("deadline", deadline_unix_ms.map(|ms| date(ms).to_string())),
        ("recheck", settings.is_rechecked().then(|| recheck.to_string())),
        ("hosts barred", (!barred.is_empty()).then(|| Vec::from_iter(barred.clone()).join(", "))),
    ];
    rows.into_iter().filter_map(|(name, value)| Some([format!("  {name}"), value?]))
}

fn parse_deadline(text: &str) -> Result<Deadline, &'static str> {
    let date = || humantime::parse_rfc3339(text).ok()?.duration_since(UNIX_EPOCH).ok();
    let time = || parse_time(text).ok().filter(|it| *it < LONGEST).map(Deadline::In);
    (text == "none")
        .then_some(Deadline::Never)
        .or_else(|| date().map(|it| Deadline::AtUnixMs(it.as_millis() as u64)))
        .or_else(time)
        .ok_or("expected a time as in 90s or 2h, a date as in 2030-01-31T18:00:00Z, or `none`")
}
