# Breaks shared-results.md: "Of several tasks that cancel a goal, or a scope that waits, only the
# first's results are kept". 225 of 300 goals at first sight. A goal spawns five tiny ways. Each
# emits a proof and calls `cancel_scope`. Waiters get five results where one is promised, so a
# continuation that counts, sums or pairs its premises' results is wrong.
[ -n "${BUILD_IN:-}" ] || { echo "This compiles a program. Set BUILD_IN to a folder for that."; exit 2; }
src=$(realpath "$(dirname "$0")/../.."); d=$(mktemp -d); trap '[ "$up" ] && kill $up && wait $up; rm -rf $d' EXIT
export CARGO_TARGET_DIR=$BUILD_IN; cd $d && mkdir src && cp $src/Cargo.lock . || exit 2
cat > Cargo.toml <<END
[package]
name = "every-canceller-counts"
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

#[derive(Serialize, Deserialize)] enum T { Root(bool), Goal(bool), Way(i32), Then }
impl Task for T {
    const NAME: &'static str = "t";
    fn priority(&self) -> i32 { if let T::Way(priority) = self { *priority } else { 0 } }
    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            T::Root(c) => for goal in 0..300u32 { cx.scope(&T::Then, |cx| cx.wait_for(goal.to_le_bytes(), &T::Goal(c)))? },
            T::Goal(control) => for way in 1..=5 { cx.spawn(&T::Way(if control { way } else { 0 }))? },
            T::Way(_) => { cx.emit(&"proof")?; cx.cancel_scope()? }
            T::Then => { let n = cx.results::<String>()?.len(); cx.emit(&n)? }
        }
        Ok(())
    }
}
fn worker() -> Worker { Worker::new().task::<T>() }
fn shows(client: &Client, control: bool) -> bool {
    (0..5).any(|n| {
        let job = client.submit(&format!("j{n}"), &T::Root(control)).unwrap();
        let proofs: usize = job.results::<usize>().map(Result::unwrap).sum();
        assert_eq!(job.wait().unwrap().verdict, Some(Verdict::Done));
        println!("{proofs} proofs for 300 goals");
        proofs != 300
    })
}
fn main() -> std::process::ExitCode {
    if std::env::args().len() == 1 { return worker().main() }
    let client = Client::connect(ClientOptions::new(std::env::var("ALLBACK_JOIN").unwrap().split(','))).unwrap();
    u8::from(shows(&client, std::env::var("CONTROL").is_ok_and(|it| it == "1"))).into()
}
END
cargo build -q --offline && cp $CARGO_TARGET_DIR/debug/every-canceller-counts program || exit 2
allback up --dir c --workers 3 --banks 1 --replicas 1 --slots 2 -- $d/program >up.log 2>&1 & up=$!
for _ in $(seq 150); do [ -f c/env ] && break; sleep 0.2; done; . c/env || exit 2
timeout 60 ./program client; code=$?; exit $((code > 1 ? 2 : code))
