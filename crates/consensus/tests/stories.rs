//! One fault at a time, with the outcome that an operator would expect.

mod cluster;

use allback_consensus::{MemoryDisk, Past, Position, Saved, Seat};
use allback_protocol::blob::Blob;
use allback_protocol::status::Leaving;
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
fn a_leader_whose_state_differs_is_never_told_that_a_majority_agrees() {
    for_many_banks(|mut cluster, _| {
        let (leader, sound) = (cluster.leader().unwrap(), cluster.history.len() + 5);
        cluster.machines[leader].process.as_mut().unwrap().differs_from = Some(sound + 1);
        cluster.run(ms(1000));
        assert!(cluster.process(leader).state.len() > sound);
        assert!((1..=sound as u64).contains(&cluster.process(leader).agreed));
    });
}

#[test]
fn a_majority_agrees_in_one_round_trip_and_a_minority_is_not_enough() {
    for_many_banks(|mut cluster, seats| {
        let leader = cluster.leader().unwrap();
        for others in 1..seats {
            let next = cluster.history.len() + 1;
            let other = &mut cluster.machines[(leader + others) % seats];
            other.process.as_mut().unwrap().differs_from = Some(next);
            cluster.run_until(ms(1000), |c| c.process(leader).state.len() >= next).unwrap();
            let took = cluster.run_until(ms(500), |c| c.process(leader).agreed >= next as u64);
            assert_eq!(took.is_some(), others <= seats / 2);
            assert!(took.is_none_or(|took| took <= 3 * cluster.max_delay), "{took:?}");
        }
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
fn a_leader_is_confirmed_without_any_disk() {
    for_many_banks(|mut cluster, _| {
        let leader = cluster.leader().unwrap();
        let term = cluster.process(leader).leads.unwrap();
        cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(1000));
        cluster.consensus(leader).confirm_lead(term);
        assert!(cluster.run_until(ms(40), |c| c.process(leader).confirmed == 1).is_some());
    });
}

#[test]
fn a_leader_that_was_succeeded_while_it_was_paused_is_never_confirmed() {
    for_many_banks(|mut cluster, _| {
        let old = cluster.leader().unwrap();
        let term = cluster.process(old).leads.unwrap();
        // The answers to this round are still on their way when it wakes, and must not count for the next.
        cluster.consensus(old).confirm_lead(term);
        cluster.run(ms(1));
        cluster.machines[old].paused = true;
        assert!(cluster.run_until(ms(2000), |c| c.leader().is_some()).is_some());
        cluster.expect_progress(ms(1000));
        cluster.machines[old].paused = false;
        cluster.consensus(old).confirm_lead(term);
        cluster.run(ms(2000));
        assert_eq!(cluster.process(old).confirmed, 0);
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
fn a_bank_without_a_leader_tells_a_seat_from_a_misspelt_address() {
    let mut cluster = healthy(1, 3, 0);
    (1..3).for_each(|n| cluster.kill(n));
    cluster.run(ms(2000));
    for (address, is_seat) in [(address(1), true), ("misspelt".into(), false)] {
        let seat = cluster.consensus(0).declare_gone(&address);
        assert!(matches!(seat, Seat::NoLeader { has_seat, .. } if has_seat == is_seat));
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
        let old = cluster.machines[n].disk.saved.clone();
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

/// Seats 0 and 2 have moved to 3 and 4. Replica 0 never hears of it, and 2 is released and wiped.
/// Also gives the disk of 1 from before all that.
fn with_two_seats_moved(seed: u64) -> (Cluster, Saved) {
    let mut cluster = healthy(seed, 3, 2);
    cluster.settings.snapshot_after_bytes = 1 << 20;
    (0..5).for_each(|n| cluster.kill(n));
    (0..4).for_each(|n| cluster.start(n));
    cluster.expect_health(3, ms(2000));
    cluster.run(ms(200));
    let old = cluster.machines[1].disk.saved.clone();
    cluster.power_off(0);
    cluster.run(ms(5000));
    cluster.start(4);
    cluster.consensus(2).give_notice();
    cluster.run_until(ms(5000), |c| c.process(2).leaving == Some(Leaving::Released)).unwrap();
    cluster.restart_on(2, Saved::default());
    cluster.expect_progress(ms(1000));
    (cluster, old)
}

/// After a power loss, 0, 1 and 2 must wait for the seats that they know nothing of.
fn expect_former_seats_to_wait(mut cluster: Cluster, old: Saved) {
    (0..5).for_each(|n| cluster.power_off(n));
    cluster.machines[1].disk = MemoryDisk::new(old);
    (0..3).for_each(|n| cluster.start(n));
    assert_eq!(cluster.run_until(ms(5000), |c| c.leader().is_some()), None);
    cluster.start_all();
    cluster.expect_progress(ms(3000));
}

#[test]
fn former_seats_and_one_old_disk_elect_nobody() {
    for seed in 0..10 {
        let (cluster, old) = with_two_seats_moved(seed);
        expect_former_seats_to_wait(cluster, old);
    }
}

#[test]
fn nor_when_the_old_disk_is_from_before_the_first_election() {
    for seed in 0..10 {
        let (cluster, _) = with_two_seats_moved(seed);
        expect_former_seats_to_wait(
            cluster,
            Saved::new_bank(seed, &[0, 1, 2].map(address)).unwrap(),
        );
    }
}

#[test]
fn nor_when_the_wiped_one_had_begun_to_catch_up_for_another_seat() {
    for seed in 0..10 {
        let (mut cluster, old) = with_two_seats_moved(seed);
        cluster.consensus(3).give_notice();
        cluster.run_until(ms(5000), |c| !c.machines[2].disk.saved.is_blank()).unwrap();
        expect_former_seats_to_wait(cluster, old);
    }
}

#[test]
fn a_bank_comes_back_from_a_power_loss_with_one_empty_folder_once_that_is_explained() {
    for_many_banks(|mut cluster, seats| {
        let n = cluster.rng.usize(..seats);
        (0..seats).for_each(|n| cluster.power_off(n));
        cluster.machines[n].disk = MemoryDisk::default();
        cluster.start_all();
        assert_eq!(cluster.run_until(ms(3000), |c| c.leader().is_some()), None);
        let need = cluster.process((n + 1) % seats).consensus.need();
        assert_eq!(need, Some(Need::SeatsFolders(vec![address(n)])));
        if cluster.rng.bool() {
            cluster.declare_gone(n, &[]);
        } else {
            cluster.restart_on(n, blank(Past::Damaged));
        }
        cluster.expect_progress(ms(400));
        cluster.expect_health(seats, ms(300));
    });
}

fn blank(past: Past) -> Saved {
    Saved { past: Some(past), ..Saved::default() }
}

#[test]
fn damage_excuses_an_empty_folder_only_until_it_is_a_spares() {
    for seed in 0..10 {
        let (mut cluster, old) = with_two_seats_moved(seed);
        cluster.restart_on(2, blank(Past::Damaged));
        cluster.run(ms(500));
        expect_former_seats_to_wait(cluster, old);
    }
}

#[test]
fn an_outdated_log_answers_only_if_it_had_entries_and_none_after_the_stop() {
    for (last_index, need) in [
        (0, Some(Need::SeatsFolders(vec![address(2)]))),
        (5, None),
        (1 << 40, None),
        ((1 << 40) + 1, Some(Need::Stop(vec![address(2)]))),
    ] {
        let mut cluster = stopped();
        cluster.machines[2].disk = MemoryDisk::new(blank(Past::Outdated { last_index }));
        cluster.start_all();
        cluster.run(ms(3000));
        assert_eq!(cluster.leader().is_some(), need.is_none(), "{last_index}");
        assert_eq!(cluster.process(0).consensus.need(), need);
    }
}

#[test]
fn a_majority_of_outdated_logs_is_not_called_lost() {
    let mut cluster = stopped();
    (1..3).for_each(|n| cluster.restart_on(n, blank(Past::Outdated { last_index: 1 << 40 })));
    cluster.start(0);
    assert_eq!(cluster.run_until(ms(3000), |c| c.leader().is_some()), None);
    assert_eq!(cluster.process(0).consensus.need(), Some(Need::Stop(vec![address(1), address(2)])));
}

/// A bank whose three replicas have saved their state at its first barrier, and are off.
fn stopped() -> Cluster {
    let mut cluster = healthy(1, 3, 0);
    (0..3).for_each(|n| cluster.power_off(n));
    let saved = &cluster.machines[0].disk.saved;
    let end = Position { term: saved.term, index: 1000 };
    let state = allback_protocol::codec::encode(&cluster.history);
    let resumed = saved.barrier_at(end).unwrap().resume(state, Vec::new());
    cluster.machines.iter_mut().for_each(|it| it.disk = MemoryDisk::new(resumed.clone()));
    cluster
}

#[test]
fn a_disk_from_before_the_first_election_does_not_found_the_bank_again() {
    for seed in 0..10 {
        let mut cluster = healthy(seed, 3, 2);
        for n in [1, 2] {
            cluster.consensus(n).give_notice();
            let is_released = |c: &Cluster| c.process(n).leaving == Some(Leaving::Released);
            cluster.run_until(ms(5000), is_released).unwrap();
        }
        cluster.restart_on(1, Saved::default());
        cluster.run(ms(500));
        (0..5).for_each(|n| cluster.power_off(n));
        cluster.restart_on(0, Saved::new_bank(seed, &[0, 1, 2].map(address)).unwrap());
        (1..3).for_each(|n| cluster.restart_on(n, Saved::default()));
        assert_eq!(cluster.run_until(ms(5000), |c| c.leader().is_some()), None);
        assert_eq!(cluster.process(0).consensus.need(), Some(Need::FirstStart));
        cluster.start_all();
        cluster.expect_progress(ms(3000));
    }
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
fn a_second_restart_during_a_rejoin_needs_no_more_than_the_bank_asks_for() {
    for gap_ms in 1..60 {
        let mut cluster = healthy(gap_ms, 3, 0);
        let leader = cluster.leader().unwrap();
        cluster.restart_on((leader + 1) % 3, Saved::default());
        cluster.run(ms(gap_ms));
        let second = (leader + 2 * (gap_ms as usize % 2)) % 3;
        cluster.kill(second);
        cluster.start(second);
        cluster.give_up_empty_folders();
        cluster.expect_progress(ms(2000));
        cluster.expect_health(3, ms(1000));
    }
}

#[test]
fn an_empty_folder_that_a_leader_has_begun_to_fill_needs_no_operator() {
    for seed in 0..20 {
        let mut cluster = healthy(seed, 3, 0);
        let empty = (cluster.leader().unwrap() + 1) % 3;
        cluster.restart_on(empty, Saved::default());
        cluster.consensus(empty).set_congested(true);
        cluster.run(ms(500));
        let others = [1, 2].map(|n| (empty + n) % 3);
        others.into_iter().for_each(|n| cluster.power_off(n));
        assert!(cluster.machines[empty].disk.saved.is_blank());
        cluster.consensus(empty).set_congested(false);
        cluster.start_all();
        cluster.expect_health(3, ms(3000));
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
    cluster.declare_gone(2, &[]);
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
fn a_replica_with_other_logic_gets_no_entry_and_no_seat() {
    let mut cluster = healthy(1, 3, 0);
    cluster.machines[0].logic = 1;
    cluster.restart_on(0, Saved::default());
    cluster.expect_progress(ms(1000));
    cluster.run(ms(5000));
    assert!(cluster.process(0).state.is_empty() && !cluster.process(0).consensus.is_voter());
    assert_eq!(cluster.machines[0].disk.saved, Saved::default());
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
fn no_seat_goes_to_a_spare_on_the_machine_of_another() {
    let mut cluster = Cluster::new(1, 5, 2);
    for (n, host) in ["a1", "a2", "b1", "b2", "c1", "a3", "a2"].into_iter().enumerate() {
        cluster.kill(n);
        (cluster.machines[n].domain, cluster.machines[n].host) =
            (host[..1].into(), Some(host.into()));
    }
    cluster.start_all();
    cluster.expect_health(5, ms(2000));
    [0, 5].into_iter().for_each(|n| cluster.kill(n));
    cluster.run(ms(7000));
    assert!(!cluster.process(6).consensus.is_voter());
    cluster.start(5);
    cluster.expect_health(5, ms(2000));
    assert!(cluster.process(5).consensus.is_voter());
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
fn a_spare_keeps_its_bank_when_all_whom_it_was_told_of_have_been_replaced() {
    let mut cluster = Cluster::new(1, 3, 3);
    for n in 0..6 {
        cluster.power_off(n);
        cluster.machines[n].peers = Some((0..3).map(address).collect());
    }
    // The dials of their first start must not introduce them to each other.
    cluster.run(ms(2000));
    cluster.start_all();
    cluster.expect_health(3, ms(1000));
    let (mut founders, leader) = ([0, 1, 2], cluster.leader());
    founders.sort_by_key(|&n| Some(n) == leader);
    for n in founders {
        cluster.kill(n);
        cluster.run(ms(5000));
        cluster.expect_health(3, ms(1000));
    }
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

/// A write is two syncs.
#[test]
fn a_bank_whose_syncs_all_take_two_seconds_keeps_its_leader_and_can_elect_another() {
    for seed in 0..10 {
        let mut cluster = healthy(seed, 3, 0);
        for machine in &mut cluster.machines {
            (machine.sync_time, machine.defers_writes) = (ms(4000), seed % 2 == 1);
        }
        for _ in 0..4 {
            cluster.expect_progress(ms(40_000));
        }
        assert_eq!(cluster.leads, 1);
        cluster.kill(cluster.leader().unwrap());
        cluster.expect_progress(ms(180_000));
    }
}

#[test]
fn five_replicas_whose_syncs_all_take_two_seconds_keep_their_leader() {
    for seed in 0..10 {
        let mut cluster = healthy(seed, 5, 0);
        for machine in &mut cluster.machines {
            (machine.sync_time, machine.defers_writes) = (ms(4000), seed % 2 == 1);
        }
        (0..4).for_each(|_| _ = cluster.expect_progress(ms(40_000)));
        assert_eq!(cluster.leads, 1);
    }
}

#[test]
fn a_slow_leader_stays_if_only_a_dead_replica_would_make_the_sound_ones_a_majority() {
    for seed in 0..10 {
        let mut cluster = healthy(seed, 5, 0);
        let leader = cluster.leader().unwrap();
        cluster.kill((leader + 2) % 5);
        for n in [(leader + 1) % 5, leader] {
            (cluster.machines[n].sync_time, cluster.machines[n].defers_writes) = (ms(4000), true);
            cluster.run_until(ms(5500), |_| false);
        }
        cluster.run_until(ms(30_000), |_| false);
        assert_eq!((cluster.leader(), cluster.leads), (Some(leader), 1), "seed {seed}");
    }
}

#[test]
fn one_slow_follower_of_five_does_not_keep_a_slow_leader_in_office() {
    for seed in 0..10 {
        let mut cluster = healthy(seed, 5, 0);
        let leader = cluster.leader().unwrap();
        for n in [(leader + 1) % 5, leader] {
            cluster.run_until(ms(5000), |_| false);
            (cluster.machines[n].sync_time, cluster.machines[n].defers_writes) = (ms(3500), true);
        }
        let has_given_way = |it: &Cluster| it.leader().is_some_and(|new| new != leader);
        assert!(cluster.run_until(ms(4000), has_given_way).is_some(), "seed {seed}");
    }
}

#[test]
fn a_replica_with_a_slow_disk_gets_its_vote_back_while_the_bank_is_busy() {
    let mut cluster = healthy(1, 3, 0);
    let n = (cluster.leader().unwrap() + 1) % 3;
    (cluster.machines[n].sync_time, cluster.machines[n].defers_writes) = (ms(300), true);
    cluster.restart_on(n, Saved::default());
    cluster.expect_health(3, ms(5000));
}

#[test]
fn a_bank_elects_its_leaders_however_long_all_its_writes_take() {
    for (seed, seats, write) in [(0, 3, 5000), (1, 5, 4000), (2, 5, 8000), (3, 3, 12_000)] {
        let mut cluster = healthy(seed, seats, 0);
        for machine in &mut cluster.machines {
            (machine.sync_time, machine.defers_writes) = (ms(write), seed % 2 == 1);
        }
        (0..2).for_each(|_| _ = cluster.expect_progress(ms(12 * write)));
        cluster.kill(cluster.leader().unwrap());
        cluster.expect_progress(ms(12 * write));
        (0..seats).for_each(|n| cluster.power_off(n));
        cluster.start_all();
        cluster.expect_progress(ms(16 * write));
    }
}

#[test]
fn a_majority_that_finds_its_disks_recovered_does_not_wait_for_one_that_stays_slow() {
    for seed in 0..150 {
        let mut cluster = healthy(seed, 3, 0);
        cluster.keeps_tokens = true;
        for machine in &mut cluster.machines {
            (machine.sync_time, machine.defers_writes) = (ms(4000), true);
        }
        (0..2).for_each(|_| _ = cluster.expect_progress(ms(48_000)));
        let leader = cluster.leader().unwrap();
        cluster.kill(leader);
        cluster.start(leader);
        let spell = ms(cluster.rng.u64(..15_000));
        cluster.run_until(spell, |_| false);
        for n in (0..3).filter(|&n| n != seed as usize % 3) {
            cluster.machines[n].sync_time = ms(1);
        }
        // The longest are those in which the slow one has already been elected.
        cluster.expect_progress(ms(5100));
    }
}

#[test]
fn a_slow_leader_gives_way_soon_after_followers_that_were_as_slow_have_recovered() {
    for seed in 0..4 {
        let mut cluster = healthy(seed, 3 + 2 * (seed as usize % 2), 0);
        let leader = cluster.leader().unwrap();
        for machine in &mut cluster.machines {
            (machine.sync_time, machine.defers_writes) = (ms(4000), true);
        }
        cluster.run_until(ms(9000), |_| false);
        cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(7500));
        cluster.run_until(ms(30_000), |_| false);
        assert_eq!(cluster.leader(), Some(leader), "seed {seed}");
        cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(1));
        cluster.machines[leader].sync_time = ms(1_000_000);
        let has_given_way = |it: &Cluster| it.leader().is_some_and(|new| new != leader);
        assert!(cluster.run_until(ms(5500), has_given_way).is_some(), "seed {seed}");
    }
}

#[test]
fn a_replica_that_is_always_seconds_behind_gets_its_vote_and_the_bank_outlives_another() {
    let mut cluster = healthy(1, 3, 0);
    let leader = cluster.leader().unwrap();
    let slow = (leader + 1) % 3;
    (cluster.machines[slow].sync_time, cluster.machines[slow].defers_writes) = (ms(6000), true);
    cluster.restart_on(slow, Saved::default());
    assert!(cluster.run_until(ms(60_000), |it| it.process(slow).consensus.is_voter()).is_some());
    cluster.power_off((leader + 2) % 3);
    cluster.expect_progress(ms(90_000));
}

#[test]
fn a_replica_that_still_checks_its_files_votes_but_is_not_called_healthy() {
    let mut cluster = healthy(1, 3, 0);
    let leader = cluster.leader().unwrap();
    let (checker, other) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.consensus(checker).set_checking(true);
    cluster.kill(other);
    cluster.run(ms(2000));
    cluster.expect_progress(ms(500));
    assert_eq!(cluster.process(leader).healthy_voters.len(), 1);
    cluster.consensus(checker).set_checking(false);
    cluster.run(ms(1000));
    assert_eq!(cluster.process(leader).healthy_voters.len(), 2);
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
fn a_leader_whose_disk_hangs_gives_up_even_if_nobody_can_follow_it() {
    for seats in [1, 3] {
        let mut cluster = healthy(1, seats, 0);
        let leader = cluster.leader().unwrap();
        if seats > 1 {
            cluster.kill((leader + 1) % seats);
        }
        cluster.machines[leader].sync_time = ms(15_000);
        cluster.run(ms(9000));
        assert_eq!(cluster.leader(), Some(leader));
        cluster.run(ms(2000));
        assert_eq!(cluster.leader(), None, "the other banks would take it for sound");

        // A disk that is always so slow does not hang.
        cluster.expect_progress(ms(200_000));
        let leads = cluster.leads;
        cluster.run(ms(100_000));
        assert_eq!(cluster.leads, leads);
    }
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

#[test]
fn a_replica_that_is_short_of_room_keeps_a_shorter_log() {
    let mut cluster = healthy(1, 3, 0);
    cluster.settings.snapshot_after_bytes = 100;
    cluster.keeps_tokens = true;
    for n in 0..3 {
        cluster.kill(n);
        cluster.start(n);
    }
    cluster.run(ms(20_000));
    cluster.consensus(0).set_room(true, false);
    cluster.run(ms(100));
    let mut longest = [0; 3];
    for _ in 0..200 {
        cluster.run(ms(50));
        for (longest, machine) in longest.iter_mut().zip(&cluster.machines) {
            *longest = machine.disk.saved.entries.len().max(*longest);
        }
    }
    assert!(2 * longest[0] < longest[1].min(longest[2]), "{longest:?}");
    cluster.expect_health(3, ms(500));
}

#[test]
fn no_spare_gives_one_domain_a_majority() {
    let mut cluster = Cluster::new(1, 5, 2);
    for (n, domain) in "aabbcac".chars().enumerate() {
        cluster.power_off(n);
        cluster.machines[n].domain = domain.into();
    }
    (0..6).for_each(|n| cluster.start(n));
    cluster.expect_health(5, ms(1000));
    cluster.power_off(2);
    cluster.run(ms(10_000));
    assert!(!cluster.process(5).consensus.is_voter());
    cluster.start(6);
    cluster.expect_health(5, ms(1000));
    assert!(cluster.process(6).consensus.is_voter());
}

#[test]
fn a_spare_is_held_against_the_domains_that_replicas_were_restarted_with() {
    let mut cluster = Cluster::new(1, 3, 2);
    cluster.keeps_tokens = true;
    cluster.expect_health(3, ms(1000));
    for (n, domain) in "abcac".chars().enumerate() {
        cluster.kill(n);
        cluster.machines[n].domain = domain.into();
        if n < 4 {
            cluster.start(n);
        }
        cluster.run(ms(3000));
    }
    cluster.power_off(2);
    cluster.run(ms(10_000));
    assert!(!cluster.process(3).consensus.is_voter());
    cluster.start(4);
    cluster.expect_health(3, ms(1000));
    assert!(cluster.process(4).consensus.is_voter());
}

#[test]
fn a_check_finds_no_replica_healthy_that_was_emptied_just_before() {
    for_many_banks(|mut cluster, seats| {
        let leader = cluster.leader().unwrap();
        let healthy = |cluster: &mut Cluster| {
            let term = cluster.process(leader).leads.unwrap();
            cluster.consensus(leader).check_replicas(term);
            cluster.run_until(ms(1200), |c| c.process(leader).checked.is_some()).unwrap();
            cluster.machines[leader].process.as_mut().unwrap().checked.take().unwrap().len()
        };
        let (began, n) = (cluster.now, (leader + 1) % seats);
        assert_eq!(healthy(&mut cluster), seats);
        assert!(cluster.now < began + ms(20));
        cluster.isolate(n);
        cluster.restart_on(n, Saved::default());
        assert_eq!(healthy(&mut cluster), seats - 1);
    });
}

/// It has found its log damaged, so a roll call gives it its seat at once.
#[test]
fn an_emptied_replica_is_not_healthy_after_a_roll_call_until_it_has_the_log() {
    for_many_banks(|mut cluster, seats| {
        (0..seats).for_each(|n| cluster.power_off(n));
        cluster.restart_on(0, blank(Past::Damaged));
        cluster.consensus(0).set_congested(true);
        cluster.start_all();
        cluster.expect_progress(ms(2000));
        cluster.run(ms(500));
        assert!(cluster.machines[0].disk.saved.is_blank());
        let leader = cluster.leader().unwrap();
        assert!(!cluster.process(leader).healthy_voters.contains(&address(0)));
        cluster.consensus(0).set_congested(false);
        cluster.expect_health(seats, ms(1000));
    });
}

#[test]
fn a_replica_that_has_kept_its_vote_is_not_healthy_while_it_lacks_much_of_the_log() {
    let mut cluster = healthy(1, 3, 0);
    cluster.keeps_tokens = true;
    let leader = cluster.leader().unwrap();
    let n = (leader + 1) % 3;
    cluster.kill(n);
    cluster.run(ms(6000));
    cluster.machines[n].sync_time = ms(2000);
    cluster.start(n);
    cluster.run(ms(1000));
    assert!(!cluster.process(leader).healthy_voters.contains(&address(n)));
    cluster.machines[n].sync_time = ms(1);
    cluster.expect_health(3, ms(1000));
}

#[test]
fn a_slow_election_leaves_the_bank_able_to_lose_a_replica() {
    for seed in 0..40 {
        let mut cluster = healthy(seed, 3, 0);
        let leader = cluster.leader().unwrap();
        cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(1000));
        cluster.machines[leader].paused = true;
        cluster.run(ms(900));
        cluster.machines[leader].paused = false;
        cluster.run(ms(1000 + 100 * seed));
        cluster.kill(seed as usize % 3);
        cluster.machines.iter_mut().for_each(|machine| machine.sync_time = ms(1));
        cluster.expect_progress(ms(3000));
    }
}

/// The spare has the best log, and only a request for its vote can tell it that it has a seat.
#[test]
fn a_majority_elects_a_leader_after_a_change_of_seats_and_of_term() {
    let changes = |cluster: &Cluster, n: usize| {
        let entries = cluster.machines[n].disk.saved.entries.iter();
        entries.filter(|entry| entry.data.len() > 16).count()
    };
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, 1);
        (cluster.keeps_tokens, cluster.settings.snapshot_after_bytes) = (true, 1 << 20);
        (0..4).for_each(|n| cluster.power_off(n));
        cluster.start_all();
        cluster.expect_progress(ms(3000));
        cluster.expect_health(3, ms(3000));
        cluster.busy = false;
        cluster.run(ms(300));
        let leader = cluster.leader().unwrap();
        let (away, behind, spare) = ((leader + 1) % 3, (leader + 2) % 3, 3);

        let before = changes(&cluster, behind);
        cluster.isolate(away);
        cluster.run_until(ms(10_000), |c| changes(c, behind) == before + 2).unwrap();
        cluster.cuts.insert((behind, leader));
        cluster.consensus(behind).set_congested(true);
        cluster.busy = true;
        cluster.run(ms(100));
        cluster.isolate(spare);
        cluster.cuts.remove(&(behind, leader));
        cluster.run(ms(250));

        let term = cluster.machines[behind].disk.saved.term;
        cluster.kill(leader);
        cluster.start(leader);
        cluster.run_until(ms(3000), |c| c.machines[behind].disk.saved.term > term).unwrap();
        cluster.power_off(leader);
        cluster.cuts.clear();
        cluster.isolate(leader);
        cluster.consensus(behind).set_congested(false);
        cluster.expect_progress(ms(3000));
    }
}

#[test]
fn a_kill_while_an_uncommitted_tail_is_replaced_costs_no_vote() {
    for_many_banks(|mut cluster, seats| {
        cluster.keeps_tokens = true;
        let n = cluster.leader().unwrap();
        cluster.isolate(n);
        cluster.run(ms(1500));
        let stale = cluster.machines[n].disk.saved.entries.last().unwrap().position;
        cluster.cuts.clear();
        cluster.machines[n].sync_time = ms(1_000_000);
        cluster.expect_progress(ms(1000));
        while cluster.machines[n].disk.saved.entries.iter().any(|it| it.position == stale) {
            // The write is durable, and the process has not been told so.
            cluster.run(ms(1));
            let mut disk = cluster.machines[n].disk.clone();
            disk.sync(usize::MAX);
            match disk.saved.entries.iter().any(|it| it.position == stale) {
                true => {
                    let count = cluster.machines[n].disk.sync(usize::MAX);
                    let now = cluster.now;
                    cluster.consensus(n).handle_written(count, now);
                }
                false => cluster.machines[n].disk = disk,
            }
        }
        (1..=seats / 2).for_each(|other| cluster.power_off((n + other) % seats));
        cluster.machines[n].sync_time = ms(1);
        cluster.kill(n);
        cluster.start(n);
        assert!(cluster.process(n).consensus.is_voter());
        cluster.expect_progress(ms(2000));
    });
}

#[test]
fn a_replica_whose_state_machine_is_behind_is_not_healthy_and_leads_only_if_it_must() {
    for_many_banks(|mut cluster, seats| {
        let stuck = cluster.leader().unwrap();
        cluster.consensus(stuck).set_behind(true);
        cluster.run(ms(300));
        let second = cluster.leader().filter(|&it| it != stuck).unwrap();
        assert_eq!(cluster.process(second).healthy_voters.len(), seats - 1);
        cluster.kill(second);
        cluster.run(ms(1000));
        assert!(cluster.leader().is_some_and(|it| it != stuck));

        let running = || (0..seats).filter(|&n| n != second);
        running().for_each(|n| cluster.consensus(n).set_behind(true));
        cluster.hand_over(stuck);
        cluster.expect_progress(ms(1000));
    });
}

#[test]
fn a_follower_whose_disk_hangs_hoards_nothing_and_is_named_or_replaced() {
    for spares in [0, 1] {
        let mut cluster = healthy(1, 3, spares);
        let leader = cluster.leader().unwrap();
        let (hung, other) = ((leader + 1) % 3, (leader + 2) % 3);
        cluster.machines[hung].sync_time = ms(1_000_000);
        cluster.run(ms(3000));
        assert!(!cluster.process(leader).healthy_voters.contains(&address(hung)));
        let waiting = cluster.machines[hung].disk.unsynced();
        cluster.run(ms(12_000));
        assert!(cluster.machines[hung].disk.unsynced() <= waiting + 1);
        cluster.kill(other);
        cluster.run(ms(2000));
        if spares == 0 {
            let Some(Need::Replicas(absent)) = cluster.process(leader).consensus.need() else {
                panic!("nobody is named")
            };
            assert!(absent.contains(&address(hung)));
            cluster.machines[hung].sync_time = ms(1);
        }
        cluster.expect_progress(ms(2000));
    }
}

#[test]
fn a_snapshot_does_not_pile_up_at_a_follower_whose_disk_hangs() {
    let mut cluster = healthy(1, 3, 0);
    cluster.settings.chunk_bytes = 1 << 20;
    cluster.keeps_tokens = true;
    for n in 0..3 {
        cluster.kill(n);
        cluster.start(n);
    }
    cluster.expect_health(3, ms(2000));
    let n = (cluster.leader().unwrap() + 1) % 3;
    cluster.isolate(n);
    cluster.run(ms(25_000));
    cluster.blobs = vec![Blob::new(vec![7; 4 << 20].into()); 40];
    // So slow that the leader hears in time when the follower has enough.
    cluster.max_delay = ms(100);
    cluster.cuts.clear();
    let before = cluster.sent_blob_bytes;
    cluster.run_until(ms(5000), |c| c.sent_blob_bytes > before + (1 << 20)).unwrap();
    cluster.machines[n].sync_time = ms(1_000_000);
    cluster.run(ms(9000));
    let (sent, restores) = (cluster.sent_blob_bytes, cluster.restores);
    assert!(sent < before + (128 << 20));
    cluster.run(ms(6000));
    assert!(cluster.sent_blob_bytes == sent && cluster.restores == restores);
    cluster.machines[n].sync_time = ms(1);
    cluster.run_until(ms(10_000), |c| c.restores > restores).unwrap();
}

#[test]
fn a_blob_is_sent_only_once_to_a_replica_that_needs_several_snapshots() {
    let mut cluster = healthy(1, 3, 0);
    cluster.blobs = vec![Blob::new(vec![7; 400_000].into())];
    let n = (cluster.leader().unwrap() + 1) % 3;
    for round in 0..3 {
        cluster.isolate(n);
        cluster.run(ms(25_000));
        cluster.cuts.clear();
        let (restores, before) = (cluster.restores, cluster.sent_blob_bytes);
        cluster.expect_health(3, ms(1000));
        assert!(cluster.restores > restores);
        let sent = cluster.sent_blob_bytes - before;
        assert!(if round == 0 { sent > 400_000 } else { sent == 0 }, "{sent}");
    }
}

#[test]
fn a_snapshot_goes_on_where_it_was_when_its_link_broke() {
    const BYTES: usize = 64 << 20;
    for restarts in [false, true] {
        let mut cluster = healthy(1, 3, 0);
        (cluster.settings.chunk_bytes, cluster.keeps_tokens) = (1 << 20, true);
        for n in 0..3 {
            cluster.kill(n);
            cluster.start(n);
        }
        cluster.expect_health(3, ms(2000));
        let n = (cluster.leader().unwrap() + 1) % 3;
        cluster.isolate(n);
        cluster.run(ms(25_000));
        cluster.blobs = vec![Blob::new(vec![7; BYTES].into())];
        (cluster.busy, cluster.max_delay) = (false, ms(50));
        cluster.cuts.clear();
        let (restores, before) = (cluster.restores, cluster.sent_blob_bytes);
        cluster.run_until(ms(5000), |c| c.sent_blob_bytes > before + BYTES / 2).unwrap();
        if restarts {
            // It has forgotten what it had, so the rest would be of no use.
            cluster.kill(n);
            cluster.start(n);
        } else {
            cluster.break_all_links(n);
        }
        let broke_at = cluster.sent_blob_bytes;
        cluster.run_until(ms(5000), |c| c.restores > restores).unwrap();
        let (sent, most) = (cluster.sent_blob_bytes - broke_at, if restarts { 11 } else { 6 });
        assert!(sent < most * BYTES / 8, "{sent}");
    }
}

#[test]
fn a_spare_whose_disk_hangs_while_it_catches_up_makes_way_for_another() {
    for hung in [3, 4] {
        let mut cluster = healthy(1, 3, 2);
        let sound = 7 - hung;
        cluster.kill(sound);
        cluster.machines[hung].sync_time = ms(1_000_000);
        cluster.power_off((cluster.leader().unwrap() + 1) % 3);
        cluster.run(ms(6000));
        cluster.start(sound);
        cluster.expect_health(3, ms(10_000));
        assert!(cluster.process(sound).consensus.is_voter());
    }
}

#[test]
fn a_blob_that_arrives_damaged_is_not_installed() {
    let mut cluster = healthy(1, 3, 0);
    cluster.blobs = vec![Blob::new(vec![7; 400].into())];
    cluster.run(ms(5000));
    cluster.tamper = Some(|_, frame| {
        let mut frame = frame.to_vec();
        frame.windows(100).position(|it| it == [7; 100]).inspect(|&at| frame[at + 50] = 6);
        frame.into()
    });
    let n = (cluster.leader().unwrap() + 1) % 3;
    cluster.restart_on(n, Saved::default());
    cluster.run(ms(500));
    assert!(cluster.machines[n].disk.saved.is_blank());
    // Nothing is applied while frames are altered, so only the disk can show what follows.
    cluster.tamper = Some(|_, frame| frame);
    cluster.run_until(ms(1000), |c| c.machines[n].disk.saved.snapshot.is_some()).unwrap();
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
