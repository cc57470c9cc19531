"""Asks a class what hash it gives an equal object. Its constructor may have effects, so that is for a forked child."""

import ast
import copy
import inspect
import os
import pickle
import signal
import textwrap
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from . import _poison
from ._parts import assign, attributes_of

# A lock that another thread has had stays taken in the child.
SECONDS = 60
MAKERS = "__init__", "__post_init__", "__hash__"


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


def hashes_anew(it: object, stored: list[str]) -> dict[str, Any]:
    """Those `stored` attributes of an equal object. One that differs between two such is an identity."""
    anew, twin = (of_an_equal(it, stored) for _ in range(2))
    return {name: anew[name] for name in anew if anew[name] == twin.get(name)} or _again(it, stored)


def of_an_equal(it: object, stored: list[str]) -> dict[str, Any]:
    """Those `stored` attributes of an equal object, if its class makes one of the others."""
    old = attributes_of(it)
    for is_guess in False, True:
        with suppress(Exception):
            # It may store its hash only once it is asked.
            hash(made := _remake(it, stored, is_guess))
            anew = dict(attributes_of(made))
            is_equal = not is_guess and made == it
            if not is_equal:
                # Its `__eq__` may compare the hashes in place of some attributes, so each of those must agree.
                assign(made, {name: old[name] for name in stored})
                try:
                    others = anew.keys() - {*stored}
                    is_equal = made == it and all(old[name] == anew[name] for name in others)
                finally:
                    assign(made, {name: anew[name] for name in stored})
            if is_equal:
                return {name: anew[name] for name in stored}
    return {}


def _again(it: object, stored: list[str]) -> dict[str, Any]:
    """Those to which its class's statements give the same number here, if they get the other attributes.

    A class may parse a text that it does not keep. Each statement that needs that text fails, and is passed over.
    """
    old, same = dict(attributes_of(it)), dict[str, Any]()
    others = {name: value for name, value in old.items() if name not in stored}
    for method in (vars(base).get(name) for base in type(it).__mro__ for name in MAKERS):
        with suppress(Exception):
            function: Any = ast.parse(textwrap.dedent(inspect.getsource(method))).body[0]  # type: ignore[arg-type]
            parts = {
                k: copy.copy(v) if type(v) in (list, dict, set) else v for k, v in others.items()
            }
            given = {name.lstrip("_"): value for name, value in parts.items()}
            for node in ast.walk(function):
                match node:
                    case ast.Assign([ast.Attribute(attr=name)], ast.Name(local)) if name in parts:
                        given[local] = parts[name]
            space = {**inspect.unwrap(method).__globals__, function.args.args[0].arg: it}  # type: ignore[arg-type]
            assign(it, dict.fromkeys(stored))
            for statement in function.body:
                assign(it, parts)
                space |= given
                with suppress(Exception):
                    exec(compile(ast.Module([statement], []), "", "exec"), space)  # noqa: S102
            same |= {name: old[name] for name in stored if attributes_of(it)[name] == old[name]}
        assign(it, old)
    return same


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
