#!/usr/bin/env bash
# Installs what the tests need, then checks formatting and lints, and runs every test. It goes on after a test fails.
# Tests that need root, or a tool that cannot be installed, are skipped and listed. With --no-skips that is a failure.
set -euo pipefail
cd "$(dirname "$0")/.."
[[ $* =~ ^(--no-skips)?$ ]] || { echo "usage: $0 [--no-skips]" >&2 && exit 2; }
source scripts/steps.sh

cargo fmt --version &>/dev/null || step rustup component add rustfmt
cargo clippy --version &>/dev/null || step rustup component add clippy

# The status page is tested in a browser, and the docs' commands and systemd units as they are.
# A test has no network from which it could install anything.
missing=()
for pair in chromedriver:chromium-driver curl:curl git:git ip:iproute2 jq:jq mkfs.ext4:e2fsprogs nft:nftables script:bsdutils \
    systemd-analyze:systemd xz:xz-utils munged:munge sbatch:slurm-client slurmctld:slurmctld slurmd:slurmd; do
    PATH=$PATH:/usr/sbin:/sbin command -v "${pair%:*}" >/dev/null || missing+=("${pair#*:}")
done
python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
as_root=$( ((EUID == 0)) || echo sudo -n)
if ((${#missing[@]})) && $as_root apt-get --version &>/dev/null; then
    step $as_root apt-get update
    step $as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends "${missing[@]}"
fi
for tool in cc c++ curl git make python3 xz; do
    command -v $tool >/dev/null || { echo "The tests need $tool, which is not installed." >&2 && exit 1; }
done
has_python=$(python3 -c 'import ensurepip, sys; assert sys.version_info >= (3, 11); print(1)' 2>/dev/null) ||
    step echo "SKIPPED: the wheel and all tests that use it need Python 3.11, with venv"

nextest=0.9.143
[[ $(cargo nextest --version 2>/dev/null) == "cargo-nextest $nextest "* ]] || {
    step cargo install cargo-nextest --locked --version $nextest --root "$target/tools"
    PATH=$target/tools/bin:$PATH
}

# Builds the commands and the tests, and lists the tests for `rust_tests`, which then needs no lock of cargo's.
build() {
    cargo build --locked --workspace --bins --examples --tests &&
        cargo metadata --locked --format-version 1 >"$logs/crates.json" &&
        cargo nextest list --locked --workspace --list-type binaries-only --message-format json >"$logs/programs.json"
}

# rust_tests PROFILE [WRAPPER...]: runs that part of them, as .config/nextest.toml has it, and keeps each one's time and output.
rust_tests() {
    local host code=0
    host=$(rustc --print host-tuple | tr a-z- A-Z_)
    env "CARGO_TARGET_${host}_RUNNER=$PWD/scripts/isolated.sh" "${@:2}" cargo nextest run --profile "$1" \
        --cargo-metadata "$logs/crates.json" --binaries-metadata "$logs/programs.json" || code=$?
    cp "target/nextest/$1/junit.xml" "$logs/$1.xml"
    return $code
}

lints() {
    # With a folder of their own, they do not wait for the build.
    local lint=(--target-dir "$target/lint")
    renice -n 10 $BASHPID >/dev/null
    step cargo fmt --all --check &&
        step sim/planted/run --check &&
        step cargo clippy --locked --workspace --all-targets "${lint[@]}" -- -D warnings &&
        # The fuzz targets are a workspace of their own, which would otherwise rot unseen.
        cp Cargo.lock fuzz/ &&
        step cargo check --manifest-path fuzz/Cargo.toml "${lint[@]}" &&
        step scripts/package.sh
}

wheel() {
    step python/wheel.sh && step python/install.sh "$(echo "$PWD"/python/dist/*.whl)"
}

# First comes all that has no deadline, side by side. The long, narrow steps are the least nice. See journal/tests-time.md.
beside lints
[ -z "$has_python" ] || { beside wheel && wheel=$!; }
step scripts/s3-server.sh || true
step build || finish "$@"
beside step rust_tests pure chrt --idle 0
beside step rust_tests models nice -n 5
beside step rust_tests processes
beside step nice cargo test --locked --workspace --doc
if [ -n "$has_python" ] && wait "$wheel"; then
    beside step env ALLBACK_WHEEL="$(echo "$PWD"/python/dist/*.whl)" python/test.sh --junit-xml "$logs/python.xml"
    beside step known/run
fi

alone step rust_tests timed
alone step check/quick.sh
finish "$@"
