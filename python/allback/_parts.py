"""Takes objects apart, as `__reduce__` does. A variable is both compared and sent by these parts.

The user's classes, functions and instances are put together again without running any of their code: that
has run in the client, and what came of it travels too. Nor is their `__getstate__` or `__reduce__` asked, since a
change to what that leaves out would be lost.
"""

from __future__ import annotations

import abc
import collections
import contextvars
import ctypes
import decimal
import functools
import gc
import io
import itertools
import linecache
import logging
import marshal
import random
import sys
import threading
import typing
import weakref
from collections.abc import Callable, Collection, Hashable
from contextlib import suppress
from types import (
    BuiltinFunctionType,
    CellType,
    CodeType,
    FunctionType,
    GetSetDescriptorType,
    MappingProxyType,
    MemberDescriptorType,
    ModuleType,
)
from typing import Any

import cloudpickle  # type: ignore[import-untyped]

from . import _code, _poison, _stored_hashes, _sympy
from ._pickling import PROTOCOL

Reduced = tuple[Any, ...]

# Types are told by their addresses, since a metaclass may make them unfit for `==` and `hash`.
ATOMS = frozenset(map(id, [type(None), bool, int, float, str, bytes]))
# What Python makes by itself for each module or class.
MADE = frozenset(
    """__builtins__ __loader__ __spec__ __cached__ __file__ __path__ __name__ __package__
    __warningregistry__ __slotnames__ __firstlineno__ __static_attributes__ __annotations_cache__
    _abc_impl __stays_behind__""".split()  # noqa: SIM905
)
HEAP_TYPE, IMMUTABLE_TYPE = 1 << 9, 1 << 8
PLAIN_BASES = object, int, float, str, bytes, tuple, frozenset, list, dict, set
OWN_WAYS = frozenset(["__reduce__", "__reduce_ex__", "__getstate__"])
CACHE = type(functools.cache(len))
DISPATCH = typing.cast(FunctionType, functools.singledispatch(len)).__code__
ANNOTATIONS = "__annotate__" if sys.version_info >= (3, 14) else "__annotations__"
OF_FUNCTION = "__defaults__", "__kwdefaults__", "__dict__", "__module__", "__qualname__", "__doc__"
OF_DECIMALS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
ABSENT = object()
# What makes each view of a dictionary.
VIEWS: dict[int, Any] = {id(MappingProxyType): MappingProxyType} | {
    id(type(getattr(cls(), name)())): getattr(cls, name)
    for cls in (dict, collections.OrderedDict)
    for name in ("keys", "values", "items")
}


class Call:
    """A call that is made as it is unpickled."""

    def __init__(self, function: Callable[..., object], *args: object) -> None:
        self._call = function, args

    def __reduce__(self) -> Reduced:
        return self._call


class Parts:
    def __init__(self, own: Collection[str], named: dict[int, str]) -> None:
        """`own` has the names of the user's modules, and `named` the addresses of every module's variables."""
        self.own, self._named = own, named
        # By an object's address: what takes the place of those of its attributes that stay behind.
        self.omitted: dict[int, dict[str, Call]] = {}
        # Jobs of earlier formats have digests of sympy's own pickles.
        self.knows_sympy = True
        # Those before plan 8 have digests that lack what a view shows, and a dispatcher's attributes.
        self.knows_views = True
        self._spaces: dict[int, object] = {}
        self._bases: dict[int, type | None] = {}
        self._with_own_way: set[int] = set()

    def of(self, it: Any) -> Reduced | str | None:
        """Its parts, or its name if it is a package's, or None if it is opaque."""
        try:
            return self._of(it, type(it))
        except RecursionError:
            raise
        except Exception:  # noqa: BLE001
            return None

    def _of(self, it: Any, cls: Any) -> Reduced | str | None:
        if type(cls) is _poison.Kind or issubclass(cls, io.TextIOWrapper | ctypes.c_void_p):
            return None
        usual = cloudpickle.Pickler.dispatch_table.get(cls) if isinstance(cls, Hashable) else None
        if issubclass(cls, type) or cls is FunctionType or cls is CACHE:
            name = getattr(it, "__qualname__", "")
            if self._is_installed(it, name) or (issubclass(cls, type) and _native_base(it) is it):
                return f"{it.__module__} {name}"
            if cls is FunctionType:
                return self._function(it)
            if cls is not CACHE and not usual:
                return self._class(it)
        if issubclass(cls, ModuleType):
            self._spaces.setdefault(id(vars(it)), Call(vars, it))
            return ModuleType, (it.__name__,), entries(it), None, None, assign
        if special := _special(it, cls) or self._view(it, cls):
            return special
        if self.knows_sympy and id(it) not in self.omitted and (special := _sympy.parts(it)):
            return special
        if not usual and (base := self._plain_base(cls)) and not self._rehashes(it):
            return self._instance(it, cls, base)
        # First, since to ask for them makes an empty `__dict__`, which some pickles then show.
        attributes = self._beside_pickle(it, cls)
        parts: Reduced | str = usual(it) if usual else self._reduce(it, cls)
        if isinstance(parts, str):
            # The user's own singleton would arrive as the import has made it.
            return None if cls.__module__ in self.own else parts
        return _with_attributes(parts, attributes)

    def to_send(self, it: Any, parts: Reduced) -> Reduced:
        """Mends those that are fit to compare, but would make another value. Saved jobs have digests of them."""
        cls = type(it)
        if cls is memoryview:
            return _make_memoryview, (it.tobytes(), it.format, it.shape)
        if issubclass(cls, threading.local):
            return _make_local, (cls, *_arguments_of_local(it)), *parts[2:]
        is_array = cls is getattr(sys.modules.get("numpy"), "ndarray", None)
        if is_array and not (it.dtype.isnative or it.dtype.hasobject or parts[0] is _make_view):
            # Its pickle may swap the bytes, and those of its views with them.
            order = "F" if it.flags.fnc else "C"
            return _make_array, (it.tobytes(order), it.shape, it.dtype, order, it.flags.writeable)
        base = _native_base(cls)
        if cls.__module__ not in self.own or issubclass(cls, type) or base is cls:
            return parts
        make, arguments, state, items, pairs, setter = (*parts, None, None, None, None)[:6]
        if make is cls and all(getattr(cls, way) is getattr(base, way) for way in OWN_WAYS):
            make, arguments = _construct, (cls, base, arguments)
        if make is not _construct:
            return parts
        # Pickle would put them in by the user's methods.
        items = [*base.__iter__(it)] if items is not None else []
        pairs = [*base.items(it)] if pairs is not None else []
        return make, arguments, (items, pairs, state, setter), None, None, _fill_past_methods

    def _view(self, it: Any, cls: Any) -> Reduced | None:
        """A view must stay one, so that a write to what it shows is seen in it. It raises if it cannot."""
        numpy: Any = sys.modules.get("numpy")
        is_array = hasattr(numpy, "ndarray") and issubclass(cls, numpy.ndarray)
        if is_array and (self.knows_views or cls is numpy.ndarray) and (parts := _array_view(it)):
            return parts
        if not self.knows_views:
            return None
        if make := VIEWS.get(id(cls)):
            return make, (*gc.get_referents(it),)
        if cls is memoryview or is_array or cls is getattr(numpy, "void", None):
            _refuse_shared(it, "obj" if cls is memoryview else "base")
        return None

    def _reduce(self, it: Any, cls: Any) -> Any:
        """A compiled base, such as `deque`, is asked past the user's class, which may leave out its items."""
        if id(cls) in self._with_own_way and not self._rehashes(it):
            base = _native_base(cls)
            if base.__reduce__ is not object.__reduce__:
                make, arguments, state, items, pairs = (*base.__reduce__(it), None, None, None)[:5]
                # The user's constructor may want other arguments than the base's.
                if make is cls:
                    make, arguments = _construct, (cls, base, arguments)
                setter = getattr(base, "__setstate__", None)
                return make, arguments, state if setter else None, items, pairs, setter
        return it.__reduce_ex__(PROTOCOL)

    def _beside_pickle(self, it: Any, cls: Any) -> dict[str, Any]:
        """The attributes that count whether or not its pickle shows them."""
        # The containers of `collections` have no attributes of their own.
        if cls.__module__ == "collections" or any(it.__module__ in self.own for it in cls.__mro__):
            kept = self._kept_hashes(it) if self._rehashes(it) else _kept_hashes(it)
            return {k: v for k, v in attributes_of(it).items() if k not in kept}
        is_whole = all(getattr(cls, name) is getattr(object, name) for name in OWN_WAYS)
        if is_whole or not cls.__dictoffset__ or issubclass(cls, logging.Logger | type):
            return {}
        # The rest is the package's own business, such as caches and handles that it makes anew.
        return {k: v for k, v in vars(it).items() if k[:1] != "_" and self._is_setting(v)}

    def _is_setting(self, it: Any, depth: int = 3) -> bool:
        """Whether it is plain data, or an object or a function of the user's."""
        if any(type(it) is cls for cls in (list, tuple, set, frozenset, dict)):
            parts = [*it, *it.values()] if type(it) is dict else it
            return depth > 0 and all(self._is_setting(part, depth - 1) for part in parts)
        maker = it if issubclass(type(it), FunctionType | type) else type(it)
        is_value = id(type(it)) in ATOMS or maker.__module__ in ("fractions", "decimal", "pathlib")
        return is_value or maker.__module__ in self.own

    def _rehashes(self, it: object) -> bool:
        """Whether it keeps its hash, which may be of addresses, and the user says how it is made anew."""
        return id(type(it)) in self._with_own_way and bool(self._kept_hashes(it))

    def _kept_hashes(self, it: object) -> list[str]:
        stored = _stored_hashes.among(type(it), attributes_of(it)) if self.knows_views else []
        return stored or _kept_hashes(it)

    def _is_installed(self, it: Any, name: str) -> bool:
        found: Any = None if it.__module__ in self.own else sys.modules.get(it.__module__)
        for part in name.split("."):
            found = getattr(found, part, None)
        # This package stands in for a few of Python's functions.
        stands_in = getattr(it, "__globals__", {}).get("__package__") == __package__
        return found is it or (stands_in and found is getattr(it, "__wrapped__", it))

    def _class(self, cls: type) -> Reduced:
        """Its methods come first, since an instance among its other attributes may need them."""
        values = entries(cls)
        code = {name: values.pop(name) for name, it in [*values.items()] if is_code(it)}
        return make_class, shape(cls), (Call(assign, cls, code), values), None, None, _assign_last

    def _function(self, it: Any) -> Reduced:
        if it.__code__ is DISPATCH:
            # Its closure has a cache, and a count of all the abstract classes' members.
            state = [*it.registry.items()]
            parts = functools.singledispatch, (it.__wrapped__,), state, None, None, _register
            made = vars(functools.singledispatch(len))
            added = {k: v for k, v in vars(it).items() if k not in made and self.knows_views}
            return _with_attributes(parts, added)
        space, used = it.__globals__, {}
        if id(space) not in self._named:
            # It was made by `exec`, perhaps in a copy of a whole notebook.
            used = {name: space[name] for name in _code.globals_of(it.__code__) if name in space}
            space = self._spaces.setdefault(id(space), Call(_make_space))
        values = {name: getattr(it, name) for name in (*OF_FUNCTION, ANNOTATIONS)}
        arguments = it.__code__, space, it.__name__, None, it.__closure__
        return _make_function, arguments, (used, values), None, None, _fill_function

    def _plain_base(self, cls: Any) -> type | None:
        """If its instances are the user's, and are nothing but that and their attributes."""
        if id(cls) not in self._bases:
            own = [it for it in cls.__mro__ if it.__module__ in self.own]
            if any(OWN_WAYS & vars(it).keys() for it in own):
                self._with_own_way.add(id(cls))
            # A generic alias would look into its class before that is whole.
            is_taken = own or cls.__module__ in ("typing", "allback._task")
            base = _native_base(cls)
            is_plain = is_taken and base in (*PLAIN_BASES, typing.Generic)
            self._bases[id(cls)] = (base if base in PLAIN_BASES else object) if is_plain else None
        return self._bases[id(cls)]

    def _instance(self, it: Any, cls: type, base: Any) -> Reduced:
        space, slots = space_and_slots(it)
        if cls.__module__ == "allback._task":
            space = _of_task(it)
        for name, other in self.omitted.get(id(it), {}).items():
            if space is None or name in slots:
                slots = {k: v for k, v in slots.items() if k != name} | {name: other}
            else:
                space = {k: v for k, v in space.items() if k != name} | {name: other}
        value, items = (), None
        if base is tuple or base is frozenset:
            value = ([*base.__iter__(it)],)  # type: ignore[assignment]
        elif base in (list, dict, set):
            items = dict(dict.items(it)) if base is dict else base(base.__iter__(it))
        elif base is not object:
            value = base.__getnewargs__(it)
        # One that is in a cycle is hashed before it has all its attributes.
        early = [
            {k: v for k, v in part.items() if _is_constant(v)} for part in (space or {}, slots)
        ]
        return _allocate, (cls, base, value, *early), (space, slots, items), None, None, _fill


def entries(holder: Any) -> dict[str, Any]:
    """The variables of a module or a class."""

    def is_made(name: object, it: Any) -> bool:
        if type(it) is MemberDescriptorType or type(it) is GetSetDescriptorType:
            return it.__objclass__ is holder
        if name == "__annotations__":
            # To ask for them makes an empty one.
            return type(it) is dict and not it
        return type(name) not in (str, _poison.Name) or name in MADE or type(it) is _FIELD

    return {name: it for name, it in vars(holder).copy().items() if not is_made(name, it)}


def listed(parts: Reduced) -> list[Any]:
    """With lists in place of the iterators over an object's items."""
    return [[*part] if n in (3, 4) and part else part for n, part in enumerate(parts)]


def is_code(it: object) -> bool:
    """Whether it can be unpickled before other variables have their values."""
    kinds = FunctionType, ModuleType, type, staticmethod, classmethod, property
    return id(type(it)) in ATOMS or issubclass(type(it), kinds)


def shape(cls: type) -> tuple[Any, ...]:
    """What cannot be set once a class has been made."""
    names = "__module__", "__slots__", "_type_", "_length_"
    first = {name: vars(cls)[name] for name in names if name in vars(cls)}
    return type(cls), cls.__name__, [*cls.__bases__], first | {"__qualname__": cls.__qualname__}


def make_class(meta: type, name: str, bases: list[type], first: dict[str, Any]) -> Any:
    """Neither its metaclass nor an `__init_subclass__` runs."""
    nearest = next((it for it in bases if not it.__flags__ & IMMUTABLE_TYPE), None)
    hook = vars(nearest).get("__init_subclass__", ABSENT) if nearest is not None else None
    if nearest is not None:
        assign(nearest, {"__init_subclass__": classmethod(lambda _: None)})
    try:
        cls = _native_base(meta).__new__(meta, name, tuple(bases), first)
        _native_base(meta).__init__(cls, name, tuple(bases), first)
    finally:
        if nearest is not None:
            assign(nearest, {"__init_subclass__": hook})
    if issubclass(meta, abc.ABCMeta):
        abc._abc_init(cls)  # type: ignore[attr-defined]
    return cls


def assign(holder: object, values: dict[str, Any]) -> None:
    """Sets attributes past any `__setattr__` of the user's, and deletes those that are `ABSENT`."""
    base = _native_base(type(holder))
    for name, value in values.items():
        if base is ModuleType and name != "__class__":
            # The module's class may have a property of that name.
            if value is ABSENT:
                del vars(holder)[name]
            else:
                vars(holder)[name] = value
        elif value is ABSENT:
            base.__delattr__(holder, name)
        else:
            base.__setattr__(holder, name, value)


def attribute(module: str, path: str) -> object:
    found: object = sys.modules[module]
    return functools.reduce(lambda it, name: getattr(it, name, ABSENT), path.split("."), found)


_FIELD = type(vars(type("_", (ctypes.Structure,), {"_fields_": [("it", ctypes.c_int)]}))["it"])
_LOCK, _RLOCK = type(threading.Lock()), type(threading.RLock())


def _special(it: Any, cls: Any) -> Reduced | None:
    """The parts of what `pickle` refuses, or would change."""
    if cls is CodeType:
        # The rest of its cell may have a password.
        own, lines = _code.lines_of(it), linecache.getlines(it.co_filename)
        shown = ["\n"] * (own.start - 1) + lines[own.start - 1 : own.stop - 1] if lines else []
        return _make_code, (marshal.dumps(it), shown)
    if cls is CellType:
        with suppress(ValueError):
            return _make_cell, (), {"cell_contents": it.cell_contents}, None, None, assign
        return _make_cell, ()
    if cls is CACHE:
        return _cache(it)
    if cls is _LOCK or cls is _RLOCK:
        return (threading.Lock if cls is _LOCK else threading.RLock), ()
    if cls is random.SystemRandom:
        return cls, ()
    if issubclass(cls, logging.Handler):
        return logging.NullHandler, ()
    if issubclass(cls, threading.local):
        return cls.__new__, (cls,), {**vars(it)}, None, None, assign
    if cls is weakref.WeakValueDictionary or cls is weakref.WeakKeyDictionary:
        return cls, (), None, None, iter([*it.items()])
    if cls is weakref.ref and it() is not None and not it.__callback__:
        return cls, (it(),)
    if cls is contextvars.ContextVar:
        default = {}
        with suppress(LookupError):
            default["default"] = contextvars.Context().run(it.get)
        value = [it.get()] if it in contextvars.copy_context() else None
        return functools.partial(cls, it.name, **default), (), value, None, None, _set_variable
    if cls is decimal.Context and it is decimal.getcontext():
        settings = {name: getattr(it, name) for name in OF_DECIMALS} | {"traps": {**it.traps}}
        return decimal.getcontext, (), settings, None, None, assign
    if cls is typing.TypeVar:
        how = {name: getattr(it, f"__{name}__") for name in ("bound", "covariant", "contravariant")}
        return functools.partial(cls, **how), (it.__name__, *it.__constraints__)
    if cls is typing.ParamSpec or cls is typing.TypeVarTuple:
        return cls, (it.__name__,)
    if sys.version_info >= (3, 12) and cls is typing.TypeAliasType:
        return functools.partial(cls, type_params=it.__type_params__), (it.__name__, it.__value__)
    return None


def _of_task(task: Any) -> dict[str, Any]:
    """Its attributes as stored plans have them. Later options are left out unless they are used."""
    space: dict[str, Any] = {}
    for name, value in vars(task).items():
        if name == "_options":
            space.update(zip(("_priority", "_key", "_slots"), value, strict=False))
        if name not in ("_type", "_origin", "_load", "_options") or (
            name == "_options" and any(value[3:])
        ):
            space[name] = value
    return space


def space_and_slots(it: Any) -> tuple[Any, dict[str, Any]]:
    cls, slots = type(it), {}
    for owner in cls.__mro__:
        for name, slot in vars(owner).items() if "__slots__" in vars(owner) else ():
            if type(slot) is MemberDescriptorType:
                with suppress(AttributeError):
                    slots[name] = slot.__get__(it)
    return object.__getattribute__(it, "__dict__") if cls.__dictoffset__ else None, slots


def attributes_of(it: object) -> dict[str, Any]:
    space, slots = space_and_slots(it)
    return {**(space or {}), **slots}


def _kept_hashes(it: object) -> list[str]:
    """The attributes that have its hash. A small number that is its own hash is not made of an address."""
    large = {k: v for k, v in attributes_of(it).items() if type(v) is int and abs(v) >> 32}
    with suppress(Exception):
        return [name for name, value in large.items() if hash(it) in (value, hash(value))]
    return []


def _with_attributes(parts: Reduced, attributes: dict[str, Any]) -> Reduced:
    if not attributes:
        return parts
    make, arguments, state, items, pairs, setter = (*parts, None, None, None, None)[:6]
    return make, arguments, (state, setter, attributes), items, pairs, _set_with_attributes


def _set_with_attributes(it: Any, all: Any) -> None:
    """Sets the state as `pickle` would, and then the attributes."""
    state, setter, attributes = all
    if state is not None and (setter := setter or getattr(type(it), "__setstate__", None)):
        setter(it, state)
    elif state is not None:
        space, slots = state if type(state) is tuple else (state, None)
        attributes = {**(space or {}), **(slots or {}), **attributes}
    for name, value in attributes.items():
        if type(getattr(type(it), name, None)) is MemberDescriptorType:
            assign(it, {name: value})
        else:
            vars(it)[name] = value


def _array_view(array: Any) -> Reduced | None:
    numpy = sys.modules["numpy"]
    base = array.base.obj if type(array.base) is memoryview else array.base
    if not isinstance(base, numpy.ndarray | bytearray):
        return None
    whole = numpy.asarray(base)
    if not whole.flags.forc:
        raise ValueError("its copy would have another layout")
    layout = array.shape, array.dtype, base, array.ctypes.data - whole.ctypes.data, array.strides
    if type(array) is numpy.ndarray:
        return _make_view, layout
    return _make_view_as, (type(array), *layout), attributes_of(array), None, None, assign


def _refuse_shared(view: Any, name: str) -> None:
    """A copy does only if nothing else can write to what the view shows, which is its attribute of that name."""
    is_alone = sys.getrefcount(getattr(view, name)) <= 2
    if (shown := getattr(view, name)) is None:
        return
    if type(shown) is memoryview and is_alone:
        return _refuse_shared(shown, "obj")
    with suppress(TypeError):
        if memoryview(shown).readonly:
            return
    # An array, or what stands for one, may itself be a view.
    if not is_alone or (hasattr(shown, "__array_interface__") and shown.base is not None):
        raise ValueError("its copy would not show what is written to the original")


def _cache(cached: Any) -> Reduced:
    """With the calls that it remembers. Only the garbage collector is shown those."""
    how, count = cached.cache_parameters(), cached.cache_info().currsize
    inner = gc.get_referents(cached)[1:]
    # One with a bound lists a key, a result and a type for each call first, the oldest first.
    end = 0 if how["maxsize"] is None else 3 * count
    table, _, mark = inner[end : end + 3]
    if type(table) is not dict or len(table) != count:
        raise ValueError("this Python keeps a cache in another way")
    calls = []
    for key, result in zip(inner[:end:3], inner[1:end:3], strict=True) if end else table.items():
        key = key if type(key) is tuple else (key,)
        at = next((n for n, part in enumerate(key) if part is mark), None)
        if how["typed"]:
            key = key[: len(key) // 2 if at is None else at + 1 + (len(key) - 2 * at - 1) // 3 * 2]
        pairs = () if at is None else key[at + 1 :]
        calls.append(([*key[:at]], dict(zip(pairs[::2], pairs[1::2], strict=True)), result))
    values = {name: it for name, it in vars(cached).items() if name != "cache_parameters"}
    return _make_cache, (how,), (values, calls), None, None, _fill_cache


def _native_base(cls: Any) -> Any:
    """The class, written in C, that decides how its instances are laid out."""
    while cls.__flags__ & (HEAP_TYPE | IMMUTABLE_TYPE) == HEAP_TYPE:
        new = vars(cls).get("__new__")
        if type(new) is BuiltinFunctionType and new.__self__ is cls:
            break
        cls = cls.__base__
    return cls


def _is_constant(it: Any, depth: int = 2) -> bool:
    """Only small ones count, since many instances may share a large one."""
    if type(it) is tuple or type(it) is frozenset:
        return depth > 0 and len(it) <= 32 and all(_is_constant(part, depth - 1) for part in it)
    return id(type(it)) in ATOMS


def _allocate(cls: type, base: Any, value: Any, space: Any, slots: Any) -> object:
    it = base.__new__(cls, *value)
    _fill(it, (space or None, slots, None))
    return it


def _construct(cls: type, base: Any, arguments: Any) -> object:
    it = base.__new__(cls, *arguments)
    if base.__init__ is not object.__init__:
        base.__init__(it, *arguments)
    return it


def _fill_past_methods(it: Any, all: Any) -> None:
    (items, pairs, state, setter), base = all, _native_base(type(it))
    for item in items:
        base.append(it, item)
    for key, value in pairs:
        base.__setitem__(it, key, value)
    _set_with_attributes(it, (state, setter, {}))


def _make_memoryview(data: bytes, format: Any, shape: tuple[int, ...]) -> object:
    try:
        return (
            memoryview(data).cast(format, shape) if shape != (0,) else memoryview(data).cast(format)
        )
    except (TypeError, ValueError):
        return _poison.poison(f"a memoryview of the format {format!r} cannot be copied")


def _fill(it: Any, state: Any) -> None:
    space, slots, items = state
    if items:
        (list.extend if type(items) is list else type(items).update)(it, items)
    for part in space or {}, slots:
        for name in [name for name, value in dict.items(part) if value is ABSENT]:
            del part[name]
    assign(it, slots if space is None else {"__dict__": space, **slots})


def _assign_last(holder: object, state: Any) -> None:
    assign(holder, state[-1])


def _make_function(*arguments: Any) -> FunctionType:
    return FunctionType(*arguments)


def _fill_function(function: FunctionType, state: Any) -> None:
    function.__globals__.update(state[0])
    assign(function, state[1])


def _make_space() -> dict[str, Any]:
    return {"__builtins__": vars(sys.modules["builtins"])}


def _make_cell() -> CellType:
    return CellType()


def _make_code(data: bytes, lines: list[str]) -> Any:
    """With its lines of its cell, which a traceback then shows."""
    code = marshal.loads(data)
    known: Any = linecache.cache.get(code.co_filename, ())
    pairs = itertools.zip_longest(lines, known[2] if len(known) > 2 else [], fillvalue="\n")
    lines = [other if own == "\n" else own for own, other in pairs]
    linecache.cache[code.co_filename] = 0, None, lines, code.co_filename
    return code


def _make_view(*arguments: Any) -> Any:
    return sys.modules["numpy"].ndarray(*arguments)


def _make_view_as(cls: type, *arguments: Any) -> Any:
    return sys.modules["numpy"].ndarray.__new__(cls, *arguments)


def _make_array(data: bytes, shape: Any, dtype: Any, order: str, is_writable: bool) -> Any:
    array = sys.modules["numpy"].ndarray(shape, dtype, data, order=order).copy(order)
    array.flags.writeable = is_writable
    return array


def _arguments_of_local(local: object) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """Each thread's `__init__` gets them. Only the garbage collector is shown those."""
    inner = gc.get_referents(local)
    args = next((it for it in inner if type(it) is tuple), ())
    named = (it for it in inner if type(it) is dict and {*map(type, it)} == {str})
    return args, next(named, {})


def _make_local(cls: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> object:
    return threading.local.__new__(cls, *args, **kwargs)


def _make_cache(how: dict[str, Any]) -> Any:
    return functools.lru_cache(**how)(functools.partial(int))


def _fill_cache(cached: Any, state: Any) -> None:
    """A cache is filled only by calls. So it wraps a `partial`, which is pointed at their results first."""
    (values, calls), inner = state, cached.__wrapped__
    for args, kwargs, result in calls:
        inner.__setstate__((lambda it, /, *_, **__: it, (result,), None, None))
        cached(*args, **kwargs)
    inner.__setstate__((values["__wrapped__"], (), None, None))
    vars(cached).update(values)


def _register(dispatcher: Any, registry: list[tuple[type, object]]) -> None:
    for cls, function in registry:
        dispatcher.register(cls, function)


def _set_variable(variable: contextvars.ContextVar[object], value: list[object]) -> None:
    variable.set(*value)
