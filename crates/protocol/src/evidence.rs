//! What a job's home keeps for its report, beyond its status. `journal/report.md` has the reasons.

use serde::{Deserialize, Serialize};

use crate::kind::Kind;
use crate::status::JobStatus;
use crate::tables::Likeness;

/// A job lists hosts until they count for so much. That is about 50,000 with names of ten letters.
const MOST_BYTES: usize = 3 << 20;

/// What has happened to a job on one host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostTally {
    /// The name that its workers have given.
    pub host: String,
    /// The tasks whose counted runs were there.
    pub runs: u64,
    /// How often a worker there was fenced while it held tasks of the job.
    pub fences: u64,
}

/// Those of a job, or of some of its tasks.
///
/// A job lists the first hosts that it hears of, and never drops one. So what it says of any host is exact.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByHost {
    /// In the order of their names.
    listed: Vec<HostTally>,
    /// The fences on hosts for which there was no room. Their runs are what the job's tally has beyond those listed.
    other_fences: u64,
    /// Roughly the memory that the list takes.
    bytes: usize,
}

impl ByHost {
    /// Adds so many `runs` and `fences` on a `host`.
    pub fn add(&mut self, host: &str, runs: u64, fences: u64) {
        self.add_within(usize::MAX, host, runs, fences);
    }

    /// Adds all of `more`, on the way to their job's home.
    pub fn merge(&mut self, more: &ByHost) {
        self.merge_within(usize::MAX, more);
    }

    /// The same at that home, where the list is bounded.
    pub fn file(&mut self, more: &ByHost) {
        self.merge_within(MOST_BYTES, more);
    }

    /// The hosts, in the order of their names.
    pub fn listed(&self) -> &[HostTally] {
        &self.listed
    }

    /// The fences on all hosts, listed or not.
    pub fn fences(&self) -> u64 {
        self.listed.iter().map(|it| it.fences).fold(self.other_fences, u64::saturating_add)
    }

    /// The runs on the hosts that are listed.
    pub fn runs(&self) -> u64 {
        self.listed.iter().map(|it| it.runs).fold(0, u64::saturating_add)
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn merge_within(&mut self, most_bytes: usize, more: &ByHost) {
        self.other_fences = self.other_fences.saturating_add(more.other_fences);
        more.listed.iter().for_each(|it| self.add_within(most_bytes, &it.host, it.runs, it.fences));
    }

    fn add_within(&mut self, most_bytes: usize, host: &str, runs: u64, fences: u64) {
        // Not the size of the struct: the state has sums of this, so it must be the same in every build.
        let bytes = self.bytes + 48 + host.len();
        match self.listed.binary_search_by(|it| it.host.as_str().cmp(host)) {
            Ok(at) => {
                let it = &mut self.listed[at];
                (it.runs, it.fences) =
                    (it.runs.saturating_add(runs), it.fences.saturating_add(fences));
            }
            Err(_) if runs == 0 && fences == 0 => {}
            Err(_) if bytes > most_bytes => {
                self.other_fences = self.other_fences.saturating_add(fences)
            }
            Err(at) => {
                self.listed.insert(at, HostTally { host: host.into(), runs, fences });
                self.bytes = bytes;
            }
        }
    }
}

/// All that a job's home has for its report, at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    /// How it is.
    pub status: JobStatus,
    /// The name of its first task's type.
    pub type_name: String,
    /// That type.
    pub kind: Kind,
    /// That task, encoded.
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
    /// That of its tables.
    pub likeness: Option<Likeness>,
    /// Whether it is known never to have been given another program.
    pub has_first_program: bool,
    /// Where its tasks have run.
    pub by_host: ByHost,
}

#[test]
fn a_week_of_hosts_that_last_two_hours_is_bounded_and_exact_for_each_that_is_listed() {
    let mut job = ByHost::default();
    let fleets = 7 * 12;
    for fleet in (0..fleets).flat_map(|fleet| [fleet, fleet]) {
        let mut news = ByHost::default();
        (0..4000).for_each(|n| news.add(&format!("h{fleet:04}-{n:04}"), 5, 1));
        job.file(&news);
    }
    assert!((50_000..60_000).contains(&job.listed().len()) && job.bytes() <= MOST_BYTES);
    assert!(job.listed().iter().all(|it| (it.runs, it.fences) == (10, 2)));
    assert_eq!(job.fences(), 2 * 4000 * fleets);
    assert!(crate::codec::encode(&job).len() < crate::resumption::MAX_PAGE_BYTES / 4);
}
