"""maturin's build, after one more step: the `allback` command goes into the package too.

With ALLBACK_GLIBC=2.28, as `wheel.sh` sets it, zig links both against that version of glibc instead of
this machine's. That makes the wheel a manylinux one.
"""

import json
import os
import platform
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import *

GLIBC = os.environ.get("ALLBACK_GLIBC")


def build_wheel(*args, **kwargs):
    add_command()
    if GLIBC:
        tag = f"manylinux_{GLIBC.replace('.', '_')}"
        os.environ["MATURIN_PEP517_ARGS"] = f"--zig --compatibility {tag}"
    return maturin.build_wheel(*args, **kwargs)


def build_editable(*args, **kwargs):
    add_command()
    return maturin.build_editable(*args, **kwargs)


def add_command():
    target = f"{platform.machine()}-unknown-linux-gnu.{GLIBC}"
    cargo = f"cargo zigbuild --target {target}" if GLIBC else "cargo build"
    build = f"{cargo} --release -p allback-cli --message-format=json-render-diagnostics"
    output = subprocess.run(build.split(), check=True, stdout=subprocess.PIPE).stdout
    paths = (json.loads(line).get("executable") for line in output.splitlines())
    command = Path("allback/bin/allback")
    command.parent.mkdir(exist_ok=True)
    # A command that is running cannot be overwritten.
    command.unlink(missing_ok=True)
    shutil.copy(next(filter(None, paths)), command)
    if shutil.which("strip"):
        subprocess.run(["strip", "--strip-debug", command], check=True)
