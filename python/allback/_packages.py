"""Installed packages. They do not travel, so a job's workers must have the client's versions."""

import base64
import functools
import hashlib
import os
import sys
import sysconfig
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from . import _copy

_PYTHONS = [sysconfig.get_path(it) for it in ("stdlib", "platstdlib")]
_FOLDERS = tuple(f"{it}/" for it in [*_PYTHONS, os.path.dirname(__file__)])
_NAMES = frozenset(["site-packages", "dist-packages", "lib-dynload"])
# An editor brings its debugger along in a folder of its own. Each has one of these in it.
_DEBUGGERS = {"debugpy": "_vendored", "pydev": "pydevd.py"}
BUILD = " with the code "
# The folders of commands such as `pytest`, which Python puts first on the path of what they run.
COMMANDS = [
    os.path.realpath(sysconfig.get_path("scripts", it))
    for it in (sysconfig.get_default_scheme(), "posix_user")
]
# The files of the packages that have tasks, as their digests have them.
texts: dict[str, bytes] = {}


@functools.lru_cache(1 << 16)
def is_installed(path: str) -> bool:
    """Whether a file or folder is Python's or a package's. Any other is the user's."""
    file = Path(os.path.abspath(path))
    if f"{file}/".startswith(_FOLDERS) or not _NAMES.isdisjoint(file.parts):
        return True
    for folder in file, *file.parents:
        if folder.name in _DEBUGGERS and os.path.lexists(folder / _DEBUGGERS[folder.name]):
            return True
    return any(file in _installed_in(folder) for folder in file.parents)


def own_libraries() -> list[str]:
    """The user's compiled files in this process. The name of one that has been replaced ends in " (deleted)"."""
    lines = os.fsdecode(Path("/proc/self/maps").read_bytes()).splitlines()
    mapped = {it.split(maxsplit=5)[-1] for it in lines if ".so" in it}
    system = "/usr/lib", "/lib", f"{sys.base_prefix}/lib"
    return sorted(it for it in mapped if not it.startswith(system) and not is_installed(it))


def versions(imported: Collection[str]) -> dict[str, str]:
    """That of each package on this process's path. One that a job may use is often installed anew under one version."""
    tops, found = {it.partition(".")[0] for it in [*sys.modules, *imported]}, {}
    for name, (version, it) in _distributions(sys.path).items():
        is_used = (it / "direct_url.json").exists() or tops & _tops(it, it.stat().st_mtime_ns)
        found[name] = version + (_build(it) if is_used else "")
    return found


@functools.lru_cache(1 << 12)
def _tops(folder: Path, changed_at: int) -> set[str]:
    return {file.partition("/")[0].removesuffix(".py") for file, *_ in _record(folder)}


def differences(clients: dict[str, str]) -> dict[str, str]:
    """By its name, what is wrong with each module of which the client has another version."""
    wrong = {}
    for name, (version, folder) in _distributions(sys.path).items():
        if BUILD in clients.get(name, ""):
            version += _build(folder) or BUILD + clients[name].partition(BUILD)[2]
        if clients.get(name, version) != version:
            why = f"the job needs {name} {clients[name]}, and this worker has {name} {version}"
            for file, *_ in _record(folder):
                if file.endswith((".py", ".so")):
                    wrong[file.split(".")[0].removesuffix("/__init__").replace("/", ".")] = why
            wrong.setdefault(name, why)
    return wrong


@functools.cache
def digest(module: str) -> str:
    """That of the package with this module. One with tasks is often installed anew under one version."""
    top = sys.modules[module.partition(".")[0]]
    files = [it for place in getattr(top, "__path__", ()) for it in Path(place).rglob("*.py")]
    files = [it for it in sorted(files) or [Path(top.__file__ or "")] if it.is_file()]
    texts.update(own := {os.path.abspath(it): it.read_bytes() for it in files})
    return hashlib.sha256(b"\0".join(own.values())).hexdigest()[:16]


def _build(folder: Path) -> str:
    """What follows the version of a package without compiled files. Any other differs between platforms."""
    rows = [it[:2] for it in _record(folder) if it[0].endswith((".py", ".so")) and it[0][0] != "."]
    is_plain = rows and all(hash and file.endswith(".py") for file, hash in rows)
    return BUILD + hashlib.sha256(repr(sorted(rows)).encode()).hexdigest()[:8] if is_plain else ""


def _distributions(places: Iterable[str | Path]) -> dict[str, tuple[str, Path]]:
    """From the names of their folders. `importlib.metadata` would read each, at every `submit`."""
    found: dict[str, tuple[str, Path]] = {}
    for place in places:
        with suppress(OSError):
            for entry in sorted(it for it in os.listdir(place or ".") if it.endswith("-info")):
                stem, ending = os.path.splitext(entry)
                if ending in (".dist-info", ".egg-info") and "-" in stem:
                    name, version, *_ = stem.split("-")
                    found.setdefault(name.lower().replace(".", "_"), (version, Path(place, entry)))
    return found


@functools.lru_cache(1 << 12)
def _installed_in(place: Path) -> set[Path]:
    """The files that `pip install --target` has put there. A package that was edited is the user's."""
    files: set[Path] = set()
    # In a job, to list a folder that has stayed behind would fail the task.
    for _, folder in _distributions([] if _copy.is_absent(place) else [place]).values():
        hashes = {place / file: hash for file, hash, *_ in _record(folder)}
        if not any(_is_edited(*it) for it in hashes.items()):
            files.update(hashes)
    return files


def _is_edited(file: Path, recorded: str) -> bool:
    if file.suffix != ".py" or not recorded.startswith("sha256=") or not file.is_file():
        return False
    hash = base64.urlsafe_b64encode(hashlib.sha256(file.read_bytes()).digest())
    return recorded != f"sha256={hash.decode().rstrip('=')}"


def _record(folder: Path) -> Iterator[list[str]]:
    with suppress(OSError), open(folder / "RECORD", errors="replace") as file:
        # Not by `csv`, whose limit on a field the user may have lowered.
        rows = (line.replace('"', "").rsplit(",", 2) for line in file)
        yield from (row for row in rows if len(row) > 1)
