//! Banks are retired and written off: at random, and in stories of what seeds cannot judge.

use allback_protocol::membership::Removal;
use allback_protocol::task::{Members, Place};
use allback_sim::{Fault, Mission, Shape, Step, TaskNo, World, dwindle, ms, run_seeds};

#[test]
fn every_promise_holds_while_banks_are_removed() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let (report, failures) = run_seeds(0..150 * cores as u64, cores, 5, dwindle);
    assert!(failures.is_empty(), "replay with `allback-sim --removals --seed N`: {failures:#?}");
    let rare = [
        report.retired,
        report.written_off,
        report.lost_jobs,
        report.lost_reads,
        report.lost_homes,
        report.moved_jobs,
    ];
    assert!(rare.iter().all(|&times| times > report.seeds / 20), "{report:#?}");
}

#[test]
fn only_the_job_that_has_work_at_a_lost_bank_fails() {
    assert_eq!(done_and_lost(u32::MAX), (1, 1));
}

/// Its pledge is gone, and nobody can tell whether the notes that are left are all that it issued.
#[test]
fn a_job_that_holds_notes_of_a_lost_bank_fails_too() {
    assert_eq!(done_and_lost(1), (0, 2));
}

fn done_and_lost(note_units: u32) -> (u64, u64) {
    let mut world = start(2, Shape { note_units, ..Shape::default() });
    // This job has been at the bank, and is back. The next is still there.
    let back = world.task([Step::Work(ms(4000))]);
    let visit = world.task([Step::Work(ms(500)), Step::spawn_at(Place::Away(0), back)]);
    let spared = world.task([Step::spawn_at(Place::Away(0), visit)]);
    let stay = world.task([Step::Work(ms(4000))]);
    let doomed = world.task([Step::spawn_at(Place::Away(0), stay)]);
    world.submit(Mission::new(spared));
    world.run_until(|world| world.report().runs == 3);
    world.submit(Mission::new(doomed));
    world.run_until(|world| world.report().runs == 5);
    world.run(ms(500));

    world.inject(Fault::Destroy(1));
    world.inject(Fault::WriteOff(1));
    let report = world.settle();
    (report.done, report.lost_jobs)
}

#[test]
fn a_write_off_ends_the_doubt_of_banks_that_restarted_without_the_lost_one() {
    let mut world = one_worker_at_each_of(3);
    world.inject(Fault::Destroy(2));
    for replica in world.replicas(0).chain(world.replicas(1)) {
        world.inject(Fault::Kill(replica));
        world.inject(Fault::Start(replica));
    }
    world.run(ms(10_000));
    assert!(!world.trades(0) && !world.trades(1));

    world.inject(Fault::WriteOff(2));
    world.run_until(|world| world.removal(2) == Some(Removal::WrittenOff));
    assert!(world.trades(0) && world.trades(1));
    world.settle();
}

#[test]
fn a_count_starts_over_when_a_second_bank_turns_out_to_be_lost() {
    let mut world = one_worker_at_each_of(3);
    world.inject(Fault::Destroy(1));
    world.inject(Fault::Destroy(2));
    world.inject(Fault::WriteOff(1));
    world.run(ms(10_000));
    assert_eq!(world.removal(1), Some(Removal::Recounting));
    world.inject(Fault::WriteOff(2));
    assert_eq!(world.settle().written_off, 2);
}

#[test]
fn a_bank_is_lost_at_any_moment_of_its_hand_over() {
    for delay in 0..60 {
        let mut world = one_worker_at_each_of(2);
        // The bank is home to a table that contains another, and to a scope.
        let member = world.task([Step::Work(ms(1500)), Step::References, Step::Map]);
        let then = world.task([Step::Map]);
        let opener = world.task([
            Step::Put,
            Step::PutWith,
            Step::scope(then, 1),
            Step::spawn_at(Place::Away(0), member),
        ]);
        let root = world.task([Step::spawn_at(Place::Away(0), opener)]);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs == 3);

        world.inject(Fault::Retire(1));
        world.run_until(|world| world.removal(1) == Some(Removal::HandingOver));
        world.run(ms(2 * delay));
        world.inject(Fault::Destroy(1));
        world.inject(Fault::WriteOff(1));
        let report = world.settle();
        assert!(report.retired == 0 || report.done == 1, "a retirement lost something");
    }
}

/// The first bank learns what the retiring bank's accounts have lost before it has their books.
#[test]
fn a_bank_is_written_off_while_another_hands_over() {
    let mut lost_jobs = 0;
    for seed in 0..96 {
        let (note_units, work_per_entry) = ([1, 2, u32::MAX][seed as usize % 3], 1);
        let mut world = start(3, Shape { seed, note_units, work_per_entry, ..Shape::default() });
        // With some of these keys, bank 1 is home to the tables and the scope, and bank 2 has a member.
        let mut steps = vec![Step::Work(ms(100)), Step::Put, Step::PutWith];
        steps.push(Step::scope(world.task([Step::Map]), 4));
        for key in 4 * seed..4 * (seed + 1) {
            let last = world.task([Step::Work(ms(1500)), Step::References]);
            let member = world.task([Step::Work(ms(100)), Step::spawn_at(Place::Away(key), last)]);
            steps.push(Step::spawn_at(Place::Away(!key), member));
        }
        let opener = world.task(steps);
        let root = world.task([Step::spawn_at(Place::Away(seed), opener)]);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs >= 9);

        // No hand-over begins while a bank is silent, so the lost bank answers until then, but saves
        // nothing more. The hand-over waits for its last word.
        world.replicas(2).for_each(|it| world.inject(Fault::SlowDisk(it, ms(1_000_000))));
        world.inject(Fault::Retire(1));
        world.run(ms(2500));
        world.inject(Fault::Destroy(2));
        world.run(ms(1500));
        let hands_over = world.removal(1) == Some(Removal::HandingOver);
        world.inject(Fault::WriteOff(2));
        if seed % 2 == 1 {
            world.run_until(|world| world.removal(2) == Some(Removal::WrittenOff));
            world.run(ms(seed));
            world.inject(Fault::Destroy(1));
            world.inject(Fault::WriteOff(1));
        }
        lost_jobs += world.settle().lost_jobs * u64::from(hands_over);
    }
    assert!(lost_jobs > 24, "only {lost_jobs} jobs lost work during a hand-over");
}

#[test]
fn tasks_that_wait_in_packs_are_counted_too() {
    let mut world = one_worker_at_each_of(2);
    world.inject(Fault::Destroy(1));
    world.run(ms(1000));
    let children: Vec<_> =
        (0..40_000).map(|_| Step::spawn(world.task([Step::Work(ms(1))]))).collect();
    let root = world.task(children);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs > 100);
    world.inject(Fault::WriteOff(1));
    assert_eq!(world.settle().done, 1);
}

/// The task's share of its job is home, so only the scope misses anything.
#[test]
fn a_job_fails_if_a_result_was_lost_on_its_way_to_a_scope() {
    // With some of these keys, the scope is at bank 2 and its member at bank 1.
    for key in 0..16 {
        let mut world = start(3, Shape { note_units: u32::MAX, ..Shape::default() });
        let member = world.task([Step::Work(ms(500)), Step::Emit { tables: 0, padding: 0 }]);
        let then = world.task([]);
        let member = Step::spawn_at(Place::Away(key), member);
        let opener = world.task([Step::Work(ms(300)), Step::scope(then, 1), member]);
        let root = world.task([Step::spawn_at(Place::Away(!key), opener)]);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs == 3);
        world.run(ms(200));
        for from in world.replicas(1) {
            world.replicas(2).for_each(|to| world.inject(Fault::Cut(from, to)));
        }
        world.run(ms(1000));
        world.inject(Fault::Destroy(1));
        world.inject(Fault::WriteOff(1));
        world.settle();
    }
}

#[test]
fn the_copies_of_a_lost_banks_table_stay_while_a_task_refers_to_it() {
    let mut world = start(2, Shape { note_units: u32::MAX, ..Shape::default() });
    // It outlasts two audits of the disks.
    let holder = world.task([Step::Work(ms(20_000))]);
    let maker = world.task([Step::Put, Step::spawn_at(Place::Away(0), holder)]);
    let root = world.task([Step::spawn_at(Place::Away(0), maker)]);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs == 3);
    world.run(ms(1000));
    world.inject(Fault::Destroy(1));
    world.inject(Fault::WriteOff(1));
    assert_eq!(world.settle().done, 1, "the job never reads the table");
}

/// No share of the table is left, so the count cannot find it. Yet a live worker refers to it.
#[test]
fn a_borrowed_table_outlasts_the_bank_that_had_all_of_its_credit() {
    let mut world = one_worker_at_each_of(2);
    let borrower =
        world.task([Step::References, Step::Keep(ms(15_000)), Step::Work(ms(200)), Step::Map]);
    let away = Step::spawn_at(Place::Away(0), borrower);
    let maker = world.task([Step::Put, Step::PutWith, Step::Work(ms(300)), away]);
    let root = world.task([Step::spawn_at(Place::Away(0), maker)]);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().followed == 1);
    world.inject(Fault::Destroy(1));
    world.inject(Fault::WriteOff(1));
    let report = world.settle();
    assert_eq!((report.lost_jobs, report.lost_reads), (1, 1));
}

/// So a task that must run away from its parent goes to another bank.
#[test]
fn a_retirement_waits_for_room_at_the_first_bank() {
    let mut world = start(2, Shape { frontier_mb: 1, ..Shape::default() });
    let (mut here, there) = (long_scopes(&mut world, 6), long_scopes(&mut world, 6));
    let there = world.task(there);
    here.push(Step::spawn_at(Place::Away(0), there));
    let root = world.task(here);
    world.submit(Mission::new(root));
    world.run(ms(1000));
    assert!([0, 1].iter().all(|&bank| world.bank_bytes(bank) > 600_000));

    world.inject(Fault::Retire(1));
    world.run(ms(3000));
    assert_eq!((world.identities(1), world.removal(1)), (Some(0), Some(Removal::Draining)));
    world.run_until(|world| world.removal(1) == Some(Removal::Retired));
    assert_eq!(world.settle().done, 1);
}

#[test]
fn jobs_end_while_a_retirement_waits_for_a_bank_that_is_out_of_reach() {
    for is_down in [true, false] {
        let shape = Shape { banks: vec![1; 3], workers: vec![Some(1); 2], ..Shape::default() };
        let mut world = World::new(shape);
        world.run(ms(2000));
        let [retiring, absent] = [1, 2].map(|bank| world.replicas(bank).start);
        world.inject(if is_down { Fault::Kill(absent) } else { Fault::Cut(retiring, absent) });
        world.run(ms(3000));
        let root = long_scopes(&mut world, 1);
        let root = world.task(root);
        world.submit(Mission::new(root));
        world.run(ms(1000));

        world.inject(Fault::Retire(1));
        world.run(ms(12_000));
        assert_eq!((world.report().done, world.removal(1)), (1, Some(Removal::Draining)));
        world.inject(Fault::Reconnect);
        world.inject(Fault::Start(absent));
        world.run_until(|world| world.removal(1) == Some(Removal::Retired));
        world.settle();
    }
}

#[test]
fn a_job_ends_though_a_third_bank_falls_silent_at_any_moment_of_a_hand_over() {
    let mut called_off = 0;
    for seed in 0..60 {
        let shape = Shape { seed, banks: vec![1; 4], workers: vec![Some(1)], ..Shape::default() };
        let mut world = World::new(shape);
        world.run(ms(2000));
        let root = long_scopes(&mut world, 1);
        let root = world.task(root);
        world.submit(Mission::new(root));
        world.run(ms(1000));

        world.inject(Fault::Retire(1));
        world.run_until(|world| world.removal(1) == Some(Removal::HandingOver));
        world.run(ms(seed / 2 * (seed / 2) / 4));
        let [retiring, silent] = [1, 3].map(|bank| world.replicas(bank).start);
        world.inject([Fault::Pause(silent), Fault::Cut(silent, retiring)][seed as usize % 2]);
        world.run(ms(12_000));
        assert_eq!(world.report().done, 1, "seed {seed}");
        called_off += u32::from(world.removal(1) == Some(Removal::Draining));

        world.inject(Fault::Reconnect);
        world.inject(Fault::Start(silent));
        world.run_until(|world| world.removal(1) == Some(Removal::Retired));
        world.settle();
    }
    assert!((2..60).contains(&called_off), "{called_off} hand-overs were called off");
}

#[test]
fn a_third_bank_whose_disk_hangs_or_is_slow_holds_up_neither_a_job_nor_a_retirement_for_long() {
    for delay in [ms(1_000_000), ms(3000)] {
        let shape = Shape { banks: vec![1; 3], workers: vec![Some(1)], ..Shape::default() };
        let mut world = World::new(shape);
        world.run(ms(2000));
        let root = long_scopes(&mut world, 1);
        let root = world.task(root);
        world.submit(Mission::new(root));
        world.run(ms(5000));

        world.inject(Fault::SlowDisk(world.replicas(2).start, delay));
        world.inject(Fault::Retire(1));
        world.run_until(|world| world.removal(1) == Some(Removal::HandingOver));
        assert_eq!(world.report().done, 0);
        world.run(ms(4700));
        assert_eq!(world.report().done, 1, "{delay:?}");
        if delay == ms(3000) {
            world.run_until(|world| world.removal(1) == Some(Removal::Retired));
        }
    }
}

/// Opens scopes that count for 100 kB each, and that short tasks keep open for at least 6 s.
fn long_scopes(world: &mut World, count: usize) -> Vec<Step> {
    let scope = |_| {
        let (child, place) = (world.task([]), Place::After(Members::new(1)));
        let last = world.task([]);
        let link = |next: TaskNo, _| world.task([Step::Work(ms(200)), Step::spawn(next)]);
        let after = Step::Spawn { child, place, priority: 0, tables: 0, padding: 100_000 };
        [after, Step::spawn((0..30).fold(last, link))]
    };
    (0..count).flat_map(scope).collect()
}

fn one_worker_at_each_of(banks: u16) -> World {
    start(banks, Shape::default())
}

fn start(banks: u16, shape: Shape) -> World {
    let workers = (0..banks).map(Some).collect();
    let (banks, keepers) = (vec![3; banks.into()], banks.into());
    let mut world = World::new(Shape { banks, workers, keepers, ..shape });
    world.run(ms(2000));
    world
}

/// Cuts the banks that are `lost` off from the rest, and gives the time until the write-off of the first of them
/// waits no more. None of them may be a home from then on, whatever befalls their replicas.
fn wait_of_a_write_off(seed: u64, banks: u16, lost: &[u16]) -> u64 {
    let shape =
        Shape { seed, banks: vec![3; banks.into()], keeps_tokens: true, ..Shape::default() };
    let (mut world, mut rng) = (World::new(shape), fastrand::Rng::with_seed(seed));
    world.run(ms(2000));
    let behind = Vec::from_iter(lost.iter().flat_map(|&bank| world.replicas(bank)));
    let set = behind.iter().fold(0, |set, machine| set | 1 << machine);
    world.inject(Fault::CutSets(set, !set));
    world.inject(Fault::CutSets(!set, set));
    let (began, others) = (world.now(), Vec::from_iter((0..banks).filter(|it| !lost.contains(it))));
    assert!(world.acts_as_home(lost[0]));
    while !world.write_off_waits(lost[0], &others).is_zero() {
        if rng.u8(..100) == 0 {
            let leader = world.leader(lost[rng.usize(..lost.len())]);
            leader.iter().for_each(|&it| world.inject(Fault::Kill(it)));
            leader.iter().for_each(|&it| world.inject(Fault::Start(it)));
        }
        world.run(ms(1000));
        if (world.now() - began).as_secs() == 300 {
            world.run_until(|world| world.leader(lost[0]).is_some());
            world.run(ms(100));
            assert!(world.acts_as_home(lost[0]), "seed {seed}: it may be the first that is down");
        }
    }
    let waited = world.now() - began;
    for _ in 0..50 {
        assert!(lost.iter().all(|&bank| !world.acts_as_home(bank)), "seed {seed}");
        world.run(ms(100));
    }
    waited.as_secs()
}

#[test]
fn no_bank_behind_a_cut_is_a_home_once_its_write_off_has_waited() {
    for seed in 0..2 {
        assert!((660..665).contains(&wait_of_a_write_off(seed, 2, &[1])));
        assert!((660..665).contains(&wait_of_a_write_off(seed, 3, &[1, 2])));
        assert!((12..16).contains(&wait_of_a_write_off(seed, 3, &[2])));
        assert!((12..16).contains(&wait_of_a_write_off(seed, 4, &[2, 3])));
    }
}

/// Bank 2 witnesses that bank 1 is cut off, and is then heard by it until about when the order is taken.
#[test]
fn a_bank_that_heard_its_witness_again_is_no_home_once_it_is_written_off() {
    for seed in 0..40 {
        let shape = Shape { seed, banks: vec![3; 3], keeps_tokens: true, ..with_true_parting() };
        let (mut world, mut rng) = (World::new(shape), fastrand::Rng::with_seed(seed));
        world.run(ms(2000));
        let [first, lost, witness] = [0, 1, 2].map(|it| world.replicas(it).map(|m| 1 << m).sum());
        let cut = |world: &mut World, other| {
            world.inject(Fault::CutSets(lost, other));
            world.inject(Fault::CutSets(other, lost));
        };
        cut(&mut world, !lost);
        while !world.write_off_waits(1, &[0, 2]).is_zero() {
            world.run(ms(100));
        }
        assert!(!world.acts_as_home(1), "seed {seed}");

        world.inject(Fault::Reconnect);
        cut(&mut world, first);
        while !world.acts_as_home(1) {
            world.run(ms(1));
        }
        world.run(ms(rng.u64(..2) * rng.u64(..1500)));
        cut(&mut world, witness);
        let cut_at = world.now();
        world.inject(Fault::WriteOff(1));
        // The witness's next leader knows nothing of that contact, and the lost bank may be slow to notice the cut.
        world.run(ms(rng.u64(..600)));
        if seed % 2 == 1 {
            let leader = world.leader(2).unwrap();
            world.inject(Fault::Kill(leader));
            world.inject(Fault::Start(leader));
        }
        for step in 0..400 {
            let is_over = world.removal(1) == Some(Removal::WrittenOff);
            assert!(is_over || world.now() < cut_at + ms(17_000), "seed {seed}");
            assert!(!is_over || !world.acts_as_home(1), "seed {seed}");
            if let Some(leader) = world.leader(1).filter(|_| seed % 4 >= 2 && step % 30 == 0) {
                world.inject(Fault::Kill(leader));
                world.inject(Fault::Start(leader));
            }
            world.run(ms(50));
        }
    }
}

#[test]
fn a_recount_does_not_wait_for_a_bank_that_all_have_long_missed() {
    let mut world = start(3, with_true_parting());
    world.inject(Fault::Destroy(1));
    world.run(ms(15_000));
    world.inject(Fault::WriteOff(1));
    world.run(ms(1000));
    assert_eq!(world.removal(1), Some(Removal::WrittenOff));
}

fn with_true_parting() -> Shape {
    Shape { parting: allback_server::Settings::default().parting, ..Shape::default() }
}
