# Breaks `Client.run` ("any exception" cancels its job): the job and its tables stay for good, under
# a random name. The client is cut off for 6 s, just as it has sent a submission that has one of its
# own tables. `run` raises `Fenced`.
# Cause: a submission that has raised is taken to have started nothing (python/allback/_client.py).
# Expected: no job is left. Got: it is still running 10 s after `run` has raised.
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import os, subprocess, time
import allback

# The first long packet to the bank gets through, and is the last for 6 s in either direction.
CUT = """table ip cut {
    set on { type ipv4_addr; flags dynamic, timeout; timeout 6s; }
    chain out { type filter hook output priority 0;
        meta skgid 4242 tcp dport 7400 ct mark set 1
        ct mark 1 ip daddr @on drop
        ct mark 1 tcp dport 7400 meta length > 1200 limit rate 1/hour burst 1 packets add @on { ip daddr }
    }
}"""

@allback.task
def search(cx, table, padding):
    end = time.time() + 25
    while time.time() < end and not cx.is_cancelled():
        time.sleep(0.1)

if __name__ == "__main__":
    os.setgid(4242)
    client = allback.Client()
    table = client.put(b"lemmas")
    if os.environ["CONTROL"] != "1":
        subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    try:
        client.run(search, table, os.urandom(1200))
    except allback.Fenced:
        time.sleep(10)
    left = [(it.name, it.verdict) for it in client.jobs()]
    print("WRONG" if left else "RIGHT", "these jobs are left:", left)
END
export ALLBACK_JOIN=127.0.0.1:7400
allback bank create --bank 0 --dir "$top/bank" --peers $ALLBACK_JOIN >/dev/null || exit 2
allback bank --bank 0 --dir "$top/bank" --listen $ALLBACK_JOIN --copies 1 2>/dev/null &
pids=$!
allback worker --allow-programs --slots 1 --dir "$top/worker" 2>/dev/null &
pids="$pids $!"
judge python main.py
{ kill -9 $pids; wait; pids=; } 2>/dev/null
exit $wrong
