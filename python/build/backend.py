"""maturin's build, after one more step: the `allback` command and `hashes/` go into the package too.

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
    packages = "-p allback-cli -p allback-hashes"
    build = f"{cargo} --release {packages} --message-format=json-render-diagnostics"
    output = subprocess.run(build.split(), check=True, stdout=subprocess.PIPE).stdout
    built = (it for line in output.splitlines() for it in json.loads(line).get("filenames", ()))
    paths = {Path(it).name: it for it in built}
    for name in "allback", "libhashes.so":
        copy = Path("allback/bin", name)
        copy.parent.mkdir(exist_ok=True)
        # A command that is running cannot be overwritten.
        copy.unlink(missing_ok=True)
        shutil.copy(paths[name], copy)
        if shutil.which("strip"):
            subprocess.run(["strip", "--strip-debug", copy], check=True)
