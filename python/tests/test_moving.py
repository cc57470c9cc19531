"""A client that holds no reference moves to another bank while its own is down."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import tasks

import allback


def test_an_object_is_put_while_the_first_bank_is_down(tmp_path):
    command = [sys.executable, "-m", "allback"]
    flags = ["--json", "--dir", tmp_path / "cluster", "--workers", "6", "--banks", "2"]
    worker = [*command, "worker", "--python", Path(tasks.__file__)]
    with subprocess.Popen([*command, "up", *flags, "--", *worker], stdout=subprocess.PIPE) as up:
        first = []
        try:
            client = allback.Client(json.loads(up.stdout.readline())["join"], ship=False)
            client.run(tasks.echo)
            processes = json.loads((tmp_path / "cluster/cluster.json").read_text())["processes"]
            first = [it["pid"] for it in processes if it["role"] == "bank" and it["bank"] == 0]
            for pid in first:
                os.kill(pid, signal.SIGSTOP)
            assert bytes(client.map(client.put_object("somewhere", tasks.echo))) == b"somewhere"
        finally:
            for pid in first:
                os.kill(pid, signal.SIGCONT)
            up.terminate()
