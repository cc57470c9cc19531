//! Races that the simulator found, and others worth telling, each scripted by hand.
//!
//! The checker watches every story, so `settle` holds it against all of the promises.

use allback_sim::{Errand, Fault, Shape, Step, World, ms};

#[test]
fn a_client_finds_a_leader_that_was_a_spare_when_the_client_was_set_up() {
    let mut world = World::new(Shape { spares: 1, ..Shape::default() });
    let (client, spare) = (world.client(0), 3);
    world.inject(Fault::Kill(client));
    world.run(ms(1000));

    // A follower dies, and the spare takes its seat. Leaders are deposed until the spare leads.
    let follower = (0..3).find(|&seat| Some(seat) != world.leader(0)).unwrap();
    world.inject(Fault::Kill(follower));
    world.run(ms(5000));
    while let Some(leader) = world.leader(0).filter(|&leader| leader != spare) {
        world.inject(Fault::Pause(leader));
        world.run(ms(2000));
        world.inject(Fault::Start(leader));
        world.run(ms(1000));
    }
    assert_eq!(world.leader(0), Some(spare));

    // The client knows only the first three addresses, and none of them leads.
    let task = world.task([Step::Work(ms(1))]);
    world.submit(Errand::new(task));
    assert_eq!(world.settle().done, 1);
}
