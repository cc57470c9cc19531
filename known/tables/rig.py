"""Common code: banks and workers as separate processes in a temporary folder, which end with the script."""

import fcntl
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
PROVER = Path(__file__).resolve().with_name("rig_prover.sh")
EXT4_IOC_SHUTDOWN = 0x8004587D


class NoScene(Exception):
    """The script could not set its scene."""


def until(holds, seconds, pause=0.2):
    """What `holds` gives as soon as that is true, or else None after so many seconds."""
    end = time.monotonic() + seconds
    while not (found := holds()):
        if time.monotonic() > end:
            return None
        time.sleep(pause)
    return found


def need(found, what):
    if not found:
        raise NoScene(what)
    return found


def sh(*words):
    done = subprocess.run([str(it) for it in words], capture_output=True, text=True)
    need(done.returncode == 0, f"{words}: {done.stderr}")
    return done.stdout


def narrow(ports, rate, end="dport"):
    """All that is sent to these ports, or with "sport" from them, shares one link of that `rate`."""
    sh(*"ip link set lo mtu 1500 gso_max_segs 1".split())
    sh(*"tc qdisc add dev lo root handle 1: htb".split())
    sh(*f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 1500".split())
    sh(*"tc qdisc add dev lo parent 1:1 pfifo limit 200".split())
    for port in ports:
        sh(*f"tc filter add dev lo parent 1: u32 match ip {end} {port} 0xffff flowid 1:1".split())


class Cluster:
    def __init__(self):
        self.top = Path(tempfile.mkdtemp())
        self.processes, self.commands, self.undo = {}, {}, []
        os.environ.pop("ALLBACK_CREDENTIALS", None)
        os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
        os.environ["PYTHONPATH"] = str(Path(__file__).resolve().parent)

    def start(self, name, *words):
        """Starts a process, or starts it again as before."""
        words = self.commands[name] = [str(it) for it in words] or self.commands[name]
        with open(self.top / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=self.top
            )
        return self.processes[name]

    def bank(self, number=0, replicas=1, *flags):
        peers = [f"127.0.0.1:{7400 + 10 * number + n}" for n in range(replicas)]
        if number == 0:
            os.environ["ALLBACK_JOIN"] = ",".join(peers)
        first = self.top / f"bank{number}-0"
        sh(
            "allback",
            "bank",
            "create",
            "--bank",
            number,
            "--dir",
            first,
            "--peers",
            ",".join(peers),
        )
        for n, peer in enumerate(peers):
            name = f"bank{number}-{n}"
            own = [
                "--bank",
                number,
                "--dir",
                self.top / name,
                "--listen",
                peer,
                "--domain",
                f"r{n}",
            ]
            self.start(name, "allback", "bank", *own, *flags)

    def worker(self, name, *flags, host=None, slots=1):
        """A worker of rig_prover.sh with a data folder. Its failure domain is the first letter of its name."""
        own = ["--dir", self.folder(name), "--domain", name[0], "--cache-name", name]
        own += ["--host-label", host or name, "--slots", slots]
        return self.start(name, "allback", "worker", *own, *flags, "--", "sh", PROVER)

    def disk(self, name, size):
        """Gives that worker an ext4 file system of its own."""
        image = self.top / f"{name}.img"
        (self.top / name).mkdir()
        sh("truncate", "-s", size, image)
        sh("mkfs.ext4", "-q", image)
        sh("mount", "-o", "loop", image, self.top / name)
        self.undo.append(["umount", "-l", self.top / name])

    def break_disk(self, name):
        """From now on every call to that worker's `disk` gives an I/O error."""
        descriptor = os.open(self.top / name, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", 2))
        os.close(descriptor)

    def submit(self, job, kind, *numbers):
        sh("allback", "submit", job, kind, json.dumps(numbers))

    def wait(self, job, seconds):
        """The exit code of `allback wait`: 0 for done, and 5 for no verdict."""
        words = ["allback", "wait", job, "--timeout", f"{seconds}s"]
        return subprocess.run(words, capture_output=True).returncode

    def run(self, job, kind, *numbers):
        self.submit(job, kind, *numbers)
        need(self.wait(job, 60) == 0, f"job {job} is not done")

    def folder(self, name):
        return self.top / name / "data"

    def files(self, name):
        """The tables of 1 MiB or more of which that worker's folder has a copy."""
        tables = self.folder(name) / "tables"
        names = os.listdir(tables) if tables.exists() else []
        return {it for it in names if re.fullmatch(r"\d+\.\d+", it)}

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def log(self, name):
        return (self.top / f"{name}.log").read_text(errors="replace")

    def status(self):
        done = subprocess.run(["allback", "status", "--json"], capture_output=True, text=True)
        return json.loads(done.stdout) if done.returncode == 0 else {"banks": [], "jobs": []}

    def count_workers(self):
        return sum(it["slots"] > 0 for bank in self.status()["banks"] for it in bank["workers"])

    def total(self, field):
        return sum(bank[field] for bank in need(self.status()["banks"], "no bank answers"))

    def await_workers(self, count):
        need(until(lambda: self.count_workers() == count, 40), f"there are not {count} workers")
        time.sleep(1.5)

    def put_for_later(self, job, count, size):
        """Returns once the tables are saved, and the tasks that will read them are accepted."""
        self.submit(job, "later", count, size)

        def accepted():
            return any(it["tally"]["finished"] for it in self.status()["jobs"])

        need(until(accepted, 60), "the tables were not put")

    def first_wait(self):
        lines = sh("allback", "status").splitlines()
        return next((it for it in lines if it.startswith("Waiting")), "`status` names no wait")

    def close(self):
        for process in self.processes.values():
            process.kill()
        for undo in reversed(self.undo):
            subprocess.run([str(it) for it in undo], capture_output=True)
        for process in self.processes.values():
            process.wait()
        if os.environ.get("KEEP_LOGS"):
            for log in self.top.glob("*.log"):
                shutil.copy(log, os.environ["KEEP_LOGS"])
        shutil.rmtree(self.top, ignore_errors=True)


def main(scene):
    """`scene` gives the words for the bug, or nothing if it did not show."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster, code = Cluster(), 2
    try:
        bug = scene(cluster)
        print(bug or "the bug did not show")
        code = 1 if bug else 0
    except BaseException:
        traceback.print_exc()
    cluster.close()
    sys.stdout.flush()
    os._exit(code)
