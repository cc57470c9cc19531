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
missing=()
for pair in chromedriver:chromium-driver curl:curl git:git ip:iproute2 jq:jq mkfs.ext4:e2fsprogs script:bsdutils \
    systemd-analyze:systemd xz:xz-utils; do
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

# Builds what `cargo test` does and the commands too. Lists each program of tests, after its crate's folder.
build() {
    cargo build --locked --workspace --bins --examples --tests &&
        cargo test --locked --workspace --no-run --message-format=json | python3 -c '
import json, os, sys
for it in map(json.loads, sys.stdin):
    if it.get("executable") and it["profile"]["test"]:
        print(os.path.relpath(os.path.dirname(it["manifest_path"])), it["executable"])
' | sort >"$logs/programs"
}

# run_programs AT-ONCE GREP-ARGUMENTS...: runs the chosen programs of tests. Cargo would run one at a time.
run_programs() {
    local chosen crate program
    chosen=$(grep -E "${@:2}" "$logs/programs") || { echo "No tests match ${*:2}" >&2 && return 1; }
    while read -r crate program; do
        printf '%s\0' "$crate" "$program"
    done <<<"$chosen" | nice -n "${niceness:-0}" xargs -0 -n 2 -P "$1" bash -c 'step env -C "$@"' -
}
export -f step && export logs

lints() {
    # With a folder of their own, they do not wait for the build.
    local lint=(--target-dir "${CARGO_TARGET_DIR:-target}/lint")
    step cargo fmt --all --check &&
        step sim/planted/run --check &&
        step cargo clippy --locked --workspace --all-targets "${lint[@]}" -- -D warnings &&
        # The fuzz targets are a workspace of their own, which would otherwise rot unseen.
        cp Cargo.lock fuzz/ &&
        step cargo check --manifest-path fuzz/Cargo.toml "${lint[@]}" &&
        step scripts/package.sh
}

# First comes all that no clock can fail, side by side. See journal/tests-time.md.
models='^models '
without_io='^(sim|lab/.*|crates/(catalog|consensus|credit|protocol|sched|worker)) '
beside lints
beside step scripts/s3-server.sh
[ -z "$has_python" ] || beside step python/wheel.sh
step build || finish "$@"
beside run_programs 1 "$models"
# The simulator can use any number of cores, so it gets those that the long, narrow steps leave.
niceness=10 beside run_programs $((($(nproc) + 3) / 4)) "$without_io"

# The rest start real processes and hold them to deadlines, which they could miss on a machine that others fill.
end_to_end='/end_to_end-[0-9a-f]+$'
alone run_programs 1 -v "$models|$without_io|$end_to_end"
alone run_programs 1 "$end_to_end"
alone step check/quick.sh
if [ -n "$has_python" ]; then
    alone step env ALLBACK_WHEEL="$(echo "$PWD"/python/dist/*.whl)" python/test.sh
    # These write gigabytes, behind which another test's sync would wait for many seconds.
    alone step known/run
fi
alone step cargo test --locked --workspace --doc
finish "$@"
