"""A client's `random.seed`, which cannot travel. A task fails if it draws from that generator without seeding it."""

from __future__ import annotations

import hashlib
import re
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any

from . import _known, _modules, _poison
from ._packages import is_installed

# The modules that have a generator, and its state.
GENERATORS: dict[str, Callable[[Any], tuple[int, ...]]] = {
    "random": lambda it: it.getstate()[1],
    "numpy.random": lambda it: (
        *map(int, (state := it.get_state(legacy=False)["state"]).get("key", ())),
        state.get("pos"),
    ),
    "sympy.core.random": lambda it: it.rng.getstate()[1],
}
SETTERS = "seed", "setstate", "set_state", "set_bit_generator"
A_CALL = re.compile(rf"\b({'|'.join(SETTERS)})(\(| as )".encode())

# In a job's process: the state of each generator that lacks its client's seed.
unseeded: dict[str, tuple[int, ...]] = {}


def seeded_by(called: Iterable[object]) -> list[str]:
    """The modules whose generators a client may have seeded by calls of these."""
    addresses = {*map(id, called)}
    spaces = {it: vars(sys.modules[it]) for it in GENERATORS if it in sys.modules}
    return [k for k, v in spaces.items() if addresses & {id(v[it]) for it in SETTERS if it in v}]


def in_packages() -> dict[str, set[str]]:
    """For each unknown package whose text has such a call, the modules whose generators it may seed."""
    found: dict[str, set[str]] = {}
    for name, module in _modules.loaded().items():
        package = _known.package(name)
        if not (_known.is_known(package) or package in sys.stdlib_module_names):
            file = _modules.variables(module).get("__file__")
            if type(file) is str and (seeded := _seeded_in(file) & sys.modules.keys()):
                found.setdefault(package, set()).update(seeded)
    return found


@cache
def _seeded_in(file: str) -> set[str]:
    with suppress(OSError):
        text = Path(file).read_bytes() if file.endswith(".py") and is_installed(file) else b""
        if b"random" in text and A_CALL.search(text):
            return {it for it in GENERATORS if it.partition(".")[0].encode() in text}
    return set()


def digest(module: str) -> str:
    return hashlib.sha256(repr(GENERATORS[module](sys.modules[module])).encode()).hexdigest()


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

    for name in SETTERS:
        if usual := getattr(sys.modules[module], name, None):
            _modules.replace(usual, partial(seed, usual))


def check_draws() -> None:
    for module, state in [*unseeded.items()]:
        if GENERATORS[module](sys.modules[module]) != state:
            _poison.fail(
                f"the client's `{module}.seed` cannot travel, since every process would draw the "
                "same numbers. Your code or a package has made that call, or has drawn since. Make it "
                "in the task. If any numbers will do, say "
                f"`__stays_behind__ = {[module]}`"
            )
