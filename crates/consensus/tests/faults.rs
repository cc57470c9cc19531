//! Random faults, then calm. `SEEDS=100000` runs more, and `SEED=7` replays one.

mod cluster;

use allback_consensus::{MemoryDisk, Saved};
use allback_protocol::blob::Blob;
use bytes::Bytes;
use cluster::{Cluster, ms};

#[test]
fn nothing_committed_is_lost_and_the_bank_recovers() {
    for_each_seed(250, |seed| drop(storm(seed)));
}

#[test]
fn nor_when_processes_resume_leaders_hand_over_and_disks_are_declared_gone() {
    for_each_seed(150, |seed| drop(storm_with(seed, Some(fastrand::Rng::with_seed(seed << 1)))));
}

/// No machine loses its memory, so no roll call is needed, and any majority must be enough.
#[test]
fn a_bank_recovers_though_a_minority_stays_dead() {
    for_each_seed(100, |seed| {
        let mut rng = fastrand::Rng::with_seed(!seed);
        let seats = [3, 3, 5][rng.usize(..3)];
        let count = seats + rng.usize(..3);
        let mut cluster = Cluster::new(seed, seats, count - seats);
        cluster.expect_health(seats, ms(1000));
        cluster.run(ms(200));
        cluster.keeps_tokens = true;
        cluster.settings.replace_after = ms(rng.u64(200..3000));
        cluster.max_delay = ms([1, 5, 40][rng.usize(..3)]);
        let mean_gap_ms = [10, 100, 700][rng.usize(..3)];
        for _ in 0..40 {
            cluster.run(ms(rng.u64(1..2 * mean_gap_ms)));
            let n = cluster.leader().filter(|_| rng.u8(..3) == 0).unwrap_or(rng.usize(..count));
            match rng.u8(..14) {
                0 => cluster.kill(n),
                1 | 2 => {
                    cluster.kill(n);
                    cluster.start(n);
                }
                3 => cluster.machines[n].paused = true,
                4 => cluster.isolate(n),
                5 => _ = cluster.cuts.insert((n, rng.usize(..count))),
                6 => cluster.machines[n].sync_time = ms([1, 300, 1000][rng.usize(..3)]),
                7 => cluster.hand_over(n),
                8 | 9 => cluster.cuts.clear(),
                10 | 11 => cluster.machines.iter_mut().for_each(|machine| machine.paused = false),
                _ => cluster.start_all(),
            }
        }
        cluster.cuts.clear();
        cluster.max_delay = ms(2);
        for machine in &mut cluster.machines {
            (machine.paused, machine.sync_time) = (false, ms(1));
        }
        cluster.start_all();
        (0..seats / 2).for_each(|_| cluster.power_off(rng.usize(..count)));
        cluster.expect_progress(ms(5000));
    });
}

/// The spells are long enough for a replica to count as behind, and then as absent.
#[test]
fn a_bank_recovers_from_stuck_state_machines_and_hung_disks() {
    for_each_seed(10, |seed| {
        let mut rng = fastrand::Rng::with_seed(!seed);
        let seats = [3, 3, 5][rng.usize(..3)];
        let count = seats + rng.usize(..3);
        let mut cluster = Cluster::new(seed, seats, count - seats);
        cluster.blobs = (1..4).map(|n| Blob::new(vec![n; 700].into())).collect();
        cluster.expect_health(seats, ms(1000));
        cluster.run(ms(200));
        cluster.keeps_tokens = true;
        cluster.settings.snapshot_after_bytes = [300, 4000][rng.usize(..2)];
        let loses_power = rng.bool();
        let mean_gap_ms = [100, 1000, 3000][rng.usize(..3)];
        for _ in 0..25 {
            cluster.run(ms(rng.u64(1..2 * mean_gap_ms)));
            let n = cluster.leader().filter(|_| rng.u8(..3) == 0).unwrap_or(rng.usize(..count));
            cluster.start(n);
            match rng.u8(..13) {
                0 => cluster.kill(n),
                1 if loses_power => cluster.power_off(n),
                1 | 2 => {
                    cluster.kill(n);
                    cluster.start(n);
                }
                3 | 4 => cluster.consensus(n).set_behind(rng.u8(..4) > 0),
                5 | 6 => cluster.machines[n].sync_time = ms([300, 3000, 1_000_000][rng.usize(..3)]),
                7 => cluster.machines[n].sync_time = ms(1),
                8 => cluster.isolate(n),
                9 => _ = cluster.cuts.insert((n, rng.usize(..count))),
                10 | 11 => cluster.cuts.clear(),
                _ => cluster.start_all(),
            }
        }
        cluster.cuts.clear();
        cluster.start_all();
        cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(1));
        if !loses_power {
            for _ in 0..seats / 2 {
                cluster.machines[rng.usize(..count)].sync_time = ms(1_000_000);
            }
            cluster.run(ms(13_000));
        }
        cluster.expect_progress(ms(5000));
        for n in 0..count {
            cluster.machines[n].sync_time = ms(1);
            cluster.consensus(n).set_behind(false);
        }
        cluster.expect_health(seats, ms(5000));
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(storm(seed), storm(seed));
    }
}

#[test]
fn garbled_frames_crash_no_replica() {
    for_each_seed(100, |seed| {
        let mut cluster = Cluster::new(seed, 3, 1);
        cluster.may_halt = true;
        cluster.tamper = Some(|rng, frame| {
            let mut frame = frame.to_vec();
            if let Some(at) = rng.choice(0..frame.len()).filter(|_| rng.u8(..20) == 0) {
                frame[at] = if rng.bool() { rng.u8(..) } else { frame[at] ^ 1 << rng.u8(..3) };
            }
            Bytes::from(frame)
        });
        for _ in 0..10 {
            cluster.run(ms(500));
            let n = cluster.rng.usize(..4);
            cluster.kill(n);
            cluster.start(n);
        }
    });
}

/// Returns what was committed.
fn storm(seed: u64) -> Vec<u64> {
    storm_with(seed, None)
}

/// With `operator`, machines keep restart tokens, and it draws what an operator and the planner do.
fn storm_with(seed: u64, mut operator: Option<fastrand::Rng>) -> Vec<u64> {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let seats = [1, 3, 3, 3, 5, 5][rng.usize(..6)];
    let count = seats + rng.usize(..3);
    let mut cluster = Cluster::new(seed, seats, count - seats);
    cluster.keeps_tokens = operator.is_some();
    cluster.settings.replace_after = ms(rng.u64(200..3000));
    cluster.settings.snapshot_after_bytes = [300, 4000, 1 << 20][rng.usize(..3)];
    cluster.max_delay = ms([1, 5, 40][rng.usize(..3)]);
    let mean_gap_ms = [10, 100, 700][rng.usize(..3)];
    let mut backups = vec![vec![Saved::default()]; count];
    // A disk is bad from being rolled back until its replica has a seat again.
    let mut bad = vec![false; count];

    for _ in 0..60 {
        cluster.run(ms(rng.u64(1..2 * mean_gap_ms)));
        for (machine, bad) in cluster.machines.iter().zip(&mut bad) {
            let is_voter = machine.process.as_ref().is_some_and(|p| p.consensus.is_voter());
            *bad &= !(is_voter && machine.disk.unsynced() == 0);
        }
        let n = cluster.leader().filter(|_| rng.u8(..3) == 0).unwrap_or(rng.usize(..count));
        if let Some(operator) = &mut operator {
            match operator.u8(..6) {
                0 => cluster.hand_over(n),
                1 | 2 => {
                    let other = operator.usize(..count);
                    cluster.kill(other);
                    cluster.start(other);
                }
                _ => {}
            }
        }
        match rng.u8(..20) {
            0 => cluster.kill(n),
            1 => cluster.power_off(n),
            2 => (0..count).for_each(|n| cluster.power_off(n)),
            3 | 4 => {
                cluster.kill(n);
                cluster.start(n);
            }
            5..=7 => {
                let others_bad = (0..count).filter(|&other| other != n && bad[other]).count();
                // Before the first entry, the creation itself is on one disk only.
                if others_bad < seats / 2 && !cluster.history.is_empty() {
                    bad[n] = true;
                    let how = operator.as_mut().map_or(0, |operator| operator.u8(..3));
                    // A disk can be swapped while its machine stays up.
                    if how > 0 {
                        cluster.kill(n)
                    } else {
                        cluster.power_off(n)
                    }
                    cluster.machines[n].disk =
                        MemoryDisk::new(rng.choice(&backups[n]).unwrap().clone());
                    if how == 2 {
                        cluster.machines[n].disk = MemoryDisk::default();
                        cluster.run(ms(50));
                        cluster.declare_gone(n, &[rng.usize(..3 * count)]);
                    } else {
                        cluster.start(n);
                    }
                }
            }
            8 => backups[n].push(cluster.machines[n].disk.saved.clone()),
            9 => cluster.machines[n].paused = true,
            10 => cluster.isolate(n),
            11 => _ = cluster.cuts.insert((n, rng.usize(..count))),
            12 => cluster.machines[n].sync_time = ms([1, 10, 300][rng.usize(..3)]),
            13 => cluster.break_a_link(),
            14 | 15 => cluster.cuts.clear(),
            16 => cluster.machines.iter_mut().for_each(|machine| machine.paused = false),
            _ => cluster.start_all(),
        }
    }

    cluster.cuts.clear();
    cluster.max_delay = ms(2);
    for machine in &mut cluster.machines {
        (machine.paused, machine.sync_time) = (false, ms(1));
    }
    cluster.start_all();
    cluster.give_up_empty_folders();
    cluster.expect_progress(ms(3000));
    cluster.expect_health(seats, ms(3000));
    cluster.history
}

/// Runs seeds on every core, and names the first that fails.
fn for_each_seed(per_core: u64, test: fn(u64)) {
    let number = |name| std::env::var(name).ok().map(|value: String| value.parse::<u64>().unwrap());
    if let Some(seed) = number("SEED") {
        return test(seed);
    }
    let cores = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let seeds = number("SEEDS").unwrap_or(per_core * cores as u64);
    std::thread::scope(|scope| {
        for first in 0..cores as u64 {
            scope.spawn(move || {
                for seed in (first..seeds).step_by(cores) {
                    assert!(std::panic::catch_unwind(|| test(seed)).is_ok(), "SEED={seed} failed");
                }
            });
        }
    });
}
