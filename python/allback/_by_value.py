"""Mends the way in which cloudpickle sends a notebook's classes and functions.

It makes an empty class, unpickles its attributes with all that its methods use, and only then sets
them. An instance among those would be made, and put into sets, by a class that has no methods yet.
So here classes and functions are filled in steps, each of which is taken before the next is
unpickled. Those that need no instance come first, for all the code that the first one leads to.
"""

import abc
import builtins
import copyreg
import dis
import enum
import functools
import gc
import inspect
import os
import sys
import weakref
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import chain, permutations
from numbers import Number
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, Generic, NoReturn, cast

from . import _sources
from ._pickling import PROTOCOL
from .errors import AllbackError

CACHE = type(functools.cache(len))
DISPATCH = cast(FunctionType, functools.singledispatch(len)).__code__
METHODS = FunctionType, staticmethod, classmethod, property, CACHE
# Unpickling these runs none of the code that they contain.
INERT = list, tuple, dict, set, frozenset, *METHODS
# Bases that add nothing to an instance.
MARKERS = abc.ABC, Generic
SCALARS = bool, int, float, str, bytes, type(None)
WEAK_TABLES = weakref.WeakValueDictionary, weakref.WeakKeyDictionary
# What it takes to unpickle an instance, and to put it into a set.
FIRST = "__new__", "__hash__", "__eq__", "__setstate__"
# By these a class has a say in how its instances are pickled.
OWN_WAYS = "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"
# What unpickling an instance may call, and must not.
UNPICKLING = {
    *("__new__", "__hash__", "__getattr__", "__getattribute__", "__setattr__"),
    *("__setitem__", "__iter__", "items", "append", "extend"),
}
# What a metaclass runs for each new class.
OF_METACLASS = "__prepare__", "__new__", "__init__"

# What is set once all has been unpickled. The notebook has run it for each of its classes, and
# what came of that travels, so it must not run again.
_hooks: list[Callable[[], object]] = []


class _Step:
    """A call that is made as it is unpickled."""

    def __init__(self, function: Callable[..., object], *arguments: object) -> None:
        self._call = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


class _Steps:
    """Steps that are chosen only when the pickler has come to them."""

    def __init__(self, choose: Callable[[Any], list[Any]], subject: object) -> None:
        self._choose, self._subject = choose, subject

    def __reduce__(self) -> tuple[Any, ...]:
        return _taken, tuple(self._choose(self._subject))


class Mender:
    """For one pickle."""

    def __init__(self, reduce: Callable[[Any], Any]) -> None:
        self._reduce = reduce
        # By the identity of a class or function: the steps that it has yet to take.
        self._waiting: dict[int, list[_Step | _Steps]] = {}
        # Those that have been met since none was being filled, and how many still are.
        self._met: list[object] = []
        self._unfilled = 0
        self._contents: dict[int, tuple[object, list[object] | None]] = {}
        # Each with the empty one that stands for it. cloudpickle would make one for each function.
        self._cells: dict[int, tuple[CellType, CellType]] = {}
        self._base_to_copy: Callable[[type], Any] = functools.cache(_base_to_copy)

    def reduce(self, value: Any) -> Any:
        if type(value) is functools.cached_property:
            # It has a lock.
            return functools.cached_property, (value.func,), {"attrname": value.attrname}
        if type(value) in WEAK_TABLES:
            return reduce_weak_table(value)
        if type(value) is CACHE and (_is_typed_in(value) or not _has_its_name(value)):
            return _cached, (value.__wrapped__, value.cache_parameters()), _given_to(value)
        usual = self._reduce(value)
        if usual is NotImplemented and (
            _is_typed_in(type(value)) or self._base_to_copy(type(value))
        ):
            return self._instance(value)
        if usual is NotImplemented or len(usual) < 6:
            return usual
        make, arguments, state, _, _, fill = usual
        if isinstance(value, type):
            # Without its random name, so that a `submit` can be repeated.
            arguments = *arguments[:-2], None, None
            if not issubclass(value, enum.Enum):
                # Without these, its instances would be pickled in a way that the notebook cannot read.
                arguments[3]["__qualname__"] = value.__qualname__
                # A named tuple gives itself its slots.
                if "__slots__" in vars(value) and not issubclass(value, tuple):
                    arguments[3]["__slots__"] = vars(value)["__slots__"]
            parts = [(_Step(_taken), value.__bases__), *_parts_of_class(value, fill, *state)]
        else:
            if cells := value.__closure__:
                shared = (self._cells.setdefault(id(it), (it, CellType()))[1] for it in cells)
                arguments = *arguments[:-1], tuple(shared)
            parts = [*_parts_of_function(value, fill, *state)]
        now: list[_Step | _Steps] = []
        later = self._waiting[id(value)] = []
        for step, part in parts:
            code = self._code_in(part)
            (later if code is None else now).append(step)
            later += (_Steps(self._rest_of, it) for it in code or ())
        self._met.append(value)
        self._unfilled += 1
        return make, arguments, [*now, _Steps(self._filled, None)], None, None, _taken

    def _filled(self, _: None) -> list[_Steps]:
        self._unfilled -= 1
        if self._unfilled:
            return []
        met, self._met = self._met, []
        return [_Steps(self._rest_of, it) for it in met]

    def _rest_of(self, code: object) -> list[_Step | _Steps]:
        return self._waiting.pop(id(code), [])

    def _code_in(self, part: object) -> list[object] | None:
        """The notebook's classes and functions in it, or `None` if unpickling it may run them."""
        if id(part) not in self._contents:
            self._contents[id(part)] = part, _code_in(part)
        return self._contents[id(part)][1]

    def _instance(self, value: Any) -> Any:
        """Its class has already had its say in what it holds, so that is copied as it is."""
        cls = type(value)
        if isinstance(value, type) or cls in copyreg.dispatch_table:
            return NotImplemented
        rest_of_class = _Steps(self._rest_of, cls) if id(cls) in self._waiting else None
        if not (base := self._base_to_copy(cls)):
            if not rest_of_class or isinstance(usual := value.__reduce_ex__(PROTOCOL), str):
                return NotImplemented
            return _made, (rest_of_class, *usual[:2]), *usual[2:]
        # It is nested no deeper than it must be, since the pickler recurses.
        state: Any = object.__getstate__(value) or {}
        attributes, slots = (state[0] or {}, state[1]) if type(state) is tuple else (state, {})
        if anew := _remembered_hash(value, attributes | slots):
            attributes, slots = (
                {k: anew.get(k, v) for k, v in it.items()} for it in (attributes, slots)
            )
            state = attributes
        if slots or base is not object:
            state = attributes, slots, None if base is object else base.copy(value)
        # One that is in a cycle is hashed before it has all of them.
        early = [
            {name: it for name, it in part.items() if _is_constant(it)}
            for part in (attributes, slots)
        ]
        return _new, (rest_of_class, cls, base, *early), state, None, None, _fill


def finish(subclasses: list[type]) -> None:
    """In a worker, once all has been unpickled. `__subclasses__` is to find these, in this order."""
    if subclasses:
        # Unpickling makes one twice if its base refers to it.
        gc.collect()
    for cls in subclasses:
        # That moves it to the end.
        vars(type)["__bases__"].__set__(cls, cls.__bases__)
    while _hooks:
        _hooks.pop()()


def is_dispatcher(value: object) -> bool:
    """Whether it is a function under `functools.singledispatch`."""
    return type(value) is FunctionType and value.__code__ is DISPATCH


def register(dispatcher: Any, registry: dict[type, object]) -> None:
    for cls, function in registry.items():
        dispatcher.register(cls, function)


def reduce_weak_table(table: Any) -> tuple[Any, ...]:
    """It has a callback that cannot be pickled. Its copy keeps what travels for another reason too."""
    return type(table), (), None, None, iter([*table.items()])


def may_intern(cls: type) -> bool:
    """Whether it is the user's, and its `__new__` needs arguments that no unpickler would give it."""
    if type(cls.__new__) is not FunctionType or _plain_base(cls, _is_users) is not object:
        return False
    try:
        inspect.signature(cls.__new__).bind(cls)
    except TypeError:
        return not (hasattr(cls, "__getnewargs__") or hasattr(cls, "__getnewargs_ex__"))
    return False


def is_in_own_file(code: object) -> bool:
    name = getattr(code, "__module__", None)
    module = sys.modules.get(name) if isinstance(name, str) and name != "__main__" else None
    return type(module) is ModuleType and _sources.is_users(vars(module))


def _is_users(code: object) -> bool:
    return _is_typed_in(code) or is_in_own_file(code)


def _is_typed_in(code: Any) -> bool:
    return bool(code.__module__ == "__main__")


def _has_its_name(function: Any) -> bool:
    found = sys.modules.get(function.__module__)
    for name in getattr(function, "__qualname__", "").split("."):
        found = getattr(found, name, None)
    return found is function


def _base_to_copy(cls: type) -> Any:
    """Its `_plain_base`, unless unpickling its instances as usual runs none of its code."""
    if may_intern(cls) or (_may_keep_a_hash(cls) and _is_made_plainly(cls)):
        return object
    if not _is_typed_in(cls):
        return None
    has_a_say = any(vars(it).keys() & UNPICKLING for it in cls.__mro__ if _is_typed_in(it))
    return _plain_base(cls, _is_typed_in) if has_a_say else None


def _is_made_plainly(cls: type) -> bool:
    return type(cls.__new__) is not FunctionType and _plain_base(cls, _is_users) is object


def _may_keep_a_hash(cls: type) -> bool:
    """Whether a method of the user's both calls `hash` and sets an attribute."""
    methods = (it for base in cls.__mro__ if _is_users(base) for it in vars(base).values())
    for code in (it.__code__ for it in methods if type(it) is FunctionType):
        if "hash" in code.co_names:
            stores = (it.opname == "STORE_ATTR" for it in dis.get_instructions(code))
            if "__setattr__" in code.co_names or any(stores):
                return True
    return False


def _plain_base(cls: type, is_own: Callable[[type], bool]) -> Any:
    """`object`, `dict` or `list`, if its instances are nothing but that and their attributes."""
    bases = [it for it in cls.__mro__ if not is_own(it) and it not in MARKERS]
    is_usual = all(getattr(cls, it, None) is getattr(object, it, None) for it in OWN_WAYS)
    return bases[0] if is_usual and bases[:-1] in ([], [dict], [list]) else None


def _remembered_hash(instance: object, attributes: dict[str, Any]) -> dict[str, _Step]:
    """Makes anew an attribute that is the `hash` of some others. That of a text differs in each process."""
    kept = [name for name, it in attributes.items() if type(it) is int and it.bit_length() > 32]
    try:
        own = hash(instance) if kept else None
    except Exception:  # noqa: BLE001
        return {}
    if not (kept := [name for name in kept if attributes[name] == own]):
        return {}
    others = [it for name, it in attributes.items() if name not in kept]
    few = [*others[:3], type(instance), type(instance).__name__]
    tuples = chain(*(permutations(few, n) for n in (1, 2, 3)))
    for hashed in chain(others, [tuple(others)], tuples, _respelt(few)):
        with suppress(Exception):
            if hash(hashed) == own:
                return dict.fromkeys(kept, _Step(hash, hashed))
    is_random = os.environ.get("PYTHONHASHSEED", "random") == "random"
    if is_random and not _is_numbers(tuple(others)) and _may_keep_a_hash(type(instance)):
        raise AllbackError(
            f"`{type(instance).__qualname__}.{kept[0]}` keeps a hash, and a worker has other hashes for "
            "texts, so sets would not find it there. Give the class a `__reduce__` that makes it "
            "anew, or set one PYTHONHASHSEED everywhere"
        )
    return {}


def _respelt(values: list[object]) -> Iterator[object]:
    """Tuples of them as a term's hash often has them: `(op, tuple(args))` or `(op, *args)`."""
    for parts in chain(*(permutations(values, n) for n in (1, 2, 3))):
        *first, last = parts
        if type(last) is list:
            yield (*first, tuple(last))
        if type(last) is list or type(last) is tuple:
            yield (*first, *last)


def _is_numbers(value: object) -> bool:
    """Their hashes are the same in every process."""
    if type(value) is tuple or type(value) is list or type(value) is frozenset:
        return all(map(_is_numbers, value))
    return value is None or isinstance(value, Number) or type(value).__name__ == "ndarray"


def _is_constant(value: object, depth: int = 2) -> bool:
    """Only small ones count, since many instances may share a large one."""
    if type(value) is tuple or type(value) is frozenset:
        return depth > 0 and len(value) <= 32 and all(_is_constant(it, depth - 1) for it in value)
    return type(value) in SCALARS


def _code_in(part: object) -> list[object] | None:
    found, seen, unread = [], set(), [(part, True)]
    while unread:
        value, is_inert = unread.pop()
        kind = type(value)
        if id(value) in seen or issubclass(kind, ModuleType):
            continue
        seen.add(id(value))
        if kind is FunctionType or issubclass(kind, type):
            if is_inert:
                found.append(value)
            elif _is_typed_in(value):
                return None
        elif _is_typed_in(kind):
            return None
        else:
            # What a cache holds stays behind.
            inner = _given_to(value).values() if kind is CACHE else gc.get_referents(value)
            unread += ((it, is_inert and kind in INERT) for it in filter(gc.is_tracked, inner))
    return found


def _parts_of_function(
    function: FunctionType, fill: Callable[..., object], own: dict[str, Any], slots: dict[str, Any]
) -> Iterator[tuple[_Step, object]]:
    """Each step, with the value that it sets."""
    variables, texts = dict(slots["__globals__"]), None
    # cloudpickle passes over what the body of an inner class names. That may be the class's own.
    steps = (step for it in codes_in(function.__code__) for step in dis.get_instructions(it))
    for name in dict.fromkeys(it.argval for it in steps if it.opname == "LOAD_NAME"):
        is_missing = name in function.__globals__ and name not in variables and name != "__name__"
        if is_missing and _can_travel(function.__globals__[name]):
            variables[name] = function.__globals__[name]
    if "globals" in {name for it in codes_in(function.__code__) for name in it.co_names}:
        constants = (constant for it in codes_in(function.__code__) for constant in it.co_consts)
        # A text may be a variable's name by chance, so that is no reason to refuse the task.
        named = {it for it in constants if isinstance(it, str)}
        texts = sorted(it for it in named if _can_travel(function.__globals__.get(it)))
        variables |= {it: function.__globals__[it] for it in texts if it in function.__globals__}
    values = {it: slots[it] for it in ("__defaults__", "__kwdefaults__", "__annotations__")}
    names = {name: it for name, it in slots.items() if name not in values}
    yield _Step(fill, function, ({}, names | {"__globals__": {}, "__closure__": None})), None
    if texts is not None:
        yield _Step(_guard_globals, function, texts), None
    for index, cell in enumerate(function.__closure__ or ()):
        with suppress(ValueError):
            yield _Step(_set_cell, function, index, cell.cell_contents), cell.cell_contents
    for name, value in variables.items():
        yield _Step(_set_global, function, name, value), value
    for name, value in (values | own).items():
        yield _Step(setattr, function, name, value), value


def _parts_of_class(
    cls: type, fill: Callable[..., object], attributes: dict[str, Any], rest: object
) -> Iterator[tuple[_Step, object]]:
    hooks = "__init_subclass__", *(OF_METACLASS if issubclass(cls, type) else ())
    # In the order of their definition, in which one may have needed another, and methods last.
    names = [it for it in dict.fromkeys([*FIRST, *vars(cls), *attributes]) if it in attributes]
    names.sort(key=lambda it: it not in FIRST and type(attributes[it]) in METHODS)
    if issubclass(cls, enum.Enum):
        members = [(name, it, _own_attributes(it)) for name, it in cls.__members__.items()]
        yield _Step(_mend_enum, cls, members), members
        names = [name for name in names if name not in cls.__members__]
    for name in names:
        call = fill, cls, ({name: attributes[name]}, rest)
        yield _Step(_put_off, *call) if name in hooks else _Step(*call), attributes[name]


def _can_travel(value: object) -> bool:
    import cloudpickle  # type: ignore[import-untyped]

    try:
        cloudpickle.dumps(value, PROTOCOL)
    except Exception:  # noqa: BLE001
        return False
    return True


def codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from codes_in(constant)


def _given_to(cache: object) -> dict[str, Any]:
    return {name: it for name, it in vars(cache).items() if name != "cache_parameters"}


def _own_attributes(member: enum.Enum) -> dict[str, Any]:
    return {name: it for name, it in vars(member).items() if not name[0] == name[-1] == "_"}


def _taken(*_: object) -> None:
    pass


def _put_off(function: Callable[..., object], *arguments: object) -> None:
    _hooks.append(functools.partial(function, *arguments))


def _cached(function: Callable[..., object], parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def _set_cell(function: Any, index: int, value: object) -> None:
    function.__closure__[index].cell_contents = value


def _set_global(function: FunctionType, name: str, value: object) -> None:
    function.__globals__[name] = value


def _made(_: object, make: Callable[..., object], arguments: tuple[Any, ...]) -> object:
    return make(*arguments)


def _new(_: object, cls: type, base: Any, attributes: object, slots: object) -> object:
    instance = base.__new__(cls)
    _fill(instance, (attributes, slots, None))
    return instance


def _fill(instance: Any, state: Any) -> None:
    attributes, slots, items = state if type(state) is tuple else (state, {}, None)
    if attributes:
        own = object.__getattribute__(instance, "__dict__")
        own.clear()
        own.update(attributes)
    for name, value in slots.items():
        object.__setattr__(instance, name, value)
    if type(items) is dict:
        dict.update(instance, items)
    elif items:
        list.__init__(instance, items)


def _mend_enum(cls: Any, members: list[tuple[str, enum.Enum, dict[str, Any]]]) -> None:
    """Gives it back its aliases, and its members what their `__init__` gave them."""
    cls._member_map_.clear()
    for name, member, attributes in members:
        if name not in vars(cls):
            setattr(cls, name, member)
        cls._member_map_[name] = member
        vars(member).update(attributes)


def _guard_globals(function: FunctionType, texts: list[str]) -> None:
    """`texts` have travelled, if the notebook has variables of those names."""
    variables = function.__globals__
    guard = variables.setdefault("globals", functools.partial(_Globals, variables, set()))
    if isinstance(guard, functools.partial) and guard.func is _Globals:
        guard.args[1].update(texts)


class _Globals(dict[str, Any]):
    """What `globals()` is in a worker. It fails rather than deny a variable that has stayed behind."""

    def __init__(self, variables: dict[str, Any], texts: set[str]) -> None:
        super().__init__(variables)
        self._variables, self._texts = variables, texts

    def __contains__(self, name: Any) -> bool:
        if not (name in self._variables or name in self._texts or name in vars(builtins)):
            self._refuse(f"looks for {name!r} in")
        return name in self._variables

    def __getitem__(self, name: str) -> Any:
        self.__contains__(name)
        return self._variables[name]

    def get(self, name: str, default: Any = None) -> Any:
        return self._variables[name] if name in self else default

    def setdefault(self, name: str, default: Any = None) -> Any:
        self[name] = value = self.get(name, default)
        return value

    def pop(self, name: str, *default: Any) -> Any:
        self.__contains__(name)
        super().pop(name, None)
        return self._variables.pop(name, *default)

    def update(self, *others: Any, **more: Any) -> None:
        for name, value in dict(*others, **more).items():
            self[name] = value

    def __setitem__(self, name: str, value: Any) -> None:
        super().__setitem__(name, value)
        self._variables[name] = value

    def __delitem__(self, name: str) -> None:
        self.pop(name)

    def _refuse(self, act: str = "goes through") -> NoReturn:
        raise AllbackError(
            f"this notebook's task {act} `globals()`, but only the variables that its code names "
            "have travelled: keep the others in a dictionary, or in a file"
        )

    __iter__ = keys = values = items = copy = _refuse
