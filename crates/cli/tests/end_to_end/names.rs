//! No loan or return waits for a host's name to be looked up.

use std::process::Command;

use crate::harness::*;
use crate::tasks::Do;

/// Stands in for a name server. It knows a worker's own name, and hangs on those of the others.
const RESOLVER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!strstr(name, ".test")) return real(name, port, hints, found);
    if (!strcmp(name, getenv("ALLBACK_ADVERTISE"))) return real("127.0.0.1", port, hints, found);
    sleep(5);
    return EAI_AGAIN;
}
"#;

#[test]
fn tasks_are_lent_while_no_other_workers_name_can_be_looked_up() {
    let turn = Turn::take();
    let (source, resolver) = (turn.path("resolver.c"), turn.path("resolver.so"));
    std::fs::write(&source, RESOLVER).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o"]).args([&resolver, &source]).arg("-ldl");
    assert!(cc.status().unwrap().success());

    let script =
        format!("ALLBACK_ADVERTISE=w$$.test LD_PRELOAD={} exec \"$@\"", resolver.display());
    let this = std::env::current_exe().unwrap();
    let worker = [this.to_str().unwrap(), "--exact", "tasks::worker_program", "--ignored"];
    let program = [&["sh", "-c", &script, "sh"], &worker[..]].concat();
    let up = Up::with_program(&turn, "--banks 1 --workers 3", &program);

    let client = up.client();
    let chain = (0..100).fold(Do::Count, |next, _| Do::Away(Box::new(next)));
    let mut names = (0..).map(|n| format!("chain-{n}"));
    // A worker that has just joined lends nothing yet, and on a busy machine few hops fit in a term.
    within(30, "a hop is not logged", || {
        let tally = done(&client.submit(&names.next().unwrap(), &chain).unwrap()).tally;
        tally.logged < tally.finished * 9 / 10
    });
}
