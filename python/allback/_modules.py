"""The user's modules: which ones a client has, and how another process imports them.

A script is `__main__` to the client, and a process imports it as `queens`, if it is `queens.py`. Each knows it
by both names, so that objects of its classes can travel either way.
"""

from __future__ import annotations

import ast
import builtins
import functools
import importlib
import importlib.util
import os
import sys
import traceback
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from importlib.machinery import ModuleSpec, NamespaceLoader, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from . import _copy, _poison
from ._packages import COMMANDS, is_installed

# Whether this process is importing a client's modules.
is_loading = False
# Whether this process runs a program that came with its job.
is_shipped = False
# The client's script, if this process has given that the `__name__` that it has there.
main_of_job = ""
# The user's files as `Finder` first had them. A later edit does not get into this process.
texts: dict[str, bytes] = {}
# In a `Program`: the name under which each of the user's files has run.
name_of_file: dict[str, str] | None = None
# The folder in which each task starts.
folder = -1
# The module whose import has last entered a folder, and that folder until the task has ended.
mover: str | None = None
entered: str | None = None
# The module that was last seen to run as a script, and its file.
_script: tuple[ModuleType, str] | None = None
# The name of a script in a child that `multiprocessing` has started anew. It travels as a notebook does.
SPAWNED_MAIN = "__mp_main__"
# What Python and its prompts keep in `builtins`, besides functions and classes.
OF_PROMPTS = frozenset(
    """None True False Ellipsis NotImplemented _ copyright credits license exit quit help display
    get_ipython""".split()  # noqa: SIM905
)


@dataclass
class Imports:
    """What another process needs in order to import what this one has."""

    # Each module's file, or the folders of a package that has none, in the order of importing.
    files: dict[str, str | list[str]] = field(default_factory=dict)
    # The modules that cannot be imported, such as a notebook, each with its `__file__`.
    typed_in: dict[str, str | None] = field(default_factory=dict)
    # Those that the user's code has put in `sys.modules` by hand. An import may or may not do so again.
    hand_made: list[str] = field(default_factory=list)
    # The installed modules that have tasks.
    libraries: list[str] = field(default_factory=list)
    # The one among `files` that is `__main__` too.
    script: str = ""
    # The user's folders that come before Python's on `sys.path`, and those that come after.
    path: tuple[Sequence[str], Sequence[str]] = (), ()
    argv: list[str] = field(default_factory=list)
    stays_behind: dict[str, list[str]] = field(default_factory=dict)
    # Whether the script's `__name__` is `__main__`. Without shipping, and before plan 8, it is its file's.
    as_main: bool = False

    @staticmethod
    def here(with_tasks: Collection[str]) -> Imports:
        """Those of this process, in which these modules have defined tasks."""
        imports = Imports(argv=[*sys.argv])
        imported = own_modules()
        hand_made = _hand_made_modules(imported.values())
        for name, module in (imported | hand_made).items():
            space = variables(module)
            file = space.get("__file__")
            if name == "__main__" and name in with_tasks and script():
                name = imports.script = name_main()
                file = script()
                imports.argv = _original_argv()
            # One that is being imported has come as far as this `submit`, and would come there again.
            is_running = getattr(space.get("__spec__"), "_initializing", False)
            archive = getattr(space.get("__loader__"), "archive", None)
            is_gone = file and not os.path.isfile(archive or file)
            if name in hand_made:
                imports.hand_made.append(name)
            elif name == "__main__" or is_gone or (is_running and name not in with_tasks):
                imports.typed_in[name] = file
            else:
                imports.files[name] = _real(file) if file else [*map(_real, space["__path__"])]
            if names := space.get("__stays_behind__"):
                imports.stays_behind[name] = [names] if isinstance(names, str) else sorted(names)
        if (main := variables(sys.modules["__main__"])).get("__name__") == SPAWNED_MAIN:
            imports.typed_in[SPAWNED_MAIN] = main.get("__file__")
        own = {"__main__", *imports.files, *imports.typed_in}
        imports.libraries = sorted(it for it in with_tasks if it not in own and it in sys.modules)
        places = [os.path.realpath(it) for it in sys.path if isinstance(it, str)]
        first = next(n for n, it in enumerate(places) if is_installed(it))
        before, after = (
            [
                it
                for it in part
                if os.path.exists(it) and not is_installed(it) and it not in COMMANDS
            ]
            for part in (places[:first], places[first:])
        )
        imports.path = before, after
        return imports

    def run(self, finder: Finder) -> None:
        """Imports them, from where `finder` has them."""
        global main_of_job
        main_of_job = self.script if self.as_main else ""
        before, after = ([finder.copy + it for it in part] for part in self.path)
        sys.path[:] = [*before, *sys.path, *after]
        sys.argv[:] = self.argv
        finder.files = self.files
        finder.install()
        for name, file in self.typed_in.items():
            module = sys.modules[name] = ModuleType(name)
            if file:
                module.__file__ = finder.copy + _real(file) if os.path.isabs(file) else file
            vars(module)["__builtins__"] = vars(sys.modules["builtins"])
            if name == SPAWNED_MAIN:
                sys.modules["__main__"] = module
        for name in self.files:
            # It may be named like one of Python's that this package has imported.
            sys.modules.pop(name, None)
        _import([*self.files, *self.libraries], self.script)
        for name in self.hand_made:
            sys.modules.setdefault(name, ModuleType(name))


@dataclass
class Finder:
    """Has Python import the user's modules from a `copy` of the folder `origin`, if there is one."""

    copy: str = ""
    origin: str = "/"
    # Why each of these modules must not be imported.
    refused: dict[str, str] = field(default_factory=dict)
    files: dict[str, str | list[str]] = field(default_factory=dict)
    # The files of modules that the client has yet to import, and that need not be on the path.
    elsewhere: dict[str, str] = field(default_factory=dict)

    def install(self, known: dict[str, bytes] | None = None) -> None:
        texts.update(known or {})
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)
        _repeat_in_children(self.install, texts)

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        file = self.files.get(name)
        spec: ModuleSpec | None
        if isinstance(file, list):
            spec = ModuleSpec(name, None, is_package=True)
            spec.submodule_search_locations = [self.copy + it for it in file]
        elif file and os.path.exists(file := self.copy + file):
            # A script's name need not end in `.py`.
            loader = None if file.endswith((".so", ".pyc")) else _Loader(name, file)
            spec = importlib.util.spec_from_file_location(name, file, loader=loader)
        else:
            # A script may put its project on the path, and this machine may have other texts there.
            given = (it for it in (sys.path if path is None else path) if isinstance(it, str))
            places = [it for at in given for it in _with_copy(self.copy, self.origin, at)]
            spec = PathFinder.find_spec(name, places)
            if name in self.elsewhere and not (spec and spec.origin):
                spec = importlib.util.spec_from_file_location(
                    name, self.copy + self.elsewhere[name]
                )
            if spec and name in self.refused:
                _poison.fail(self.refused[name])
            is_source = spec and type(spec.loader) is SourceFileLoader
            if spec and spec.origin and is_source and not is_installed(spec.origin):
                spec.loader = _Loader(name, spec.origin)
        return spec


class _Loader(SourceFileLoader):
    # The script. Its top may read a pickle that names `__main__`.
    main = ""

    def exec_module(self, module: ModuleType) -> None:
        known = {} if name_of_file is None else name_of_file
        if (first := known.setdefault(self.path, self.name)) != self.name:
            _poison.fail(
                f"the job has imported {first}, so {self.name} would have its classes a second "
                f"time: call it {first} everywhere, with the program's folder on your `sys.path`"
            )
        if self.name == _Loader.main:
            sys.modules["__main__"] = module
        if self.name == main_of_job:
            module.__name__ = "__main__"
        before = os.readlink("/proc/self/cwd")
        super().exec_module(module)
        if (after := os.readlink("/proc/self/cwd")) != before:
            global mover, entered
            mover, entered = self.name, after

    def get_code(self, name: str) -> CodeType:
        """Never from cached bytecode, which can be stale, and has its sets in another order."""
        if self.name != main_of_job:
            return self.source_to_code(text_of(self.path), self.path)
        tree = _Guards().visit(ast.parse(text_of(self.path), self.path))
        return self.source_to_code(tree, self.path)


class _Guards(ast.NodeTransformer):
    """Has each test of a script's `__name__` find that of its file, so that its main block does not run."""

    is_in_test = False

    def visit(self, node: ast.AST) -> Any:
        if isinstance(node, ast.Name) and node.id == "__name__" and self.is_in_test:
            return ast.copy_location(ast.Constant(main_of_job), node)
        for part in (it for it in ("test", "subject") if hasattr(node, it)):
            setattr(node, part, self._test(getattr(node, part)))
        return self.generic_visit(self._test(node) if isinstance(node, ast.Compare) else node)

    def _test(self, node: ast.AST) -> Any:
        # A class's `__module__` is to be equal to it.
        if not self.is_in_test and "'__module__'" not in ast.dump(node):
            self.is_in_test = True
            node = self.visit(node)
            self.is_in_test = False
        return node


def follow_imports() -> None:
    """After a task. No later one repeats its imports, so they start where those have led, unless it has left."""
    global entered
    if entered == os.readlink("/proc/self/cwd"):
        start_tasks_here()
    entered = None


def start_tasks_here() -> None:
    global folder
    # A worker may have been started in a folder that it cannot enter.
    folder = os.open(".", os.O_PATH) if os.access(".", os.X_OK) else -1


def text_of(file: str) -> bytes:
    if file not in texts:
        texts[file] = Path(file).read_bytes()
    return texts[file]


def variables(module: object) -> dict[str, Any]:
    """Unlike `vars`, it does not have a lazy module imported."""
    space: dict[str, Any] = object.__getattribute__(module, "__dict__")
    return space


def loaded() -> dict[str, ModuleType]:
    return {name: it for name, it in sys.modules.copy().items() if issubclass(type(it), ModuleType)}


def replace(old: object, new: object) -> None:
    """In each variable of each module."""
    for space in map(variables, loaded().values()):
        space.update({name: new for name, it in space.copy().items() if it is old})


def added_to_builtins() -> dict[str, Any]:
    """Each module finds these as if they were its own variables."""
    names = variables(builtins).copy().items()
    return {
        name: it
        for name, it in names
        if not (name in OF_PROMPTS or name.startswith("__"))
        and not (type(it) in (type, type(len)) and it.__module__ in ("builtins", "io", "_io"))
    }


def stand_ins(own: Collection[str]) -> dict[str, Any]:
    """The objects that the user's modules have put in `sys.modules` in place of a module."""

    def is_users(name: str) -> bool:
        spec = PathFinder.find_spec(name.partition(".")[0])
        return name in own or bool(spec and spec.origin and not is_installed(spec.origin))

    others = {k: v for k, v in sys.modules.copy().items() if not issubclass(type(v), ModuleType)}
    return {k: v for k, v in others.items() if v is not None and is_users(type(v).__module__)}


def script() -> str | None:
    """The file of `__main__`, unless that is a prompt or a notebook, which may name one that it has run."""
    global _script
    main = vars(module := sys.modules["__main__"])
    frames = (it for top in sys._current_frames().values() for it, _ in traceback.walk_stack(top))
    codes = (it.f_code for it in frames if it.f_globals is main)
    running = {os.path.abspath(code.co_filename) for code in codes if code.co_name == "<module>"}
    file = os.path.abspath(main.get("__file__") or "")
    is_prompt = file not in running and (running or hasattr(sys, "ps1"))
    if os.path.isfile(file) and not is_prompt:
        _script = module, file
        return file
    # Python deletes `__file__` after a script's last line, while its threads and its handlers of `atexit` go on.
    has_ended = not is_prompt and "__file__" not in main
    return _script[1] if has_ended and _script and _script[0] is module else None


def name_main() -> str:
    """In a client with a script: gives that the name by which other processes import it."""
    main = sys.modules["__main__"]
    # IPython's `%run` may leave it without one.
    spec = getattr(main, "__spec__", None)
    name = spec.name if spec and spec.name != "__main__" else _name_of_script(script() or "")
    other = sys.modules.get(name)
    if name in sys.stdlib_module_names or (other and other.__name__ != "__main__"):
        name += "-main"
    sys.modules[name] = main
    return str(name)


def after_import(is_wanted: Callable[[str], bool], act: Callable[[str], None]) -> None:
    """Has it `act` on each such module: now if that is loaded, and otherwise at the end of its import."""

    class Loader:
        def __init__(self, spec: ModuleSpec) -> None:
            self.spec = spec
            self.usual: Any = spec.loader

        def __getattr__(self, name: str) -> Any:
            return getattr(self.usual, name)

        def exec_module(self, module: ModuleType) -> None:
            module.__loader__ = self.spec.loader = self.usual
            self.usual.exec_module(module)
            # It is whole, though Python has yet to note that.
            vars(self.spec)["_initializing"] = False
            act(self.spec.name)

    class Watcher:
        @staticmethod
        def find_spec(name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
            others = sys.meta_path[sys.meta_path.index(Watcher) + 1 :] if is_wanted(name) else []
            finders = (it for it in others if hasattr(it, "find_spec"))
            spec = next(filter(None, (it.find_spec(name, path, target) for it in finders)), None)
            if spec and hasattr(spec.loader, "exec_module"):
                spec.loader = Loader(spec)  # type: ignore[assignment]
            return spec

    for name in filter(is_wanted, loaded()):
        act(name)
    sys.meta_path.insert(0, Watcher)


def load(modules: list[str], finder: Finder) -> str:
    """Imports modules that are given by name or path. Gives the first, which stands for a client's `__main__`."""
    names = []
    for module in modules:
        if os.sep in module or module.endswith(".py"):
            file = os.path.abspath(module)
            finder.files[module := _name_of_script(file)] = file.removeprefix(finder.copy)
            sys.modules.pop(module, None)
            if os.path.dirname(file) not in sys.path:
                sys.path.insert(0, os.path.dirname(file))
        names.append(module)
    finder.install()
    _import(names, main := names[0] if names else "")
    return main


def _import(names: list[str], main: str) -> None:
    global is_loading
    is_loading, _Loader.main = True, main
    for name in names:
        # Modules that import each other may do so only if another of them comes first.
        with suppress(*() if name == main else (ImportError, AttributeError, KeyError)):
            importlib.import_module(name)
        if name == main:
            sys.modules["__main__"] = sys.modules[name]
    for name in names:
        importlib.import_module(name)
    is_loading = False


def own_modules() -> dict[str, ModuleType]:
    """`__main__` comes first, and then what it has imported, so that each imports the rest as it did here."""
    own: dict[str, ModuleType] = {}
    for name, module in loaded().items():
        space = variables(module)
        file = space.get("__file__")
        if not file and isinstance(space.get("__loader__"), NamespaceLoader):
            file = next(iter(space["__path__"]), None)
        is_own = name == "__main__" or (isinstance(file, str) and not is_installed(file))
        # Some packages make up a file for a module, without a folder.
        is_made_up = name != "__main__" and not space.get("__spec__")
        if is_own and space.get("__name__") == name and not is_made_up:
            own[name] = module
    order = ["__main__"]
    for value in list(variables(sys.modules["__main__"]).values()):
        if issubclass(type(value), ModuleType):
            order.append(variables(value).get("__name__", ""))
        elif type(value) is FunctionType or type(value).__module__ == "allback._task":
            order.append(value.__module__)
    return {name: own[name] for name in order if name in own} | own


def _hand_made_modules(own: Collection[ModuleType]) -> dict[str, ModuleType]:
    """Packages make some too. The user's have one of the user's files, or none and are in a variable."""
    held = {id(it) for module in own for it in variables(module).copy().values()}
    known, found = {*map(id, own), id(sys.modules["__main__"])}, {}
    for name, module in loaded().items():
        space = variables(module)
        if isinstance(file := space.get("__file__"), str):
            is_users = not is_installed(file) and os.path.isfile(file)
        else:
            is_users = id(module) in held and not space.get("__spec__") and "." not in name
        if is_users and id(module) not in known:
            known.add(id(module))
            found[name] = module
    return found


def _original_argv() -> list[str]:
    """A script that is imported anew must get its command line as it was before it changed that."""
    spec = getattr(sys.modules["__main__"], "__spec__", None)
    names = [spec.name, spec.parent] if spec else sys.argv[:1]
    for at, word in enumerate(sys.orig_argv[1:], 2):
        if word in names:
            return [*sys.argv[:1], *sys.orig_argv[at:]]
    return [*sys.argv]


def _real(file: str) -> str:
    return os.path.join(os.path.realpath(os.path.dirname(file)), os.path.basename(file))


def _name_of_script(file: str) -> str:
    """As a module. A dot would make it part of a package, and as `__main__` it would pass its guard."""
    stem = Path(file).stem
    return "folder-main" if stem == "__main__" else stem.replace(".", "-")


@functools.cache
def _with_copy(copy: str, origin: str, place: str) -> list[str]:
    # Without a copy, each place starts with it.
    if os.path.isabs(place) and not place.startswith(copy):
        for path in map(Path, (os.path.normpath(place), os.path.realpath(place))):
            with suppress(ValueError):
                if _copy.has(copy, name := path.relative_to(origin)):
                    return [str(copy / name), place]
    return [place]


def _repeat_in_children(function: Callable[..., None], *args: object) -> None:
    """Has each child that `multiprocessing` starts anew make this call before it imports the user's code."""

    class Call:
        def __reduce__(self) -> tuple[Callable[..., None], tuple[object, ...]]:
            return function, args

    def add(module: str) -> None:
        space = variables(sys.modules[module])
        usual, call = space["get_preparation_data"], {f"allback {id(function)}": Call()}
        space["get_preparation_data"] = lambda name: usual(name) | call

    after_import("multiprocessing.spawn".__eq__, add)
