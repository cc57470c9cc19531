"""Banks of one replica, and workers that have the tasks of rig_tasks.py. All end with the script's PID namespace."""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import allback

CONTROL = os.environ.get("CONTROL") == "1"
TOP = Path(os.environ.setdefault("SCENE", tempfile.mkdtemp()))
TASKS = Path(__file__).with_name("rig_tasks.py")
os.environ.update(ALLBACK_JOIN="127.0.0.1:7400", ALLBACK_PYTHON=sys.executable)
Process = subprocess.Popen[bytes]


def verdict(is_bug: object, text: str) -> NoReturn:
    print(text, flush=True)
    os._exit(int(bool(is_bug)))


def until(test: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not (holds := bool(test())) and time.monotonic() < deadline:
        time.sleep(0.1)
    return holds


def need(test: Callable[[], object]) -> None:
    if not until(test, 60):
        raise TimeoutError("the scene could not be set")


def start(*words: object) -> Process:
    command = ["allback", *map(str, words)]
    return subprocess.Popen(command, cwd=TOP, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def replica(bank: int) -> Process:
    return start("bank", f"--bank={bank}", f"--dir=b{bank}", f"--listen=127.0.0.1:{7400 + bank}")


def banks(count: int = 1) -> tuple[allback.Client, list[Process]]:
    for n in range(count):
        start(
            "bank", "create", f"--bank={n}", f"--dir=b{n}", f"--peers=127.0.0.1:{7400 + n}"
        ).wait()
    replicas = [replica(n) for n in range(count)]
    client = allback.Client(ship=False)
    need(lambda: len(client.status()["banks"]) == count)
    return client, replicas


def hosts(client: allback.Client) -> set[str]:
    return {worker["host"] for bank in client.status()["banks"] for worker in bank["workers"]}


def worker(client: allback.Client, name: str, *flags: str, slots: int = 1) -> Process:
    os.environ["MACHINE"] = name
    own = f"--host-label={name}", f"--domain={name}", f"--dir={name}", f"--slots={slots}"
    process = start("worker", f"--python={TASKS}", *own, *flags)
    need(lambda: name in hosts(client))
    time.sleep(1)
    return process
