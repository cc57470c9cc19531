# One disk that is full for 8 s stops a single put for ever, since each new try needs room again on
# the disks that have its copy.
# Three disks of 100 MB, and one task that puts 60 MB. No budgets are set.
# Run as root, with the Python package installed:  unshare -m python3
# retry_is_blocked_by_its_own_copy.py Exits 1 if the job has no verdict 60 s after the room came
# back. With FULL_FOR=0 it passes.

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
def make(cx):
    cx.emit(cx.put(bytes(60_000_000)))


def main():
    def sh(command):
        return subprocess.run(command.split(), check=True)

    with Cluster() as cluster:
        disks = [f"{cluster.dir}/disk-{n}" for n in range(3)]
        for n, disk in enumerate(disks):
            os.mkdir(disk), sh(f"mount -t tmpfs -o size=100m none {disk}")
            cluster.worker(f"w{n}", dir=f"{disk}/data")
        client = cluster.client(3)
        sh(f"fallocate -l 90M {disks[2]}/filler")
        job = client.submit("job", make)
        time.sleep(float(os.environ.get("FULL_FOR", 8)))
        os.remove(f"{disks[2]}/filler")
        with contextlib.suppress(TimeoutError):
            job.wait(60)
        print(
            "verdict:",
            job.status().verdict,
            "; on the disks:",
            [os.listdir(f"{disk}/data/tables") for disk in disks],
        )
        print(
            *[it for n in range(3) for it in cluster.log(f"w{n}").splitlines() if "WARN" in it][
                -1:
            ],
            client.status()["waits"],
        )
        for disk in disks:
            sh(f"umount -l {disk}")
        return int(job.status().verdict != "done")


if __name__ == "__main__":
    sys.exit(main())
