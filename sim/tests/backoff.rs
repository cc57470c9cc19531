//! Tasks whose runs are stopped again and again through no fault of their own.
//!
//! The checker watches every story, so `settle` holds it against all of the promises.

use allback_sim::{Fault, Mission, Shape, Step, World, ms};

#[test]
fn a_task_that_is_always_hindered_is_tried_ever_less_often_on_any_number_of_workers() {
    for workers in [1, 6] {
        let mut world = cluster(workers);
        let root = world.task([Step::Hindered(25)]);
        world.submit(Mission::new(root));
        world.run(ms(30_000));
        let runs = world.report().runs;
        assert!((10..=25).contains(&runs), "{runs} runs in 30 s on {workers} workers");
        let report = world.settle();
        assert_eq!((report.done, report.runs), (1, 26));
    }
}

#[test]
fn tasks_that_back_off_leave_their_slots_to_another_job() {
    let mut world = cluster(1);
    let children: Vec<_> = (0..20).map(|_| Step::spawn(world.task([Step::Hindered(12)]))).collect();
    let root = world.task(children);
    world.submit(Mission::new(root));
    world.run(ms(6000));
    let children: Vec<_> = (0..20).map(|_| Step::spawn(world.task([Step::Work(ms(5))]))).collect();
    let (other, began) = (world.task(children), world.now());
    world.submit(Mission::new(other));
    world.run_until(|world| world.report().done == 1);
    assert!(world.now() < began + ms(500), "it took {:?}", world.now() - began);
    assert_eq!(world.settle().done, 2);
}

#[test]
fn a_task_that_backs_off_survives_a_cancel_a_drain_and_a_crash() {
    let faults: [fn(usize) -> Fault; 3] = [Fault::Start, Fault::Drain, Fault::PowerOff];
    for (fault, cancels_after) in
        faults.into_iter().flat_map(|it| [(it, None), (it, Some(ms(5000)))])
    {
        let mut world = cluster(2);
        let root = world.task([Step::Hindered(12)]);
        world.submit(Mission { cancels_after, puts: true, ..Mission::new(root) });
        world.run(ms(5000));
        (0..2).for_each(|n| world.inject(fault(world.worker(n))));
        world.run(ms(300));
        let report = world.settle();
        assert_eq!((report.done + report.cancelled, report.failed), (1, 0));
    }
}

fn cluster(workers: usize) -> World {
    let (keepers, workers) = (workers.min(2), vec![None; workers]);
    World::new(Shape { workers, keepers, copies: 1, slots: 1, ..Shape::default() })
}
