# Breaks a promise (the call gives `Misread`). The last variant after a `#[serde(skip)]` one is
# accepted by `submit`, and its job fails with a bare "Serde Deserialization Error". So does a
# `skip_serializing_if` that shifts an enum's tag (seen once). versions.md lists both as errors at
# the call.
[ -n "${BUILD_IN:-}" ] || { echo "This compiles a program. Set BUILD_IN to a folder for that."; exit 2; }
src=$(realpath "$(dirname "$0")/../.."); d=$(mktemp -d); trap '[ "$up" ] && kill $up && wait $up; rm -rf $d' EXIT
export CARGO_TARGET_DIR=$BUILD_IN; cd $d && mkdir src && cp $src/Cargo.lock . || exit 2
cat > Cargo.toml <<END
[package]
name = "misread-is-accepted"
edition = "2024"
[workspace]
[dependencies]
allback = { path = "$src/crates/allback" }
serde = { version = "1", features = ["derive", "rc"] }
indexmap = { version = "2", features = ["serde"] }
tokio = { version = "1", features = ["rt-multi-thread"] }
[profile.dev]
debug = false
incremental = false
END
cat > src/main.rs <<'END'
use allback::*;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Serialize, Deserialize)] #[allow(dead_code)] enum T { A, #[serde(skip)] B, C }
impl Task for T {
    const NAME: &'static str = "t";
    fn run(self, _: &mut Context) -> Result<(), TaskError> { Ok(()) }
}
fn worker() -> Worker { Worker::new().task::<T>() }
fn shows(client: &Client, control: bool) -> bool {
    let job = match client.submit("j", if control { &T::A } else { &T::C }) { Err(Error::Misread(_)) => return false, job => job.unwrap() };
    let verdict = job.wait().unwrap().verdict;
    println!("{verdict:?}");
    verdict != Some(Verdict::Done)
}
fn main() -> std::process::ExitCode {
    if std::env::args().len() == 1 { return worker().main() }
    let client = Client::connect(ClientOptions::new(std::env::var("ALLBACK_JOIN").unwrap().split(','))).unwrap();
    u8::from(shows(&client, std::env::var("CONTROL").is_ok_and(|it| it == "1"))).into()
}
END
cargo build -q --offline && cp $CARGO_TARGET_DIR/debug/misread-is-accepted program || exit 2
allback up --dir c --workers 3 --banks 1 --replicas 1 --slots 2 -- $d/program >up.log 2>&1 & up=$!
for _ in $(seq 150); do [ -f c/env ] && break; sleep 0.2; done; . c/env || exit 2
timeout 60 ./program client; code=$?; exit $((code > 1 ? 2 : code))
