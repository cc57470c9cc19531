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
import json
import os
import pickle
import sys
import time
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import replace
from importlib.machinery import PathFinder
from pathlib import Path
from typing import Any

from . import _clean, _code, _modules, _packages, _reading
from ._task import TASKS, Task, modules_with_tasks
from ._variables import Variable, Variables
from .errors import AllbackError

# How the proof of a first task ends, that of any other, and that in a job which an earlier release has begun. A pickle
# ends in a full stop.
FIRST, LATER, EARLIER = b"!", b"+", b"?"
STARTS = frozenset(["subprocess.Popen", "os.system", "os.posix_spawn", "os.spawn"])
# A file that lasts as long as a worker does, whichever processes it starts anew.
TEXTS = f"/proc/self/fd/{os.environ.get('ALLBACK_PYTHON_TEXTS')}"
RESTART = "Restart the workers, or leave out `ship=False`"
Digests = dict[str, list[str]]

# In a worker: the digest of each module's variables as its import left them, and when its first process began.
_imported: Digests = {}
# The same for those that tasks have imported, after each import, since one may add to an earlier module.
_imported_late: Digests = {}
# Each object of those variables with its first digest, by its address.
_as_imported: dict[int, tuple[object, bytes]] = {}
# The modules of each import, with the digests of their variables just after it.
_unchanged: list[tuple[Variables, dict[str, dict[str, bytes]]]] = []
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
    variables, *_ = views = _views(modules_with_tasks())
    imports = variables.imports
    installed = dict.fromkeys(imports.files.keys() - views[-1].imports.files, b"")
    texts = closure(imports.files) | ({} if task.version else installed)
    clean = _clean.of(imports, _short(sorted(texts.items()))).variables
    for key in (key for it in [task, *named] for key in variables.keys_of(it)):
        if key in variables.all and key not in clean:
            raise AllbackError(f"no import makes `{key}`, so leave out `ship=False`")
    # A task fails by itself if it lacks a variable of a script's main block.
    keys = {key: it for key, it in variables.all.items() if it.module not in imports.typed_in}
    for key, it in [*keys.items()]:
        is_of_main = it.module == imports.script and "." not in it.path
        stays = it.module == "builtins" or (is_of_main and it.path not in vars(builtins))
        if stays and key not in clean:
            del keys[key]
    variables.digest([*clean, *keys])
    used = [task, *(TASKS.get(it.name, it) if type(it) is Task else it for it in named)]
    modules = (it._module if type(it) is Task else getattr(it, "__module__", "") for it in used)
    names = ((imports.script if it == "__main__" else it) or "builtins" for it in modules)
    needed = closure(names) | installed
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
    return _proof(task, imports.script, texts, _by_module(views, {*keys}, {})) + FIRST


def load(modules: list[str]) -> None:
    """In a worker: imports its tasks."""
    global _is_successor, _may_read_anew
    sys.path.append(os.getcwd())
    _modules.texts.update(_keep_texts(-1))
    _is_successor = _began_ns != _checked_ns
    sys.addaudithook(_audit)
    _modules.load(modules, _modules.Finder())
    # A loader other than ours may have read an edit.
    has_read_anew = _may_read_anew and _is_successor and any(map(_is_edited, _modules.texts))
    if modules and not TASKS:
        sys.exit(f"error: {', '.join(modules)} defines no task")
    for task in TASKS.values():
        task._type = task._type_now()
    _keep_texts(len(_modules.texts))
    _imported.update(_by_module(views := _views(), None, _as_imported))
    _modules.after_import(lambda name: name not in sys.modules, _note_late_import)
    _note_variables(views[0])
    _may_read_anew = has_read_anew
    _touched()


def check(name: str, arguments: bytes) -> tuple[bytes, str | None]:
    """In a worker: raises unless it suits this task. Gives the proof for its children, and the client's script."""
    if _modules.is_shipped:
        return b"", None
    is_json = not arguments.startswith(b"\x80")
    _reading.is_trusting = arguments.endswith(EARLIER)
    if (is_json or arguments.endswith(FIRST)) and not TASKS[name].version:
        # A file that no statement of its modules imports is not in its version, but may act on it.
        _refuse_edits(_outside(TASKS[name]._module, len(_modules.texts)))
        _refuse_rebuilt_libraries.__wrapped__(0)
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
        _refuse_rebuilt_libraries(len(sys.modules))
    if _may_read_anew and not TASKS[name].version:
        _refuse_edits([*_modules.texts], _touched())


def _note_late_import(name: str) -> None:
    """Digests the modules that tasks have imported, before a task can change them."""
    file = getattr(sys.modules.get(name), "__file__", None)
    if isinstance(file, str) and (file in _packages.texts or not _packages.is_installed(file)):
        for module, digests in _by_module(views := _views(), None, _as_imported).items():
            _imported_late[module] = [*{*digests, *_imported_late.get(module, ())}]
        _compare.cache_clear()
        _note_variables(views[0])


def changed_module() -> str | None:
    """In a worker: one whose variables are no longer as imports have left them. No other job must get those."""
    for variables, first in _unchanged:
        variables.list_anew()
        for module in (it for it in first if _digest_of(variables, it) != first[it]):
            return module
    return None


def _note_variables(variables: Variables) -> None:
    """Those of the modules that are new."""
    variables.ignore_caches()
    new = variables.modules.keys() - {it for _, first in _unchanged for it in first}
    _unchanged.append((variables, {it: _digest_of(variables, it) for it in new}))


def _digest_of(variables: Variables, module: str) -> dict[str, bytes]:
    variables.start_over()
    variables.digest(it.key for it in _own(variables, module) if it.kind != "subclasses")
    return variables.digests


def _own(variables: Variables, module: str) -> list[Variable]:
    """A package has a variable for each of its modules that happens to be imported."""
    own = [it for it in variables.all.values() if it.module == module]
    return [it for it in own if sys.modules.get(it.key, own) is not it.value]


@functools.lru_cache(1)
def _keep_texts(files: int) -> dict[str, bytes]:
    """Adds to a worker's files as it first had them. After a restart into an edit, it would not match its jobs."""
    global _began_ns
    kept, end = dict[str, bytes](), 0
    with open(TEXTS, "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        # A process may have been killed as it wrote the last.
        with suppress(EOFError, pickle.UnpicklingError):
            while True:
                texts, _began_ns = pickle.load(file)
                kept, end = texts | kept, file.tell()
        new = {name: it for name, it in _modules.texts.copy().items() if name not in kept}
        if new or (TASKS and not end):
            file.truncate(file.seek(end))
            pickle.dump((new, _began_ns), file)
    return kept


def _audit(event: str, args: tuple[Any, ...]) -> None:
    global _may_read_anew
    if event in STARTS:
        _may_read_anew = True
    elif event in ("import", "compile") and isinstance(args[1], str):
        _may_read_anew |= args[1] in _modules.texts and not _modules.is_loading
    elif event == "open" and isinstance(args[0], str) and args[0].endswith((".py", ".zip")):
        _may_read_anew |= os.path.abspath(args[0]) in _modules.texts
    # Each loader but ours begins by looking for cached bytecode.
    elif event == "open" and isinstance(args[0], str) and args[0].endswith(".pyc"):
        with suppress(OSError, ValueError):
            file = os.path.abspath(importlib.util.source_from_cache(args[0]))
            if file in _packages.texts and Path(file).read_bytes() != _packages.texts[file]:
                _modules.texts[file] = _packages.texts[file]
            if file in _modules.texts or not _packages.is_installed(file):
                _modules.text_of(file)
                _may_read_anew = True


def _proof(task: Task[...], script: str, texts: dict[str, bytes], digests: Digests) -> bytes:
    """The user answers for the code of a task that has a `version`."""
    free = closure(it._module for it in TASKS.values() if it.version) if task.version else {}
    names = sorted(texts.keys() - free)
    modules = {it: [_short(texts[it]), digests.get(it, [None])[0]] for it in names}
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
    _keep_texts(files)
    for name, (text, digest) in modules.items():
        if name in texts and _short(texts[name]) != text:
            raise AllbackError(f"this worker has other code for the module {name}. {RESTART}")
        if digest and digest not in _imported_late.get(name, _imported.get(name, [digest])):
            raise AllbackError(
                f"the variables of the module {name} differ between the client and this worker, as "
                f"by a command line, the environment, PYTHONHASHSEED, another import or, if a "
                f"task imports it, an earlier task. {RESTART}. One that may differ goes into its "
                "`__stays_behind__`"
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
    for file in (it for it in files if it in touched or _is_edited(it)):
        raise AllbackError(f"{file} has changed since this worker read it. {RESTART}")


def _is_edited(file: str) -> bool:
    # By its path in bytes, which `_audit` passes over.
    with suppress(OSError), open(os.fsencode(file), "rb") as now:
        return now.read() != _modules.texts[file]
    return False


@functools.cache
def _refuse_rebuilt_libraries(modules: int) -> None:
    """The outcome stands until this process has imported more `modules`."""
    for library in map(Path, _packages.own_libraries()):
        # A link to it may have been pointed elsewhere.
        for path in library.parent.glob(f"{library.name.partition('.so')[0]}.so*"):
            if path.lstat().st_ctime_ns > _began_ns:
                raise AllbackError(f"{path} has changed since this worker started. {RESTART}")


@functools.lru_cache(256)
def _outside(module: str, files: int) -> list[str]:
    inside = {*map(id, closure([module]).values())}
    return [file for file, text in _modules.texts.items() if not text or id(text) not in inside]


def _views(with_tasks: Collection[str] = ()) -> list[Variables]:
    """The user's variables, and before them the same with those of any installed package that has tasks."""
    imports = _modules.Imports.here(with_tasks)
    for module in modules_with_tasks() & sys.modules.keys() - imports.files.keys():
        if _packages.is_installed(getattr(sys.modules[module], "__file__", None) or "/"):
            _packages.digest(module)
    specs: list[Any] = [_modules.variables(it).get("__spec__") for it in _modules.loaded().values()]
    files = {it.name: it.origin for it in specs if getattr(it, "origin", "") in _packages.texts}
    wider = [replace(imports, files=imports.files | files)] if files else []
    return [*map(Variables, [*wider, imports])]


def _by_module(views: list[Variables], keys: set[str] | None, first: dict[int, Any]) -> Digests:
    """Each is digested by itself, since a client and a worker need not have the same modules. The
    second digest takes objects as they were at `first`: tasks may have changed what it has from an older module.
    """
    digests = {}
    for variables in views:
        for module in (variables.modules.keys() & variables.imports.files) - _imported.keys():
            own = [it for it in _own(variables, module) if keys is None or it.key in keys]
            # A client and a worker may have a package in different places.
            file = str(variables.imports.files[module])
            place = file.rpartition(f"/{module.replace('.', '/')}")[0]
            variables.copy = place if _packages.is_installed(file) else ""
            variables.start_over()
            variables.digest(it.key for it in own)
            now = variables.digests
            old = {it.key: first.setdefault(id(it.value), (it.value, now[it.key]))[1] for it in own}
            digests[module] = [_short(sorted(it.items())) for it in (now, now | old)]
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
