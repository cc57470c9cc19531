"""Lets workers import a client's tasks, even from the script that it is running.

The script is `__main__` to the client, and `queens` to a worker that imports `queens.py`. Each
knows it by both names, so that objects of its classes can travel either way.
"""

import importlib
import importlib.machinery
import importlib.util
import os
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from types import ModuleType

# Whether this is a worker, and it is importing its tasks.
is_loading = False
# Whether this process runs a program that came with its job.
is_shipped = False


def of(module: str) -> str | None:
    """What `load` needs in order to import it: its name, or a script's path."""
    if module != "__main__":
        return module
    if is_at_prompt():
        return None
    main = sys.modules["__main__"]
    # IPython's `%run` may leave it without one.
    spec = getattr(main, "__spec__", None)
    if spec and spec.name != "__main__":
        return str(spec.name)
    path = getattr(main, "__file__", "")
    return os.path.abspath(path) if os.path.isfile(path) else None


def is_at_prompt() -> bool:
    """Whether `__main__` is a prompt's or a notebook's. It may still name a file that it has run."""
    main = vars(sys.modules["__main__"])
    frames = (it for top in sys._current_frames().values() for it, _ in traceback.walk_stack(top))
    codes = (it.f_code for it in frames if it.f_globals is main)
    files = {os.path.abspath(code.co_filename) for code in codes if code.co_name == "<module>"}
    if os.path.abspath(main.get("__file__") or "") in files:
        return False
    return bool(files) or hasattr(sys, "ps1")


def name_main() -> None:
    """In a client: adds the name by which workers know `__main__`."""
    main = sys.modules["__main__"]
    if not is_loading and getattr(main, "__file__", None):
        spec = getattr(main, "__spec__", None)
        sys.modules.setdefault(name_of_main(spec, Path(main.__file__ or "")), main)


def name_of_main(spec: importlib.machinery.ModuleSpec | None, path: Path) -> str:
    return spec.name if spec and spec.name != "__main__" else name_of_script(path)


def name_of_script(path: Path) -> str:
    """As a module. A dot would make it part of a package, and as `__main__` it would pass its guard."""
    return "folder-main" if path.stem == "__main__" else path.stem.replace(".", "-")


def load(modules: list[str], optional: Callable[[], list[str]]) -> None:
    """In a worker: imports modules by name or path. The first is the client's `__main__`.

    The `optional` ones are imported only inside functions, so it may be that they cannot be here.
    """
    global is_loading
    is_loading = True
    loaded = [_import(module) for module in modules]
    for module in optional():
        with suppress(Exception, SystemExit):
            importlib.import_module(module)
    if loaded:
        sys.modules["__main__"] = loaded[0]
    is_loading = False


def repeat_in_children(function: Callable[..., None], *args: object) -> None:
    """Has each child that `multiprocessing` starts anew make this call before it imports the user's code."""

    class Call:
        def __reduce__(self) -> tuple[Callable[..., None], tuple[object, ...]]:
            return function, args

    # To import `multiprocessing` here would hide the user's modules that are named like those that it needs.
    class Watcher:
        @staticmethod
        def find_spec(name: str, path: object = None, target: object = None) -> None:
            if name in ("multiprocessing.popen_spawn_posix", "multiprocessing.popen_forkserver"):
                from multiprocessing import spawn

                usual, call = spawn.get_preparation_data, {f"allback {args}": Call()}
                spawn.get_preparation_data = lambda name: usual(name) | call

    sys.meta_path.insert(0, Watcher)


def _import(module: str) -> ModuleType:
    if os.sep not in module and not module.endswith(".py"):
        return importlib.import_module(module)
    path = Path(module).absolute()
    if str(path.parent) not in sys.path:
        sys.path.insert(0, str(path.parent))
    name = name_of_script(path)
    known = sys.modules.get(name)
    if known and getattr(known, "__file__", None) == str(path):
        return known
    if name != path.stem:
        _make_importable(name, path)
    # A script's name need not end in `.py`.
    loader = importlib.machinery.SourceFileLoader(name, str(path))
    spec = importlib.util.spec_from_file_location(name, path, loader=loader)
    assert spec
    script = sys.modules[name] = importlib.util.module_from_spec(spec)
    loader.exec_module(script)
    return script


def _make_importable(alias: str, script: Path) -> None:
    """A child of `multiprocessing` imports a script by its name as a module, which no file may have."""

    class Finder:
        @staticmethod
        def find_spec(
            name: str, path: object = None, target: object = None
        ) -> importlib.machinery.ModuleSpec | None:
            return importlib.util.spec_from_file_location(name, script) if name == alias else None

    sys.meta_path.append(Finder)
    repeat_in_children(_make_importable, alias, script)
