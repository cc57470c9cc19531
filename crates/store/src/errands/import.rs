//! The client's plan for saving a copy's tables in a cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use allback_place::{Content, Index, Object, Storage};
use allback_protocol::TableId;
use allback_protocol::tables::{Answer, Digest, Disk, Likeness, ToCatalog};
use futures_util::future::try_join_all;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;

use super::crew::{Crew, UNDER_WAY};
use super::{Done, Errand, MAX_TABLES, MoveError};
use crate::node::StoreState;
use crate::{Store, StoreError};

/// The tables of one errand, and the objects that their pieces count in.
type Batch = (Vec<(TableId, Content)>, Vec<Object>);

struct Import {
    node: Arc<StoreState>,
    crew: Crew,
    /// A turn for each question to a home. The errands under way may have a quarter of a million.
    questions: Semaphore,
}

impl Store {
    /// Saves each table of `index` under the id that has its position in `ids`. The caller must have opened
    /// those accounts, and hold a share of each. It returns and waits as [`Store::save`] does.
    pub async fn import(
        &self,
        storage: &Storage,
        index: &Index,
        ids: &[TableId],
    ) -> Result<(), MoveError> {
        let (storage, batches) = (storage.clone(), batches(index, ids));
        self.run(move |node| async move {
            let (crew, questions) = (Crew::new(node.clone(), storage), Semaphore::new(UNDER_WAY));
            let import = Import { node, crew, questions };
            let loads = stream::iter(batches).map(|batch| import.load(batch));
            loads.buffer_unordered(UNDER_WAY).try_collect().await
        })
        .await
    }
}

impl Import {
    async fn load(&self, (tables, objects): Batch) -> Result<(), MoveError> {
        let announcements = tables.iter().map(|(table, content)| self.announce(*table, content));
        let disks = try_join_all(announcements).await?.swap_remove(0);
        let pick = |done| matches!(done, Done::Loaded).then_some(());
        self.crew.run(Errand::Load(tables, objects), &disks, pick).await
    }

    /// Tells a table's home which bytes it is to have, and returns the disks that home would have them on.
    ///
    /// It returns none if they are too few. The client then waits for more itself, and tells its user why.
    async fn announce(&self, table: TableId, content: &Content) -> Result<Vec<Disk>, StoreError> {
        let _turn = self.questions.acquire().await;
        // The checksum takes the bytes. Whoever has read them announces it before any disk asks.
        let digest =
            Digest { len: content.len, checksum: [0; 32], likeness: Likeness(content.likeness) };
        let question = ToCatalog::Place { table, digest, covered: Vec::new(), avoid: Vec::new() };
        let pick = |answer| match answer {
            Answer::Placement { disks, need } if need.count(&disks) >= need.copies => Some(disks),
            Answer::Placement { .. } => Some(Vec::new()),
            _ => None,
        };
        self.node.homes.ask(table, question, pick).await
    }
}

/// Tables that begin in the same object go together, so that it is read once.
fn batches(index: &Index, ids: &[TableId]) -> Vec<Batch> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (table, &id) in index.tables.iter().zip(ids) {
        let mut content = index.contents[table.content].clone();
        let objects = Vec::from_iter(content.pieces.iter().map(|piece| piece.object));
        content.pieces.iter_mut().enumerate().for_each(|(at, piece)| piece.object = at);
        groups.entry(objects).or_default().push((id, content));
    }
    let mut batches = Vec::new();
    for (objects, tables) in groups {
        let objects = Vec::from_iter(objects.into_iter().map(|at| index.objects[at].clone()));
        let at_most = if objects.len() > 1 { 1 } else { MAX_TABLES };
        batches.extend(tables.chunks(at_most).map(|some| (some.to_vec(), objects.clone())));
    }
    batches
}
