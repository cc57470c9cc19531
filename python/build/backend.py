"""maturin's build, after one more step: the `allback` command goes into the package too."""

import json
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import *


def build_wheel(*args, **kwargs):
    add_command()
    return maturin.build_wheel(*args, **kwargs)


def build_editable(*args, **kwargs):
    add_command()
    return maturin.build_editable(*args, **kwargs)


def add_command():
    build = "cargo build --release -p allback-cli --message-format=json-render-diagnostics"
    output = subprocess.run(build.split(), check=True, stdout=subprocess.PIPE).stdout
    paths = (json.loads(line).get("executable") for line in output.splitlines())
    command = Path("allback/bin/allback")
    command.parent.mkdir(exist_ok=True)
    # A command that is running cannot be overwritten.
    command.unlink(missing_ok=True)
    shutil.copy(next(filter(None, paths)), command)
    if shutil.which("strip"):
        subprocess.run(["strip", "--strip-debug", command], check=True)
