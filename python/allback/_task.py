"""Task functions."""

from __future__ import annotations

import copy
import functools
import hashlib
import importlib
import inspect
import sys
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from types import CodeType, EllipsisType, FrameType, FunctionType
from typing import (
    TYPE_CHECKING,
    Any,
    Concatenate,
    Generic,
    Literal,
    ParamSpec,
    overload,
)

from . import _modules, _pickling, _shapes
from ._native import TableRef
from ._packages import is_installed
from .errors import AllbackError

if TYPE_CHECKING:
    from ._context import Context

P = ParamSpec("P")

# A task's priority, key, slots and pool, and whether it is sticky.
Options = tuple[float, int | None, int, str | None, bool]
NO_OPTIONS: Options = 0, None, 1, None, False
# A task's name and shape, its arguments, the tables in them, and its options.
Call = tuple[tuple[str, str], bytes, Sequence[TableRef], Options]
# A call. The continuation of a scope has the members of that, and a goal its role, if any, and key.
Child = tuple[Call, "list[Child] | None", tuple[str | None, bytes] | None]
GoalKey = bytes | str | int | tuple["GoalKey", ...]
Role = Literal["plain", "alternative", "premise"]

# Begins a key that is neither a string nor bytes. No string begins with its first byte.
WRITTEN_OUT = b"\xffallback.python:"

# Every task that this process has defined.
TASKS: dict[str, Task[...]] = {}
# The names of the functions of those that have been called here, and not spawned.
CALLED: set[str] = set()
# The names of those that each of a shipped job's processes has from its start.
AT_START: set[str] = set()
# Any other has its shape and its module after its arguments, between two of these. A pickle ends in a full stop.
MODULE_MARK = b"\0"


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

    With `ship=False` it runs only on workers where it has the same signature and version. Unless you
    give one, the version is a digest of its file and of your modules that that imports. With a
    `version` of your own, such jobs outlast edits that leave it the same.
    """
    if function is None:
        return functools.partial(task, name=name, version=version)
    if "<locals>" in function.__qualname__:
        raise TypeError(f"workers could not import {function.__qualname__}: move it to the top")
    deferred = inspect.iscoroutinefunction, inspect.isgeneratorfunction, inspect.isasyncgenfunction
    if any(test(function) for test in deferred):
        raise TypeError(f"{function.__name__} must be a plain function, without async or yield")
    new: Task[...] = Task(function, name or function.__name__, version)
    top = _top_level()
    new._load, new._module = top.f_code if top else None, _maker(function, top)
    old = TASKS.get(new.name)
    if old and not new._replaces(old):
        module = old._module
        raise ValueError(f"{module} has a task called {new.name} too: use @task(name=...)")
    if new._module == "__main__" and _modules.script():
        _modules.name_main()
    TASKS[new.name], new._is_defined = new, True
    return new


def _maker(function: Any, top: FrameType | None) -> str:
    """The module whose text decides what the task does, and which a worker imports to define it.

    A function may be of another module than the one that has chosen it, or bound or wrapped it.
    """
    own, maker = str(function.__module__), top.f_globals.get("__name__") if top else None
    if maker == own or not isinstance(maker, str):
        return own
    file = top.f_globals.get("__file__") if top else None
    return own if file and is_installed(file) else maker


def modules_with_tasks() -> set[str]:
    return {task._module for task in TASKS.values()}


def _file(module: str) -> str | None:
    if module == "__main__":
        return _modules.script()
    return getattr(sys.modules.get(module), "__file__", None)


def _top_level() -> FrameType | None:
    """The module or the cell that is being run. Each load of one has its own code object."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return next((frame for frame in frames if frame.f_code.co_name == "<module>"), None)


class Task(Generic[P]):
    """A function that workers can run. Calling it runs it here and now, as part of the caller."""

    _load: CodeType | None = None

    def __init__(
        self, function: Callable[Concatenate[Context, P], object], name: str, version: int | str = 0
    ) -> None:
        functools.update_wrapper(self, function)
        # A function that wraps another task has that one's attributes, and so what that has worked out.
        for cached in "_type", "_origin":
            vars(self).pop(cached, None)
        self.function = function
        self.name = name
        self.version = version
        self._options = NO_OPTIONS
        self._is_defined = False
        self._module = function.__module__

    def options(
        self,
        *,
        priority: float | None = None,
        key: int | str | bytes | EllipsisType | None = ...,
        sticky: bool | None = None,
        slots: int | None = None,
        pool: str | EllipsisType | None = ...,
    ) -> Task[P]:
        """The same task, to be spawned with these options. Those that you leave out stay as they are.

        Among a job's tasks that wait in one place, a higher `priority` runs first. Tasks with equal
        keys go to the same worker, unless that one is gone or swamped. Those that are `sticky`
        wait for it however busy it is, and so find what earlier ones have left in `cx.kept`. A task
        that keeps several cores busy should take as many `slots`. With a `pool`, it runs only on
        workers that were started with that `--pool`.
        """
        old = self._options
        number = old[1] if key is ... else None if key is None else _number(key)
        if sticky and number is None:
            raise ValueError("a task that is sticky needs a key")
        return self._with(
            (
                old[0] if priority is None else priority,
                number,
                old[2] if slots is None else slots,
                old[3] if pool is ... else pool,
                number is not None and (old[4] if sticky is None else bool(sticky)),
            )
        )

    def _keywords(self) -> set[str] | None:
        """The names of its parameters, with `**` if it takes any keyword. There are none if they are unknown here."""
        parameters = inspect.signature(self.function).parameters.values()
        return {"**" if it.kind is it.VAR_KEYWORD else it.name for it in parameters}

    def _with(self, options: Options) -> Task[P]:
        other = copy.copy(self)
        other._options = options
        return other

    def _replaces(self, old: Task[...]) -> bool:
        """Whether it is `old` defined anew, and not another task that has the same name."""
        # A script may be loaded under several names.
        file = _file(self._module)
        if old._module != self._module and not (file and file == _file(old._module)):
            return False
        if not file:
            # A notebook's cells run again and again, in one module.
            return self.function.__qualname__ == old.function.__qualname__
        loads = [it._load and it._load.co_filename.startswith("<") for it in (old, self)]
        if loads == [False, True] and self._module == "__main__":
            # It was typed at a prompt that the script has opened, and workers would run the file's.
            return self.function is old.function
        return self.function is old.function or bool(self._load and self._load is not old._load)

    def _newest(self) -> Task[P]:
        """The same task, as it has been defined since by a reload or in a notebook."""
        newest: Task[Any] = TASKS[self.name] if self._is_defined else self
        if newest.function is self.function:
            return self
        if self._module == "__main__" and not _modules.script() and not newest._redefines(self):
            raise AllbackError(
                f"another task called {self.name} has been made since this one: use task(name=...)"
            )
        return newest._with(self._options)

    def _redefines(self, old: Task[...]) -> bool:
        """In a notebook: whether a new `def` has put it in the place of `old`.

        Lambdas, bound methods, wrappers and the turns of a loop share a name without being one function.
        """
        bound: Any = sys.modules["__main__"]
        for name in self.function.__qualname__.split("."):
            bound = getattr(bound, name, None)
        codes = (getattr(inspect.unwrap(it.function), "__code__", None) for it in (self, old))
        is_bound = isinstance(bound, Task) and bound.function is self.function
        return is_bound and next(codes) is not next(codes)

    def __call__(self, cx: Context, /, *args: P.args, **kwargs: P.kwargs) -> object:
        CALLED.add(getattr(self.function, "__name__", ""))
        return self.function(cx, *args, **kwargs)

    def __copy__(self) -> Task[P]:
        other = object.__new__(type(self))
        other.__dict__.update(self.__dict__)
        return other

    def __reduce__(self) -> tuple[Any, ...]:
        # Stored programs have digests of this, so what has been added since is left out unless it is used.
        later = [self._origin, *self._options[3:]]
        while later and not later[-1]:
            later.pop()
        return _find, (self.name, *self._options[:3], *later)

    def __repr__(self) -> str:
        return f"<task {self.name}>"

    @functools.cached_property
    def _options(self) -> Options:
        """One that has come with a plan has these as attributes."""
        own = vars(self)
        return own["_priority"], own["_key"], own["_slots"], *NO_OPTIONS[3:]

    @functools.cached_property
    def _type(self) -> tuple[str, str]:
        """Its name and shape. It is found late, when the classes in its annotations are defined."""
        return self._type_now()

    @functools.cached_property
    def _origin(self) -> bytes:
        """What follows its arguments, so that a process which has yet to import it can do so."""
        if not _modules.is_shipped or not self._is_defined or self.name in AT_START:
            return b""
        if not self._load or self._load.co_filename.endswith("allback/_prover.py"):
            raise AllbackError(
                f"the task {self.name} is defined too late: put it at a module's top"
            )
        return MODULE_MARK + f"{self._type[1]}:{self._module}".encode() + MODULE_MARK

    def _encode(self, args: tuple[Any, ...], kwargs: dict[str, Any], proof: bytes) -> Call:
        """`proof` is as in `_unshipped`."""
        arguments, tables = _pickling.dumps((args, kwargs))
        return self._type, arguments + (proof or self._origin), tables, self._options

    def _type_now(self) -> tuple[str, str]:
        from ._unshipped import version

        if _modules.is_shipped:
            # `options` makes a copy for each child, and none should work this out anew.
            first = TASKS.get(self.name, self)
            return self._shipped_type() if first is self else first._type
        own = self.version or version(self._module)
        return self.name, f"version {own} of {_shapes.of(self.function)}"

    def _shipped_type(self) -> tuple[str, str]:
        """Its shape says only whether the job's next program may read it, so it is no digest of code."""
        shape = ""
        # A compiled function may have no signature.
        with suppress(TypeError, ValueError):
            shape = _shapes.of(self.function)
        return self.name, f"{_number(f'{self.version} {shape}'):x}"


def checked(task: Task[P]) -> Task[P]:
    """Says what is wrong with something that was taken for a task."""
    if isinstance(task, Task):
        return task
    if callable(task):
        name = getattr(task, "__name__", task)
        raise TypeError(f"{name} is not a task: put @allback.task above its definition")
    raise TypeError(f"expected a task, and then its arguments, not {task!r}")


def named(name: str, arguments: bytes) -> Task[...]:
    """The task of this name. If its arguments end in its origin, that is imported first."""
    shape = ""
    if arguments.endswith(MODULE_MARK):
        shape, _, module = arguments.rsplit(MODULE_MARK, 2)[1].decode().rpartition(":")
        importlib.import_module(module)
    if name not in TASKS:
        raise AllbackError(f"there is no task called {name} here: import its module")
    if shape and _modules.is_shipped and shape != TASKS[name]._type[1]:
        raise AllbackError(f"the job's new program has {name} with another signature or version")
    return TASKS[name]


def _find(
    name: str,
    priority: float,
    key: int | None,
    slots: int = 1,
    origin: bytes = b"",
    pool: str | None = None,
    sticky: bool = False,
) -> Task[...]:
    """The pickles of stored jobs call this, so a new parameter goes last."""
    return named(name, origin)._with((priority, key, slots, pool, sticky))


def _open_result(value: object, needs: object) -> object:
    """The results that commit fac8da89 has pickled name this function."""
    return value


def goal_key(key: GoalKey) -> bytes:
    """The same bytes on every worker, which a pickle is not: it shows which strings are one object."""
    key = _plain(key)
    if isinstance(key, str):
        return key.encode()
    # Other languages share a tag of bytes, so it stands for itself unless it could be mistaken.
    if isinstance(key, bytes) and not key.startswith(WRITTEN_OUT):
        return key
    return WRITTEN_OUT + ascii(key).encode()


def _plain(key: GoalKey) -> GoalKey:
    """Without the subclasses, such as enums and named tuples, that are equal but written otherwise."""
    if isinstance(key, tuple | str | bytes | int) and type(type(key).__eq__) is FunctionType:
        raise TypeError(
            f"{type(key).__name__} has its own `__eq__`, so unequal keys could be taken for one: "
            "pass a plain tuple or a text"
        )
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
