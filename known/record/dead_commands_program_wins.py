# A confirmed `retry --program` is undone by the older one of a command that was killed and fenced
# before.
# Expected: after `retry --program right` has returned, every task runs in `right`. Got: `done`,
# counted by `wrong`.
# CONTROL=1 has the same cut, but no earlier command. Needs root and `nft`.
import signal
import subprocess
import time


from rig import CONTROL, REPLICAS, cluster, end, must, program, run, start, status, until


def version(name):
    return program(
        name,
        f"""echo allback 2 root leaf
while read -r _ n type _; do
    if [ $type = root ]; then for i in $(seq 20); do echo "$n spawn leaf slots=3 : $i"; done; else echo "$n add {name} 1"; fi
    echo "$n done"
done
""",
    )


first, wrong, right = map(version, ["first", "wrong", "right"])
cluster(2)  # No worker has the slots for `leaf`, so those wait.
time.sleep(2)
for n in range(40):
    must(f"submit {(job := f'job{n}')} root 0 --program {first}")
    if status(job)["id"].startswith("1."):
        break
    must(f"cancel {job}")
until(lambda: status(job)["tally"]["finished"])
subprocess.run(
    ["nft", "-f", "-"],
    check=True,
    text=True,
    input="""table ip cut { chain c { type filter hook output priority 0;
    meta skgid 7000 tcp dport 7410 drop
    meta skgid 7001 tcp dport 7400 drop
}
}
""",
)
time.sleep(3)
if not CONTROL:
    doomed = start(f"retry {job} --program {wrong}")
    time.sleep(3)
    assert doomed.poll() is None, "it did not have to wait"
    doomed.kill()
    until(lambda: "fenced" in run("events --json").stdout.lower())
REPLICAS[0].send_signal(signal.SIGSTOP)
subprocess.run("nft delete table ip cut", shell=True, check=True)
assert start(f"retry {job} --program {right} --join 127.0.0.1:7410").wait(60) == 0
REPLICAS[0].send_signal(signal.SIGCONT)
time.sleep(5)
start("worker --allow-programs --slots 3 --dir big --listen 127.0.0.1:7509 --domain z0 --bank 0")
must(f"wait {job} --timeout 60s")
counters = status(job)["counters"]
end(int(counters != {"right": 20}), f"done, with {counters}")
