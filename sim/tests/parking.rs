//! Tasks that are given up without ending their job: parked, or replaced.

use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, ms};

const ALWAYS: u32 = u32::MAX;

#[test]
fn parked_tasks_keep_their_job_scope_and_tables_through_a_blackout_until_they_are_retried() {
    for seed in 0..12 {
        let mut world = two_banks(seed);
        let mut steps = vec![Step::Put, Step::scope(world.task([]), 20)];
        for n in 0..40 {
            let bad = (n % 10 == 0).then_some(Step::ErrUntil(ms(40_000)));
            let steps_of_child =
                bad.into_iter().chain([Step::Map, Step::Emit { tables: 0, padding: 0 }]);
            steps.push(Step::spawn_at(Place::Key(n), world.task(steps_of_child)));
        }
        let root = submit(&mut world, steps, None);
        world.run_until(|world| world.is_stalled(root));
        assert_eq!((world.parked(root), world.report().tasks), (4, 1 + 36));
        world.inject(Fault::Blackout);
        (0..=world.client(0)).for_each(|machine| world.inject(Fault::Start(machine)));
        world.run(ms(39_000) - world.now());
        assert!(world.is_stalled(root) && world.parked(root) == 4 && !world.is_done(root));
        assert_eq!(world.settle().done, 1);
    }
}

#[test]
fn many_parked_tasks_go_to_disk_and_can_be_retried_or_cancelled_there() {
    for cancels_after in [None, Some(ms(35_000))] {
        let mut world = World::new(Shape {
            spill_above: Some(20_000),
            note_units: u32::MAX,
            ..Shape::default()
        });
        let bad = (0..1500).map(|_| Step::spawn(world.task([Step::ErrUntil(ms(40_000))])));
        let steps = Vec::from_iter(bad);
        let root = submit(&mut world, steps, cancels_after);
        for _ in 0..17 {
            let runs = world.report().runs;
            world.run(ms(2000));
            assert!(world.report().runs > runs || world.parked(root) == 1500, "nothing has run");
        }
        assert_eq!(world.parked(root), 1500);
        assert!(world.bank_bytes(0) < 100_000, "{} bytes", world.bank_bytes(0));
        assert!(world.spilled() > 1450, "{} are on disk", world.spilled());
        world.run(ms(5000));
        let report = world.settle();
        assert_eq!(if cancels_after.is_some() { report.cancelled } else { report.done }, 1);
    }
}

#[test]
fn a_job_does_not_wait_for_a_parked_task_whose_scope_is_cancelled() {
    let mut world = two_banks(0);
    let (bad, winner) =
        (world.task([Step::Err(ALWAYS)]), world.task([Step::Work(ms(9000)), Step::Cancel]));
    let steps = vec![Step::scope(world.task([]), 2), Step::spawn(bad), Step::spawn(winner)];
    let root = submit(&mut world, steps, None);
    world.run_until(|world| world.parked(root) == 1);
    assert!(!world.is_stalled(root));
    world.run(ms(10_000));
    assert!(world.is_done(root));
    world.run(ms(39_000) - world.now());
    world.settle();
}

#[test]
fn only_a_task_that_is_given_up_is_replaced_whether_it_errs_or_crashes() {
    let crash = |times| Step::Crash { times, misleads: false };
    let cases = [(Step::Err(ALWAYS), 1), (crash(ALWAYS), 1), (Step::Err(2), 0), (crash(2), 0)];
    for (seed, (trouble, replaced)) in (0..24).zip(cases.into_iter().cycle()) {
        let mut world = two_banks(seed);
        let instead = world.task([Step::Map, Step::Emit { tables: 1, padding: 0 }]);
        let bad = world.task([Step::OnFailure(instead), trouble]);
        let scope = Step::scope(world.task([]), 1);
        let root = world.task([Step::Put, scope, Step::spawn_at(Place::Key(seed), bad)]);
        world.submit(Mission::new(root));
        let report = world.settle();
        assert_eq!((report.done, report.time_outs), (1, replaced), "seed {seed}");
    }
}

fn two_banks(seed: u64) -> World {
    let workers = vec![Some(0), Some(1), Some(1)];
    let mut world =
        World::new(Shape { seed, banks: vec![3, 3], workers, keepers: 3, ..Shape::default() });
    world.run(ms(3000));
    world
}

/// A job that parks. Its client has it retried when the world is 40 s old.
fn submit(
    world: &mut World,
    steps: Vec<Step>,
    cancels_after: Option<std::time::Duration>,
) -> TaskNo {
    let root = world.task(steps);
    world.submit(Mission { retries_at: Some(ms(40_000)), cancels_after, ..Mission::new(root) });
    root
}
