//! A job's results, packed in pages, of which all but the latest are in files.
//!
//! Tens of millions of small allocations would take seconds to free. And gigabytes in memory would be in
//! every snapshot, which a replica must read before it serves.

use std::collections::BTreeMap;
use std::ops::Range;

use allback_protocol::task::Output;
use allback_protocol::{JobId, codec};
use serde::{Deserialize, Serialize};

use super::output_page;
use super::output_page::OutputPage;
use crate::Rules;
use crate::bank::queue::largest::Largest;
use crate::bank::queue::sizes::MemorySize;
use crate::bank::storage::blobs::Blobs;
use crate::bank::storage::parts::{MOST_SMALL, PartId, Parts};

/// A job's pages go to a file once they take this much for each of [`Rules::run_keys`]: by default 4 MB.
const FILE_BYTES_PER_KEY: usize = 20;
/// The pages that all jobs have in memory may be as large as so many files.
const FILES_IN_MEMORY: usize = 4;
/// With less than this part of a file, a job's results take about as much memory as the note of a file would.
const LEAST_PART_OF_A_FILE: usize = 4000;
/// Files with less than this are merged.
const SMALL_FILE_BYTES: usize = 256 << 10;
/// About how much more than its encoding a result counts for toward the limits.
const SURCHARGE_BYTES: usize = 56;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outputs {
    /// Those that are in memory, each with the number of its first result.
    pages: Vec<(u64, OutputPage)>,
    len: u64,
    /// What [`OutputFiles::in_memory`] has for this job.
    #[serde(default)]
    noted_bytes: usize,
    /// A checksum of those that have come since [`OutputFiles::note`], or zero.
    #[serde(default)]
    trail: u32,
}

/// The earlier pages of all jobs.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct OutputFiles {
    by_job: BTreeMap<JobId, Filed>,
    parts: Parts,
    in_memory: Largest,
    /// The sum of [`Filed::counted_bytes`].
    counted_bytes: usize,
    #[serde(default)]
    trail: u32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Filed {
    pages: Vec<FiledPage>,
    /// About what they count for toward the limits.
    counted_bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
struct FiledPage {
    results: Range<u64>,
    part: PartId,
    bytes: Range<usize>,
    /// A part is in memory until its file is written, and again when it is merged. Earlier releases kept none.
    #[serde(default)]
    checksum: Option<u32>,
}

/// Results that wait in a file, and are not yet known to count.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Stowed {
    part: PartId,
    checksum: u32,
}

impl Outputs {
    pub fn len(&self) -> u64 {
        self.len
    }

    /// [`OutputFiles::note`] should follow.
    pub(crate) fn extend(&mut self, outputs: Vec<Output>) {
        for output in outputs {
            if self.pages.last().is_none_or(|(_, page)| page.is_full()) {
                self.pages.push((self.len, OutputPage::default()));
            }
            let (_, page) = self.pages.last_mut().expect("there is one now");
            page.push(&output);
            self.trail = self.trail.rotate_left(1).wrapping_add(page.checksum());
            self.len += 1;
        }
    }
}

impl Default for OutputFiles {
    fn default() -> Self {
        let (by_job, in_memory, counted_bytes) = Default::default();
        let parts = Parts::merged_below(SMALL_FILE_BYTES, MOST_SMALL);
        OutputFiles { by_job, parts, in_memory, counted_bytes, trail: 0 }
    }
}

impl OutputFiles {
    /// The results of `job` from number `from` on, of which `latest` has those that are in no file.
    pub fn since(&self, job: JobId, latest: &Outputs, from: u64) -> impl Iterator<Item = Output> {
        let decode = move |first: u64, page: &[u8]| {
            let unread = codec::decode_each(page).skip(from.saturating_sub(first) as usize);
            Vec::from_iter(unread.map(|output| output.expect("it was encoded here")))
        };
        let filed = self.by_job.get(&job).map_or(&[][..], |it| &it.pages);
        let filed = filed[filed.partition_point(|page| page.results.end <= from)..].iter();
        let filed = filed.flat_map(move |page| {
            let bytes = self.parts.consult(page.part).read(page.bytes.clone());
            page.checksum.inspect(|&checksum| output_page::check(&bytes, checksum));
            decode(page.results.start, &bytes)
        });
        let earlier = latest.pages.partition_point(|(first, _)| *first <= from).saturating_sub(1);
        filed.chain(
            latest.pages[earlier..]
                .iter()
                .flat_map(move |(first, page)| decode(*first, page.read())),
        )
    }

    /// Covers the bytes of every result so far, for the [checksum](crate::bank::storage::checksum).
    pub(crate) fn trail(&self) -> u32 {
        self.trail
    }

    /// Notes how much a job has in memory now.
    pub(crate) fn note(&mut self, job: JobId, latest: &mut Outputs, rules: &Rules) {
        if let new @ 1.. = std::mem::take(&mut latest.trail) {
            self.trail = crate::bank::storage::crc::extend(self.trail, &new.to_le_bytes());
        }
        let bytes = latest.pages.iter().map(|(_, page)| page.len()).sum();
        if bytes >= file_bytes(rules) / LEAST_PART_OF_A_FILE {
            self.in_memory.change(job, std::mem::replace(&mut latest.noted_bytes, bytes), bytes);
        }
    }

    /// The job whose pages should go to a file now, if any.
    pub(crate) fn due(&self, rules: &Rules) -> Option<JobId> {
        self.in_memory.over(file_bytes(rules), FILES_IN_MEMORY)
    }

    /// Moves a job's pages out of memory.
    pub(crate) fn take(&mut self, job: JobId, latest: &mut Outputs, rules: &Rules) {
        self.in_memory.change(job, std::mem::take(&mut latest.noted_bytes), 0);
        let filed = self.by_job.entry(job).or_default();
        let mut pages = std::mem::take(&mut latest.pages).into_iter().peekable();
        while pages.peek().is_some() {
            let (mut file, mut places) = (Vec::new(), Vec::new());
            while let Some((first, page)) = pages.next_if(|_| file.len() <= 2 * file_bytes(rules)) {
                let end = pages.peek().map_or(latest.len, |(next, _)| *next);
                places.push((first..end, file.len()..file.len() + page.len(), page.checksum()));
                file.extend_from_slice(page.read());
                let counted = page.len() + SURCHARGE_BYTES * (end - first) as usize;
                filed.counted_bytes += counted;
                self.counted_bytes += counted;
            }
            file.shrink_to_fit();
            let part = self.parts.add(file);
            filed.pages.extend(places.into_iter().map(|(results, bytes, checksum)| FiledPage {
                checksum: Some(checksum),
                results,
                part,
                bytes,
            }));
        }
    }

    pub(crate) fn stow(&mut self, outputs: Vec<Output>) -> Stowed {
        let mut bytes = Vec::new();
        outputs.iter().for_each(|output| codec::append(&mut bytes, output));
        bytes.shrink_to_fit();
        Stowed { checksum: crc32fast::hash(&bytes), part: self.parts.add(bytes) }
    }

    pub(crate) fn unstow(&mut self, stowed: Stowed) -> Vec<Output> {
        let bytes = self.parts.consult(stowed.part).read_all();
        output_page::check(&bytes, stowed.checksum);
        self.discard(stowed);
        codec::decode_each(&bytes).map(|output| output.expect("it was encoded here")).collect()
    }

    pub(crate) fn discard(&mut self, stowed: Stowed) {
        self.parts.remove(stowed.part);
    }

    pub(crate) fn forget(&mut self, job: JobId, latest: &Outputs) {
        self.in_memory.change(job, latest.noted_bytes, 0);
        let Some(filed) = self.by_job.remove(&job) else { return };
        self.counted_bytes -= filed.counted_bytes;
        filed.pages.chunk_by(|a, b| a.part == b.part).for_each(|it| self.parts.remove(it[0].part));
    }

    /// About how much of what the jobs count for is not in memory.
    pub(crate) fn counted_bytes(&self) -> usize {
        self.counted_bytes
    }

    /// The same for one job.
    pub(crate) fn counted_bytes_of(&self, job: JobId) -> usize {
        self.by_job.get(&job).map_or(0, |filed| filed.counted_bytes)
    }

    /// About what each job has on disk.
    pub(crate) fn disk_sizes(&self) -> impl Iterator<Item = MemorySize> {
        self.by_job.iter().map(|(&job, filed)| (job, filed.counted_bytes))
    }

    pub(crate) fn blobs(&self) -> &Blobs {
        &self.parts.blobs
    }

    pub(crate) fn blobs_mut(&mut self) -> &mut Blobs {
        &mut self.parts.blobs
    }
}

pub(crate) fn file_bytes(rules: &Rules) -> usize {
    rules.run_keys as usize * FILE_BYTES_PER_KEY
}

#[test]
fn results_can_be_read_from_any_number_on_wherever_they_are() {
    let payloads: Vec<_> = (0..40).map(|n| vec![n as u8; n * n * 50]).collect();
    let job = JobId::new(allback_protocol::BankId::FIRST, 0);
    for (run_keys, has_files) in [(1, true), (7000, true), (200_000, false)] {
        let rules = Rules { run_keys, ..Rules::default() };
        let (mut latest, mut files) = (Outputs::default(), OutputFiles::default());
        for payload in payloads.clone() {
            latest.extend(vec![Output { tables: Default::default(), payload, bound: None }]);
            files.note(job, &mut latest, &rules);
            files.due(&rules).inspect(|&job| files.take(job, &mut latest, &rules));
            assert!(codec::encode(&(&latest, &files)).len() < file_bytes(&rules) + 5000);
        }
        assert_eq!(files.blobs().bytes() > 0, has_files);
        for from in 0..=payloads.len() + 1 {
            let read = files.since(job, &latest, from as u64).map(|output| output.payload);
            assert!(read.eq(payloads.iter().skip(from).cloned()), "from {from}");
        }
        files.forget(job, &latest);
        assert_eq!(
            (files.blobs().bytes(), files.counted_bytes, files.in_memory.total()),
            (0, 0, 0)
        );
    }
}
