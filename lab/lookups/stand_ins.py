"""Tries each thing that could stand for a folder without its names, with each way to look into it."""

import ctypes
import os
import select
import subprocess
import tempfile

IN_ALL_EVENTS = 0xFFF
NOBODY = 65534
LOOKS = ["find data -type f", "test -f data/a.cnf"]
STAND_INS = {
    "a link": lambda: os.symlink("data", "data"),
    "an empty folder": lambda: os.mkdir("data", 0o500),
    "one that cannot be searched": lambda: os.mkdir("data", 0o400),
    "one without any permission": lambda: os.mkdir("data", 0),
    "a file": lambda: os.mknod("data"),
    "a pipe": lambda: os.mkfifo("data"),
}


def traces() -> list[tuple[int, ...]]:
    return [(*it, it.st_atime_ns, it.st_ctime_ns) for it in map(os.lstat, [".", "data"])]


def is_noticed(look: str) -> bool:
    """Whether it changes anything that `lstat` gives, or causes any event, at the stand-in or its folder."""
    libc = ctypes.CDLL(None)
    for path in [".", "data"]:
        os.utime(path, (0, 0), follow_symlinks=False)
    with open(libc.inotify_init(), "rb") as events:
        for name in [b".", b"data"]:
            libc.inotify_add_watch(events.fileno(), name, IN_ALL_EVENTS)
        before = traces()
        # It starts elsewhere, since `find` opens the folder that it starts in.
        command = look.replace("data", os.path.abspath("data"))
        subprocess.run(command, shell=True, cwd="/", capture_output=True, check=False)
        return traces() != before or bool(select.select([events], [], [], 0)[0])


if os.getuid() == 0:
    # Permissions do not hold for root.
    os.setuid(NOBODY)
for stand_in, make in STAND_INS.items():
    for look in LOOKS:
        with tempfile.TemporaryDirectory() as folder:
            os.chdir(folder)
            make()
            print(f"{stand_in:30}{look:22}{'noticed' if is_noticed(look) else 'SILENT'}")
