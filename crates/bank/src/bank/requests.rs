//! What a worker or client can ask for in a commit.

use allback_credit::Share;
use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::status::Verdict;
use allback_protocol::{BankId, TableId, WorkerId};

use super::Bank;
use super::jobs::FirstTask;

impl Bank {
    pub(super) fn serve(&mut self, worker: WorkerId, requests: Vec<Request>) {
        let replies = requests.into_iter().map(|request| self.reply(worker, request));
        let replies = replies.map(|reply| reply.unwrap_or_else(Reply::Refused)).collect();
        self.identities.committing(worker).replies = replies;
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
            Request::Pin { name, table, len } => self.pin(worker, name, table, len),
            Request::Unpin { name } => {
                self.unpin(&name);
                Ok(Reply::Ok)
            }
            Request::KeepPinned { name } => self.keep_pinned(worker, &name),
            Request::KeepOutput { job, table } => {
                let job = self.jobs.by_id.get_mut(&job).ok_or(Refusal::NoSuchJob)?;
                let share =
                    self.ledger.split(job.tables.get_mut(&table).ok_or(Refusal::NoSuchTable)?);
                Ok(Reply::Table(self.hand_out(worker, share), 0))
            }
        }
    }

    pub(super) fn split_handle(
        &mut self,
        worker: WorkerId,
        table: TableId,
    ) -> Result<Share, Refusal> {
        let handle = self.identities.committing(worker).share_of(table);
        Ok(self.ledger.split(handle.ok_or(Refusal::NoSuchTable)?))
    }

    /// Makes a share the worker's own, for a handle.
    pub(super) fn hand_out(&mut self, worker: WorkerId, share: Share) -> TableId {
        let table = share.account();
        let identity = self.identities.committing(worker);
        identity.keep(share, self.events.now(), &mut self.ledger);
        table
    }
}
