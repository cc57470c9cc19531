"""Tells a random generator that somebody has seeded from one that has only been drawn from.

The state of the first must travel. That of the second must not, or all workers would draw alike.
"""

import ctypes
import functools
import gc
import itertools
import json
import random
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple, cast

from . import _sources
from .errors import AllbackError

# The attribute of a `random.Random` that has its `Seeding.mark`.
MARK = "_allback_seeding"
# The mark of one that has not been seeded since this package was imported.
UNSEEN = 0
# numpy takes 128 bits from the system, of which the first few may be zero.
ENTROPY_BITS = 96
# After so many, the system's seeds are no longer noted, and any long one is taken for such a one.
MAX_SEEDS = 100_000
# More is data, and would be slow to hash.
MAX_SEED_BITS = 1 << 15

_sees_seeds = False
# Hashes of the seeds that the system has given, or may have before that.
_from_system: set[int] = set()
# The sequences of the modules' generators whose long seeds are not among those, by their identities.
_chosen: dict[int, object] = {}
# The bit generators with long seeds and no stream, each with how often another's state has been assigned to it.
_assigned: dict[int, tuple[object, int]] = {}
# Hashes of the states that were read from generators before anybody had seeded them, each with the identity.
_own_states: set[int] = set()


class Seeding(NamedTuple):
    """Both are `None` if the system has seeded the generator."""

    # It changes as that is seeded, and not as it is drawn from.
    mark: object = None
    state: str | None = None


def note_seeds() -> None:
    """From now on. A state does not show how it came about."""
    global _sees_seeds
    _sees_seeds, marks = True, itertools.count(UNSEEN + 1)

    def noting(usual: Callable[..., None]) -> Callable[..., None]:
        @functools.wraps(usual)
        def method(self: random.Random, *args: Any, **kwargs: Any) -> None:
            usual(self, *args, **kwargs)
            seed = args[0] if args else kwargs.get("a", kwargs.get("state"))
            vars(self)[MARK] = None if seed is None else next(marks)

        return method

    for name in "seed", "setstate":
        setattr(random.Random, name, noting(getattr(random.Random, name)))
    usual_get, usual_set = random.Random.getstate, random.Random.setstate

    @functools.wraps(usual_get)
    def getstate(self: random.Random) -> Any:
        state = usual_get(self)
        if vars(self).get(MARK, UNSEEN) is None:
            _own_states.add(hash((id(self), state[1])))
        return state

    @functools.wraps(usual_set)
    def setstate(self: random.Random, state: Any) -> None:
        usual_set(self, state)
        if hash((id(self), usual_get(self)[1])) in _own_states:
            vars(self)[MARK] = None

    for method in getstate, setstate:
        setattr(random.Random, method.__name__, method)

    # numpy asks `secrets`, which asks this.
    usual_bytes = vars(random)["_urandom"]

    def urandom(size: int, /) -> Any:
        data = usual_bytes(size)
        if ENTROPY_BITS < 8 * len(data) <= MAX_SEED_BITS and len(_from_system) < MAX_SEEDS:
            _from_system.add(_hash_of(int.from_bytes(data)))
        return data

    vars(random)["_urandom"] = urandom


def note_import(generator: Any) -> None:
    """Of one that a module's import has made. Only for such a one can a worker tell whether its seed is fixed."""
    sequence = getattr(getattr(generator, "_bit_generator", generator), "_seed_seq", None)
    if type(entropy := getattr(sequence, "entropy", None)) is not int:
        return
    if not _sees_seeds:
        _from_system.add(_hash_of(entropy))
    elif len(_from_system) < MAX_SEEDS and _hash_of(entropy) not in _from_system:
        _chosen[id(sequence)] = sequence


def _hash_of(number: int) -> int:
    """It may be a secret, and so is not kept."""
    return hash(hex(number))


def is_generator(value: object) -> bool:
    kind = type(value)
    return issubclass(kind, random.Random) or kind.__module__.startswith("numpy.random")


def seeding_of(generator: Any) -> Seeding:
    """The generators of `random` and `numpy.random` themselves are the worker's own, like their packages."""
    numpys = getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)
    # Not all have a state.
    with suppress(Exception):
        is_shared = generator is vars(random)["_inst"] or generator is numpys
        if not is_shared and (mark := _mark_of(generator)) is not None:
            return Seeding(mark, _text_of(_state_of(generator)))
    return Seeding()


def resumption(generator: Any, imported: Seeding) -> tuple[Any, ...]:
    """What `resume` needs in order to do the same to the generator that a worker's import has made."""
    now = seeding_of(generator)
    state = _state_of(generator) if now.state else None
    bits = getattr(generator, "_bit_generator", None)
    is_watched = id(getattr(bits, "_seed_seq", None)) in _chosen and is_generator(bits)
    return now.mark != imported.mark, imported.state, state, is_watched


def resume(
    own: Any, name: str, is_seeded: bool, imported: str | None, state: Any, is_watched: bool = False
) -> Any:
    """Draws alone count only if each import begins alike, which it does not from the time or a process's id."""
    if state is None:
        if is_seeded:
            own.seed()
    elif is_seeded or _text_of(_state_of(own)) == imported:
        _set_state(own, state)
    elif hasattr(own, "set_state") and not is_watched and _text_of(state) != imported:
        raise AllbackError(
            f"each import seeds `{name}` in another way, and a `RandomState` does not show whether the "
            "notebook has seeded it too. Give the module a new one, or name it in `__stays_behind__`"
        )
    return own


def _mark_of(generator: Any) -> object:
    if isinstance(generator, random.Random):
        return vars(generator).get(MARK, UNSEEN)
    bits = getattr(generator, "_bit_generator", generator)
    # `RandomState.seed` takes the sequence away, and another's state has another stream.
    # Those whose assignments are counted have none, and to look would make their state one of their own.
    sequence, stream = bits._seed_seq, None if id(bits) in _assigned else _stream_of(bits)
    is_as_made = _is_from_system(sequence) and stream == _stream_of(type(bits)(sequence))
    if (is_as_made or id(sequence) in _chosen) and stream is None and id(bits) not in _assigned:
        _count_assignments(cast(Any, type(bits)))
        _assigned[id(bits)] = bits, 0
        # Its module may have kept the state that it began with. Any other may be a fixed one.
        _own_states.add(hash((id(bits), _text_of(type(bits)(sequence).state))))
    _, assignments = _assigned.get(id(bits), (None, 0))
    return None if is_as_made and not assignments else (id(sequence), stream, assignments)


@functools.cache
def _count_assignments(kind: type) -> None:
    """Without a stream, another's state looks like draws. `RandomState.set_state` assigns it too."""
    usual = vars(kind).get("state")
    if usual is None or not kind.__module__.startswith("numpy.random"):
        return

    def read(bits: object) -> object:
        state = usual.__get__(bits)
        if id(bits) in _assigned and not _assigned[id(bits)][1]:
            _own_states.add(hash((id(bits), _text_of(state))))
        return state

    def assign(bits: object, state: object) -> None:
        usual.__set__(bits, state)
        if id(bits) in _assigned:
            is_own = hash((id(bits), _text_of(usual.__get__(bits)))) in _own_states
            _assigned[id(bits)] = bits, 0 if is_own else _assigned[id(bits)][1] + 1

    # A compiled class refuses `setattr`.
    [attributes] = gc.get_referents(vars(kind))
    modified = ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyType_Modified", ctypes.pythonapi))
    attributes["state"] = property(read, assign, doc=usual.__doc__)
    modified(kind)


def _stream_of(bits: Any) -> object:
    return bits.state["state"].get("inc")


def _is_from_system(sequence: object) -> bool:
    entropy = None if id(sequence) in _chosen else getattr(sequence, "entropy", None)
    return type(entropy) is int and entropy.bit_length() > ENTROPY_BITS and not _is_spelt(entropy)


@functools.lru_cache(1024)
def _is_spelt(number: int) -> bool:
    """In a module of the user's, as numpy advises for a seed."""
    texts = (it.lower().replace(b"_", b"") for it in _sources.loaded_texts())
    return any(b"%d" % number in it or b"%x" % number in it for it in texts)


def _state_of(generator: Any) -> object:
    if isinstance(generator, random.Random):
        return generator.getstate()
    if hasattr(generator, "get_state"):
        return generator.get_state(legacy=False)
    return getattr(generator, "bit_generator", generator).state


def _set_state(generator: Any, state: Any) -> None:
    if isinstance(generator, random.Random):
        generator.setstate(state)
    elif hasattr(generator, "set_state"):
        generator.set_state(state)
    else:
        getattr(generator, "bit_generator", generator).state = state


def _text_of(state: object) -> str:
    """It is the same in every process."""
    return json.dumps(state, default=lambda array: array.tolist())
