#!/usr/bin/env python
"""While the first bank is down, `put_object` of a healthy client that holds no reference raises Fenced.
Exit 1 while the bug shows. CONTROL=1 calls `put` in the same outage."""
import json, os, signal, subprocess, sys, tempfile
import allback


@allback.task
def remove(cx):
    pass


def main(folder):
    flags = f"--json --dir {folder} --workers 6 --banks 2 -- allback worker --python".split()
    up = subprocess.Popen(["allback", "up", *flags, __file__], stdout=subprocess.PIPE)
    client = allback.Client(json.loads(up.stdout.readline())["join"], ship=False)
    client.run(remove)
    processes = json.load(open(folder + "/cluster.json"))["processes"]
    first = [it["pid"] for it in processes if it["role"] == "bank" and it["bank"] == 0]
    [os.kill(it, signal.SIGSTOP) for it in first]
    try:
        print(client.put(b"a") if os.environ.get("CONTROL") == "1" else client.put_object("a", remove))
    except allback.Fenced as error:
        print(repr(error))
        return 1
    finally:
        [os.kill(it, signal.SIGCONT) for it in first]
        up.terminate()
        up.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(main(folder))
