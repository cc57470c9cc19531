//! Stories of banks that are new or restored, and of folders from before their first start.

mod cluster;

use allback_consensus::{MemoryDisk, Saved};
use allback_protocol::Restoration;
use allback_protocol::status::Leaving;
use allback_protocol::wait::Need;
use cluster::{Cluster, address, ms};

#[test]
fn a_new_bank_whose_machine_has_rebooted_waits_for_an_operator() {
    let mut cluster = Cluster::new(1, 3, 0);
    cluster.power_off(0);
    cluster.machines[0].may_start = false;
    cluster.start(0);
    expect_no_leader(&mut cluster);
    assert_eq!(cluster.process(0).consensus.need(), Some(Need::FirstStart));
    cluster.consensus(0).allow_first_start();
    cluster.expect_health(3, ms(1000));
}

#[test]
fn a_kill_at_any_moment_of_the_founding_needs_no_operator() {
    for moment in 0..150 {
        let mut cluster = Cluster::new(moment, 3, 0);
        cluster.run(ms(moment / 3));
        cluster.kill(moment as usize % 3);
        cluster.start_all();
        cluster.expect_health(3, ms(3000));
    }
}

#[test]
fn a_power_loss_at_any_moment_of_the_founding_needs_an_operator_only_for_an_empty_folder() {
    for moment in 0..150 {
        let mut cluster = Cluster::new(moment, 3, 0);
        cluster.run(ms(moment / 3));
        (0..3).for_each(|n| cluster.power_off(n));
        let has_note = std::mem::take(&mut cluster.machines[0].may_start);
        let has_empty_folder = cluster.machines.iter().any(|it| it.disk.saved.is_blank());
        cluster.start_all();
        if has_empty_folder {
            expect_no_leader(&mut cluster);
            assert_eq!(cluster.process(0).consensus.need(), Some(Need::FirstStart));
            assert!(has_note, "`first-start` would be refused");
            cluster.consensus(0).allow_first_start();
        }
        cluster.expect_health(3, ms(3000));
    }
}

#[test]
fn a_restore_does_without_a_backup_even_on_slow_disks() {
    for seed in 0..20 {
        let (mut cluster, backup) = backed_up(seed);
        restore(&mut cluster, &backup, &[0, 1]);
        cluster.machines[2].disk = MemoryDisk::default();
        cluster.machines[seed as usize % 3].sync_time = ms(40 * seed);
        (0..3).for_each(|n| cluster.start(n));
        cluster.expect_health(3, ms(20_000));
    }
}

#[test]
fn a_kill_at_any_moment_of_a_restore_that_lacks_a_backup_needs_no_operator() {
    for moment in 0..150 {
        let (mut cluster, backup) = backed_up(moment);
        restore(&mut cluster, &backup, &[0, 1]);
        cluster.machines[2].disk = MemoryDisk::default();
        (0..3).for_each(|n| cluster.start(n));
        cluster.run(ms(moment / 3));
        cluster.kill(moment as usize % 3);
        cluster.start(moment as usize % 3);
        cluster.expect_health(3, ms(5000));
    }
}

#[test]
fn images_of_a_restore_wait_beside_a_folder_that_was_released() {
    for seed in 0..10 {
        let (mut cluster, backup) = backed_up(seed);
        let images = restore(&mut cluster, &backup, &[0, 1, 2]);
        cluster.start_all();
        cluster.expect_health(3, ms(2000));
        cluster.consensus(2).give_notice();
        cluster.run_until(ms(5000), |c| c.process(2).leaving == Some(Leaving::Released)).unwrap();
        (0..4).for_each(|n| cluster.kill(n));
        (0..2).for_each(|n| cluster.restart_on(n, images[n].clone()));
        cluster.restart_on(2, Saved::default());
        expect_no_leader(&mut cluster);
        assert_eq!(cluster.process(0).consensus.need(), Some(Need::SeatsFolders(vec![address(2)])));
    }
}

#[test]
fn one_image_of_a_restore_is_an_old_disk_like_any_other() {
    for seed in 0..10 {
        let (mut cluster, backup) = backed_up(seed);
        let images = restore(&mut cluster, &backup, &[0, 1, 2]);
        cluster.start_all();
        cluster.expect_progress(ms(2000));
        (0..4).for_each(|n| cluster.power_off(n));
        cluster.machines[0].disk = MemoryDisk::new(images[0].clone());
        cluster.start_all();
        cluster.expect_health(3, ms(2000));
    }
}

#[test]
fn a_folder_of_an_earlier_restore_under_that_name_neither_leads_nor_joins() {
    for seed in 0..10 {
        let (mut cluster, backup) = backed_up(seed);
        let backed_up = cluster.history.len();
        restore(&mut cluster, &backup, &[0, 1, 2]);
        (0..3).for_each(|n| cluster.start(n));
        cluster.run(ms(1000));
        let later = cluster.history[backed_up];
        restore(&mut cluster, &backup, &[0, 1]);
        // There are two histories from now on.
        cluster.may_halt = true;
        (0..3).for_each(|n| cluster.start(n));
        expect_no_leader(&mut cluster);
        assert_eq!(cluster.process(0).consensus.need(), Some(Need::RightFolder(address(2))));

        let leftover = cluster.machines[2].disk.saved.clone();
        cluster.restart_on(2, Saved::default());
        cluster.expect_health(3, ms(3000));
        cluster.restart_on(2, leftover.clone());
        cluster.run(ms(2000));
        cluster.expect_progress(ms(1000));
        assert_eq!(cluster.machines[2].disk.saved, leftover);
        assert!(!cluster.process(0).state.contains(&later));
    }
}

#[test]
fn a_folder_that_is_restored_after_the_start_is_filled_by_the_leader() {
    let (mut cluster, backup) = backed_up(1);
    let images = restore(&mut cluster, &backup, &[0, 1, 2]);
    (0..2).for_each(|n| cluster.start(n));
    cluster.run(ms(500));
    cluster.declare_gone(2, &[]);
    cluster.expect_progress(ms(2000));
    cluster.restart_on(2, images[2].clone());
    cluster.expect_health(3, ms(2000));
}

fn expect_no_leader(cluster: &mut Cluster) {
    assert_eq!(cluster.run_until(ms(5000), |c| c.leader().is_some()), None);
}

/// A bank of three seats and a spare that has run and is off, and the disks of its seats.
fn backed_up(seed: u64) -> (Cluster, Vec<Saved>) {
    let mut cluster = Cluster::new(seed, 3, 1);
    cluster.run(ms(1000));
    cluster.busy = false;
    cluster.run(ms(500));
    cluster.busy = true;
    (0..4).for_each(|n| cluster.kill(n));
    let backup = cluster.machines[..3].iter().map(|it| it.disk.saved.clone()).collect();
    (cluster, backup)
}

/// Ends all replicas and restores these seats, always under the same name. Gives their new disks.
fn restore(cluster: &mut Cluster, backup: &[Saved], seats: &[usize]) -> Vec<Saved> {
    (0..4).for_each(|n| cluster.kill(n));
    let restore = |&n: &usize| {
        let saved = backup[n].clone().restored(Restoration::named("monday"), cluster.rng.u64(..));
        let machine = &mut cluster.machines[n];
        (machine.disk, machine.may_start) = (MemoryDisk::new(saved.clone()), true);
        saved
    };
    seats.iter().map(restore).collect()
}
