# Breaks a promise (a generator fails the task, "since every process would draw the same numbers").
# numpy's own way to make independent streams shows it: a SeedSequence, from which each task spawns
# its generator.
# Cause: that class is not among GENERATORS (python/allback/_sending.py).
# Expected: 8 different samples, or a failure. Got: `done` with about 4, each twice.
. "$(dirname "$0")/rig.sh"
cat >main.py <<'END'
import time
import allback, numpy as np

@allback.task
def samples(cx):
    for n in range(8):
        cx.spawn(sample.options(key=n))

@allback.task
def sample(cx):
    time.sleep(0.5)
    return np.random.default_rng(SEEDS.spawn(1)[0]).random()

if __name__ == "__main__":
    SEEDS = np.random.SeedSequence()
    got = len(set(allback.Client().run(samples).results))
    print("RIGHT" if got == 8 else "WRONG", f"{got} of 8 samples differ")
END
up --workers $((2 - CONTROL)) --slots 1
may_refuse=1 judge python main.py
exit $wrong
