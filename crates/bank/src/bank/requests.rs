//! What a worker or client can ask for in a commit.

use allback_credit::Share;
use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::status::Verdict;
use allback_protocol::task::Place;
use allback_protocol::{BankId, JobId, TableId, WorkerId};

use super::Bank;
use super::identities::Identity;
use super::jobs::{FirstTask, Job, Stage};
use super::task::Task;

/// Past this, new jobs are refused. Running ones never are: that would deadlock them.
const MAX_JOB_BYTES: usize = 2 << 30;

impl Bank {
    pub(super) fn serve(&mut self, worker: WorkerId, requests: Vec<Request>) {
        let replies = requests.into_iter().map(|request| self.reply(worker, request));
        let replies = replies.map(|reply| reply.unwrap_or_else(Reply::Refused)).collect();
        self.identity(worker).replies = replies;
    }

    fn reply(&mut self, worker: WorkerId, request: Request) -> Result<Reply, Refusal> {
        match request {
            Request::OpenTable => {
                let share = self.open_table(None);
                Ok(Reply::Table(self.hand_out(worker, share), 0))
            }
            Request::OpenTableWith(contents) => {
                let contents = self.gather(worker, contents)?;
                let share = self.open_table(Some(contents));
                Ok(Reply::Table(self.hand_out(worker, share), 0))
            }
            Request::OpenTableBeside { table, references, nonce } => {
                self.open_table_beside(worker, table, references, nonce)
            }
            Request::KeepReferences(table) => self.keep_references(worker, table),
            _ if self.id != BankId::FIRST => Err(Refusal::NotFirstBank),
            Request::Submit { name, type_name, kind, tables, payload } => {
                self.submit(worker, name, FirstTask { type_name, kind, payload }, &tables)
            }
            Request::Cancel(job) => {
                self.jobs.by_id.get(&job).ok_or(Refusal::NoSuchJob)?;
                self.end_early(job, Verdict::Cancelled);
                Ok(Reply::Ok)
            }
            Request::Delete(job) => self.delete(job),
            Request::Pin { name, table, len } => {
                let share = self.split_handle(worker, table)?;
                if let Some((replaced, ..)) =
                    self.pins.insert(name, (share, len, self.events.now()))
                {
                    self.ledger.give_back(replaced);
                }
                Ok(Reply::Ok)
            }
            Request::Unpin { name } => {
                if let Some((share, ..)) = self.pins.remove(&name) {
                    self.ledger.give_back(share);
                }
                Ok(Reply::Ok)
            }
            Request::KeepPinned { name } => {
                let (pin, len, _) = self.pins.get_mut(&name).ok_or(Refusal::NoSuchTable)?;
                let (share, len) = (self.ledger.split(pin), *len);
                Ok(Reply::Table(self.hand_out(worker, share), len))
            }
            Request::KeepOutput { job, table } => {
                let job = self.jobs.by_id.get_mut(&job).ok_or(Refusal::NoSuchJob)?;
                let share =
                    self.ledger.split(job.tables.get_mut(&table).ok_or(Refusal::NoSuchTable)?);
                Ok(Reply::Table(self.hand_out(worker, share), 0))
            }
        }
    }

    fn submit(
        &mut self,
        client: WorkerId,
        name: String,
        first_task: FirstTask,
        tables: &[TableId],
    ) -> Result<Reply, Refusal> {
        if let Some(&id) = self.jobs.by_name.get(&name) {
            let same = self.jobs.by_id[&id].first_task == first_task;
            return if same { Ok(Reply::Job(id)) } else { Err(Refusal::NameTaken) };
        }
        if self.jobs.bytes > MAX_JOB_BYTES {
            return Err(Refusal::JobsFull);
        }
        if !tables.iter().all(|table| self.identity(client).handles.contains_key(table)) {
            return Err(Refusal::NoSuchTable);
        }
        let tables = tables.iter().flat_map(|&table| self.split_handle(client, table)).collect();
        let task =
            Task::first(self.ledger.open(), first_task.kind, tables, &first_task.payload, client);
        let id = task.job();
        let (tally, counters, outputs, tables) = Default::default();
        let stage = Stage::Running;
        let job = Job { name: name.clone(), first_task, stage, tally, counters, outputs, tables };
        self.jobs.bytes += job.bytes();
        self.jobs.by_id.insert(id, job);
        self.jobs.by_name.insert(name, id);
        self.totals.tasks_logged += 1;
        self.place_here(Place::Anywhere, task);
        Ok(Reply::Job(id))
    }

    fn delete(&mut self, id: JobId) -> Result<Reply, Refusal> {
        if self.jobs.by_id.get(&id).is_some_and(|job| job.verdict().is_none()) {
            return Err(Refusal::StillRunning);
        }
        if let Some(job) = self.jobs.by_id.remove(&id) {
            self.jobs.by_name.remove(&job.name);
            self.jobs.bytes -= job.bytes();
            job.tables.into_values().for_each(|share| self.ledger.give_back(share));
        }
        Ok(Reply::Ok)
    }

    fn split_handle(&mut self, worker: WorkerId, table: TableId) -> Result<Share, Refusal> {
        let handle =
            self.identities.live.get_mut(&worker).and_then(|identity| identity.share_of(table));
        Ok(self.ledger.split(handle.ok_or(Refusal::NoSuchTable)?))
    }

    pub(super) fn hand_out(&mut self, worker: WorkerId, share: Share) -> TableId {
        let table = share.account();
        let identity = self.identities.live.get_mut(&worker).expect("its commit is being applied");
        identity.keep(share, self.events.now(), &mut self.ledger);
        table
    }

    pub(super) fn identity(&mut self, worker: WorkerId) -> &mut Identity {
        self.identities.live.get_mut(&worker).expect("its commit is being applied")
    }
}
