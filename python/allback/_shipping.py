"""Gathers what workers need in order to run a task that they have not imported.

Code that is in files travels as those files. What was typed into a notebook or at a prompt has none,
and is pickled by value.
"""

from __future__ import annotations

import dis
import functools
import gc
import hashlib
import io
import json
import linecache
import marshal
import os
import pickle
import sys
from collections.abc import Container, Iterator
from contextlib import suppress
from graphlib import TopologicalSorter
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

from . import _by_value, _changes, _children, _modules, _pickling, _script, _sources
from ._native import TableRef
from ._task import TASKS, Task
from .errors import AllbackError

# The file in a program that has a notebook's definitions.
NOTEBOOK = "__notebook__.pickle"
# The one that has the versions of the tasks that do not travel, since they are installed.
INSTALLED = "__installed__.json"
# The one that lists the modules which have travelled as the client has them.
MODULES = "__modules__.json"
# Those that have a script's command line, and what it has set in its modules.
ARGUMENTS, SETTINGS = "__arguments__.json", "__settings__.pickle"
# The one that says that a job would have run on its workers' own code, but for such a setting.
AT_HOME = "__at_home__"
# The one that names the folder from which `submit --program` has taken the files.
ORIGIN = ".allback-origin"


def is_in_notebook(module: str | None) -> bool:
    return module == "__main__" and not _sources.of(module)


def gather(task: Task[...], arguments: object) -> tuple[list[str], dict[str, bytes]]:
    """The modules that a worker is to import, and the files."""
    met: list[Any] = []
    _dumps((task, arguments), met)
    more = _changes.Travelling(lambda it: _dumps(it, []))
    while True:
        notebook = _definitions(met) if is_in_notebook("__main__") else {}
        _dumps(notebook, met)
        if subclasses := _meet_subclasses(met):
            _dumps(notebook := _definitions(met), met)
        names = {
            it.__name__ if isinstance(it, ModuleType) else getattr(it, "__module__", None) or ""
            for it in met
        }
        tasks = [task for task in TASKS.values() if any(task.function is it for it in met)]
        names.update(task._module for task in tasks)
        # An installed module is not shipped, but must be imported if it has tasks.
        with_tasks = {task._module for task in TASKS.values()}
        # The first is known as `__main__` too.
        modules = {
            name: source
            for name in sorted(names, key=lambda name: (name != "__main__", name))
            if (source := _sources.of(name)) and (name in with_tasks or not source.is_installed)
        }
        imported = _sources.with_parents(name for it in met for name in _imported_by(it))
        inner = [*filter(_sources.is_own, imported)]
        sources = _sources.closure([*modules, *inner])
        # A task is known by its name, and not only as a function.
        tasks = [task for task in tasks if is_in_notebook(task._module)]
        pickled: dict[int, object] = {}
        _dumps((notebook, tasks, subclasses, more.changes, more.entries), [], pickled)
        if not more.add((source.module for source in sources), pickled):
            break
        # That may lead to more code.
        _dumps((more.changes, more.entries), met)
    own = [source for source in sources if not source.is_installed]
    files = {source.name: source.text for source in own}
    files[MODULES] = json.dumps(sorted(source.module for source in own)).encode()
    for source in own:
        for relative, data in source.libraries.items():
            shipped = os.path.normpath(Path(source.name).parent / relative)
            if not shipped.startswith("../"):
                files.setdefault(shipped, data)
    # A package may import its parts by other means than statements.
    for package in (source for source in own if source.is_package and "." not in source.module):
        for path in package.path.parent.rglob("*.py"):
            name = Path(package.module, path.relative_to(package.path.parent))
            files.setdefault(str(name), path.read_bytes())
        files = _sources.zipped_with(package) | files
    if more.changes or any(map(is_in_notebook, names)):
        whole = notebook, tasks, _sources.with_tasks(inner), subclasses, more.changes, more.entries
        python = _python() if any(type(it) is CodeType for it in met) else b""
        settings = _changes.Settings(more.changes)
        files[NOTEBOOK] = python + b"\n" + _dumps((settings, whole), None, named=more.named)
    if (command_line := _script.arguments(own)) is not None:
        files[ARGUMENTS] = json.dumps(command_line).encode()
    if of_script := _changes.of_script([*modules, *inner], "__main__" in modules):
        files[SETTINGS] = _dumps(of_script, None)
    installed = {
        name: task._type_now()
        for name, task in sorted(TASKS.items())
        if (source := _sources.of(task._module)) and source.is_installed
    }
    if installed:
        files[INSTALLED] = json.dumps(installed).encode()
    return [source.module for source in modules.values()], files


def load_notebook(data: bytes) -> list[str]:
    """In a worker: defines what the notebook had, under the names by which pickles look for it.

    It returns the modules with tasks that those functions may import.
    """
    python, _, data = data.partition(b"\n")
    if python and python != _python():
        raise AllbackError(
            f"tasks from a notebook need its Python, {python.decode()}, "
            f"and this worker has {_python().decode()}"
        )
    main = sys.modules["__main__"] = ModuleType("__main__")
    _, (definitions, _tasks, inner, subclasses, *more) = _pickling.OrderedSets.loads(data)
    vars(main).update(definitions)
    _by_value.finish(subclasses)
    _changes.apply(*more)
    return list(inner)


def prepare(folder: Path) -> None:
    """In a worker, before it imports the program."""
    if (folder / ARGUMENTS).exists():
        sys.argv[1:] = json.loads((folder / ARGUMENTS).read_bytes())
    for home in _home(folder)[:1]:
        with suppress(OSError):
            os.chdir(home)
    # An interpreter that a task starts there, or on a `__file__`, reads the worker's files.
    if originals := [*_originals(folder)]:
        _children.share_originals(originals)


def _originals(folder: Path) -> Iterator[_sources.Source]:
    """Each of the worker's files that a shipped module stands for, with the text that has travelled."""
    places = _home(folder)[1:]
    for module in json.loads((folder / MODULES).read_bytes()) if places else ():
        stem = module.replace(".", "/")
        for name in f"{stem}.py", f"{stem}/__init__.py":
            paths = (Path(place, name) for place in places if (folder / name).is_file())
            # Only the first on the worker's path is the module. The others are namesakes.
            if path := next(filter(os.path.isfile, paths), None):
                yield _sources.Source(path, module, None, (folder / name).read_bytes(), {})


def _home(folder: Path) -> list[str]:
    """The worker's folder and `sys.path`, if the program is to have the data that the worker has."""
    return json.loads(os.environ.get(_script.HOME, "[]")) if (folder / AT_HOME).exists() else []


def _put_at_home(spec: ModuleSpec, folder: Path, workers_table: bytes) -> None:
    """A shipped module gets the `__file__` of the worker's own, if that has or had the same text."""
    copy = Path(spec.origin or "")
    for place in _home(folder)[1:] if copy.suffix == ".py" else ():
        with suppress(OSError, ValueError):
            own, text = Path(place, copy.relative_to(folder)), copy.read_bytes()
            if _children.has(workers_table, own, text) or own.read_bytes() == text:
                spec.origin = str(own)
                reader = SourceFileLoader(spec.name, spec.origin).get_resource_reader
                vars(spec.loader)["get_resource_reader"] = reader
                return


def load_settings(folder: Path) -> None:
    """In a worker, after it has imported the program."""
    if (folder / SETTINGS).exists():
        _script.apply(_pickling.OrderedSets.loads((folder / SETTINGS).read_bytes()))


def prefer_own_modules(folder: Path, workers_table: bytes) -> None:
    """In a worker: a script may put its project first on the path, and this machine may have one there."""
    _modules.repeat_in_children(prefer_own_modules, folder, workers_table)
    if (folder / ORIGIN).exists():
        _stand_in_for(Path(os.fsdecode((folder / ORIGIN).read_bytes())), folder)
    if not (folder / MODULES).exists():
        return
    names = set(json.loads((folder / MODULES).read_bytes()))

    class Finder:
        @staticmethod
        def find_spec(name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
            if name not in names:
                return None
            places = (it for it in path or sys.path if isinstance(it, str))
            own = [it for it in places if Path(os.path.abspath(it)).is_relative_to(folder)]
            spec = PathFinder.find_spec(name, own if path else [*own, str(folder)], target)
            if not spec or not spec.origin:
                return None
            _put_at_home(spec, folder, workers_table)
            return spec

    sys.meta_path.insert(sys.meta_path.index(PathFinder), Finder)


def _stand_in_for(origin: Path, folder: Path) -> None:
    """Wherever Python would look for a module in `origin`, it first looks at the copy in `folder`."""

    @functools.cache
    def with_copy(place: str) -> list[str]:
        for path in map(Path, (os.path.normpath(place), os.path.realpath(place))):
            if path.is_relative_to(origin):
                return [str(folder / path.relative_to(origin)), place]
        return [place]

    class Finder:
        @staticmethod
        def find_spec(name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
            given = [it for it in (sys.path if path is None else path) if isinstance(it, str)]
            places = [each for it in given for each in (with_copy(it) if it[:1] == "/" else [it])]
            spec = PathFinder.find_spec(name, places, target) if places != given else None
            return spec if spec and Path(spec.origin or "").is_relative_to(folder) else None

    sys.meta_path.insert(sys.meta_path.index(PathFinder), Finder)


def check_loaded(folder: Path) -> None:
    """In a worker: makes sure that none of its own code has taken the place of the client's."""
    if (folder / INSTALLED).exists():
        for name, (_, version) in json.loads((folder / INSTALLED).read_bytes()).items():
            if name in TASKS and TASKS[name]._type_now()[1] != version:
                raise AllbackError(
                    f"{TASKS[name]._module} is installed, and so does not travel with "
                    f"the job, but this worker has other code for its task {name}"
                )
    # Python prefers any package that it has to a folder without an `__init__.py`.
    for name, module in list(sys.modules.items()):
        file = getattr(module, "__file__", None) if "." in name else None
        if file and _home(folder):
            file = getattr(getattr(module, "__loader__", None), "path", file)
        shipped = Path(folder, *name.split("."))
        is_shipped = file and (
            shipped.with_suffix(".py").exists() or (shipped / "__init__.py").exists()
        )
        if file and is_shipped and not Path(file).is_relative_to(folder):
            raise AllbackError(f"this worker's own {file} hides the {name} of the job")


def _families(met: list[Any]) -> list[list[type]]:
    """A notebook's subclasses of each class that travels, if any code looks for them. No class refers to them."""
    if not is_in_notebook("__main__"):
        return []
    names = {
        it.__name__ if isinstance(it, ModuleType) else getattr(it, "__module__", None) or ""
        for it in met
    }
    names.update(name for it in met for name in _imported_by(it))
    own = [it for it in _sources.closure(filter(_sources.is_own, names)) if not it.is_installed]
    is_sought = any(type(it) is CodeType and "__subclasses__" in it.co_names for it in met)
    if not (is_sought or any(b"__subclasses__" in it.text for it in own)):
        return []
    # A class that has been defined anew lingers until then.
    gc.collect()

    def typed_in(values: list[Any]) -> list[type]:
        return [it for it in values if isinstance(it, type) and is_in_notebook(it.__module__)]

    bases = [*typed_in(met), *_changes.classes_of(it.module for it in own)]
    return [typed_in(type.__subclasses__(it)) for it in bases]


def _meet_subclasses(met: list[Any]) -> list[type]:
    """Those of `_families`, in their order. They join `met`, with all that they need."""
    subclasses: list[type] = []
    while True:
        order: TopologicalSorter[type] = TopologicalSorter()
        for family in _families(met):
            for index, cls in enumerate(family):
                order.add(cls, *family[:index][-1:])
        if len(more := [*order.static_order()]) == len(subclasses):
            return more
        _dumps(subclasses := more, met)


def _definitions(met: list[Any]) -> dict[str, Any]:
    """What the notebook has under the names of those. A decorated function is not what it wraps."""
    main, found = vars(sys.modules["__main__"]), {}
    for definition in met:
        if getattr(definition, "__module__", None) == "__main__":
            name, *inner = getattr(definition, "__qualname__", "").split(".")
            with suppress(KeyError, AttributeError):
                if functools.reduce(getattr, inner, main[name]) is definition:
                    found[name] = main[name]
    return found


def _imported_by(code: object) -> Iterator[str]:
    """The modules that a notebook's function may import while it runs."""
    if isinstance(code, CodeType):
        module = ""
        for instruction in dis.get_instructions(code):
            if instruction.opname == "IMPORT_NAME":
                yield (module := instruction.argval)
            elif instruction.opname == "IMPORT_FROM":
                yield f"{module}.{instruction.argval}"
        for inner in code.co_consts:
            yield from _imported_by(inner)


def _python() -> bytes:
    return f"{sys.version_info.major}.{sys.version_info.minor}".encode()


def _dumps(
    value: object,
    met: list[Any] | None,
    pickled: dict[int, object] | None = None,
    named: Container[int] | None = None,
) -> bytes:
    """With `met`, it only lists there the modules, classes and functions that `value` needs."""
    base: Any = pickle.Pickler
    if is_in_notebook("__main__"):
        import cloudpickle  # type: ignore[import-untyped]

        base = cloudpickle.Pickler

    # So that a program is the same in every process, and its `submit` can be repeated.
    if met is None:
        base = type("Pickler", (base,), {"persistent_id": staticmethod(_pickling.OrderedSets())})

    class Pickler(base):  # type: ignore[misc]
        def reducer_override(self, value: Any) -> Any:
            if met is not None and type(value) is TableRef:
                return tuple, ()
            if type(value) is CodeType:
                if met is not None:
                    met.append(value)
                return _code, _without_history(value)
            definition = value._newest().function if isinstance(value, Task) else value
            if met is not None and (callable(definition) or isinstance(definition, ModuleType)):
                met.append(definition)
            if isinstance(value, Task) and is_in_notebook(value._newest()._module):
                return _revive, (definition, value.name, value._priority, value._key)
            if base is pickle.Pickler:
                return NotImplemented
            own = _changes.reduce(value, named)
            return mender.reduce(value) if own is NotImplemented else own

    file = io.BytesIO()
    pickler = Pickler(file, _pickling.PROTOCOL)
    mender = _by_value.Mender(lambda it: base.reducer_override(pickler, it))
    try:
        pickler.dump(value)
        if pickled is not None:
            pickled |= {id(it): it for it in _changes.pickled_by(pickler)}
    finally:
        # It is in a cycle, and would keep the tables that it has met.
        pickler.clear_memo()
    return file.getvalue()


def _without_history(code: CodeType) -> tuple[bytes, list[str]]:
    """With the lines of its cell. Both are the same whenever that runs, so a `submit` can be repeated."""

    def renamed(code: CodeType, name: str) -> CodeType:
        constants = (renamed(it, name) if type(it) is CodeType else it for it in code.co_consts)
        return code.replace(co_filename=name, co_consts=tuple(constants))

    lines = linecache.getlines(code.co_filename)
    if lines and not os.path.isfile(code.co_filename):
        text = "".join(lines).encode(errors="backslashreplace")
        code = renamed(code, f"<cell {hashlib.blake2b(text, digest_size=6).hexdigest()}>")
    # Later versions note which objects something else refers to.
    return marshal.dumps(code, 2), lines


def _code(data: bytes, lines: list[str]) -> Any:
    """With the text of its cell, which a traceback then shows."""
    code = marshal.loads(data)
    linecache.cache[code.co_filename] = 0, None, lines, code.co_filename
    return code


def _revive(function: Any, name: str, priority: float, key: int | None) -> Task[...]:
    task = TASKS.setdefault(name, Task(function, name))
    return task.options(priority=priority, key=key) if priority or key is not None else task
