"""State that a call of the client's has set inside a package, and that cannot be sent. It is compared instead."""

from __future__ import annotations

import hashlib
import re
import sys
from collections.abc import Callable
from functools import partial
from types import BuiltinMethodType, FunctionType, MethodType, ModuleType
from typing import Any

from . import _code, _contents, _modules, _poison
from ._parts import ATOMS, attributes_of

CHANGES = re.compile(
    "set|enable|disable|config|register|unregister|(use|add|append|extend|insert|update)(_|$)"
)
# What these keep belongs to one process, or is only for show.
OF_THE_PROCESS = frozenset(
    """allback asyncio atexit builtins IPython logging loguru matplotlib multiprocessing os rich
    seaborn structlog threading tqdm""".split()  # noqa: SIM905
)
# The modules that have a generator, and its state. That ends in how many of its words have been used.
GENERATORS: dict[str, Callable[[Any], tuple[int, ...]]] = {
    "random": lambda it: it.getstate()[1],
    "numpy.random": lambda it: (*(state := it.get_state())[1].tolist(), state[2]),
}
AFTER_SEEDING = 624
DEPTH = 5

# In a job's process: the state of each generator that lacks its client's seed.
unseeded: dict[str, tuple[int, ...]] = {}


def may_change_state(function: Any) -> bool:
    is_seen = type(function) in (FunctionType, MethodType) or (
        type(function) is BuiltinMethodType and _contents.is_container(function.__self__)
    )
    return is_seen and bool(CHANGES.match(function.__name__))


def digest(function: Any) -> str:
    """Of the data that it can reach: its object, and the variables that its code names."""
    state = [getattr(function, "__self__", None)]
    if type(inner := getattr(function, "__func__", function)) is FunctionType:
        names = _code.globals_of(inner.__code__)
        state.append(_without_caches({name: inner.__globals__.get(name) for name in names}))
    return hashlib.sha256(_sketch(state, DEPTH, {}).encode()).hexdigest()


def unused_seed(module: str) -> str | None:
    """A digest of its generator, if that was seeded by a number and nothing has been drawn since."""
    state = GENERATORS[module](sys.modules[module])
    is_unused = state[-1] == AFTER_SEEDING and _has_a_small_seed(state)
    return hashlib.sha256(repr(state).encode()).hexdigest() if is_unused else None


def forbid_draws(module: str) -> None:
    """While the job has not seeded that generator itself, by whichever name a module has for that."""
    state = partial(GENERATORS[module], sys.modules[module])
    first = unseeded[module] = state()

    def seed(usual: Callable[..., object], /, *args: object, **kwargs: object) -> None:
        check_draws()
        unseeded.pop(module, None)
        usual(*args, **kwargs)
        # A task may put back a state that it has saved.
        if state() == first:
            unseeded[module] = first

    for name in "seed", "setstate", "set_state":
        if usual := getattr(sys.modules[module], name, None):
            _modules.replace(usual, partial(seed, usual))


def check_draws() -> None:
    for module, state in [*unseeded.items()]:
        if GENERATORS[module](sys.modules[module]) != state:
            _poison.fail(
                f"the client's `{module}.seed` cannot travel, since every process would draw the "
                "same numbers. Make that call in the task"
            )


def _has_a_small_seed(state: tuple[int, ...]) -> bool:
    """Whether a Mersenne Twister got one word as its seed, and not the system's noise.

    Numpy makes each word of the one before. Python stirs the seed into such a series in two rounds, undone here.
    """

    def stirred(word: int, factor: int) -> int:
        return (word ^ word >> 30) * factor

    def series(first: int) -> list[int]:
        words = [first]
        for at in range(1, 12):
            words.append((stirred(words[-1], 1812433253) + at) % 2**32)
        return words

    start = series(19650218)
    halfway = [(state[at] + at ^ stirred(state[at - 1], 1566083941)) % 2**32 for at in range(12)]
    seeds = (halfway[at] - (start[at] ^ stirred(halfway[at - 1], 1664525)) for at in range(6, 12))
    return series(state[0]) == [*state[:12]] or len({it % 2**32 for it in seeds}) == 1


def _without_caches(variables: dict[str, Any]) -> dict[str, Any]:
    return {name: it for name, it in variables.items() if "cache" not in name.lower()}


def _sketch(it: Any, depth: int, known: dict[tuple[int, int], tuple[object, str]]) -> str:
    cls = type(it)
    if id(cls) in ATOMS:
        return hex(it) if cls is int else ascii(it)
    if issubclass(cls, type | FunctionType | ModuleType) or not depth:
        return cls.__name__
    if (id(it), depth) not in known:
        parts: Any
        if issubclass(cls, dict):
            parts = [part for pair in dict.items(it) for part in pair]
        elif issubclass(cls, list | tuple | set | frozenset):
            parts = [*it]
        else:
            parts = _without_caches(attributes_of(it)).values()
        inner = [_sketch(part, depth - 1, known) for part in parts]
        text = " ".join(sorted(inner) if issubclass(cls, set | frozenset) else inner)
        known[id(it), depth] = it, hashlib.sha256(text.encode()).hexdigest()
    return known[id(it), depth][1]
