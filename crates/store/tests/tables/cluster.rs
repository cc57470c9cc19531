//! Real stores, disks and sockets around one catalog, on a route that loses, repeats and delays.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_catalog::{Action, Catalog, Change, Placer};
use allback_net::{Security, make_credentials};
use allback_protocol::credential;
use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId, FromCatalog, ToCatalog};
use allback_protocol::{BankId, ClusterId, TableId, WorkerId};
use allback_store::{Options, Reader, Role, Store, StoreError};
use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::copies::{self, Found};

pub const CLUSTER: ClusterId = ClusterId(7);

pub struct Cluster {
    pub dir: TempDir,
    pub security: Security,
    pub home: Arc<Mutex<Home>>,
}

/// A bank, as far as tables can tell.
pub struct Home {
    pub catalog: Catalog,
    /// The share of messages that are lost, and of those that are late and repeated.
    pub loss: f32,
    /// The nodes that neither reach it nor hear it, as when their own bank is down.
    pub cut_off: BTreeSet<WorkerId>,
    /// How far the placer's clock has been put forward.
    pub skipped: Time,
    /// The disks of which a source has said that it hears nothing.
    pub unheard: BTreeSet<DiskId>,
    /// Whether reports of copies are lost, and for how many disks the last such one vouched.
    pub ignores_saves: bool,
    pub last_ignored: Option<usize>,
    pub placer: Placer,
    stores: BTreeMap<WorkerId, Store>,
    disk_list: BTreeMap<WorkerId, Disk>,
    inbox: Arc<Mutex<Vec<(WorkerId, ToCatalog)>>>,
    late: Vec<(WorkerId, FromCatalog)>,
    log: VecDeque<Change>,
    serial: u32,
    started: Instant,
    rng: Rng,
}

/// A running worker or client.
pub struct Node {
    pub id: WorkerId,
    pub store: Store,
    pub options: Options,
}

impl Cluster {
    pub fn new() -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        make_credentials(dir.path()).unwrap();
        let home = Arc::new(Mutex::new(Home {
            catalog: Catalog::default(),
            loss: 0.0,
            cut_off: BTreeSet::new(),
            skipped: Time::ZERO,
            unheard: BTreeSet::new(),
            ignores_saves: false,
            last_ignored: None,
            placer: Placer::new(BankId::FIRST, 3, 1, Time::ZERO),
            stores: BTreeMap::new(),
            disk_list: BTreeMap::new(),
            inbox: Arc::default(),
            late: Vec::new(),
            log: VecDeque::new(),
            serial: 0,
            started: Instant::now(),
            rng: Rng::with_seed(1),
        }));
        let weak = Arc::downgrade(&home);
        tokio::spawn(async move {
            while weak.upgrade().map(|home| home.lock().step()).is_some() {
                sleep(Duration::from_millis(1)).await;
            }
        });
        Cluster {
            security: Security::load(Some(dir.path()), &[credential::Role::Worker]).unwrap(),
            dir,
            home,
        }
    }

    /// The options of a worker with a folder and a failure domain of its own.
    pub fn options(&self, name: impl ToString) -> Options {
        let name = name.to_string();
        Options { dir: Some(self.dir.path().join(&name)), domain: Some(name), ..Options::default() }
    }

    pub async fn workers(&self, count: usize) -> Vec<Node> {
        let mut nodes = Vec::new();
        for name in 0..count {
            nodes.push(self.start(self.options(name)).await);
        }
        nodes
    }

    /// A node without a disk.
    pub async fn client(&self) -> Node {
        self.start(Options::default()).await
    }

    pub async fn start(&self, options: Options) -> Node {
        self.try_start(options).await.unwrap()
    }

    pub async fn try_start(&self, mut options: Options) -> Result<Node, StoreError> {
        // Each node is a machine of its own, unless a test says otherwise.
        options.cache_name.get_or_insert_with(|| format!("-{:x}", fastrand::u64(..)));
        let (id, inbox) = {
            let mut home = self.home.lock();
            home.serial += 1;
            (WorkerId { bank: BankId::FIRST, serial: home.serial }, home.inbox.clone())
        };
        let send = Box::new(move |_, message| inbox.lock().push((id, message)));
        let role = if options.dir.is_some() { Role::Disk } else { Role::Client };
        let store = Store::start(options.clone(), self.security.clone(), role, send).await?;
        self.home.lock().stores.insert(id, store.clone());
        self.list(id, store.disk());
        store.joined(CLUSTER, id)?;
        Ok(Node { id, store, options })
    }

    /// Puts a disk on the disk list, or takes it off as a fence would.
    pub fn list(&self, id: WorkerId, disk: Option<Disk>) {
        let mut home = self.home.lock();
        home.disk_list.remove(&id);
        home.disk_list.extend(disk.map(|disk| (id, disk)));
        home.tell_disk_list();
    }

    /// Stops a node without fencing it.
    pub fn kill(&self, node: Node) -> Options {
        self.home.lock().stores.remove(&node.id);
        node.options
    }

    pub fn kill_and_fence(&self, node: Node) -> Options {
        self.list(node.id, None);
        self.kill(node)
    }

    /// A new leader, which knows only the catalog. Changes that were not applied are lost.
    pub fn change_leader(&self) {
        let mut home = self.home.lock();
        home.placer = Placer::new(BankId::FIRST, 3, home.rng.u64(..), home.now());
        home.log.clear();
        home.tell_disk_list();
    }

    pub fn open(&self) -> TableId {
        let mut home = self.home.lock();
        home.serial += 1;
        let table = TableId::new(BankId::FIRST, home.serial.into());
        home.catalog.open(table);
        table
    }

    pub fn close(&self, table: TableId) {
        let mut home = self.home.lock();
        let (record, now) = (home.catalog.close(table).unwrap(), home.now());
        home.placer.handle_closed(table, record, now);
    }

    pub async fn put(&self, by: &Node, len: usize) -> Table {
        let table = Table::new(self.open(), len);
        by.store.save(table.id, table.bytes.clone()).await.unwrap();
        table
    }

    /// The file of every saved copy and draft of `table`, as the operating system sees them.
    pub fn files(&self, table: TableId) -> Vec<PathBuf> {
        self.copies(table).map(|copy| copy.file).collect()
    }

    /// How many disks have a saved copy that begins with the table's bytes.
    pub fn sound_copies(&self, table: &Table) -> usize {
        let is_sound = |copy: &Found| {
            let mut bytes = vec![0; table.bytes.len()];
            let read =
                File::open(&copy.file).and_then(|it| it.read_exact_at(&mut bytes, copy.start()));
            copy.name == table.id.to_string() && read.is_ok() && bytes == table.bytes
        };
        let disks = self.copies(table.id).filter(is_sound).map(|it| it.file.with_file_name(""));
        BTreeSet::from_iter(disks).len()
    }

    pub fn copies(&self, table: TableId) -> impl Iterator<Item = Found> {
        let folders = std::fs::read_dir(self.dir.path()).unwrap().flatten();
        let files = folders.flat_map(|folder| std::fs::read_dir(folder.path().join("tables")));
        let found = files.flatten().flatten().flat_map(|file| copies::in_file(file.path()));
        found.filter(move |it| it.name.split(".draft").next() == Some(&table.to_string()))
    }
}

impl Home {
    pub fn now(&self) -> Time {
        self.started.elapsed() + self.skipped
    }

    /// Cuts a worker off, and lists its disk at a bank that is away.
    pub fn lose_bank_of(&mut self, worker: WorkerId) {
        let (bank, disk) = (BankId(1), self.disk_list.remove(&worker).unwrap());
        self.cut_off.insert(worker);
        self.tell_disk_list();
        self.placer.handle_disk_list(bank, vec![(WorkerId { bank, ..worker }, disk)]);
        self.placer.handle_away([bank]);
    }

    fn tell_disk_list(&mut self) {
        let disk_list = self.disk_list.clone().into_iter().collect();
        self.placer.handle_disk_list(BankId::FIRST, disk_list);
    }

    fn step(&mut self) {
        let now = self.now();
        while let Some(change) = self.log.pop_front() {
            self.catalog.apply(change.clone());
            self.placer.handle_applied(&change, &self.catalog);
        }
        for (from, message) in std::mem::take(&mut *self.inbox.clone().lock()) {
            if self.ignores_saves
                && let ToCatalog::Saved(seen) | ToCatalog::SavedEarlier(seen, _) = &message
            {
                self.last_ignored = Some(seen.disks.len());
            } else if self.rng.f32() >= self.loss && !self.cut_off.contains(&from) {
                if let ToCatalog::Unheard(_, disk) = message {
                    self.unheard.insert(disk);
                }
                self.placer.handle_message(from, message, &self.catalog, now);
            }
        }
        self.placer.handle_timeout(&self.catalog, now);
        let mut due: Vec<_> = self.late.extract_if(.., |_| self.rng.f32() < 0.01).collect();
        while let Some(action) = self.placer.poll() {
            match action {
                Action::Propose(change) => self.log.push_back(change),
                Action::Send(_, _) if self.rng.f32() < self.loss => {}
                Action::Send(to, message) => {
                    if self.rng.f32() < self.loss {
                        self.late.push((to, message.clone()));
                    }
                    due.push((to, message));
                }
            }
        }
        for (to, message) in due.into_iter().filter(|(to, _)| !self.cut_off.contains(to)) {
            self.stores.get(&to).inspect(|store| store.handle(message));
        }
    }
}

#[derive(Clone)]
pub struct Table {
    pub id: TableId,
    pub bytes: Bytes,
}

impl Table {
    pub fn new(id: TableId, len: usize) -> Table {
        let mut bytes = vec![0; len];
        Rng::with_seed(id.serial()).fill(&mut bytes);
        Table { id, bytes: bytes.into() }
    }

    pub async fn map(&self, store: &Store) -> Result<allback_store::Mapped, StoreError> {
        let mapped = store.map(self.id, self.bytes.len() as u64).await?;
        assert!(*mapped == *self.bytes, "table {} has the wrong bytes", self.id);
        Ok(mapped)
    }

    pub async fn read(&self, on: &Node) {
        let reading = tokio::time::timeout(Duration::from_secs(30), self.map(&on.store));
        reading.await.expect("a fetch hung").unwrap();
    }

    pub async fn read_part(&self, on: &Node, part: Range<usize>) {
        let (reader, len) = (Reader::default(), self.bytes.len() as u64);
        let bytes = on.store.read(&reader, self.id, len, part.start as u64..part.end as u64).await;
        assert!(bytes.unwrap() == self.bytes[part], "table {} has the wrong bytes", self.id);
    }
}

/// Waits until `holds`, for at most `seconds`.
pub async fn within(seconds: u64, what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while !holds() {
        assert!(Instant::now() < deadline, "not within {seconds} s: {what}");
        sleep(Duration::from_millis(20)).await;
    }
}

/// Checks that `work` does not end for a while, and leaves it ready to go on.
pub async fn still_waiting(work: impl Future + Unpin) {
    assert!(tokio::time::timeout(Duration::from_secs(1), work).await.is_err(), "it did not wait");
}
