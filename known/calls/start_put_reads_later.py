# Promise: `start_put(path)` returns before it has read the file. A task that uses one scratch file
# for its tables gets a table with the next one's bytes, and the job is done. Exit 1 while the bug
# shows, 0 if not (an error is fine).
# CONTROL=1 calls `put` in the same place.
import os
import pathlib
import sys
import tempfile
import allback

CONTROL = os.environ.get("CONTROL") == "1"


@allback.task
def halves(cx, size):
    with tempfile.TemporaryDirectory() as folder:
        scratch, made = pathlib.Path(folder, "out"), []
        scratch.touch()
        for letter in b"a", b"b":
            with scratch.open("r+b") as file:
                file.write(letter * size)
            made.append(cx.put(scratch) if CONTROL else cx.start_put(scratch))
        return made if CONTROL else [cx.finish_put(it) for it in made]


if __name__ == "__main__":
    wrong = 0
    with allback.LocalCluster(3) as c:
        for size in [200_000, 3_000_000] * 3:
            try:
                got = [bytes(sorted(set(c.map(it)))) for it in c.run(halves, size).results[0]]
            except allback.JobFailed:
                print("REFUSED")
                continue
            wrong += got != [b"a", b"b"]
            print("RIGHT" if got == [b"a", b"b"] else "WRONG", got)
    sys.exit(1 if wrong else 0)
