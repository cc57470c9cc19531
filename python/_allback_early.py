"""Notes which text each of the user's modules is imported from, for a later `import allback`.

Python does not keep that, and a job must not run another text than its program has. At a prompt it
also notes how each module began, since what is changed there must travel with a job. The file
`_allback_early.pth` imports this as Python starts, so it loads no file and changes no import.
It runs in programs that know nothing of it, and so uses nothing that their tests might replace.
"""

import _frozen_importlib
import sys
from _frozen_importlib_external import SourceFileLoader
from _imp import source_hash
from _io import FileIO
from _stat import S_ISREG
from _weakref import ref
from posix import environ, pwrite, readlink, stat
from sys import base_prefix, prefix

INSTALLED = f"{prefix}/lib/python", f"{base_prefix}/lib/python"

# By the loader's identity, while that lives. Each import has a loader of its own.
_hashes = {}
# Likewise, at a prompt: the module's `Survey.found` at the end of its import, and at the end of the
# prompt's own. It is empty if that was not seen.
began = {}
# Likewise: the module that the prompt was importing.
importers = {}
# The modules that have been imported by one which is still running.
_unsettled = []
# A program that never imports allback spends under a second on surveys, by visiting so many objects.
_steps_left = 1_000_000
STEP_BYTES = 256
MAX_DEPTH = 30
SCALARS = bool, int, float, complex, str, bytes, type(None)
BUFFERS = "ndarray", "bytearray", "array"
FunctionType = type(lambda: None)


def has_read(loader, text):
    """Whether `loader` has imported this text, or `None` if that was not seen."""
    if id(loader) not in _hashes:
        return None
    return _hashes[id(loader)][1] == source_hash(0, text)


class Survey:
    """Numbers that change with a module's variables, and with the attributes of the user's own objects there.

    It keeps no object alive, and runs none of their code. With too few steps it raises `OverflowError`.
    """

    def __init__(self, module, steps):
        from gc import get_referents

        self._referents, self.steps, self._sums, self._kinds = get_referents, steps, {}, {}
        # By the identity of an owner and an attribute's name: the value's identity, and its sum.
        self.found = {}
        owners, seen = [module], set()
        for owner in owners:
            for name, value in self._attributes(owner):
                self.found[id(owner), name] = id(value), self._sum(value, MAX_DEPTH)
                kind = type(value)
                if kind is FunctionType:
                    is_owner = _is_surveyed(value.__globals__)
                else:
                    is_owner = self._is_users(value if issubclass(kind, type) else kind)
                if is_owner and id(value) not in seen:
                    seen.add(id(value))
                    owners.append(value)

    def _is_users(self, cls):
        if id(cls) not in self._kinds:
            module = sys.modules.get(vars(type)["__module__"].__get__(cls))
            is_users = type(module) is type(sys) and _is_surveyed(vars(module))
            self._kinds[id(cls)] = is_users
        return self._kinds[id(cls)]

    def _attributes(self, owner):
        is_class = issubclass(type(owner), type)
        # A proxy has a property of that name, which may make what it stands for.
        ways = (vars(it).get("__dict__") for it in type(owner).__mro__)
        is_proxy = any(issubclass(type(it), property) for it in ways)
        try:
            own = (
                {}
                if is_proxy
                else (type if is_class else object).__getattribute__(owner, "__dict__")
            )
        except AttributeError:
            own = {}
        # Python keeps its own caches under such names.
        found = [
            (name, it)
            for name, it in list(own.items())
            if type(name) is str and (type(it) is FunctionType or not name[:1] == name[-1:] == "_")
        ]
        if type(owner) is FunctionType:
            found += ("__defaults__", owner.__defaults__), ("__kwdefaults__", owner.__kwdefaults__)
            for index, cell in enumerate(owner.__closure__ or ()):
                found += ((index, it) for it in self._referents(cell))
        return found

    def _sum(self, value, depth):
        self._spend(1)
        kind = type(value)
        if type(kind) is type and kind in SCALARS:
            # -1 has the hash of -2.
            return hash((id(kind), value, kind is not bytes and value == -1))
        if id(value) not in self._sums and depth:
            self._sums[id(value)] = id(value)
            sums = [self._sum(it, depth - 1) for it in self._parts(value, kind)]
            self._sums[id(value)] = hash((id(value), *sums))
        return self._sums.get(id(value), id(value))

    def _parts(self, value, kind):
        """An installed package's object has none, since those may change by themselves."""
        if issubclass(kind, dict):
            return [*dict.keys(value), *dict.values(value)]
        if issubclass(kind, list | tuple | set | frozenset) or kind.__name__ == "deque":
            return self._referents(value)
        if kind.__name__ in BUFFERS:
            try:
                view = memoryview(value)
            except (TypeError, ValueError):
                return ()
            with view:
                self._spend(view.nbytes // STEP_BYTES)
                return [source_hash(0, view if view.c_contiguous else view.tobytes())]
        if not self._is_users(kind) or issubclass(kind, type):
            return ()
        if kind.__dictoffset__:
            return [part for item in self._attributes(value) for part in item]
        return self._referents(value)

    def _spend(self, steps):
        self.steps -= steps
        if self.steps < 0:
            raise OverflowError


def _is_surveyed(variables):
    return id(variables.get("__loader__")) in began


def _survey(module):
    global _steps_left
    steps, _steps_left = _steps_left, 0
    survey = Survey(module, steps)
    _steps_left = survey.steps
    return survey.found


def after_import(message, *arguments, usual=_frozen_importlib._verbose_message, **options):
    """Stands in for what tells of each import under `-v`."""
    usual(message, *arguments, **options)
    if message != "import {!r} # {!r}" or "allback" in sys.modules:
        return
    name, key = arguments[0], id(arguments[1])
    try:
        if key in began:
            frame = sys._getframe()
            while frame and not (
                frame.f_code.co_name == "<module>" and _is_surveyed(frame.f_globals)
            ):
                frame = frame.f_back
            found = _survey(sys.modules[name])
            began[key] = [found, None if frame else found]
            _unsettled.extend([(name, key)] if frame else [])
            while _unsettled and not frame:
                name, key = _unsettled.pop()
                if began.get(key) and name in sys.modules:
                    began[key][1], importers[key] = _survey(sys.modules[name]), arguments[0]
    except Exception:  # noqa: BLE001
        # An import must not fail for this. Only the text then says how the module began.
        _unsettled.clear()


def _may_have_prompt():
    file = getattr(sys.modules.get("__main__"), "__file__", "<stdin>")
    is_script = file != "<stdin>" or getattr(sys, "argv", [])[:1] == ["-m"]
    # A child of `multiprocessing` is started by `-c`.
    is_script = is_script or any("from multiprocessing." in it for it in sys.orig_argv)
    return not is_script or hasattr(sys, "ps1") or sys.flags.interactive


def _forget(key, tables=(_hashes, began, importers)):
    for table in tables:
        table.pop(key, None)


def _tell_worker(path):
    """If a task has started this process: marks a file that differs from the worker's. See `allback._children`."""
    table = environ.get(b"ALLBACK_PYTHON_HASHES")
    try:
        # Another process may have the id of a worker that has ended.
        if table and S_ISREG(stat(path)[0]) and b"/memfd:allback-hashes" in readlink(table):
            os = sys.modules["os"]
            with FileIO(table, "r+") as shared, FileIO(path) as file:
                name = b"\0%b\0" % os.fsencode(os.path.realpath(path))
                before, found, after = shared.read().partition(name)
                if found and after[1:17] != source_hash(0, file.read()).hex().encode():
                    pwrite(shared.fileno(), b"1", len(before + name))
                    pwrite(shared.fileno(), b"1", 0)
    except Exception:  # noqa: BLE001
        # The program must not fail for this.
        return


def path_stats(loader, path, usual=SourceFileLoader.path_stats):
    """A loader calls this before it reads a file or its bytecode."""
    key, forget = id(loader), _forget
    try:
        # A pipe can be read only once.
        if key not in _hashes and not str(path).startswith(INSTALLED) and S_ISREG(stat(path)[0]):
            with FileIO(path) as file:
                _hashes[key] = ref(loader, lambda _: forget(key)), source_hash(0, file.read())
            _tell_worker(path)
            if (
                "allback" not in sys.modules
                and "-packages/" not in str(path)
                and _may_have_prompt()
            ):
                began[key] = []
                if _frozen_importlib._verbose_message is after_import.__kwdefaults__["usual"]:
                    _frozen_importlib._verbose_message = after_import
    except OSError:
        pass
    return usual(loader, path)


SourceFileLoader.path_stats = path_stats
# No loader reads a script.
_tell_worker(next(iter(getattr(sys, "argv", ())), ""))
