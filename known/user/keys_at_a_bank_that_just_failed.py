# A bank that has never had a worker fails, and a job with unique tasks begins just afterwards.
# Its home still takes that bank for an owner of keys, so the job waits for as long as it is down.
# With CONTROL=1 the job begins 10 s later, and is done.
import time

from rig import CONTROL, Fleet, end, until

fleet = Fleet(banks=2, bank_flags=["--one-home"])
prover = fleet.write(
    "prover",
    """echo allback 2 root leaf
while read -r _ id type _; do
    [ $type = leaf ] || for tag in $(seq 50); do echo "$id once $tag leaf : 0"; done
    echo $id done
done
""",
)
fleet.worker("a", "--bank", 0, "--", "sh", prover)
fleet.await_workers(1)
until(lambda: len(fleet.status()["banks"]) == 2, 30, "the second bank did not join")
time.sleep(3)
fleet.processes["bank1-0"].kill()
time.sleep(10 * CONTROL)
fleet.submit("job", "root", 0)
code = fleet.allback("wait", "job", "--timeout", "20s").returncode
end({0: 0, 5: 1}.get(code, 2), "no verdict after 20 s" if code == 5 else f"wait gave {code}")
