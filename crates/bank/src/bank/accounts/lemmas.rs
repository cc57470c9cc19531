//! Lemmas: the shared goals that have finished, with their results.
//!
//! A lemma never changes, so it need not stay in memory. A job's lemmas are a log in the order in which
//! they finished, whose full pages are [parts](crate::bank::storage::parts) of blobs, and an [index](crate::bank::index) says where each key's is.
//! Only a share of each table that they refer to is always in memory. Large results are in the log once, as
//! [lots](super::gathered), however many lemmas have them.

use std::collections::BTreeMap;

use allback_credit::{Ledger, Share};
use allback_protocol::checked::Checked;
use allback_protocol::goal::{GoalKey, Lemma};
use allback_protocol::limits::{LEMMA_TABLE_BYTES, MAX_LEMMA_BYTES};
use allback_protocol::suspension::records::{self, LemmaOf};
use allback_protocol::task::Output;
use allback_protocol::{JobId, TableId, codec};
use serde::{Deserialize, Serialize};

use super::gathered::{Gathered, Links};
use super::results::Results;
use crate::Rules;
use crate::bank::index::Index;
use crate::bank::queue::largest::Largest;
use crate::bank::queue::sizes::MemorySize;
use crate::bank::storage::blobs::Blobs;
use crate::bank::storage::parts::{MOST_SMALL, PartId, Parts};

/// About what a key takes in the index. A full page is as large as a run of those.
const INDEX_BYTES: usize = 26;
/// The last pages of all jobs together may be as large as so many full ones.
const OPEN_PAGES: usize = 10;
/// A job is modest if so many of its size would be within the limit.
const MODEST_JOBS: usize = 4000;
/// Lemmas that are within their limit take up to half of the mappings that Linux allows.
const MOST_BLOBS: usize = 32 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub struct Lemmas {
    logs: BTreeMap<JobId, LemmaLog>,
    /// Gives the number of a lemma's page in the upper half, and where it begins there in the lower.
    index: Index<u64>,
    parts: Parts,
    /// The size of the pages that are in no blob yet.
    open_bytes: Largest,
    /// What all logs count against their limit.
    disk_bytes: usize,
    lookups: u64,
    /// Covers the bytes of every lemma so far, for the [checksum](crate::bank::storage::checksum).
    #[serde(default)]
    pub(crate) trail: u32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct LemmaLog {
    /// Each with the number of the first lemma after it.
    pages: Vec<(PartId, u64)>,
    open_page: Checked,
    disk_bytes: usize,
    tables: BTreeMap<TableId, Share>,
}

/// What the log is made of.
#[derive(Serialize, Deserialize)]
struct Record {
    /// The goal's key and whether its results are provisional, unless this is a lot.
    lemma: Option<(GoalKey, bool)>,
    outputs: Vec<Output>,
    links: Option<Box<Links>>,
}

impl Default for Lemmas {
    fn default() -> Lemmas {
        let (logs, index, open_bytes, disk_bytes, lookups, trail) = Default::default();
        let parts = Parts::merged_below(MAX_LEMMA_BYTES / MOST_BLOBS, MOST_SMALL);
        Lemmas { logs, index, parts, open_bytes, disk_bytes, lookups, trail }
    }
}

impl Lemmas {
    pub fn len_of(&self, job: JobId) -> u64 {
        self.index.len_of(job)
    }

    pub fn get(&self, job: JobId, key: GoalKey) -> Option<Lemma> {
        self.spell_out(job, self.find(job, key)?)
    }

    /// Has `read` go through the job's lemmas from number `from` to the end of that one's page.
    pub fn read<T>(
        &self,
        job: JobId,
        from: u64,
        read: impl FnOnce(&mut dyn Iterator<Item = Lemma>) -> T,
    ) -> T {
        let Some(log) = self.logs.get(&job) else { return read(&mut std::iter::empty()) };
        let at = log.pages.partition_point(|&(_, end)| end <= from);
        let first = log.pages[..at].last().map_or(0, |&(_, end)| end);
        let page = log.pages.get(at).map(|&(id, _)| self.parts.consult(id).read_all());
        let records =
            codec::decode_each(page.as_deref().unwrap_or_else(|| log.open_page.read_all()));
        let records = records.map(|it| it.expect("it was encoded here"));
        let lemmas = records.filter(|it: &Record| it.lemma.is_some()).skip((from - first) as usize);
        read(&mut lemmas.filter_map(|record| self.spell_out(job, record)))
    }

    /// The job's log from `place` on, as a suspended job keeps it. Each comes with the place after it.
    pub(crate) fn records(
        &self,
        job: JobId,
        mut place: u64,
    ) -> impl Iterator<Item = (u64, records::Lemma)> {
        std::iter::from_fn(move || {
            let log = self.logs.get(&job)?;
            let page_at = |place: u64| {
                log.pages.get((place >> 32) as usize).map(|&(id, _)| self.parts.consult(id))
            };
            // This cannot be settled as the place is given out: another job's lemma may close an open page later.
            if page_at(place).is_some_and(|page| page.size() == place as u32 as usize) {
                place = ((place >> 32) + 1) << 32;
            }
            let start = place as u32 as usize;
            let (Record { lemma, outputs, links }, len) = match page_at(place) {
                Some(page) => page.decode_at(start),
                None if start == log.open_page.size() => return None,
                None => log.open_page.decode_at(start),
            };
            let of = lemma.map_or(LemmaOf::Lot(place), |(key, is_provisional)| LemmaOf::Goal {
                key,
                is_provisional,
            });
            place += len as u64;
            Some((place, records::Lemma { of, results: Links::record(links, outputs) }))
        })
    }

    /// Adds a goal that has just finished, and has no lemma. Its results are small afterwards.
    pub(crate) fn add(
        &mut self,
        job: JobId,
        key: GoalKey,
        (results, is_provisional): (&mut Gathered, bool),
        ledger: &mut Ledger,
    ) {
        if results.is_large() {
            let bytes = results.bytes();
            let places = vec![self.append(job, None, std::mem::take(results), ledger)];
            *results = Gathered::new(Results::default(), Some(Links { places, bytes }.into()));
        }
        let place = self.append(job, Some((key, is_provisional)), results.copy(ledger), ledger);
        self.index.put(job, key, place);
        self.logs.get_mut(&job).expect("it was just used").disk_bytes += INDEX_BYTES;
        self.disk_bytes += INDEX_BYTES;
    }

    /// A goal's results with shares of their own, and whether they are provisional, if it has finished.
    pub(crate) fn look_up(
        &mut self,
        job: JobId,
        key: GoalKey,
        ledger: &mut Ledger,
    ) -> Option<(Gathered, bool)> {
        self.count_lookups(1);
        let Record { lemma, outputs, links } = self.find(job, key)?;
        let (_, is_provisional) = lemma.expect("the index leads to no lot");
        Some((Gathered::new(self.with_shares(job, outputs, ledger), links), is_provisional))
    }

    /// The results as a task needs them.
    pub(crate) fn fetch(&mut self, job: JobId, results: Gathered, ledger: &mut Ledger) -> Results {
        let ((mut results, links), mut outputs) = (results.into_parts(), Vec::new());
        self.count_lookups(self.follow(job, links, &mut outputs));
        results.append(self.with_shares(job, outputs, ledger));
        results
    }

    /// Gives the place of the new record.
    pub(crate) fn append(
        &mut self,
        job: JobId,
        lemma: Option<(GoalKey, bool)>,
        results: Gathered,
        ledger: &mut Ledger,
    ) -> u64 {
        let (log, (own, links)) = (self.logs.entry(job).or_default(), results.into_parts());
        let (start, (outputs, tables)) = (log.open_page.size(), own.into_parts());
        self.trail = crate::bank::storage::crc::extend(
            self.trail,
            log.open_page.append(&Record { lemma, outputs, links }),
        );
        self.open_bytes.change(job, start, log.open_page.size());
        // One share of each table is enough.
        let spare = tables.into_iter().flat_map(|share| log.tables.insert(share.account(), share));
        spare.for_each(|share| ledger.give_back(share));
        (log.pages.len() as u64) << 32 | start as u64
    }

    fn find(&self, job: JobId, key: GoalKey) -> Option<Record> {
        let record = self.record(job, self.index.get(job, key, &self.parts)?);
        assert!(
            record.lemma.is_some_and(|it| it.0 == key),
            "bad memory has changed the index of lemmas here"
        );
        Some(record)
    }

    fn record(&self, job: JobId, place: u64) -> Record {
        let (log, start) = (&self.logs[&job], place as u32 as usize);
        let (record, _) = match log.pages.get((place >> 32) as usize) {
            Some(&(page, _)) => self.parts.consult(page).decode_at(start),
            None => log.open_page.decode_at(start),
        };
        record
    }

    fn spell_out(&self, job: JobId, Record { lemma, mut outputs, links }: Record) -> Option<Lemma> {
        let (key, is_provisional) = lemma?;
        self.follow(job, links, &mut outputs);
        Some(Lemma { key, results: outputs, is_provisional })
    }

    /// Adds the results of these lots to `all`, and says how many it has read. They may nest very deep.
    fn follow(&self, job: JobId, links: Option<Box<Links>>, all: &mut Vec<Output>) -> u64 {
        let (mut places, mut read) = (links.map_or(Vec::new(), |links| links.places), 0);
        while let Some(place) = places.pop() {
            let Record { outputs, links, .. } = self.record(job, place);
            all.extend(outputs);
            places.extend(links.into_iter().flat_map(|links| links.places));
            read += 1;
        }
        read
    }

    fn with_shares(&mut self, job: JobId, outputs: Vec<Output>, ledger: &mut Ledger) -> Results {
        let tables = outputs.iter().flat_map(|output| &output.tables);
        let mut split = |table| ledger.split(self.share_of(job, table).expect("it was kept"));
        let tables = tables.map(|&table| split(table)).collect();
        Results::new(outputs, tables)
    }

    fn count_lookups(&mut self, count: u64) {
        self.lookups += count * u64::from(self.parts.blobs.bytes() > 0);
    }

    /// How many lookups there have ever been that might have read the disk.
    pub(crate) fn lookups(&self) -> u64 {
        self.lookups
    }

    pub(crate) fn share_of(&mut self, job: JobId, table: TableId) -> Option<&mut Share> {
        self.logs.get_mut(&job)?.tables.get_mut(&table)
    }

    pub(crate) fn tables_of(&self, job: JobId) -> Option<&BTreeMap<TableId, Share>> {
        self.logs.get(&job).map(|log| &log.tables)
    }

    /// Moves some of what is in memory into blobs.
    pub(crate) fn tidy(&mut self, rules: &Rules) {
        self.index.tidy(rules.run_keys as usize, &mut self.parts);
        let full = rules.run_keys as usize * INDEX_BYTES;
        while let Some(job) = self.open_bytes.over(full, OPEN_PAGES) {
            self.close_page(job);
        }
    }

    fn close_page(&mut self, job: JobId) {
        let log = self.logs.get_mut(&job).expect("it has an open page");
        let page = std::mem::take(&mut log.open_page).read_all().clone();
        self.open_bytes.change(job, page.len(), 0);
        self.disk_bytes += page.len();
        log.disk_bytes += page.len();
        log.pages.push((self.parts.add(page), self.index.len_of(job)));
    }

    /// The page of a job's log that has this number, for the successor of a bank that retires.
    pub(crate) fn page(&self, job: JobId, number: usize) -> Option<Vec<u8>> {
        let log = self.logs.get(&job)?;
        match log.pages.get(number) {
            Some(&(id, _)) => Some(self.parts.consult(id).read_all().to_vec()),
            None => Some(log.open_page.read_all().clone())
                .filter(|it| number == log.pages.len() && !it.is_empty()),
        }
    }

    /// Takes the next of those. Lemmas refer to lots by page and offset, so the pages stay as they were.
    pub(crate) fn adopt_page(&mut self, job: JobId, page: Vec<u8>) {
        let log = self.logs.entry(job).or_default();
        let mut rest = &page[..];
        while let Ok((Record { lemma, .. }, bytes)) = codec::decode_first(rest) {
            if let Some((key, _)) = lemma {
                let place = (log.pages.len() as u64) << 32 | (page.len() - rest.len()) as u64;
                self.index.put(job, key, place);
                log.disk_bytes += INDEX_BYTES;
                self.disk_bytes += INDEX_BYTES;
            }
            rest = &rest[bytes..];
        }
        self.open_bytes.change(job, 0, page.len());
        log.open_page = Checked::new(page);
        self.close_page(job);
    }

    /// What all of them count against their limit.
    pub fn disk_bytes(&self) -> usize {
        self.disk_bytes
    }

    /// Gives the shares of the job's lemmas.
    pub(crate) fn forget(&mut self, job: JobId) -> impl Iterator<Item = Share> + use<> {
        let log = self.logs.remove(&job).unwrap_or_default();
        self.index.forget(job, &mut self.parts);
        log.pages.into_iter().for_each(|(page, _)| self.parts.remove(page));
        self.open_bytes.change(job, log.open_page.size(), 0);
        self.disk_bytes -= log.disk_bytes;
        log.tables.into_values()
    }

    /// Whether all jobs together have too many.
    pub(crate) fn is_full(&self, rules: &Rules) -> bool {
        self.disk_bytes > rules.lemma_bytes
    }

    /// Whether the job has too many. A modest job is never failed for what others have taken.
    pub(crate) fn is_over_limit(&self, job: JobId, rules: &Rules) -> bool {
        let is_large = |log: &LemmaLog| log.disk_bytes > rules.lemma_bytes / MODEST_JOBS;
        self.is_full(rules) && self.logs.get(&job).is_some_and(is_large)
    }

    /// What the shares of the job's lemmas count in memory.
    pub(crate) fn memory_of(&self, job: JobId) -> usize {
        self.logs.get(&job).map_or(0, |log| log.tables.len() * LEMMA_TABLE_BYTES)
    }

    pub(crate) fn disk_sizes(&self) -> impl Iterator<Item = MemorySize> {
        self.logs.iter().map(|(&job, log)| (job, log.disk_bytes))
    }

    pub(crate) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.logs.values().flat_map(|log| log.tables.values())
    }

    pub(crate) fn blobs(&self) -> &Blobs {
        &self.parts.blobs
    }

    pub(crate) fn blobs_mut(&mut self) -> &mut Blobs {
        &mut self.parts.blobs
    }

    pub(crate) fn remembered(&self) -> usize {
        self.logs.len() + self.index.len() as usize + self.open_bytes.total() + self.disk_bytes
    }
}

#[test]
fn lemmas_are_found_and_listed_wherever_they_are_and_leave_nothing_behind() {
    use allback_protocol::BankId;

    const COUNT: u64 = 20_000;
    let (mut lemmas, mut ledger) = (Lemmas::default(), Ledger::new(BankId::FIRST, 64));
    let rules = Rules { run_keys: 50, ..Rules::default() };
    let job = |n: u64| JobId::new(BankId::FIRST, n % 2);
    let key = |n: u64| GoalKey::of(&n.to_le_bytes());
    let payloads = |n: u64| vec![vec![n as u8; n as usize % 40]; n as usize % 3];
    for n in 0..COUNT {
        let output = |payload| Output { tables: Default::default(), payload, bound: None };
        let results = Results::new(payloads(n).into_iter().map(output).collect(), Vec::new());
        lemmas.add(job(n), key(n), (&mut Gathered::new(results, None), n % 5 == 0), &mut ledger);
        lemmas.tidy(&rules);
        assert!(lemmas.open_bytes.total() < 2 * 50 * INDEX_BYTES);
    }
    for n in 0..COUNT {
        let listed = lemmas.read(job(n), n / 2, |rest| rest.next());
        for lemma in [lemmas.get(job(n), key(n)).unwrap(), listed.unwrap()] {
            assert!(lemma.key == key(n) && lemma.is_provisional == (n % 5 == 0));
            assert!(lemma.results.into_iter().map(|it| it.payload).eq(payloads(n)));
        }
        let (results, is_provisional) = lemmas.look_up(job(n), key(n), &mut ledger).unwrap();
        assert_eq!(is_provisional, n % 5 == 0);
        results.discard(&mut ledger);
        assert!(lemmas.get(job(n + 1), key(n)).is_none());
    }
    assert_eq!(lemmas.read(job(0), COUNT / 2, |rest| rest.count()), 0);
    (0..2).for_each(|n| _ = lemmas.forget(job(n)));
    assert_eq!((lemmas.remembered(), lemmas.blobs().bytes()), (0, 0));
}

#[test]
fn very_many_small_jobs_keep_their_lemmas_in_few_blobs() {
    use allback_protocol::BankId;

    const JOBS: u64 = 3000;
    let (mut lemmas, mut ledger) = (Lemmas::default(), Ledger::new(BankId::FIRST, 64));
    let rules = Rules { run_keys: 20, ..Rules::default() };
    let (job, key) = (|n| JobId::new(BankId::FIRST, n), |n: u64| GoalKey::of(&n.to_le_bytes()));
    let payload = |n: u64| format!("{n:500}").into_bytes();
    for n in 0..JOBS {
        let output = Output { tables: Default::default(), payload: payload(n), bound: None };
        let mut results = Gathered::new(Results::new(vec![output], Vec::new()), None);
        lemmas.add(job(n), key(n), (&mut results, false), &mut ledger);
        lemmas.tidy(&rules);
    }
    let blobs = lemmas.blobs().all();
    assert!(blobs.len() < 100, "each of {} blobs takes a mapping", blobs.len());

    let mut restored: Lemmas = codec::decode(&codec::encode(&lemmas)).unwrap();
    restored.blobs_mut().attach(blobs).unwrap();
    for n in 0..JOBS {
        let listed = restored.read(job(n), 0, |rest| Vec::from_iter(rest));
        assert_eq!(listed.len(), 1);
        assert_eq!(restored.get(job(n), key(n)).unwrap().results[0].payload, payload(n));
        _ = restored.forget(job(n));
    }
    assert_eq!((restored.remembered(), restored.blobs().bytes()), (0, 0));
}

#[test]
fn results_that_pass_up_a_line_are_written_once_and_read_whole() {
    use allback_protocol::BankId;

    const GOALS: u32 = 2000;
    let (mut lemmas, mut ledger) = (Lemmas::default(), Ledger::new(BankId::FIRST, 64));
    let rules = Rules { run_keys: 50, ..Rules::default() };
    let (job, key) = (JobId::new(BankId::FIRST, 1 << 20), |n: u32| GoalKey::of(&n.to_le_bytes()));
    // Each goal adds a result with a table of its own to those of the one before.
    let (mut below, mut tables) = (Gathered::default(), Vec::new());
    for n in 0..GOALS {
        let share = ledger.open();
        tables.push(share.account());
        let payload = vec![0; n as usize % 700];
        let output =
            Output { tables: [share.account()].into_iter().collect(), payload, bound: None };
        below.append(Gathered::new(Results::new(vec![output], vec![share]), None));
        lemmas.add(job, key(n), (&mut below, false), &mut ledger);
        lemmas.tidy(&rules);
    }
    assert!(lemmas.disk_bytes < 3 * below.bytes());
    below.discard(&mut ledger);
    for n in (0..GOALS).step_by(97) {
        let (found, _) = lemmas.look_up(job, key(n), &mut ledger).unwrap();
        let (bytes, results) = (found.bytes(), lemmas.fetch(job, found, &mut ledger));
        assert_eq!(results.bytes(), bytes);
        let (outputs, shares) = results.into_parts();
        let tables_of = |all: &[Output]| Vec::from_iter(all.iter().map(|it| it.tables[0]));
        let mut order = tables_of(&outputs);
        assert!(shares.iter().map(Share::account).eq(order.iter().copied()));
        let listed = lemmas.read(job, n.into(), |rest| rest.next());
        for lemma in [lemmas.get(job, key(n)).unwrap(), listed.unwrap()] {
            assert_eq!((lemma.key, &tables_of(&lemma.results)), (key(n), &order));
        }
        order.sort_unstable();
        assert_eq!(order, tables[..=n as usize]);
        shares.into_iter().for_each(|share| ledger.give_back(share));
    }
    lemmas.forget(job).for_each(|share| ledger.give_back(share));
    assert_eq!(ledger.settle().len(), GOALS as usize);
}

#[test]
fn a_cut_reads_on_although_another_job_has_had_its_page_closed() {
    use allback_protocol::BankId;

    let (mut lemmas, mut ledger) = (Lemmas::default(), Ledger::new(BankId::FIRST, 64));
    let job = JobId::new(BankId::FIRST, 0);
    for n in 0..3 {
        lemmas.add(job, GoalKey::of(&[n]), (&mut Gathered::default(), false), &mut ledger);
    }
    let places = Vec::from_iter(lemmas.records(job, 0).map(|(place, _)| place));
    lemmas.close_page(job);
    let left = Vec::from_iter(places.iter().map(|&place| lemmas.records(job, place).count()));
    assert_eq!(left, [2, 1, 0]);
}

/// If this fails, see `FROZEN` in `portable/mod.rs`.
#[test]
fn the_format_of_lemmas_is_frozen() {
    use allback_protocol::bound::{Bound, Score, Sense};

    let output = |sense, score| Output {
        tables: [TableId::new(allback_protocol::BankId(1), 2)].into_iter().collect(),
        payload: vec![7],
        bound: Some(Bound { name: "b".into(), sense, score }.into()),
    };
    let record = Record {
        lemma: Some((GoalKey { high: 3, low: 4 }, true)),
        outputs: vec![output(Sense::Min, Score::Int(-5)), output(Sense::Max, Score::Float(2.0))],
        links: Some(Links { places: vec![8], bytes: 9 }.into()),
    };
    let lemma = [1, 3, 0, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 0, 0, 0, 0, 1];
    let output = [1, 130, 128, 8, 1, 7, 1, 1, b'b'];
    let (int, float, links) = ([0, 0, 9], [1, 1, 0, 0, 0, 0, 0, 0, 0, 64], [1, 1, 8, 9]);
    let bytes = [&lemma[..], &[2], &output, &int, &output, &float, &links].concat();
    assert_eq!(codec::encode(&record), bytes);
}
