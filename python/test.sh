#!/usr/bin/env bash
# Installs the package as a user would, in python/.venv, then checks and tests it. Arguments go to pytest.
# It installs the wheel at ALLBACK_WHEEL, or else builds one for this machine.
set -euo pipefail
cd "$(dirname "$0")"

[ -x .venv/bin/pip ] || python3 -m venv .venv
PATH=$PWD/.venv/bin:$PATH
export PIP_QUIET=1 PIP_DISABLE_PIP_VERSION_CHECK=1
# pip would take a wheel of the same version to be installed already.
[ -z "${ALLBACK_WHEEL-}" ] || pip uninstall --yes allback
pip install "${ALLBACK_WHEEL:-.}[test]"
ruff format --check . ../examples/*.py ../examples/refute
ruff check . ../examples/*.py ../examples/refute
mypy --strict allback tests/typing_check.py
# Each test may have a cluster of its own, with a few processes that are busy at once.
pytest -rfEs --numprocesses $((($(nproc) + 2) / 2)) --dist worksteal "$@"
