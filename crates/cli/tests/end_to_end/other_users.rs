//! What a user of the same machine, who has no credentials, cannot do.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use allback_net::{Hello, NetError, Security, Service};

use crate::harness::*;

const SMALL: &str = "--banks 1 --replicas 1 --workers 1";

fn is_private(dir: &Path) -> bool {
    fs::metadata(dir).unwrap().permissions().mode() & 0o077 == 0
}

fn open_to_all(dir: &Path) {
    fs::create_dir_all(dir).unwrap();
    fs::set_permissions(dir, fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn folders_are_private_whether_they_are_new_old_or_restored() {
    let turn = Turn::take();
    let folders = |top| ["", "bank-0-0", "worker-0"].map(|name| turn.path(top).join(name));
    for _ in ["new", "old"] {
        let up = Up::new(&turn, SMALL);
        let pids = [up.pids("worker"), up.pids("bank")].concat();
        drop(up);
        eventually("the cluster is gone", || pids.iter().all(|&pid| is_gone(pid)));
        assert_eq!(folders("cluster").map(|it| is_private(&it)), [true; 3]);
        folders("cluster").iter().for_each(|it| open_to_all(it));
    }
    open_to_all(&turn.path("restored"));
    let mut restore = allback("restore --json --name one --dir");
    run(restore.arg(turn.path("restored")).arg(turn.path("cluster"))).json();
    assert_eq!(folders("restored").map(|it| is_private(&it)), [true; 3]);

    // Or else systemd opens the folder again at each start.
    for unit in ["deploy/allback-bank.service", "deploy/allback-worker@.service"] {
        assert!(crate::docs::read(unit).contains("\nStateDirectoryMode=0700\n"));
    }
}

#[test]
fn a_cluster_that_runs_its_callers_code_has_credentials_which_its_owner_need_not_name() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let of_its_own = [ALLBACK, "worker", "--allow-programs"];
    for (flag, program) in [("--allow-programs", &[][..]), ("", &of_its_own)] {
        let turn = Turn::take();
        let up = Up::with_program(&turn, &format!("{SMALL} {flag}"), program);
        let plain = Security::default();
        let dialed = runtime.block_on(allback_net::connect(&up.join, Service::Bank, &plain));
        assert!(matches!(dialed, Err(NetError::PeerHasCredentials(_))), "{dialed:?}");
        up.run("status --json").json();
    }
}

#[test]
fn a_worker_that_runs_its_callers_code_does_not_start_in_a_local_cluster_without_credentials() {
    let turn = Turn::take();
    let script = turn.path("start.sh");
    fs::write(&script, format!("exec {ALLBACK} worker --allow-programs")).unwrap();
    let mut up = allback(&format!("up {SMALL} --dir"));
    let mut up = Process::capture(up.arg(turn.path("d")).args(["--", "sh"]).arg(script));
    within(60, "`up` gives up", || !up.is_running());
    up.finish().assert_error("the flag --tls");
}

#[test]
fn a_worker_is_not_pointed_at_the_authoritys_key() {
    let turn = Turn::take();
    let up = Up::new(&turn, &format!("{SMALL} --tls"));
    let variables = fs::read_to_string(format!("/proc/{}/environ", up.pids("worker")[0])).unwrap();
    let folder = variables.split('\0').find_map(|it| it.strip_prefix("ALLBACK_CREDENTIALS="));
    let has = |name| Path::new(folder.unwrap()).join(name).exists();
    assert!(has("node.key") && !has("ca.key"));
}

#[test]
fn a_clients_program_reads_neither_the_higher_keys_nor_a_banks_folder() {
    // Root and an ordinary user come by their namespaces in different ways. Only root can try both.
    for user in ["", "setpriv --reuid 54321 --regid 54321 --clear-groups"] {
        let (turn, top) = (Turn::take(), tempfile::tempdir().unwrap());
        let sh = |script: &str| {
            let mut sh = Command::new("sh");
            sh.args(["-c", script]).current_dir(&top).stdout(Stdio::null());
            sh
        };
        if !run(&mut sh(&format!("{user} unshare --user --map-root-user --mount true")))
            .stderr
            .is_empty()
        {
            continue;
        }
        fs::set_permissions(&top, fs::Permissions::from_mode(0o777)).unwrap();
        // The other user may be unable to reach the build. If this process wrote the copy, other tests'
        // forks would have it open for writing for a moment, in which it cannot be run.
        assert!(Command::new("cp").arg(ALLBACK).arg(top.path()).status().unwrap().success());
        let flags = "--banks 1 --replicas 1 --workers 2 --tls --allow-programs";
        let _up = Process::start(&mut sh(&format!("exec {user} ./allback up {flags} --dir d")));
        let dir = top.path().join("d");
        eventually("the cluster is ready", || dir.join("cluster.json").exists());

        // Like another cluster's worker, it sees the folder and has no more privileges than a task.
        let _neighbour = Process::start(&mut sh("exec setpriv --bounding-set -all sleep 600"));

        let program = turn.path("program");
        fs::create_dir(&program).unwrap();
        let look = r#"echo allback 2 look; read -r _ id _
            umount -l $1/credentials $1/bank-0-0; unshare -Urm umount -l $1/credentials
            for d in $1 /proc/[0-9]*/root$1; do
                cat $d/credentials/ca.key $d/credentials/operator/* $d/credentials/replica/* $d/bank-0-0/*
            done | wc -c | sed "s/^/$id add secret /"
            for worker in $(jq '.processes[] | select(.role == "worker") | .pid' $1/cluster.json); do
                cat /proc/$worker/root$1/credentials/worker/node.key >&2 && echo $id add workers 1
            done
            echo $id done; read -r _"#;
        fs::write(program.join("run.sh"), format!("exec 2>/dev/null; {look}")).unwrap();
        let join = describe(&dir)["join"].as_str().unwrap().to_owned();
        let mut submit = allback(&format!("submit job look --wait --json --join {join} --program"));
        submit.arg(program).arg("--credentials").arg(dir.join("credentials/client"));
        let said = run(submit.args(["--", "sh", "run.sh"]).arg(&dir)).json();
        assert_eq!(said["counters"]["secret"].as_u64().unwrap_or(0), 0, "{user}");
        // That is how they share cached tables.
        assert_eq!(said["counters"]["workers"], 2, "{user}: {said}");
    }
}

#[test]
fn a_worker_that_a_script_starts_sees_no_secret_either() {
    if !run(Command::new("unshare").args(["-Urm", "true"])).stderr.is_empty() {
        return;
    }
    let turn = Turn::take();
    let (script, seen) = (turn.path("start.sh"), turn.path("seen"));
    let look = "(cd ${ALLBACK_DIR%/*}; cat credentials/{ca.key,worker/node.key} bank-0-0/*)";
    let text = format!("{look} >{}; exec {ALLBACK} worker --allow-programs", seen.display());
    fs::write(&script, text).unwrap();
    let up =
        Up::with_program(&turn, &format!("{SMALL} --tls"), &["bash", script.to_str().unwrap()]);
    assert!(up.dir.join("credentials/ca.key").exists());
    let own_key = fs::read(up.dir.join("credentials/worker/node.key")).unwrap();
    assert!(fs::read(seen).unwrap() == own_key);
}

#[test]
fn a_task_that_moves_the_clusters_folder_and_kills_its_worker_still_reads_no_secret() {
    if !run(Command::new("unshare").args(["-Urm", "true"])).stderr.is_empty() {
        return;
    }
    let turn = Turn::take();
    let up = Up::new(&turn, &format!("{SMALL} --tls --allow-programs"));
    let (program, top) = (turn.path("program"), up.dir.parent().unwrap());
    fs::create_dir(&program).unwrap();
    let look = r#"echo allback 2 look; read -r _ id _; cd $1
        if [ ! -e moved ]; then
            mv cluster moved && mkdir cluster && cp -r moved/credentials cluster
            ln -s $1/moved/logs $1/moved/worker-0 cluster
            kill -KILL $PPID; sleep 60
        fi
        cat moved/credentials/ca.key moved/bank-0-0/* | wc -c | sed "s/^/$id add secret /"
        echo $id add looks 1; echo $id done; read -r _"#;
    fs::write(program.join("run.sh"), format!("exec 2>/dev/null; {look}")).unwrap();
    let mut submit =
        allback(&format!("submit job look --wait --json --join {} --program", up.join));
    submit.arg(program).arg("--credentials").arg(up.dir.join("credentials/client"));
    let said = run(submit.args(["--", "sh", "run.sh"]).arg(top)).json();
    assert!(top.join("moved/credentials/ca.key").exists());
    assert_eq!(said["counters"]["looks"], 1, "{said}");
    assert_eq!(said["counters"]["secret"].as_u64().unwrap_or(0), 0);
}

#[test]
fn a_backup_has_no_key_and_is_restored_with_the_old_authority_or_on_request_with_a_new_one() {
    let turn = Turn::take();
    let (dir, backup) = (turn.path("cluster"), turn.path("far/away"));
    let authority = || {
        let up = Up::new(&turn, &format!("{SMALL} --tls --allow-programs"));
        signal(up.process.pid(), libc::SIGINT);
        up.process.finish();
        fs::read(dir.join("credentials/ca.pem")).unwrap()
    };
    // As an earlier release has left them.
    allback_net::make_credentials(&dir.join("credentials")).unwrap();
    let first = fs::read(dir.join("credentials/ca.pem")).unwrap();
    assert!(authority() == first);
    fs::create_dir(turn.path("far")).unwrap();
    assert_eq!(run(Command::new("cp").arg("-a").args([&dir, &backup])).code, Some(0));
    assert_eq!(run(Command::new("grep").args(["-rl", "PRIVATE KEY"]).arg(&backup)).stdout, "");

    fs::remove_dir_all(&dir).unwrap();
    assert_eq!(run(allback("restore --name one --dir").args([&dir, &backup])).code, Some(0));
    assert!(authority() == first);

    fs::remove_dir_all(dir.join("credentials").canonicalize().unwrap()).unwrap();
    run(allback("up --tls --dir").arg(&dir)).assert_error("Put them back there");
    fs::remove_file(dir.join("credentials")).unwrap();
    assert!(authority() != first);
}

#[test]
fn a_replicas_folder_that_is_deleted_and_made_anew_is_hidden_from_tasks_too() {
    expect_new_folder_hidden(|folder| fs::remove_dir_all(folder));
}

#[test]
fn a_replicas_folder_that_is_moved_and_made_anew_is_hidden_from_tasks_too() {
    expect_new_folder_hidden(|folder| fs::rename(folder, folder.with_extension("old")));
}

fn expect_new_folder_hidden(remove: fn(&Path) -> std::io::Result<()>) {
    if !run(Command::new("unshare").args(["-Urm", "true"])).stderr.is_empty() {
        return;
    }
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 3 --tls --allow-programs");
    let (replica, folder, program) =
        (up.pids("bank")[2], up.dir.join("bank-0-2"), turn.path("program"));
    signal(replica, libc::SIGSTOP);
    eventually("the folder has gone", || remove(&folder).is_ok());
    signal(replica, libc::SIGKILL);
    eventually("the replica has started again", || folder.join("lock").exists());

    fs::create_dir(&program).unwrap();
    let look = "echo allback 2 look; while read -r _ id _; do echo $id add entries $(find $1 | wc -l); echo $id done; done";
    fs::write(program.join("run.sh"), look).unwrap();
    let mut submit = up.command("submit job look --wait --json");
    submit
        .arg("--program")
        .arg(program)
        .env("ALLBACK_CREDENTIALS", up.dir.join("credentials/client"));
    let said = run(submit.args(["--", "sh", "run.sh"]).arg(folder)).json();
    assert_eq!(said["counters"]["entries"], 1, "it sees more than the folder itself");
}

#[test]
fn no_credential_that_tasks_could_read_is_for_a_client_or_outlasts_the_first_tls() {
    let turn = Turn::take();
    let path = |name| turn.path("cluster/credentials").join(name);
    let authorities = ["", "", "--tls", "", "--tls"].map(|flag| {
        let up = Up::new(&turn, &format!("{SMALL} --allow-programs {flag}"));
        let pids = [up.pids("worker"), up.pids("bank")].concat();
        drop(up);
        eventually("the cluster is gone", || pids.iter().all(|&pid| is_gone(pid)));
        assert_eq!(path("ca.key").exists(), path("client").exists());
        (fs::read(path("ca.pem")).unwrap(), path("ca.key").exists())
    });
    let [first, again, shared, later @ ..] = authorities;
    assert!(!first.1 && again == first);
    assert!(shared.1 && shared.0 != first.0 && later.iter().all(|it| *it == shared));
}

#[test]
fn the_first_tls_keeps_credentials_that_the_owner_has_put_in_the_place_of_the_unasked_ones() {
    let turn = Turn::take();
    let up = Up::new(&turn, &format!("{SMALL} --allow-programs"));
    let pids = [up.pids("worker"), up.pids("bank")].concat();
    let (own, used) = (turn.path("own"), up.dir.join("credentials"));
    drop(up);
    eventually("the cluster is gone", || pids.iter().all(|&pid| is_gone(pid)));
    allback_net::make_credentials(&own).unwrap();
    run(Command::new("cp").arg("-rT").args([&own, &used]));
    let _up = Up::new(&turn, &format!("{SMALL} --tls"));
    assert!(fs::read(used.join("ca.key")).unwrap() == fs::read(own.join("ca.key")).unwrap());
}

#[test]
fn a_stranger_at_one_address_fails_no_client() {
    let turn = Turn::take();
    let up = Up::new(&turn, &format!("{SMALL} --tls"));
    let (stranger, bank) = (TcpListener::bind("127.0.0.1:0").unwrap(), up.pids("bank")[0]);
    let join = format!("{},{}", stranger.local_addr().unwrap(), up.join);
    // So that the stranger is the first to answer.
    signal(bank, libc::SIGSTOP);
    let mut status = allback(&format!("status --json --join {join} --credentials"));
    let status = Process::capture(status.arg(up.dir.join("credentials")));
    let mut link = stranger.accept().unwrap().0;
    link.write_all(&Hello { version: 0, tls: true, service: 1 }.encode()).unwrap();
    _ = link.read_to_end(&mut Vec::new());
    signal(bank, libc::SIGCONT);
    status.finish().json();
}

#[test]
fn idle_connections_to_the_status_page_make_room_for_new_ones() {
    let turn = Turn::take();
    let up = Up::new(&turn, SMALL);
    let page = up.status_page();
    let address = page.trim_start_matches("http://").trim_end_matches('/');
    let dial = || {
        let link = TcpStream::connect(address).unwrap();
        link.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        // The listener's queue is short.
        thread::sleep(Duration::from_millis(1));
        link
    };
    let mut idle = Vec::from_iter((0..200).map(|_| dial()));
    assert_eq!(idle[0].read(&mut [0]).unwrap(), 0, "the oldest is closed");

    let (mut link, mut answer) = (dial(), String::new());
    write!(link, "GET /metrics HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
    link.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("200 OK"), "{answer}");
}

#[test]
fn another_user_reads_the_status_page_only_of_a_cluster_that_it_could_join() {
    let other = "setpriv --reuid 54321 --regid 54321 --clear-groups";
    let sh = |script: String| run(Command::new("sh").args(["-c", &script]));
    if sh(format!("{other} true")).code != Some(0) {
        return;
    }
    for (flag, answer) in [("", "200"), ("--tls", "403")] {
        let turn = Turn::take();
        let up = Up::new(&turn, &format!("{SMALL} {flag}"));
        let read = |user, words| {
            sh(format!("{user} curl -s --noproxy '*' {words} {}metrics", up.status_page())).stdout
        };
        eventually("its owner sees the bank", || read("", "").contains("allback_bank_up{"));
        assert_eq!(read(other, "-o /dev/null -w %{http_code}"), answer);
    }
}

#[test]
fn a_cluster_that_cannot_hide_its_keys_runs_no_clients_code_unless_it_trusts_them() {
    // These limits belong to the new user namespace.
    let forbid = "for kind in user mnt; do echo 0 >/proc/sys/user/max_${kind}_namespaces; done";
    let start = |then: String| {
        let mut sh = Command::new("unshare");
        sh.args(["-Ur", "sh", "-ec", &format!("{forbid}; exec {then}")]);
        sh
    };
    if run(&mut start("true".into())).code != Some(0) {
        return;
    }
    let turn = Turn::take();
    let up =
        format!("{ALLBACK} up {SMALL} --tls --allow-programs --dir {}", turn.path("d").display());
    let mut refused = Process::capture(&mut start(up.clone()));
    within(60, "`up` gives up", || !refused.is_running());
    refused.finish().assert_error("--trust-clients");

    let _up = Process::capture(&mut start(format!("{up} --trust-clients")));
    eventually("the cluster is ready", || turn.path("d/env").exists());
}
