# After a record that took over 125 ms, the note of the log's end is synced only once the record is
# confirmed (replica/src/folder/end.rs). The power fails before that, and zeroes the end of each log.
# Needs cc. CONTROL=1: only the notes are slow.
import glob
import os
import shutil
import subprocess
from pathlib import Path

from rig import CONTROL, create, has, need, no_scene, replica, run, status, top, until, verdict, write

# It keeps each note as it was when its last whole sync began.
SOURCE = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int fd) {
    char path[40], note[21];
    sprintf(path, "/proc/self/fd/%d", fd);
    int file = open(path, O_RDONLY), is_note = read(file, note, 21) == 20;
    close(file);
    if (!access("slow", F_OK)) usleep(is_note ? 2000000 : RECORD);
    if (is_note) {
        file = open(getenv("DURABLE"), O_WRONLY | O_CREAT, 0600);
        write(file, note, 20);
        close(file);
    }
    return 0;
}
"""
flags = ["-w", "-shared", "-fPIC", f"-DRECORD={0 if CONTROL else 150_000}"]
subprocess.run(["cc", *flags, "-o", f"{top}/slow.so", write("slow.c", SOURCE)], check=True)
create(0)
nodes = []
for n in range(3):
    os.environ.update(LD_PRELOAD=f"{top}/slow.so", DURABLE=f"{top}/note-{n}")
    nodes.append(replica(0, n))
del os.environ["LD_PRELOAD"]
need(lambda: has(3), "the bank")
write("slow", "")
run("submit", "confirmed-job", "t", 0)[0] == 0 or no_scene("a job")
for it in nodes:
    it.kill()
for n, it in enumerate(nodes):
    it.wait()
    shutil.copyfile(f"{top}/note-{n}", f"{top}/data/b0-{n}/end-of-log")
    segment = Path(max(glob.glob(f"{top}/data/b0-{n}/log*")))
    data = segment.read_bytes()
    if (at := data.find(b"confirmed-job")) >= 0:
        segment.write_bytes(data[:at].ljust(len(data), b"\0"))
for n in range(3):
    replica(0, n)
now = until(status, 15)
verdict(bool(now) and not now["jobs"], f"it has {len(now['jobs'])} of 1 jobs" if now else "it waits")
