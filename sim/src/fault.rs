//! What can be done to a world, and undone.

use std::time::Duration;

use allback_consensus::{MemoryDisk, Saved};
use allback_protocol::BankId;
use allback_protocol::membership::{Order, WrittenOff};

use crate::checker::Trust;
use crate::network::address;
use crate::replica::Folder;
use crate::world::Role;
use crate::{Health, Machine, World};

/// Something that befalls the cluster, or ends.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The process dies, and its links close.
    Kill(Machine),
    /// The machine dies without a word to its peers.
    PowerOff(Machine),
    /// Every machine loses its power.
    Blackout,
    /// The process starts, or goes on if it was paused. This is also how banks and workers are added.
    Start(Machine),
    /// The process is frozen.
    Pause(Machine),
    /// A replica's server is busy for this long, while its consensus goes on.
    Stall(Machine, Duration),
    /// A replica that leads is asked to make way for the second.
    HandOver(Machine, Machine),
    /// A replica that leads sets a barrier. Each that reaches it saves its state, and soon starts again.
    Barrier(Machine),
    /// A worker is asked to drain.
    Drain(Machine),
    /// A worker has 10 s to leave for good. If it says that its copies are replaced, its disk goes with it.
    Notice(Machine),
    /// The same with 30 s, as a cloud gives.
    LongNotice(Machine),
    /// Each repair to a worker's disk takes this long.
    SlowRepairs(Machine, Duration),
    /// Each put's copy to a worker's disk takes this long.
    SlowPuts(Machine, Duration),
    /// Nothing gets from the first machine to the second.
    Cut(Machine, Machine),
    /// Nothing gets from the machines in the first set to those in the second, one bit for each.
    CutSets(u64, u64),
    /// Nothing gets to or from the machine.
    Isolate(Machine),
    /// Every cut ends.
    Reconnect,
    /// One of the machine's links breaks, and loses some of what was on its way.
    BreakLink(Machine),
    /// From now on, a copy is kept of each datagram that is sent to the machine, even across a cut.
    Tap(Machine),
    /// The copies are sent to it again, by a way that no cut bars.
    Replay(Machine),
    /// What the machine sends is late by up to this much.
    Lag(Machine, Duration),
    /// A replica's writes take up to this long.
    SlowDisk(Machine, Duration),
    /// A copy is made of a replica's disk.
    Backup(Machine),
    /// A replica loses its power, and its disk is replaced by the last backup.
    RollBack(Machine),
    /// A replica is killed and its disk is replaced by the last backup, while its machine stays up.
    SwapDisk(Machine),
    /// The other replicas of its bank are told that this one's disk is gone. Wipe it first.
    DeclareGone(Machine),
    /// A replica or worker loses its power, and its disk is replaced by an empty one.
    Wipe(Machine),
    /// The operator retires a bank.
    Retire(u16),
    /// A bank's machines lose their power, and healing does not bring them back.
    Destroy(u16),
    /// The operator writes a bank off, whether or not it is really gone.
    WriteOff(u16),
    /// The operator writes off the workers' disks that have been wiped so far.
    WriteOffDisks,
    /// From now on, this is how the machine treats tasks.
    Health(Machine, Health),
}

impl World {
    /// Makes something befall the cluster.
    pub fn inject(&mut self, fault: Fault) {
        self.shared.trace(format_args!("FAULT {fault:?}"));
        self.shared.checker().report.faults += 1;
        self.apply(fault);
    }

    /// Whether the promises still cover the loss of this replica's disk.
    pub fn can_spare_disk(&self, machine: Machine) -> bool {
        let Role::Replica { bank, .. } = self.machines[machine].role else { return false };
        let is_bad = |&other: &Machine| matches!(&self.machines[other].role, Role::Replica { folder, .. } if folder.is_bad);
        let others_bad = self.replicas(bank.0).filter(|&other| other != machine).filter(is_bad);
        // Until its first entry, the bank's creation is on one disk only.
        others_bad.count() < self.shape.banks[usize::from(bank.0)] / 2 && self.is_founded(bank)
    }

    /// Ends every fault, and brings back every machine that the cluster needs.
    pub(crate) fn heal(&mut self) {
        self.shared.trace(format_args!("HEALED"));
        self.apply(Fault::Reconnect);
        for machine in 0..self.machines.len() {
            self.apply(Fault::Lag(machine, Duration::ZERO));
            self.apply(Fault::Stall(machine, Duration::ZERO));
            self.apply(Fault::SlowDisk(machine, self.shape.sync_time));
            self.apply(Fault::SlowRepairs(machine, Duration::ZERO));
            self.apply(Fault::SlowPuts(machine, Duration::ZERO));
            if self.is_needed(machine) || self.machines[machine].is_paused {
                self.start(machine);
            }
        }
        self.operator_at = self.now();
    }

    /// Declares the empty folders gone that a replica says it waits for. It looks again while any is empty.
    pub(crate) fn give_up_empty_folders(&mut self) {
        self.operator_at = Duration::MAX;
        for machine in 0..self.machines.len() {
            if let Role::Replica { folder, .. } = &self.machines[machine].role
                && folder.is_bad
                && folder.disk.saved.is_blank()
            {
                let is_awaited = self.machines.iter().any(|it| match &it.role {
                    Role::Replica { process: Some(it), .. } => it.awaits_folder(&address(machine)),
                    _ => false,
                });
                if is_awaited {
                    self.apply(Fault::DeclareGone(machine));
                }
                self.operator_at = self.now() + Duration::from_millis(200);
            }
        }
    }

    fn apply(&mut self, fault: Fault) {
        let (now, all) = (self.now(), 0..self.machines.len());
        match fault {
            Fault::Kill(machine) => self.stop(machine, false),
            Fault::PowerOff(machine) => self.stop(machine, true),
            Fault::Blackout => all.for_each(|machine| self.stop(machine, true)),
            Fault::Start(machine) => self.start(machine),
            Fault::Pause(machine) if self.network.hosts[machine].is_listening => {
                self.set_paused(machine, true);
            }
            Fault::Pause(_) => {}
            Fault::Stall(machine, time) => {
                if let Role::Replica { process: Some(replica), .. } =
                    &mut self.machines[machine].role
                {
                    replica.stalled_until = now + time;
                    self.wake(machine);
                }
            }
            Fault::HandOver(machine, to) => {
                if let Role::Replica { process: Some(replica), .. } =
                    &mut self.machines[machine].role
                {
                    replica.hand_over(&address(to));
                    self.wake(machine);
                }
            }
            Fault::Barrier(machine) => {
                if let Role::Replica { process: Some(replica), .. } =
                    &mut self.machines[machine].role
                {
                    replica.set_barrier();
                    self.wake(machine);
                }
            }
            Fault::Drain(machine) => {
                if let Role::Node { process: Some(node), .. } = &mut self.machines[machine].role {
                    node.drain();
                    self.wake(machine);
                }
            }
            Fault::Notice(machine) | Fault::LongNotice(machine) => {
                let seconds = if matches!(fault, Fault::Notice(_)) { 10 } else { 30 };
                if let Role::Node { process: Some(node), .. } = &mut self.machines[machine].role {
                    node.give_notice(now + Duration::from_secs(seconds));
                    self.wake(machine);
                }
            }
            Fault::SlowPuts(machine, time) => {
                self.shared.disks.borrow_mut().entry(machine).and_modify(|it| it.put_time = time);
            }
            Fault::SlowRepairs(machine, time) => {
                self.shared.disks.borrow_mut().entry(machine).and_modify(|disk| {
                    disk.repair_time = time;
                    disk.arriving.clear();
                });
            }
            Fault::Cut(from, to) => self.apply(Fault::CutSets(1 << from, 1 << to)),
            Fault::CutSets(from, to) => {
                for machine in all.filter(|machine| from >> machine & 1 == 1) {
                    self.network.hosts[machine].cut_from |= to;
                }
            }
            Fault::Isolate(machine) => {
                self.apply(Fault::CutSets(1 << machine, !0));
                self.apply(Fault::CutSets(!0, 1 << machine));
            }
            Fault::Reconnect => self.network.hosts.iter_mut().for_each(|host| host.cut_from = 0),
            Fault::BreakLink(machine) => self.network.break_link(machine, now),
            Fault::Tap(machine) => self.network.hosts[machine].tapped = Some(Vec::new()),
            Fault::Replay(machine) => {
                let host = &mut self.network.hosts[machine];
                host.datagrams.extend(host.tapped.iter().flatten().cloned());
                self.wake(machine);
            }
            Fault::Lag(machine, lag) => self.network.hosts[machine].lag = lag,
            Fault::SlowDisk(machine, time) => self.with_folder(machine, |f| f.sync_time = time),
            Fault::Backup(machine) => {
                self.with_folder(machine, |f| f.backup = f.disk.saved.clone())
            }
            Fault::RollBack(machine) => self.replace_disk(machine, |folder| folder.backup.clone()),
            Fault::SwapDisk(machine) => {
                let mut token = None;
                self.with_folder(machine, |folder| token = folder.token);
                self.apply(Fault::RollBack(machine));
                self.with_folder(machine, |folder| folder.token = token);
            }
            Fault::DeclareGone(gone) => {
                // A replica refuses the word while it still takes the other to be there.
                for machine in all {
                    if let Role::Replica { process: Some(replica), .. } =
                        &mut self.machines[machine].role
                    {
                        replica.declare_gone(&address(gone));
                        self.wake(machine);
                    }
                }
            }
            Fault::Wipe(machine) => {
                self.replace_disk(machine, |_| Saved::default());
                if let Some(disk) = self.shared.disks.borrow_mut().get_mut(&machine) {
                    let blank = disk.replacement(self.shared.rng().u64(..), now);
                    self.shared.checker().wiped(disk.id);
                    self.wiped.push(std::mem::replace(disk, blank));
                }
            }
            Fault::Health(machine, health) => {
                _ = self.shared.health.borrow_mut().insert(machine, health)
            }
            Fault::Retire(bank) => self.order(Order::Retire(BankId(bank))),
            Fault::Destroy(bank) => {
                self.destroyed.push(BankId(bank));
                self.replicas(bank).for_each(|machine| self.stop(machine, true));
            }
            Fault::WriteOff(bank) => self.order(Order::WriteOffBank(BankId(bank))),
            Fault::WriteOffDisks => {
                let tables = self.wiped.iter().flat_map(|disk| &disk.tables);
                self.shared.checker().disk_destroyed(tables.copied());
                let disks = self.wiped.iter().map(|disk| disk.id).collect();
                self.order(Order::WriteOffBytes(WrittenOff { disks, ..WrittenOff::default() }));
            }
        }
    }

    /// Takes a worker at its word that no table needs its disk.
    pub(crate) fn give_machine_back(&mut self, machine: Machine) {
        let Some(tables) = self.shared.disks.borrow().get(&machine).map(|it| it.tables.clone())
        else {
            return;
        };
        self.apply(Fault::Wipe(machine));
        let (disks, mut checker) = (self.shared.disks.borrow(), self.shared.checker());
        let trusted = disks.values().filter(|disk| {
            disk.is_served || self.now() - disk.served_until <= self.shape.trusts_silence_for
        });
        checker.report.copies_handed_over += tables.len() as u64;
        for table in tables {
            let is_saved =
                checker.state.ids().any(|bank| checker.state.bank(bank).has_saved(table));
            let keepers = trusted.clone().filter(|disk| disk.tables.contains(&table));
            let domains = std::collections::BTreeSet::from_iter(keepers.map(|disk| &disk.domain));
            let why = format_args!("P7: m{machine} left table {table} in the domains {domains:?}");
            checker.demand(domains.len() >= self.shape.copies.min(2) || !is_saved, why);
        }
    }

    /// Has the clients pass an order on, until the first bank has confirmed it.
    fn order(&mut self, order: Order) {
        self.shared.orders.borrow_mut().push((order, false));
        (self.worker(0)..self.machines.len()).for_each(|node| self.wake(node));
    }

    fn replace_disk(&mut self, machine: Machine, with: impl Fn(&Folder) -> Saved) {
        if machine < self.worker(0) && !self.can_spare_disk(machine) {
            self.shared.checker().trust_only(Trust::Done);
        }
        self.stop(machine, true);
        self.with_folder(machine, |folder| {
            (folder.disk, folder.is_bad) = (MemoryDisk::new(with(folder)), true);
            folder.portable = None;
        });
    }

    fn with_folder(&mut self, machine: Machine, change: impl FnOnce(&mut Folder)) {
        if let Role::Replica { folder, .. } = &mut self.machines[machine].role {
            change(folder);
        }
    }

    fn is_founded(&self, bank: BankId) -> bool {
        self.shared.checker().state.bank(bank).position() > 0
    }
}
