"""A clean import: what the user's variables are in a new process on the client's machine.

For a shipped job it runs in a read-only copy, as a worker's does, and so cannot harm the user's own files.
"""

import json
import os
import pickle
import subprocess
import sys
import tempfile
import traceback

from . import _copy, _hashes, _job, _modules, _native
from ._variables import Variables
from .errors import AllbackError

START = "import sys; sys.path += sys.argv[2:]; from allback._clean import main; main()"
REMEMBERED = 8

_known: dict[object, dict[str, bytes]] = {}


def digests(
    imports: _modules.Imports,
    files: str,
    shipped: tuple[_native.Program, str] | None = None,
    turn: int = 0,
) -> dict[str, bytes]:
    """They are remembered while the digest of the `files` stays. Each `turn` has an import of its own.

    A job that is `shipped` has a program, and the folder in which that runs.
    """
    program, start = shipped or (None, "")
    request = [vars(imports), os.environ.get("PYTHONHASHSEED"), start]
    # A module that is reloaded gets a new one, and may have read anything.
    specs = tuple(id(vars(sys.modules[name]).get("__spec__")) for name in imports.files)
    key = json.dumps(request), files, turn, specs, os.getcwd(), tuple(os.environ.items())

    def run(copy: str) -> dict[str, bytes]:
        return run_import(imports, start, copy, _hashes.secret())

    if (found := _known.pop(key, None)) is None:
        found = program.in_trial(start, run) if program else run("")
    _known[key] = found
    for old in [*_known][:-REMEMBERED]:
        _known.pop(old, None)
    return found


def run_import(imports: _modules.Imports, start: str, copy: str, secret: bytes) -> dict[str, bytes]:
    """In a process that hashes texts by this `secret`."""
    request = json.dumps([vars(imports), os.environ.get("PYTHONHASHSEED"), start, copy])
    # Files and no pipes, since an import may start a process that stays.
    with (
        tempfile.TemporaryFile() as file,
        tempfile.TemporaryFile("w+", errors="replace") as errors,
        open(_hashes.LIBRARY, "rb") as library,
    ):
        file.write(request.encode())
        file.flush()
        flags = ["-P", *["-O"] * sys.flags.optimize]
        ended = subprocess.run(
            [sys.executable, *flags, "-c", START, str(file.fileno()), *map(str, sys.path)],
            env=_hashes.environment(secret, library.fileno()),
            pass_fds=[file.fileno(), library.fileno()],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=errors,
            check=False,
        )
        file.seek(0)
        if ended.returncode or not (answer := file.read()).startswith(pickle.PROTO):
            errors.seek(0)
            raise AllbackError(
                "each of a job's processes imports your modules, and that fails:\n"
                + (errors.read().replace(copy, "")[-3000:] or f"exit status {ended.returncode}")
            )
    return dict(pickle.loads(answer))


def main() -> None:
    try:
        with open(int(sys.argv[1]), "r+b") as file:
            file.seek(0)
            fields, seed, start, copy = json.load(file)
            _hashes.tidy_environment(seed)
            imports = _modules.Imports(**fields)
            if copy:
                _job.import_in(copy, start, imports, {})
            else:
                _copy.divert_logs("", lambda: True)
                imports.run(_modules.Finder())
            variables = Variables(imports, copy)
            variables.digest(
                key for key, it in variables.all.items() if it.module not in imports.typed_in
            )
            file.seek(0)
            pickle.dump(variables.digests, file)
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
        os._exit(1)
    # The import's threads must not keep this process, nor its handlers of `atexit` run.
    os._exit(0)
