//! Shared bounds: how fast they spread, and what they outlast.

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, World, ms};

const OFFER: Step = Step::Offer { is_max: false, cost: 1000, tables: 1 };
const AWAIT: Step = Step::AwaitBound { is_max: false, cost: 1000 };

/// Each worker has one task that looks for the bound. One more offers it, and then goes on.
#[test]
fn a_bound_reaches_4000_workers_within_250_ms() {
    const WORKERS: usize = 4000;
    let workers = (0..=WORKERS).map(|n| Some(n as u16 % 16)).collect();
    let shape =
        Shape { banks: vec![3; 16], workers, slots: 1, note_units: 1 << 20, ..Shape::default() };
    let mut world = World::new(Shape { snapshot_after_bytes: 64 << 20, sync_time: ms(5), ..shape });
    world.run(ms(1000));
    // The offer follows a run of others, which have used up every pace on its way.
    let worse =
        |n: i64| [Step::Offer { is_max: false, cost: 1000 * n, tables: 0 }, Step::Work(ms(5))];
    let offers = (2..40).rev().flat_map(worse).chain([OFFER, AWAIT]);
    let offerer = world.task([Step::Work(ms(1500))].into_iter().chain(offers));
    let mut steps = vec![Step::spawn_at(Place::Key(1), offerer)];
    steps.extend((0..WORKERS).map(|_| Step::spawn(world.task([AWAIT]))));
    let root = world.task(steps);
    world.submit(Mission::new(root));
    world.run(ms(1400));
    assert_eq!((world.report().runs, world.report().offers), (WORKERS as u64 + 2, 0));
    world.run(ms(700));
    let report = world.report();
    println!("the last worker saw it after {:?}", report.worst_spread);
    assert_eq!(report.tasks, WORKERS as u64 + 2);
    assert!(report.worst_spread <= ms(250), "it took {:?}", report.worst_spread);
}

#[test]
fn a_worker_that_joins_later_hears_a_bound_from_new_leaders() {
    let shape =
        Shape { banks: vec![3, 3], workers: vec![Some(0), Some(1)], slots: 1, ..Shape::default() };
    let mut world = World::new(Shape { first_workers: 1, keepers: 1, copies: 1, ..shape });
    let reader = world.task([AWAIT]);
    let root = world.task([OFFER, AWAIT, Step::spawn(reader), Step::Flush, Step::Work(ms(9000))]);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().flushes == 1);
    for bank in [0, 1] {
        world.inject(Fault::Kill(world.leader(bank).unwrap()));
    }
    world.inject(Fault::Start(world.worker(1)));
    world.run(ms(5000));
    assert_eq!(world.report().tasks, 1);
    world.settle();
}
