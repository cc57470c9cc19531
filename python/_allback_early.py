"""Notes which text each of the user's modules is imported from, for a later `import allback`.

Python does not keep that, and a job must not run another text than its program has. The file
`_allback_early.pth` imports this as Python starts, so it loads nothing and changes no import.
"""

import _imp
import sys
from _frozen_importlib_external import SourceFileLoader

INSTALLED = f"{sys.prefix}/lib", f"{sys.base_prefix}/lib"

# By the loader's identity. Each import has a loader of its own, which is kept so that none is reused.
_hashes = {}
_path_stats = SourceFileLoader.path_stats


def has_read(loader, text):
    """Whether `loader` has imported this text, or `None` if that was not seen."""
    if id(loader) not in _hashes:
        return None
    return _hashes[id(loader)][1] == _imp.source_hash(0, text)


def path_stats(loader, path):
    """A loader calls this before it reads a file or its bytecode."""
    if id(loader) not in _hashes and not str(path).startswith(INSTALLED):
        try:
            with open(path, "rb") as file:
                _hashes[id(loader)] = loader, _imp.source_hash(0, file.read())
        except OSError:
            pass
    return _path_stats(loader, path)


SourceFileLoader.path_stats = path_stats
