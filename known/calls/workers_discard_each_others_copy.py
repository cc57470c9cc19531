# Workers of one machine that get a shipped Python job's tasks at the same moment void each other's
# runs, with no fault. Each writes a draft inside the common copy. The loser deletes its draft, the
# winner's watch takes that for a lost file, and discards the copy, so all begin again. The first
# task runs on a worker of "another machine" (its own /var/tmp).
# Needs root, and mounts of its own.
# Exit 1 if any run was voided for lost files, 0 if not. CONTROL=1 gives each worker a /var/tmp of
# its own.
import collections
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
import allback


@allback.task
def first(cx, n, go):
    Path(go + ".begun").touch()
    while not os.path.exists(go):
        time.sleep(0.05)
    for i in range(n):
        cx.spawn(leaf.options(key=str(i)))


@allback.task
def leaf(cx):
    time.sleep(float(os.environ.get("PAUSE", 0.5)))
    cx.add("n")


if __name__ == "__main__":
    W, F = int(os.environ.get("W", 4)), int(os.environ.get("F", 1500))
    subprocess.run(
        "mount -t tmpfs -o size=2g t /mnt && mount -t tmpfs -o size=1g t /var/tmp",
        shell=True,
        check=True,
    )
    top = Path(tempfile.mkdtemp(dir="/mnt"))
    (top / "p/problems").mkdir(parents=True)
    os.chdir(top / "p")
    for i in range(F):
        Path(f"problems/{i}.cnf").write_bytes(os.urandom(int(os.environ.get("B", 15000))))
    J, procs, log = "127.0.0.1:7400", [], open(top / "log", "a")

    def start(*w):
        procs.append(
            subprocess.Popen(
                w, stderr=log, stdout=log, env={**os.environ, "ALLBACK_PYTHON": sys.executable}
            )
        )

    def worker(n, own, *more):
        pre = [
            "unshare",
            "-m",
            "sh",
            "-c",
            'mount -t tmpfs t /var/tmp && mount -t tmpfs t /dev/shm && exec "$@"',
            "-",
        ] * own
        start(
            *pre,
            "allback",
            "worker",
            f"--join={J}",
            f"--dir={top}/w{n}",
            f"--domain={n}",
            "--slots=1",
            *more,
        )

    try:
        subprocess.run(
            ["allback", "bank", "create", f"--dir={top}/b", f"--peers={J}"],
            check=True,
            capture_output=True,
        )
        start("allback", "bank", f"--dir={top}/b", f"--listen={J}")
        worker(0, True, "--allow-programs")
        worker(98, False, "--tables-only")
        worker(99, False, "--tables-only")
        c = allback.Client(J)
        time.sleep(2)
        job = c.submit("j", first, 6 * W, f"{top}/go")
        while not (top / "go.begun").exists():
            time.sleep(0.1)
        for n in range(1, W + 1):
            worker(n, os.environ.get("CONTROL") == "1", "--allow-programs")
        time.sleep(3)
        t = time.time()
        (top / "go").touch()
        if os.environ.get("ALONE"):
            time.sleep(0.4)
            procs[1].kill()  # The other machine goes, and cannot do the job alone.
        try:
            print(job.wait(70).counters)
        except Exception as e:
            print("FAILED", str(e)[:600])
        print(f"{time.time() - t:.1f} s")
        text = (
            subprocess.run(
                ["allback", "logs", "j", f"--join={J}"], capture_output=True, text=True
            ).stdout
            + (top / "log").read_text()
        )
        bad = [
            it
            for it in text.splitlines()
            if re.search("damaged|cannot unpack|could not|error|sick|lost", it, re.I)
        ]
        for it, n in collections.Counter(
            re.sub(r"[0-9a-f]{6,}|\d+", "N", it)[:260] for it in bad
        ).most_common(6):
            print(n, it)
        sys.exit(1 if any("damaged" in it for it in bad) else 0)
    finally:
        for p in procs:
            p.kill()
