//! Workers leave with their disks, and failure domains are lost for good.

use allback_sim::{
    Fault, Machine, Shape, World, ms, run_seeds, small_disks, successors, swaps, turnover,
};

#[test]
fn no_table_is_lost_while_workers_leave_with_their_disks() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let (report, failures) = run_seeds(0..60 * cores as u64, cores, 5, turnover);
    assert!(failures.is_empty(), "replay with `allback-sim --turnover --seed N`: {failures:#?}");
    assert!(report.copies_handed_over > report.seeds, "{report:#?}");
    assert!(report.copies_shed > 0, "{report:#?}");
}

#[test]
fn a_hand_over_passes_over_successors_that_are_dead_paused_or_slow() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let (report, failures) = run_seeds(0..30 * cores as u64, cores, 5, successors);
    assert!(failures.is_empty(), "replay with `allback-sim --successors --seed N`: {failures:#?}");
    assert!(report.copies_handed_over > report.seeds, "{report:#?}");
}

#[test]
fn no_table_is_saved_on_a_disk_that_was_replaced_or_is_left_in_one_zone() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let (report, failures) = run_seeds(0..20 * cores as u64, cores, 5, swaps);
    assert!(failures.is_empty(), "replay with `allback-sim --swaps --seed N`: {failures:#?}");
    assert!(report.early_puts > 0 && report.copies_handed_over > 0, "{report:#?}");
}

#[test]
fn copies_on_small_disks_come_to_rest_with_no_table_lacking_a_domain_that_could_have_room() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let (report, failures) = run_seeds(0..20 * cores as u64, cores, 5, small_disks);
    assert!(failures.is_empty(), "replay with `allback-sim --small-disks --seed N`: {failures:#?}");
    assert!(report.copies_shed > report.seeds, "{report:#?}");
}

#[test]
fn the_last_workers_stay_until_others_come() {
    let mut world = World::new(Shape { workers: vec![None; 4], keepers: 4, ..Shape::default() });
    let [a, b, c, d] = [0, 1, 2, 3].map(|n| world.worker(n));
    [c, d].into_iter().for_each(|late| world.inject(Fault::Kill(late)));
    world.keep_a_table();
    world.run_until(|world| copies(world, &[a, b]) == 2);
    [a, b].into_iter().for_each(|old| world.inject(Fault::Notice(old)));
    world.run(ms(4000));
    assert!(world.is_running(a) && world.is_running(b));

    // The first to come must not end up with the only copy.
    world.inject(Fault::Start(c));
    world.run(ms(1200));
    assert!(world.is_running(a) && world.copies(c) == 1);
    world.inject(Fault::Start(d));
    world.run_until(|world| !world.is_running(a) && !world.is_running(b));
    assert_eq!([a, b, c, d].map(|it| world.copies(it)), [0, 0, 1, 1]);
    assert_eq!(world.settle().done, 1);
}

#[test]
fn a_worker_whose_tables_home_is_down_does_not_say_that_they_are_safe() {
    let workers = vec![Some(1); 4];
    let mut world =
        World::new(Shape { banks: vec![1, 1], workers, keepers: 4, ..Shape::default() });
    let all = [0, 1, 2, 3].map(|n| world.worker(n));
    world.keep_a_table();
    world.run_until(|world| world.report().runs > 0);
    world.inject(Fault::Pause(world.replicas(0).start));
    let holder = all.into_iter().find(|&it| world.copies(it) == 1).unwrap();
    let other = all.into_iter().find(|&it| world.copies(it) == 0).unwrap();
    [holder, other].into_iter().for_each(|it| world.inject(Fault::Notice(it)));
    world.run(ms(5000));
    assert!(world.is_running(holder) && !world.is_running(other));
    world.run_until(|world| !world.is_running(holder));
    assert_eq!(world.copies(holder), 1, "it has given up its disk");
    assert_eq!(world.settle().done, 1);
}

#[test]
fn puts_go_on_in_two_zones_and_spread_out_when_the_third_is_back() {
    let (mut world, zones) = three_zones();
    zones[2].into_iter().for_each(|lost| world.inject(Fault::Wipe(lost)));
    world.keep_a_table();
    world.run_until(|world| world.report().runs > 0);
    assert!(matches!(zones.map(|zone| copies(&world, &zone)), [1, 2, 0] | [2, 1, 0]));

    world.inject(Fault::Start(zones[2][0]));
    world.run_until(|world| copies(world, &zones[2]) == 1);
    zones[..2].concat().into_iter().for_each(|lost| world.inject(Fault::Wipe(lost)));
    assert_eq!(world.settle().done, 1);
}

#[test]
fn no_put_ends_in_a_single_zone() {
    let (mut world, zones) = three_zones();
    zones[1..].concat().into_iter().for_each(|lost| world.inject(Fault::Kill(lost)));
    world.keep_a_table();
    world.run(ms(15_000));
    assert_eq!(world.report().runs, 0);
    assert_eq!(world.settle().done, 1);
}

fn three_zones() -> (World, [[Machine; 3]; 3]) {
    let (workers, zones) = (vec![None; 9], Some(3));
    let mut world = World::new(Shape { workers, keepers: 9, copies: 3, zones, ..Shape::default() });
    world.run(ms(3000));
    let zones = [0, 1, 2].map(|zone| [0, 3, 6].map(|n| world.worker(zone + n)));
    (world, zones)
}

fn copies(world: &World, machines: &[Machine]) -> usize {
    machines.iter().map(|&machine| world.copies(machine)).sum()
}
