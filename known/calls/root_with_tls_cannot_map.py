# Promise: under `allback up --tls --allow-programs` as root, no shipped Python task can map a
# table, and its job fails.
# Exit 1 while the bug shows, 0 if not, 2 if no scene (it needs root). CONTROL=1 leaves out --tls.
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time
import allback


@allback.task
def look(cx, table):
    return bytes(cx.map(table)).decode()


if __name__ == "__main__":
    if os.getuid():
        sys.exit(2)
    with tempfile.TemporaryDirectory() as top:
        folder, tls = (
            pathlib.Path(top, "cluster"),
            [] if os.environ.get("CONTROL") == "1" else ["--tls"],
        )
        words = [
            "allback",
            "up",
            "--dir",
            folder,
            "--workers=1",
            "--banks=1",
            "--replicas=1",
            "--allow-programs",
            *tls,
        ]
        up = subprocess.Popen(
            words, stdout=subprocess.DEVNULL, env={**os.environ, "ALLBACK_PYTHON": sys.executable}
        )
        try:
            while not (folder / "cluster.json").exists():
                time.sleep(0.1) if up.poll() is None else sys.exit(2)
            with allback.Client(
                json.loads((folder / "cluster.json").read_text())["join"],
                credentials=folder / "credentials",
            ) as c:
                print(c.run(look, c.put(b"a lemma")).results)
        except allback.JobFailed as error:
            print(*str(error).splitlines()[-3:], sep="\n")
            sys.exit(1)
        finally:
            up.terminate()
            up.wait()
