//! Packs on a real file system, through frees, damage, and the states that a power loss can leave.

use std::os::unix::fs::MetadataExt;
use std::time::Instant;

use allback_protocol::BankId;
use futures_util::future::try_join_all;
use tempfile::TempDir;
use tokio_util::task::AbortOnDropHandle;

use super::*;
use crate::manifest::Manifest;

/// Copies of `len` bytes, which are known by their serials.
struct Disk {
    dir: TempDir,
    len: usize,
    packs: Arc<Packs>,
}

fn table(serial: u64) -> TableId {
    TableId::new(BankId::FIRST, serial)
}

impl Disk {
    fn new(len: usize) -> Disk {
        let dir = tempfile::tempdir().unwrap();
        Disk { packs: Arc::new(Packs::scan(dir.path(), Drive::new()).unwrap()), dir, len }
    }

    fn restart(&mut self) {
        self.packs = Arc::new(Packs::scan(self.dir.path(), Drive::new()).unwrap());
    }

    fn copy(&self, serial: u64) -> Vec<u8> {
        let mut bytes = vec![0; self.len];
        fastrand::Rng::with_seed(serial).fill(&mut bytes);
        bytes.extend(Manifest::of(&bytes).trailer(table(serial)));
        bytes
    }

    /// Saves them as one batch, if they fit in one.
    async fn save(&self, serials: Range<u64>) {
        let outcomes = serials.map(|n| self.packs.enqueue(table(n), self.copy(n), None));
        let saves = Vec::from_iter(outcomes).into_iter().map(|it| self.packs.wait_for(it));
        try_join_all(saves).await.unwrap();
    }

    fn free(&self, serials: impl IntoIterator<Item = u64>) {
        self.packs.free(&Vec::from_iter(serials.into_iter().map(table)));
    }

    fn pack(&self, pack: PackId) -> PathBuf {
        path(self.dir.path(), pack)
    }

    fn spoil(&self, pack: PackId, at: u64, bytes: &[u8]) {
        File::options().write(true).open(self.pack(pack)).unwrap().write_all_at(bytes, at).unwrap();
    }

    /// Checks that these are the only copies, and that each is sound.
    #[track_caller]
    fn expect(&self, serials: impl IntoIterator<Item = u64>) {
        let serials = BTreeSet::from_iter(serials);
        assert_eq!(BTreeSet::from_iter(self.packs.tables().iter().map(|it| it.serial())), serials);
        for serial in serials {
            let at = self.packs.find(table(serial)).unwrap();
            assert!(at.record.read(&self.packs.open(at).unwrap()).unwrap() == self.copy(serial));
        }
    }

    /// Reclaims until the files take up no more than the live copies, and the file system's maps of them.
    async fn reclaim(&self) {
        let _task = AbortOnDropHandle::new(tokio::spawn(self.packs.clone().reclaim_for_ever()));
        let each = (self.copy(0).len() as u64 + 40).next_multiple_of(BLOCK);
        let began = Instant::now();
        loop {
            let files =
                fs::read_dir(self.dir.path()).unwrap().flatten().flat_map(|it| it.metadata());
            let used: u64 = files.filter(|it| it.is_file()).map(|it| 512 * it.blocks()).sum();
            let live = each * self.packs.tables().len() as u64;
            if used <= live + live / 50 + BLOCK * u64::from(live > 16 * BLOCK) {
                return;
            }
            assert!(began.elapsed().as_secs() < 30, "{live} live bytes take up {used}");
            sleep(Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn a_later_batch_leaves_the_blocks_of_confirmed_copies_alone() {
    let disk = Disk::new(100);
    disk.save(0..3).await;
    let confirmed = fs::read(disk.pack(0)).unwrap();
    disk.save(3..4).await;
    assert_eq!(confirmed.len() as u64 % BLOCK, 0);
    assert!(fs::read(disk.pack(0)).unwrap().starts_with(&confirmed));
    assert_eq!(disk.packs.find(table(3)).unwrap().record.offset, confirmed.len() as u64);
}

#[tokio::test]
async fn a_few_freed_copies_leave_holes_among_their_neighbours() {
    let mut disk = Disk::new(100_000);
    disk.save(0..20).await;
    disk.restart();
    disk.free([0, 7, 8, 19]);
    disk.reclaim().await;
    assert!(!disk.pack(1).exists());
    disk.restart();
    disk.expect((1..7).chain(9..19));
    disk.free(0..20);
    disk.reclaim().await;
    assert!(!disk.pack(0).exists());
}

#[tokio::test]
async fn the_neighbours_of_many_freed_copies_move_and_their_pack_goes() {
    let mut disk = Disk::new(100);
    disk.save(0..1000).await;
    disk.restart();
    disk.free((1..1000).step_by(2));
    disk.reclaim().await;
    assert!(!disk.pack(0).exists());
    disk.expect((0..1000).step_by(2));
    disk.restart();
    disk.expect((0..1000).step_by(2));
}

#[tokio::test]
async fn room_comes_back_on_a_disk_that_takes_no_new_pack() {
    let mut disk = Disk::new(100);
    disk.save(0..100).await;
    disk.restart();
    (1..100).for_each(|pack| fs::create_dir(disk.pack(pack)).unwrap());
    assert!(disk.packs.save(table(100), disk.copy(100)).await.is_err());
    disk.free((1..100).step_by(2));
    disk.reclaim().await;
    disk.expect((0..100).step_by(2));
}

#[tokio::test]
async fn a_power_loss_at_any_point_of_a_move_loses_nothing() {
    let mut disk = Disk::new(5000);
    disk.save(0..4).await;
    disk.packs.empty(0).await.unwrap();
    let [old, new] = [0, 1].map(|pack| fs::read(disk.pack(pack)).unwrap());
    for block in 0..=new.len() / BLOCK as usize {
        let at = block * BLOCK as usize;
        let mut torn = new.clone();
        torn.iter_mut().skip(at).take(512).for_each(|byte| *byte = !*byte);
        for new in [&new[..at], &torn] {
            fs::write(disk.pack(0), &old).and_then(|()| fs::write(disk.pack(1), new)).unwrap();
            disk.restart();
            disk.expect(0..4);
        }
    }
    disk.reclaim().await;
    disk.restart();
    disk.expect(0..4);
}

#[tokio::test]
async fn a_copy_that_is_freed_while_it_moves_stays_freed() {
    let disk = Disk::new(100);
    disk.save(0..2).await;
    let moved = disk.packs.enqueue(table(0), disk.copy(0), disk.packs.find(table(0)));
    disk.free([0]);
    disk.packs.wait_for(moved).await.unwrap();
    disk.reclaim().await;
    disk.expect([1]);
}

#[tokio::test]
async fn a_torn_copy_is_not_reported_at_the_next_start() {
    let mut disk = Disk::new(5000);
    disk.save(0..2).await;
    disk.save(2..5).await;
    disk.spoil(0, 5 * BLOCK, &[0; 512]);
    disk.restart();
    disk.expect([0, 1, 3, 4]);
    disk.reclaim().await;
}

#[tokio::test]
async fn damage_to_any_byte_of_a_header_loses_no_neighbour() {
    for byte in 0..40 {
        let mut disk = Disk::new(5000);
        disk.save(0..3).await;
        let at = 2 * BLOCK + byte;
        disk.spoil(0, at, &[fs::read(disk.pack(0)).unwrap()[at as usize] ^ 1]);
        assert!(disk.packs.open(disk.packs.find(table(1)).unwrap()).is_err());
        disk.restart();
        disk.reclaim().await;
        disk.expect([0, 2]);
    }
}

#[tokio::test]
async fn no_copy_is_confirmed_into_a_pack_that_was_deleted_or_cut_short() {
    for cut in [None, Some(BLOCK + 7)] {
        let mut disk = Disk::new(100);
        disk.save(0..3).await;
        match cut {
            Some(len) => File::options().write(true).open(disk.pack(0)).unwrap().set_len(len),
            None => fs::remove_file(disk.pack(0)),
        }
        .unwrap();
        disk.save(3..4).await;
        disk.restart();
        disk.expect(cut.map(|_| 0).into_iter().chain([3]));
    }
}

#[tokio::test]
async fn a_pack_that_cannot_be_read_at_a_start_is_kept_and_read_later() {
    // The first cannot be opened, and the second cannot be synced.
    for stand_in in ["/nowhere", "/proc/self/mem"] {
        let mut disk = Disk::new(100);
        disk.save(0..3).await;
        let real = disk.dir.path().join("real");
        fs::rename(disk.pack(0), &real).unwrap();
        std::os::unix::fs::symlink(stand_in, disk.pack(0)).unwrap();
        disk.restart();
        fs::rename(real, disk.pack(0)).unwrap();
        assert_eq!(disk.packs.index.lock().packs_with_garbage(), [0u64; 0]);
        disk.packs.scan_again().await;
        disk.reclaim().await;
        disk.expect(0..3);
    }
}

/// `cargo test --release -p allback-store --lib -- --ignored --nocapture`
#[tokio::test]
#[ignore = "a measurement"]
async fn how_soon_the_room_of_250_000_copies_is_back() {
    for (len, one_lives_in) in [(100, 0), (100, 2), (100, 10), (8000, 2), (12_000, 0)] {
        let count =
            if one_lives_in == 0 { 250_000 } else { 250_000 * one_lives_in / (one_lives_in - 1) };
        let (disk, began) = (Disk::new(len), Instant::now());
        for first in (0..count).step_by(500) {
            disk.save(first..count.min(first + 500)).await;
        }
        let (saved, began) = (began.elapsed(), Instant::now());
        disk.free((0..count).filter(|n| n.checked_rem(one_lives_in) != Some(0)));
        disk.reclaim().await;
        let freed = began.elapsed();
        println!(
            "{count} of {len} bytes, one in {one_lives_in} lives: saved in {saved:.1?}, freed in {freed:.1?}"
        );
    }
}
