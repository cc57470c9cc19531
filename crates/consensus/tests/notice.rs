//! Replicas that are given notice, and whose machines go for good the moment that they are released.

mod cluster;

use std::ops::Range;
use std::time::Duration;

use allback_consensus::{MemoryDisk, Saved};
use allback_protocol::status::Leaving;
use cluster::{Cluster, address, ms};

#[test]
fn a_bank_has_all_its_slack_the_moment_that_those_with_notice_are_released() {
    for seed in 0..200 {
        let seats = [3, 5][seed as usize % 2];
        let count = 1 + seed as usize / 2 % seats;
        let mut cluster = healthy(seed, seats, count);
        cluster.max_delay = ms(cluster.rng.u64(1..20));
        let leavers = cluster.rng.choose_multiple(0..seats, count);
        dismiss(&mut cluster, &leavers, ms(3000));

        let mut holders = holders(&cluster);
        assert_eq!(holders.len(), seats, "seed {seed}");
        holders.sort_by_key(|&n| Some(n) != cluster.leader());
        for &n in &holders[..seats / 2] {
            // What it has just sent is lost with it.
            cluster.isolate(n);
            cluster.power_off(n);
        }
        cluster.expect_progress(ms(3000));
    }
}

#[test]
fn a_power_loss_the_moment_after_a_release_does_not_wait_for_those_that_left() {
    for seed in 0..40 {
        let seats = [1, 3][seed as usize % 2];
        let mut cluster = healthy(seed, seats, seats);
        cluster.machines[seats..].iter_mut().for_each(|machine| machine.sync_time = ms(300));
        dismiss(&mut cluster, &Vec::from_iter(0..seats), ms(10_000));
        (seats..2 * seats).for_each(|n| cluster.power_off(n));
        (seats..2 * seats).for_each(|n| cluster.start(n));
        cluster.expect_progress(ms(5000));
    }
}

#[test]
fn nobody_is_told_that_there_is_no_spare_while_spares_are_only_late() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, 3);
        for n in 0..6 {
            cluster.power_off(n);
            cluster.machines[n].peers = Some((0..3).map(address).collect());
        }
        cluster.run(ms(2000));
        cluster.start_all();
        cluster.expect_health(3, ms(1000));
        cluster.run(ms(500));
        (4..6).for_each(|n| cluster.machines[n].paused = true);
        (0..3).for_each(|n| cluster.consensus(n).give_notice());
        let gives_up = |c: &Cluster| (0..3).any(|n| c.process(n).leaving == Some(Leaving::NoSpare));
        assert_eq!(cluster.run_until(ms(1500), gives_up), None, "seed {seed}");
        calm(&mut cluster);
        dismiss(&mut cluster, &[0, 1, 2], ms(3000));
    }
}

#[test]
fn a_spare_that_is_slow_to_catch_up_gets_a_rival() {
    let mut cluster = healthy(1, 3, 2);
    cluster.machines[4].sync_time = ms(60_000);
    dismiss(&mut cluster, &[0], ms(5000));
    assert_eq!(holders(&cluster), [1, 2, 3]);
}

#[test]
fn a_spare_with_room_comes_before_one_without() {
    for short in [3, 4] {
        let mut cluster = healthy(1, 3, 2);
        cluster.consensus(short).set_room(true, false);
        cluster.run(ms(500));
        dismiss(&mut cluster, &[0], ms(2000));
        assert_eq!(holders(&cluster), [1, 2, 7 - short]);
    }
}

#[test]
fn a_replica_that_fails_at_every_start_keeps_no_spare_out() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed / 2, 3, 1);
        // It would take a snapshot from the leader, and so catch up after all.
        cluster.settings.snapshot_after_bytes = 1 << 20;
        (0..4).for_each(|n| cluster.kill(n));
        cluster.start_all();
        cluster.expect_health(3, ms(1000));
        cluster.run(ms(500));
        cluster.keeps_tokens = seed % 2 == 1;
        let sick = (cluster.leader().unwrap() + 1) % 3;
        for _ in 0..8 {
            cluster.kill(sick);
            cluster.run(ms(700));
            cluster.start(sick);
            cluster.consensus(sick).set_congested(true);
            cluster.run(ms(50));
        }
        assert!(cluster.process(3).consensus.is_voter());
    }
}

#[test]
fn the_only_seat_is_handed_over_too() {
    for seed in 0..50 {
        let mut cluster = healthy(seed, 1, 1);
        dismiss(&mut cluster, &[0], ms(1500));
        cluster.expect_progress(ms(300));
    }
}

#[test]
fn without_a_spare_a_leader_hands_over_its_lead_and_keeps_its_vote_until_one_comes() {
    for seed in 0..30 {
        let mut cluster = healthy(seed, 3, 1);
        cluster.kill(3);
        // Until its links have closed, it would be taken for a spare that is late.
        cluster.run(ms(10));
        let leader = cluster.leader().unwrap();
        cluster.consensus(leader).give_notice();
        cluster.run(ms(200));
        assert!(cluster.leader().is_some_and(|new| new != leader));
        assert_eq!(cluster.process(leader).leaving, Some(Leaving::NoSpare));
        cluster.expect_health(3, ms(100));
        cluster.start(3);
        dismiss(&mut cluster, &[leader], ms(1000));
    }
}

#[test]
fn a_spare_that_dies_at_the_moment_of_the_notice_is_not_awaited_for_long() {
    for seed in 0..10 {
        let mut cluster = healthy(seed, 3, 1);
        let leader = cluster.leader().unwrap();
        cluster.kill(3);
        cluster.consensus(leader).give_notice();
        cluster.run(ms(3200));
        assert_eq!(cluster.process(leader).leaving, Some(Leaving::NoSpare));
    }
}

#[test]
fn the_lead_does_not_go_round_among_replicas_that_all_have_notice() {
    let mut cluster = healthy(1, 3, 1);
    (0..4).for_each(|n| cluster.consensus(n).give_notice());
    cluster.run(ms(500));
    let leads = cluster.leads;
    cluster.run(ms(5000));
    assert_eq!(cluster.leads, leads);
    let (stays, goes) = (Some(Leaving::NoSpare), Some(Leaving::Released));
    assert_eq!([0, 1, 2, 3].map(|n| cluster.process(n).leaving), [stays, stays, stays, goes]);
}

#[test]
fn the_only_spare_goes_to_a_dead_seat_before_one_with_notice() {
    for (dead, leaver) in [(0, 1), (1, 0)] {
        let mut cluster = healthy(1, 3, 1);
        cluster.kill(3);
        cluster.kill(dead);
        cluster.consensus(leaver).give_notice();
        cluster.run(ms(1000));
        cluster.declare_gone(dead, &[]);
        cluster.start(3);
        cluster.expect_health(3, ms(1000));
        // Other spares get 3 s to find the one that has just been seated.
        cluster.run(ms(3200));
        assert_eq!(cluster.process(leaver).leaving, Some(Leaving::NoSpare));
    }
}

#[test]
fn a_seat_is_not_handed_to_a_spare_that_lags() {
    let mut cluster = healthy(1, 3, 1);
    cluster.consensus(3).set_behind(true);
    cluster.consensus(0).give_notice();
    cluster.run(ms(3000));
    assert_eq!(holders(&cluster), [0, 1, 2]);
    assert_eq!(cluster.process(0).leaving, Some(Leaving::HandingOver));
    cluster.consensus(3).set_behind(false);
    dismiss(&mut cluster, &[0], ms(1000));
}

#[test]
fn spares_that_go_on_lagging_get_the_seats_in_the_end() {
    for seed in 0..20 {
        let (seats, count) = [(3, 2), (1, 1)][seed as usize % 2];
        let mut cluster = healthy(seed, seats, count);
        (seats..seats + count).for_each(|n| cluster.consensus(n).set_behind(true));
        dismiss(&mut cluster, &Vec::from_iter(0..count), ms(6000));
        assert_eq!(holders(&cluster), Vec::from_iter(count..seats + count));
        cluster.expect_progress(ms(3000));
    }
}

#[test]
fn a_lagging_spare_whose_disk_hangs_before_its_turn_leaves_the_bank_to_the_old_seats() {
    for seed in 0..40 {
        let (seats, count) = [(3, 2), (1, 1)][seed as usize % 2];
        let (mut cluster, spares) = (healthy(seed, seats, count), seats..seats + count);
        spares.clone().for_each(|n| cluster.consensus(n).set_behind(true));
        (0..count).for_each(|n| cluster.consensus(n).give_notice());
        cluster.run(ms(400 + 100 * seed));
        spares.for_each(|n| cluster.machines[n].sync_time = ms(1_000_000));
        assert_eq!(take_away_next(&mut cluster, ms(15_000)), None, "seed {seed}");
        for _ in 0..10 {
            cluster.expect_progress(ms(1000));
            cluster.run(ms(2000));
        }
    }
}

#[test]
fn a_spare_that_knows_nobody_finds_its_bank_by_a_hint() {
    let mut cluster = healthy(1, 3, 0);
    cluster.machines.push(Default::default());
    cluster.machines[3].peers = Some(Vec::new());
    cluster.start(3);
    cluster.consensus(0).give_notice();
    cluster.run(ms(1000));
    assert_eq!(cluster.process(0).leaving, Some(Leaving::NoSpare));
    cluster.consensus(3).set_hints(vec![address(0)]);
    dismiss(&mut cluster, &[0], ms(1000));
}

/// A bank in which most seats are about to go to spares with slow disks, and one more spare that does not run.
fn handing_over_most_seats(seed: u64, seats: usize) -> (Cluster, Range<usize>) {
    let count = seats / 2 + 1;
    let mut cluster = healthy(seed, seats, count + 1);
    cluster.keeps_tokens = true;
    cluster.kill(seats + count);
    cluster.run(ms(10));
    for machine in &mut cluster.machines[seats..seats + count] {
        (machine.sync_time, machine.defers_writes) = (ms(300), true);
    }
    let leavers = cluster.rng.choose_multiple(0..seats, count);
    leavers.into_iter().for_each(|n| cluster.consensus(n).give_notice());
    (cluster, seats..seats + count)
}

#[test]
fn the_only_seat_stays_if_its_spare_fails_before_it_has_saved_the_end_of_the_change() {
    for seed in 0..60 {
        let (mut cluster, _) = handing_over_most_seats(seed, 1);
        let is_joint = |c: &Cluster| c.machines[0].disk.saved.seats().len() == 2;
        cluster.run_until(ms(5000), is_joint).unwrap();
        let has_end = seed % 2 == 1;
        if has_end {
            cluster.run_until(ms(5000), |it| !is_joint(it)).unwrap();
        }
        cluster.run(ms(seed * 4));
        match seed / 2 % 6 {
            0 => cluster.kill(1),
            1 => cluster.machines[1].paused = true,
            2 => cluster.isolate(1),
            3 => cluster.machines[1].sync_time = ms(1_000_000),
            4 => cluster.restart_on(1, Saved::default()),
            _ if has_end => cluster.power_off(1),
            _ => {
                (0..2).for_each(|n| cluster.kill(n));
                cluster.start(0);
            }
        }
        cluster.expect_progress(ms(if seed / 2 % 6 == 3 { 13_000 } else { 3000 }));
        cluster.machines[1].sync_time = ms(1);
        calm(&mut cluster);
        dismiss(&mut cluster, &[0], ms(5000));
        cluster.expect_progress(ms(1000));
    }
}

#[test]
fn one_seat_of_several_goes_back_if_its_spare_fails_before_it_has_saved_the_end_of_the_change() {
    for seed in 0..64 {
        let seats = [3, 5][seed as usize % 2];
        let (mut cluster, spare) = (healthy(seed, seats, 2), seats);
        cluster.keeps_tokens = true;
        cluster.kill(spare + 1);
        cluster.run(ms(10));
        (cluster.machines[spare].sync_time, cluster.machines[spare].defers_writes) =
            (ms(300), true);
        let leaver = cluster.rng.usize(..seats);
        cluster.consensus(leaver).give_notice();
        let is_joint = |c: &Cluster| c.machines[leaver].disk.saved.seats().len() > seats;
        cluster.run_until(ms(5000), is_joint).unwrap();
        match seed / 2 % 4 {
            0 => cluster.power_off(spare),
            1 => cluster.machines[spare].paused = true,
            2 => cluster.isolate(spare),
            _ => cluster.machines[spare].sync_time = ms(1_000_000),
        }
        if seed / 8 % 2 == 1 {
            cluster.run(ms(100));
            let leader = cluster.leader().filter(|&it| it != leaver);
            leader.inspect(|&it| cluster.kill(it)).inspect(|&it| cluster.start(it));
        }
        assert_eq!(take_away_next(&mut cluster, ms(30_000)), None, "seed {seed}");
        assert!(cluster.process(leaver).consensus.is_voter(), "seed {seed}");
        assert_eq!(cluster.process(leaver).leaving, Some(Leaving::NoSpare), "seed {seed}");
        cluster.expect_health(seats, ms(1000));
        cluster.start(spare + 1);
        dismiss(&mut cluster, &[leaver], ms(5000));
    }
}

#[test]
fn a_leader_that_starts_from_a_later_snapshot_knows_whose_seat_was_not_taken() {
    for seed in 0..10 {
        let mut cluster = healthy(seed, 3, 1);
        cluster.keeps_tokens = true;
        (cluster.machines[3].sync_time, cluster.machines[3].defers_writes) = (ms(300), true);
        cluster.consensus(0).give_notice();
        cluster.run_until(ms(5000), |it| it.machines[0].disk.saved.seats().len() > 3).unwrap();
        cluster.power_off(3);
        let has_only_the_end = |c: &Cluster, n: usize| {
            let snapshot = c.machines[n].disk.saved.snapshot.clone();
            Saved { snapshot, ..Saved::default() }.seats() == [3, 1, 2].map(address)
        };
        cluster.run_until(ms(2500), |it| (1..3).all(|n| has_only_the_end(it, n))).unwrap();
        (1..3).for_each(|n| cluster.kill(n));
        (1..3).for_each(|n| cluster.start(n));
        assert_eq!(take_away_next(&mut cluster, ms(30_000)), None, "seed {seed}");
        assert_eq!(holders(&cluster), [0, 1, 2], "seed {seed}");
        cluster.start(3);
        dismiss(&mut cluster, &[0], ms(10_000));
    }
}

/// Each spare in turn dies as it gets the seat. The leaver has another id once it has lost its power.
#[test]
fn a_leaver_that_has_lost_its_power_stays_while_no_spare_has_taken_its_seat() {
    for seed in 0..24 {
        let spares = 3..4 + seed as usize % 2;
        let mut cluster = healthy(seed, 3, spares.len());
        for n in spares.clone() {
            (cluster.machines[n].sync_time, cluster.machines[n].defers_writes) = (ms(300), true);
        }
        cluster.consensus(0).give_notice();
        for _ in spares.clone() {
            let newcomer = |c: &Cluster| {
                let seats = c.machines[1].disk.saved.seats();
                let is_up = |n: usize| c.machines[n].process.is_some();
                spares.clone().find(|&n| is_up(n) && seats.contains(&address(n)))
            };
            cluster.run_until(ms(30_000), |it| newcomer(it).is_some()).unwrap();
            cluster.power_off(newcomer(&cluster).unwrap());
        }
        assert_eq!(take_away_next(&mut cluster, ms(500)), None, "seed {seed}");
        cluster.power_off(0);
        cluster.start(0);
        cluster.consensus(0).give_notice();
        assert_eq!(take_away_next(&mut cluster, ms(30_000)), None, "seed {seed}");
        assert_eq!(holders(&cluster), [0, 1, 2], "seed {seed}");
        cluster.start(3);
        dismiss(&mut cluster, &[0], ms(10_000));
    }
}

#[test]
fn the_old_seats_stay_if_the_spares_for_most_of_them_die_during_the_change() {
    let mut taken_back = 0;
    for seed in 0..100 {
        let seats = [3, 5][seed as usize % 2];
        let (mut cluster, spares) = handing_over_most_seats(seed, seats);
        // They are to be ready at one moment.
        spares.clone().for_each(|n| cluster.consensus(n).set_behind(true));
        cluster.run(ms(2000));
        let leader = cluster.leader().unwrap();
        cluster.max_delay = ms(0);
        spares.clone().for_each(|n| cluster.consensus(n).set_behind(false));
        let saved = |c: &Cluster| c.machines[leader].disk.saved.seats();
        cluster.run_until(ms(5000), |it| saved(it).len() > seats).unwrap();
        if spares.clone().all(|n| saved(&cluster).contains(&address(n))) {
            if seed % 4 < 2 {
                cluster.run_until(ms(5000), |it| saved(it).len() == seats).unwrap();
                cluster.run(ms(20));
            } else {
                cluster.run(ms(20));
                cluster.power_off(leader);
            }
            spares.for_each(|n| cluster.power_off(n));
            cluster.expect_progress(ms(4000));
            taken_back += 1;
        }
    }
    assert!(taken_back > 20, "only {taken_back} changes moved most seats at once");
}

/// The spares are only cut off or paused, so they would go on by themselves if they could.
#[test]
fn nothing_is_lost_when_changes_are_taken_back_behind_cuts() {
    for seed in 0..std::env::var("SEEDS").map_or(25, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        let mut rng = fastrand::Rng::with_seed(!seed);
        let seats = [1, 1, 3, 3, 5][rng.usize(..5)];
        let (mut cluster, _) = handing_over_most_seats(seed, seats);
        let count = cluster.machines.len();
        cluster.max_delay = ms([1, 5, 40][rng.usize(..3)]);
        for _ in 0..8 {
            let changing = |c: &Cluster| {
                Some(c.machines[c.leader()?].disk.saved.seats()).filter(|it| it.len() > seats)
            };
            cluster.run_until(ms(3000), |it| changing(it).is_some());
            let joint = changing(&cluster).unwrap_or_default();
            cluster.run(ms(rng.u64(..1000) >> rng.u8(..4)));
            for n in 0..count {
                let is_old = joint.iter().skip(seats).any(|it| *it == address(n));
                match rng.u8(..if is_old { 20 } else { 5 }) {
                    0 | 1 => cluster.isolate(n),
                    2 => cluster.machines[n].paused = true,
                    3 => cluster.kill(n),
                    4 => cluster.power_off(n),
                    _ => {}
                }
            }
            // Those behind the cut may still reach each other.
            let cut_off = Vec::from_iter((0..count).filter(|&n| cluster.cuts.contains(&(n, n))));
            cluster.cuts.retain(|(from, to)| cut_off.contains(from) != cut_off.contains(to));
            for _ in 0..3 {
                cluster.run(ms(rng.u64(..1500)));
                let n = rng.usize(..count);
                cluster.machines[n].sync_time = ms([1, 30, 300][rng.usize(..3)]);
                if rng.u8(..3) == 0 {
                    cluster.kill(n);
                }
                cluster.start(n);
            }
            calm(&mut cluster);
            while let Some(n) = take_away_next(&mut cluster, ms(rng.u64(1..1000))) {
                cluster.start(n);
            }
            holders(&cluster).into_iter().for_each(|n| cluster.consensus(n).give_notice());
        }
        cluster.max_delay = ms(2);
        cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(1));
        cluster.expect_progress(ms(5000));
        cluster.expect_health(seats, ms(5000));
    }
}

/// Every machine that is released comes back blank, so one that is released too soon takes entries or a quorum along.
#[test]
fn nothing_is_lost_when_notices_meet_crashes_pauses_and_cuts() {
    let seeds = std::env::var("SEEDS").map_or(150, |it| it.parse().unwrap());
    let mut released = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut rng = fastrand::Rng::with_seed(!seed);
        let seats = [1, 3, 3, 5][rng.usize(..4)];
        let count = seats + rng.usize(1..4);
        let mut cluster = healthy(seed, seats, count - seats);
        cluster.keeps_tokens = true;
        cluster.max_delay = ms([1, 5, 40][rng.usize(..3)]);
        let mean_gap_ms = [30, 100, 500][rng.usize(..3)];
        for _ in 0..60 {
            let gap = ms(rng.u64(1..2 * mean_gap_ms));
            if let Some(n) = take_away_next(&mut cluster, gap) {
                released += 1;
                cluster.start(n);
            }
            let n = cluster.leader().filter(|_| rng.u8(..3) == 0).unwrap_or(rng.usize(..count));
            match rng.u8(..16) {
                0 => cluster.kill(n),
                1 => cluster.power_off(n),
                2 => cluster.machines[n].paused = true,
                3 => cluster.isolate(n),
                4 => _ = cluster.cuts.insert((n, rng.usize(..count))),
                5 => cluster.machines[n].sync_time = ms([1, 10, 300][rng.usize(..3)]),
                6..=10 => calm(&mut cluster),
                _ => {
                    cluster.start(n);
                    cluster.consensus(n).give_notice();
                }
            }
        }
        cluster.max_delay = ms(2);
        cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(1));
        calm(&mut cluster);
        cluster.expect_progress(ms(5000));
        cluster.expect_health(seats, ms(5000));
    }
    assert!(released > 3 * seeds, "only {released} were released");
}

fn calm(cluster: &mut Cluster) {
    cluster.cuts.clear();
    cluster.machines.iter_mut().for_each(|machine| machine.paused = false);
    cluster.start_all();
}

fn healthy(seed: u64, seats: usize, spares: usize) -> Cluster {
    let mut cluster = Cluster::new(seed, seats, spares);
    cluster.expect_health(seats, ms(1000));
    cluster.run(ms(500));
    cluster
}

fn holders(cluster: &Cluster) -> Vec<usize> {
    let votes = |&n: &usize| cluster.machines[n].process.iter().any(|it| it.consensus.is_voter());
    (0..cluster.machines.len()).filter(votes).collect()
}

/// Gives them notice all at once, and runs until they are gone.
#[track_caller]
fn dismiss(cluster: &mut Cluster, leavers: &[usize], limit: Duration) {
    leavers.iter().for_each(|&n| cluster.consensus(n).give_notice());
    for _ in leavers {
        assert!(take_away_next(cluster, limit).is_some(), "not released: {}", cluster.describe());
    }
}

/// Runs until some replica is released, and takes its machine and its disk away.
fn take_away_next(cluster: &mut Cluster, limit: Duration) -> Option<usize> {
    let released = |cluster: &Cluster| {
        let mut leaving = cluster.machines.iter().map(|it| it.process.as_ref()?.leaving);
        leaving.position(|it| it == Some(Leaving::Released))
    };
    cluster.run_until(limit, |it| released(it).is_some());
    let n = released(cluster)?;
    cluster.power_off(n);
    cluster.machines[n].disk = MemoryDisk::default();
    Some(n)
}
