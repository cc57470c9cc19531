# A confirmed pin is thrown away for the older pin of a client that was dead and fenced before the
# call began.
# The link between two banks is cut. A client calls pin(name, old), and is killed. Once it is
# fenced, another calls pin(name, new). The link heals, and that call returns. Expected: the name
# has `new`. Got: it has `old`.
# CONTROL=1 has the same faults, but the first client does not call `pin`. Needs root and `nft`.
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import traceback

CONTROL = os.environ.get("CONTROL") == "1"
if "SCENE" not in os.environ:
    with tempfile.TemporaryDirectory() as top:
        inside = 'ip link set lo up && mount -t tmpfs shm /dev/shm || exit 2; timeout 100 python "$0"; c=$?; exit $((c > 2 ? 2 : c))'
        sys.exit(
            subprocess.run(
                [
                    *"unshare --net --pid --fork --kill-child --mount-proc sh -c".split(),
                    inside,
                    os.path.abspath(__file__),
                ],
                cwd=top,
                env={**os.environ, "SCENE": top, "ALLBACK_JOIN": "127.0.0.1:7400"},
            ).returncode
        )
import allback  # noqa: E402


def end(code, text):
    print(["ok", "BUG", "no scene"][code] + ": " + text, flush=True)
    os._exit(code)


sys.excepthook = lambda *error: (traceback.print_exception(*error), end(2, "an error"))


def start(words, **more):
    return subprocess.Popen(
        ["allback", *words.split()], stdout=subprocess.DEVNULL, stderr=open("log", "a"), **more
    )


def run(words):
    return subprocess.run(["allback", *words.split()], capture_output=True, text=True).stdout


def until(test, seconds=30):
    deadline = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


def banks():
    return json.loads(run("status --json") or "{}").get("banks", [])


for b in 0, 1:
    peers = [f"127.0.0.1:74{b}{r}" for r in range(3)]
    run(f"bank create --bank {b} --dir b{b}0 --peers {','.join(peers)}")
    for r in range(3):
        start(f"bank --bank {b} --dir b{b}{r} --listen {peers[r]} --domain z{r}", group=7000 + b)
for w in range(3):
    start(f"worker --tables-only --dir w{w} --listen 127.0.0.1:750{w} --domain z{w} --bank 0")
assert until(lambda: [len(it["workers"]) for it in banks()] == [3, 0])
client = allback.Client()
first = client.put(b"first")
time.sleep(2)
names = [f"lemmas-{n}" for n in range(12)]  # About half have their home at bank 1.
for name in names:
    client.pin(name, first)

doomed = subprocess.Popen(
    [
        "python",
        "-c",
        f"""
import allback, threading, time
client = allback.Client()
old = client.put(b"old")
print(flush=True)
input()
for name in {[] if CONTROL else names}:
    threading.Thread(target=client.pin, args=(name, old)).start()
time.sleep(100)
""",
    ],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    bufsize=0,
)
assert doomed.stdout.readline()
subprocess.run(
    ["nft", "-f", "-"],
    check=True,
    text=True,
    input="""table ip cut { chain c { type filter hook output priority 0;
    meta skgid 7000 tcp dport 7410-7412 drop
    meta skgid 7001 tcp dport 7400-7402 drop
}
}
""",
)
time.sleep(3)
doomed.stdin.write(b"\n")
time.sleep(1)
doomed.kill()
assert until(lambda: "fenced" in run("events --json").lower())

new, confirmed = client.put(b"new"), []
for name in names:
    threading.Thread(
        target=lambda name=name: (client.pin(name, new), confirmed.append(name))
    ).start()
time.sleep(1)
assert len(confirmed) < len(names), "no name is at bank 1"
subprocess.run("nft delete table ip cut", shell=True, check=True)
assert until(lambda: len(confirmed) == len(names))
got = {name: bytes(client.map(client.pinned(name))) for name in names}
lost = {name: it for name, it in got.items() if it != b"new"}
end(
    int(bool(lost)),
    f"pin(name, b'new') returned for {len(names)} names, and these have something else: {lost}",
)
