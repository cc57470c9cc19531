"""Task functions."""

from __future__ import annotations

import copy
import functools
import hashlib
import inspect
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, Concatenate, Generic, Literal, ParamSpec, overload

from . import _modules, _pickling, _shapes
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

    It runs only on workers where it has the same signature and `version`. Change the version when
    the meaning of its arguments changes and the signature does not.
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
    TASKS[new.name] = new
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

    def options(self, *, priority: float = 0, key: int | str | bytes | None = None) -> Task[P]:
        """The same task, to be spawned with these options.

        Among a job's tasks that wait in one place, a higher `priority` runs first. Tasks with equal
        keys go to the same worker, unless that one is gone or swamped.
        """
        other = copy.copy(self)
        other._type = self._type
        other._priority, other._key = priority, None if key is None else _number(key)
        return other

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
        return self.name, f"version {self.version} of {_shapes.of(self.function)}"

    def _call(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Call:
        arguments, tables = _pickling.dumps((args, kwargs))
        return self._type, arguments, tables, self._priority, self._key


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
