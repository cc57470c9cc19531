#!/usr/bin/env bash
# Installs the package as a user would, in python/.venv, then checks and tests it. Arguments go to pytest.
set -euo pipefail
cd "$(dirname "$0")"

[ -x .venv/bin/pip ] || python3 -m venv .venv
PATH=$PWD/.venv/bin:$PATH
pip install --quiet --disable-pip-version-check '.[test]'
ruff format --check . ../examples/*.py
ruff check . ../examples/*.py
mypy --strict allback tests/typing_check.py
pytest "$@"
