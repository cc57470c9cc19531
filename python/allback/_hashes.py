"""Starts a Python that hashes texts as another does."""

import ctypes
import os
from pathlib import Path

LIBRARY = Path(__file__).parent / "bin" / "libhashes.so"
VARIABLE = "ALLBACK_HASH_SECRET"


def secret() -> bytes:
    """What this process's hashes of texts and bytes depend on."""
    return bytes((ctypes.c_char * 24).in_dll(ctypes.pythonapi, "_Py_HashSecret"))


def environment(secret: bytes, library: int) -> dict[str, str]:
    """That for a Python which is to have this secret, and inherits `LIBRARY` as this descriptor.

    The linker would take a space in the library's own path for its end.
    """
    preload = f"/proc/self/fd/{library} {os.environ.get('LD_PRELOAD', '')}"
    return {**os.environ, VARIABLE: secret.hex(), "LD_PRELOAD": preload, "PYTHONHASHSEED": "random"}


def tidy_environment(seed: str | None) -> None:
    """In that Python, so that its children start as usual. `seed` is the client's PYTHONHASHSEED."""
    library, _, others = os.environ.pop("LD_PRELOAD").partition(" ")
    os.close(int(os.path.basename(library)))
    del os.environ[VARIABLE], os.environ["PYTHONHASHSEED"]
    os.environ.update({k: v for k, v in [("LD_PRELOAD", others), ("PYTHONHASHSEED", seed)] if v})
