"""Notes which text each of the user's modules is imported from, for a later `import allback`.

Python does not keep that, and a job must not run another text than its program has. The file
`_allback_early.pth` imports this as Python starts, so it loads nothing and changes no import.
It runs in programs that know nothing of it, and so uses nothing that their tests might replace.
"""

from _frozen_importlib_external import SourceFileLoader
from _imp import source_hash
from _io import FileIO
from _stat import S_ISREG
from _weakref import ref
from posix import stat
from sys import base_prefix, prefix

INSTALLED = f"{prefix}/lib/python", f"{base_prefix}/lib/python"

# By the loader's identity, while that lives. Each import has a loader of its own.
_hashes = {}


def has_read(loader, text):
    """Whether `loader` has imported this text, or `None` if that was not seen."""
    if id(loader) not in _hashes:
        return None
    return _hashes[id(loader)][1] == source_hash(0, text)


def path_stats(loader, path, usual=SourceFileLoader.path_stats):
    """A loader calls this before it reads a file or its bytecode."""
    key, forget = id(loader), _hashes.pop
    try:
        # A pipe can be read only once.
        if key not in _hashes and not str(path).startswith(INSTALLED) and S_ISREG(stat(path)[0]):
            with FileIO(path) as file:
                _hashes[key] = ref(loader, lambda _: forget(key, None)), source_hash(0, file.read())
    except OSError:
        pass
    return usual(loader, path)


SourceFileLoader.path_stats = path_stats
