//! One seed's replacement of a whole fleet, by machines that are not all well.

use fastrand::Rng;

use crate::{Fault, Mission, Report, Shape, Step, World, ms, pick};

const TABLES: usize = 8;

/// Gives notice to the three machines that have all the tables. Some successors die, are paused or are slow.
///
/// # Panics
/// If a worker leaves on the strength of a disk that has long been silent, or a notice is wasted though a
/// successor is well.
pub fn successors(seed: u64, trace: bool) -> Report {
    let mut rng = Rng::with_seed(seed);
    let (well, unwell) = (rng.usize(0..=3), rng.usize(1..=2));
    let workers = 3 + well + unwell;
    let mut world = World::new(Shape {
        seed,
        banks: vec![3; rng.usize(1..=2)],
        workers: vec![None; workers],
        keepers: workers,
        slots: TABLES as u32,
        copies: 3,
        has_crowded_disks: true,
        trusts_silence_for: ms(1300),
        trace,
        ..Shape::default()
    });
    let machines = Vec::from_iter((0..workers).map(|n| world.worker(n)));
    let (old, new) = machines.split_at(3);
    let (well, unwell) = new.split_at(well);
    new.iter().for_each(|&machine| world.inject(Fault::Kill(machine)));
    // With two that are well, a dead one must first be given up as the place of the third copy. That takes a cloud's notice.
    let (notice, seconds): (fn(_) -> _, _) =
        if well.len() == 2 { (Fault::LongNotice, 40) } else { (Fault::Notice, 20) };
    (0..TABLES).for_each(|_| world.keep_a_table_for(seconds));
    world.run_until(|world| old.iter().all(|&machine| world.copies(machine) == TABLES));
    let tables = world.tables_on(old);
    new.iter().for_each(|&machine| world.inject(Fault::Start(machine)));
    world.run(ms(rng.u64(1500..4000)));

    let mut faults = Vec::from_iter(old.iter().map(|&it| (rng.u64(500..600), notice(it))));
    let mut has_slow = false;
    for &it in unwell {
        let (gone, slow) = ([Fault::Kill, Fault::PowerOff, Fault::Pause], rng.u8(..4) == 0);
        has_slow |= slow;
        faults.push(match slow {
            true => (0, Fault::SlowRepairs(it, ms(30_000))),
            false => (rng.u64(..1000), pick(&mut rng, &gone)(it)),
        });
    }
    faults.sort_by_key(|(at, _)| *at);
    let (mut passed, first_copies_by) = (0, world.now() + ms(10_600));
    for (at, fault) in faults {
        world.run(ms(at - std::mem::replace(&mut passed, at)));
        world.inject(fault);
    }
    world.run_until(|world| !world.is_anyone_leaving() || world.now() >= first_copies_by);
    if !well.is_empty() {
        assert!(world.tables_on(well).is_superset(&tables), "P7: the notice was wasted");
    }
    world.run_until(|world| !world.is_anyone_leaving());
    // One that is slow may still lack the third copy.
    if well.len() >= 2 && !has_slow {
        assert!(world.tables_on(old).is_empty(), "a worker was not released");
    }
    world.settle()
}

impl World {
    /// A client puts and pins a table, and reads it after a job of short tasks that takes 20 s.
    pub fn keep_a_table(&mut self) {
        self.keep_a_table_for(20);
    }

    fn keep_a_table_for(&mut self, seconds: u32) {
        let last = self.task([]);
        let root = (0..2 * seconds)
            .fold(last, |next, _| self.task([Step::Work(ms(500)), Step::spawn(next)]));
        self.submit(Mission { puts: true, pins: true, ..Mission::new(root) });
    }
}
