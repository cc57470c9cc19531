"""Mends the way in which cloudpickle sends a notebook's classes and functions.

It makes an empty class, unpickles its attributes with all that its methods use, and only then sets
them. An instance among those would be made, and put into sets, by a class that has no methods yet.
So here a class is filled in steps, each of which is taken before the next is unpickled.
"""

import enum
import functools
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType
from typing import Any

CACHE = type(functools.cache(len))
# What it takes to unpickle an instance, and to put it into a set.
FIRST = "__new__", "__hash__", "__eq__", "__setstate__"
# What a metaclass runs for each new class.
OF_METACLASS = "__prepare__", "__new__", "__init__"

# What is set once all has been unpickled. The notebook has run it for each of its classes, and
# what came of that travels, so it must not run again.
_hooks: list[Callable[[], object]] = []


class Mender:
    """For one pickle."""

    def __init__(self, reduce: Callable[[Any], Any]) -> None:
        self._reduce = reduce
        self._names: dict[int, str] = {}
        # The methods whose class fills them.
        self._bare: set[FunctionType] = set()

    def reduce(self, value: Any) -> Any:
        if type(value) is CACHE and value.__module__ == "__main__":
            return _cached, (value.__wrapped__, value.cache_parameters())
        usual = self._reduce(value)
        if usual is NotImplemented or len(usual) < 6:
            return usual
        make, arguments, state, _, _, fill = usual
        if isinstance(value, type):
            # In place of a random name, so that a `submit` can be repeated.
            arguments = (
                *arguments[:-2],
                self._names.setdefault(id(value), str(len(self._names))),
                None,
            )
            steps = [*self._fill_class(value, fill, *state)]
        else:
            steps = [] if value in self._bare else [*self._fill_function(value)]
        return make, arguments, steps, None, None, _taken

    def _fill_function(self, function: FunctionType) -> Iterator["_Step"]:
        if (usual := self._reduce(function)) is not NotImplemented:
            yield _Step(usual[5], function, usual[2])
            if "globals" in function.__code__.co_names:
                names = sorted({*_texts_in(function.__code__)} & {*function.__globals__})
                yield _Step(_add_globals, function, {it: function.__globals__[it] for it in names})

    def _fill_class(
        self, cls: type, fill: Callable[..., object], attributes: dict[str, Any], rest: object
    ) -> Iterator["_Step"]:
        # In the order of their definition, in which one may have needed another.
        names = [it for it in dict.fromkeys([*vars(cls), *attributes]) if it in attributes]
        methods = {name: found for name in names if (found := _functions_in(attributes[name]))}
        functions = [it for name in (*FIRST, *methods) for it in methods.get(name, ())]
        unfilled = dict.fromkeys(functions)
        self._bare.update(unfilled)
        first = [it for name in FIRST for it in methods.get(name, ())]
        hooks = "__init_subclass__", *(OF_METACLASS if issubclass(cls, type) else ())

        def set_(name: str) -> _Step:
            arguments = cls, ({name: attributes[name]}, rest)
            return _Step(_put_off, fill, *arguments) if name in hooks else _Step(fill, *arguments)

        # Unpickling calls these of its own accord, and they may need all else, as a singleton's do.
        has_arguments = attributes.keys() & {"__getnewargs__", "__getnewargs_ex__"}
        last = "__getattr__", "__getattribute__", *(() if has_arguments else ["__new__"])
        yield from (set_(name) for name in methods if name not in last)
        yield from (step for it in unfilled if it in first for step in self._fill_function(it))
        if issubclass(cls, enum.Enum):
            members = [(name, it, _own_attributes(it)) for name, it in cls.__members__.items()]
            yield _Step(_mend_enum, cls, members)
            names = [name for name in names if name not in cls.__members__]
        yield from (set_(name) for name in names if name not in methods)
        yield from (step for it in unfilled if it not in first for step in self._fill_function(it))
        yield from (set_(name) for name in methods if name in last)


def finish() -> None:
    """In a worker, once all has been unpickled."""
    while _hooks:
        _hooks.pop()()


class _Step:
    """A call that is made as it is unpickled."""

    def __init__(self, function: Callable[..., object], *arguments: object) -> None:
        self._call = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


def _functions_in(attribute: Any) -> list[FunctionType]:
    parts = [attribute]
    if type(attribute) in (staticmethod, classmethod):
        parts = [attribute.__func__]
    elif type(attribute) is property:
        parts = [attribute.fget, attribute.fset, attribute.fdel]
    return [it for it in parts if type(it) is FunctionType]


def _texts_in(code: CodeType) -> Iterator[str]:
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _texts_in(constant)
        elif isinstance(constant, str):
            yield constant


def _own_attributes(member: enum.Enum) -> dict[str, Any]:
    return {name: it for name, it in vars(member).items() if not name[0] == name[-1] == "_"}


def _taken(*_: object) -> None:
    pass


def _put_off(function: Callable[..., object], *arguments: object) -> None:
    _hooks.append(functools.partial(function, *arguments))


def _cached(function: Callable[..., object], parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def _add_globals(function: FunctionType, values: dict[str, Any]) -> None:
    function.__globals__.update(values)


def _mend_enum(cls: Any, members: list[tuple[str, enum.Enum, dict[str, Any]]]) -> None:
    """Gives it back its aliases, and its members what their `__init__` gave them."""
    cls._member_map_.clear()
    for name, member, attributes in members:
        if name not in vars(cls):
            setattr(cls, name, member)
        cls._member_map_[name] = member
        vars(member).update(attributes)
