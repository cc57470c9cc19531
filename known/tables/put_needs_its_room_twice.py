# A large put from Python waits for ever, though its disk has room for the table.
# Its bytes wait in a file on that disk (crates/store/src/writer.rs), so it needs the room twice.
# A disk of 200 MB has a saved table of 50 MB. A task puts 100 MB.
# Run as root, with the Python package installed:  unshare -m python3 idle_cache_blocks_a_put.py
# Exits 1 if the job has no verdict after 45 s.

import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time

import allback

ALLBACK = os.path.abspath(os.environ.get("ALLBACK", "target/release/allback"))
THIS = os.path.abspath(__file__)


class Cluster:
    """One bank of one replica, and Python workers that run this file's tasks."""

    def __init__(self, *flags):
        self.dir, self.nodes = tempfile.mkdtemp(prefix="repro-"), {}
        self.join = f"127.0.0.1:{os.environ.get('PORT', 25100)}"
        bank = ["--dir", f"{self.dir}/bank"]
        subprocess.run(
            [ALLBACK, "bank", "create", *bank, "--peers", self.join],
            check=True,
            capture_output=True,
        )
        self.start("bank", ["bank", *bank, "--listen", self.join, *flags])

    def start(self, name, args, before=(), **env):
        os.makedirs(f"{self.dir}/{name}", exist_ok=True)
        env = {**os.environ, "ALLBACK_PYTHON": sys.executable, **env}
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.nodes[name] = subprocess.Popen(
                [*before, ALLBACK, *args], cwd=f"{self.dir}/{name}", env=env, stdout=log, stderr=log
            )

    def worker(self, name, *flags, dir=None, before=(), **env):
        """Each is a machine of its own: a failure domain, and a cache."""
        machine = [
            "--domain",
            name,
            "--cache-name",
            name,
            "--dir",
            dir or f"{self.dir}/{name}/data",
        ]
        self.start(
            name, ["worker", "--join", self.join, "--python", THIS, *machine, *flags], before, **env
        )

    def client(self, workers):
        client = allback.Client(self.join, ship=False)
        for _ in range(300):
            if sum(len(bank["workers"]) for bank in client.status()["banks"]) >= workers:
                return client
            time.sleep(0.1)
        raise SystemExit(f"the workers did not join:\n{self.log(list(self.nodes)[-1])}")

    def kill(self, name):
        self.nodes[name].kill(), self.nodes.pop(name).wait()

    def log(self, name):
        return open(f"{self.dir}/{name}.log").read()

    def status(self):
        return subprocess.run(
            [ALLBACK, "status", "--join", self.join], capture_output=True, text=True
        ).stdout

    def __enter__(self):
        return self

    def __exit__(self, kind, *_):
        for name in list(self.nodes):
            self.kill(name)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


@allback.task
def measure(cx, table):
    cx.add("bytes", len(cx.map(table)))


@allback.task
def make(cx):
    cx.emit(cx.finish_put(cx.start_put(bytes(100_000_000))))


def main():
    def sh(command):
        return subprocess.run(command.split(), check=True)

    with Cluster("--copies", "1") as cluster:
        disk = f"{cluster.dir}/disk"
        os.mkdir(disk), sh(f"mount -t tmpfs -o size=200000000 none {disk}")
        cluster.worker("w0", "--memory-budget", "32MB", dir=f"{disk}/data")
        client = cluster.client(1)
        table = client.put(os.urandom(50_000_000))
        client.submit("read", measure, table).wait()
        job = client.submit("job", make)
        with contextlib.suppress(TimeoutError):
            job.wait(45)
        status = client.status()
        print(
            "verdict:",
            job.status().verdict,
            status["banks"][0]["workers"][0]["usage"],
            status["waits"],
        )
        sh(f"umount -l {disk}")
        return int(job.status().verdict != "done")


if __name__ == "__main__":
    sys.exit(main())
