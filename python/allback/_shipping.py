"""Gathers what workers need in order to run a task that they have not imported.

Code that is in files travels as those files. What was typed into a notebook or at a prompt has none,
and is pickled by value.
"""

from __future__ import annotations

import io
import linecache
import marshal
import pickle
import sys
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from . import _pickling, _sources
from ._native import TableRef
from ._task import TASKS, Task
from .errors import AllbackError

# The file in a program that has a notebook's definitions.
NOTEBOOK = "__notebook__.pickle"


def is_in_notebook(module: str | None) -> bool:
    return module == "__main__" and not _sources.of(module)


def gather(task: Task[...], arguments: object) -> tuple[list[str], dict[str, bytes]]:
    """The modules that a worker is to import, and the files."""
    met: list[Any] = []
    _dumps((task, arguments), met)
    names = {it.__name__ if isinstance(it, ModuleType) else it.__module__ or "" for it in met}
    # An installed module is not shipped, but must be imported if it has tasks.
    with_tasks = {task.function.__module__ for task in TASKS.values()}
    # The first is known as `__main__` too.
    modules = {
        name: source
        for name in sorted(names, key=lambda name: (name != "__main__", name))
        if (source := _sources.of(name)) and (name in with_tasks or not source.is_installed)
    }
    own = [source for source in _sources.closure(modules) if not source.is_installed]
    files = {source.name: source.text for source in own}
    # A package may import its parts by other means than statements.
    for package in (source for source in own if source.is_package and "." not in source.module):
        for path in package.path.parent.rglob("*.py"):
            name = Path(package.module, path.relative_to(package.path.parent))
            files.setdefault(str(name), path.read_bytes())
    if typed_in := [it for it in met if is_in_notebook(getattr(it, "__module__", None))]:
        # A task is known by its name, and not only as a function.
        tasks = [task for task in TASKS.values() if task.function in typed_in]
        files[NOTEBOOK] = _python() + b"\n" + _dumps([*typed_in, *tasks], None)
    return [source.module for source in modules.values()], files


def load_notebook(data: bytes) -> None:
    """In a worker: defines what the notebook had, under the names by which pickles look for it."""
    python, _, data = data.partition(b"\n")
    if python != _python():
        raise AllbackError(
            f"tasks from a notebook need its Python, {python.decode()}, "
            f"and this worker has {_python().decode()}"
        )
    main = sys.modules["__main__"] = ModuleType("__main__")
    for definition in pickle.loads(data):
        if "." not in definition.__qualname__:
            setattr(main, definition.__name__, definition)


def _python() -> bytes:
    return f"{sys.version_info.major}.{sys.version_info.minor}".encode()


def _dumps(value: object, met: list[Any] | None) -> bytes:
    """With `met`, it only lists there the modules, classes and functions that `value` needs."""
    base: Any = pickle.Pickler
    if is_in_notebook("__main__"):
        import cloudpickle  # type: ignore[import-untyped]

        base = cloudpickle.Pickler

    class Pickler(base):  # type: ignore[misc]
        def reducer_override(self, value: Any) -> Any:
            if met is not None and type(value) is TableRef:
                return tuple, ()
            if type(value) is CodeType:
                return _code, (marshal.dumps(value), linecache.getlines(value.co_filename))
            definition = value._newest().function if isinstance(value, Task) else value
            if met is not None and isinstance(definition, type | FunctionType | ModuleType):
                met.append(definition)
            if isinstance(value, Task) and is_in_notebook(definition.__module__):
                return _revive, (definition, value.name, value._priority, value._key)
            return NotImplemented if base is pickle.Pickler else super().reducer_override(value)

    file = io.BytesIO()
    Pickler(file, _pickling.PROTOCOL).dump(value)
    return file.getvalue()


def _code(data: bytes, lines: list[str]) -> Any:
    """With the text of its cell, which a traceback then shows."""
    code = marshal.loads(data)
    linecache.cache[code.co_filename] = 0, None, lines, code.co_filename
    return code


def _revive(function: Any, name: str, priority: float, key: int | None) -> Task[...]:
    task = TASKS.setdefault(name, Task(function, name))
    return task.options(priority=priority, key=key) if priority or key is not None else task
