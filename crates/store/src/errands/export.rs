//! The client's plan for writing tables to a place.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use allback_place::{Content, Edition, Index, OBJECT_BYTES, Object, Piece, Storage, Table};
use allback_protocol::TableId;
use allback_protocol::limits::{MAX_CLIENTS_REFERENCES, MAX_KEPT_TABLES};
use allback_protocol::nesting::Extent;
use allback_protocol::tables::{Answer, Digest, Disk, ToCatalog};
use futures_util::TryFutureExt;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::crew::{Crew, UNDER_WAY};
use super::{Done, Errand, MAX_TABLES, MoveError, Span, TABLE_PATIENCE, copies};
use crate::nested::{AT_ONCE, Shape};
use crate::node::StoreState;
use crate::{Store, StoreError};

/// One table that has the bytes of a [`Content`], and its copies.
struct Original {
    table: TableId,
    digest: Digest,
    disks: Vec<Disk>,
}

/// What its home says of a table.
pub(super) struct Sort {
    is_container: bool,
    has_cleanup: bool,
}

/// What is to go into one object, and who is to write it, the first choice first.
#[derive(Default)]
struct Parcel {
    spans: Vec<Span>,
    len: usize,
    disks: Vec<Disk>,
}

impl Store {
    /// Writes saved tables to a place, with all that they contain. Some share must keep them meanwhile.
    ///
    /// Bytes that the `earlier` copy has are checked there, and not written again, unless they are in S3 and older than
    /// `most_age`. It fails within seconds for a table without a live copy.
    pub async fn export(
        &self,
        tables: &[TableId],
        (storage, edition): (&Storage, Edition),
        (earlier, most_age): (Index, Duration),
    ) -> Result<Index, MoveError> {
        let (index, originals) = self.survey(tables).await?;
        let (place, earlier) = ((storage.clone(), edition), (earlier, most_age));
        self.run(move |node| write(node, place, index, originals, earlier)).await
    }

    /// Tables of these `sorts`, with all that they contain.
    pub(super) async fn unfold(
        &self,
        outermost: &[TableId],
        sorts: Vec<Sort>,
    ) -> Result<Shape, MoveError> {
        let mut shape = Shape::default();
        for (&table, Sort { is_container, .. }) in outermost.iter().zip(sorts) {
            shape.position(table, Extent { nesting: is_container.into(), ..Extent::default() });
        }
        self.explore(&mut shape, in_time).await?;
        Ok(shape)
    }

    /// An index in which no content has its pieces yet, and an original for each content.
    async fn survey(&self, outermost: &[TableId]) -> Result<(Index, Vec<Original>), MoveError> {
        let shape = self.unfold(outermost, self.vet(outermost).await?).await?;
        let ids = shape.ids();
        let references: usize = shape.tables.iter().map(|(.., inner)| inner.len()).sum();
        if ids.len() > MAX_KEPT_TABLES || ids.len() + references > MAX_CLIENTS_REFERENCES {
            return Err(MoveError::TooManyTables);
        }
        self.vet(&ids[BTreeSet::from_iter(outermost).len()..]).await?;
        let (mut index, mut originals, mut positions) =
            (Index::default(), Vec::new(), FxHashMap::default());
        let found = stream::iter(ids).map(|table| self.find(table)).buffered(AT_ONCE);
        let found: Vec<_> = found.try_collect().await?;
        for (original, (table, extent, references)) in found.into_iter().zip(shape.tables) {
            let (likeness, len) = (original.digest.likeness.0, original.digest.len);
            let content = *positions.entry(likeness).or_insert_with(|| {
                index.contents.push(Content { likeness, len, pieces: Vec::new() });
                originals.push(original);
                originals.len() - 1
            });
            let numbers = |table: TableId| (table.home().0, table.serial());
            let (id, origin) = (numbers(table), extent.origin.map(numbers));
            index.tables.push(Table { id, origin, content, references });
        }
        Ok((index, originals))
    }

    /// Describes tables, unless one has a clean-up.
    async fn vet(&self, tables: &[TableId]) -> Result<Vec<Sort>, MoveError> {
        let sorts = self.sorts(tables).await?;
        match tables.iter().zip(&sorts).find(|(_, sort)| sort.has_cleanup) {
            Some((&table, _)) => Err(MoveError::HasCleanup(table)),
            None => Ok(sorts),
        }
    }

    pub(super) async fn sorts(&self, tables: &[TableId]) -> Result<Vec<Sort>, MoveError> {
        let pick = |answer| match answer {
            Answer::Description { is_container, has_cleanup, .. } => {
                Some(Sort { is_container, has_cleanup })
            }
            _ => None,
        };
        let ask = |table| in_time(self.ask_home(table, ToCatalog::Describe(table), pick));
        stream::iter(tables.to_vec()).map(ask).buffered(AT_ONCE).try_collect().await
    }

    async fn find(&self, table: TableId) -> Result<Original, MoveError> {
        let find = |node: Arc<StoreState>| async move { copies::find(&node, table).await };
        let (digest, disks) = self.run(find).await?;
        Ok(Original { table, digest, disks })
    }
}

async fn in_time<T>(question: impl Future<Output = Result<T, StoreError>>) -> Result<T, MoveError> {
    Ok(timeout(TABLE_PATIENCE, question).await.map_err(|_| MoveError::OutOfReach)??)
}

async fn write(
    node: Arc<StoreState>,
    (storage, edition): (Storage, Edition),
    mut index: Index,
    originals: Vec<Original>,
    earlier: (Index, Duration),
) -> Result<Index, MoveError> {
    let crew = &Crew::new(node, storage);
    match reuse(crew, edition, &mut index, &originals, earlier).await {
        // An old object may have gone to an archive, say. A place that is broken fails the writes too.
        Err(MoveError::Place(error)) => tracing::warn!("{error}; writing all tables anew"),
        outcome => outcome?,
    }
    let write = |Parcel { spans, disks, .. }| async move {
        let pick = |done| if let Done::Written(object) = done { Some(object) } else { None };
        crew.run(Errand::Write(edition, spans), &disks, pick).await
    };
    let writes = pack(&mut index, &originals).into_iter().map(write).collect();
    index.objects.extend(all_in_order::<Object>(writes).await?);
    Ok(index)
}

/// Gives contents the pieces that they have in the `earlier` copy, as far as its objects are worth keeping.
async fn reuse(
    crew: &Crew,
    edition: Edition,
    index: &mut Index,
    originals: &[Original],
    (earlier, most_age): (Index, Duration),
) -> Result<(), MoveError> {
    let pieces: FxHashMap<_, _> =
        earlier.contents.iter().map(|it| (it.likeness, &it.pieces[..])).collect();
    let pieces_of = |content: &Content| pieces.get(&content.likeness).copied().unwrap_or_default();
    let mut uses = vec![(0, &[][..]); earlier.objects.len()];
    for (content, original) in index.contents.iter().zip(originals) {
        for Piece { object, range } in pieces_of(content) {
            uses[*object] = (uses[*object].0 + range.len() as u64, &original.disks[..]);
        }
    }
    let mut checks = Vec::new();
    for (object, (live_bytes, disks)) in earlier.objects.iter().zip(uses) {
        let mut disks = disks.to_vec();
        fastrand::shuffle(&mut disks);
        let pick = |done| if let Done::Checked { is_sound } = done { Some(is_sound) } else { None };
        // One small table must not keep a large object, or the place would grow with every backup.
        let is_in_use = 2 * live_bytes >= object.len;
        let check = Errand::Check(edition, object.clone(), most_age);
        checks.push(async move { Ok(is_in_use && crew.run(check, &disks, pick).await?) });
    }
    let (is_kept, mut positions) = (all_in_order(checks).await?, FxHashMap::default());
    for content in &mut index.contents {
        if pieces_of(content).iter().all(|piece| is_kept[piece.object]) {
            content.pieces = pieces_of(content).to_vec();
        }
        for piece in &mut content.pieces {
            piece.object = *positions.entry(piece.object).or_insert_with(|| {
                index.objects.push(earlier.objects[piece.object].clone());
                index.objects.len() - 1
            });
        }
    }
    Ok(())
}

/// Gives the other contents pieces of new objects, which are to follow those that `index` has.
///
/// Each piece goes to the disk that has least to write among those that have its bytes. Small tables share an
/// object, since a million files would take far longer than their bytes.
fn pack(index: &mut Index, originals: &[Original]) -> Vec<Parcel> {
    let mut parcels = Vec::<Parcel>::new();
    let (mut loads, mut open) =
        (FxHashMap::<_, usize>::default(), FxHashMap::<_, usize>::default());
    let unwritten = index.contents.iter_mut().zip(originals).filter(|it| it.0.pieces.is_empty());
    for (content, &Original { table, digest, ref disks }) in unwritten {
        let (len, mut disks) = (digest.len as usize, disks.clone());
        for start in (0..len).step_by(OBJECT_BYTES) {
            let bytes = start..len.min(start + OBJECT_BYTES);
            disks.sort_by_key(|disk| loads.get(&Some(disk.id)).copied());
            let (writer, is_whole) = (disks.first().map(|it| it.id), bytes.len() == len);
            *loads.entry(writer).or_default() += bytes.len();
            let fits = |it: &Parcel| it.len + len <= OBJECT_BYTES && it.spans.len() < MAX_TABLES;
            let at = open.get(&writer).copied().filter(|&at| fits(&parcels[at]));
            let at = at.unwrap_or_else(|| {
                parcels.push(Parcel { disks: disks.clone(), ..Parcel::default() });
                parcels.len() - 1
            });
            open.extend(is_whole.then_some((writer, at)));
            let parcel = &mut parcels[at];
            let range = parcel.len..parcel.len + bytes.len();
            parcel.len = range.end;
            parcel.spans.push(Span { table, digest, bytes });
            content.pieces.push(Piece { object: index.objects.len() + at, range });
        }
    }
    parcels
}

/// Unlike `buffered`, this goes on with the rest while the first waits for a worker that has stopped.
async fn all_in_order<T>(
    errands: Vec<impl Future<Output = Result<T, MoveError>>>,
) -> Result<Vec<T>, MoveError> {
    let numbered = Vec::from_iter(
        errands.into_iter().enumerate().map(|(at, it)| it.map_ok(move |done| (at, done))),
    );
    let mut all: Vec<(usize, T)> =
        stream::iter(numbered).buffer_unordered(UNDER_WAY).try_collect().await?;
    all.sort_by_key(|&(at, _)| at);
    Ok(all.into_iter().map(|(_, done)| done).collect())
}
