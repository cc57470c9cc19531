//! The watcher: a client that no fault hits, and that records the banks' events and status.

use std::thread;
use std::time::Duration;

use allback::status::{BankStatus, EventKind};
use allback::{Client, ClientOptions};
use anyhow::Result;

use crate::record::{self, Bank, Entry, Event};

/// Watches until it is killed.
pub fn run(options: ClientOptions) -> Result<()> {
    let client = Client::connect(options)?;
    let follower = client.clone();
    thread::spawn(move || {
        loop {
            for event in follower.events(true).map_while(Result::ok) {
                let (bank, seq) = (event.bank.0, event.seq);
                if let EventKind::Fenced { worker, .. } | EventKind::Left { worker } = &event.kind {
                    let (worker, until) = (worker.to_string(), event.unix_ms * 1_000);
                    record::write(Entry::LiveUntil { worker, until });
                }
                record::write(Entry::Event { bank, seq, event: event.kind.into() });
            }
            thread::sleep(PERIOD);
        }
    });
    loop {
        if let Ok(status) = client.status() {
            record::write(Entry::Banks {
                banks: status.banks.into_iter().map(Bank::from).collect(),
            });
        }
        thread::sleep(PERIOD);
    }
}

const PERIOD: Duration = Duration::from_millis(100);

impl From<BankStatus> for Bank {
    fn from(bank: BankStatus) -> Bank {
        let seated = bank.replicas.into_iter().filter(|replica| replica.voter && replica.healthy);
        let barred = bank.workers.iter().filter(|worker| !worker.barred.is_empty());
        Bank {
            id: bank.id.0,
            leader: bank.leader,
            seated: seated.map(|replica| replica.address).collect(),
            worker_pids: bank.workers.iter().map(|worker| worker.pid).collect(),
            barred_pids: barred.map(|worker| worker.pid).collect(),
            tables_live: bank.tables_live,
            escrows: (bank.totals.escrows_opened, bank.totals.escrows_void),
        }
    }
}

impl From<EventKind> for Event {
    fn from(kind: EventKind) -> Event {
        match kind {
            EventKind::Joined { worker, host, pid } => {
                Event::Joined { worker: worker.to_string(), host, pid }
            }
            EventKind::Left { worker } => Event::Left { worker: worker.to_string() },
            EventKind::Fenced { worker, reason } => {
                Event::Fenced { worker: worker.to_string(), reason }
            }
            EventKind::Reclaimed { worker, .. } => Event::Reclaimed { worker: worker.to_string() },
            EventKind::TableFreed { table } => Event::TableFreed { table: table.to_string() },
            EventKind::CleanupFailed { error } => Event::CleanupFailed { error },
            EventKind::Outvoted { name, host, .. } => Event::Outvoted { name, host },
            EventKind::Removal { bank, stage } => Event::Removal { bank: bank.0, stage },
            EventKind::Verdict { name, verdict, .. } => Event::Verdict { name, verdict },
        }
    }
}
