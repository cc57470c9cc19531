#!/usr/bin/env python3
"""Times a suspend and a resume of a job with large live tables, against a plain parallel copy of as many bytes.

    bench/suspend.py [GIGABYTES [MEGABYTES_PER_TABLE [WORKERS]]]

The plain copy takes one saved copy of each table from the workers' folders, with a `cp` and a `sync` for each, eight
at once for each worker. Neither finds its bytes in the page cache. TMPDIR needs room for five times the size.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cluster

PROVER = r"""#!/usr/bin/env python3
import os, sys, time

out = sys.stdout.buffer
def say(text, data=b""):
    out.write(text.encode() + b"\n" + data)
    out.flush()

say("allback 2 start put idle")
for line in sys.stdin:
    _, n, kind, _, _, *arguments = line.replace("[", "").replace("]", "").replace(",", " ").split()
    if kind == "start":
        for _ in range(int(arguments[0])):
            say(f"{n} spawn put : {arguments[1]}")
    if kind == "put":
        size = int(arguments[0])
        say(f"{n} put {size}", (os.urandom(min(size, 10**6)) * (size // 10**6 + 1))[:size])
        say(f"{n} emit tables={sys.stdin.readline().split()[-1]} : 0")
    else:
        time.sleep(0.05)
        say(f"{n} spawn idle priority=-1 : 0")
    say(f"{n} done")
"""


def saved_copies(folder):
    return [file for file in folder.glob("*/tables/*") if file.is_file()]


def timed(folder, work):
    os.sync()
    for file in saved_copies(folder):
        with file.open() as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    began = time.monotonic()
    work()
    return round(time.monotonic() - began, 2)


def copy_plainly(files, target, at_once):
    def copy(file):
        subprocess.run(["cp", "--reflink=never", file, target], check=True)
        subprocess.run(["sync", target / file.name], check=True)

    target.mkdir()
    with ThreadPoolExecutor(at_once) as pool:
        list(pool.map(copy, files))


def main(gigabytes=2, megabytes=100, workers=4):
    count, size, workers = round(gigabytes * 1000 / megabytes), int(megabytes * 10**6), int(workers)
    with (cluster.up(f"--allow-programs --banks 1 --workers {workers} --slots 2") as it,
          tempfile.TemporaryDirectory(dir=it.folder.parent) as name):
        scratch = Path(name)
        (scratch / "prover").write_text(PROVER)
        it.ask(f"submit job start [{count},{size}] --program {scratch}/prover")
        while (status := it.ask("status job"))["results"] < count:
            assert status["verdict"] is None, status
            time.sleep(0.5)
        figures = {"gigabytes": gigabytes, "tables": count}
        # Smaller tables share files.
        if size > 1 << 20:
            files = {file.name: file for file in saved_copies(it.folder) if file.stat().st_size >= size}
            assert len(files) == count
            figures["plain_s"] = timed(it.folder, lambda: copy_plainly(files.values(), scratch / "plain", 8 * workers))
            shutil.rmtree(scratch / "plain")
        figures["suspend_s"] = timed(it.folder, lambda: it.ask(f"suspend job --to {scratch}/copy"))
        it.ask("delete job")
        while any(size <= file.stat().st_size for file in saved_copies(it.folder) if file.exists()):
            time.sleep(2)
        figures["resume_s"] = timed(scratch, lambda: it.ask(f"resume {scratch}/copy"))
        again = f"suspend job --to {scratch}/copy --keep-running"
        figures["second_copy_s"] = timed(it.folder, lambda: it.ask(again))
        print(json.dumps(figures))


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
