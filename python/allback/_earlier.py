"""What the jobs that earlier releases have saved need. `crates/prover/src/saved.rs` has the rest."""

import functools
import hashlib
import os
import pickletools
import sys
from contextlib import suppress
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from . import _code, _copy, _poison
from ._parts import ATOMS, attributes_of

# Commit fac8da89 sent a client's state in these.
STATE = "__notebook__.pickle", "__settings__.pickle", "__arguments__.json"
# The worker adds this to a program whose folders above the code have only their hidden names.
LACKS_NAMES = ".allback-lacks-names"


def refuse_state(copy: str) -> None:
    if any(Path(copy, name).exists() for name in STATE):
        sys.exit("error: an earlier release has sent this job's variables: submit it again")


def type_of(type: tuple[str, str], module: str, texts: dict[str, bytes]) -> tuple[str, str]:
    """What commit fac8da89 called the type of an unshipped task. It made another digest of the same `texts`."""
    digests = {name: hashlib.blake2b(text).digest() for name, text in sorted(texts.items())}
    own = digests.pop(module, b"")
    others = (b"%b\0%b" % (os.fsencode(name), it) for name, it in digests.items())
    version = hashlib.blake2b(b"".join([own, *others]), digest_size=8).hexdigest()
    return type[0], f"version {version} of {type[1].partition(' of ')[2]}"


def unescaped(arguments: bytes) -> bytes:
    """Commit fac8da89 escaped two bytes in a shipped task's pickle. Its frame then has the wrong length."""
    plain = arguments.replace(b"\x1b0a", b"\n").replace(b"\x1b1b", b"\x1b")
    return plain if plain != arguments and not _is_whole(arguments) else arguments


def guard_unlisted_folders(copy: str) -> None:
    """Has a task fail that looks for a name which its client may have had. No placeholder can notice that."""
    if not Path(copy, LACKS_NAMES).exists():
        return
    usual_stat = os.stat

    def check(path: Any) -> None:
        if isinstance(path, int | None) or not _copy.is_inside(whole := os.fsdecode(path)):
            return
        nearest, missing = (whole := os.path.abspath(whole)), ""
        while not os.path.lexists(nearest):
            nearest, missing = os.path.split(nearest)
        if missing[:1] not in ("", ".") and _copy.is_absent(nearest):
            _poison.fail(
                f"{whole.removeprefix(copy)} has not travelled with the job, which an earlier "
                "release has shipped: submit it again"
            )

    @functools.wraps(usual_stat)
    def stat(path: Any, **options: Any) -> os.stat_result:
        check(path)
        return usual_stat(path, **options)

    def audit(event: str, args: tuple[Any, ...]) -> None:
        if event in _copy.OPENINGS:
            check(args[0])

    for functions in os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks:
        functions.add(stat)
    os.stat = stat
    sys.addaudithook(audit)


def effect_of(function: Any) -> str:
    """Plans up to 7 have this digest of what a package's setter can reach: its object, and the variables that it names."""
    state = [getattr(function, "__self__", None)]
    if type(inner := getattr(function, "__func__", function)) is FunctionType:
        names = _code.globals_of(inner.__code__)
        state.append(_without_caches({name: inner.__globals__.get(name) for name in names}))
    return hashlib.sha256(_sketch(state, 5, {}).encode()).hexdigest()


def _is_whole(data: bytes) -> bool:
    """Whether it is a pickle in which each frame ends where an instruction does."""
    with suppress(ValueError):
        steps = [(code.name, value, at or 0) for code, value, at in pickletools.genops(data)]
        last = steps[-1][2] + 1
        ends = {last, *(at for _, _, at in steps)}
        frames = [at + 9 + int(value or 0) for name, value, at in steps if name == "FRAME"]
        # Only what is too short or too long for a frame stands outside one.
        rest = last - frames[-1] if frames else 0
        return ends.issuperset(frames) and (rest == 0 or rest >= 1 << 16 or last > 1 << 16)
    return False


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
