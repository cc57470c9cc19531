"""In a job's process: imports the program that has travelled, and gives it the client's variables."""

from __future__ import annotations

import json
import os
import pickle
import sys
import traceback
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, NoReturn

from . import (
    _cloudpickling,
    _copy,
    _earlier,
    _environment,
    _hashes,
    _importing,
    _modules,
    _packages,
    _paths,
    _poison,
    _program,
    _read_only,
    _reading,
    _settings,
)
from ._sending import State
from ._task import AT_START, TASKS
from .errors import AllbackError

# The folder with the read-only copy, and the files that a client has added to it.
COPY, LAUNCH, PLAN = "files", ".allback-launch", ".allback-plan"
# With this file, workers give the paths in a job's tags and statements the client's spelling.
CLIENTS_KEYS = ".allback-keys"
# The worker passes on what `LAUNCH` has in this. After a retry, a second line has that of the job's first program.
LAUNCH_VARIABLE = "ALLBACK_PYTHON_LAUNCH"
# Raise it when a plan gains something. Plans are stored data: each of these formats must stay readable, and the
# digests in it must come out the same. `tests/test_golden.py` has a job of each release.
FORMAT, READABLE = 8, (2, 3, 4, 5, 6, 7, 8)

# Why the job could not be loaded. Each task fails with it, and so is tried on other workers.
failure: str | None = None
# Whether the program may be so old that its tasks' arguments are escaped.
may_be_escaped = False


class Launch(NamedTuple):
    """How the interpreter must be started. It is in JSON, which any version can read."""

    runtime: str
    secret: str
    seed: str | None
    optimize: int
    # Whether it is a running job's new program. That keeps the job's hashes, of which its tags may be made.
    adopts: bool = False


class Plan(NamedTuple):
    imports: _modules.Imports
    state: State
    folder: str
    argv: list[str]
    versions: dict[str, str]
    # A digest for each installed module that has tasks.
    libraries: dict[str, str]
    # The packages that the job's functions import as they run, if the client can import them.
    found: list[str]
    # The absolute paths in the first task's arguments.
    paths: Sequence[str] = ()
    # Earlier formats lack these.
    late: _importing.LateImports | None = None
    settings: list[_settings.Setting] | None = None
    environment: dict[str, bytes] | None = None
    # That of the first task's arguments.
    size: int = -1
    other_commands: Sequence[str] = ()
    tracked_classes: Sequence[_cloudpickling.Tracked] = ()
    # The variables of the environment that travel though no task names them.
    harmless: dict[str, str] | None = None
    # Whether the job uses anything that may read the environment unseen, such as a package or a command.
    may_read_environment: bool = False


def runtime(format: int = FORMAT) -> str:
    return f"Python {sys.version_info.major}.{sys.version_info.minor} and allback's format {format}"


def take_on_settings() -> None:
    """First of all: starts this interpreter anew with the client's hashes of texts, unless that is done."""
    if launch := _launch():
        if _hashes.VARIABLE not in os.environ:
            restart([])
        _hashes.tidy_environment(launch.seed)


def restart(words: list[str]) -> NoReturn:
    flags, environment = [], dict(os.environ)
    if launch := _launch():
        os.set_inheritable(library := os.open(_hashes.LIBRARY, os.O_RDONLY), True)
        flags = ["-O"] * launch.optimize
        environment = _hashes.environment(bytes.fromhex(launch.secret), library)
    os.execve(
        sys.executable, [sys.executable, *flags, "-Pm", "allback._prover", *words], environment
    )


def load(folder: str, *modules: str) -> list[tuple[str, str]]:
    """Gives the types of the job's tasks. A program that was named by its file or folder has `modules`."""
    global failure, may_be_escaped
    _modules.is_shipped = True
    _poison.part_from_parent()
    os.chdir(folder)
    copy, launch, own = os.path.abspath(COPY), _launch(), _launch(is_own=True)
    _reading.is_mended = "\n" in os.environ.pop(LAUNCH_VARIABLE)
    if not (launch and own):
        may_be_escaped = True
        _load_program(copy, [*modules])
    else:
        try:
            _load_clients(copy, launch, bytes.fromhex(own.secret))
            _poison.check()
        except BaseException as error:  # noqa: BLE001
            failure = str(error) if type(error) is AllbackError else traceback.format_exc()
    AT_START.update(TASKS)
    note, types = _poison.note[:], [task._type for task in [*TASKS.values()]]
    # An annotation may name a value that has stayed behind. No task has used that.
    _poison.note[:] = note
    return types


def check() -> None:
    """Before and after each task: raises if its outcome must not count."""
    if failure:
        raise AllbackError(f"this worker cannot load the job: {failure}")
    _poison.check()


def _launch(*, is_own: bool = False) -> Launch | None:
    """With the job's hashes, unless the program's own are asked for."""
    text = os.environ.get(LAUNCH_VARIABLE)
    if text is None:
        sys.exit("error: the `allback` command is of an earlier release than this package")
    own, *first = (
        Launch(*json.loads(it)[: len(Launch._fields)]) if it else None for it in text.split("\n")
    )
    if not (own and own.adopts and first) or is_own:
        return own
    # A job that the command has submitted has the worker's.
    secret, seed = first[0][1:3] if first[0] else (_hashes.secret().hex(), "0")
    return own._replace(secret=secret, seed=seed)


def _load_clients(copy: str, launch: Launch, secret: bytes) -> None:
    """The program's client has hashed texts by this `secret`."""
    if launch.runtime not in map(runtime, READABLE):
        raise AllbackError(f"the job needs {launch.runtime}, and this worker has {runtime()}")
    if launch.secret != _hashes.secret().hex():
        raise AllbackError(
            f"{sys.executable} ignores LD_PRELOAD, and so cannot hash as the client does"
        )
    plan: Plan = pickle.loads(Path(copy, PLAN).read_bytes())
    # A job outlasts an upgrade of this package, since its format says whether it can be read.
    refused = _packages.differences({k: v for k, v in plan.versions.items() if k != "allback"})
    if "cloudpickle" in refused:
        raise AllbackError(refused["cloudpickle"])
    environment, as_client = dict(os.environ), None
    _reading.is_trusting = not plan.state.knows_views
    if secret != _hashes.secret():
        from ._clean import run_import

        as_client = run_import(plan.imports, plan.folder, copy, secret)
    finder = import_in(copy, plan.folder, plan.imports, refused)
    for name, digest in plan.libraries.items():
        if _packages.digest(name) != digest:
            raise AllbackError(f"{name} is installed, and this worker has other code for it")
    _settings.restore_limits(plan.settings or [])
    spelling = plan.state.restore(plan.imports, copy, plan.paths, as_client)
    sys.argv[:] = plan.argv
    # An import may have left the folder. One that went to the original has the right to stay there.
    if os.getcwd() != plan.folder:
        os.chdir(copy + plan.folder)
    _importing.order_path(plan.imports, copy)
    if plan.late:
        plan.late.restore(finder)
    sys.meta_path.append(_importing.Lacking(plan.found, plan.late.installed if plan.late else ()))
    _settings.restore(plan.settings or [])
    _environment.restore(plan.harmless or {}, environment)
    may_read_any = plan.may_read_environment or bool(plan.other_commands)
    _environment.guard(plan.environment or {}, environment, may_read_any)
    spelling.apply_to_arguments(plan.size)
    _earlier.guard_unlisted_folders(copy)
    _copy.follow_links_in_commands()
    _cloudpickling.send_by_value(plan.imports.script)
    _cloudpickling.track(plan.tracked_classes)


def import_in(
    copy: str, folder: str, imports: _modules.Imports, refused: dict[str, str]
) -> _modules.Finder:
    """Imports a client's modules from a copy of its files, in a job's process and in a clean import alike."""
    _enter(copy, folder, [it for part in imports.path for it in part])
    _paths.make_equal()
    imports.run(finder := _modules.Finder(copy, refused=refused))
    return finder


def _load_program(copy: str, modules: list[str]) -> None:
    _earlier.refuse_state(copy)
    folder, origin = _paths.folder_of(copy) or "", "/"
    _enter(copy, folder, [folder])
    if folder:
        _paths.make_equal()
        _paths.of_folder[:] = os.fsencode(folder).split(b"/")[:0:-1]
        sys.path_hooks.insert(0, _copy.Unlisted)
        _modules.name_of_file = {} if "".join(modules).endswith(".py") else None
    else:
        origin = copy
        with suppress(FileNotFoundError):
            origin = os.fsdecode(Path(copy, _paths.ORIGIN).read_bytes())
            _reading.is_trusting = not origin.endswith("/")
    sys.path.insert(0, os.getcwd())
    _copy.follow_links_in_commands()
    _modules.load(modules, _modules.Finder(copy, origin))
    _program.set_up(copy)
    if not TASKS:
        sys.exit("error: the program defines no task")


def _enter(copy: str, folder: str, path: list[str]) -> None:
    os.chdir(copy + folder)
    _copy.top = copy
    _read_only.refuse_writes(copy)
    _copy.divert_logs(lambda: _modules.is_loading)
    # An interpreter that a task starts must not find the originals first.
    if originals := os.environ.get("PYTHONPATH"):
        os.environ["PYTHONPATH"] = os.pathsep.join([*(copy + it for it in path), originals])
