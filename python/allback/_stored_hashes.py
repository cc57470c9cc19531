"""Objects that store their hashes, as with `self._hash = hash((name, args))`.

A pickle copies that number, but hashes of texts, classes and `None` differ between processes, and no set would find the
copy. So a reader accepts such a number only if it gets the same from the object's parts. See journal/kept-hashes.md.
"""

import dis
import functools
import inspect
import sys
from collections.abc import Collection, Iterator
from contextlib import suppress
from itertools import chain, combinations, permutations
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from . import _code, _copy, _modules, _poison

# A smaller number is a hash only if `__hash__` hands it out.
WIDE = 1 << 16
# Nearly every whole hash is larger.
WHOLE = 1 << 48
# The attributes in which a method's or a function's wrapper has it.
WRAPPED = "fget", "func", "__func__", "__wrapped__"

# How a part is hashed, and the attribute or the constant that it is.
Part = tuple[str, Any]


class Suspects(NamedTuple):
    cls: type
    # The attributes that may store a hash, each with the least number that counts as one.
    least: dict[str, int]
    constants: list[str | int]
    # The parts that its hashes have turned out to be made of.
    recipes: list[tuple[Part, ...]]
    # Those that are seen to come from `hash`, and to go into the object's own.
    evident: set[str]


_known: dict[int, Suspects] = {}


def may_have(cls: type) -> bool:
    return bool((_known.get(id(cls)) or _known.setdefault(id(cls), _suspects(cls))).least)


def among(cls: type, values: dict[str, Any]) -> list[str]:
    """The stored hashes, among the attributes of an instance."""
    least = _known[id(cls)].least.items() if may_have(cls) else ()
    return [name for name, it in least if any(abs(n) >= it for n in numbers(values.get(name)))]


def is_evident(cls: type, name: str) -> bool:
    return name in _known[id(cls)].evident


def numbers(value: Any) -> list[int]:
    """An attribute may have a hash beside other parts of a key."""
    if type(value) is tuple or type(value) is list:
        return [it for it in value if type(it) is int and abs(it) >= WIDE]
    return [value] if type(value) is int else []


def fits(cls: type, values: dict[str, Any], name: str) -> bool:
    """Whether that stored hash is, in this process, the hash of some other attributes."""
    _, _, constants, recipes, _ = _known[id(cls)]
    if any(_gives(it, values, values[name]) for it in recipes):
        return True
    stored = among(cls, values)
    own = [("as is", it) for it in values if it not in stored]
    shapes = ((how, it) for _, it in own for how in ("as set", "spread"))
    more: list[Part] = [it for it in shapes if issubclass(type(values[it[1]]), tuple | list | set)]
    more += (("constant", it) for it in constants)
    in_order = (it for n in range(4, 9) for it in combinations([*more[-1:], *own[:8]], n))
    for parts in chain(*(permutations([*own[:8], *more[:8]], n) for n in (1, 2, 3)), in_order):
        if _gives(parts, values, values[name]):
            recipes.append(parts)
            return True
    return False


def why(it: object, name: str) -> str:
    cls, names = type(it), ["<its parts>"]
    with suppress(TypeError, ValueError):
        names = [_argument(it, name, own) for own in inspect.signature(cls).parameters.values()]
    return (
        f"`{cls.__qualname__}.{name}` keeps a hash that may be another in this process. Have the "
        "class make an equal object anew, as by `def __reduce__(self): return type(self), "
        f"({' '.join(f'{it},' for it in names)})`"
    )


def _argument(it: object, stored: str, parameter: inspect.Parameter) -> str:
    """A line that cannot be worked out must not run as it is, since it would make another object."""
    name, kind = parameter.name, parameter.kind
    if name.lstrip("_") == stored.lstrip("_") or name not in dir(it) or kind > kind.VAR_POSITIONAL:
        return f"<{name}, made anew>"
    return f"*self.{name}" if kind is kind.VAR_POSITIONAL else f"self.{name}"


def made_of_hashes(codes: Collection[CodeType]) -> set[str]:
    """The names of the attributes, variables and functions to which this code gives what it has from `hash`."""
    found, size = {"__hash__"}, 0
    while size != (size := len(found)):
        for code in codes:
            if _code.words_of(code) & (found | {"hash"}):
                _follow(code, found)
    return found


def _follow(code: CodeType, found: set[str]) -> None:
    """A statement that names such a value passes it on to all that it stores, returns or fills.

    What it may pass it to is found too, as `NAME()`, and a variable that a function fills as `NAME[]`.
    """
    parameters = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    own, named, called, is_hash, ended_at = set[str](), set[str](), set[str](), False, None
    loaded: list[str] = []
    for step in dis.get_instructions(code):
        kind, value, line = step.opname, step.argval, step.positions and step.positions.lineno
        if ended_at and line != ended_at:
            named, called, loaded, is_hash, ended_at = set(), set(), [], False, None
        if type(value) is CodeType:
            is_hash |= value.co_name[0] == "<" and bool(_code.words_of(value) & (found | {"hash"}))
        elif "FAST" in kind or "DEREF" in kind:
            names = set(value if type(value) is tuple else [value])
            own |= names if is_hash and "STORE" in kind else set()
            is_hash |= "LOAD" in kind and bool(own & names)
        elif kind in ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_ATTR", "LOAD_METHOD"):
            is_hash |= value in found or (value == "hash" and kind in ("LOAD_GLOBAL", "LOAD_NAME"))
            called |= set() if is_hash else {f"{value}()"}
            loaded += [f"{value}[]"] if kind == "LOAD_GLOBAL" else []
        found |= called if is_hash else set()
        # It ends a function that returns nothing.
        is_hash &= not (ended_at and kind in ("LOAD_CONST", "RETURN_CONST") and value is None)
        if kind in ("LOAD_CONST", "LOAD_NAME") and type(value) is str:
            named.add(value)
        if kind.startswith(("STORE", "RETURN", "POP_TOP")):
            ended_at = line
            if is_hash and kind in ("STORE_ATTR", "STORE_NAME", "STORE_GLOBAL"):
                found |= {value} - {*parameters}
            elif is_hash and "FAST" not in kind:
                found |= {code.co_name} if kind.startswith("RETURN") else named
                found.update({"STORE_SUBSCR": loaded, "POP_TOP": loaded[:1]}.get(kind, ()))


def _gives(recipe: tuple[Part, ...], values: dict[str, Any], number: int) -> bool:
    parts: list[object] = []
    try:
        for how, name in recipe:
            it = name if how == "constant" else values[name]
            it = frozenset(it) if how == "as set" else tuple(it) if type(it) is list else it
            parts += it if how == "spread" else [it]
        return hash(tuple(parts)) == number or (len(parts) == 1 and hash(parts[0]) == number)
    except Exception:  # noqa: BLE001
        return False


def _suspects(cls: type) -> Suspects:
    found = Suspects(cls, {}, [], [], set())
    methods = (inspect.getattr_static(cls, it, None) for it in ("__hash__", "__eq__"))
    method = next((it for it in methods if type(it) is FunctionType), None)
    if not method or type(cls) is _poison.Kind:
        return found
    only_compares = method is not inspect.getattr_static(cls, "__hash__", None)
    # The `__eq__` that a dataclass is given reads all the numbers of a mere record.
    if only_compares and method.__code__.co_filename == "<string>":
        return found
    own = [it for base in cls.__mro__ for it in _codes_in(base)]
    names = {str(base.__module__) for base in cls.__mro__} | _own_modules(len(sys.modules))
    modules = [*filter(None, map(_modules.loaded().get, names))]
    codes = {*own, *(it for at in modules for it in _codes_of(at, len(_modules.variables(at))))}
    made = _made_of_hashes(frozenset(codes)) - {"__hash__"}
    read = _code.words_of(method.__code__)
    hands_out = "hash" not in read and not only_compares
    # A function may have passed one to the constructor.
    if any(f"{base.__name__}()" in made for base in cls.__mro__):
        found.least.update(dict.fromkeys(read, WHOLE))
    found.evident.update(found.least)
    if hands_out and any("hash" in it.co_names and it.co_name != "__hash__" for it in codes):
        found.least.update(dict.fromkeys(read, WIDE))
    used = read if only_compares else {*chain(*map(_code.words_of, own))}
    found.least.update(dict.fromkeys(made & used, WIDE))
    read.update(*(_code.words_of(it) for it in own if it.co_name in read))
    found.evident.update(made & read)
    if hands_out or dis.opmap["STORE_ATTR"] in method.__code__.co_code[::2]:
        found.least.update(dict.fromkeys(made & read, 2))
    spaces = [*map(vars, cls.__mro__), method.__globals__]
    values: list[Any] = [cls.__name__]
    for code in (it for it in own if "hash" in it.co_names):
        values += *code.co_consts, *(at.get(name) for name in code.co_names for at in spaces)
    found.constants.extend(dict.fromkeys(it for it in values if type(it) is str or type(it) is int))
    return found


_made_of_hashes = functools.lru_cache(16)(made_of_hashes)


@functools.lru_cache(1)
def _own_modules(modules: int) -> set[str]:
    """The answer stands until this process has more `modules`."""
    return {*_modules.own_modules()}


@functools.lru_cache(1 << 10)
def _codes_of(module: object, variables: int) -> list[CodeType]:
    """The answer stands until it has more `variables`."""
    values = [*_modules.variables(module).values()]
    name = _modules.variables(module).get("__name__")
    classes = (it for it in values if issubclass(type(it), type) and it.__module__ == name)
    codes = [it for holder in (module, *classes) for it in _codes_in(holder)]
    file = str(_modules.variables(module).get("__file__"))
    # Its top, with any main block. `__main__` may be an installed command, such as `pytest`.
    with suppress(OSError):
        if name in _own_modules(len(sys.modules)) and not _copy.has_stayed_behind(file):
            codes += _code.of(_modules.texts.get(file) or Path(file).read_bytes())
    return codes


def _codes_in(holder: object) -> Iterator[CodeType]:
    space = vars(holder) if issubclass(type(holder), type) else _modules.variables(holder)
    for it in [*space.values()]:
        if type(it).__module__ in ("builtins", "functools", "allback._task") and not isinstance(
            it, FunctionType | ModuleType | type
        ):
            it = next((getattr(it, name) for name in WRAPPED if hasattr(it, name)), it)
        while type(it) is FunctionType:
            yield from _code.codes(it.__code__)
            it = vars(it).get("__wrapped__")
