"""Tells a random generator that somebody has seeded from one that has only been drawn from.

The state of the first must travel. That of the second must not, or all workers would draw alike.
"""

import functools
import itertools
import json
import random
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from . import _sources
from .errors import AllbackError

# The attribute of a `random.Random` that has its `Seeding.mark`.
MARK = "_allback_seeding"
# The mark of one that has not been seeded since this package was imported.
UNSEEN = 0
# numpy takes 128 bits from the system, of which the first few may be zero.
ENTROPY_BITS = 96


class Seeding(NamedTuple):
    """Both are `None` if the system has seeded the generator."""

    # It changes as that is seeded, and not as it is drawn from.
    mark: object = None
    state: str | None = None


def note_seeds() -> None:
    """From now on. A state does not show how it came about."""
    marks = itertools.count(UNSEEN + 1)

    def noting(usual: Callable[..., None]) -> Callable[..., None]:
        @functools.wraps(usual)
        def method(self: random.Random, *args: Any, **kwargs: Any) -> None:
            usual(self, *args, **kwargs)
            seed = args[0] if args else kwargs.get("a", kwargs.get("state"))
            vars(self)[MARK] = None if seed is None else next(marks)

        return method

    for name in "seed", "setstate":
        setattr(random.Random, name, noting(getattr(random.Random, name)))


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
    return now.mark != imported.mark, imported.state, state


def resume(own: Any, name: str, is_seeded: bool, imported: str | None, state: Any) -> Any:
    """Draws alone count only if each import begins alike, which it does not from the time or a process's id."""
    if state is None:
        if is_seeded:
            own.seed()
    elif is_seeded or _text_of(_state_of(own)) == imported:
        _set_state(own, state)
    elif hasattr(own, "set_state") and _text_of(state) != imported:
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
    sequence, stream = bits._seed_seq, _stream_of(bits)
    is_as_made = _is_from_system(sequence) and stream == _stream_of(type(bits)(sequence))
    return None if is_as_made else (id(sequence), stream)


def _stream_of(bits: Any) -> object:
    return bits.state["state"].get("inc")


def _is_from_system(sequence: object) -> bool:
    entropy = getattr(sequence, "entropy", None)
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
