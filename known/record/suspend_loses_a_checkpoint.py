# A checkpoint that has returned is lost by a `suspend` and its `resume`.
# One task takes a checkpoint every 60 ms, and notes each that was answered with `saved`. Its job is
# suspended with `--grace 0s` while its worker is paused for 0.5 s, and resumed, up to 20 times.
# Expected: no run begins before a checkpoint that has returned. Got: one does, and counts.
# CONTROL=1 has no pause. Needs root, for its namespaces.
import os
import signal
import time


from rig import CONTROL, end, must, program, start, until


import random

notes = os.path.abspath("notes")
prover = program(
    "prover",
    f"""echo allback 2 long
while read -r _ n _ tables _ step; do
    [ $tables = 1 ] || {{ echo "$n put 8000000"; head -c 8000000 /dev/urandom; read -r _; }}
    echo "begins $step" >>{notes}
    until [ -e {notes}.end ]; do
        sleep 0.06; step=$((step + 1))
        echo "$n checkpoint long tables=0 : $step"; read -r answer
        [ "$answer" = saved ] && echo "saved $step" >>{notes}
    done
    echo "$n done"
done
""",
)
peers = [f"127.0.0.1:740{r}" for r in range(3)]
must(f"bank create --dir b0 --peers {','.join(peers)}")
for r in range(3):
    start(f"bank --dir b{r} --listen {peers[r]} --domain z{r} --copies 1")
worker = start(f"worker --slots 1 --dir w --listen 127.0.0.1:7500 -- {prover}")
must("submit job long 0")


def losses():
    saved = 0
    for what, step in map(str.split, open(notes)):
        if what == "begins" and int(step) < saved:
            yield f"checkpoint {saved} had returned, and a later run began at {step}"
        saved = int(step)


until(lambda: os.path.exists(notes))
for turn in range(1, 21):
    time.sleep(0.3 + random.random() * 0.1)
    CONTROL or worker.send_signal(signal.SIGSTOP)
    suspend = start("suspend job --to place --grace 0s")
    time.sleep(0.5)
    worker.send_signal(signal.SIGCONT)
    assert suspend.wait() == 0
    must("resume place")
    time.sleep(0.2)
    if list(losses()):
        break
time.sleep(0.5)
open(notes + ".end", "w").close()
must("wait job --timeout 30s")
end(int(bool(lost := list(losses()))), f"done after {turn} suspends. {lost}")
