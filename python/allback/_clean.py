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
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from . import (
    _copy,
    _environment,
    _hashes,
    _job,
    _modules,
    _native,
    _package_state,
    _seeds,
    _settings,
)
from ._variables import Variables
from .errors import AllbackError

START = "import sys; sys.path += sys.argv[2:]; from allback._clean import main; main()"
REMEMBERED = 8


class Clean(NamedTuple):
    variables: dict[str, bytes]
    packages: _package_state.Digests
    generators: dict[str, str]
    reads: set[tuple[str, str, int]]


_known: dict[object, Clean] = {}


def of(
    imports: _modules.Imports,
    files: str,
    shipped: tuple[_native.Program, str] | None = None,
    turn: int = 0,
    used: Callable[[], Iterable[str]] = tuple,
    settings: Sequence[_settings.Setting] | None = None,
) -> Clean:
    """It is remembered while the digest of the `files` stays. Each `turn` has an import of its own.

    A job that is `shipped` has a program, and the folder in which that runs. The `used` packages are
    digested too. Only an import that is given the `settings` is made anew for other packages or modules.
    """
    program, start = shipped or (None, "")
    request: list[object] = [vars(imports), os.environ.get("PYTHONHASHSEED"), start]
    # A module that is reloaded gets a new one, and may have read anything.
    specs = tuple(id(vars(sys.modules[name]).get("__spec__")) for name in imports.files)
    names = [name for it in _package_state.modules().values() for name in it] if shipped else []
    request += [] if settings is None else [names, sorted(used()), repr(settings)]
    key = json.dumps(request), files, turn, specs, os.getcwd(), tuple(os.environ.items())

    def run(copy: str) -> Clean:
        return _run(imports, start, copy, _hashes.secret(), (names, sorted(used())), settings or [])

    if (found := _known.pop(key, None)) is None:
        found = program.in_trial(start, run) if program else run("")
    _known[key] = found
    for old in [*_known][:-REMEMBERED]:
        _known.pop(old, None)
    return found


def run_import(imports: _modules.Imports, start: str, copy: str, secret: bytes) -> dict[str, bytes]:
    """In a process that hashes texts by this `secret`."""
    return _run(imports, start, copy, secret, ([], []), []).variables


def _run(
    imports: _modules.Imports,
    start: str,
    copy: str,
    secret: bytes,
    modules_and_used: tuple[list[str], list[str]],
    settings: Sequence[_settings.Setting],
) -> Clean:
    packages = *modules_and_used, pickle.dumps(settings).hex()
    request = json.dumps([vars(imports), os.environ.get("PYTHONHASHSEED"), start, copy, *packages])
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
    return Clean(*pickle.loads(answer))


def main() -> None:
    try:
        with open(int(sys.argv[1]), "r+b") as file:
            file.seek(0)
            fields, seed, start, copy, modules, used, settings = json.load(file)
            _hashes.tidy_environment(seed)
            imports = _modules.Imports(**fields)
            _package_state.note_originals()
            reads = _environment.follow_reads()
            if copy:
                _job.import_in(copy, start, imports, {})
            else:
                _copy.divert_logs(lambda: True)
                imports.run(_modules.Finder())
            variables = Variables(imports, copy)
            variables.digest(
                key for key, it in variables.all.items() if it.module not in imports.typed_in
            )
            generators = {it: _seeds.digest(it) for it in _seeds.GENERATORS if it in sys.modules}
            _settings.restore(pickle.loads(bytes.fromhex(settings)))
            packages = _package_state.after_importing(modules, used) if used else {}
            file.seek(0)
            pickle.dump((variables.digests, packages, generators, reads), file)
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
        os._exit(1)
    # The import's threads must not keep this process, nor its handlers of `atexit` run.
    os._exit(0)
