#!/usr/bin/env bash
# Packs every public crate, and builds each from its package alone. It publishes nothing.
set -euo pipefail
cd "$(dirname "$0")/.."

# Cargo takes a packed crate of a known version to be unchanged, so nothing may be left from an earlier run.
mkdir -p "${target:=${CARGO_TARGET_DIR:-target}}"
scratch=$(mktemp -d "$target/packing.XXXXXX")
trap 'rm -rf "$scratch"' EXIT
crates=$(sed -sn '2s/^name = "\(.*\)"/--package=\1/p' crates/*/Cargo.toml)
# Nothing of this build is run.
export CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0
cargo package --quiet --locked --allow-dirty --target-dir "$scratch" $crates

mkdir -p "$target/package"
for crate in "$scratch"/package/*.crate; do
    (($(tar -tzf "$crate" | grep -c '/LICENSE-\(MIT\|APACHE\)$') == 2)) || { echo "$crate lacks a licence." >&2 && exit 1; }
    mv "$crate" "$target/package/"
    echo "$target/package/${crate##*/}"
done
