//! What a job has under way when its runs end, on the slowest links that are no fault and on slower ones.

use allback_protocol::goal::GoalKey;
use allback_protocol::task::Place;
use allback_sim::{Fault, Mission, Report, Shape, Step, TaskNo, World, ms};

/// In bytes a second.
const FLOOR: u32 = 2_000_000;
const LARGE_RESULT: Step = Step::Emit { tables: 0, padding: 900_000 };

fn shape(slots: u32) -> Shape {
    let (banks, workers) = (vec![1, 1], vec![Some(1)]);
    Shape {
        banks,
        workers,
        slots,
        keepers: 1,
        copies: 1,
        snapshot_after_bytes: 1 << 30,
        ..Shape::default()
    }
}

/// Submits a job whose first task spawns these.
fn submit(world: &mut World, tasks: Vec<TaskNo>) {
    let root = world.task(tasks.into_iter().map(Step::spawn));
    world.submit(Mission::new(root));
}

/// Runs until the only job is done. Gives the longest time in which no run began or ended.
fn longest_gap(world: &mut World) -> std::time::Duration {
    let (mut longest, marks) = (ms(0), |it: Report| (it.runs, it.tasks, it.done));
    while world.report().done == 0 {
        let (before, since) = (marks(world.report()), world.now());
        world.run_until(|world| marks(world.report()) != before);
        longest = longest.max(world.now() - since);
    }
    println!("the longest gap was {longest:?}");
    longest
}

fn expect_prompt_verdict(world: &mut World) {
    world.run_until(|world| world.report().done > 0);
    let waited = world.longest_wait_for_a_verdict(ms(0));
    println!("the verdict took {waited:?}");
    assert!(waited < ms(3000), "P5: the verdict came {waited:?} after its job's last task");
}

fn unique(child: TaskNo, padding: usize) -> Step {
    let place = Place::Once(GoalKey::of(&child.to_le_bytes()));
    Step::Spawn { child, place, priority: 0, tables: 0, padding }
}

#[test]
fn runs_that_end_together_leave_little_to_replicate() {
    for (is_unique, rate) in [(true, FLOOR), (false, FLOOR), (true, 1_500_000)] {
        let shape = Shape { banks: vec![3], workers: vec![Some(0)], ..shape(64) };
        let mut world = World::new(Shape { bandwidth: Some(rate), ..shape });
        let parent = |_| {
            let (child, place, padding) = (world.task([]), Place::Anywhere, 400_000);
            let plain = Step::Spawn { child, place, priority: 0, tables: 0, padding };
            world.task([
                if is_unique { unique(child, padding) } else { plain },
                Step::Work(ms(3000)),
            ])
        };
        let parents = (0..64).map(parent).collect();
        submit(&mut world, parents);
        world.run_until(|world| world.report().tasks > 1);
        assert!(longest_gap(&mut world) < ms(5000), "P5");
    }
}

#[test]
fn unique_tasks_that_others_have_made_travel_while_their_run_goes_on() {
    let mut world = World::new(Shape { bank_bandwidth: Some(FLOOR), ..shape(4) });
    let goals = Vec::from_iter((0..120).map(|_| unique(world.task([]), 400_000)));
    let again = world.task([Step::Work(ms(40_000))].into_iter().chain(goals.clone()));
    let first = world.task(goals);
    submit(&mut world, vec![first, again]);
    expect_prompt_verdict(&mut world);
    assert_eq!(world.settle().done, 1);
}

#[test]
fn results_that_were_made_in_an_outage_all_arrive_in_time() {
    for rate in [FLOOR / 4, FLOOR] {
        let mut world = World::new(Shape { bank_bandwidth: Some(rate), ..shape(4) });
        let leaves = Vec::from_iter((0..8).map(|_| Step::spawn(world.task([LARGE_RESULT]))));
        let root = world.task([Step::Work(ms(3000))].into_iter().chain(leaves));
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs == 1);
        world.inject(Fault::CutSets(0b11, 0b11));
        world.run(ms(6000));
        assert!(world.bank_bytes(1) < 3 << 20, "{} bytes", world.bank_bytes(1));
        world.inject(Fault::Reconnect);
        if rate == FLOOR {
            expect_prompt_verdict(&mut world);
        } else {
            assert!(longest_gap(&mut world) < ms(5000));
        }
        world.run(ms(30_000));
        assert_eq!(world.settle().done, 1);
    }
}

#[test]
fn a_verdict_follows_large_results_at_once_though_two_other_jobs_emit() {
    for rate in [FLOOR, 12_500_000] {
        let shape = Shape { banks: vec![3, 3], ..shape(8) };
        let mut world = World::new(Shape { bank_bandwidth: Some(rate), ..shape });
        for results in [24, 60, 60] {
            let root = world.task(vec![LARGE_RESULT; results]);
            world.submit(Mission::new(root));
        }
        expect_prompt_verdict(&mut world);
    }
}

#[test]
fn a_flood_keeps_its_channel_busy_though_disks_are_slow() {
    let shape = Shape { banks: vec![3, 3], workers: vec![Some(1); 4], ..shape(4) };
    let mut world = World::new(Shape { sync_time: ms(100), ..shape });
    let line = |_| {
        (0..60).fold(world.task([]), |next, _| {
            let result = Step::Emit { tables: 0, padding: 256 << 10 };
            world.task([Step::Work(ms(50)), result, Step::spawn(next)])
        })
    };
    let lines = (0..8).map(line).collect();
    submit(&mut world, lines);
    world.run_until(|world| world.report().runs > 0);
    let began = world.now();
    world.run_until(|world| world.report().done > 0);
    // With no window at all, the channel needs 9.7 s for these.
    assert!(world.now() - began < ms(14_500), "it took {:?}", world.now() - began);
    expect_prompt_verdict(&mut world);
}
