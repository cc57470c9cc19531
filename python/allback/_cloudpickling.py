"""What a task's own use of cloudpickle makes of the script's functions and classes."""

import functools
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

from . import _modules, _parts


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
        _modules.after_import(lambda name: name.rpartition(".")[2] == "cloudpickle", register)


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
    """That class, if this process is the script's client or one of its job's."""
    is_main = sys.modules.get(script) is sys.modules["__main__"]
    if not (is_main or (_modules.script() and _modules.name_main() == script)):
        return None
    found = _parts.attribute(script, path)
    return found if issubclass(type(found), type) else None
