"""Stands an empty mount for a folder, whose mark of expiry any path into it clears. Run it under `unshare -m`."""

import ctypes
import os
import subprocess
import tempfile
import time

MNT_EXPIRE = 4
FOLDERS = 1000
libc = ctypes.CDLL(None, use_errno=True)


def mount(name: bytes) -> None:
    os.mkdir(name)
    if libc.mount(b"none", name, b"tmpfs", 0, None):
        raise OSError(ctypes.get_errno(), "mount")
    was_used(name)


def was_used(name: bytes) -> bool:
    """It marks the mount. One that still had the mark is unmounted instead."""
    return bool(libc.umount2(name, MNT_EXPIRE))


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    for n, look in enumerate(["true", "find {} -type f", "test -f {}/a.cnf"]):
        mount(name := b"look%d" % n)
        subprocess.run(look.format(name.decode()), shell=True, check=False)
        print(f"{look:20}{'noticed' if was_used(name) else 'silent'}")
        libc.umount(name)
    names = [b"%d" % n for n in range(FOLDERS)]
    for step in mount, was_used:
        began = time.perf_counter()
        for name in names:
            step(name)
        print(f"{step.__name__}: {(time.perf_counter() - began) / FOLDERS * 1e6:.0f} µs each")
