#!/usr/bin/env bash
# Builds the wheel that would be published, for any Linux with glibc 2.28 or later, and prints its path.
set -euo pipefail
cd "$(dirname "$0")"

[ -x .venv/bin/pip ] || python3 -m venv .venv
PATH=$PWD/.venv/bin:$PATH
export PIP_QUIET=1 PIP_DISABLE_PIP_VERSION_CHECK=1
# In a lasting place, and not in pip's own for one build: cargo compiles all anew if the linker moves.
pip install maturin==1.17.3 cargo-zigbuild==0.25.1 ziglang==0.15.2 auditwheel==6.8.2
rm -rf dist
ALLBACK_GLIBC=2.28 pip wheel --no-build-isolation --no-deps --wheel-dir dist . >&2

# maturin has looked at the library. This looks at the command too.
wheel=$(echo "$PWD"/dist/allback-*-manylinux_2_28_*.whl)
audit=$(auditwheel show "$wheel" | tr '\n' ' ')
[[ $audit =~ platform\ +tag:\ +\"manylinux_2_([0-9]+)_ ]] && ((BASH_REMATCH[1] <= 28)) ||
    { echo "The wheel needs more than manylinux_2_28 has: $audit" >&2 && exit 1; }
echo "$wheel"
