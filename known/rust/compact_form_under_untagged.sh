# Serde's copy calls itself human-readable, so a type with two forms finds the wrong one there, and `untagged` goes on
# to a later variant. CONTROL=1 emits that later one.
[ -n "${BUILD_IN:-}" ] || { echo "This compiles a program. Set BUILD_IN to a folder for that."; exit 2; }
src=$(realpath "$(dirname "$0")/../.."); d=$(mktemp -d); trap '[ "$up" ] && kill $up && wait $up; rm -rf $d' EXIT
export CARGO_TARGET_DIR=$BUILD_IN; cd $d && mkdir src && cp $src/Cargo.lock . || exit 2
cat > Cargo.toml <<END
[package]
name = "compact-form"
edition = "2024"
[workspace]
[dependencies]
allback = { path = "$src/crates/allback" }
serde = { version = "1", features = ["derive", "rc"] }
tokio = { version = "1", features = ["rt-multi-thread"] }
[profile.dev]
debug = false
incremental = false
END
cat > src/main.rs <<'END'
use allback::*;
use serde::{Deserialize, Serialize};

#[derive(Debug)] struct Id(u32);
impl Serialize for Id {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(&self.0) } else { to.serialize_u32(self.0) }
    }
}
impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Id, D::Error> {
        if !from.is_human_readable() { return u32::deserialize(from).map(Id) }
        String::deserialize(from)?.parse().map(Id).map_err(serde::de::Error::custom)
    }
}
#[derive(Serialize, Deserialize, Debug)] #[serde(untagged)] enum Found { Id(Id), Count(u64) }
#[derive(Serialize, Deserialize)] struct T(bool);
impl Task for T {
    const NAME: &'static str = "t";
    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        Ok(cx.emit(&if self.0 { Found::Count(5) } else { Found::Id(Id(5)) })?)
    }
}
fn worker() -> Worker { Worker::new().task::<T>() }
fn shows(client: &Client, control: bool) -> bool {
    let read = client.submit("j", &T(control)).unwrap().results::<Found>().next().unwrap();
    println!("{read:?}");
    matches!(read, Ok(Found::Count(_))) != control
}
fn main() -> std::process::ExitCode {
    if std::env::args().len() == 1 { return worker().main() }
    let client = Client::connect(ClientOptions::new(std::env::var("ALLBACK_JOIN").unwrap().split(','))).unwrap();
    u8::from(shows(&client, std::env::var("CONTROL").is_ok_and(|it| it == "1"))).into()
}
END
cargo build -q --offline && cp $CARGO_TARGET_DIR/debug/compact-form program || exit 2
allback up --dir c --workers 3 --banks 1 --replicas 1 --slots 2 -- $d/program >up.log 2>&1 & up=$!
for _ in $(seq 150); do [ -f c/env ] && break; sleep 0.2; done; . c/env || exit 2
timeout 60 ./program client; code=$?; exit $((code > 1 ? 2 : code))
