//! The operator's side of a stop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use allback_consensus::Barrier;
use allback_net::{NetError, Security};
use allback_protocol::link::Address;
use allback_protocol::{BankId, ClusterId};
use serde::Serialize;
use tokio::task::JoinSet;

use super::{Order, PATIENCE, Report, Space, Stage, earlier};
use crate::{Error, turns};

const ASK_EVERY: Duration = Duration::from_millis(40);
/// A disk counts as hung if saving takes this long, and as long again as it would at so many bytes a second.
const SLOWEST_SAVE: Duration = Duration::from_secs(30);
const SLOWEST_DISK: u64 = 2_000_000;

/// A cluster that has been stopped.
#[derive(Debug, Serialize)]
pub struct Stopped {
    /// How many banks were stopped.
    pub banks: usize,
    /// The replicas that have not saved their state. They get it from the others at the next start.
    pub missed: BTreeSet<Address>,
}

/// Stops every bank of the cluster at `join`, or `only` one, and returns once most replicas of each have saved
/// and exited.
///
/// It gives up if that comes no nearer for `timeout`, and the banks then go on. A majority that is saving
/// also gets the time that a very slow disk needs. The other replicas then get as long again, and `timeout`.
pub fn stop(
    join: &[Address],
    only: Option<BankId>,
    security: Security,
    timeout: Duration,
) -> Result<Stopped, Error> {
    let mut conductor = Conductor::new(only, security, timeout);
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
    ordered_at: Instant,
    /// That, or when a replica was last seen saving in its time.
    moved_at: Instant,
    /// How long it took until most replicas of every bank had saved.
    saved_in: Option<Duration>,
    /// The most that any one file system has to take.
    bytes_to_save: u64,
    timeout: Duration,
    only: Option<BankId>,
    /// That of the first leader to answer. A follower's state may be from before a restore.
    cluster: Option<ClusterId>,
    /// Those that are to stop.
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
    /// Whether it has ever said that it is one of those to stop. A stale address may lead to another cluster by now.
    is_ours: bool,
    has_exited: bool,
}

type Called = (Address, Order, Result<Report, NetError>);

impl Conductor {
    fn new(only: Option<BankId>, security: Security, timeout: Duration) -> Conductor {
        Conductor {
            security,
            order: Order::Report,
            ordered_at: Instant::now(),
            moved_at: Instant::now(),
            saved_in: None,
            bytes_to_save: 0,
            timeout,
            only,
            cluster: None,
            banks: BTreeSet::from([only.unwrap_or(BankId::FIRST)]),
            replicas: BTreeMap::new(),
            calls: JoinSet::new(),
        }
    }

    fn meet(&mut self, address: &Address) {
        if !self.replicas.contains_key(address) {
            self.replicas.insert(address.clone(), Replica::default());
            self.call(address.clone(), Duration::ZERO);
        }
    }

    fn call(&mut self, address: Address, delay: Duration) {
        let order = if self.replicas[&address].is_ours { self.order } else { Order::Report };
        let (security, is_of_one_bank) = (self.security.clone(), self.only.is_some());
        self.calls.spawn(async move {
            tokio::time::sleep(delay).await;
            let answer = match order.give(&address, &security).await {
                Err(NetError::OtherVersion { version: earlier::VERSION, .. }) if is_of_one_bank => {
                    earlier::give(order, &address, &security).await
                }
                answer => answer,
            };
            (address, order, answer)
        });
    }

    fn hear(&mut self, (address, order, answer): Called) {
        let (mut is_ours, mut has_exited) = (false, false);
        if let Ok(report) = &answer {
            if report.is_up_to_date() && self.cluster.is_none() && report.cluster.is_some() {
                self.cluster = report.cluster;
                // Nothing could tell whose the earlier answers were, so those replicas are awaited again.
                self.replicas.values_mut().for_each(|it| _ = it.answer.take_if(|it| it.is_ok()));
            }
            // A spare has no state, and so names no cluster.
            is_ours =
                self.cluster.is_some_and(|ours| report.cluster.is_none_or(|it| it.may_be(ours)));
            // Until a leader is found, any replica may know the way to its own.
            if self.cluster.is_none() {
                let own = report.directory.iter().filter(|it| it.id == report.bank);
                own.flat_map(|it| &it.replicas).chain(&report.seats).for_each(|it| self.meet(it));
            }
            if is_ours && report.is_up_to_date() {
                report.directory.iter().flat_map(|it| &it.replicas).for_each(|it| self.meet(it));
                if report.bank == BankId::FIRST && self.only.is_none() {
                    self.banks =
                        report.directory.iter().map(|it| it.id).chain([report.bank]).collect();
                }
            }
            is_ours &= self.only.is_none_or(|it| it == report.bank);
            // A disk that hangs must not hold every bank at its barrier for ever.
            let slowest = SLOWEST_SAVE + Duration::from_secs(self.bytes_to_save / SLOWEST_DISK);
            let limit = self.saved_in.map_or(slowest, |took| 2 * took + self.timeout);
            if is_ours && matches!(report.stage, Stage::Saving) && self.ordered_at.elapsed() < limit
            {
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
            _ if self.obstacle().is_some() => {
                // A replica that had saved may have died, and the slow one is needed after all.
                self.saved_in.take_if(|_| self.order == Order::Save);
                return false;
            }
            Order::Report => {
                let spaces = self.reports().filter_map(|(it, _)| it.space());
                let needs = spaces.map(|it| self.bytes_needed_on(&it.file_system));
                self.bytes_to_save = needs.max().unwrap_or(0);
                Order::Save
            }
            Order::Save if is_late || !self.has_laggards() => Order::ExitIfSaved,
            Order::Save => {
                self.saved_in.get_or_insert(self.ordered_at.elapsed());
                return false;
            }
            Order::ExitIfSaved => Order::Exit,
            Order::Exit => return is_late || self.reports().all(|(_, has_exited)| has_exited),
            Order::Leave | Order::Guide => unreachable!("they are no steps of a stop"),
        };
        (self.order, self.ordered_at, self.moved_at) = (next, Instant::now(), Instant::now());
        self.advance()
    }

    /// What keeps the present order from being fulfilled.
    fn obstacle(&self) -> Option<String> {
        let mut answers = self.replicas.values().filter_map(|it| it.answer.as_ref()?.as_ref().ok());
        if let (None, Some(Report { bank, .. })) = (self.cluster, answers.next()) {
            return Some(format!("bank {bank} has no leader"));
        }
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
        let is_awaited =
            |it: &&Address| self.replicas.get(*it).is_none_or(|it| it.answer.is_none());
        if let Some(address) = listed.find(is_awaited) {
            return Some(format!("waits for an answer from {address}"));
        }
        reports().find_map(|report| {
            let Space { file_system, free_bytes, .. } = report.space()?;
            let mib =
                self.bytes_needed_on(file_system).saturating_sub(*free_bytes).div_ceil(1 << 20);
            (mib > 0).then(|| format!("needs {mib} MiB more on the disk of {}", report.address))
        })
    }

    /// A seat needs as much as its leader, since it catches up before it saves. One that does not
    /// answer may be starting, on the disk that the others of its host have.
    fn bytes_needed_on(&self, file_system: &(String, u64)) -> u64 {
        let spaces = || self.reports().filter_map(|(it, _)| Some((it, it.space()?)));
        let sharers = spaces().filter(|(_, space)| space.file_system == *file_system);
        let mut needs =
            BTreeMap::from_iter(sharers.map(|(it, space)| (&it.address, space.needed_bytes)));
        let host = |address: &Address| address.rsplit_once(':').map(|it| it.0.to_owned());
        for (leader, space) in spaces().filter(|(it, _)| it.is_up_to_date()) {
            for seat in &leader.seats {
                let is_silent = self.reports().all(|(it, _)| it.address != *seat);
                if needs.keys().any(|it| *it == seat || is_silent && host(it) == host(seat)) {
                    let need = needs.entry(seat).or_default();
                    *need = space.needed_bytes.max(*need);
                }
            }
        }
        needs.values().sum()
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

    fn space(&self) -> Option<&Space> {
        if let Stage::Running { space, .. } = &self.stage { Some(space) } else { None }
    }

    /// Whether it leads, or has come to the end of the log.
    fn is_up_to_date(&self) -> bool {
        !matches!(self.stage, Stage::Running { leads: false, .. })
    }
}

#[test]
fn replicas_that_share_a_file_system_need_room_for_all_of_them() {
    let obstacle = |devices: [u64; 3]| {
        let mut conductor = Conductor::new(None, Security::load(None, &[]).unwrap(), PATIENCE);
        for (address, device) in ["a", "b", "c"].map(Address::from).into_iter().zip(devices) {
            let file_system = (String::new(), device);
            let space = Space { file_system, needed_bytes: 2 << 20, free_bytes: 5 << 20 };
            let report = Report {
                cluster: None,
                bank: BankId::FIRST,
                address: address.clone(),
                directory: Vec::new(),
                seats: Vec::new(),
                stage: Stage::Running { leads: true, space },
            };
            let replica = Replica { answer: Some(Ok(report)), is_ours: true, has_exited: false };
            conductor.replicas.insert(address, replica);
        }
        conductor.unreadiness(BankId::FIRST)
    };
    assert_eq!(obstacle([1, 1, 2]), None);
    assert_eq!(obstacle([1, 1, 1]).unwrap(), "needs 1 MiB more on the disk of a");
}

#[test]
fn a_majority_that_is_saving_gets_time_by_its_state_and_not_without_limit() {
    let is_awaited = |needed_bytes, seconds| {
        let mut conductor = Conductor::new(None, Security::default(), PATIENCE);
        let answer = |stage| {
            let (cluster, bank, address) = (Some(ClusterId(1)), BankId::FIRST, "a".into());
            Ok(Report { cluster, bank, address, directory: Vec::new(), seats: Vec::new(), stage })
        };
        let space = Space { file_system: Default::default(), needed_bytes, free_bytes: u64::MAX };
        conductor.hear(("a".into(), Order::Report, answer(Stage::Running { leads: true, space })));
        assert!(!conductor.advance() && conductor.order == Order::Save);
        conductor.ordered_at -= Duration::from_secs(seconds);
        conductor.moved_at = conductor.ordered_at;
        conductor.hear(("a".into(), Order::Save, answer(Stage::Saving)));
        conductor.moved_at > conductor.ordered_at
    };
    // It never runs, so nothing is dialed.
    let runtime = turns::runtime().unwrap();
    let _inside = runtime.enter();
    assert!(is_awaited(1 << 20, 1) && is_awaited(1 << 30, 40) && !is_awaited(1 << 20, 40));
}

#[cfg(test)]
mod room_tests {
    use allback_protocol::message::BankInfo;

    use super::*;

    const SEATS: [&str; 3] = ["host:1", "host:2", "host:3"];

    /// What the stop says after these answers of replicas on one disk with 5 MiB free. The first seat leads.
    fn obstacle(answers: &[(usize, Option<u64>)]) -> Option<String> {
        // It never runs, so nothing is dialed.
        let runtime = turns::runtime().unwrap();
        let _inside = runtime.enter();
        let mut conductor = Conductor::new(None, Security::default(), PATIENCE);
        let (seats, bank) = (Vec::from(SEATS.map(Address::from)), BankId::FIRST);
        seats.iter().for_each(|it| conductor.meet(it));
        for &(seat, needed_mib) in answers {
            let report = needed_mib.map(|mib| Report {
                cluster: Some(ClusterId(1)),
                bank,
                address: seats[seat].clone(),
                directory: vec![BankInfo {
                    id: bank,
                    nonce: 1,
                    version: 0,
                    replicas: seats.clone(),
                }],
                seats: seats.clone(),
                stage: Stage::Running {
                    leads: seat == 0,
                    space: Space {
                        file_system: Default::default(),
                        needed_bytes: mib << 20,
                        free_bytes: 5 << 20,
                    },
                },
            });
            conductor.hear((seats[seat].clone(), Order::Report, report.ok_or(NetError::Closed)));
        }
        conductor.obstacle()
    }

    fn lacks_room(answers: &[(usize, Option<u64>)]) -> bool {
        obstacle(answers).is_some_and(|it| it.contains("needs 1 MiB more"))
    }

    #[test]
    fn followers_count_whether_they_answer_before_their_leader_or_after() {
        for order in [[0, 1, 2], [1, 0, 2], [1, 2, 0]] {
            let once = |mib| order.map(|seat| (seat, Some(mib)));
            assert!(obstacle(&once(2)).is_some(), "{order:?}");
            assert!(lacks_room(&[once(2), once(2)].concat()), "{order:?}");
            assert_eq!(obstacle(&[once(1), once(1)].concat()), None);
        }
    }

    #[test]
    fn a_follower_that_is_behind_will_save_as_much_as_its_leader() {
        assert!(lacks_room(&[(0, Some(2)), (1, Some(0)), (2, Some(0))]));
    }

    #[test]
    fn a_replica_that_does_not_answer_yet_may_share_the_disk_of_its_host() {
        assert!(lacks_room(&[(0, Some(2)), (1, Some(2)), (2, None)]));
    }
}
