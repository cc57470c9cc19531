"""A small fleet, built by hand as in docs/fleet.md, with TLS, on loopback."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

CONTROL = os.environ.get("CONTROL") == "1"


def end(code, text):
    print({0: "ok", 1: "BUG", 2: "no scene"}[code] + ": " + text, flush=True)
    sys.exit(code)


def until(test, seconds, scene=None):
    """Waits for `test`. If it never holds: false, or exit 2 if `scene` says what was needed."""
    deadline = time.time() + seconds
    while time.time() < deadline:
        if found := test():
            return found
        time.sleep(0.1)
    if scene:
        end(2, scene)
    return False


class Fleet:
    def __init__(self, banks=1, replicas=1, bank_flags=()):
        self.dir = tempfile.mkdtemp()
        self.processes, self.port = {}, 7500
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        sys.excepthook = self.crashed
        peers = [[f"127.0.0.1:{7400 + 10 * b + r}" for r in range(replicas)] for b in range(banks)]
        self.env = dict(
            os.environ,
            SCENE=self.dir,
            PYTHONDONTWRITEBYTECODE="1",
            ALLBACK_PYTHON=shutil.which("python"),
        )
        self.allback("credentials", "credentials", check=True)
        self.env.update(
            ALLBACK_JOIN=",".join(peers[0]), ALLBACK_CREDENTIALS=self.path("credentials")
        )
        for b, bank in enumerate(peers):
            self.allback(
                "bank",
                "create",
                "--dir",
                f"bank{b}-0",
                "--bank",
                b,
                "--peers",
                ",".join(bank),
                check=True,
            )
            for r, address in enumerate(bank):
                self.start(
                    f"bank{b}-{r}",
                    [
                        "allback",
                        "bank",
                        "--dir",
                        f"bank{b}-{r}",
                        "--bank",
                        b,
                        "--listen",
                        address,
                        "--domain",
                        f"zone-{r}",
                        *bank_flags,
                    ],
                    ALLBACK_CREDENTIALS=self.path("credentials/replica"),
                )
        until(lambda: self.allback("status").returncode == 0, 30, "the bank did not start")

    def crashed(self, *error):
        traceback.print_exception(*error)
        self.close()
        os._exit(2)

    def path(self, name):
        return os.path.join(self.dir, name)

    def write(self, name, text=""):
        with open(self.path(name), "w") as file:
            file.write(text)
        return self.path(name)

    def read(self, name):
        try:
            return open(self.path(name), errors="replace").read()
        except FileNotFoundError:
            return ""

    def start(self, name, command, **env):
        log = open(self.path(name + ".log"), "a")
        self.processes[name] = subprocess.Popen(
            list(map(str, command)),
            cwd=self.dir,
            env={**self.env, **env},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
        return self.processes[name]

    def worker(self, name, *flags, domain=None, program=("allback", "worker"), **env):
        """A worker that stands for a machine. Its tasks find its name in MACHINE."""
        self.port += 1
        return self.start(
            name,
            [
                *program,
                "--dir",
                name,
                "--listen",
                f"127.0.0.1:{self.port}",
                "--domain",
                domain or name,
                "--host-label",
                name,
                "--memory-budget",
                "256MiB",
                "--cache-name",
                f"{os.path.basename(self.dir)}-{name}",
                *flags,
            ],
            MACHINE=name,
            ALLBACK_CREDENTIALS=self.path("credentials/worker"),
            **env,
        )

    def allback(self, *words, check=False, timeout=120):
        done = subprocess.run(
            ["allback", *map(str, words)],
            cwd=self.dir,
            env=self.env,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if check and done.returncode:
            end(2, f"allback {words}: {done.stdout}{done.stderr}")
        return done

    def status(self, *job):
        return json.loads(
            self.allback("status", *job, "--json", check=True).stdout.splitlines()[-1]
        )

    def workers(self):
        return [worker for bank in self.status()["banks"] for worker in bank["workers"]]

    def await_workers(self, count):
        until(lambda: len(self.workers()) >= count, 30, "the workers did not join")

    def submit(self, job, task, arguments, *flags):
        self.allback("submit", job, task, json.dumps(arguments), *flags, check=True)

    def wait(self, job, seconds):
        """The job's status at its verdict or after `seconds`, with its results under `all`."""
        out = self.allback(
            "wait", job, "--json", "--timeout", f"{seconds}s", timeout=seconds + 30
        ).stdout
        lines = [json.loads(line) for line in out.splitlines()]
        return {**self.status(job), "all": [line["result"] for line in lines if "result" in line]}

    def close(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        self.processes = {}
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)
