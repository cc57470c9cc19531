# Breaks a promise (every result can be read). `emit` accepts a `#[serde(tag)]` enum with
# a `u128` in it. The job is `done`, and `results::<the same type>()`
# errs. `results_json` still reads it. Under `flatten` and `untagged` it errs too.
[ -n "${BUILD_IN:-}" ] || { echo "This compiles a program. Set BUILD_IN to a folder for that."; exit 2; }
src=$(realpath "$(dirname "$0")/../.."); d=$(mktemp -d); trap '[ "$up" ] && kill $up && wait $up; rm -rf $d' EXIT
export CARGO_TARGET_DIR=$BUILD_IN; cd $d && mkdir src && cp $src/Cargo.lock . || exit 2
cat > Cargo.toml <<END
[package]
name = "result-cannot-be-read"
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

#[derive(Serialize, Deserialize, Debug)] #[serde(tag = "kind")]
enum Found { Plain { n: u64 }, Count { n: u128 } }
#[derive(Serialize, Deserialize)] struct T(bool);
impl Task for T {
    const NAME: &'static str = "t";
    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let odd = [Found::Count { n: 5 }];
        if !self.0 { for it in odd { _ = cx.emit(&it) } } // A refusal would be fine.
        Ok(cx.emit(&Found::Plain { n: 1 })?)
    }
}
fn worker() -> Worker { Worker::new().task::<T>() }
fn shows(client: &Client, control: bool) -> bool {
    client.submit("j", &T(control)).unwrap().results::<Found>().inspect(|it| println!("{it:?}")).filter(Result::is_err).count() > 0
}
fn main() -> std::process::ExitCode {
    if std::env::args().len() == 1 { return worker().main() }
    let client = Client::connect(ClientOptions::new(std::env::var("ALLBACK_JOIN").unwrap().split(','))).unwrap();
    u8::from(shows(&client, std::env::var("CONTROL").is_ok_and(|it| it == "1"))).into()
}
END
cargo build -q --offline && cp $CARGO_TARGET_DIR/debug/result-cannot-be-read program || exit 2
allback up --dir c --workers 3 --banks 1 --replicas 1 --slots 2 -- $d/program >up.log 2>&1 & up=$!
for _ in $(seq 150); do [ -f c/env ] && break; sleep 0.2; done; . c/env || exit 2
timeout 60 ./program client; code=$?; exit $((code > 1 ? 2 : code))
