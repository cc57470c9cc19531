#![no_main]

use std::io::Cursor;
use std::sync::LazyLock;

use allback_net::{Hello, Security, answer, make_credentials};
use allback_protocol::VERSION;
use allback_protocol::credential::Role;

static CREDENTIALS: LazyLock<Security> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    make_credentials(dir.path()).unwrap();
    Security::load(Some(dir.path()), &[Role::Replica]).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [mode, rest @ ..] = input else { return };
    let tls = mode & 1 == 1;
    let mut bytes = Vec::new();
    if mode & 2 == 2 {
        // Start past the hello, which the fuzzer would take long to guess.
        bytes.extend(Hello { version: VERSION, tls, service: mode >> 6 }.encode());
    }
    bytes.extend(rest);
    let security = if tls { CREDENTIALS.clone() } else { Security::default() };
    let stream = tokio::io::join(Cursor::new(bytes), tokio::io::sink());
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let handshake = answer(stream, "stranger", &security);
    let admitted = runtime.block_on(handshake).is_ok();
    assert!(!(tls && admitted), "a stranger got in");
});
