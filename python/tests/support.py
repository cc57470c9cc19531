import json
import os
import time
from contextlib import suppress
from pathlib import Path


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        assert time.monotonic() < deadline, f"waited {seconds} s in vain"
        time.sleep(0.02)
    return found


def processes(dir, role=None):
    described = json.loads((Path(dir) / "cluster.json").read_text())["processes"]
    return [process for process in described if role in (None, process["role"])]


def pids(dir, role=None):
    return [process["pid"] for process in processes(dir, role)]


def copies_of(worker: int) -> set[str]:
    """The folders in which it has programs unpacked. It keeps each of them open."""
    opened = set()
    for link in Path(f"/proc/{worker}/fd").iterdir():
        with suppress(FileNotFoundError):
            opened.add(os.readlink(link))
    return {it for it in opened if "allback-program-" in it}


def is_gone(pid):
    try:
        return ") Z " in Path(f"/proc/{pid}/stat").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True


def tables_live(cluster):
    status = cluster.status()
    return None if status["unreachable"] else sum(bank["tables_live"] for bank in status["banks"])


def expect_no_tables(cluster):
    within(30, lambda: tables_live(cluster) == 0 and not list(cluster.dir.glob("*/tables/*")))
