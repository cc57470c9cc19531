#!/usr/bin/env bash
# Installs what the tests need, then checks formatting and lints, and runs every test.
set -euo pipefail
cd "$(dirname "$0")/.."

step() {
    printf '\n==> %s\n' "$*"
    "$@"
}

cargo fmt --version >/dev/null 2>&1 || step rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || step rustup component add clippy
for tool in cc c++ python3; do
    command -v $tool >/dev/null || { echo "The tests need $tool, which is not installed." >&2 && exit 1; }
done

step cargo fmt --all --check
step cargo clippy --locked --workspace --all-targets -- -D warnings
step cargo test --locked --workspace
step check/quick.sh
step python/test.sh
