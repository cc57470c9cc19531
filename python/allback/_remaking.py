"""Asks a class what hash it gives an equal object. Its constructor may have effects, so that is for a forked child."""

import inspect
import os
import pickle
import signal
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from . import _modules, _poison
from ._parts import assign, attributes_of

# A lock that another thread has had stays taken in the child.
SECONDS = 60


def in_a_child(ask: Callable[[], object]) -> Any:
    """What `ask` gives there, or `None` if it fails."""
    reading, writing = os.pipe()
    with open(reading, "rb") as answers:
        with open(writing, "wb") as answer:
            if not (child := os.fork()):
                try:
                    _poison.part_from_parent()
                    signal.signal(signal.SIGALRM, signal.SIG_DFL)
                    signal.alarm(SECONDS)
                    data = pickle.dumps(ask())
                    answer.write(len(data).to_bytes(8) + data)
                    answer.flush()
                finally:
                    os._exit(0)
        size = int.from_bytes(answers.read(8))
        data = answers.read(size)
    with suppress(ChildProcessError):
        os.waitpid(child, 0)
    return pickle.loads(data) if 0 < size == len(data) else None


def unconfirmed(unfit: list[tuple[object, str]]) -> list[tuple[object, str]]:
    """Of these objects and their attributes: those that an equal object does not have too."""

    def ask() -> list[bool]:
        return [hashes_anew(it, [name]).get(name) == attributes_of(it)[name] for it, name in unfit]

    sound = (unfit and in_a_child(ask)) or [False] * len(unfit)
    return [it for it, is_sound in zip(unfit, sound, strict=True) if not is_sound]


def changes_nothing(act: Callable[[], object]) -> bool:
    """Whether the user's variables are afterwards what they were."""
    from ._variables import Variables

    def digests() -> dict[str, bytes]:
        variables = Variables(_modules.Imports.here(()))
        variables.digest([*variables.all])
        return variables.digests

    before = digests()
    act()
    return digests() == before


def hashes_anew(it: object, stored: list[str]) -> dict[str, Any]:
    """Those `stored` attributes of an equal object. One that differs between two such is an identity."""
    old = attributes_of(it)
    for is_guess in False, True:
        with suppress(Exception):
            made = [_remake(it, stored, is_guess) for _ in range(2)]
            # It may store its hash only once it is asked.
            if hash(made[0]) != hash(made[1]):
                break
            anew, twin = (dict(attributes_of(it)) for it in made)
            is_equal = not is_guess and made[0] == it
            if not is_equal:
                # Its `__eq__` may compare the hashes in place of some attributes, so each of those must agree.
                assign(made[0], {name: old[name] for name in stored})
                try:
                    others = anew.keys() - {*stored}
                    is_equal = made[0] == it and all(old[name] == anew[name] for name in others)
                finally:
                    assign(made[0], {name: anew[name] for name in stored})
            if is_equal:
                return {name: anew[name] for name in stored if anew[name] == twin[name]}
    return {}


def _remake(it: object, stored: list[str], is_guess: bool) -> object:
    """Each parameter gets the attribute of its name. Another gets its default, or as a guess the next one left."""
    parameters = inspect.signature(type(it)).parameters
    # A class that is handed its hash would only give the old one back.
    values = {k.lstrip("_"): v for k, v in attributes_of(it).items() if k not in stored}
    if is_guess:
        left = [value for name, value in values.items() if name not in parameters]
        values |= zip([name for name in parameters if name not in values], left, strict=False)
    args, kwargs = list[object](), dict[str, object]()
    for name, parameter in parameters.items():
        if parameter.kind is parameter.VAR_POSITIONAL:
            args += values.get(name, ())
        elif parameter.kind is parameter.KEYWORD_ONLY:
            kwargs[name] = values.get(name, parameter.default)
        elif parameter.kind is not parameter.VAR_KEYWORD:
            args.append(values.get(name, parameter.default))
    if any(value is inspect.Parameter.empty for value in (*args, *kwargs.values())):
        raise TypeError("its attributes do not make it")
    return type(it)(*args, **kwargs)
