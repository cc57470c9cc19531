//! Jobs that have much to send between banks, beside jobs that have little.

use allback_sim::{Fault, Mission, Shape, Step, World, ms};

/// Two banks of one replica, with all workers at the second. Links carry 4 MB in a second.
fn narrow_world() -> World {
    let shape =
        Shape { banks: vec![1, 1], workers: vec![Some(1); 2], slots: 4, ..Shape::default() };
    let shape = Shape { bandwidth: Some(4_000_000), window_bytes: 256 << 10, ..shape };
    World::new(Shape { snapshot_after_bytes: 1 << 30, ..shape })
}

/// Cuts the banks from each other while three `large` jobs and a small one run. Says how long after the
/// heal the small one is done.
fn verdict_after_heal(large: impl Fn(&mut World) -> Vec<Step>) -> std::time::Duration {
    let mut world = narrow_world();
    for _ in 0..3 {
        let steps = large(&mut world);
        let root = world.task([Step::Work(ms(1000))].into_iter().chain(steps));
        world.submit(Mission::new(root));
    }
    let emit = Step::Emit { tables: 0, padding: 0 };
    let small = world.task([Step::Work(ms(14_000)), emit]);
    world.submit(Mission::new(small));
    world.run_until(|world| world.report().runs == 4);
    world.inject(Fault::CutSets(0b11, 0b11));
    world.run(ms(15_000));

    world.inject(Fault::Reconnect);
    let healed_at = world.now();
    world.run_until(|world| world.is_done(small));
    let took = world.now() - healed_at;
    world.run_until(|world| world.report().done == 4);
    world.settle();
    took
}

#[test]
fn a_verdict_does_not_wait_for_the_results_of_other_jobs() {
    let took = verdict_after_heal(|_| vec![Step::Emit { tables: 0, padding: 100_000 }; 120]);
    assert!(took < ms(2500), "{took:?}");
}
