use allback_protocol::BankId;

use super::*;

const STEP: Duration = Duration::from_millis(50);

/// Workers of one slot, which keep it as soon as they are asked.
struct Fleet {
    reserve: Reserve,
    seats: Vec<Seat>,
    now: Time,
}

fn job(serial: u64, owner: u64, running: u32, waiting: u32) -> Demand {
    let (job, tasks) = (JobId::new(BankId::FIRST, serial), running + waiting);
    Demand { job, owner, weight: 1.0, is_heavy: false, tasks, running, waiting }
}

impl Fleet {
    /// A hundred, which a heavy job of tasks of 5 s has filled.
    fn full() -> Fleet {
        let worker = |serial| WorkerId { bank: BankId::FIRST, serial };
        let seat = |n| Seat { worker: worker(n), slots: 1, asked: 0, kept: 0, taken: 0 };
        let seats = (0..100).map(seat).collect();
        let mut fleet = Fleet { reserve: Reserve::default(), seats, now: Time::ZERO };
        fleet.run(HEAVY_AFTER + STEP, &[]);
        let longest = Duration::from_secs(5);
        fleet.reserve.record(Runs { job: job(0, 0, 0, 0).job, count: 1, longest });
        fleet
    }

    /// Has these jobs beside that one for a `time`. Says how many slots each got in the last step.
    fn run(&mut self, time: Duration, others: &[Demand]) -> Vec<usize> {
        let (end, mut passes) = (self.now + time, Vec::new());
        while self.now < end {
            self.now += STEP;
            self.seats.iter_mut().for_each(|seat| (seat.kept, seat.taken) = (seat.asked, 0));
            let mut demands = [&[job(0, 0, 100, 10_000)], others].concat();
            for demand in &mut demands {
                demand.is_heavy = self.reserve.heavy().any(|job| job == demand.job);
            }
            passes = self.reserve.plan(&mut demands, &mut self.seats, self.now);
        }
        others.iter().map(|it| passes.iter().filter(|pass| pass.job == it.job).count()).collect()
    }

    fn asked(&self) -> u32 {
        self.seats.iter().map(|seat| seat.asked).sum()
    }
}

#[test]
fn slots_are_kept_only_while_light_jobs_come() {
    let mut fleet = Fleet::full();
    assert_eq!(fleet.asked(), 0);
    assert_eq!(fleet.run(2 * STEP, &[job(1, 0, 0, 1)]), [1]);
    fleet.run(Duration::from_secs(30), &[]);
    assert_eq!(fleet.asked(), 2);
    fleet.run(Duration::from_secs(11), &[]);
    assert_eq!(fleet.asked(), 0);
}

#[test]
fn neither_a_flood_nor_a_wide_job_gets_the_last_vacant_slots() {
    let flood = (10..1000).map(|n| job(n, 1, u32::from(n == 10), 1)).collect();
    for greedy in [flood, vec![job(10, 1, 1, 1000)]] {
        let mut fleet = Fleet::full();
        fleet.run(2 * STEP, &[job(1, 2, 0, 1)]);
        fleet.run(2 * STEP, &[]);
        let slots = fleet.run(STEP, &[vec![job(2, 2, 0, 1)], greedy].concat());
        assert_eq!((slots[0], slots.iter().sum()), (1, 1));
        assert!((45..55).contains(&fleet.asked()), "it is to have its share all the same");
    }
}

#[test]
fn a_job_becomes_heavy_by_having_its_share_and_not_by_waiting_or_lasting() {
    for (running, waiting, is_heavy) in [(0, 500, false), (5, 0, false), (49, 500, true)] {
        let mut fleet = Fleet::full();
        fleet.run(10 * HEAVY_AFTER, &[job(1, 1, running, waiting)]);
        assert_eq!(fleet.reserve.heavy().count(), 1 + usize::from(is_heavy), "{running}");
    }
}

#[test]
fn a_job_of_a_flood_becomes_heavy_only_if_it_goes_on_after_its_run() {
    let mut fleet = Fleet::full();
    let flood = Vec::from_iter((1..1000).map(|n| job(n, 1, (n == 1).into(), (n > 1).into())));
    let run = Runs { job: flood[0].job, count: 1, longest: Duration::from_secs(5) };
    for is_heavy in [false, false, true] {
        fleet.run(2 * HEAVY_AFTER, &flood);
        assert_eq!(fleet.reserve.heavy().any(|job| job == run.job), is_heavy);
        fleet.reserve.record(run);
    }
}
