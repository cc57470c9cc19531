//! The operator's side of a stop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use allback_consensus::Barrier;
use allback_net::{NetError, Security};
use allback_protocol::link::Address;
use allback_protocol::{BankId, ClusterId};
use serde::Serialize;
use tokio::task::JoinSet;

use super::{Order, PATIENCE, Report, Stage};
use crate::{Error, turns};

const ASK_EVERY: Duration = Duration::from_millis(40);

/// A cluster that has been stopped.
#[derive(Debug, Serialize)]
pub struct Stopped {
    /// How many banks it has.
    pub banks: usize,
    /// The replicas that have not saved their state. They get it from the others at the next start.
    pub missed: BTreeSet<Address>,
}

/// Stops every bank of the cluster at `join`, and returns once most replicas of each have saved and exited.
///
/// It gives up if that comes no nearer for `timeout`, and the banks then go on. It waits for a replica that
/// is saving, however long that takes.
pub fn stop(join: &[Address], security: Security, timeout: Duration) -> Result<Stopped, Error> {
    let mut conductor = Conductor {
        security,
        order: Order::Report,
        moved_at: Instant::now(),
        cluster: None,
        banks: BTreeSet::from([BankId::FIRST]),
        replicas: BTreeMap::new(),
        calls: JoinSet::new(),
    };
    turns::runtime()?.block_on(async {
        let join = allback_net::look_up(join, &conductor.security).await;
        join.iter().for_each(|address| conductor.meet(address));
        while !conductor.advance() {
            if let Some(obstacle) = conductor.obstacle()
                && (conductor.moved_at.elapsed() > timeout || conductor.is_hopeless())
            {
                return Err(Error::NotStopped(obstacle));
            }
            tokio::time::sleep(ASK_EVERY / 8).await;
            while let Some(call) = conductor.calls.try_join_next() {
                conductor.hear(call.map_err(|_| Error::Panicked)?);
            }
        }
        Ok(conductor.outcome())
    })
}

struct Conductor {
    security: Security,
    order: Order,
    /// When the order last changed, or a replica was last seen saving.
    moved_at: Instant,
    /// These two are as the first bank's leader has them.
    cluster: Option<ClusterId>,
    banks: BTreeSet<BankId>,
    /// By the address that is dialed. Two of those may lead to one replica.
    replicas: BTreeMap<Address, Replica>,
    /// One for each replica that has not exited.
    calls: JoinSet<Called>,
}

#[derive(Default)]
struct Replica {
    /// How its last call went.
    answer: Option<Result<Report, NetError>>,
    /// Whether it has ever said that it is of this cluster. A stale address may lead to another by now.
    is_ours: bool,
    has_exited: bool,
}

type Called = (Address, Order, Result<Report, NetError>);

impl Conductor {
    fn meet(&mut self, address: &Address) {
        if !self.replicas.contains_key(address) {
            self.replicas.insert(address.clone(), Replica::default());
            self.call(address.clone(), Duration::ZERO);
        }
    }

    fn call(&mut self, address: Address, delay: Duration) {
        let order = if self.replicas[&address].is_ours { self.order } else { Order::Report };
        let security = self.security.clone();
        self.calls.spawn(async move {
            tokio::time::sleep(delay).await;
            let answer = order.give(&address, &security).await;
            (address, order, answer)
        });
    }

    fn hear(&mut self, (address, order, answer): Called) {
        let (mut is_ours, mut has_exited) = (false, false);
        if let Ok(report) = &answer {
            if report.bank == BankId::FIRST && report.is_up_to_date() {
                self.cluster = self.cluster.or(report.cluster);
            }
            // A spare has no state, and so names no cluster.
            is_ours = self.cluster.is_some_and(|ours| report.cluster.is_none_or(|it| it == ours));
            // Until the first bank's leader is found, any of its replicas may know the way there.
            if self.cluster.is_none() && report.bank == BankId::FIRST {
                let first = report.directory.iter().filter(|it| it.id == BankId::FIRST);
                first.flat_map(|it| &it.replicas).chain(&report.seats).for_each(|it| self.meet(it));
            }
            if is_ours && report.is_up_to_date() {
                report.directory.iter().flat_map(|it| &it.replicas).for_each(|it| self.meet(it));
                if report.bank == BankId::FIRST {
                    self.banks =
                        report.directory.iter().map(|it| it.id).chain([report.bank]).collect();
                }
            }
            if matches!(report.stage, Stage::Saving) {
                self.moved_at = Instant::now();
            }
            has_exited =
                order == Order::Exit || order == Order::ExitIfSaved && report.barrier().is_some();
        }
        let is_ours = is_ours || answer.is_err() && self.replicas[&address].is_ours;
        self.replicas
            .insert(address.clone(), Replica { answer: Some(answer), is_ours, has_exited });
        if !has_exited {
            self.call(address, ASK_EVERY);
        }
    }

    /// Moves on to the next order if that is due. Says whether the stop is complete.
    fn advance(&mut self) -> bool {
        let is_late = self.moved_at.elapsed() > PATIENCE;
        let next = match self.order {
            _ if self.obstacle().is_some() => return false,
            Order::Report => Order::Save,
            Order::Save if is_late || !self.has_laggards() => Order::ExitIfSaved,
            Order::Save => return false,
            Order::ExitIfSaved => Order::Exit,
            Order::Exit => return is_late || self.reports().all(|(_, has_exited)| has_exited),
            Order::Leave | Order::Guide => unreachable!("they are no steps of a stop"),
        };
        (self.order, self.moved_at) = (next, Instant::now());
        self.advance()
    }

    /// What keeps the present order from being fulfilled.
    fn obstacle(&self) -> Option<String> {
        self.banks.iter().find_map(|&bank| {
            let problem = match self.order {
                Order::Report => self.unreadiness(bank)?,
                Order::Save if !self.has_quorum(bank, false) => "has not saved its state".into(),
                Order::ExitIfSaved if !self.has_quorum(bank, true) => {
                    "has not confirmed its exit. Start all replicas, and stop them again".into()
                }
                _ => return None,
            };
            let mut errors = self.replicas.iter().filter_map(|(address, it)| {
                Some(format!(" ({address}: {})", it.answer.as_ref()?.as_ref().err()?))
            });
            Some(format!("bank {bank} {problem}{}", errors.next().unwrap_or_default()))
        })
    }

    /// Why no barrier should be set. It would stop only some banks, or one that could not go on afterwards.
    fn unreadiness(&self, bank: BankId) -> Option<String> {
        let reports = || self.reports().map(|(it, _)| it).filter(|it| it.bank == bank);
        let Some(leader) = reports().find(|it| it.is_up_to_date()) else {
            let why =
                reports().next().map_or("does not answer, or is stopped", |_| "has no leader");
            return Some(why.into());
        };
        let mut listed =
            leader.directory.iter().filter(|it| it.id == bank).flat_map(|it| &it.replicas);
        if let Some(address) = listed.find(|it| self.replicas[*it].answer.is_none()) {
            return Some(format!("waits for an answer from {address}"));
        }
        reports().find_map(|Report { address, stage, .. }| match stage {
            Stage::Running { lacks_bytes: bytes @ 1.., .. } => {
                Some(format!("needs {} MiB more on the disk of {address}", bytes.div_ceil(1 << 20)))
            }
            _ => None,
        })
    }

    /// Whether every address has been tried, and nothing answers at any.
    fn is_hopeless(&self) -> bool {
        self.order == Order::Report
            && self.replicas.values().all(|it| matches!(it.answer, Some(Err(_))))
    }

    /// Whether a majority of the bank's seats have saved, and perhaps also exited.
    ///
    /// A replica that is restarted goes on from its barrier, so there may have been several. But whatever
    /// was committed before the last, some replica of any majority has it.
    fn has_quorum(&self, bank: BankId, must_have_exited: bool) -> bool {
        let has_saved = |seat: &Address| self.has_saved(seat, must_have_exited);
        self.last_barrier(bank).is_some_and(|barrier| barrier.has_quorum(has_saved))
    }

    fn has_saved(&self, seat: &Address, must_have_exited: bool) -> bool {
        self.reports().any(|(report, has_exited)| {
            report.address == *seat && report.barrier().is_some() && has_exited >= must_have_exited
        })
    }

    /// Whether a replica that has a seat, and answers, has yet to save its state.
    fn has_laggards(&self) -> bool {
        let is_seat = |address| self.seats().any(|seat| seat == address);
        self.reports().any(|(it, _)| it.barrier().is_none() && is_seat(&it.address))
    }

    fn outcome(&self) -> Stopped {
        let missed = self.seats().filter(|seat| !self.has_saved(seat, true)).cloned().collect();
        Stopped { banks: self.banks.len(), missed }
    }

    fn seats(&self) -> impl Iterator<Item = &Address> {
        self.banks.iter().filter_map(|&bank| self.last_barrier(bank)).flat_map(Barrier::seats)
    }

    fn last_barrier(&self, bank: BankId) -> Option<&Barrier> {
        let reports = self.reports().filter(|(it, _)| it.bank == bank);
        reports.filter_map(|(it, _)| it.barrier()).max_by_key(|barrier| barrier.position)
    }

    /// The last word of each replica of this cluster that answers, and whether it has exited since.
    fn reports(&self) -> impl Iterator<Item = (&Report, bool)> {
        let ours = self.replicas.values().filter(|it| it.is_ours);
        ours.filter_map(|it| Some((it.answer.as_ref()?.as_ref().ok()?, it.has_exited)))
    }
}

impl Report {
    fn barrier(&self) -> Option<&Barrier> {
        if let Stage::Saved(barrier) = &self.stage { Some(barrier) } else { None }
    }

    /// Whether it leads, or has come to the end of the log.
    fn is_up_to_date(&self) -> bool {
        !matches!(self.stage, Stage::Running { leads: false, .. })
    }
}
