//! A client that copies a job reaches the job's home, but not another bank.

use std::fs;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use allback::Client;
use parking_lot::Mutex;

use crate::harness::*;

/// `root` tells that it runs, waits for the gate, and leaves a `leaf`.
const PROVER: &str = r#"echo allback 2 root leaf
while read -r _ id type _; do
    if [ "$type" = root ]; then
        touch running
        while [ -e running ] && [ ! -e gate ]; do sleep 0.05; done
        echo "$id spawn leaf : 0"
    fi
    echo $id done
done
"#;

/// What a proxy does with new connections.
enum Door {
    Open,
    /// It passes them on, and keeps them so that they can be cut.
    Watched(Vec<TcpStream>),
    Shut,
}

/// Two banks, of which the second is behind a proxy, and the job `job`, whose `root` runs at the first.
struct Scene {
    join: String,
    door: Arc<Mutex<Door>>,
    /// It has links to both banks from before the door is touched.
    client: Client,
    _processes: [Process; 4],
}

impl Scene {
    fn new(turn: &Turn) -> Scene {
        let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
        let (join, real, known) =
            (free_address(), free_address(), proxy.local_addr().unwrap().to_string());
        let door = Arc::new(Mutex::new(Door::Open));
        relay(proxy, real.clone(), door.clone());
        let bank = |bank: u16, listen: &str, known: &str| {
            let dir = turn.path(&format!("bank{bank}"));
            let mut create = allback(&format!("bank create --bank {bank} --peers {known} --dir"));
            assert_eq!(run(create.arg(&dir)).code, Some(0));
            let args = format!(
                "bank --bank {bank} --listen {listen} --advertise {known} --join {join} {ONE_HOME} --dir"
            );
            Process::start(allback(&args).arg(&dir))
        };
        let worker = |bank: u16, types: &str| {
            let mut worker =
                allback(&format!("worker --join {join} --slots 1 --bank {bank} -- sh -c"));
            let prover = PROVER.replace("root leaf", types);
            Process::start(worker.arg(format!("cd {}; {prover}", turn.path("").display())))
        };
        let _processes = [
            bank(0, &join, &join),
            bank(1, &real, &known),
            worker(0, "root leaf"),
            worker(1, "far"),
        ];
        let client = connect(&join);
        done(&client.submit_json("far", "far", "0").unwrap());
        client.submit_json("job", "root", "0").unwrap();
        eventually("it runs", || turn.path("running").exists());
        client.back_up("job", turn.path("backup")).unwrap();
        Scene { join, door, client, _processes }
    }

    /// Starts a `suspend` that waits for `root`, and returns once that has said these `words`.
    fn suspend_until(&self, turn: &Turn, words: &str) -> Process {
        let mut suspend = allback(&format!("suspend job --grace 1h --join {} --to", self.join));
        suspend.arg(turn.path("copy")).stderr(fs::File::create(turn.path("log")).unwrap());
        let suspend = Process::start(&mut suspend);
        eventually(words, || fs::read_to_string(turn.path("log")).unwrap().contains(words));
        suspend
    }
}

fn relay(proxy: TcpListener, real: String, door: Arc<Mutex<Door>>) {
    thread::spawn(move || {
        for near in proxy.incoming().flatten() {
            match &mut *door.lock() {
                Door::Open => {}
                Door::Watched(links) => links.push(near.try_clone().unwrap()),
                Door::Shut => continue,
            }
            let Ok(far) = TcpStream::connect(&real) else { continue };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || {
                    (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both))
                });
            }
        }
    });
}

#[test]
fn a_suspend_that_cannot_reach_a_bank_waits_and_keeps_nobody_from_a_backup() {
    let turn = Turn::take();
    let scene = Scene::new(&turn);
    *scene.door.lock() = Door::Shut;
    let suspend = scene.suspend_until(&turn, "bank 1, which does not answer");
    scene.client.back_up("job", turn.path("backup")).unwrap();
    fs::write(turn.path("gate"), "").unwrap();
    done(&scene.client.job("job").unwrap());
    assert_eq!(suspend.finish().code, Some(1));
    assert!(fs::read_to_string(turn.path("log")).unwrap().contains("it has ended as done"));
}

#[test]
fn a_suspend_that_loses_a_bank_during_its_pause_lets_the_job_go_on() {
    let turn = Turn::take();
    let scene = Scene::new(&turn);
    *scene.door.lock() = Door::Watched(Vec::new());
    let _suspend = scene.suspend_until(&turn, "come to rest");
    let Door::Watched(links) = std::mem::replace(&mut *scene.door.lock(), Door::Shut) else {
        unreachable!()
    };
    links.iter().for_each(|link| _ = link.shutdown(Shutdown::Both));
    fs::write(turn.path("gate"), "").unwrap();
    assert_eq!(done(&scene.client.job("job").unwrap()).tally.finished, 2);
}
