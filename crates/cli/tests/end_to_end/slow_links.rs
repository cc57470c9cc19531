//! Links on which one frame needs longer than a link may be silent.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use crate::harness::*;

/// Spawns a child of 1 MB that must go through the bank, and so up the link and down again.
const PROVER: &str = r#"echo allback 1 root leaf
while read -r _ type _; do
    if [ "$type" = root ]; then
        printf 'once tag leaf : %01000000d\n' 0
    else
        echo "add leaves 1"
    fi
    echo done
done
"#;

/// Carries 320 KB a second.
fn trickle(mut from: TcpStream, mut to: TcpStream) {
    let mut bytes = [0; 8000];
    while let Ok(read @ 1..) = from.read(&mut bytes)
        && to.write_all(&bytes[..read]).is_ok()
    {
        thread::sleep(Duration::from_millis(25) * read as u32 / bytes.len() as u32);
    }
    let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
}

#[test]
fn a_commit_and_a_delivery_that_outlast_a_lease_on_their_way_both_arrive() {
    let turn = Turn::take();
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let slow = proxy.local_addr().unwrap().to_string();
    let real = free_address();
    let dir = turn.path("bank");
    assert_eq!(run(allback(&format!("bank create --peers {slow} --dir")).arg(&dir)).code, Some(0));
    let mut bank = allback(&format!("bank --listen {real} --advertise {slow} --dir"));
    let _bank = Process::start(bank.arg(&dir));
    thread::spawn(move || {
        for near in proxy.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&real) else { continue };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(|| trickle(from, to));
            }
        }
    });
    let mut worker = allback(&format!("worker --join {slow} --slots 1 -- sh -c"));
    let _worker = Process::start(worker.arg(PROVER));

    let client = connect(&slow);
    assert_eq!(run(&mut allback(&format!("submit job root --join {slow}"))).code, Some(0));
    let status = done(&client.job("job").unwrap());
    assert_eq!((status.counters["leaves"], status.tally.requeued), (1, 0));
}
