//! How often workers commit. No promise rests on that, so no other test would notice if they did so all the time.

use allback_sim::{Mission, Shape, Step, World, ms};

#[test]
fn a_line_that_nobody_waits_for_is_logged_in_strides() {
    const STEPS: u64 = 1000;
    let mut world = World::new(Shape { workers: vec![None], ..Shape::default() });
    let last = world.task([]);
    let root = (1..STEPS).fold(last, |next, _| world.task([Step::Work(ms(1)), Step::spawn(next)]));
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs > 0);
    let before = world.report().entries;
    world.run_until(|world| world.is_done(root));
    let entries = world.report().entries - before;
    assert!(entries < STEPS / 10, "{entries} entries for {STEPS} steps");
}
