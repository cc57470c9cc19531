//! The tables of neighbouring results, which a client takes together.
//!
//! Taking tables needs a commit. With one for each result, a reader would fall ever further behind its job.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::task::Output;
use allback_worker::Handles;
use parking_lot::Mutex;
use tokio::runtime;

use crate::Error;
use crate::node::Identity;

/// Results that name more between them are divided.
const MOST: usize = 256;
/// A stream that nobody reads on must not keep the tables of a job that has been deleted.
const KEPT_FOR: Duration = Duration::from_secs(3);

pub(super) struct ResultTables {
    /// In order.
    ids: Vec<TableId>,
    /// None, or one for each of those.
    handles: Mutex<Handles>,
}

impl ResultTables {
    /// Gives each result of a page the tables of its neighbourhood.
    pub fn share_out(page: Vec<Output>) -> Vec<(Output, Arc<ResultTables>)> {
        let mut groups = vec![(0, BTreeSet::new())];
        for output in &page {
            let ids = output.tables.iter().copied();
            match groups.last_mut().filter(|(_, all)| all.len() + ids.len() <= MOST) {
                Some((results, all)) => {
                    *results += 1;
                    all.extend(ids);
                }
                None => groups.push((1, ids.collect())),
            }
        }
        let tables = groups.into_iter().flat_map(|(results, ids)| {
            let tables = ResultTables { ids: Vec::from_iter(ids), handles: Mutex::default() };
            std::iter::repeat_n(Arc::new(tables), results)
        });
        page.into_iter().zip(tables).collect()
    }

    /// The handles of `identity` for `some` of them. If it has none yet, it has `take` get those of all.
    pub fn get(
        self: &Arc<Self>,
        some: &[TableId],
        identity: &Identity,
        runtime: &runtime::Handle,
        take: impl FnOnce(&[TableId]) -> Result<Handles, Error>,
    ) -> Result<Handles, Error> {
        let pick = |all: &Handles| {
            some.iter().map(|id| all[self.ids.partition_point(|it| it < id)].clone()).collect()
        };
        if let all = self.handles.lock()
            && all.first().is_some_and(|it| it.nonce() == identity.nonce())
            && !identity.has_ended()
        {
            return Ok(pick(&all));
        }
        let all = take(&self.ids)?;
        let (picked, tables) = (pick(&all), Arc::downgrade(self));
        *self.handles.lock() = all;
        runtime.spawn(async move {
            tokio::time::sleep(KEPT_FOR).await;
            tables.upgrade().inspect(|it| *it.handles.lock() = Handles::new());
        });
        Ok(picked)
    }
}
