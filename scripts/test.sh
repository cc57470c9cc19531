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
for tool in cc c++ make python3; do
    command -v $tool >/dev/null || { echo "The tests need $tool, which is not installed." >&2 && exit 1; }
done

# The status page is tested in a browser, and the docs' commands and systemd units as they are.
missing=()
for pair in chromedriver:chromium-driver curl:curl jq:jq script:bsdutils systemd-analyze:systemd; do
    command -v "${pair%:*}" >/dev/null || missing+=("${pair#*:}")
done
if ((${#missing[@]})); then
    command -v apt-get >/dev/null || { echo "The tests need these, as Debian names them: ${missing[*]}" >&2 && exit 1; }
    as_root=$( ((EUID == 0)) || echo sudo)
    step $as_root apt-get update
    step $as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends "${missing[@]}"
fi

step scripts/s3-server.sh

step cargo fmt --all --check
step cargo clippy --locked --workspace --all-targets -- -D warnings
# The fuzz targets are a workspace of their own, which would otherwise rot unseen.
step cp Cargo.lock fuzz/
step cargo check --manifest-path fuzz/Cargo.toml --target-dir "${CARGO_TARGET_DIR:-target}"
step cargo test --locked --workspace
step sim/planted/run --check
step check/quick.sh
step scripts/package.sh
ALLBACK_WHEEL=$(python/wheel.sh)
export ALLBACK_WHEEL
step python/test.sh
step known/run
