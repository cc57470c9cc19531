# An object of a script's class that a task serialises by cloudpickle is of another class in the
# job's other processes.
# Exit 1 while the bug shows, 0 if not. CONTROL=1 uses pickle.
import dataclasses
import os
import pickle
import sys
import time
import allback
import cloudpickle


@dataclasses.dataclass(frozen=True)
class Goal:
    name: str


AXIOMS = {Goal("refl")}


@allback.task
def first(cx, is_control):
    table = cx.put((pickle if is_control else cloudpickle).dumps(Goal("refl")))
    for n in range(12):
        cx.spawn(prove.options(key=str(n)), table)


@allback.task
def prove(cx, table):
    time.sleep(0.3)
    return "proof" if pickle.loads(cx.map(table)) in AXIOMS else "no proof"


if __name__ == "__main__":
    with allback.LocalCluster(3) as c:
        print(got := c.run(first, os.environ.get("CONTROL") == "1").results)
    sys.exit(0 if got == ["proof"] * 12 else 1)
