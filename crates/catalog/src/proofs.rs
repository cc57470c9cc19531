//! Which copies are known to be sound, while a disk is about to go.
//!
//! A [sample](crate::samples) shows that a disk works, but any of its copies may be damaged where nobody has read.
//! A copy is **proven** once all of it has been written or read since the other disk's leaving was first heard of.
//! A hand-over proves the copies that it makes, so usually none has to be read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use allback_protocol::link::Time;
use allback_protocol::tables::DiskId;
use allback_protocol::{TableId, WorkerId};

#[derive(Default)]
pub(crate) struct Proofs {
    going: BTreeMap<DiskId, Going>,
    /// When each copy was last proven. By worker and not by disk, since anything may happen to a disk between two workers.
    sound: BTreeMap<TableId, Vec<(WorkerId, Time)>>,
    readers: BTreeMap<WorkerId, Reader>,
    now: Time,
}

/// When it was first and last asked whether a disk may go.
struct Going {
    since: Time,
    asked: Time,
}

/// The copies that one worker is to read. It is asked for only a few at a time. If it were asked again for all that
/// it has not answered, the repeats would pile up behind its answers faster than those arrive.
#[derive(Default)]
struct Reader {
    /// It has not been asked for these yet.
    queue: VecDeque<TableId>,
    asked: BTreeSet<TableId>,
    /// Those of both that are still wanted.
    wanted: BTreeSet<TableId>,
    /// When it last answered, or began to owe an answer.
    heard: Time,
}

const MOST_ASKED: usize = 1024;
/// After so long without an answer, the questions are taken for lost.
const SILENCE: Time = Time::from_millis(900);
/// Workers and operators ask at least once a second. Whoever asks after this long begins anew.
const MEMORY: Time = Time::from_secs(10);

impl Proofs {
    /// Notes that `disk` is to go, and says since when.
    pub fn note_going(&mut self, disk: DiskId, now: Time) -> Time {
        self.now = now;
        let going = self.going.entry(disk).or_insert(Going { since: now, asked: now });
        going.asked = now;
        going.since
    }

    /// Notes that `worker` has just written or read all of its copy. Says whether anybody may be waiting for that.
    pub fn note_sound(&mut self, table: TableId, worker: WorkerId) -> bool {
        if self.going.is_empty() {
            return false;
        }
        if let Some(reader) = self.readers.get_mut(&worker) {
            reader.wanted.remove(&table);
            reader.asked.remove(&table);
            // Even if this question was given up. Otherwise one delay would have it asked for more than it can answer.
            reader.heard = self.now;
        }
        let sound = self.sound.entry(table).or_default();
        sound.retain(|&(other, _)| other != worker);
        sound.push((worker, self.now));
        true
    }

    /// Whether the copies of these `keepers` have been proven `since` then. If not, they are asked to read them.
    ///
    /// One will do, since the others can be made anew from it. But if the table is left with fewer than its
    /// `copies`, it has none to spare, and all must be.
    pub fn suffice(
        &mut self,
        table: TableId,
        mut keepers: Vec<WorkerId>,
        copies: usize,
        since: Time,
    ) -> bool {
        let (sound, all) = (self.sound.get(&table).into_iter().flatten(), keepers.len());
        keepers.retain(|&it| !sound.clone().any(|&(worker, at)| worker == it && at >= since));
        let suffice = keepers.is_empty() || all >= copies && keepers.len() < all;
        for worker in keepers.into_iter().filter(|_| !suffice) {
            let reader = self.readers.entry(worker).or_default();
            reader.queue.extend(reader.wanted.insert(table).then_some(table));
        }
        suffice
    }

    /// Call it at each timeout.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.going.retain(|_, going| now < going.asked + MEMORY);
        if self.going.is_empty() {
            self.sound.clear();
            self.readers.clear();
        }
    }

    /// The copies that each worker is now asked to read.
    pub fn take_wanted(&mut self) -> BTreeMap<WorkerId, Vec<TableId>> {
        let questions = self.readers.iter_mut().map(|(&worker, it)| (worker, it.ask(self.now)));
        let questions = questions.collect();
        self.readers.retain(|_, reader| !reader.wanted.is_empty());
        questions
    }

    pub fn forget(&mut self, table: TableId) {
        self.sound.remove(&table);
    }
}

impl Reader {
    fn ask(&mut self, now: Time) -> Vec<TableId> {
        if self.asked.is_empty() || now >= self.heard + SILENCE {
            // Those that are still needed come again, behind the others.
            std::mem::take(&mut self.asked).iter().for_each(|it| _ = self.wanted.remove(it));
            self.heard = now;
        }
        let mut tables = Vec::new();
        while self.asked.len() < MOST_ASKED
            && let Some(table) = self.queue.pop_front()
        {
            let is_new = self.wanted.contains(&table) && self.asked.insert(table);
            tables.extend(is_new.then_some(table));
        }
        tables
    }
}

#[test]
fn a_worker_whose_answers_take_long_is_asked_for_each_copy_once() {
    let bank = allback_protocol::BankId::FIRST;
    let (worker, tables) = (WorkerId { bank, serial: 0 }, (0..5000).map(|n| TableId::new(bank, n)));
    let (mut proofs, mut answers, mut reads) = (Proofs::default(), VecDeque::new(), 0);
    for tick in 0..200 {
        let since = proofs.note_going(DiskId(0), Time::from_millis(50 * tick));
        let unproven = tables.clone().filter(|&it| !proofs.suffice(it, vec![worker], 3, since));
        if unproven.count() == 0 {
            return assert_eq!(reads, 5000);
        }
        let asked = proofs.take_wanted().remove(&worker).unwrap_or_default();
        reads += asked.len();
        answers.extend(asked);
        answers.drain(..answers.len().min(50)).for_each(|it| _ = proofs.note_sound(it, worker));
    }
    panic!("after {reads} reads, some copies are not proven");
}

#[test]
fn a_worker_that_still_answers_earlier_questions_is_not_asked_for_more() {
    let bank = allback_protocol::BankId::FIRST;
    let (worker, table) = (WorkerId { bank, serial: 0 }, |n| TableId::new(bank, n));
    let (mut proofs, mut reads) = (Proofs::default(), 0);
    for second in 0..5 {
        let since = proofs.note_going(DiskId(0), Time::from_secs(second));
        (0..9000).for_each(|n| _ = proofs.suffice(table(n), vec![worker], 3, since));
        if second > 1 {
            proofs.note_sound(table(second), worker);
        }
        reads += proofs.take_wanted()[&worker].len();
    }
    assert_eq!(reads, 2 * MOST_ASKED);
}
