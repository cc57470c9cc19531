"""A local cluster for the benchmarks in this folder, and what Linux says about its processes."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

ALLBACK = os.environ.get("ALLBACK", str(Path(__file__).resolve().parent.parent / "target/release/allback"))


class Cluster:
    """A running `allback up`, with TLS."""

    def __init__(self, folder):
        self.folder = folder
        self.flags = ["--join", self.description()["join"], "--credentials", str(folder / "credentials"), "--json"]

    def description(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def processes(self, role=None):
        return [p for p in self.description()["processes"] if role in (None, p["role"])]

    def start(self, command):
        """Starts an `allback` command against this cluster. `answer` waits for it."""
        return subprocess.Popen([ALLBACK, *command.split(), *self.flags], stdout=subprocess.PIPE,
                                stderr=subprocess.DEVNULL, text=True)

    def ask(self, command):
        return answer(self.start(command))


def answer(process):
    """The last line that a command prints. A wrong answer is an error."""
    output, _ = process.communicate()
    if process.returncode != 0:
        raise RuntimeError(f"{process.args} exited with {process.returncode}: {output}")
    return json.loads(output.splitlines()[-1])


@contextlib.contextmanager
def up(flags):
    """Runs a new cluster with `allback up`'s flags, and removes it afterwards."""
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as name:
        folder = Path(name)
        process = subprocess.Popen([ALLBACK, "up", "--dir", name, "--tls", *flags.split()], stdout=subprocess.DEVNULL,
                                   stderr=subprocess.DEVNULL)
        try:
            while not (folder / "cluster.json").exists():
                if process.poll() is not None:
                    raise RuntimeError(f"`allback up {flags}` exited with {process.returncode}")
                time.sleep(0.05)
            yield Cluster(folder)
        finally:
            process.terminate()
            process.wait()


def memory_bytes(pid, field="VmRSS"):
    """A line of /proc/PID/status: VmRSS is resident now, VmHWM was resident at most."""
    for line in Path(f"/proc/{pid}/status").read_text().splitlines():
        if line.startswith(field + ":"):
            return int(line.split()[1]) * 1024
    return 0


def thread_count(pid):
    return len(os.listdir(f"/proc/{pid}/task"))


def cpu_seconds(pid):
    """In user mode and in the kernel, since the process started."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def folder_bytes(folder):
    total = 0
    for root, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += os.stat(os.path.join(root, name)).st_size
    return total
