# Breaks a promise (a task is decoded only by a type of the same shape). Version 2 merges the
# variant `Blast` into `Auto` with `#[serde(alias = "Blast")]`. The fingerprint stays the same, and
# an old `Cases` runs as `Simp`. The job is `done`.
[ -n "${BUILD_IN:-}" ] || { echo "This compiles a program. Set BUILD_IN to a folder for that."; exit 2; }
src=$(realpath "$(dirname "$0")/../.."); d=$(mktemp -d); trap '[ "$up" ] && kill $up && wait $up; rm -rf $d' EXIT
export CARGO_TARGET_DIR=$BUILD_IN; cd $d && mkdir src && cp $src/Cargo.lock . || exit 2
cat > Cargo.toml <<END
[package]
name = "alias-keeps-the-shape"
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

macro_rules! version { ($m:ident $($variants:tt)*) => { mod $m {
    use super::*;
    #[derive(Serialize, Deserialize, Debug)] pub enum Rule { $($variants)* }
    impl Task for Rule {
        const NAME: &'static str = "rule";
        fn run(self, cx: &mut Context) -> Result<(), TaskError> { Ok(cx.emit(&format!("{self:?}"))?) }
    }
}}}
version!(old Auto, Blast, Cases, Simp);
version!(new #[serde(alias = "Blast")] Auto, Cases, Simp);
version!(plain Auto, Cases, Simp);
fn worker() -> Worker {
    if std::env::var("CONTROL").is_ok_and(|it| it == "1") { Worker::new().task::<plain::Rule>() } else { Worker::new().task::<new::Rule>() }
}
fn shows(client: &Client, _: bool) -> bool {
    let job = client.submit("j", &old::Rule::Cases).unwrap();
    let Some(verdict) = job.wait_timeout(Duration::from_secs(4)).unwrap().verdict else { println!("it waits"); return false };
    println!("sent Cases: {verdict:?}, ran {:?}", job.results::<String>().next());
    true
}
fn main() -> std::process::ExitCode {
    if std::env::args().len() == 1 { return worker().main() }
    let client = Client::connect(ClientOptions::new(std::env::var("ALLBACK_JOIN").unwrap().split(','))).unwrap();
    u8::from(shows(&client, std::env::var("CONTROL").is_ok_and(|it| it == "1"))).into()
}
END
cargo build -q --offline && cp $CARGO_TARGET_DIR/debug/alias-keeps-the-shape program || exit 2
allback up --dir c --workers 3 --banks 1 --replicas 1 --slots 2 -- $d/program >up.log 2>&1 & up=$!
for _ in $(seq 150); do [ -f c/env ] && break; sleep 0.2; done; . c/env || exit 2
timeout 60 ./program client; code=$?; exit $((code > 1 ? 2 : code))
