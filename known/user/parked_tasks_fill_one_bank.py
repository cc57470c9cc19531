# A job's tasks fit in three banks while they wait. Once parked they all go to its home, and pass
# that bank's limit, so the job fails. With CONTROL=1 they only wait.
import time

from rig import CONTROL, Fleet, end, until

fleet = Fleet(banks=3, bank_flags=["--one-home", "--frontier-mb", 8, "--frontier-disk-mb", 0])
prover = fleet.write(
    "prover",
    r"""echo allback 2 root leaf
while read -r _ id type _; do
    if [ $type = root ]; then
        for key in $(seq 48); do
            printf "$id spawn leaf key=$key : \"%0250000d\"\n$id flush $key\n" 0 && read -r _
        done
        echo $id done && echo yes >"$SCENE/spawned"
    else
        until [ -e "$SCENE/go" ]; do sleep 0.2; done
        echo "$id error : no"
    fi
done
""",
)
for bank in range(3):
    fleet.worker(f"w{bank}", "--bank", bank, "--slots", 2, "--", "bash", prover)
fleet.await_workers(3)
fleet.submit("job", "root", 0, "--on-failure", "park")
until(lambda: fleet.read("spawned"), 60, "the tasks were not spawned")
time.sleep(1)
if fleet.status("job")["verdict"]:
    end(2, "the tasks did not fit")
if not CONTROL:
    fleet.write("go")
status = fleet.wait("job", 30 if CONTROL else 150)
if "over the limit of" in (status.get("reason") or ""):
    end(1, status["reason"])
parked = status["parked"]["tasks"]
end(0 if CONTROL or parked == 48 else 2, f"{parked} tasks are parked")
