//! What an operator sees of saved copies.

use std::thread;

use crate::harness::*;

#[test]
fn status_says_what_puts_wait_for_and_which_tables_lack_a_copy() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--workers 3 --banks 1 --slots 1");
    let (client, paused) = (up.client(), up.pids("worker")[0]);
    let _before = client.put("before").unwrap();
    let shows = |words| up.run("status").stdout.contains(words);

    signal(paused, libc::SIGSTOP);
    let putter = client.clone();
    let put = thread::spawn(move || putter.put("after"));
    eventually("the wait is shown", || shows("are in only 2") && shows("`allback worker --dir"));
    eventually("the table is counted", || shows("short of copies: 1."));

    signal(paused, libc::SIGCONT);
    assert_eq!(&*client.map(&put.join().unwrap().unwrap()).unwrap(), b"after");
    eventually("all is well", || !shows("operator") && !shows("short of copies"));
}
