//! Whatever grows at a bank whose disk is small, its replica goes on.

use std::path::Path;
use std::process::Command;

use allback::{BankId, Client};

use crate::harness::*;
use crate::homes::name_at;
use crate::spill::mount_small_disk;

/// Each task makes so many children or results of a megabyte.
const PROVER: &str = r#"echo allback 2 spawner emitter
    while read -r _ id kind _ _ n; do
        case $kind in
            spawner) printf "$id spawn unknown : %01000000d\n" $(seq $n);;
            emitter) printf "$id emit : \"$id %01000000d\"\n" $(seq $n);;
        esac
        echo $id done
    done"#;

/// Runs a `story` on `banks` of one replica each. The disk of the first has so many MiB free.
fn with_free(mib: u32, banks: u16, story: impl FnOnce(&Client, &Path) + Send) {
    let turn = Turn::take();
    let on_small_disk = || {
        let disk = turn.path("cluster/bank-0-0");
        if !mount_small_disk(&disk) {
            return eprintln!("skipped: this user may not mount a file system");
        }
        let program = [ALLBACK, "worker", "--", "sh", "-c", PROVER];
        let flags = format!("--banks {banks} --replicas 1 --workers 1 --slots 1");
        let up = Up::with_program(&turn, &flags, &program);
        let mut take = Command::new("fallocate");
        take.args(["-l", &format!("{}M", 1024 - mib)]).arg(disk.join("other"));
        assert_eq!(run(&mut take).code, Some(0));
        let (client, replicas) = (up.client(), up.pids("bank"));
        story(&client, &disk);
        assert_eq!(up.pids("bank"), replicas);
    };
    // The disk goes with its thread, so that the folder can be deleted afterwards.
    std::thread::scope(|threads| _ = threads.spawn(on_small_disk));
}

fn volumes_mib(disk: &Path) -> u64 {
    let files = disk.join("volumes").read_dir().into_iter().flatten().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum::<u64>() >> 20
}

#[test]
fn the_children_of_one_run_fail_their_job() {
    with_free(400, 1, |client, _| {
        let reason = failure(&client.submit_json("large", "spawner", "500").unwrap());
        assert!(reason.contains("its disk, which is nearly full"), "{reason}");
        eventually("jobs are taken", || client.submit_json("small", "emitter", "1").is_ok());
        assert_eq!(done(&client.job("small").unwrap()).results, 1);
    });
}

#[test]
fn jobs_that_fail_for_room_keep_few_results_and_new_ones_are_refused_until_they_are_deleted() {
    with_free(400, 1, |client, _| {
        let mut jobs = Vec::new();
        let refusal = loop {
            // Small ones fill what the large ones leave.
            let megabytes = if jobs.len() < 5 { "100" } else { "4" };
            match client.submit_json(&format!("job-{}", jobs.len()), "emitter", megabytes) {
                Ok(job) => {
                    eventually("it ends", || job.status().unwrap().verdict.is_some());
                    jobs.push(job);
                }
                Err(error) => break error.to_string(),
            }
        };
        assert!(refusal.contains("must stay free on the disks"), "{refusal}");
        jobs.into_iter().for_each(|job| job.delete().unwrap());
        eventually("jobs are taken", || client.submit_json("next", "emitter", "1").is_ok());
        assert_eq!(done(&client.job("next").unwrap()).results, 1);
    });
}

#[test]
fn a_job_that_is_deleted_gives_back_its_room_though_others_stay() {
    with_free(1000, 1, |client, disk| {
        for name in ["a", "b", "c", "d"] {
            done(&client.submit_json(name, "emitter", "50").unwrap());
        }
        eventually("their results are in files", || volumes_mib(disk) > 150);
        client.job("a").unwrap().delete().unwrap();
        eventually("its files have gone", || volumes_mib(disk) < 150);
    });
}

#[test]
fn a_retirement_waits_until_its_results_fit_on_the_disk_of_the_first_bank() {
    with_free(600, 2, |client, _| {
        let job = client.submit_json(&name_at(client, 1, "job"), "emitter", "100").unwrap();
        assert_eq!(done(&job).id.home(), BankId(1));

        client.retire_bank(BankId(1)).unwrap();
        let waits = || client.status().unwrap().waits.into_iter();
        eventually("it waits for room", || waits().any(|it| it.kind() == "room"));
        job.delete().unwrap();
        eventually("it has retired", || {
            client.membership().unwrap().removals.values().all(|stage| stage.is_out())
        });
    });
}

#[test]
fn a_submit_outlasts_a_disk_that_is_full_for_a_moment() {
    with_free(50, 1, |client, disk| {
        eventually("the bank knows", || {
            client.status().unwrap().banks[0].replicas[0].is_out_of_room
        });
        std::thread::scope(|threads| {
            threads.spawn(|| {
                std::thread::sleep(std::time::Duration::from_secs(2));
                std::fs::remove_file(disk.join("other")).unwrap();
            });
            assert_eq!(done(&client.submit_json("job", "emitter", "1").unwrap()).results, 1);
        });
    });
}
