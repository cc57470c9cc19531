//! One seed's replacement of disks, while tables are being saved on them and while another worker leaves.

use allback_protocol::task::Place;
use fastrand::Rng;

use crate::{Fault, Machine, Mission, Report, Shape, Step, World, ms, pick};

/// Has a disk lost after it has taken its copies, while a slower one keeps their puts from ending. Then a worker gets
/// notice while the others of its zone are down.
///
/// # Panics
/// If a table is called saved on the strength of the lost disk, or is left in one zone.
pub fn swaps(seed: u64, trace: bool) -> Report {
    let mut rng = Rng::with_seed(seed);
    let (zones, workers) = (rng.usize(2..=3), rng.usize(3..=6));
    let mut world = World::new(Shape {
        seed,
        banks: vec![3; rng.usize(1..=2)],
        workers: vec![None; workers],
        keepers: workers,
        zones: Some(zones),
        copies: 3,
        early_save_time: Some(ms(5)),
        trusts_silence_for: ms(2500),
        trace,
        ..Shape::default()
    });
    let machines = Vec::from_iter((0..workers).map(|n| world.worker(n)));
    let zone = |n: usize| Vec::from_iter(machines.iter().copied().skip(n).step_by(zones));
    world.run(ms(3000));

    let slow = zone(0);
    slow.iter().for_each(|&it| world.inject(Fault::SlowPuts(it, ms(rng.u64(3000..8000)))));
    world.keep_a_table();
    emit_a_table(&mut world);
    world.run(ms(rng.u64(500..1500)));
    let lost = pick(&mut rng, &machines[1..]);
    world.inject(Fault::Wipe(lost));
    world.run(ms(pick(&mut rng, &[0, 3000, 9000])));
    world.inject(Fault::Start(lost));
    world.run(ms(rng.u64(..9000)));
    slow.iter().for_each(|&it| world.inject(Fault::SlowPuts(it, ms(0))));

    world.keep_a_table();
    world.run(ms(8000));
    leave_alone(&mut world, &zone(rng.usize(..zones)));
    world.settle()
}

fn emit_a_table(world: &mut World) {
    let child = world.task([Step::Emit { tables: 1, padding: 0 }]);
    let spawn = Step::Spawn { child, place: Place::Anywhere, priority: 0, tables: 1, padding: 0 };
    let root = world.task([Step::UnsavedTable(5 << 20), spawn]);
    world.submit(Mission::new(root));
}

fn leave_alone(world: &mut World, zone: &[Machine]) {
    zone[1..].iter().for_each(|&it| world.inject(Fault::Kill(it)));
    world.inject(Fault::Notice(zone[0]));
    world.run_until(|world| !world.is_anyone_leaving());
}
