//! How a replica finds its own bank and the first, though their machines keep changing.
//!
//! All of it is hints. Consensus and the server check whom they reach, so a wrong address costs only a dial.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use allback_net::{Security, look_up};
use allback_protocol::BankId;
use allback_protocol::link::Address;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::Options;
use crate::stop::{Order, Report};

/// Lists the seats. A spare has no log to find them in when it restarts.
const NOTE: &str = "seats";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// So many replicas are asked the way in one look. After a power loss, all ask at once.
const ASKED: usize = 12;

/// Looks in the background until it is dropped.
pub(crate) struct Finder {
    /// What `--join` stood for at the last look.
    pub join: Vec<Address>,
    /// The seats, as a leader has last given them.
    pub seats: Vec<Address>,
    /// The same, but empty while no leader answers.
    in_sight: watch::Sender<Vec<Address>>,
    found: mpsc::Receiver<Found>,
    _task: JoinSet<()>,
}

struct Found {
    join: Vec<Address>,
    hints: Vec<Address>,
}

impl Finder {
    pub fn start(options: &Options, security: Security) -> Finder {
        let ((in_sight, seen), (finds, found)) = (watch::channel(Vec::new()), mpsc::channel(1));
        let _task = JoinSet::from_iter([look(options.clone(), security, seen, finds)]);
        Finder { join: options.join.clone(), seats: Vec::new(), in_sight, found, _task }
    }

    /// Takes what consensus says of the seats.
    pub fn handle_seats(&mut self, seats: &[Address]) {
        self.in_sight.send_replace(seats.into());
        if !seats.is_empty() {
            self.seats = seats.into();
        }
    }

    /// Waits for the next look, and gives where else consensus should try. Cancel-safe.
    pub async fn next(&mut self) -> Option<Vec<Address>> {
        let Found { join, hints } = self.found.recv().await?;
        self.join = join;
        Some(hints)
    }
}

async fn look(
    options: Options,
    security: Security,
    mut in_sight: watch::Receiver<Vec<Address>>,
    finds: mpsc::Sender<Found>,
) {
    let note = options.dir.join(NOTE);
    let text = fs::read_to_string(&note).unwrap_or_default();
    let mut noted = Vec::from_iter(text.lines().map(Address::from));
    loop {
        let (seats, mut hints) = (in_sight.borrow().clone(), BTreeSet::new());
        let join = look_up(&options.join, &security).await;
        if seats.is_empty() {
            hints.extend(look_up(&[&options.peers[..], &noted].concat(), &security).await);
            hints.extend(ask_the_way(&join, BankId(options.bank), &security).await);
        } else if seats != noted {
            write_note(note.clone(), seats.join("\n")).await;
            noted = seats;
        }
        _ = finds.send(Found { join, hints: Vec::from_iter(hints) }).await;
        let have_moved = in_sight.wait_for(|seats| !seats.is_empty() && *seats != noted);
        _ = tokio::time::timeout(LOOK_EVERY, have_moved).await;
    }
}

/// Where the replicas at some of the `addresses`, which may be of any bank, believe `bank` to be.
async fn ask_the_way(addresses: &[Address], bank: BankId, security: &Security) -> Vec<Address> {
    let ask = |address: &Address| {
        let (address, security) = (address.clone(), security.clone());
        async move { Order::Guide.give(&address, &security).await }
    };
    let mut reports =
        JoinSet::from_iter(fastrand::choose_multiple(addresses, ASKED).into_iter().map(ask));
    let (mut found, mut patience) = (Vec::new(), Duration::MAX);
    while let Ok(Some(report)) = tokio::time::timeout(patience, reports.join_next()).await {
        let Ok(Ok(Report { bank: theirs, directory, seats, .. })) = report else { continue };
        found.extend(directory.into_iter().filter(|it| it.id == bank).flat_map(|it| it.replicas));
        found.extend(seats.into_iter().filter(|_| theirs == bank));
        // A machine that is gone says nothing, and a replica with notice may be waiting for this one.
        if !found.is_empty() {
            patience = LOOK_EVERY / 10;
        }
    }
    found
}

/// It is not synced, and a failure is no harm. A thread of its own writes it, since the runtime would
/// not let the process end while one of its threads hangs on the disk.
async fn write_note(path: PathBuf, text: String) {
    let (done, written) = tokio::sync::oneshot::channel();
    let new = path.with_extension("new");
    let write = move || done.send(fs::write(&new, text).and_then(|()| fs::rename(new, path)));
    _ = std::thread::Builder::new().spawn(write);
    _ = written.await;
}
