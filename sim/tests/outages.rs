//! One bank is away for long, while loans go on within the others.
//!
//! The checker watches every story, so `settle` holds it against all of the promises.

use allback_protocol::task::Place;
use allback_protocol::{BankId, fleet};
use allback_sim::{Fault, Mission, Report, Shape, Step, TaskNo, World, ms, outage, run_seeds};

/// The bank that goes away. Each bank has one replica, and workers `n` and `n + 3` belong to bank `n`.
const AWAY: u16 = 2;

#[test]
fn every_table_of_a_lent_task_is_freed_while_another_bank_is_down() {
    let mut world = cluster();
    put_along_a_chain(&mut world, 400);
    world.run_until(|world| world.report().runs > 100);
    world.inject(Fault::Pause(world.replicas(AWAY).start));
    world.run_until(|world| world.report().done == 1);
    world.run(ms(8000));
    let Report { unsaved_tables, frees, returns, .. } = world.report();
    assert!(unsaved_tables > 300 && returns > 300, "the chain was not lent: {:#?}", world.report());
    assert!(frees >= 400, "only {frees} tables were freed");
    world.run(ms(12_000));
    assert_eq!(world.report().frees, world.settle().frees, "the rest have waited for that bank");
}

#[test]
fn the_same_holds_while_that_bank_is_only_cut_from_the_others() {
    let mut world = cluster();
    let away = 1 << world.replicas(AWAY).start;
    let others = 1 << world.replicas(0).start | 1 << world.replicas(1).start;
    world.inject(Fault::CutSets(away, others));
    world.inject(Fault::CutSets(others, away));
    world.run(ms(6000));
    put_along_a_chain(&mut world, 400);
    world.run_until(|world| world.report().frees > 400 - 64);
    world.settle();
}

#[test]
fn the_disks_of_its_workers_get_no_copies_since_they_would_hear_of_no_free() {
    let workers = vec![Some(0), Some(1), Some(AWAY)];
    let shape = Shape { banks: vec![1; 3], workers, keepers: 3, copies: 2, ..Shape::default() };
    let mut world = World::new(shape);
    world.run(ms(1500));
    world.inject(Fault::PowerOff(world.replicas(AWAY).start));
    world.run(ms(6000));
    put_along_a_chain(&mut world, 400);
    world.run_until(|world| world.report().done == 1);
    assert!(world.report().newly_saved > 100, "{:#?}", world.report());
    assert_eq!(world.copies(world.worker(AWAY.into())), 0);
    world.settle();
}

#[test]
fn a_new_leader_calls_no_disk_lost_that_may_be_at_that_bank() {
    let shape =
        Shape { banks: vec![3, 1], workers: vec![Some(1); 2], keepers: 2, ..Shape::default() };
    let mut world = World::new(shape);
    world.keep_a_table();
    world.run_until(|world| world.report().runs > 0);
    let (first, far) = (0b111 << world.replicas(0).start, 1 << world.replicas(1).start);
    world.inject(Fault::CutSets(first, far));
    world.inject(Fault::CutSets(far, first));
    world.inject(Fault::Kill(world.leader(0).unwrap()));
    let said = Vec::from_iter((0..40).filter_map(|_| {
        world.run(ms(200));
        world.names_a_loss(0)
    }));
    assert!(said.len() > 20 && !said.contains(&true), "{said:?}");
    world.settle();
}

#[test]
fn a_borrowed_table_of_that_bank_delays_no_other_free_and_is_kept() {
    let mut world = cluster();
    let keeper = world.task([Step::Keep(ms(25_000))]);
    let lender = world.task([Step::Work(ms(1000)), at(0, 0, keeper)]);
    let putter = world.task([Step::Put, at(0, 0, lender)]);
    let root = world.task([at(AWAY, 0, putter)]);
    world.submit(Mission::new(root));
    world.run_until(|world| world.report().runs == 3);
    // The keeper's worker can now get no share of the table.
    world.inject(Fault::Pause(world.replicas(AWAY).start));
    world.run(ms(6000));
    assert_eq!(world.report().speculative_runs, 1);
    put_along_a_chain(&mut world, 400);
    world.run(ms(14_000));
    assert!(world.report().frees >= 400, "only {} were freed", world.report().frees);
    world.settle();
}

/// The inner table's home hears all but the borrower's bank, so it would learn at once if the outer were freed.
#[test]
fn a_table_stays_while_a_borrower_can_get_no_share_of_what_it_took_out_of_it() {
    let mut world =
        cluster_of(Shape { has_deep_tables: false, note_units: u32::MAX, ..Shape::default() });
    let keeper = world.task([Step::References, Step::Keep(ms(40_000))]);
    let lender = world.task([Step::Work(ms(1000)), at(0, 0, keeper)]);
    let wrapper = world.task([Step::PutWith, at(0, 0, lender)]);
    let putter = world.task([Step::Put, at(1, 0, wrapper)]);
    let root = world.task([at(AWAY, 0, putter)]);
    // The keeper is cancelled before its loan is taken back. A second run would bring a share of the outer table.
    world.submit(Mission { cancels_after: Some(ms(1800)), ..Mission::new(root) });
    world.run_until(|world| world.report().runs == 4);
    world.run(ms(500));
    let (here, away) = (world.replicas(0).start, world.replicas(AWAY).start);
    world.inject(Fault::Cut(here, away));
    world.inject(Fault::Cut(away, here));
    world.run(ms(20_000));
    assert_eq!((world.report().speculative_runs, world.report().followed), (1, 1));
    // Meanwhile its bank still frees the tables that contain nothing.
    put_along_a_chain(&mut world, 400);
    world.run(ms(14_000));
    assert!(world.report().frees >= 400, "only {} were freed", world.report().frees);
    world.settle();
}

/// The lines nest their tables, and take up those that others have left on their workers. Many of those can
/// never be saved without the bank that stops under them.
#[test]
fn lines_of_nested_tables_that_need_that_bank_delay_no_other_free() {
    for seed in 0..4 {
        let workers = (0..6).map(|n| Some(n % 3)).collect();
        let shape = Shape { banks: vec![1; 3], workers, keepers: 6, slots: 4, ..Shape::default() };
        let mut world = World::new(Shape { seed, snapshot_after_bytes: 1 << 30, ..shape });
        world.run(ms(1500));
        let mut lines = Vec::new();
        for line in 0..6 {
            let mut next = world.task([]);
            for n in 0..200 {
                let mut steps = vec![Step::Work(ms(5)), Step::Keep(ms(100))];
                steps.extend((seed % 2 == 0).then_some(Step::Borrow));
                steps.push(if n % 8 == 0 { Step::UnsavedTable(100) } else { Step::PutWith });
                let place = Place::Key(seed << 32 | line << 16 | n);
                steps.push(Step::Spawn { child: next, place, priority: 0, tables: 1, padding: 0 });
                next = world.task(steps);
            }
            lines.push(Step::spawn(next));
        }
        let root = world.task(lines);
        world.submit(Mission::new(root));
        world.run(ms(1000));
        world.inject(Fault::Pause(world.replicas(AWAY).start));
        world.run(ms(10_000));
        let before = world.report();
        put_along_a_chain(&mut world, 600);
        world.run(ms(20_000));
        let after = world.report();
        let (put, freed) =
            (after.unsaved_tables - before.unsaved_tables, after.frees - before.frees);
        assert!(put >= 600 && freed > 600 - 64, "seed {seed}: {freed} of {put} were freed");
        world.settle();
    }
}

/// The job is done, so nothing keeps the orphan's table but the share that the stopped bank holds back.
#[test]
fn a_table_that_was_lent_to_a_worker_of_that_bank_stays() {
    // These are all the sizes that `Step::Put` draws from.
    let sizes = [0, 100, 4000, 10_000, 100_000, 300_000, 5 << 20, 8 << 20];
    for (key, size) in (0..8).flat_map(|key| sizes.map(|size| (key, size))) {
        let mut world = cluster();
        let child = world.task([Step::Work(ms(300)), Step::Map]);
        let lender = world.task([Step::Work(ms(50)), at(AWAY, key, child)]);
        let putter = world.task([Step::UnsavedTable(size), at(AWAY, key, lender)]);
        let root = world.task([at(0, key, putter)]);
        world.submit(Mission::new(root));
        world.run_until(|world| world.report().runs == 3);

        // The loan is lost, and arrives only after its task has run elsewhere.
        let (loans, workers) = (world.report().loans, [2, 5].map(|n| world.worker(n)));
        world.run_until(|world| world.report().loans > loans);
        for (from, to) in [(workers[0], workers[1]), (workers[1], workers[0])] {
            world.inject(Fault::Tap(to));
            world.inject(Fault::Cut(from, to));
        }
        world.run_until(|world| world.is_done(root));
        workers.into_iter().for_each(|worker| world.inject(Fault::Replay(worker)));
        world.run_until(|world| world.report().orphan_runs == 1);

        // Nobody fences the workers, so they keep the right to go on with their runs.
        for machine in [world.replicas(AWAY).start, workers[0], workers[1]] {
            world.inject(Fault::Pause(machine));
        }
        world.run(ms(4000));
        // These keep the epochs of the table's home coming.
        put_along_a_chain(&mut world, 100);
        world.run(ms(12_000));
        assert!(world.report().frees >= 100, "key {key}, {size} bytes: {:#?}", world.report());
        world.settle();
    }
}

#[test]
fn no_task_is_lent_to_a_worker_of_another_bank() {
    let mut world = cluster();
    let last = world.task([]);
    let root = (0..30).fold(last, |next, n| {
        world.task([Step::spawn_at(Place::Key(key_of(n % 3, n.into())), next)])
    });
    world.submit(Mission::new(root));
    let report = world.settle();
    assert_eq!((report.done, report.loans), (1, 0));
}

#[test]
fn the_workers_of_one_bank_hear_nothing_of_deaths_at_another() {
    let bytes_heard = |deaths: usize| {
        let workers = (0..6).map(|n| Some(n % 3)).collect();
        let mut world =
            World::new(Shape { banks: vec![1; 3], workers, keepers: 6, ..Shape::default() });
        world.run(ms(5000));
        let (victim, listener) = (world.worker(1), world.worker(2));
        let before = world.received_bytes(listener);
        for n in 0..20 {
            if n < deaths {
                world.inject(Fault::Kill(victim));
                world.inject(Fault::Start(victim));
            }
            world.run(ms(1000));
        }
        world.received_bytes(listener) - before
    };
    // Any news has more than five bytes. Signs of life may fall on either side of the end.
    let (calm, deadly) = (bytes_heard(0), bytes_heard(20));
    assert!(deadly < calm + 20, "{deadly} bytes against {calm}");
}

#[test]
fn every_promise_holds_through_outages_and_other_faults() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(16);
    let (report, failures) = run_seeds(0..120 * cores as u64, cores, 5, outage);
    assert!(failures.is_empty(), "replay with `allback-sim --outages --seed N`: {failures:#?}");
    assert!(report.frees > report.seeds, "{report:#?}");
}

fn cluster() -> World {
    cluster_of(Shape::default())
}

/// Three banks with two workers each, which have found that their datagrams get through.
fn cluster_of(shape: Shape) -> World {
    let workers = (0..6).map(|n| Some(n % 3)).collect();
    let mut world =
        World::new(Shape { banks: vec![1; 3], workers, keepers: 2, copies: 1, ..shape });
    world.run(ms(1500));
    world
}

/// Spawns `child` away from its parent, under the `nth` of the keys that map to `bank`.
fn at(bank: u16, nth: u64, child: TaskNo) -> Step {
    Step::spawn_at(Place::Away(key_of(bank, nth)), child)
}

fn key_of(bank: u16, nth: u64) -> u64 {
    let banks = [0, 1, AWAY].map(|id| (BankId(id), true));
    let mut keys =
        (0..).filter(|&key| fleet::bank_for(key, banks.into_iter(), false) == Some(BankId(bank)));
    keys.nth(nth as usize).unwrap()
}

/// Submits a chain whose every step is on another worker of the first bank, and hands the next a table of its own.
fn put_along_a_chain(world: &mut World, steps: u64) {
    let last = world.task([Step::Map]);
    let root: TaskNo = (0..steps).fold(last, |next, key| {
        world.task([Step::Work(ms(5)), Step::UnsavedTable(100), at(0, key, next)])
    });
    world.submit(Mission::new(root));
}
