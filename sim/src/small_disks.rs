//! One seed's history of a fleet with a few machines that last and some spot machines, whose disks are small.

use fastrand::Rng;

use crate::checker::layout::needless_lack;
use crate::{Fault, Machine, Mission, Report, Shape, World, ms, one_in, pick};

/// Replaces and loses machines of both domains, while clients put tables and keep them.
///
/// # Panics
/// If a table then goes on lacking a domain in which there could be room, if a deletion leaves one less safe, or if
/// copies never come to rest.
pub fn small_disks(seed: u64, trace: bool) -> Report {
    let mut rng = Rng::with_seed(seed);
    let (lasting, spots, room) = (rng.usize(2..=4), rng.usize(2..=6), rng.usize(2..=4));
    // About as many as the lasting disks can hold once, if one of them is lost.
    let tables = (lasting - 1) * room + rng.usize(0..=2) - 1;
    let spot_room = pick(&mut rng, &[usize::MAX, tables, (2 * tables).div_ceil(spots), room]);
    let workers = lasting + spots;
    let mut world = World::new(Shape {
        seed,
        banks: vec![pick(&mut rng, &[1, 3]); rng.usize(1..=2)],
        workers: vec![None; workers],
        keepers: workers,
        copies: 3,
        small_disks: [vec![("lasting", room); lasting], vec![("spot", spot_room); spots]].concat(),
        spreads_names: true,
        clients: 2,
        trace,
        ..Shape::default()
    });
    world.shared.keeps_pins.set(true);
    let machines = Vec::from_iter((0..workers).map(|n| world.worker(n)));
    let (lasting, spots) = machines.split_at(lasting);
    let mut unput = tables;
    for _ in 0..rng.usize(3..8) {
        let now = rng.usize(unput / 2..=unput);
        (0..now).for_each(|_| world.pin_a_table());
        unput -= now;
        world.run(ms(rng.u64(500..4000)));
        match rng.u8(..8) {
            0..3 => world.lose_for_a_while(spots, rng.u64(..6000)),
            3 => world.lose_for_a_while(&[pick(&mut rng, &machines)], rng.u64(..6000)),
            4 => world.replace_with_notice(pick(&mut rng, &machines)),
            5 => spots.iter().take(3).for_each(|&it| world.replace_with_notice(it)),
            6 => world.restart(pick(&mut rng, &machines), rng.u64(..6000)),
            _ => world.leader(0).into_iter().for_each(|it| world.restart(it, rng.u64(..2000))),
        }
    }
    (0..unput).for_each(|_| world.pin_a_table());
    world.run(ms(rng.u64(..4000)));
    let domain = if one_in(&mut rng, 4) { spots } else { lasting };
    world.lose(&[pick(&mut rng, domain)]);
    world.await_rest(tables);

    // The puts that still wait can end only if there is room for all.
    world.shared.disks.borrow_mut().values_mut().for_each(|disk| disk.room = usize::MAX);
    world.shared.keeps_pins.set(false);
    world.heal();
    world.run(ms(3000));
    world.settle()
}

impl World {
    fn pin_a_table(&mut self) {
        let root = self.task([]);
        self.submit(Mission { puts: true, pins: true, ..Mission::new(root) });
    }

    /// Destroys these machines with their disks, unless they have the last copy of a table.
    fn lose(&mut self, lost: &[Machine]) {
        let all = self.worker(0)..self.client(0);
        let others = Vec::from_iter(all.filter(|it| !lost.contains(it)));
        if self.tables_on(lost).is_subset(&self.tables_on(&others)) {
            lost.iter().for_each(|&machine| self.inject(Fault::Wipe(machine)));
        }
    }

    fn lose_for_a_while(&mut self, machines: &[Machine], millis: u64) {
        self.lose(machines);
        self.run(ms(millis));
        machines.iter().for_each(|&machine| self.inject(Fault::Start(machine)));
    }

    fn replace_with_notice(&mut self, machine: Machine) {
        self.inject(Fault::Notice(machine));
        self.run_until(|world| !world.is_anyone_leaving());
        self.inject(Fault::Start(machine));
        self.run(ms(500));
    }

    fn restart(&mut self, machine: Machine, millis: u64) {
        self.inject(Fault::Kill(machine));
        self.run(ms(millis));
        self.inject(Fault::Start(machine));
    }

    /// Runs until no copy has been made or deleted for longer than any pause between two moves.
    fn await_rest(&mut self, tables: usize) {
        let changes = |world: &World| world.report().repairs + world.report().copies_shed;
        let (began, first) = (self.now(), changes(self));
        let (mut seen, mut since) = (first, began);
        loop {
            self.run(ms(1000));
            if changes(self) != seen {
                (seen, since) = (changes(self), self.now());
            }
            // Each table may get a copy for one that is lost, and have another made and one deleted in a move.
            assert!(seen - first <= 4 * tables as u64, "P7: copies go to and fro");
            let lack = needless_lack(&self.shared.disks.borrow());
            match lack {
                Some(lack) => assert!(self.now() < began + ms(60_000), "P7: {lack}"),
                None if self.now() >= since + ms(25_000) => return,
                None => {}
            }
        }
    }
}
