//! Tables that hold references or a clean-up task.

use allback_protocol::commit::{Cleanup, Contents, Refusal, Request};
use allback_protocol::nesting::Extent;
use allback_protocol::tables::{Answer, ToCatalog};
use allback_protocol::task::Kind;
use allback_protocol::{BankId, JobId, TableId, codec};
use allback_worker::{Call, Outcome};

use super::store::Lost;
use super::{Identity, State, Table};
use crate::ms;

/// The payload of a task of this kind is the number of an object.
pub(super) const CLEANUP: Kind = Kind::of("cleanup");

impl Identity {
    /// Puts a task's table around `inner` without waiting, unless it is too large for memory or the state refuses.
    pub(super) async fn nested_table(
        &self,
        len: usize,
        inner: &[Table],
        job: JobId,
    ) -> Option<Table> {
        if inner.is_empty() {
            return None;
        }
        let references = || inner.iter().map(|it| (it.handle.clone(), Extent::default())).collect();
        let handle = self
            .put_unsaved(len, |puts, bytes| puts.nested_table(bytes, references(), job, self.now()))
            .await?;
        let putter = self.state().id;
        self.shared.checker().is_to_contain(handle.table(), &ids(inner), putter);
        Some(self.hold(handle))
    }

    pub(super) fn unsaved_references(&self, outer: &Table) -> Vec<Table> {
        let inner = self.state().worker.puts().unsaved_references(&outer.handle);
        let inner = Vec::from_iter(inner.into_iter().flatten().map(|(it, _)| self.hold(it)));
        self.shared.checker().report.unsaved_references += inner.len() as u64;
        self.shared.checker().took_references(outer.handle.table(), &ids(&inner));
        inner
    }

    pub(super) async fn put_with(&self, inner: &[Table]) -> Option<Table> {
        let references =
            inner.iter().map(|table| (table.handle.table(), Extent::default())).collect();
        // No simulated chain is deep enough to need a home beside its last link, so toss a coin.
        let table =
            match inner.first().filter(|_| self.shared.has_deep_tables && self.shared.rng().bool())
            {
                Some(beside) => {
                    self.fill_reserved_id(beside.handle.table().home(), references, inner).await?
                }
                None => {
                    let contents = Contents { references, cleanup: None, job: None };
                    self.open_with(Request::OpenTableWith(contents), inner).await?
                }
            };
        self.shared.checker().contains(table.handle.table(), &ids(inner));
        self.save(table.handle.table()).await.ok()?;
        Some(table)
    }

    pub(super) async fn put_object(&self, carried: &[Table]) -> Option<Table> {
        let object = self.shared.checker().new_object();
        let (tables, payload) = (ids(carried).into(), codec::encode(&object).into());
        let cleanup = Some(Cleanup { kind: CLEANUP, tables, payload });
        let table = self
            .open_with(
                Request::OpenTableWith(Contents { references: Vec::new(), cleanup, job: None }),
                carried,
            )
            .await?;
        self.shared.checker().stands_for(table.handle.table(), object);
        self.save(table.handle.table()).await.ok()?;
        Some(table)
    }

    /// Takes a task's references out of `outer`, with no request if it can.
    pub(super) async fn follow(&self, slot: usize, outer: Table) -> Result<Vec<Table>, Lost> {
        let id = outer.handle.table();
        let mut inner = None;
        // A real reference says whether its table contains anything.
        if self.shared.checker().is_nested(id) {
            let listing = loop {
                if let Answer::References(listing) =
                    self.ask_catalog(id, ToCatalog::References(id)).await?
                {
                    break listing;
                }
            };
            let State { worker, bursts, .. } = &mut *self.state();
            inner =
                listing.and_then(|it| worker.puts().follow(bursts[slot].run(), &outer.handle, it));
            self.shared.checker().report.followed += u64::from(inner.is_some());
        }
        let Some(inner) = inner else { return self.references(outer).await };
        let inner: Vec<_> = inner.into_iter().map(|(handle, _)| self.hold(handle)).collect();
        self.shared.checker().took_references(id, &ids(&inner));
        Ok(inner)
    }

    pub(super) async fn references(&self, outer: Table) -> Result<Vec<Table>, Lost> {
        let id = outer.handle.table();
        let inner = match self.request(Request::KeepReferences(id), &[outer]).await {
            Outcome::Tables(inner) => {
                inner.into_iter().map(|(handle, _)| self.hold(handle)).collect()
            }
            Outcome::Cancelled if self.has_file_failed() => return Ok(Vec::new()),
            Outcome::Refused(Refusal::ContentsLost(table)) => return Err(self.lost(table)),
            other => {
                self.shared.checker().demand(false, format_args!("table {id} gave {other:?}"));
                Vec::new()
            }
        };
        self.shared.checker().took_references(id, &ids(&inner));
        Ok(inner)
    }

    pub(super) async fn clean_up(&self, Call { tables, payload, .. }: Call) {
        let _carried: Vec<_> = tables.into_iter().map(|handle| self.hold(handle)).collect();
        self.sleep(ms(5)).await;
        self.shared.checker().referenced_until(self.shared.now());
        self.shared.checker().cleaned(codec::decode(&payload).unwrap_or(usize::MAX));
    }

    /// Nothing else may cancel a request, unless it [names a lost table](Self::is_any_lost_inside).
    fn has_file_failed(&self) -> bool {
        self.shared.checker().report.unreadable_tables > 0
    }

    /// No request names a stub. But an unsaved table turns into one once a table inside it is lost with its putter.
    fn is_any_lost_inside(&self, named: &[Table]) -> bool {
        named.iter().any(|it| {
            let is_stub = self.state().worker.stubs().is_stub(&it.handle);
            let checker = self.shared.checker();
            is_stub && checker.report.fences > 0 && checker.is_nested(it.handle.table())
        })
    }

    async fn fill_reserved_id(
        &self,
        home: BankId,
        references: Vec<(TableId, Extent)>,
        inner: &[Table],
    ) -> Option<Table> {
        let opened = self.request(Request::ReserveIds { home, count: 1 }, &[]).await;
        let Outcome::Tables(mut reserved_ids) = opened else { return None };
        let reserved_id = self.hold(reserved_ids.pop()?.0);
        let filled = self.request(
            Request::Fill { table: reserved_id.handle.table(), references, job: None },
            inner,
        );
        let is_filled = match filled.await {
            Outcome::Cancelled if self.has_file_failed() || self.is_any_lost_inside(inner) => {
                return None;
            }
            outcome => matches!(outcome, Outcome::Ok),
        };
        self.shared.checker().demand(is_filled, format_args!("a reserved id was not filled"));
        Some(reserved_id)
    }

    async fn open_with(&self, request: Request, named: &[Table]) -> Option<Table> {
        match self.request(request, named).await {
            Outcome::Table(handle, _) => Some(self.hold(handle)),
            Outcome::Cancelled if self.has_file_failed() || self.is_any_lost_inside(named) => None,
            other => {
                self.shared.checker().demand(false, format_args!("opening gave {other:?}"));
                None
            }
        }
    }
}

fn ids(tables: &[Table]) -> Vec<TableId> {
    tables.iter().map(|table| table.handle.table()).collect()
}
