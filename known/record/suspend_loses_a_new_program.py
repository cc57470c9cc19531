# A `retry --program` that is confirmed while a `suspend` writes its copy is lost.
# Expected: both commands exit with 0, so the resumed job runs the mended program. Got: `done`,
# counted by the old one.
# CONTROL=1 mends the job just before the `suspend`. Needs root, for its namespaces.
import os
import signal
import subprocess


from rig import CONTROL, end, must, program, start, status, until


def cluster(banks, replicas=1, slots=2):
    for b in range(banks):
        peers = [f"127.0.0.1:74{b}{r}" for r in range(replicas)]
        must(f"bank create --bank {b} --dir b{b}0 --peers {','.join(peers)}")
        for r in range(replicas):
            start(
                f"bank --bank {b} --dir b{b}{r} --listen {peers[r]} --domain z{r}", group=7000 + b
            )
    for w in range(3):
        start(
            f"worker --allow-programs --slots {slots} --dir w{w} --listen 127.0.0.1:750{w} --domain z{w} --bank 0"
        )
    until(
        lambda: [len(it["workers"]) for it in status().get("banks", [])] == [3] + [0] * (banks - 1)
    )


def version(name):
    return program(
        name,
        f"""echo allback 2 root leaf
while read -r _ n type _; do
    if [ $type = root ]; then
        echo "$n put file : {os.path.abspath("lemmas")}"; read -r _ table
        for i in $(seq 20); do echo "$n spawn leaf slots=3 tables=$table : $i"; done
    else echo "$n add {name} 1"; fi
    echo "$n done"
done
""",
    )


subprocess.run(
    "head -c 100M /dev/urandom >lemmas", shell=True, check=True
)  # So that the copy takes a moment.
old, mended = version("old"), version("mended")
cluster(1)  # No worker has the slots for `leaf`, so those wait.
must(f"submit job root 0 --program {old}")
until(lambda: status("job")["tally"]["finished"])
if CONTROL:
    must(f"retry job --program {mended}")
suspend = start("suspend job --to place")
if not CONTROL:
    until(lambda: os.path.isdir("place/objects"))
    suspend.send_signal(
        signal.SIGSTOP
    )  # For under a second. It stands for tables that take longer to write.
    must(f"retry job --program {mended}")
    assert not status("job")["verdict"], "the job had ended before `retry` returned"
    suspend.send_signal(signal.SIGCONT)
assert suspend.wait() == 0
must("resume place")
start("worker --allow-programs --slots 3 --dir big --listen 127.0.0.1:7509 --domain z0")
must("wait job --timeout 60s")
counters = status("job")["counters"]
end(
    int(counters != {"mended": 20}),
    f"`retry --program`, `suspend` and `resume` all exited with 0. The job is done, with {counters}",
)
