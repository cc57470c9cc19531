//! Banks that are new or restored, and the folders and replicas that are left from before.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::*;
use crate::replicas::{Site, copy};

#[test]
fn an_image_of_a_new_banks_folder_founds_it_only_if_an_operator_says_so() {
    let turn = Turn::take();
    let seats = [(); 3].map(|()| free_address());
    let (all, dir) = (seats.join(","), |n: usize| turn.path(&format!("seat-{n}")));
    run(allback(&format!("bank create --json --peers {all} --dir")).arg(dir(0))).json();
    copy(&dir(0), &turn.path("image"));
    let start = || {
        let bank = |n: usize| allback(&format!("bank --listen {} --dir", seats[n]));
        [0, 1, 2].map(|n| Process::start(bank(n).arg(dir(n))))
    };
    let allow = |dir: &Path| run(allback("bank first-start --json --dir").arg(dir));
    let replicas = start();
    drop(connect(&all));
    allow(&dir(0)).assert_error("awaits no first start");

    drop(replicas);
    (0..3).for_each(|n| fs::remove_dir_all(dir(n)).unwrap());
    fs::rename(turn.path("image"), dir(0)).unwrap();
    let _replicas = start();
    await_need_of_a_first_start(&all);
    allow(&dir(1)).assert_error("awaits no first start");
    allow(&dir(0)).json();
    connect(&all);
}

/// Kills its process just before that removes a part of a right for the `$NTH` time.
const KILL_AT_A_REMOVAL: &str = r#"
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int unlink(const char *path) {
    static int count;
    if (strstr(path, "first-start") && ++count == atoi(getenv("NTH"))) raise(SIGKILL);
    return unlinkat(AT_FDCWD, path, 0);
}
"#;

#[test]
fn a_founder_that_is_killed_as_it_spends_its_right_leaves_none_to_an_image() {
    let turn = Turn::take();
    let library = preloadable(&turn, KILL_AT_A_REMOVAL);
    for nth in ["1", "2"] {
        let seats = [(); 3].map(|()| free_address());
        let (all, dir) = (seats.join(","), |n: usize| turn.path(&format!("{nth}-{n}")));
        let bank = |n: usize| {
            let mut bank = allback(&format!("bank --listen {} --dir", seats[n]));
            bank.arg(dir(n));
            bank
        };
        run(allback(&format!("bank create --json --peers {all} --dir")).arg(dir(0))).json();
        copy(&dir(0), &turn.path("image"));
        let others = [1, 2].map(|n| Process::start(&mut bank(n)));
        assert_eq!(run(bank(0).env("LD_PRELOAD", &library).env("NTH", nth)).code, None);
        let founder = Process::start(&mut bank(0));
        connect(&all).submit_json("job", "unknown", "{}").unwrap();

        drop((founder, others));
        (0..3).for_each(|n| fs::remove_dir_all(dir(n)).unwrap());
        fs::rename(turn.path("image"), dir(0)).unwrap();
        let _replicas = [0, 1, 2].map(|n| Process::start(&mut bank(n)));
        await_need_of_a_first_start(&all);
    }
}

fn await_need_of_a_first_start(join: &str) {
    within(60, "it says what it waits for", || {
        let status =
            run(&mut allback(&format!("status --json --connect-timeout 2s --join {join}")));
        assert_ne!(status.code, Some(0), "the bank was founded again: {}", status.stdout);
        serde_json::from_str::<Value>(&status.stdout).unwrap()["waits"][0]["kind"] == "first_start"
    });
}

#[test]
fn a_new_bank_starts_as_another_user_than_its_creator() {
    found_as_another_user(54321);
}

#[test]
fn a_stranger_can_neither_destroy_nor_renew_the_right_that_root_has_made() {
    found_as_another_user(0);
}

/// A third user writes to whatever it finds in shared memory, before the start and after it.
fn found_as_another_user(creator: u32) {
    // A shared memory of its own keeps that user from the other tests.
    let script = r#"
        mount -t tmpfs tmpfs /dev/shm; cd /dev/shm; cp "$0" allback
        as() { user=$1; shift; setpriv --reuid $user --regid $user --clear-groups "$@"; }
        meddle() { as 54323 sh -c "for it in allback-first*/* allback-first*; do $1; done" || true; }
        start() {
            chown -R 54322 data; pids=
            for seat in $(echo $2 | tr , ' '); do
                setpriv --reuid 54322 ./allback bank --listen $seat --dir data/$seat & pids="$pids $!"
            done
        }
        mkdir -m 777 data; as $1 ./allback bank create --peers $2 --dir data/${2%%,*}
        cp -a data image
        meddle 'truncate -c -s 0 $it; rm -rf $it'
        start "$@"
        ./allback status --join $2 --connect-timeout 30s
        kill -9 $pids; wait; rm -r data; mv image data
        meddle 'echo 1 >$it'
        start "$@"
        until ./allback status --json --join $2 --connect-timeout 5s >said; do
            grep -q first_start said && exit
        done
        exit 1"#;
    let isolated = |script: &str| {
        let mut sh = Command::new("unshare");
        sh.args(["--mount", "--pid", "--fork", "--kill-child", "sh", "-ec", script, ALLBACK]);
        sh.env_remove("ALLBACK_JOIN").env_remove("ALLBACK_CREDENTIALS");
        sh
    };
    if run(&mut isolated("setpriv --reuid 54321 true")).code != Some(0) {
        return;
    }
    let _turn = Turn::take();
    let seats = [(); 3].map(|()| free_address()).join(",");
    let ran = run(isolated(script).args([creator.to_string(), seats]));
    assert_eq!(ran.code, Some(0), "{}\n{}", ran.stdout, ran.stderr);
}

#[test]
fn images_of_a_restore_do_not_count_on_an_empty_folder() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    site.back_up();
    restore(&turn, &site, &[0, 1]);
    fs::remove_dir_all(site.dir(0, 2)).unwrap();
    copy(&site.root(), &turn.path("images"));
    site.run_all();
    drop(connect(&site.join()));

    site.running.clear();
    fs::remove_dir_all(site.root()).unwrap();
    fs::rename(turn.path("images"), site.root()).unwrap();
    site.run_all();
    site.expect_wait("status --connect-timeout 2s", "seats_folders");
}

#[test]
fn a_folder_that_is_left_from_an_earlier_restore_under_that_name_is_named() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    site.back_up();
    restore(&turn, &site, &[0, 1, 2]);
    site.run_all();
    site.ask("submit --json later t 0").json();
    eventually("every seat has that", || {
        site.ask("status --json").stdout.matches(r#""healthy":true"#).count() == 3
    });

    site.running.clear();
    restore(&turn, &site, &[0, 1]);
    site.run_all();
    let wait = site.expect_wait("status --connect-timeout 2s", "right_folder");
    assert!(wait.to_string().contains(&site.addresses[0][2]), "{wait}");
    site.stop(0, 2);
    fs::remove_dir_all(site.dir(0, 2)).unwrap();
    site.run(0, 2);
    assert_eq!(site.ask("status --json").json()["jobs"], serde_json::json!([]));
}

#[test]
fn a_restored_bank_says_that_it_waits_for_the_first() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    site.back_up();
    site.generation += 1;
    let mut restore = allback("restore --json --name monday --dir");
    run(restore.args([site.root(), turn.path("backup")])).json();
    (0..3).for_each(|seat| site.run(1, seat));
    let both = site.addresses.concat().join(",");
    let wait = site.expect_wait(&format!("status --connect-timeout 3s --join {both}"), "witnesses");
    assert!(wait.to_string().contains("heard from bank 0"), "{wait}");
}

/// Replaces the folders of these seats by the backup's, always under the same name.
fn restore(turn: &Turn, site: &Site, seats: &[usize]) {
    for &seat in seats {
        fs::remove_dir_all(site.dir(0, seat)).unwrap();
        let backup = turn.path(&format!("backup/bank-0-{seat}"));
        run(allback("restore --json --name monday --dir").args([site.dir(0, seat), backup])).json();
    }
}
