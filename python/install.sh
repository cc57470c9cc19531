#!/usr/bin/env bash
# Installs the package as a user would, in python/.venv, with what its tests need.
# It installs the wheel that is named, or else builds one for this machine.
set -euo pipefail
cd "$(dirname "$0")"

[ -x .venv/bin/pip ] || python3 -m venv .venv
export PIP_QUIET=1 PIP_DISABLE_PIP_VERSION_CHECK=1
# pip would take a wheel of the same version to be installed already.
(($# == 0)) || .venv/bin/pip uninstall --yes allback
.venv/bin/pip install "${1:-.}[test]"
# For the test that installs the wheel anew, which has no network.
.venv/bin/pip download --dest .venv/wheels cloudpickle
