//! What each role's credentials allow, and their revocation. The black-box check forges the messages.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use allback::credential::Role;
use allback::status::EventKind;
use allback::{Client, ClientOptions};
use allback_net::{Connection, Listener, NetError, Security, Service};

use crate::api::expect_tree;
use crate::harness::*;
use crate::tasks::{Do, Gate};

fn folder(up: &Up, name: &str) -> PathBuf {
    up.dir.join("credentials").join(name)
}

fn run_as(up: &Up, name: &str, args: &str) -> Ran {
    run(up.command(args).arg("--credentials").arg(folder(up, name)))
}

fn add(up: &Up, name: &str, role: &str) -> PathBuf {
    run(allback(&format!("credentials --json --add {name} --role {role}")).arg(folder(up, "")))
        .json();
    folder(up, name)
}

fn revoke(up: &Up, name: &str) -> Ran {
    run_as(up, "", &format!("revoke --json {}", folder(up, name).display()))
}

fn client(up: &Up, credentials: &Path) -> Client {
    let credentials = Some(credentials.into());
    Client::connect(ClientOptions { credentials, ..ClientOptions::new(up.join.split(',')) })
        .unwrap()
}

#[test]
fn each_command_needs_its_role() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 2 --workers 2 --tls");
    let submit = r#"submit job fanout {"seed":1,"tasks":9,"keyed":false} --wait --json"#;
    for role in ["watcher", "worker"] {
        run_as(&up, role, submit).assert_error(&format!("the role {role} do not allow"));
    }
    run_as(&up, "client", submit).json();
    run_as(&up, "watcher", "status job --json").json();
    run_as(&up, "client", "retire 1").assert_error("the role client do not allow");
    run_as(&up, "client", "stop").assert_error("their role is client, and this needs operator");
    for role in ["watcher", "client", "worker"] {
        let drain = format!("drain {}", allback_net::host_name());
        run_as(&up, role, &drain).assert_error(&format!("the role {role} do not allow"));
    }
    run_as(&up, "client", "worker").assert_error("their role is client, and this needs worker");
    let replica = format!("bank --dir {}", turn.path("replica").display());
    run_as(&up, "worker", &replica).assert_error("their role is worker, and this needs replica");
    revoke(&up, "replica").assert_error("stop it, or restart it with another");
    revoke(&up, "operator").assert_error("another operator");
    run_as(&up, "operator", "retire 1 --json").json();
    assert_eq!(run_as(&up, "operator", "stop --json").json()["banks"], 1);
}

#[test]
fn a_worker_and_a_client_are_revoked_while_a_job_runs_and_stay_so_after_a_restart() {
    let turn = Turn::take();
    let flags = "--banks 2 --workers 4 --slots 2 --tls";
    let (up, gate) = (Up::with_test_tasks(&turn, flags), Gate::new(&turn, "gate"));
    let (operator, alice) =
        (client(&up, &folder(&up, "")), client(&up, &add(&up, "alice", "client")));
    let mut stolen = Command::new(std::env::current_exe().unwrap());
    stolen.args(["--exact", "tasks::worker_program", "--ignored", "--nocapture"]);
    stolen.envs([("ALLBACK_JOIN", &*up.join), ("ALLBACK_BANK", "1"), ("ALLBACK_SLOTS", "8")]);
    let mut stolen =
        Process::capture(stolen.env("ALLBACK_CREDENTIALS", add(&up, "stolen", "worker")));
    let workers = || operator.status().unwrap().banks.into_iter().flat_map(|bank| bank.workers);
    eventually("it has joined", || workers().any(|worker| worker.pid == stolen.pid()));
    let before: Vec<_> = workers().map(|worker| worker.id).collect();

    let tree = alice.submit("tree", &Do::tree(12, 20)).unwrap();
    eventually("it works", || workers().any(|it| it.pid == stolen.pid() && it.tasks > 0));
    revoke(&up, "stolen").json();
    within(10, "it has stopped", || !stolen.is_running());
    let last_words = stolen.finish().stderr;
    assert!(last_words.contains("Revoked"), "{last_words}");
    // It knew the secrets of their datagrams.
    eventually("the others have new identities", || {
        workers().filter(|worker| !before.contains(&worker.id)).count() == 4
    });

    let waiting = alice.submit("waiting", &Do::Wait(gate.clone())).unwrap();
    revoke(&up, "alice").json();
    let is_revoked = |error: allback::Error| error.to_string().contains("have been revoked");
    assert!(waiting.wait().is_err_and(is_revoked));
    assert!(alice.submit("more", &Do::tree(1, 0)).is_err_and(is_revoked));
    gate.open();
    done(&operator.job("waiting").unwrap());
    expect_tree(&operator.job(tree.name()).unwrap(), 12);
    let fences = operator.events(false).filter(|it| {
        matches!(it.as_ref().unwrap().kind, EventKind::Fenced { worker, .. } if before.contains(&worker))
    });
    assert_eq!(fences.count(), 1);

    drop((operator, up));
    let up = Up::with_test_tasks(&turn, flags);
    run_as(&up, "alice", "status").assert_error("have been revoked");
    run_as(&up, "client", "status --json").json();
}

#[test]
fn a_replica_is_shut_out_once_its_credential_is_revoked_and_returns_with_another() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1 --tls");
    let (operator, address) = (client(&up, &folder(&up, "")), free_address());
    let spare = |credentials: &Path| {
        let mut bank = allback(&format!("bank --listen {address} --peers {} --dir", up.join));
        Process::start(bank.arg(turn.path("spare")).arg("--credentials").arg(credentials))
    };
    let is_heard = || {
        let mut replicas = operator.status().unwrap().banks.into_iter().flat_map(|it| it.replicas);
        replicas.any(|replica| replica.address == address && replica.healthy)
    };
    let old = add(&up, "old", "replica");
    let running = spare(&old);
    eventually("the spare has joined", is_heard);
    drop(running);
    revoke(&up, "old").json();
    eventually("it is missed", || !is_heard());

    let running = spare(&old);
    let log = up.dir.join("logs/bank-0-0.log");
    eventually("it is turned away", || fs::read_to_string(&log).unwrap().contains("is revoked"));
    assert!(!is_heard());
    drop(running);
    let _running = spare(&add(&up, "new", "replica"));
    eventually("it is back", is_heard);
}

#[test]
fn a_running_replicas_credential_is_not_revoked_though_its_bank_has_no_leader() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1 --tls");
    let (operator, own) = (client(&up, &folder(&up, "")), add(&up, "own", "replica"));
    let addresses = [(); 3].map(|()| free_address());
    let mut create = allback(&format!("bank create --bank 1 --peers {}", addresses.join(",")));
    assert_eq!(run(create.arg("--dir").arg(turn.path(&addresses[0]))).code, Some(0));
    let start = |address: &String| {
        let peers = addresses.join(",");
        let mut bank = up.command(&format!("bank --bank 1 --listen {address} --peers {peers}"));
        Process::start(bank.arg("--dir").arg(turn.path(address)).arg("--credentials").arg(&own))
    };
    let mut replicas = Vec::from_iter(addresses.iter().map(start));
    eventually("the bank has joined", || operator.status().unwrap().banks.len() == 2);
    replicas.truncate(1);
    eventually("it is missed", || operator.status().unwrap().unreachable.len() == 1);
    revoke(&up, "own").assert_error("stop it, or restart it with another");
}

#[test]
fn a_first_start_that_is_killed_leaves_no_half_made_credentials() {
    let turn = Turn::take();
    let dir = turn.path("cluster");
    let first = Process::start(allback("up --banks 1 --workers 1 --tls --dir").arg(&dir));
    while !dir.join("credentials").exists() {}
    drop(first);
    drop(Up::new(&turn, "--banks 1 --workers 1 --tls"));
}

#[test]
fn a_process_that_starts_while_its_bank_is_down_lets_no_revoked_caller_in() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1 --tls");
    let (stolen, thief) = (add(&up, "stolen", "replica"), add(&up, "thief", "client"));
    revoke(&up, "stolen").json();
    revoke(&up, "thief").json();
    let replica = up.join.split(',').next().unwrap().to_owned();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    // What ends a connection on which the caller says nothing, once anybody listens.
    let knock = |address: &str, service, credentials: &Path| {
        let security = Security::load(Some(credentials), &Role::ALL).unwrap();
        runtime.block_on(async {
            allback_net::connect(address, service, &security).await.ok()?.recv().await.err()
        })
    };
    let is_shut_out = || matches!(knock(&replica, Service::Bank, &thief), Some(NetError::Revoked));
    eventually("that replica has heard", is_shut_out);
    let (all, dir, join) = (folder(&up, ""), up.dir.clone(), up.join.clone());
    drop(up);
    eventually("it has stopped", || std::net::TcpStream::connect(&replica).is_err());

    // It has lost its log, and would take one from any leader.
    for file in fs::read_dir(dir.join("bank-0-0")).unwrap().flatten() {
        if file.file_name().to_string_lossy().contains("log") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    let mut bank = allback(&format!("bank --listen {replica} --peers {join} --dir"));
    let _bank = Process::start(bank.arg(dir.join("bank-0-0")).arg("--credentials").arg(&all));
    eventually("the replica listens", || std::net::TcpStream::connect(&replica).is_ok());
    assert!(matches!(knock(&replica, Service::Bank, &stolen), Some(NetError::Revoked)));

    let address = free_address();
    let mut worker = allback(&format!("worker --listen {address} --join {join} --dir"));
    let _worker = Process::start(worker.arg(turn.path("new")).arg("--credentials").arg(&all));
    eventually("the worker listens", || std::net::TcpStream::connect(&address).is_ok());
    let security = Security::load(Some(&thief), &Role::ALL).unwrap();
    assert!(runtime.block_on(ask_for_a_table(&address, &security)).is_err(), "it was answered");
}

#[test]
fn a_process_that_only_asks_questions_does_not_take_a_revoked_replica_for_its_bank() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1 --tls");
    let (stolen, address) = (add(&up, "stolen", "replica"), up.join.clone());
    let early = client(&up, &folder(&up, "watcher"));
    revoke(&up, "stolen").json();
    let watchers = [early, client(&up, &folder(&up, "watcher"))];
    watchers.iter().for_each(|watcher| drop(watcher.status().unwrap()));
    let security = Security::load(Some(&stolen), &[Role::Replica]).unwrap();
    drop(up);
    eventually("it has stopped", || std::net::TcpStream::connect(&address).is_err());

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let mut thief = Listener::bind(&address, security).await.unwrap();
        // The two dial at the same pace.
        for _ in 0..6 {
            let (_, mut caller) = thief.accept().await;
            let is_watcher = caller.credential().role == Role::Watcher;
            assert!(!is_watcher || caller.recv().await.is_err(), "it said hello to the thief");
        }
    });
}

/// Why the replica at `address` hangs up on a caller with these credentials. It does so at this frame in any case.
fn why_hung_up(address: &str, service: Service, credentials: &Path) -> NetError {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let security = Security::load(Some(credentials), &Role::ALL).unwrap();
    let attempt = async {
        let mut link = allback_net::connect(address, service, &security).await?;
        link.send(b"").await?;
        link.recv().await
    };
    runtime.block_on(attempt).unwrap_err()
}

#[test]
fn a_spare_doubts_other_replicas_until_it_reaches_its_bank_and_then_hears_of_revocations() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1 --tls");
    let (stolen, former) = (add(&up, "stolen", "replica"), add(&up, "former", "operator"));
    let (address, list) = (free_address(), turn.path("list"));
    let mut spare = allback(&format!("bank --listen {address} --peers @{}", list.display()));
    spare.arg("--credentials").arg(folder(&up, "replica")).arg("--dir").arg(turn.path("spare"));
    let _spare = Process::start(&mut spare);
    let answer = || why_hung_up(&address, Service::Consensus, &stolen);
    eventually("it doubts", || matches!(answer(), NetError::Doubted));
    fs::write(list, &up.join).unwrap();
    eventually("it doubts no more", || matches!(answer(), NetError::Closed));

    revoke(&up, "stolen").json();
    revoke(&up, "former").json();
    eventually("it knows of the replica", || matches!(answer(), NetError::Revoked));
    eventually("it knows of the operator", || {
        matches!(why_hung_up(&address, Service::Stop, &former), NetError::Revoked)
    });
}

#[test]
fn a_replica_does_not_take_its_own_word_for_who_is_revoked() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1 --tls");
    let (stolen, address) = (add(&up, "stolen", "replica"), free_address());
    let alias = address.replace(':', ":0");
    let mut lone = allback(&format!("bank --listen {address} --peers {alias} --credentials"));
    let _lone =
        Process::start(lone.arg(folder(&up, "replica")).arg("--dir").arg(turn.path("lone")));
    let doubts = || matches!(why_hung_up(&address, Service::Consensus, &stolen), NetError::Doubted);
    eventually("it doubts", doubts);
    std::thread::sleep(std::time::Duration::from_secs(2));
    eventually("it still doubts", doubts);
}

#[test]
fn an_empty_replica_believes_only_those_whom_it_was_told_to_ask() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1 --tls");
    let (seats, nowhere) = ([(); 3].map(|()| free_address()), free_address());
    let keys = [0, 1, 2].map(|n| add(&up, &format!("seat-{n}"), "replica"));
    let (all, dir) = (seats.join(","), |n: usize| turn.path(&format!("seat-{n}")));
    let mut create = allback(&format!("bank create --peers {all} --dir"));
    assert_eq!(run(create.arg(dir(0))).code, Some(0));
    let start = |n: usize, join: &str, folder| {
        let mut bank = allback(&format!("bank --listen {} --join {join} --credentials", seats[n]));
        bank.arg(&keys[n]).args(["--log", "warn", "--dir"]).arg(dir(folder));
        Process::start(bank.stderr(fs::File::create(turn.path(&format!("{n}.log"))).unwrap()))
    };
    let [_first, _second, third] = [0, 1, 2].map(|n| start(n, &all, n));
    let healthy = || {
        let mut status = allback(&format!("status --json --join {all} --credentials"));
        run(status.arg(folder(&up, "operator"))).stdout.matches(r#""healthy":true"#).count()
    };
    eventually("the bank is whole", || healthy() == 3);
    drop(third);
    eventually("a seat is missed", || healthy() == 2);
    // For all that it can tell, the two that call it are thieves.
    let third = start(2, &nowhere, 3);
    let log = || fs::read_to_string(turn.path("2.log")).unwrap();
    eventually("it says what it lacks", || log().contains("give it the running seats as --peers"));
    assert_eq!(healthy(), 2);
    drop(third);
    let _third = start(2, &all, 3);
    eventually("the empty folder is filled", || healthy() == 3);
}

#[test]
fn a_replica_that_has_outlived_a_backup_revokes_nobody_in_the_restored_cluster() {
    let turn = Turn::take();
    let (keys, seats) = (turn.path("keys"), [(); 3].map(|()| free_address()));
    let (all, dir) = (seats.join(","), |n: usize| turn.path(&format!("seat-{n}")));
    run(allback("credentials --json").arg(&keys)).json();
    run(allback("credentials --json --add bob --role operator").arg(&keys)).json();
    run(allback(&format!("bank create --json --peers {all} --dir")).arg(dir(0))).json();
    let start = |n: usize| {
        let mut bank = allback(&format!("bank --listen {} --credentials", seats[n]));
        let process = Process::start(bank.arg(&keys).arg("--dir").arg(dir(n)));
        eventually("it listens", || std::net::TcpStream::connect(&seats[n]).is_ok());
        process
    };
    let order = |words: &str| {
        run(allback(&format!("{words} --json --join {all} --credentials")).arg(&keys)).json()
    };
    let is_revoked_at = |n: usize| {
        matches!(why_hung_up(&seats[n], Service::Stop, &keys.join("bob")), NetError::Revoked)
    };
    let replicas = [0, 1, 2].map(start);
    order("status");
    drop(replicas);
    crate::replicas::copy(&dir(0), &turn.path("backup"));
    let [first, second, _leftover] = [0, 1, 2].map(start);
    order(&format!("revoke {}", keys.join("bob").display()));
    eventually("the third has heard", || is_revoked_at(2));

    drop((first, second));
    fs::remove_dir_all(dir(0)).unwrap();
    run(allback("restore --json --name one --dir").args([dir(0), turn.path("backup")])).json();
    // It asks the others before it listens.
    let _restored = start(0);
    assert!(!is_revoked_at(0));
}

#[test]
fn an_added_credential_stays_in_its_clusters_folder() {
    let turn = Turn::take();
    let (keys, outside) = (turn.path("keys"), turn.path("outside"));
    run(allback("credentials --json").arg(&keys)).json();
    for name in ["../outside", outside.to_str().unwrap(), "worker/inner", "..", ".", "", "a/"] {
        run(allback("credentials --role client --add").arg(name).arg(&keys))
            .assert_error("plain name");
    }
    assert!(!outside.exists() && !turn.path("node.key").exists());
}

#[test]
fn a_replica_that_was_down_during_a_revocation_lets_no_thief_in_before_it_has_a_leader() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 1 --tls");
    let stolen = add(&up, "stolen", "replica");
    let addresses = Vec::from_iter(up.join.split(','));
    let replicas = up.pids("bank");
    // Or else it would start the replica again.
    signal(up.process.pid(), libc::SIGSTOP);
    signal(replicas[0], libc::SIGKILL);
    revoke(&up, "stolen").json();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let thief = Security::load(Some(&stolen), &[Role::Replica]).unwrap();
    let try_at = |address| {
        runtime.block_on(async {
            let mut link = allback_net::connect(address, Service::Consensus, &thief).await?;
            // Whoever has let it in hangs up at this.
            link.send(b"").await?;
            link.recv().await
        })
    };
    let is_refused_at = |address| matches!(try_at(address), Err(NetError::Revoked));
    eventually("the others know", || addresses[1..].iter().all(|it| is_refused_at(it)));
    // The one that is left can lead nobody.
    signal(replicas[1], libc::SIGKILL);

    let mut bank = allback(&format!("bank --listen {} --credentials", addresses[0]));
    // On a copy, so that it has no vote.
    let copy = turn.path("copy");
    assert!(
        std::process::Command::new("cp")
            .arg("-r")
            .arg(up.dir.join("bank-0-0"))
            .arg(&copy)
            .status()
            .unwrap()
            .success()
    );
    bank.arg(folder(&up, "replica")).arg("--dir").arg(copy);
    // It asks for only so long, which a starved machine may miss.
    let has_refused = (0..3).any(|_| {
        let _returned = Process::start(&mut bank);
        eventually("it listens", || std::net::TcpStream::connect(addresses[0]).is_ok());
        is_refused_at(addresses[0])
    });
    signal(up.process.pid(), libc::SIGCONT);
    assert!(has_refused);
}

#[test]
fn a_client_cannot_take_all_of_a_workers_connections_for_tables() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1 --tls");
    let address = free_address();
    let mut worker = allback(&format!("worker --listen {address} --join {} --dir", up.join));
    let _worker =
        Process::start(worker.arg(turn.path("new")).arg("--credentials").arg(folder(&up, "")));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let load = |role| Security::load(Some(&folder(&up, "")), &[role]).unwrap();
    let (worker, client) = (load(Role::Worker), load(Role::Client));
    let is_served = || runtime.block_on(ask_for_a_table(&address, &worker)).is_ok();
    eventually("it serves tables", is_served);
    allow_many_files();
    let held = (0..1024).map(|_| runtime.block_on(ask_for_a_table(&address, &client)));
    let _held = Vec::from_iter(held.flatten());
    assert!(is_served());
}

#[test]
fn strangers_leave_a_replica_some_descriptors() {
    let turn = Turn::take();
    let (address, dir) = (free_address(), turn.path("replica"));
    run(allback(&format!("bank create --json --bank 0 --peers {address} --dir")).arg(&dir)).json();
    let limited = format!("ulimit -n 200 && exec '{ALLBACK}' bank --listen {address} --dir \"$0\"");
    let replica = Process::start(Command::new("sh").args(["-c", &limited]).arg(&dir));
    eventually("it listens", || std::net::TcpStream::connect(&address).is_ok());
    let _held = Vec::from_iter((0..300).map(|_| std::net::TcpStream::connect(&address).unwrap()));
    let open = || fs::read_dir(format!("/proc/{}/fd", replica.pid())).unwrap().count();
    eventually("it has taken most of them", || open() > 150);
    std::thread::sleep(std::time::Duration::from_millis(500));
    assert!(open() < 190);
}

/// Asks for the manifest of an unsaved table, of no cluster and disk 0. Gives the link once it is refused.
async fn ask_for_a_table(address: &str, security: &Security) -> Result<Connection, NetError> {
    let mut connection = allback_net::connect(address, Service::Tables, security).await?;
    let table = allback::TableId::new(allback::BankId::FIRST, 0);
    connection.send(&allback_protocol::codec::encode(&(0u8, 0u8, table, 3u8, false))).await?;
    connection.recv().await.map(|_| connection)
}

fn allow_many_files() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both are given a pointer to a live `rlimit`.
    unsafe {
        libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit);
        limit.rlim_cur = limit.rlim_max;
        libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
    }
}

#[test]
fn another_clusters_credential_is_not_said_to_be_revoked() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1 --tls");
    run(allback("credentials --json").arg(turn.path("other"))).json();
    let revoke = format!("revoke {}", turn.path("other/client").display());
    run_as(&up, "", &revoke).assert_error("authority has not signed");
}

#[test]
fn up_says_at_once_that_its_own_credential_is_revoked_and_resumes_with_another() {
    let turn = Turn::take();
    let flags = "--banks 1 --replicas 1 --workers 1 --tls";
    let up = Up::new(&turn, flags);
    let (old, new, dir) = (folder(&up, "operator"), add(&up, "new", "operator"), up.dir.clone());
    run_as(&up, "new", &format!("revoke --json {}", old.display())).json();
    drop(up);
    let mut again = Process::capture(allback(&format!("up {flags} --dir")).arg(dir));
    within(30, "it has given up", || !again.is_running());
    again.finish().assert_error("is revoked: move another operator's");
    fs::remove_dir_all(&old).and_then(|()| fs::rename(new, &old)).unwrap();
    Up::new(&turn, flags);
}

#[test]
fn without_the_first_bank_a_worker_does_not_take_one_other_banks_word_for_who_is_revoked() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 3 --replicas 1 --workers 1 --tls");
    let (banks, second) = (up.pids("bank"), up.processes()[1]["address"].clone());
    let send = |to: &[usize], what| to.iter().for_each(|&bank| signal(banks[bank], what));
    add(&up, "thief", "client");
    send(&[1], libc::SIGSTOP);
    revoke(&up, "thief").json();
    send(&[0, 2], libc::SIGSTOP);
    send(&[1], libc::SIGCONT);

    let join = format!("{},{}", up.join, second.as_str().unwrap());
    let mut worker = allback(&format!("worker --bank 1 --join {join} --credentials"));
    let worker = Process::start(worker.arg(folder(&up, "worker")));
    let credentials = Some(folder(&up, ""));
    let watcher = ClientOptions { credentials, ..ClientOptions::new(join.split(',')) };
    let watcher = Client::connect(watcher).unwrap();
    let has_joined = || {
        let mut workers = watcher.status().unwrap().banks.into_iter().flat_map(|it| it.workers);
        workers.any(|it| it.pid == worker.pid())
    };
    // Each look waits 2 s for the banks that are silent.
    assert!(!has_joined() && !has_joined() && !has_joined());
    send(&[2], libc::SIGCONT);
    eventually("it joins once all but the first answer", has_joined);
    send(&[0], libc::SIGCONT);
}
