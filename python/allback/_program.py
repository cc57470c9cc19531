"""A program that is named by its file. It is `submit --program` from Python, so nothing of the client's process travels."""

from __future__ import annotations

import ast
import importlib
import os
import sys
from collections.abc import Callable, Sequence
from functools import partial
from operator import attrgetter
from pathlib import Path
from types import FunctionType
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar

from . import _cloudpickling, _modules, _native, _paths, _pickling, _reading, _unshipped
from ._task import Task
from .errors import AllbackError

if TYPE_CHECKING:
    from _typeshed import StrPath

F = TypeVar("F", bound=Callable[..., object])

# The file of a program that has the arguments of its set-up. It is empty if there are none.
ARGUMENTS = ".allback-arguments"
# The shape of a first task whose signature its client does not know. See `crates/prover/src/mending.rs`.
ANY_SHAPE = "*"

# The set-up of each module that has one.
SETUPS: dict[str, Callable[..., object]] = {}
_is_set_up = False


class Program:
    """A Python file with tasks, and the arguments of its `@allback.setup` function.

    Each of a job's processes runs the file, in a copy of its folder, and then that function. None of your
    variables or settings travel. `program.solve` stands for the task `solve`, and each `submit` reads the files anew.
    """

    def __init__(self, file: StrPath, /, *args: object, **kwargs: object) -> None:
        self._file = os.path.abspath(file)
        if not self._file.endswith(".py"):
            raise ValueError(f"a program is a Python file, and {file} does not end in .py")
        os.stat(self._file)
        self._arguments, tables = self._dumps((args, kwargs)) if args or kwargs else (b"", ())
        if tables:
            raise TypeError("a set-up cannot be given a table: pass it to the first task")

    def __getattr__(self, name: str) -> Task[...]:
        if name.startswith("_"):
            raise AttributeError(name)
        return FirstTask(self, name)

    def __repr__(self) -> str:
        return f"<program {self._file}>"

    def _gather(self, data: Sequence[str]) -> tuple[_native.Program, bytes]:
        """With its digest, which equal folders, files and arguments give in every client."""
        program = _native.Program.at(self._file, data, self._arguments)
        return program, bytes.fromhex(program.digest(False))

    def _dumps(
        self, value: object, likeness: _pickling.Likeness = lambda _: None
    ) -> tuple[bytes, Sequence[_native.TableRef]]:
        is_main = (script := _modules.script()) and os.path.samefile(script, self._file)

        def check(it: Any) -> None:
            # In the job, `__main__` is the program's file, which may have something else of that name.
            if callable(it) and getattr(it, "__module__", "") == "__main__" and not is_main:
                raise AllbackError(
                    f"{it!r} belongs to your script or notebook, which does not travel with a "
                    f"`Program`: define it in {self._file}, and import it from there"
                )

        _pickling.dumps_noting(value, check)
        return _pickling.dumps_in_order(value, likeness)


class FirstTask(Task[...]):
    """It stands for a task of a program, whose code this process need not have."""

    def __init__(self, program: Program, name: str) -> None:
        super().__init__(lambda cx, *args, **kwargs: self._refuse(), name)
        self.program = program

    def _refuse(self, *_: object) -> NoReturn:
        raise TypeError(f"{self.name} of {self.program} can only be the first task of a job")

    __reduce__ = _type_now = _refuse

    def _keywords(self) -> set[str] | None:
        for node in reversed(ast.parse(Path(self.program._file).read_bytes()).body):
            if isinstance(node, ast.FunctionDef) and node.name == self.name:
                if [*map(ast.unparse, node.decorator_list)] in (["task"], ["allback.task"]):
                    names = {it.arg for it in node.args.args + node.args.kwonlyargs}
                    return names | {"**"} if node.args.kwarg else names
                break
        return None


def setup(function: F, /) -> F:
    """Has each of a `Program`'s processes call this function before any task, with the program's arguments.

    Set variables and configure packages there. A program has at most one.
    """
    old = SETUPS.get(function.__module__)
    if _is_set_up or (old and _modules.is_loading and old is not function):
        raise AllbackError("a program has one `@allback.setup`, at the top of a module")
    SETUPS[function.__module__] = function
    return function


def set_up(folder: str | None) -> None:
    """In a worker's process, after its imports. A shipped program has its files in that `folder`."""
    global _is_set_up
    _is_set_up = True
    given = folder and (file := Path(folder, ARGUMENTS)).exists() and file.read_bytes()
    if len(SETUPS) > 1:
        sys.exit(f"error: a program has one `@allback.setup`, but {' and '.join(SETUPS)} have one")
    if given and not SETUPS:
        sys.exit("error: the program has been given arguments, but has no `@allback.setup`")
    args, kwargs = _reading.loads(given, respell=_paths.respell) if given else ((), {})
    for function in SETUPS.values():
        # With `async` or `yield`, the call has run none of it.
        if function(*args, **kwargs) is not None:
            sys.exit("error: an `@allback.setup` must return nothing, and have no async or yield")
    if folder and SETUPS:
        _modules.after_import(_cloudpickling.is_cloudpickle, partial(_pass_on, folder))


def _pass_on(copy: str, module: str) -> None:
    """Has a child to which that cloudpickle sends the program's code, as joblib's does, run the set-up before it."""

    def reduce(self: Any, it: Any) -> Any:
        by_value = usual(self, it)
        is_named = by_value is NotImplemented and issubclass(type(it), type | FunctionType)
        if is_named and copy in str(getattr(sys.modules.get(it.__module__), "__file__", "")):
            return _after_set_up, (copy, [*SETUPS], it.__module__, it.__qualname__)
        return by_value

    if (pickler := getattr(sys.modules[module], "Pickler", None)) and pickler.__module__ == module:
        usual, pickler.reducer_override = pickler.reducer_override, reduce


def _after_set_up(copy: str, setups: list[str], module: str, path: str) -> object:
    if "ALLBACK_SHIPPED" in os.environ and not _is_set_up:
        SETUPS.pop(_modules.SPAWNED_MAIN, None)
        for it in setups:
            importlib.import_module(it)
        set_up(copy)
    return attrgetter(path)(importlib.import_module(module))


def refuse_setup(task: Task[...], mends: bool) -> None:
    """For a task that is shipped without a `Program`. Its set-up would not run, nor that of a job that it `mends`."""
    if (
        SETUPS.keys() & (_unshipped.closure([task._module]) if mends else ())
        or task._module in SETUPS
    ):
        file = getattr(sys.modules.get(task._module), "__file__", "prover.py")
        raise AllbackError(
            f"the module of {task.name} has an `@allback.setup`, which only a `Program` runs: "
            f"submit `allback.Program({file!r}, ...).{task.name}`"
        )
