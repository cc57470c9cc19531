"""What a program's own use of cloudpickle makes of the script's functions and classes."""

import functools
import os
import sys
from collections.abc import Callable, Sequence
from types import ModuleType
from typing import Any, NamedTuple

from . import _modules

TRACKER = "_DYNAMIC_CLASS_TRACKER_BY_ID"


class Tracked(NamedTuple):
    """The number by which the pickles of one copy of cloudpickle name a class."""

    pickler: str
    number: str
    module: str
    path: str


def send_by_value(script: str) -> None:
    """In a job: has cloudpickle send the script's functions with their variables, as it does where that is `__main__`.

    A child of joblib would otherwise import the script anew. Such packages may have a cloudpickle of their own.
    """

    def register(name: str) -> None:
        space = vars(sys.modules[name])
        if "register_pickle_by_value" in space:
            space["register_pickle_by_value"](sys.modules[script])
        if usual := space.get("_dynamic_class_reduce"):
            space["_dynamic_class_reduce"] = functools.partial(_reduce_class, usual, script)

    if script and type(sys.modules[script]) is ModuleType:
        _modules.after_import(is_cloudpickle, register)


def tracked() -> list[Tracked]:
    """In a client: the classes that it has pickled by value."""
    found = []
    for name in filter(is_cloudpickle, modules := _modules.loaded()):
        for number, cls in [*_modules.variables(modules[name]).get(TRACKER, {}).items()]:
            if _find(cls.__module__, cls.__qualname__) is cls:
                found.append(Tracked(name, number, cls.__module__, cls.__qualname__))
    return found


def track(classes: Sequence[Tracked]) -> None:
    """In a job: has the client's pickles lead to the job's classes, as they lead to its own in the client."""

    def register(name: str) -> None:
        for it in classes:
            if it.pickler == name and (cls := _find(it.module, it.path)) is not None:
                vars(sys.modules[name])[TRACKER][it.number] = cls

    if classes:
        _modules.after_import(is_cloudpickle, register)


def is_cloudpickle(module: str) -> bool:
    return module.rpartition(".")[2] == "cloudpickle"


def _find(module: str, path: str) -> Any:
    """That class, if there is one. It touches no poison."""
    found: Any = sys.modules.get(module)
    for name in path.split("."):
        found = vars(found).get(name) if issubclass(type(found), ModuleType | type) else None
    return found if issubclass(type(found), type) else None


def _reduce_class(usual: Callable[[type], Any], script: str, cls: type) -> Any:
    """Only a process that lacks the script makes a class of the copy. A second one would have unequal objects."""
    make, args, state, items, pairs, fill = reduced = usual(cls)
    if _own(*(place := (script, cls.__qualname__))) is not cls:
        return reduced
    return _make, (place, make, args), state, items, pairs, functools.partial(_fill, place, fill)


def _make(place: tuple[str, str], make: Callable[..., Any], args: tuple[Any, ...]) -> Any:
    return make(*args) if (own := _own(*place)) is None else own


def _fill(place: tuple[str, str], fill: Callable[..., Any], cls: type, state: object) -> None:
    if _own(*place) is not cls:
        fill(cls, state)


def _own(script: str, path: str) -> Any:
    """That class, if this process is a client or one of its job's, and no child of a task."""
    is_main = sys.modules.get(script) is sys.modules["__main__"]
    is_main = is_main or bool(_modules.script() and _modules.name_main() == script)
    return _find(script, path) if is_main or "ALLBACK_SHIPPED" not in os.environ else None
