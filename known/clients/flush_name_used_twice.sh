# Breaks a promise ("a task is accepted once its sender gets an ack") and a promise ("nothing is
# dropped in silence"), with no fault. A task calls `cx.flush(len(batch))`, as one may read
# `cx.flush(n)` in docs/python.md. Only the docstring forbids using a name twice in a run, and
# docs/provers.md speaks only of a rerun. A prover gets `flushed` both times, and loses its children
# too.
# Cause: a run does not remember its own names (crates/allback/src/worker/context.rs, `flush`), so a
# repeat is taken for a rerun's.
# Expected: 30 children, or an error at the call. Got: `done` with 10.
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import os
import allback

@allback.task
def batches(cx, is_control):
    for first in 0, 10, 20:
        for n in (batch := range(first, first + 10)):
            cx.spawn(case, n)
        cx.flush(first if is_control else len(batch))

@allback.task
def case(cx, n):
    cx.add("cases")

if __name__ == "__main__":
    got = allback.Client().run(batches, os.environ["CONTROL"] == "1").counters["cases"]
    print("RIGHT" if got == 30 else "WRONG", f"the job is done with {got} of 30 children")
END
up --workers 1
judge python main.py
exit $wrong
