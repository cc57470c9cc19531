//! The first bank keeps a **stand-in** for each job with a backup at another home, and strands that if the home is lost.
//!
//! So a verdict is shown only once the stand-in is gone, and a change is confirmed only once the stand-in has it. A write-off
//! could undo either otherwise.

use std::collections::BTreeMap;

use allback_credit::Share;
use allback_protocol::commit::Request;
use allback_protocol::message::Lane;
use allback_protocol::names::Name;
use allback_protocol::nesting::Extent;
use allback_protocol::suspension::records;
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use crate::Bank;
use crate::bank::channel::Item;
use crate::bank::jobs::protection::Protection;
use crate::bank::jobs::{FirstTask, Job};
use crate::bank::resume::Resumed;

/// About what a stand-in takes besides its first task.
const STAND_IN_BYTES: usize = 1024;

/// At the first bank: the jobs that could go on without their homes, by home and name.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StandIns(BTreeMap<(BankId, String), Box<StandIn>>);

/// Enough of a job for clients to wait for it, and to rewind it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StandIn {
    record: records::Job,
    /// With the job's present id among the former.
    protection: Protection,
    /// The one that the job was last given, which its backup may lack.
    #[serde(default)]
    program: Option<(Share, Extent)>,
    #[serde(default)]
    patience_ms: Option<u64>,
    #[serde(default)]
    resumed: Option<Resumed>,
}

/// What a job's home and the first bank tell each other, in the lane for credit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The stand-in for the sender's job of this name, or that it has none for now.
    StandIn(String, Option<Box<StandIn>>),
    /// That job, which has this id, will never go back again.
    Withdraw(String, JobId),
    /// The answer to that.
    Withdrawn(JobId),
}

impl Message {
    pub(in crate::bank) fn handle(self, bank: &mut Bank, from: BankId) {
        match self {
            Message::StandIn(name, stand_in) => replace(bank, (from, name), stand_in),
            Message::Withdraw(name, id) => {
                replace(bank, (from, name), None);
                Message::Withdrawn(id).send(bank, from);
            }
            Message::Withdrawn(id) => note_withdrawal(bank, id),
        }
    }

    pub(in crate::bank) fn share(&self) -> Option<&Share> {
        if let Message::StandIn(_, Some(stand_in)) = self { stand_in.share() } else { None }
    }

    fn send(self, bank: &mut Bank, to: BankId) {
        bank.channels.with(to).push(Lane::Credit, &Item::Rewind(self));
        bank.channels.is_credit_urgent = true;
    }
}

impl StandIn {
    fn share(&self) -> Option<&Share> {
        self.program.as_ref().map(|(share, _)| share)
    }

    fn discard(self, bank: &mut Bank) {
        self.program.into_iter().for_each(|(share, _)| bank.ledger.give_back(share));
    }
}

impl StandIns {
    pub(in crate::bank) fn len(&self) -> usize {
        self.0.len()
    }

    pub(in crate::bank) fn bytes(&self) -> usize {
        self.0.values().map(|it| STAND_IN_BYTES + it.record.first_task.payload.len()).sum()
    }

    /// The shares of their programs, each with the name of its job.
    pub(in crate::bank) fn shares(&self) -> impl Iterator<Item = (&str, &Share)> {
        self.0.iter().filter_map(|((_, name), it)| Some((&name[..], it.share()?)))
    }
}

/// Brings a job's stand-in up to date, or withdraws it.
pub(in crate::bank) fn renew(bank: &mut Bank, id: JobId) {
    let Some(job) = bank.jobs.get(id).filter(|it| it.is_shown()) else { return };
    let Some(protection) = job.protection() else { return };
    // Nothing may follow a retiring bank's last word.
    if bank.id == BankId::FIRST || bank.has_parted_with_tables() {
        return;
    }
    let name = job.name().into();
    if job.can_go_back() {
        let mut protection = Protection { understudy: None, ..protection.clone() };
        protection.former.push(id);
        let record = records::Job { counters: BTreeMap::new(), ..job.record(bank.clock.now_ms()) };
        let (patience_ms, resumed) = (job.patience_ms(), job.resumed());
        let program = bank.jobs.programs().split(id, &mut bank.ledger).ok();
        bank.jobs.protection_mut(id).expect("it was just seen").has_stand_in = true;
        let stand_in = StandIn { record, protection, program, patience_ms, resumed };
        Message::StandIn(name, Some(stand_in.into())).send(bank, BankId::FIRST);
    } else if protection.has_stand_in && !job.may_rewind() {
        Message::Withdraw(name, id).send(bank, BankId::FIRST);
    }
}

/// Whether the first bank might still bring a job back, if this bank were written off.
pub(in crate::bank) fn exists_for(bank: &Bank, id: JobId) -> bool {
    bank.jobs.get(id).and_then(Job::protection).is_some_and(|it| it.has_stand_in)
}

/// Whether a request changes a job that has a stand-in. It must then not be confirmed before the first bank has all
/// that this one has sent it in the lane for credit.
pub(in crate::bank) fn are_changed_by(bank: &Bank, request: &Request) -> bool {
    use Request::{Retry, SetProgram, Update};
    matches!(*request, Retry(job) | Update(job, _) | SetProgram { job, .. }
        if exists_for(bank, bank.jobs.current(job)))
}

/// Makes a stranded job of each stand-in whose home has been written off.
pub(super) fn step_in(bank: &mut Bank) {
    let lost = bank.stand_ins.0.extract_if(.., |(home, _), _| bank.directory.is_lost(*home));
    for ((_, name), stand_in) in Vec::from_iter(lost) {
        // It may have come here as its home retired.
        if bank.jobs.named(&name).is_some() {
            stand_in.discard(bank);
            continue;
        }
        let (share, StandIn { record, protection, program, patience_ms, resumed }) =
            (bank.ledger.open(), *stand_in);
        let (id, first) = (share.account(), FirstTask::recorded(&record));
        bank.names.add(bank.id, Name::Job(name.clone()));
        bank.jobs.open(id, name, first, record.settings, record.submitted_unix_ms);
        bank.jobs.start_clock(id, bank.clock.now_ms(), record.age_ms);
        bank.jobs.add_cost(id, record.slot_us);
        bank.jobs.set_rewinds(id, record.rewinds);
        bank.jobs.protect(id, Protection { has_stand_in: false, ..protection });
        *bank.jobs.resumed_mut(id).expect("it is open") = resumed;
        patience_ms.inspect(|&ms| bank.jobs.set_patience(id, ms));
        if let Some((table, extent)) = program {
            bank.deferred.give_back(bank.jobs.programs().replace(id, table, extent).into_iter());
        }
        super::strand(bank, id);
        bank.ledger.give_back(share);
    }
}

/// A job has come to the first bank from its home, which retires.
pub(super) fn adopt(bank: &mut Bank, id: JobId) {
    if let Some(job) = bank.jobs.get(id).filter(|_| exists_for(bank, id)) {
        replace(bank, (id.home(), job.name().into()), None);
        note_withdrawal(bank, id);
    }
}

/// A bank has retired, and its jobs are here.
pub(in crate::bank) fn forget(bank: &mut Bank, home: BankId) {
    let all = Vec::from_iter(bank.stand_ins.0.extract_if(.., |(at, _), _| *at == home));
    all.into_iter().for_each(|(_, stand_in)| stand_in.discard(bank));
}

fn replace(bank: &mut Bank, key: (BankId, String), new: Option<Box<StandIn>>) {
    let old = bank.stand_ins.0.remove(&key);
    bank.stand_ins.0.extend(new.map(|new| (key, new)));
    old.into_iter().for_each(|old| old.discard(bank));
}

fn note_withdrawal(bank: &mut Bank, id: JobId) {
    if bank.jobs.protection_mut(id).is_some_and(|it| std::mem::take(&mut it.has_stand_in)) {
        bank.jobs.announcement(id).into_iter().for_each(|it| bank.events.push(it));
    }
}
