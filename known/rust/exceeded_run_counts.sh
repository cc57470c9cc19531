# Breaks promises.md: "Either its own effects count, or the task that it named runs as its only
# child: never both". time-limits.md: all is dropped "before the call and after it, and so is an
# error that it ends in". After `exceed_limit()`, `is_cancelled()` stays false, and what the run
# then emits or counts (here "no proof" after a `break`) counts beside the replacement. If it
# returns an error instead, the job fails and the replacement never runs (seen once). The rustdoc
# does say that it "should return Ok at once"; the manual does not, and nothing enforces it.
[ -n "${BUILD_IN:-}" ] || { echo "This compiles a program. Set BUILD_IN to a folder for that."; exit 2; }
src=$(realpath "$(dirname "$0")/../.."); d=$(mktemp -d); trap '[ "$up" ] && kill $up && wait $up; rm -rf $d' EXIT
export CARGO_TARGET_DIR=$BUILD_IN; cd $d && mkdir src && cp $src/Cargo.lock . || exit 2
cat > Cargo.toml <<END
[package]
name = "exceeded-run-counts"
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

#[derive(Serialize, Deserialize)] enum T { Try(bool), Split }
impl Task for T {
    const NAME: &'static str = "t";
    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let T::Try(control) = self else { return Ok(cx.emit(&"proof")?) };
        cx.limit(Duration::from_secs(1), &T::Split)?;
        for steps in 0.. {
            if steps == 10 && !control { cx.exceed_limit(); break }
            if cx.is_cancelled() { break }
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(cx.emit(&"no proof")?)
    }
}
fn worker() -> Worker { Worker::new().task::<T>() }
fn shows(client: &Client, control: bool) -> bool {
    let results: Vec<String> = client.submit("j", &T::Try(control)).unwrap().results().map(Result::unwrap).collect();
    println!("{results:?}");
    results != ["proof"]
}
fn main() -> std::process::ExitCode {
    if std::env::args().len() == 1 { return worker().main() }
    let client = Client::connect(ClientOptions::new(std::env::var("ALLBACK_JOIN").unwrap().split(','))).unwrap();
    u8::from(shows(&client, std::env::var("CONTROL").is_ok_and(|it| it == "1"))).into()
}
END
cargo build -q --offline && cp $CARGO_TARGET_DIR/debug/exceeded-run-counts program || exit 2
allback up --dir c --workers 3 --banks 1 --replicas 1 --slots 2 -- $d/program >up.log 2>&1 & up=$!
for _ in $(seq 150); do [ -f c/env ] && break; sleep 0.2; done; . c/env || exit 2
timeout 60 ./program client; code=$?; exit $((code > 1 ? 2 : code))
