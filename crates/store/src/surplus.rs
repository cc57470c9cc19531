//! Makes room on a full disk by deleting the copies that their tables can do without.
//!
//! The disk offers its copies to their homes in a **round**. It must not delete one that a home may count again,
//! so an audit ends the round, and a copy that another node has lately been told of is left out.
//!
//! If a home **demands** room, the disk says so with its offer, and homes make copies surplus by moving them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::TableId;
use allback_protocol::limits::MAX_LISTED;
use allback_protocol::tables::{ToCatalog, Trouble};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::SendHome;
use crate::folder::Folder;
use crate::wire::Refusal;

#[derive(Default)]
pub(crate) struct Surplus {
    offer: Mutex<Offer>,
    lacks_room: Notify,
}

#[derive(Default)]
struct Offer {
    /// There is at most one between two audits.
    round: Option<u64>,
    /// Whether room has been demanded since the last audit, and whether the homes have been told.
    is_demanded: bool,
    has_told_of_demand: bool,
    audits: usize,
    /// The copies that have been taken since the last regular audit, and in the period before.
    taken: [FxHashSet<TableId>; 2],
}

/// No round begins while this lives.
pub(crate) struct Auditing<'a>(&'a Surplus);

/// After each part of a list, so that its home serves others meanwhile.
const PAUSE: Duration = Duration::from_millis(20);

impl Surplus {
    /// Notes that a copy is about to be confirmed to its sender, who will tell home.
    pub fn note_taken(&self, table: TableId) {
        self.offer.lock().taken[0].insert(table);
    }

    pub fn note_refusal(&self, refusal: &Refusal) {
        if matches!(refusal, Refusal::Disk(Trouble::Full, _)) {
            self.lacks_room.notify_one();
        }
    }

    pub fn note_demand(&self) {
        self.offer.lock().is_demanded = true;
        self.lacks_room.notify_one();
    }

    pub fn begin_audit(&self) -> Auditing<'_> {
        let offer = &mut *self.offer.lock();
        (offer.round, offer.audits) = (None, offer.audits + 1);
        (offer.is_demanded, offer.has_told_of_demand) = (false, false);
        Auditing(self)
    }

    /// Call it once in each period of audits.
    pub fn age(&self) {
        let [newer, older] = &mut self.offer.lock().taken;
        *older = std::mem::take(newer);
    }

    /// Offers all copies whenever the disk lacks room.
    pub async fn offer_for_ever(&self, folder: &Folder, send: &SendHome) {
        loop {
            self.lacks_room.notified().await;
            let Some((round, is_demanded, mut tables)) = self.next_offer(folder) else { continue };
            let offer = if is_demanded { ToCatalog::MakingRoom } else { ToCatalog::Crowded };
            tables.sort_unstable();
            let homes = tables.chunk_by(|a, b| a.home() == b.home());
            for part in homes.flat_map(|tables| tables.chunks(MAX_LISTED)) {
                send(part[0].home(), offer(round, part.to_vec()));
                sleep(PAUSE).await;
            }
            if is_demanded {
                // A home whose copies have all moved away must keep hearing of the demand, or it would move them back.
                let mut homes = BTreeSet::from_iter(folder.remembered().iter().map(|it| it.home()));
                tables.iter().for_each(|table| _ = homes.remove(&table.home()));
                homes.into_iter().for_each(|home| send(home, offer(round, Vec::new())));
            }
        }
    }

    /// Takes a home's answer.
    pub fn delete(&self, folder: &Arc<Folder>, round: u64, mut tables: Vec<TableId>) {
        let offer = self.offer.lock();
        if offer.round == Some(round) {
            tables.retain(|table| offer.is_old(table));
            folder.clone().shed(tables);
        }
    }

    /// A round has one offer, and one more if a demand comes after that.
    fn next_offer(&self, folder: &Folder) -> Option<(u64, bool, Vec<TableId>)> {
        let mut offer = self.offer.lock();
        let is_news = offer.round.is_none() || offer.is_demanded && !offer.has_told_of_demand;
        (offer.audits == 0 && is_news).then(|| {
            let mut tables = folder.tables();
            tables.retain(|table| offer.is_old(table));
            offer.has_told_of_demand = offer.is_demanded;
            (*offer.round.get_or_insert_with(|| fastrand::u64(..)), offer.is_demanded, tables)
        })
    }
}

impl Offer {
    fn is_old(&self, table: &TableId) -> bool {
        self.taken.iter().all(|taken| !taken.contains(table))
    }
}

impl Drop for Auditing<'_> {
    fn drop(&mut self) {
        self.0.offer.lock().audits -= 1;
    }
}

#[tokio::test]
async fn no_copy_is_deleted_that_its_home_may_count_again() {
    let (dir, surplus) = (tempfile::tempdir().unwrap(), Surplus::default());
    let table = TableId::new(allback_protocol::BankId::FIRST, 17);
    std::fs::create_dir(dir.path().join("tables")).unwrap();
    for name in ["cluster-1", "tables/0.17"] {
        std::fs::File::create(dir.path().join(name)).unwrap();
    }
    let folder = Arc::new(Folder::open(dir.path(), 0).unwrap().0);
    let is_deleted_after = |meanwhile: &dyn Fn()| {
        drop(surplus.begin_audit());
        let (round, ..) = surplus.next_offer(&folder).unwrap();
        meanwhile();
        surplus.delete(&folder, round, vec![table]);
        !folder.contains(table)
    };
    assert!(!is_deleted_after(&|| drop(surplus.begin_audit())));
    assert!(!is_deleted_after(&|| surplus.note_taken(table)));
    assert!(!is_deleted_after(&|| surplus.age()), "word of it may still be on its way");
    assert!(is_deleted_after(&|| surplus.age()));
    let _auditing = surplus.begin_audit();
    assert!(surplus.next_offer(&folder).is_none());
}

#[tokio::test]
async fn a_demand_for_room_is_passed_on_once_in_the_round_that_is_open() {
    let (dir, surplus) = (tempfile::tempdir().unwrap(), Surplus::default());
    let folder = Folder::open(dir.path(), 0).unwrap().0;
    let next = || surplus.next_offer(&folder).map(|(round, is_demanded, _)| (round, is_demanded));
    let Some((round, false)) = next() else { panic!("no plain offer") };
    for expected in [Some((round, true)), None] {
        surplus.note_demand();
        assert_eq!(next(), expected);
    }
    drop(surplus.begin_audit());
    assert!(matches!(next(), Some((_, false))), "a demand ends with its round");
}

#[tokio::test]
async fn a_home_hears_of_a_demand_for_room_though_its_copies_have_all_moved_away() {
    use allback_protocol::tables::{Digest, Likeness};

    let (dir, surplus) = (tempfile::tempdir().unwrap(), Surplus::default());
    let (folder, home) = (Folder::open(dir.path(), 0).unwrap().0, allback_protocol::BankId(3));
    let digest = Digest { len: 1, checksum: [0; 32], likeness: Likeness([0; 16]) };
    folder.confirm(TableId::new(home, 17), digest);
    let (sender, mut sent) = tokio::sync::mpsc::unbounded_channel();
    let send: SendHome = Box::new(move |to, message| sender.send((to, message)).unwrap());
    surplus.note_demand();
    let offering = futures_util::FutureExt::now_or_never(surplus.offer_for_ever(&folder, &send));
    assert!(offering.is_none());
    let told = sent.try_recv();
    assert!(matches!(told, Ok((to, ToCatalog::MakingRoom(_, it))) if to == home && it.is_empty()));
}
