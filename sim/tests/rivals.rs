//! Jobs that compete for a few slots all go on, and their owners have about equal times.

use allback_protocol::pool::DEFAULT;
use allback_sim::Supply::{Backlog, Calls, Line};
use allback_sim::{POOL, Rival, Shape, Step, Supply, World, compete, ms, rivals, run_seeds};

const STICKY: Step = Step::Sticky(0);

/// Has each rival's tasks take so many milliseconds, and says for how many seconds in all each has run.
fn times(shape: Shape, rivals: &[(u32, Supply, &[Step], u64)]) -> Vec<f64> {
    let (note_units, snapshot_after_bytes) = (u32::MAX, 1 << 30);
    let shape = Shape { banks: vec![1], keepers: 1, copies: 1, forces_bursts: false, ..shape };
    let mut world = World::new(Shape { note_units, snapshot_after_bytes, ..shape });
    world.run(ms(4000));
    let rival = |&(owner, supply, steps, millis): &(_, _, &[_], _)| Rival {
        owner,
        supply,
        steps: [steps, &[Step::Work(ms(millis))]].concat(),
    };
    let runs = compete(&mut world, &Vec::from_iter(rivals.iter().map(rival)));
    world.settle();
    runs.iter().zip(rivals).map(|(&runs, it)| runs as f64 * ms(it.3).as_secs_f64()).collect()
}

fn fleet(workers: usize, slots: u32) -> Shape {
    Shape { workers: vec![None; workers], slots, ..Shape::default() }
}

#[track_caller]
fn assert_even(times: Vec<f64>) {
    let mean = times.iter().sum::<f64>() / times.len() as f64;
    assert!(times.iter().all(|it| (0.7..1.3).contains(&(it / mean))), "{times:?}");
}

#[test]
fn a_job_that_stays_has_its_share_beside_two_that_come_and_go() {
    for [a, b, c] in [[0, 1, 2], [0, 0, 0]] {
        let line = |owner| (owner, Line, &[STICKY][..], 600);
        assert_even(times(fleet(1, 1), &[line(a), line(b), (c, Backlog, &[STICKY], 100)]));
    }
}

#[test]
fn an_owners_short_jobs_leave_its_long_one_a_share() {
    let shape = Shape { pools: vec![&[DEFAULT], &[POOL]], ..fleet(2, 1) };
    let calls = (0, Calls, &[Step::Pooled][..], 600);
    let times = times(shape, &[calls, calls, calls, (0, Backlog, &[Step::Pooled], 100)]);
    assert!(times[3] > 5.0, "{times:?}");
}

#[test]
fn many_owners_share_a_worker_for_which_all_have_sticky_backlogs() {
    let backlog = |owner| (owner, Backlog, &[STICKY][..], 200);
    assert_even(times(fleet(1, 1), &Vec::from_iter((0..9).map(backlog))));
}

#[test]
fn more_sticky_backlogs_than_a_worker_holds_at_once_all_go_on() {
    let backlog = |owner| (owner, Backlog, &[STICKY][..], 100);
    let times = times(fleet(1, 4), &Vec::from_iter((0..66).map(backlog)));
    assert!(times.iter().all(|&it| it > 0.2), "{times:?}");
}

#[test]
fn wide_and_sticky_tasks_share_by_time_and_not_by_count() {
    let (wide, both) = (&[Step::Slots(2)][..], &[Step::Slots(2), STICKY][..]);
    for [long, short] in [[wide; 2], [&[STICKY][..]; 2], [both; 2], [wide, both], [both, wide]] {
        assert_even(times(fleet(1, 2), &[(0, Backlog, long, 600), (1, Backlog, short, 60)]));
    }
}

#[test]
fn tasks_of_different_widths_share_by_their_slots_time() {
    let (narrow, wide) = (&[Step::Slots(2)][..], &[Step::Slots(4)][..]);
    let times = times(fleet(1, 4), &[(0, Backlog, wide, 600), (1, Backlog, narrow, 100)]);
    assert_even(vec![4.0 * times[0], 2.0 * times[1]]);
}

#[test]
fn a_wide_sticky_task_has_turns_though_its_owner_is_busy_on_other_workers() {
    let (wide, both) = (&[Step::Slots(2)][..], &[Step::Slots(2), STICKY][..]);
    let rivals = [(0, Backlog, wide, 400), (1, Backlog, wide, 400), (1, Backlog, both, 400)];
    let times = times(fleet(3, 2), &rivals);
    assert!(times[2] > 6.0, "{times:?}");
}

#[test]
fn no_drawn_rival_starves() {
    let (report, failures) = run_seeds(0..40, 4, 1, rivals);
    assert!(failures.is_empty(), "{failures:?}");
    assert_eq!(report.seeds, 40);
}

#[test]
fn small_jobs_that_each_become_heavy_do_not_take_every_slot() {
    let times = times(fleet(1, 2), &[(0, Backlog, &[], 600), (1, Calls, &[], 600)]);
    assert!(times[0] > 25.0, "{times:?}");
}

#[test]
fn an_owners_wide_tasks_do_not_starve_its_small_ones() {
    let small = |owner| (owner, Backlog, &[STICKY][..], 200);
    let wide = (0, Backlog, &[Step::Slots(2)][..], 200);
    let times = times(fleet(1, 4), &[wide, small(0), small(1), small(2)]);
    assert!(times[1] > 5.0, "{times:?}");
}

#[test]
fn a_task_gets_in_line_though_its_owners_narrower_ones_keep_fitting() {
    let (narrow, wide) = (&[Step::Slots(2)][..], &[Step::Slots(4)][..]);
    let rivals = [(0, Backlog, narrow, 600), (0, Backlog, wide, 100), (1, Line, narrow, 60)];
    let times = times(fleet(1, 4), &rivals);
    assert!(times[1] > 2.0, "{times:?}");
}
