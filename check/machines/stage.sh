#!/usr/bin/env bash
# Builds all that a run on real machines needs into one folder, to be copied to each of them.
#
#     stage.sh FOLDER HOSTS SEED
#
# HOSTS is a file like hosts.example. SEED, from 1 to 60000, decides the jobs.
set -euo pipefail
[ $# = 3 ] || { sed -n '2,6s/^# \?//p' "$0" >&2; exit 2; }
folder=$(realpath -m "$1") hosts=$(realpath "$2") seed=$3
cd "$(dirname "$0")/../.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")

mkdir -p "$(dirname "$folder")"
mkdir "$folder" # Never over an old one: programs of two commits may connect, and then misbehave.
CARGO_TARGET_DIR=$target/python python3 -m pip install --quiet --disable-pip-version-check \
    --root-user-action ignore --no-compile --target "$folder/python" ./python &
python=$!
cargo build --release --locked -p allback-cli -p allback-check
wait $python

rm -rf "$folder/python/bin"
cp "$target"/release/allback{,-check} check/load.py check/machines/machine.sh "$folder"
strip --strip-debug "$folder"/allback{,-check} "$folder"/python/allback/*.so
cp "$hosts" "$folder/hosts"
echo "$seed" >"$folder/seed"
git describe --always --dirty --exclude '*' >"$folder/commit"
"$folder/allback" credentials "$folder/credentials" >/dev/null
echo "staged $(<"$folder/commit") with seed $seed in $folder"
