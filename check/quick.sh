#!/usr/bin/env bash
# Runs the fixed share of the black-box check, after installing what it needs. Arguments go to `run`.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ "$(id -u)" = 0 ]; then
    root=()
elif sudo -n true 2>/dev/null; then
    root=(sudo -n)
else
    echo "SKIPPED: the black-box check needs root, or sudo without a password, for namespaces and loop devices" >&2
    exit
fi

packages=(iproute2 nftables e2fsprogs libfaketime)
if command -v dpkg >/dev/null && ! dpkg -s "${packages[@]}" >/dev/null 2>&1; then
    "${root[@]}" apt-get update -qq
    "${root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${packages[@]}"
fi

# The build that the tests have just made: optimised, with its assertions on.
# Without the examples, cargo would choose other features of the dependencies, and compile it all again.
cargo build --locked --workspace --bins --examples
exec "${root[@]}" "${CARGO_TARGET_DIR:-target}/debug/allback-check" run quick "$@"
