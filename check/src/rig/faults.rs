//! The faults, and whom they hit.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::cluster::{Cluster, Load, ZONES, address};
use super::disk::Disk;
use super::node::{Excuse, Role};
use super::weather::Weather;
use super::{cache, names, network, operations};
use crate::load::client::Mix;
use crate::record::{self, Conduct, Entry, Reader, SECOND, Time, files_below};
use crate::trouble::Trouble;

/// Milliseconds.
type Ms = u64;

/// Something that goes wrong. Each strikes just as the last task of some job ends.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// SIGKILL, and a restart at once.
    Crash(Who),
    /// SIGKILL. The cluster counts as healed without them, and gets them back only when it has coped.
    Kill(Who),
    /// As [`Fault::Kill`], but like dead machines they go silent, and no connection is reset.
    Vanish(Who),
    /// SIGKILL. They come back only when spares have their seats.
    Replace(Who),
    /// SIGTERM.
    Drain(Who),
    /// SIGTERM, and SIGKILL so much later. They lose their folders, unless they exit with an error.
    Notice(Who, Ms),
    /// Every worker in turn has 10 s of such notice, so many at once, with no rest in between.
    Turnover(usize),
    /// These replicas get SIGTERM, and new machines replace them. That is no excuse for a delay. Meanwhile their bank has the other fault.
    HandOver(Who, &'static Fault),
    /// `allback stop`, and then a start of every replica and worker.
    Stop,
    /// The same, and these replicas are killed at the barrier.
    StopAndKill(Who),
    /// The same, and these replicas have been down for a second, so that they miss it.
    StopWithout(Who),
    /// The same while the load rests, with as little room as `stop` accepts on a disk that all of a bank's replicas share.
    StopCramped,
    /// A zone goes silent for good, which counts as healed. So much later, empty machines replace it.
    LoseZone(usize, Ms),
    /// One of three workers is down, and another loses its disk and stays down until the first has long been back.
    SwapDisks,
    /// Every task errs on these workers.
    Sick(Who, Ms),
    /// Every task crashes its process on these workers.
    Crashing(Who, Ms),
    /// The first bank is dead, and perhaps silent too. Meanwhile workers restart, and a new worker and client come.
    FirstBankDown {
        silent: bool,
    },
    /// A leader and a client hear only each other. The leader is paused for so long, and then has 2 s more.
    Depose(Ms),
    /// Every task errs everywhere, as if a service that they call were down.
    ServiceDown(Ms),
    /// Tasks take 30 times as long on these workers.
    Sluggish(Who, Ms),
    /// SIGKILL, and every write that was not synced is lost, as is a replica's mark in shared memory.
    PowerLoss(Who),
    /// SIGSTOP, then SIGCONT.
    Pause(Who, Ms),
    /// The last bank's replicas are paused, and its workers are not. The other banks must carry on.
    Outage(Ms),
    /// They and all others cannot hear each other.
    Cut(Who, Ms),
    /// They hear nobody else, but are heard.
    Deaf(Who, Ms),
    /// They hear the others, but are not heard.
    Mute(Who, Ms),
    /// The first and the second cannot hear each other, while both hear the rest.
    Split(Who, Who, Ms),
    /// Cuts of every direction that come and go.
    Flap(Who, Ms),
    /// This percentage of all packets is lost.
    Lossy(u8, Ms),
    /// The workers' datagrams have this weather, and a second into it the other fault strikes.
    Datagrams(Weather, &'static Fault),
    /// A follower stays dead, and the other replicas' processes are restarted in turn.
    Limp,
    /// A power loss of a bank. Its leader's disk is declared gone, and a spare takes the seat.
    DiskGone,
    /// Their disks hang until the jobs in flight have their verdicts, and for at least so long.
    DeadDisk(Who, Ms),
    /// Noise is written into the workers' cached copies and their indexes.
    SpoilCache(Ms),
    /// The last bank is retired, which is no excuse for a delay. Meanwhile it has the other fault.
    Retire(&'static Fault),
    /// The last bank's replicas die for good, and so long after that it is written off.
    WriteOff(Ms),
    /// The last bank's replicas and a client of theirs are cut off, and run on while it is written off. Then they return.
    Maroon(Behind),
    /// A second worker runs for so long on a copy of this one's data folder. That is no excuse.
    Duplicate(Who, Ms),
    /// Everything is killed, backed up, and restored from that backup as a new cluster.
    Restore,
    /// They restart from a disk that has come to harm.
    Disk(Who, Harm),
    /// Their files are damaged while they run.
    Rot(Who),
    /// Bits flip in a running replica's files, in `volumes` too if the load makes any. It may stop, if it names one.
    Decay(Who),
    /// A replica's process is killed and restarted just as it has saved a snapshot.
    AfterSnapshot(Who),
    /// A bank's machines restart in turn, each as soon as `status` calls the one before healthy.
    Rolling,
    /// The same, and each comes back with an empty disk.
    RollingEmpty,
    /// The disks with the largest pin fail under their workers, so many in turn. Each is repaired first.
    BrokenDisks(usize),
    /// Their saved copies have this trouble for so long.
    Storage(Who, Trouble, Ms),
    /// Every pinned table must be on three disks within this time.
    Repaired(Ms),
    /// The other fault so many times, half a second apart.
    Again(u32, &'static Fault),
    /// The other fault, at this bank.
    At(u16, &'static Fault),
    /// The other fault, while a monitor runs. Its page must then answer.
    Watched(&'static Fault),
    FullDisk(Who, Ms),
    /// Every write and sync gives an error.
    FailingDisk(Who, Ms),
    /// Every write and sync waits until the time is over.
    HungDisk(Who, Ms),
    /// A rolled-back follower and one that lags are left alone together, as a majority.
    StaleMajority,
    /// A power loss everywhere, after which their disks have come to harm as well. A replica's that
    /// is empty then is declared gone.
    Blackout(Who, Harm),
    /// A power loss of a bank. Its leader's seat stays empty for so long, and then gets an empty disk, which
    /// is not enough until the old one is declared gone.
    LateSeat(Ms),
    /// A power loss of a bank whose seats have never moved. Its first folder comes back as `create` left it, and for so
    /// long the others are empty.
    EarlyImage(Ms),
    /// A power loss of a bank, which cannot hear one of the other banks for so long.
    RestartApart(Ms),
    /// Each one's wall clock is set off by up to this many seconds, either way, and stays so.
    ClockJump(Who, i64),
    /// Kills, pauses and cuts that overlap at random.
    Storm(Ms),
    /// As [`Fault::Disk`], but of more disks than P7 allows.
    Beyond(Who, Harm),
    /// Bank 1 is rolled back. Only bank 2 remembers, and for so long they cannot hear each other.
    OneWitness(Ms),
    /// Garbage and foreign credentials on every port. This is no excuse for a delay.
    Intruder,
    /// A client tries to overwrite a table, and sends huge names and lists. Nor is this.
    Vandal,
    /// The last bank and its workers are added. This is no excuse either.
    Grow,
    /// The other fault, once a bank keeps tasks or marks in files.
    OnDisk(&'static Fault),
    /// From now on, each replica sends at most so many Mbit a second. This is no excuse for a delay.
    Narrow(u32),
    /// The same for each worker.
    NarrowWorkers(u32),
    /// The same for all that the first send to the second, together.
    Bottleneck(Who, Who, u32),
    /// The last bank's workers are killed, and stay dead until the clients' long job has ended.
    Desert,
    /// Every look-up of a name hangs.
    NoNames(Ms),
    /// The first bank is paused. Meanwhile no replica of another may grow by more than so many MiB.
    PileUp(Ms, u64),
    /// A bank has no leader for so long. A worker dies meanwhile, and its last frames come after the heal.
    LastWords(Ms),
    /// Nothing. The banks must have opened escrows by now, and have found at least so many void.
    Escrows {
        void: u64,
    },
    /// Nothing.
    Calm(Ms),
    /// Nothing happens until the clients' long job has ended.
    CalmUntilTried,
    /// The same for a job that puts so many tables first. All of it must end in this time, but is judged if it is late.
    CalmUntilTables(u64, Ms),
}

/// Victims. Those of one bank are of a bank drawn anew for each fault.
#[derive(Clone, Copy, Debug)]
pub enum Who {
    /// The worker that has just finished a job's last task.
    Worker,
    /// The worker that has just lent a task which may linger, by way of others perhaps.
    Owner,
    /// A worker that has just put a large table.
    Putter,
    /// The bank's workers `from..to`. Lost disks are aimed so, to keep within what P7 allows.
    Workers(usize, usize),
    /// A worker whose disk has the largest pinned table.
    Keeper,
    AllWorkers,
    /// A third of all workers, drawn at random.
    Third,
    /// All workers but the bank's first.
    OtherWorkers,
    Leader,
    Follower,
    Followers,
    /// The replica that has had its seat for longest.
    Eldest,
    /// The leader and one follower.
    TwoReplicas,
    Bank,
    /// The replicas of this bank.
    BankNumber(u16),
    OtherBanks,
    AllBanks,
    Client,
    /// The leader's and a worker's machine, and this many more of a follower and a worker.
    Machines(usize),
    BankAndWorkers,
    Everything,
}

/// What else happens to a bank that is being written off behind a cut.
#[derive(Clone, Copy, Debug)]
pub enum Behind {
    Nothing,
    /// One replica after another is killed and restarted, so that it has new leaders.
    Crashes,
    /// It is paused from before the cut until the write-off is over.
    Sleep,
    /// It hears bank 1 once more, between the command's last look and its order.
    Glimpse,
}

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Old,
    Empty,
    Damaged,
}

impl Fault {
    /// Injects the fault, and returns when it is over.
    pub fn inject(self, cluster: &mut Cluster) -> Result<()> {
        let bank = cluster.rng.u16(..cluster.banks);
        let aimed = cluster.aim()?;
        Strike { cluster, fault: self, bank, aimed }.run()
    }

    /// Whether it loses more than P7 allows.
    pub fn is_beyond(self) -> bool {
        matches!(self, Fault::Beyond(..) | Fault::OneWitness(_))
    }

    /// Its name in the report.
    fn kind(self) -> String {
        match self {
            Fault::Disk(_, harm) => format!("{harm:?}Disk"),
            Fault::Maroon(_) => "WriteOff".into(),
            _ => format!("{self:?}").split(['(', ' ']).next().unwrap_or_default().into(),
        }
    }
}

struct Strike<'a> {
    cluster: &'a mut Cluster,
    fault: Fault,
    bank: u16,
    aimed: Option<usize>,
}

impl Strike<'_> {
    fn run(&mut self) -> Result<()> {
        match self.fault {
            Fault::Crash(who) => {
                self.hit(who, |c, them| c.kill(them).and_then(|()| c.restart(them)))
            }
            Fault::Kill(who) | Fault::Replace(who) => self.kill(who),
            Fault::Vanish(who) => {
                let them = self.find(who)?;
                self.record(&them, |c| start_cut(c, &them, Way::Both))?;
                self.cluster.await_verdicts()?;
                for &i in &them {
                    record::write(Entry::Back { node: self.cluster.nodes[i].name.clone() });
                }
                network::heal()
            }
            Fault::Drain(who) => self.hit(who, drain),
            Fault::Notice(who, ms) => self.hit(who, |c, them| replace_workers(c, them, ms)),
            Fault::Turnover(at_once) => {
                let mut workers = self.cluster.all(Role::Worker);
                self.cluster.rng.shuffle(&mut workers);
                workers
                    .chunks(at_once)
                    .try_for_each(|them| self.record(them, |c| replace_workers(c, them, 10_000)))
            }
            Fault::HandOver(who, &fault) => {
                let them = &self.find(who)?;
                self.record(them, |c| operations::begin_hand_over(c, them))?;
                Strike { cluster: self.cluster, fault, bank: self.bank, aimed: self.aimed }
                    .run()?;
                operations::end_hand_over(self.cluster, them)
            }
            Fault::Stop => self.stop(&[], &[]),
            Fault::StopAndKill(who) => self.find(who).and_then(|them| self.stop(&[], &them)),
            Fault::StopWithout(who) => self.find(who).and_then(|them| self.stop(&them, &[])),
            Fault::StopCramped => {
                let seats = self.find(Who::Bank)?;
                self.hit(Who::Everything, |c, _| stop_cramped(c, &seats))
            }
            Fault::LoseZone(zone, ms) => self.lose_zone(zone, ms),
            Fault::SwapDisks => self.hit(Who::AllWorkers, super::shortage::swap_disks),
            Fault::Sick(who, ms) => self.ail(who, Trouble::Broken, ms),
            Fault::Crashing(who, ms) => self.ail(who, Trouble::Fatal, ms),
            Fault::FirstBankDown { silent } => {
                self.hit(Who::Everything, |c, _| without_first_bank(c, silent))
            }
            Fault::Depose(ms) => self.depose(ms),
            Fault::ServiceDown(ms) => self.ail(Who::AllWorkers, Trouble::Broken, ms),
            Fault::Sluggish(who, ms) => self.ail(who, Trouble::Crawling, ms),
            Fault::PowerLoss(who) => self.hit(who, power_loss),
            Fault::Pause(who, ms) => self.pause(who, ms),
            Fault::Outage(ms) => self.pause(Who::BankNumber(self.cluster.banks - 1), ms),
            Fault::Cut(who, ms) => self.hit(who, |c, them| cut(c, them, Way::Both, ms)),
            Fault::Deaf(who, ms) => self.hit(who, |c, them| cut(c, them, Way::In, ms)),
            Fault::Mute(who, ms) => self.hit(who, |c, them| cut(c, them, Way::Out, ms)),
            Fault::Split(who, whom, ms) => {
                let others = self.find(whom)?;
                self.hit(who, |c, them| {
                    network::cut(&[(them, &others), (&others, them)])?;
                    c.sleep(time(ms)).and_then(|()| network::heal())
                })
            }
            Fault::Flap(who, ms) => self.hit(who, |c, them| flap(c, them, ms)),
            Fault::Lossy(percent, ms) => self.hit(Who::Everything, |c, _| {
                network::lose(percent)?;
                c.sleep(time(ms)).and_then(|()| network::heal())
            }),
            Fault::Disk(who, harm) | Fault::Blackout(who, harm) => {
                self.find(who).and_then(|them| self.harm(&them, harm))
            }
            Fault::Datagrams(weather, fault) => self.hit(Who::AllWorkers, |c, _| {
                weather.during(c.rng.fork(), || c.sleep(SECOND).and_then(|()| fault.inject(c)))
            }),
            Fault::Duplicate(who, ms) => self.duplicate(who, ms),
            Fault::Restore => {
                let watcher = self.cluster.nodes.iter().position(|node| node.name == "watcher");
                self.hit(Who::Everything, |c, them| {
                    restore(c, &[them, watcher.as_slice()].concat())
                })
            }
            Fault::Limp => self.limp(),
            Fault::DiskGone => self.disk_gone(),
            Fault::DeadDisk(who, ms) => self.hit(who, |c, them| {
                let hung = disks(c, them, Disk::freeze).and_then(|()| c.sleep(time(ms)));
                let coped = hung.and_then(|()| c.await_verdicts());
                disks(c, them, Disk::thaw)?;
                expect(coped?, "jobs were stuck for 20 s while one disk hung");
                Ok(())
            }),
            Fault::SpoilCache(ms) => self.hit(Who::AllWorkers, |c, them| spoil_cache(c, them, ms)),
            Fault::Retire(fault) => self.retire(*fault),
            Fault::WriteOff(ms) => self.write_off(ms),
            Fault::Maroon(behind) => self.maroon(behind),
            Fault::Beyond(who, harm) => self.beyond(who, harm),
            Fault::OneWitness(ms) => self.one_witness(ms),
            Fault::LateSeat(ms) => {
                let bank = self.bank;
                self.hit(Who::Bank, |c, seats| late_seat(c, bank, seats, ms))
            }
            Fault::EarlyImage(ms) => {
                let (bank, seats) = (self.bank, self.cluster.of_bank(self.bank, Role::Replica));
                self.record(&seats, |c| early_image(c, bank, &seats, ms))
            }
            Fault::RestartApart(ms) => {
                let (bank, others) = (self.bank, self.cluster.rng.u16(1..self.cluster.banks));
                let unheard = self.find(Who::BankNumber((bank + others) % self.cluster.banks))?;
                self.hit(Who::Bank, |c, seats| {
                    network::cut(&[(seats, &unheard), (&unheard, seats)])?;
                    power_loss(c, seats)?;
                    demand(c, bank, Conduct::KeepsApart, ms)?;
                    network::heal()
                })
            }
            Fault::Rot(who) => self.hit(who, damage),
            Fault::Decay(who) => self.decay(who),
            Fault::AfterSnapshot(who) => self.after_snapshot(who),
            Fault::Rolling | Fault::RollingEmpty => self.rolling(),
            Fault::BrokenDisks(count) => self.broken_disks(count),
            Fault::Storage(who, trouble, ms) => self.trouble(who, trouble, ms),
            Fault::Repaired(ms) => self.cluster.await_repair(time(ms), &[]).map(drop),
            Fault::Again(times, fault) => (0..times).try_for_each(|_| {
                fault.inject(self.cluster).and_then(|()| self.cluster.sleep(SECOND / 2))
            }),
            Fault::At(bank, &fault) => {
                Strike { cluster: self.cluster, fault, bank, aimed: self.aimed }.run()
            }
            Fault::Watched(fault) => watched(self.cluster, *fault),
            Fault::FullDisk(who, ms) => self.hit(who, |c, them| full_disk(c, them, ms)),
            Fault::FailingDisk(who, ms) => self.hit(who, |c, them| {
                allow_exit(c, them, true);
                disks(c, them, Disk::fail)?;
                c.sleep(time(ms))?;
                c.kill(them)?;
                allow_exit(c, them, false);
                disks(c, them, Disk::remount).and_then(|()| c.restart(them))
            }),
            Fault::HungDisk(who, ms) => self.hit(who, |c, them| {
                let hung = disks(c, them, Disk::freeze).and_then(|()| c.sleep(time(ms)));
                // Whatever happened, since a process that waits for a frozen disk cannot be killed.
                disks(c, them, Disk::thaw).and(hung)
            }),
            Fault::StaleMajority => self.hit(Who::Bank, stale_majority),
            Fault::ClockJump(who, most) => {
                self.hit(who, |c, them| {
                    them.iter().try_for_each(|&i| c.nodes[i].set_clock(c.rng.i64(-most..=most)))
                })?;
                // libfaketime looks at its file once a second.
                self.cluster.sleep(2 * SECOND)
            }
            Fault::Storm(ms) => self.hit(Who::Everything, |c, them| storm(c, them, ms)),
            Fault::Intruder => self.cluster.intrude(&[]),
            Fault::Vandal => self.cluster.intrude(&["--vandal"]),
            Fault::Grow => self.cluster.grow(),
            Fault::OnDisk(fault) => {
                self.cluster.await_blobs().and_then(|()| fault.inject(self.cluster))
            }
            Fault::Narrow(mbit) => network::narrow(&self.cluster.all(Role::Replica), mbit),
            Fault::NarrowWorkers(mbit) => network::narrow(&self.cluster.all(Role::Worker), mbit),
            Fault::Bottleneck(from, to, mbit) => {
                network::bottleneck(&self.find(from)?, &self.find(to)?, mbit)
            }
            Fault::Desert => {
                let them = self.cluster.of_bank(self.cluster.banks - 1, Role::Worker);
                self.record(&them, |c| c.kill(&them))?;
                Fault::CalmUntilTried.inject(self.cluster)?;
                self.cluster.restart(&them)
            }
            Fault::NoNames(ms) => {
                self.hit(Who::Everything, |c, _| names::without(|| c.sleep(time(ms))))
            }
            Fault::PileUp(ms, most_mb) => {
                self.hit(Who::BankNumber(0), |c, them| pile_up(c, them, ms, most_mb))
            }
            Fault::LastWords(ms) => self.last_words(ms),
            Fault::Escrows { void } => {
                let got = self.cluster.escrows();
                expect(got.0 > 0 && got.1 >= void, &format!("too few escrows and voids: {got:?}"));
                Ok(())
            }
            Fault::Calm(ms) => self.cluster.sleep(time(ms)),
            Fault::CalmUntilTables(tables, ms) => {
                let deadline = record::now() + time(ms);
                expect(self.cluster.await_tables(tables, deadline)?, "tables were put too slowly");
                let in_time = self.cluster.await_trials()? && record::now() <= deadline;
                expect(in_time, "the job with very many tables did not end in time");
                Ok(())
            }
            Fault::CalmUntilTried => {
                expect(self.cluster.await_trials()?, "the long job had not ended after 400 s");
                Ok(())
            }
        }
    }

    fn trouble(&mut self, who: Who, trouble: Trouble, ms: Ms) -> Result<()> {
        self.hit(who, |c, them| {
            let nodes = Vec::from_iter(them.iter().map(|&i| c.nodes[i].name.clone()));
            trouble.during(&nodes, || c.sleep(time(ms)))
        })
    }

    fn ail(&mut self, who: Who, trouble: Trouble, ms: Ms) -> Result<()> {
        self.trouble(who, trouble, ms).and_then(|()| self.cluster.await_no_bars())
    }

    fn stop(&mut self, absent: &[usize], victims: &[usize]) -> Result<()> {
        self.hit(Who::Everything, |c, everything| {
            if !absent.is_empty() {
                c.kill(absent).and_then(|()| c.sleep(SECOND))?;
            }
            operations::stop(c, victims)?;
            // An upgrade replaces the workers. Otherwise they wait, as in any outage.
            if c.rng.bool() {
                c.kill(&c.all(Role::Worker))?;
            }
            c.restart(everything)
        })
    }

    fn lose_zone(&mut self, zone: usize, ms: Ms) -> Result<()> {
        let mut them = [Role::Replica, Role::Worker].map(|role| self.cluster.all(role)).concat();
        them.retain(|i| i % ZONES == zone);
        self.record(&them, |c| start_cut(c, &them, Way::Both).and_then(|()| c.kill(&them)))?;
        let c = &mut *self.cluster;
        switch_off(c, &them).and_then(|()| disks(c, &them, Disk::empty))?;
        c.sleep(time(ms)).and_then(|()| operations::note_spread(c, 1))?;
        network::heal().and_then(|()| c.restart(&them))?;
        c.sleep(time(ms)).and_then(|()| operations::note_spread(c, 0))
    }

    fn pause(&mut self, who: Who, ms: Ms) -> Result<()> {
        self.hit(who, |c, them| {
            signal(c, them, Signal::STOP)?;
            c.sleep(time(ms))?;
            signal(c, them, Signal::CONT)
        })
    }

    fn kill(&mut self, who: Who) -> Result<()> {
        let them = self.find(who)?;
        self.record(&them, |c| c.kill(&them))?;
        self.cluster.await_verdicts()?;
        if matches!(self.fault, Fault::Replace(_)) && !self.cluster.await_whole()? {
            record::write(Entry::Surprise { what: "no spare took the seat within 30 s".into() });
        }
        self.cluster.restart(&them)
    }

    /// It may find the damage at any time. Only a restart makes sure, before the next disk is harmed.
    fn decay(&mut self, who: Who) -> Result<()> {
        let them = self.find(who)?;
        if self.cluster.layout.load == Load::Rust(Mix::Frontier) {
            let volumes = self.cluster.nodes[them[0]].disk()?.dir().join("volumes");
            let has_some =
                self.cluster.wait(120 * SECOND, |_| !files_below(&volumes).is_empty())?;
            ensure!(has_some, "a replica put nothing on disk");
        }
        them.iter().for_each(|&i| self.cluster.nodes[i].may_exit = Excuse::Damage);
        let mut rng = self.cluster.rng.fork();
        // More than once, since a file may be still empty, or soon replaced.
        for _ in 0..4 {
            self.cluster.sleep(2 * SECOND)?;
            self.record(&them, |c| disks(c, &them, |disk| disk.decay(&mut rng)))?;
        }
        ensure!(self.cluster.await_next_trials()?, "the long jobs had not ended after 150 s");
        self.record(&them, |c| c.kill(&them).and_then(|()| c.restart(&them)))?;
        allow_exit(self.cluster, &them, false);
        Ok(())
    }

    fn after_snapshot(&mut self, who: Who) -> Result<()> {
        let them = self.find(who)?;
        let snapshots =
            |c: &Cluster| c.nodes[them[0]].disk().map(Disk::snapshots).unwrap_or_default();
        let old = snapshots(self.cluster);
        let has_new = self.cluster.wait(120 * SECOND, |c| !snapshots(c).is_subset(&old))?;
        ensure!(has_new, "a replica took no snapshot");
        self.record(&them, |c| c.kill(&them).and_then(|()| c.restart(&them)))
    }

    /// Like dead machines they first go silent, so that no connection tells the leader.
    fn rolling(&mut self) -> Result<()> {
        let empties = matches!(self.fault, Fault::RollingEmpty);
        for seat in self.find(Who::Bank)?.into_iter().rev() {
            let them = &[seat];
            self.record(them, |c| {
                start_cut(c, them, Way::Both)?;
                switch_off(c, them)?;
                if empties {
                    disks(c, them, Disk::empty)?;
                }
                c.restart(them).and_then(|()| network::heal())
            })?;
            ensure!(self.cluster.await_word_of_health()?, "a replica was not back after 30 s");
        }
        Ok(())
    }

    /// The cluster counts as healed without each disk.
    fn broken_disks(&mut self, count: usize) -> Result<()> {
        let mut broken = Vec::new();
        for _ in 0..count {
            let them = &[self.cluster.keeper(&broken)?];
            broken.extend(them);
            allow_exit(self.cluster, them, true);
            self.record(them, |c| disks(c, them, Disk::fail))?;
            if !self.cluster.await_repair(60 * SECOND, &broken)? {
                break;
            }
        }
        self.record(&broken, |c| {
            c.kill(&broken)?;
            allow_exit(c, &broken, false);
            disks(c, &broken, Disk::remount).and_then(|()| c.restart(&broken))
        })
    }

    /// A leader that is paused has had no chance to step down when its client's questions come.
    fn depose(&mut self, ms: Ms) -> Result<()> {
        let them = &[self.find(Who::Leader)?, self.find(Who::Client)?].concat();
        self.record(them, |c| {
            start_cut(c, them, Way::Both)?;
            signal(c, &them[..1], Signal::STOP)?;
            c.sleep(time(ms))?;
            signal(c, &them[..1], Signal::CONT)?;
            c.sleep(2 * SECOND).and_then(|()| network::heal())
        })
    }

    fn last_words(&mut self, ms: Ms) -> Result<()> {
        let (seats, worker) = (&self.find(Who::Bank)?, &self.find(Who::Workers(0, 1))?);
        self.record(&[seats.as_slice(), worker].concat(), |c| {
            network::cut(&[(seats, seats)])?;
            // Once its leader has stepped down, the worker calls every replica.
            c.sleep(2 * SECOND)?;
            network::cut(&[(worker, seats)])?;
            c.sleep(SECOND)?;
            // Paused, it closes no socket, and its kernel goes on resending what was not acknowledged.
            signal(c, worker, Signal::STOP)?;
            c.sleep(time(ms.saturating_sub(3_000)))?;
            network::heal()
        })?;
        self.cluster.await_verdicts()?;
        self.record(worker, |c| c.kill(worker).and_then(|()| c.restart(worker)))
    }

    fn duplicate(&mut self, who: Who, ms: Ms) -> Result<()> {
        let (them, from) = (self.find(who)?, record::now());
        back_up(self.cluster, &them)?;
        self.write("Pause".into(), &them, from, false);
        let c = &mut *self.cluster;
        let (dir, listen) = (c.nodes[them[0]].disk()?.backup(), address(c.nodes.len()));
        let place =
            format!("--dir {dir} --listen {listen} --domain duplicate --bank {}", self.bank);
        let line = format!(
            "record --record record --node duplicate worker {place} --cache-name duplicate"
        );
        let mut duplicate = c.run_aside("allback-check", &line)?;
        c.sleep(time(ms))?;
        expect(duplicate.try_wait()?.is_none(), "a worker on a copied folder gave up");
        duplicate.kill().and_then(|()| duplicate.wait())?;
        let lines = Reader::new(Path::new("record")).of_node("duplicate").read()?;
        let worked = lines.iter().any(|line| matches!(line.entry, Entry::Began { .. }));
        expect(!worked, "a worker on a copied folder ran a task");
        Ok(())
    }

    fn limp(&mut self) -> Result<()> {
        let seats = self.find(Who::Bank)?;
        let (others, dead) = seats.split_at(seats.len() - 1);
        self.record(dead, |c| switch_off(c, dead))?;
        for them in [&others[1..], &others[..1], others] {
            self.record(them, |c| c.kill(them).and_then(|()| c.restart(them)))?;
            expect(self.cluster.await_verdicts()?, "a bank stopped when a process restarted");
        }
        self.cluster.restart(dead)
    }

    fn disk_gone(&mut self) -> Result<()> {
        let (bank, seats) = (self.bank, self.find(Who::Bank)?);
        let (gone, others) = seats.split_at(1);
        self.record(&seats, |c| {
            switch_off(c, &seats)?;
            c.restart(others)?;
            demand(c, bank, Conduct::Waits, 3_000)?;
            declare_gone(c, bank, gone, others)
        })?;
        expect(self.cluster.await_verdicts()?, "a bank did not go on without a disk that is gone");
        expect(self.cluster.await_whole()?, "no spare took the seat of a disk that is gone");
        self.cluster.restart(gone)
    }

    fn retire(&mut self, fault: Fault) -> Result<()> {
        let (bank, c) = (self.cluster.banks - 1, &mut *self.cluster);
        let replicas = c.of_bank(bank, Role::Replica);
        allow_exit(c, &replicas, true);
        record::write(Entry::Retiring { bank });
        let order = c.order(&format!("retire {bank}"))?;
        // The rig does not follow the record meanwhile, so it still knows that bank's seats.
        std::thread::sleep(std::time::Duration::from_millis(c.rng.u64(20..300)));
        Strike { cluster: c, fault, bank, aimed: self.aimed }.run()?;
        c.await_order(order)?;
        c.shrink()
    }

    fn write_off(&mut self, ms: Ms) -> Result<()> {
        let bank = self.cluster.banks - 1;
        let them = [Role::Replica, Role::Worker].map(|role| self.cluster.of_bank(bank, role));
        self.record(&them.concat(), |c| {
            c.shrink()?;
            c.sleep(time(ms))?;
            let from = record::now();
            let order = c.order(&format!("write-off bank {bank}"))?;
            c.await_order(order)?;
            record::write(Entry::WrittenOff { bank, from });
            Ok(())
        })
    }

    fn maroon(&mut self, behind: Behind) -> Result<()> {
        let (bank, c) = (self.cluster.banks - 1, &mut *self.cluster);
        let [seats, workers] = &[Role::Replica, Role::Worker].map(|role| c.of_bank(bank, role));
        let join = Vec::from_iter(seats.iter().copied().map(address)).join(",");
        let line = format!("record --record record --node castaway castaway {bank} --join {join}");
        let mut castaway = c.run_on(seats[0], "allback-check", &line)?;
        ensure!(c.await_castaway()?, "a client of the last bank was not answered");
        self.record(&[seats.as_slice(), workers].concat(), |c| {
            if let Behind::Sleep = behind {
                signal(c, seats, Signal::STOP)?;
            }
            let others = &Vec::from_iter((0..=c.nodes.len()).filter(|i| !seats.contains(i)));
            network::cut(&[(seats, others), (others, seats)])?;
            if let Behind::Glimpse = behind {
                // By then the command has no silence to wait for.
                c.sleep(16 * SECOND)?;
            }
            let (from, mut order) = (record::now(), c.order(&format!("write-off bank {bank}"))?);
            if let Behind::Glimpse = behind {
                // It looks three times, and each look waits 2 s for that bank. This is amid the last.
                c.sleep(5 * SECOND)?;
                let (command, witness) = (Pid::from_child(&order), c.of_bank(1, Role::Replica));
                kill_process(command, Signal::STOP)?;
                let rest = &Vec::from_iter(others.iter().copied().filter(|i| !witness.contains(i)));
                network::cut_only(&[(seats, rest), (rest, seats)])?;
                ensure!(c.await_castaway()?, "a bank that hears another is no home");
                network::cut(&[(seats, others), (others, seats)])?;
                kill_process(command, Signal::CONT)?;
            }
            // Without a witness it waits for 11 minutes.
            let (deadline, mut turns) = (from + 12 * 60 * SECOND, seats.iter().cycle());
            let mut crash_at = from + 3 * SECOND;
            while order.try_wait()?.is_none() && record::now() < deadline {
                if matches!(behind, Behind::Crashes) && record::now() > crash_at {
                    let them = &Vec::from_iter(turns.next().copied());
                    c.kill(them).and_then(|()| c.restart(them))?;
                    crash_at = record::now() + 4 * SECOND;
                }
                c.sleep(SECOND / 50)?;
            }
            c.await_order(order)?;
            record::write(Entry::WrittenOff { bank, from });
            Ok(())
        })?;
        let c = &mut *self.cluster;
        signal(c, seats, Signal::CONT).and_then(|()| c.sleep(15 * SECOND))?;
        // The other banks would rightly answer it.
        castaway.kill().and_then(|()| castaway.wait())?;
        operations::let_return(c, seats).and_then(|()| c.shrink())
    }

    fn harm(&mut self, them: &[usize], harm: Harm) -> Result<()> {
        if let Harm::Old = harm {
            let from = record::now();
            back_up(self.cluster, them)?;
            self.write("Pause".into(), them, from, false);
            self.cluster.sleep(2 * SECOND)?;
        }
        let blackout = matches!(self.fault, Fault::Blackout(..));
        let down = &if blackout { self.find(Who::Everything)? } else { them.to_vec() };
        let (bank, seats) =
            (self.bank, if blackout { self.cluster.seats(self.bank)? } else { vec![] });
        self.record(down, |c| {
            if blackout {
                switch_off(c, down)?
            } else {
                c.kill(down)?
            }
            match harm {
                Harm::Old => disks(c, them, Disk::restore)?,
                Harm::Empty => disks(c, them, Disk::empty)?,
                Harm::Damaged => damage(c, them)?,
            }
            let (others, emptied): (Vec<_>, Vec<_>) =
                seats.iter().partition(|&&i| c.nodes[i].disk.as_ref().is_none_or(Disk::has_log));
            c.restart(down)?;
            declare_gone(c, bank, &emptied, &others)
        })
    }

    fn beyond(&mut self, who: Who, harm: Harm) -> Result<()> {
        let them = self.find(who)?;
        self.harm(&them, harm)?;
        let c = &mut *self.cluster;
        let bank = c.nodes[them[0]].bank;
        let whole = c.of_bank(bank, Role::Replica).iter().all(|i| them.contains(i));
        match harm {
            Harm::Old if whole => demand_halt(c, bank),
            _ => c.sleep(10 * SECOND),
        }
    }

    /// Whatever bank 1 did with its credit after the backup may come home by way of bank 2.
    fn one_witness(&mut self, ms: Ms) -> Result<()> {
        let [first, bank, witness] = &[0, 1, 2].map(|i| self.cluster.of_bank(i, Role::Replica));
        let them = &[bank.clone(), self.cluster.of_bank(1, Role::Worker)].concat();
        let from = record::now();
        network::cut(&[(bank, first), (first, bank)])?;
        back_up(self.cluster, bank)?;
        self.cluster.sleep(SECOND)?;
        self.write("Split".into(), bank, from, false);
        self.record(them, |c| {
            c.kill(them)?;
            disks(c, bank, Disk::restore)?;
            network::heal()?;
            network::cut(&[(bank, witness), (witness, bank)])?;
            c.restart(them)?;
            demand(c, 1, Conduct::KeepsApart, ms)?;
            network::heal()
        })?;
        demand_halt(self.cluster, 1)
    }

    fn hit(
        &mut self,
        who: Who,
        how: impl FnOnce(&mut Cluster, &[usize]) -> Result<()>,
    ) -> Result<()> {
        let them = self.find(who)?;
        self.record(&them, |cluster| how(cluster, &them))
    }

    fn record(
        &mut self,
        them: &[usize],
        how: impl FnOnce(&mut Cluster) -> Result<()>,
    ) -> Result<()> {
        let from = record::now();
        how(self.cluster)?;
        self.write(self.fault.kind(), them, from, self.fault.is_beyond());
        Ok(())
    }

    fn write(&self, kind: String, them: &[usize], from: Time, beyond: bool) {
        let c = &*self.cluster;
        // To cut a whole bank off is to cut its workers and clients off from it.
        let cuts = matches!(
            self.fault,
            Fault::Cut(..) | Fault::Deaf(..) | Fault::Mute(..) | Fault::Flap(..)
        );
        let lost = |bank| cuts && c.of_bank(bank, Role::Replica).iter().all(|i| them.contains(i));
        let hit =
            c.nodes.iter().enumerate().filter(|(i, node)| them.contains(i) || lost(node.bank));
        let nodes = hit.map(|(_, node)| node.name.clone()).collect();
        record::write(Entry::Fault(record::Fault { kind, nodes, from, to: record::now(), beyond }));
    }

    fn find(&mut self, who: Who) -> Result<Vec<usize>> {
        let (c, bank) = (&mut *self.cluster, self.bank);
        let (mut seats, workers) = (c.seats(bank)?, c.of_bank(bank, Role::Worker));
        c.rng.shuffle(seats.get_mut(1..).context("a bank without a leader")?);
        let replicas = c.all(Role::Replica);
        Ok(match who {
            Who::Worker => vec![self.aimed.unwrap_or(workers[0])],
            Who::Owner => vec![c.aim_at_owner()?.unwrap_or(workers[0])],
            Who::Putter => vec![c.aim_at_putter()?.unwrap_or(workers[0])],
            Who::Workers(from, to) => workers[from..to].to_vec(),
            Who::Keeper => vec![c.keeper(&[])?],
            Who::AllWorkers => c.all(Role::Worker),
            Who::Third => {
                let mut all = c.all(Role::Worker);
                c.rng.shuffle(&mut all);
                all[..all.len() / 3].to_vec()
            }
            Who::OtherWorkers => {
                c.all(Role::Worker).into_iter().filter(|&i| i != workers[0]).collect()
            }
            Who::Leader => vec![seats[0]],
            Who::Follower => vec![seats[1]],
            Who::Eldest => Vec::from_iter(seats.into_iter().min()),
            Who::Followers => seats[1..].to_vec(),
            Who::TwoReplicas => seats[..2].to_vec(),
            Who::Bank => seats,
            Who::BankNumber(bank) => c.of_bank(bank, Role::Replica),
            Who::OtherBanks => replicas.into_iter().filter(|&i| c.nodes[i].bank != bank).collect(),
            Who::AllBanks => replicas,
            Who::Client => Vec::from_iter(c.rng.choice(c.all(Role::Client))),
            Who::Machines(more) => [&seats[..=more], &workers[..=more]].concat(),
            Who::BankAndWorkers => [seats, workers].concat(),
            Who::Everything => [replicas, c.all(Role::Worker), c.all(Role::Client)].concat(),
        })
    }
}

#[derive(Clone, Copy)]
enum Way {
    Both,
    In,
    Out,
}

fn start_cut(cluster: &Cluster, them: &[usize], way: Way) -> Result<()> {
    let rest: &[usize] = &Vec::from_iter((0..cluster.nodes.len()).filter(|i| !them.contains(i)));
    match way {
        Way::Both => network::cut(&[(them, rest), (rest, them)]),
        Way::In => network::cut(&[(rest, them)]),
        Way::Out => network::cut(&[(them, rest)]),
    }
}

fn cut(cluster: &mut Cluster, them: &[usize], way: Way, ms: Ms) -> Result<()> {
    start_cut(cluster, them, way)?;
    cluster.sleep(time(ms))?;
    network::heal()
}

fn pile_up(cluster: &mut Cluster, them: &[usize], ms: Ms, most_mb: u64) -> Result<()> {
    let others =
        Vec::from_iter(cluster.all(Role::Replica).into_iter().filter(|i| !them.contains(i)));
    let memory = |c: &Cluster| Vec::from_iter(others.iter().map(|&i| c.nodes[i].memory_mb()));
    let before = memory(cluster);
    signal(cluster, them, Signal::STOP)?;
    cluster.sleep(time(ms))?;
    let sizes = memory(cluster).into_iter().zip(before);
    let growth = sizes.filter_map(|(after, before)| Some(after?.saturating_sub(before?))).max();
    let growth = growth.context("no other bank runs")?;
    println!("{} a replica grew by {growth} MiB, to {:?}", record::now(), memory(cluster));
    expect(
        growth <= most_mb,
        &format!("a replica grew by {growth} MiB while the first bank was down"),
    );
    signal(cluster, them, Signal::CONT)
}

/// The old workers' `--join` names only the first bank, so they depend on the notes in their folders.
fn without_first_bank(cluster: &mut Cluster, silent: bool) -> Result<()> {
    let [first, second] = &[0, 1].map(|bank| cluster.of_bank(bank, Role::Replica));
    let (workers, aside) = (cluster.of_bank(1, Role::Worker), cluster.nodes.len());
    if silent {
        network::cut(&[(first, &Vec::from_iter(0..=aside))])?;
    }
    cluster.kill(first)?;
    // Until the others have noticed, they may send it tasks, which then wait.
    cluster.sleep(4 * SECOND)?;
    cluster.kill(&workers).and_then(|()| cluster.restart(&workers))?;

    let join = Vec::from_iter(first.iter().chain(second).copied().map(address)).join(",");
    let part = |name| format!("record --record record --node new-{name} {name} --join {join}");
    // It has no room for copies, since the census would not count them.
    let (dir, listen) = (format!("/run/new-{} --disk-budget 0", record::now()), address(aside));
    let worker = format!("{} --dir {dir} --listen {listen} --cache-name new", part("worker"));
    let mut worker = cluster.run_aside("allback-check", &worker)?;
    let pids = workers.iter().filter_map(|&i| cluster.nodes[i].pid()).chain([worker.id()]);
    let have_joined = cluster.await_workers(&Vec::from_iter(pids))?;
    expect(have_joined, "workers did not join in 30 s while the first bank was down");
    let client = cluster.run_aside("allback-check", &part("newcomer"))?;
    expect(cluster.await_order(client).is_ok(), "a client failed while the first bank was down");
    worker.kill().and_then(|()| worker.wait())?;
    let (kind, nodes, now) = ("Kill".into(), vec!["new-worker".into()], record::now());
    record::write(Entry::Fault(record::Fault { kind, nodes, from: now, to: now, beyond: false }));
    network::heal().and_then(|()| cluster.restart(first))
}

/// Work would grow the state, and a bank that is short of room may fail jobs for that.
fn stop_cramped(cluster: &mut Cluster, seats: &[usize]) -> Result<()> {
    let (host, guests) = seats.split_at(1);
    let [replicas, workers, clients] =
        &[Role::Replica, Role::Worker, Role::Client].map(|role| cluster.all(role));
    signal(cluster, clients, Signal::STOP)?;
    // Otherwise the old logs would make room as they go.
    cluster.kill(workers).and_then(|()| operations::stop(cluster, &[]))?;
    disks(cluster, guests, |disk| disk.move_onto(cluster.nodes[host[0]].disk()?))?;
    cluster.restart(replicas)?;
    ensure!(cluster.await_whole()?, "replicas did not start on one disk");
    operations::stop_with_least_room(cluster, host[0])?;
    cluster.restart(replicas)?;
    expect(cluster.await_whole()?, "`stop` had room enough, and the next start had not");
    disks(cluster, host, Disk::make_room)?;
    cluster.restart(workers).and_then(|()| signal(cluster, clients, Signal::CONT))
}

fn watched(cluster: &mut Cluster, fault: Fault) -> Result<()> {
    let mut monitor = cluster.order("monitor --http 127.0.0.1:7480")?;
    cluster.sleep(3 * SECOND)?;
    fault.inject(cluster)?;
    let fetch = "curl -sSf -m 10 -o /dev/null -o /dev/null localhost:7480 localhost:7480/metrics";
    let page = cluster.run_aside("/usr/bin/env", fetch)?;
    expect(cluster.await_order(page).is_ok(), "the status page does not answer");
    Ok(monitor.kill().and_then(|()| monitor.wait()).map(drop)?)
}

fn any_way(cluster: &mut Cluster) -> Way {
    [Way::Both, Way::In, Way::Out][cluster.rng.usize(..3)]
}

fn flap(cluster: &mut Cluster, them: &[usize], ms: Ms) -> Result<()> {
    let end = record::now() + time(ms);
    loop {
        let (way, down, up) =
            (any_way(cluster), cluster.rng.u64(100..2_000), cluster.rng.u64(20..800));
        cut(cluster, them, way, down)?;
        if record::now() > end {
            return Ok(());
        }
        cluster.sleep(time(up))?;
    }
}

fn storm(cluster: &mut Cluster, nodes: &[usize], ms: Ms) -> Result<()> {
    let (end, mut down) = (record::now() + time(ms), BTreeSet::new());
    let revive = |cluster: &mut Cluster, node: usize| {
        signal(cluster, &[node], Signal::CONT).and_then(|()| cluster.restart(&[node]))
    };
    while record::now() < end {
        let node = nodes[cluster.rng.usize(..nodes.len())];
        match cluster.rng.u8(..10) {
            0 => cluster.kill(&[node]).map(|()| _ = down.insert(node))?,
            1 => signal(cluster, &[node], Signal::STOP).map(|()| _ = down.insert(node))?,
            2 => power_loss(cluster, &[node])?,
            3 | 4 => {
                let way = any_way(cluster);
                start_cut(cluster, &[node], way)?;
            }
            5 | 6 => network::heal()?,
            _ => down.pop_first().map_or(Ok(()), |node| revive(cluster, node))?,
        }
        let gap = cluster.rng.u64(..400);
        cluster.sleep(time(gap))?;
    }
    down.into_iter().try_for_each(|node| revive(cluster, node))?;
    network::heal()
}

fn restore(cluster: &mut Cluster, them: &[usize]) -> Result<()> {
    cluster.kill(them)?;
    let name = format!("restored-{}", record::now());
    disks(cluster, them, |disk| {
        disk.back_up()?;
        disk.empty()?;
        let dir = disk.dir().display().to_string();
        cluster.allback(&["restore", &disk.backup(), "--dir", &dir, "--name", &name])
    })?;
    cluster.restart(them)
}

fn spoil_cache(cluster: &mut Cluster, them: &[usize], ms: Ms) -> Result<()> {
    let (end, mut rng) = (record::now() + time(ms), cluster.rng.fork());
    cache::spoil_indexes(&mut rng);
    while record::now() < end {
        let pids = them.iter().filter_map(|&i| cluster.nodes[i].pid());
        pids.for_each(|pid| cache::spoil_copies(pid, &mut rng));
        cluster.sleep(SECOND / 20)?;
    }
    Ok(())
}

fn expect(holds: bool, otherwise: &str) {
    if !holds {
        record::write(Entry::Surprise { what: otherwise.into() });
    }
}

fn drain(cluster: &mut Cluster, them: &[usize]) -> Result<()> {
    let have_stopped = |c: &Cluster| them.iter().all(|&i| c.nodes[i].exit_code.is_some());
    if cluster.nodes[them[0]].role == Role::Worker {
        operations::give_notice(cluster, them, 15 * SECOND)?;
    } else {
        allow_exit(cluster, them, true);
        signal(cluster, them, Signal::TERM)?;
        cluster.wait(15 * SECOND, have_stopped)?;
    }
    expect(have_stopped(cluster), "a node did not stop within 15 s of SIGTERM");
    allow_exit(cluster, them, false);
    cluster.kill(them).and_then(|()| cluster.restart(them))
}

fn replace_workers(cluster: &mut Cluster, them: &[usize], notice: Ms) -> Result<()> {
    operations::give_notice(cluster, them, time(notice))?;
    let mut lost = them.to_vec();
    lost.retain(|&i| cluster.nodes[i].exit_code.is_none_or(|code| code == 0));
    disks(cluster, &lost, Disk::empty).and_then(|()| cluster.restart(them))
}

fn power_loss(cluster: &mut Cluster, them: &[usize]) -> Result<()> {
    switch_off(cluster, them).and_then(|()| cluster.restart(them))
}

fn switch_off(cluster: &mut Cluster, them: &[usize]) -> Result<()> {
    cluster.kill(them)?;
    them.iter().for_each(|&i| cluster.nodes[i].clear_memory());
    disks(cluster, them, Disk::fail)?;
    disks(cluster, them, Disk::remount)
}

fn full_disk(cluster: &mut Cluster, them: &[usize], ms: Ms) -> Result<()> {
    allow_exit(cluster, them, true);
    let end = record::now() + time(ms);
    while record::now() < end {
        disks(cluster, them, Disk::fill)?;
        cluster.sleep(SECOND / 20)?;
    }
    disks(cluster, them, Disk::make_room)?;
    // A process that has met the full disk may be on its way out.
    cluster.sleep(SECOND / 4)?;
    allow_exit(cluster, them, false);
    cluster.restart(them)
}

/// Only the leader and `stale` have the newest entries, and then `stale` forgets them.
fn stale_majority(cluster: &mut Cluster, seats: &[usize]) -> Result<()> {
    let (leader, stale, lagging) = (&seats[..1], &seats[1..2], &seats[2..]);
    back_up(cluster, stale)?;
    start_cut(cluster, lagging, Way::Both)?;
    cluster.sleep(SECOND)?;
    signal(cluster, leader, Signal::STOP)?;
    cluster.kill(stale)?;
    disks(cluster, stale, Disk::restore)?;
    cluster.restart(stale)?;
    network::heal()?;
    cluster.sleep(4 * SECOND)?;
    signal(cluster, leader, Signal::CONT)
}

/// The leader's disk may have been the only one with the last entries, so the others must wait.
fn late_seat(cluster: &mut Cluster, bank: u16, seats: &[usize], ms: Ms) -> Result<()> {
    let (late, others) = seats.split_at(1);
    cluster.kill(seats)?;
    power_loss(cluster, others)?;
    demand(cluster, bank, Conduct::Waits, ms)?;
    disks(cluster, late, Disk::empty)?;
    cluster.restart(late)?;
    demand(cluster, bank, Conduct::Waits, 1_000)?;
    declare_gone(cluster, bank, late, others)
}

/// The folders are those of a new bank, so only the machine's memory shows that it has run.
fn early_image(cluster: &mut Cluster, bank: u16, seats: &[usize], ms: Ms) -> Result<()> {
    let (founder, others) = seats.split_at(1);
    switch_off(cluster, seats)?;
    disks(cluster, others, Disk::back_up)?;
    disks(cluster, others, Disk::empty)?;
    disks(cluster, founder, Disk::restore_early_image)?;
    cluster.restart(seats)?;
    demand(cluster, bank, Conduct::Waits, ms)?;
    cluster.kill(others)?;
    disks(cluster, others, Disk::restore).and_then(|()| cluster.restart(others))
}

/// Tells `others` that these disks are gone. The commands run at once, since none ends without a leader.
fn declare_gone(cluster: &mut Cluster, bank: u16, gone: &[usize], others: &[usize]) -> Result<()> {
    let peers = Vec::from_iter(others.iter().copied().map(address)).join(",");
    let line = |&i| format!("bank disk-gone {} --bank {bank} --peers {peers}", address(i));
    let orders = gone.iter().map(|i| cluster.order(&line(i))).collect::<Result<Vec<_>>>()?;
    orders.into_iter().try_for_each(|order| cluster.await_order(order))
}

/// Lets time pass in which a bank must conduct itself so.
fn demand(cluster: &mut Cluster, bank: u16, conduct: Conduct, ms: Ms) -> Result<()> {
    let from = record::now();
    cluster.sleep(time(ms))?;
    record::write(Entry::Demand { bank, conduct, from, to: record::now() });
    Ok(())
}

fn demand_halt(cluster: &mut Cluster, bank: u16) -> Result<()> {
    let replicas = cluster.of_bank(bank, Role::Replica).into_iter();
    let replicas = replicas.map(|i| cluster.nodes[i].name.clone()).collect();
    demand(cluster, bank, Conduct::Halts { replicas }, 10_000)
}

fn back_up(cluster: &Cluster, them: &[usize]) -> Result<()> {
    signal(cluster, them, Signal::STOP)?;
    // A signal takes a moment to stop every thread.
    std::thread::sleep(std::time::Duration::from_millis(50));
    disks(cluster, them, Disk::back_up)?;
    signal(cluster, them, Signal::CONT)
}

fn damage(cluster: &mut Cluster, them: &[usize]) -> Result<()> {
    let mut rng = cluster.rng.fork();
    disks(cluster, them, |disk| disk.damage(&mut rng))
}

fn disks(cluster: &Cluster, them: &[usize], act: impl FnMut(&Disk) -> Result<()>) -> Result<()> {
    them.iter().filter_map(|&i| cluster.nodes[i].disk.as_ref()).try_for_each(act)
}

fn signal(cluster: &Cluster, them: &[usize], signal: Signal) -> Result<()> {
    them.iter().try_for_each(|&i| cluster.nodes[i].signal(signal))
}

fn allow_exit(cluster: &mut Cluster, them: &[usize], allowed: bool) {
    let excuse = if allowed { Excuse::AnyError } else { Excuse::None };
    them.iter().for_each(|&i| cluster.nodes[i].may_exit = excuse);
}

fn time(ms: Ms) -> Time {
    ms * SECOND / 1000
}
