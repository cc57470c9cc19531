"""Task functions."""

from __future__ import annotations

import copy
import functools
import hashlib
import inspect
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, Concatenate, Generic, Literal, ParamSpec, overload

from . import _modules, _pickling, _shapes, _sources
from ._native import TableRef

if TYPE_CHECKING:
    from ._context import Context

P = ParamSpec("P")

# A task's name and shape, its arguments, the tables in them, its priority and its key.
Call = tuple[tuple[str, str], bytes, Sequence[TableRef], float, int | None]
# A call. The continuation of a scope has the members of that, and a goal its role, if any, and key.
Child = tuple[Call, "list[Child] | None", tuple[str | None, bytes] | None]
GoalKey = bytes | str | int | tuple["GoalKey", ...]
Role = Literal["plain", "alternative", "premise"]

# Every task that this process has defined.
TASKS: dict[str, Task[...]] = {}


@overload
def task(function: Callable[Concatenate[Context, P], object], /) -> Task[P]: ...
@overload
def task(
    *, name: str | None = None, version: int | str = 0
) -> Callable[[Callable[Concatenate[Context, P], object]], Task[P]]: ...


def task(function: Any = None, /, *, name: str | None = None, version: int | str = 0) -> Any:
    """Makes a task of a function at the top of a module. Its first parameter is a `Context`.

    The cluster knows it by `name`, which defaults to the function's. What it returns, unless that
    is None, is a result. If it raises, it runs again; the third time, its job fails.

    It runs only on workers where it has the same signature and version. Unless you give one, the
    version is a digest of its file and of your modules that that imports, so an edited task never
    runs its old code. With a `version` of your own, jobs outlast edits that leave it the same.
    """
    if function is None:
        return functools.partial(task, name=name, version=version)
    if "<locals>" in function.__qualname__:
        raise TypeError(f"workers could not import {function.__qualname__}: move it to the top")
    deferred = inspect.iscoroutinefunction, inspect.isgeneratorfunction, inspect.isasyncgenfunction
    if any(test(function) for test in deferred):
        raise TypeError(f"{function.__name__} must be a plain function, without async or yield")
    new: Task[...] = Task(function, name or function.__name__, version)
    old = TASKS.get(new.name)
    if old and _modules.of(old.function) != _modules.of(function):
        module = old.function.__module__
        raise ValueError(f"{module} has a task called {new.name} too: use @task(name=...)")
    _modules.name_main()
    # Now, while the file is as it was imported.
    _sources.of(function.__module__)
    TASKS[new.name], new._is_defined = new, True
    return new


class Task(Generic[P]):
    """A function that workers can run. Calling it runs it here and now, as part of the caller."""

    def __init__(
        self, function: Callable[Concatenate[Context, P], object], name: str, version: int | str = 0
    ) -> None:
        functools.update_wrapper(self, function)
        self.function = function
        self.name = name
        self.version = version
        self._priority: float = 0
        self._key: int | None = None
        self._is_defined = False

    def options(self, *, priority: float = 0, key: int | str | bytes | None = None) -> Task[P]:
        """The same task, to be spawned with these options.

        Among a job's tasks that wait in one place, a higher `priority` runs first. Tasks with equal
        keys go to the same worker, unless that one is gone or swamped.
        """
        other = copy.copy(self)
        other._type = self._type
        other._priority, other._key = priority, None if key is None else _number(key)
        return other

    def _newest(self) -> Task[P]:
        """The same task, as it has been defined since by a reload or in a notebook."""
        newest: Task[Any] = TASKS[self.name] if self._is_defined else self
        if newest.function is self.function:
            return self
        return newest.options(priority=self._priority, key=self._key)

    def __call__(self, cx: Context, /, *args: P.args, **kwargs: P.kwargs) -> object:
        return self.function(cx, *args, **kwargs)

    def __copy__(self) -> Task[P]:
        other = object.__new__(Task)
        other.__dict__.update(self.__dict__)
        return other

    def __reduce__(self) -> tuple[Any, ...]:
        return _find, (self.name, self._priority, self._key)

    def __repr__(self) -> str:
        return f"<task {self.name}>"

    @functools.cached_property
    def _type(self) -> tuple[str, str]:
        """Its name and shape. It is found late, when the classes in its annotations are defined."""
        return self._type_now()

    def _type_now(self) -> tuple[str, str]:
        version = self.version or _sources.digest(self.function.__module__)
        return self.name, f"version {version} of {_shapes.of(self.function)}"


def call(task: Task[...], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Call:
    try:
        type, priority, key = task._type, task._priority, task._key
    except AttributeError:
        checked(task)
        raise
    arguments, tables = _pickling.dumps((args, kwargs))
    return type, arguments, tables, priority, key


def checked(task: Task[P]) -> Task[P]:
    """Says what is wrong with something that was taken for a task."""
    if isinstance(task, Task):
        return task
    if callable(task):
        name = getattr(task, "__name__", task)
        raise TypeError(f"{name} is not a task: put @allback.task above its definition")
    raise TypeError(f"expected a task, and then its arguments, not {task!r}")


def _find(name: str, priority: float, key: int | None) -> Task[...]:
    return TASKS[name].options(priority=priority, key=key)


def goal_key(key: GoalKey) -> bytes:
    """The same bytes on every worker, which a pickle is not: it shows which strings are one object."""
    if isinstance(key, str):
        return key.encode()
    # No string begins with this byte.
    return key if isinstance(key, bytes) else b"\xff" + ascii(_plain(key)).encode()


def _plain(key: GoalKey) -> GoalKey:
    """Without the subclasses, such as enums and named tuples, that are equal but written otherwise."""
    if isinstance(key, tuple):
        return tuple(map(_plain, key))
    if isinstance(key, str):
        return str.__str__(key)
    if isinstance(key, bytes):
        return bytes(key)
    if isinstance(key, int):
        return int(key)
    raise TypeError(f"a goal's key must be bytes, str, int or a tuple of them, not {type(key)}")


def _number(key: int | str | bytes) -> int:
    """Python's own `hash` would differ from one worker to the next."""
    if isinstance(key, str):
        key = key.encode()
    if isinstance(key, bytes):
        return int.from_bytes(hashlib.blake2b(key, digest_size=8).digest())
    return int(key) % 2**64
