"""Jobs that run on the code which `allback worker --python` has imported.

A task's version is a digest of its files, so only a worker with those gets it. The rest is in a **proof**, which
follows the pickle of each task's arguments: digests of the client's modules, which the worker compares with its own.
"""

from __future__ import annotations

import builtins
import fcntl
import functools
import hashlib
import importlib.util
import io
import json
import os
import pickle
import sys
import time
from collections.abc import Collection, Iterable
from contextlib import suppress
from importlib.machinery import PathFinder
from pathlib import Path
from typing import Any

from . import _clean, _code, _modules, _packages, _reading
from ._parts import is_code
from ._task import TASKS, Task, modules_with_tasks
from ._variables import Variables
from .errors import AllbackError

# How the proof of a first task ends, that of any other, and that in a job which an earlier release has begun. A pickle
# ends in a full stop.
FIRST, LATER, EARLIER = b"!", b"+", b"?"
STARTS = frozenset(["subprocess.Popen", "os.system", "os.posix_spawn", "os.spawn"])
# Names the descriptor of a file that lasts as long as a worker does, whichever processes it starts anew.
TEXTS = "ALLBACK_PYTHON_TEXTS"
RESTART = "Restart the workers, or leave out `ship=False`"

# In a worker: the digest of each module's variables as its import left them, and when its first process began.
_imported: dict[str, str] = {}
# The same for those that tasks have imported, after each import, since one may add to an earlier module.
_imported_late: dict[str, set[str]] = {}
_began_ns = _checked_ns = time.time_ns()
# When each file had last changed, by the clock of its file system, which may be ahead.
_stamps: dict[str, int] = {}
# Whether a task has started a program, or imported or opened one of the files. It may expect an edit, or get one.
_may_read_anew = False
# Whether this process has taken the place of another, and so may have loaded another build of a library.
_is_successor = False


def version(module: str) -> str:
    """A digest of a module's file, and of the user's modules that that imports."""
    texts = closure([module])
    if not texts and getattr(sys.modules.get(module), "__file__", None):
        return _packages.digest(module)
    # A script has another name in a worker.
    return _short(sorted((name * (name != module), _short(it)) for name, it in texts.items()))


def closure(modules: Iterable[str]) -> dict[str, bytes]:
    """The texts of the user's modules among these, and of those that their statements import."""
    texts: dict[str, bytes] = {}
    places: dict[str, Any] = {}
    for name in (names := [*modules]):
        if name in places:
            continue
        file, places[name] = _locate(name, places)
        if file and os.path.isfile(file) and not _packages.is_installed(file):
            texts[name] = _modules.text_of(file) if _modules.texts else Path(file).read_bytes()
            spec = getattr(sys.modules.get(name), "__spec__", None)
            package = spec.parent if spec else name if places[name] else name.rpartition(".")[0]
            names += filter(None, [package, *_imports_in(texts[name], package)])
    return texts


def prove(task: Task[...], named: list[object]) -> bytes:
    """In a client: the proof for a first task. It raises if a worker cannot have the client's variables."""
    imports = _modules.Imports.here(modules_with_tasks())
    texts = closure(imports.files)
    clean = _clean.digests(imports, _short(texts))
    variables = Variables(imports)
    for key in (key for it in [task, *named] for key in variables.keys_of(it)):
        if key in variables.all and key not in clean:
            raise AllbackError(f"no import makes `{key}`, so leave out `ship=False`")
    # A task fails by itself if it lacks a variable of a script's main block.
    keys = [
        key
        for key, it in variables.all.items()
        if it.module not in imports.typed_in
        and (key in clean or it.module != "builtins")
        and (
            key in clean
            or it.module != imports.script
            or "." in it.path
            or it.path in vars(builtins)
        )
    ]
    variables.digest([*clean, *keys])
    used = [task, *(TASKS.get(it.name, it) if type(it) is Task else it for it in named)]
    modules = (it._module if type(it) is Task else getattr(it, "__module__", "") for it in used)
    needed = closure((imports.script if it == "__main__" else it) or "builtins" for it in modules)
    for key in [*clean, *keys]:
        if key not in variables.all:
            if key.startswith(tuple(f"{it}." for it in needed)):
                raise AllbackError(f"`{key}` has been deleted, so leave out `ship=False`")
        elif (module := variables.all[key].module) in needed or module not in imports.files:
            problem = "cannot be compared with" if key in variables.opaque else "differs from"
            if key in variables.opaque or variables.digests[key] != clean.get(key):
                raise AllbackError(
                    f"`{key}` {problem} what an import makes, and with ship=False it does not "
                    f"travel. {variables.cure(key)}"
                )
    return _proof(task, imports.script, texts, _by_module(variables, keys)) + FIRST


def load(modules: list[str]) -> None:
    """In a worker: imports its tasks."""
    global _began_ns, _is_successor
    sys.path.append(os.getcwd())
    with _kept_texts() as file:
        if _is_successor := bool(file.peek()):
            texts, _began_ns = pickle.load(file)
            _modules.texts.update(texts)
    _modules.load(modules, _modules.Finder())
    if modules and not TASKS:
        sys.exit(f"error: {', '.join(modules)} defines no task")
    for task in TASKS.values():
        task._type = task._type_now()
    with _kept_texts() as file:
        if not file.peek():
            pickle.dump((_modules.texts, _began_ns), file)
    variables = Variables(_modules.Imports.here(()))
    _imported.update(_by_module(variables, [*variables.all]))
    _modules.after_import(lambda name: name not in sys.modules, _note_late_import)
    _touched()
    sys.addaudithook(_audit)


def check(name: str, arguments: bytes) -> tuple[bytes, str | None]:
    """In a worker: raises unless it suits this task. Gives the proof for its children, and the client's script."""
    if _modules.is_shipped:
        return b"", None
    is_json = not arguments.startswith(b"\x80")
    _reading.is_trusting = arguments.endswith(EARLIER)
    if (is_json or arguments.endswith(FIRST)) and not TASKS[name].version:
        # A file that no statement of its modules imports is not in its version, but may act on it.
        _refuse_edits(_outside(TASKS[name]._module, len(_modules.texts)))
        _refuse_rebuilt_libraries()
    if is_json:
        return _own_proof(name, len(_modules.texts)), None
    if arguments.endswith(b"."):
        return b"", None
    proof = arguments[-5 - int.from_bytes(arguments[-5:-1]) : -1]
    proof += EARLIER if _reading.is_trusting else LATER
    return proof, _compare(proof, len(_modules.texts))


def check_after(name: str, proof: bytes) -> None:
    """Only now is it known what the task has imported, and whether it may have read a file anew."""
    _compare(proof, len(_modules.texts))
    if _is_successor and not TASKS[name].version:
        _check_libraries(len(sys.modules))
    if _may_read_anew and not TASKS[name].version:
        _refuse_edits([*_modules.texts], _touched())


def has_older_code() -> bool:
    """In a worker: whether a new process would not load what this one has."""
    try:
        _refuse_edits([*_modules.texts])
        _refuse_rebuilt_libraries()
    except (AllbackError, OSError):
        return True
    return False


def _note_late_import(name: str) -> None:
    """Digests the modules that tasks have imported, before a task can change them."""
    file = getattr(sys.modules.get(name), "__file__", None)
    if not isinstance(file, str) or _packages.is_installed(file):
        return
    variables = Variables(_modules.Imports.here(()))
    data = [it for it in variables.all.values() if it.kind == "name" and not is_code(it.value)]
    # Earlier tasks may have changed what such a module has taken from an older one.
    older = {id(it.value) for it in data if it.module in _imported and type(it.value) is not Task}
    sharing = {it.module for it in data if id(it.value) in older}
    keys = [key for key, it in variables.all.items() if it.module not in _imported]
    for module, digest in _by_module(variables, keys).items():
        if module not in _imported and module not in sharing:
            _imported_late.setdefault(module, set()).add(digest)
    _compare.cache_clear()


@functools.cache
def _check_libraries(modules: int) -> None:
    """The outcome stands until this process has imported more `modules`."""
    _refuse_rebuilt_libraries()


def _kept_texts() -> io.BufferedRandom:
    """A worker's files as it first had them. After a restart into an edit, it would not match its jobs."""
    file = open(f"/proc/self/fd/{os.environ[TEXTS]}", "r+b")  # noqa: SIM115
    fcntl.flock(file, fcntl.LOCK_EX)
    return file


def _audit(event: str, args: tuple[Any, ...]) -> None:
    global _may_read_anew
    if event in STARTS:
        _may_read_anew = True
    elif event in ("import", "compile") and isinstance(args[1], str):
        _may_read_anew |= args[1] in _modules.texts
    elif event == "open" and isinstance(args[0], str) and args[0].endswith(".py"):
        _may_read_anew |= os.path.abspath(args[0]) in _modules.texts


def _proof(task: Task[...], script: str, texts: dict[str, bytes], digests: dict[str, str]) -> bytes:
    """The user answers for the code of a task that has a `version`."""
    free = closure(it._module for it in TASKS.values() if it.version) if task.version else {}
    modules = {it: [_short(texts[it]), digests.get(it)] for it in sorted(texts) if it not in free}
    text = json.dumps([script, modules], separators=(",", ":")).encode()
    return text + len(text).to_bytes(4)


@functools.lru_cache(256)
def _own_proof(name: str, files: int) -> bytes:
    """A job in JSON has no client. Its functions go by name too, so they must be those of its first worker."""
    texts = closure(_modules.Imports.here(()).files)
    return _proof(TASKS[name], "", texts, {}) + LATER


@functools.lru_cache(256)
def _compare(proof: bytes, files: int) -> str | None:
    """The outcome stands until this worker has read more `files`."""
    script, modules = json.loads(proof[:-5])
    texts = closure(it for it in modules if it in sys.modules)
    for name, (text, digest) in modules.items():
        if name in texts and _short(texts[name]) != text:
            raise AllbackError(f"this worker has other code for the module {name}. {RESTART}")
        if digest and digest not in _imported_late.get(name, [_imported.get(name, digest)]):
            raise AllbackError(
                f"the variables of the module {name} differ between the client and this worker, as "
                f"by a command line, the environment, PYTHONHASHSEED or another import. {RESTART}"
            )
    return script or None


def _touched() -> set[str]:
    """The files that have been written to since the last call."""
    global _checked_ns
    found, since, _checked_ns = set(), _checked_ns, time.time_ns()
    for file in [*_modules.texts]:
        with suppress(OSError):
            stamp = os.stat(file).st_ctime_ns
            if stamp != _stamps[file] if file in _stamps else since < stamp <= time.time_ns():
                found.add(file)
            _stamps[file] = stamp
    return found


def _refuse_edits(files: list[str], touched: Collection[str] = ()) -> None:
    """An edit of one that was `touched` counts even if it has been undone."""
    for file in files:
        # By its path in bytes, which `_audit` passes over.
        with suppress(OSError), open(os.fsencode(file), "rb") as now:
            if file in touched or now.read() != _modules.texts[file]:
                raise AllbackError(f"{file} has changed since this worker read it. {RESTART}")


def _refuse_rebuilt_libraries() -> None:
    for library in map(Path, _packages.own_libraries()):
        # A link to it may have been pointed elsewhere.
        for path in library.parent.glob(f"{library.name.partition('.so')[0]}.so*"):
            if path.lstat().st_ctime_ns > _began_ns:
                raise AllbackError(f"{path} has changed since this worker started. {RESTART}")


@functools.lru_cache(256)
def _outside(module: str, files: int) -> list[str]:
    inside = {*map(id, closure([module]).values())}
    return [file for file, text in _modules.texts.items() if not text or id(text) not in inside]


def _by_module(variables: Variables, keys: list[str]) -> dict[str, str]:
    """Each is digested by itself, since a client and a worker need not have the same modules."""
    digests = {}
    for module in variables.modules.keys() & variables.imports.files:
        own = [it for it in map(variables.all.__getitem__, keys) if it.module == module]
        # A package has a variable for each of its modules that happens to be imported.
        own = [it for it in own if sys.modules.get(it.key, own) is not it.value]
        variables.start_over()
        variables.digest(it.key for it in own)
        digests[module] = _short(sorted(variables.digests.items()))
    return digests


def _locate(name: str, places: dict[str, Any]) -> tuple[str | None, Any]:
    """A module's file and the folders of its parts, without importing it. `places` has its package's."""
    if module := sys.modules.get(name):
        archive = getattr(getattr(module, "__loader__", None), "archive", None)
        return archive or getattr(module, "__file__", None), getattr(module, "__path__", None)
    package, spec = name.rpartition(".")[0], None
    with suppress(ImportError, ValueError, KeyError):
        if not package:
            spec = importlib.util.find_spec(name)
        elif folders := places.get(package):
            spec = PathFinder.find_spec(name, folders)
    return (spec.origin, spec.submodule_search_locations) if spec else (None, None)


@functools.lru_cache(1 << 10)
def _imports_in(text: bytes, package: str) -> list[str]:
    return [name for code in _code.of(text) for name in _code.imports_of(code, package)]


def _short(value: object) -> str:
    data = value if isinstance(value, bytes) else repr(value).encode()
    return hashlib.sha256(data).hexdigest()[:16]
