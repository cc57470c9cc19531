#!/usr/bin/env bash
# Installs the package, then checks and tests it. Arguments go to pytest.
# With ALLBACK_WHEEL, it tests that wheel, which `install.sh` must have installed.
set -euo pipefail
cd "$(dirname "$0")"

[ -n "${ALLBACK_WHEEL-}" ] || ./install.sh
PATH=$PWD/.venv/bin:$PATH
linted=(. ../examples/*.py ../examples/refute ../known/{service,state})
ruff format --check "${linted[@]}"
ruff check "${linted[@]}"
mypy --strict allback tests/typing_check.py
# Each test may have a cluster of its own, with a few processes that are busy at once. While that is down, a test in the
# same network could take its ports.
processes="$((($(nproc) + 2) / 2))*popen//python=$PWD/../scripts/isolated.sh $PWD/.venv/bin/python"
PIP_NO_INDEX=1 PIP_FIND_LINKS=$PWD/.venv/wheels pytest --tx "$processes" --dist worksteal "$@"
