//! One fault at a time, with the outcome that an operator would expect.

mod cluster;

use allback_consensus::{MemoryDisk, Saved};
use allback_protocol::wait::Need;
use cluster::{Cluster, address, ms};

#[test]
fn a_killed_leader_is_succeeded_at_once_and_rejoins_on_its_own_log() {
    for_many_banks(|mut cluster, seats| {
        let leader = cluster.leader().unwrap();
        cluster.kill(leader);
        cluster.expect_progress(ms(600));
        cluster.start(leader);
        cluster.expect_health(seats, ms(300));
        assert_eq!(cluster.restores, 0);
    });
}

#[test]
fn a_leader_that_falls_silent_is_succeeded_within_a_second() {
    for_many_banks(|mut cluster, _| {
        cluster.isolate(cluster.leader().unwrap());
        cluster.expect_progress(ms(1000));
    });
}

#[test]
fn a_busy_leader_makes_way_for_any_follower_in_a_few_round_trips() {
    for_many_banks(|mut cluster, seats| {
        let successor = (cluster.leader().unwrap() + cluster.rng.usize(1..seats)) % seats;
        let leads = cluster.leads;
        cluster.hand_over(successor);
        assert!(cluster.run_until(ms(40), |c| c.leader() == Some(successor)).is_some());
        cluster.run(ms(2000));
        assert_eq!((cluster.leader(), cluster.leads), (Some(successor), leads + 1));
    });
}

#[test]
fn a_leader_stays_and_drops_nothing_if_its_successor_is_behind() {
    for_many_banks(|mut cluster, seats| {
        let (successor, leads) = ((cluster.leader().unwrap() + 1) % seats, cluster.leads);
        cluster.machines[successor].sync_time = ms(5000);
        cluster.run(ms(200));
        cluster.hand_over(successor);
        cluster.expect_progress(ms(300));
        assert_eq!(cluster.leads, leads);
    });
}

#[test]
fn with_a_minority_off_any_process_may_restart() {
    for_many_banks(|mut cluster, seats| {
        cluster.keeps_tokens = true;
        (0..seats / 2).for_each(|n| cluster.power_off(n));
        for n in seats / 2..seats {
            cluster.expect_progress(ms(1500));
            cluster.kill(n);
            cluster.start(n);
        }
        cluster.expect_progress(ms(1500));
    });
}

#[test]
fn a_disk_that_is_swapped_while_its_machine_stays_up_gets_no_vote() {
    for_many_banks(|mut cluster, seats| {
        cluster.keeps_tokens = true;
        let n = cluster.rng.usize(seats / 2..seats);
        (0..seats / 2).for_each(|n| cluster.power_off(n));
        let old = cluster.machines[n].disk.saved.clone();
        cluster.expect_progress(ms(1500));
        cluster.run(ms(100));
        cluster.restart_on(n, old);
        cluster.run(ms(100));
        let committed = cluster.history.len();
        cluster.run(ms(3000));
        assert_eq!((cluster.history.len(), cluster.leader()), (committed, None));
    });
}

#[test]
fn a_spare_takes_over_once_every_survivor_is_told_that_the_disk_is_gone() {
    for seed in 0..30 {
        let mut cluster = healthy(seed, 3, 1);
        (0..4).for_each(|n| cluster.power_off(n));
        (1..4).for_each(|n| cluster.start(n));
        cluster.run(ms(500));
        cluster.declare_gone(0, &[1 + seed as usize % 2]);
        assert_eq!(cluster.run_until(ms(5000), |c| c.leader().is_some()), None);
        cluster.declare_gone(0, &[]);
        cluster.expect_health(3, ms(1000));
    }
}

#[test]
fn no_declaration_makes_a_minority_of_the_disks_enough() {
    let mut cluster = healthy(1, 3, 2);
    (0..2).for_each(|n| cluster.kill(n));
    cluster.run(ms(1500));
    (0..2).for_each(|n| cluster.declare_gone(n, &[]));
    assert_eq!(cluster.run_until(ms(5000), |c| c.leader().is_some()), None);
    let lost = Need::LostDisks(vec![address(0), address(1)]);
    assert_eq!(cluster.process(2).consensus.need(), Some(lost));
}

#[test]
fn a_bank_comes_back_from_a_power_loss_with_one_old_disk() {
    for_many_banks(|mut cluster, seats| {
        let n = cluster.rng.usize(..seats);
        let old = if cluster.rng.bool() {
            cluster.machines[n].disk.saved.clone()
        } else {
            Saved::default()
        };
        cluster.run(ms(300));
        (0..seats).for_each(|n| cluster.power_off(n));
        cluster.machines[n].disk = MemoryDisk::new(old);
        (1..seats).for_each(|n| cluster.start(n));
        assert_eq!(cluster.run_until(ms(3000), |c| c.leader().is_some()), None);
        let witness = if n == 1 { 2 } else { 1 };
        assert_eq!(
            cluster.process(witness).consensus.need(),
            Some(Need::Replicas(vec![address(0)]))
        );
        cluster.start(0);
        cluster.expect_progress(ms(400));
        cluster.expect_health(seats, ms(300));
    });
}

#[test]
fn an_old_disk_cannot_help_a_paused_ex_leader() {
    for seed in 0..50 {
        let mut cluster = healthy(seed, 3, 0);
        let zombie = cluster.leader().unwrap();
        let (forgetful, witness) = ((zombie + 1) % 3, (zombie + 2) % 3);
        let old = cluster.machines[forgetful].disk.saved.clone();
        cluster.machines[zombie].paused = true;
        cluster.isolate(zombie);
        cluster.expect_progress(ms(1500));

        cluster.cuts.clear();
        cluster.isolate(witness);
        cluster.run(ms(50));
        cluster.restart_on(forgetful, old);
        cluster.machines[zombie].paused = false;
        let committed = cluster.history.len();
        cluster.run(ms(5000));
        assert_eq!((cluster.history.len(), cluster.leader()), (committed, None));

        cluster.cuts.clear();
        cluster.expect_health(3, ms(2000));
    }
}

#[test]
fn a_second_restart_during_a_rejoin_only_costs_time() {
    for gap_ms in 1..60 {
        let mut cluster = healthy(gap_ms, 3, 0);
        let leader = cluster.leader().unwrap();
        cluster.restart_on((leader + 1) % 3, Saved::default());
        cluster.run(ms(gap_ms));
        let second = (leader + 2 * (gap_ms as usize % 2)) % 3;
        cluster.kill(second);
        cluster.start(second);
        cluster.expect_progress(ms(2000));
        cluster.expect_health(3, ms(1000));
    }
}

#[test]
fn a_majority_of_blank_disks_stops_the_bank_until_one_is_restored() {
    let mut cluster = healthy(1, 3, 0);
    (0..3).for_each(|n| cluster.kill(n));
    let backup = cluster.machines[1].disk.saved.clone();
    (1..3).for_each(|n| cluster.restart_on(n, Saved::default()));
    cluster.start(0);
    assert_eq!(cluster.run_until(ms(10_000), |c| c.leader().is_some()), None);
    let lost = Need::LostDisks(vec![address(1), address(2)]);
    assert_eq!(cluster.process(0).consensus.need(), Some(lost));
    cluster.restart_on(1, backup);
    cluster.expect_health(3, ms(1000));
}

#[test]
fn empty_disks_never_make_a_bank() {
    for seats in [1, 3] {
        let mut cluster = healthy(1, seats, 0);
        (0..seats).for_each(|n| cluster.restart_on(n, Saved::default()));
        assert_eq!(cluster.run_until(ms(10_000), |c| c.leader().is_some()), None);
        assert_eq!(cluster.process(0).consensus.need(), Some(Need::Data));
    }
}

#[test]
fn a_bank_that_is_created_again_does_not_mix_with_the_first() {
    let mut cluster = healthy(1, 3, 0);
    cluster.restart_on(0, Saved::new_bank(99, &[0, 1, 2].map(address)).unwrap());
    cluster.expect_progress(ms(1000));
    cluster.run(ms(5000));
    assert!(cluster.process(0).state.is_empty());
    assert_eq!(cluster.process(0).consensus.need(), Some(Need::RightFolder(address(1))));
}

#[test]
fn a_leader_halts_when_shown_a_committed_entry_that_it_lacks() {
    let mut cluster = healthy(1, 3, 1);
    cluster.may_halt = true;
    let old = cluster.machines[0].disk.saved.clone();
    cluster.run(ms(2000));
    (0..4).for_each(|n| cluster.kill(n));
    cluster.machines[3].disk = cluster.machines[0].disk.clone();
    cluster.busy = false;
    (0..3).for_each(|n| cluster.restart_on(n, old.clone()));
    cluster.run(ms(1000));
    let leader = cluster.leader().unwrap();
    cluster.start(3);
    cluster.run(ms(500));
    assert_eq!(cluster.process(leader).consensus.halted().unwrap().witness, address(3));
    assert_eq!(cluster.process(leader).leads, None);
}

#[test]
fn a_spare_in_a_free_domain_replaces_a_dead_replica() {
    let mut cluster = healthy(1, 3, 2);
    cluster.machines[4].domain = cluster.machines[1].domain.clone();
    cluster.restart_on(4, Saved::default());
    cluster.kill(3);
    cluster.power_off(0);
    cluster.run(ms(10_000));
    assert!(!cluster.process(4).consensus.is_voter());
    cluster.start(3);
    cluster.expect_health(3, ms(1000));
    assert!(cluster.process(3).consensus.is_voter());

    // The bank no longer needs the dead one, not even after a power loss.
    cluster.run(ms(200));
    (1..4).for_each(|n| cluster.power_off(n));
    (1..4).for_each(|n| cluster.start(n));
    cluster.expect_progress(ms(500));
}

#[test]
fn slow_disks_and_short_pauses_cause_no_election() {
    let mut cluster = healthy(1, 3, 0);
    cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(2000));
    for round in 0..100 {
        cluster.machines[round % 3].paused = true;
        cluster.run(ms(300));
        cluster.machines[round % 3].paused = false;
        cluster.run(ms(100));
    }
    // The whole machine stalls.
    cluster.machines.iter_mut().for_each(|machine| machine.paused = true);
    cluster.run(ms(5000));
    cluster.machines.iter_mut().for_each(|machine| machine.paused = false);
    cluster.expect_progress(ms(10_000));
    assert_eq!(cluster.leads, 1);
}

#[test]
fn disks_that_take_seconds_for_a_vote_still_elect_a_leader() {
    for seed in 0..20 {
        let mut cluster = healthy(seed, 3, 0);
        let leader = cluster.leader().unwrap();
        cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(2000));
        cluster.machines[leader].paused = true;
        cluster.run(ms(1000));
        cluster.expect_progress(ms(60_000));
    }
}

#[test]
fn a_leader_whose_disk_hangs_gives_way() {
    let mut cluster = healthy(1, 3, 0);
    let leader = cluster.leader().unwrap();
    cluster.machines[leader].sync_time = ms(1_000_000);
    cluster.run(ms(500));
    cluster.expect_progress(ms(3500));
    assert_ne!(cluster.leader(), Some(leader));
}

#[test]
fn a_congested_follower_takes_no_entries_and_catches_up_later() {
    let mut cluster = healthy(1, 3, 0);
    let n = (cluster.leader().unwrap() + 1) % 3;
    let before = cluster.process(n).state.len();
    cluster.machines[n].process.as_mut().unwrap().consensus.set_congested(true);
    cluster.run(ms(1000));
    assert!(cluster.process(n).state.len() < before + 10 && cluster.history.len() > before + 50);
    cluster.machines[n].process.as_mut().unwrap().consensus.set_congested(false);
    cluster.expect_health(3, ms(300));
    assert_eq!(cluster.leads, 1);
}

#[test]
fn the_log_on_disk_stays_short_and_a_blank_replica_gets_a_snapshot() {
    let mut cluster = healthy(1, 3, 0);
    cluster.run(ms(20_000));
    assert!(cluster.history.len() > 1500);
    assert!(cluster.machines.iter().all(|machine| machine.disk.saved.entries.len() < 200));
    cluster.restart_on((cluster.leader().unwrap() + 1) % 3, Saved::default());
    cluster.expect_health(3, ms(500));
    assert_eq!(cluster.restores, 1);
}

fn for_many_banks(story: fn(Cluster, usize)) {
    for seed in 0..100 {
        let seats = if seed % 2 == 0 { 3 } else { 5 };
        let mut cluster = Cluster::new(seed, seats, 0);
        cluster.settings.snapshot_after_bytes = 1 << 20;
        (0..seats).for_each(|n| cluster.kill(n));
        cluster.start_all();
        cluster.expect_health(seats, ms(500));
        cluster.run(ms(300 + seed));
        story(cluster, seats);
    }
}

fn healthy(seed: u64, seats: usize, spares: usize) -> Cluster {
    let mut cluster = Cluster::new(seed, seats, spares);
    cluster.expect_health(seats, ms(500));
    cluster.run(ms(500));
    cluster
}
