"""Pickles an object that stores its hash so that each reader works that out anew.

The writer first checks that the class's formula gives the very number that the object has. So no other number is
taken for a hash. Stored pickles name `Renewal`.
"""

from __future__ import annotations

import copyreg
import functools
import gc
import pickle
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from types import FunctionType
from typing import Any, NamedTuple

from . import _formulas
from ._packages import is_installed

# Their classes keep no hash in their pickles.
SOUND = sys.stdlib_module_names | {"allback", "mpmath", "numpy", "sympy", "z3"}
CONTAINERS = tuple, list, set, frozenset, dict
WAYS = "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"

# By the `id` of a class, which need not be hashable.
_of_classes: dict[int, tuple[type, list[Renewal]]] = {}
_functions: dict[tuple[int, str], tuple[type, Callable[[object], object]]] = {}


class Renewal(NamedTuple):
    attribute: str
    # The place among the object's bases of the class that the formula is from.
    owner: int
    text: str

    def of(self, it: object) -> int | None:
        """The hash that it would have stored in this process."""
        with suppress(Exception):
            number = _compiled(type(it).__mro__[self.owner], self.text)(it)
            return number if type(number) is int else None
        return None

    def __call__(self, it: Any, state: Any, setter: Any = None) -> None:
        (setter or _set_state)(it, state)
        if (number := self.of(it)) is not None:
            object.__setattr__(it, self.attribute, number)


class Renewer:
    """For one pickle."""

    def __init__(self) -> None:
        self._renewals: dict[int, list[Renewal]] = {}
        # Whether each object that has been looked at leads into no circle.
        self._known: dict[int, tuple[object, bool]] = {}

    def renewal(self, it: object) -> Renewal | None:
        cls = type(it)
        if id(cls) not in self._renewals:
            has_own_way = of(cls) and (
                any(_has_own(cls, way) for way in WAYS) or cls in [*copyreg.dispatch_table]
            )
            self._renewals[id(cls)] = [] if has_own_way else of(cls)
        for renewal in self._renewals[id(cls)]:
            kept = _stored(it, renewal.attribute)
            if type(kept) is int and renewal.of(it) == kept and self._has_no_circle(it):
                return renewal
        return None

    def parts(self, it: object) -> tuple[Any, ...] | None:
        if not (renewal := self.renewal(it)):
            return None
        return *(*it.__reduce_ex__(pickle.DEFAULT_PROTOCOL), None, None, None)[:5], renewal

    def _has_no_circle(self, top: object) -> bool:
        """In a circle, a reader comes to some object's hash before its parts are whole."""
        known, way = self._known, [(top, iter([top]))]
        while way:
            for part in way[-1][1]:
                if id(part) not in known:
                    known[id(part)] = part, False
                    way.append((part, _parts(part)))
                    break
                if not known[id(part)][1]:
                    return False
            else:
                it = way.pop()[0]
                known[id(it)] = it, True
        return True


def of(cls: type) -> list[Renewal]:
    """Those that may fit its objects."""
    if type(cls.__hash__) is not FunctionType:
        return []
    if id(cls) not in _of_classes:
        formulas = _formulas.of(cls) if _has_own(cls, "__hash__") else {}
        found = [Renewal(name, *it) for name, texts in formulas.items() for it in texts]
        _of_classes[id(cls)] = cls, found * (len(formulas) == 1)
    return _of_classes[id(cls)][1]


def is_needed(data: bytes) -> bool:
    """Whether this usual pickle may have such an object."""
    return pickle.STACK_GLOBAL in data and any(map(data.__contains__, _names(len(sys.modules))))


def may_be_in(buffer: Any) -> bool:
    """The same for one that is too large to be copied."""
    return any(re.search(re.escape(name), buffer) for name in _names(len(sys.modules)))


def renew(it: object) -> bool:
    """For one whose writer has named no formula, and hashed texts in another way. Says whether it could."""
    renewals = of(type(it))
    if not renewals or type(_stored(it, renewals[0].attribute)) is not int:
        return False
    number, *others = {renewal.of(it) for renewal in renewals}
    if number is not None and not others:
        object.__setattr__(it, renewals[0].attribute, number)
    return number is not None and not others


def set_and_renew(fields: tuple[str, int, str], setter: Any, it: object, state: Any) -> None:
    Renewal(*fields)(it, state, setter)


def is_current(fields: tuple[str, int, str], it: object) -> bool:
    return Renewal(*fields).of(it) in (None, _stored(it, fields[0]))


def _set_state(it: Any, state: Any) -> None:
    """As `pickle` would."""
    if hasattr(type(it), "__setstate__"):
        it.__setstate__(state)
        return
    space, slots = state if type(state) is tuple else (state, {})
    if space:
        vars(it).update(space)
    for name, value in slots.items():
        object.__setattr__(it, name, value)


def _has_own(cls: type, method: str) -> bool:
    it: Any = next((vars(base)[method] for base in cls.__mro__ if method in vars(base)), None)
    if type(it) is not FunctionType:
        return False
    top = str(it.__globals__.get("__name__")).partition(".")[0]
    return top not in SOUND or not is_installed(it.__globals__.get("__file__") or __file__)


@functools.lru_cache(1)
def _names(modules: int) -> set[bytes]:
    """Those of the classes that have a formula, while so many `modules` are loaded."""
    classes: dict[int, type] = {}
    unread: list[type] = [object]
    while unread:
        below: list[type] = type.__subclasses__(unread.pop())
        new = {id(it): it for it in below if id(it) not in classes}
        classes |= new
        unread += new.values()
    return {cls.__name__.encode() for cls in classes.values() if of(cls)}


def _compiled(owner: type, text: str) -> Callable[[object], object]:
    if (id(owner), text) not in _functions:
        made: dict[str, Any] = {}
        exec(text, vars(sys.modules[owner.__module__]), made)  # noqa: S102
        _functions[id(owner), text] = owner, made["formula"]
    return _functions[id(owner), text][1]


def _stored(it: object, name: str) -> object:
    """It does not have a `cached_property` worked out."""
    is_lazy = type(getattr(type(it), name, None)) is functools.cached_property
    with suppress(AttributeError):
        return vars(it).get(name) if is_lazy else object.__getattribute__(it, name)
    return None


def _parts(it: object) -> Iterator[object]:
    """Those on whose contents its hash can depend."""
    for part in gc.get_referents(it):
        if issubclass(type(part), CONTAINERS) or type(type(part).__hash__) is FunctionType:
            yield part
