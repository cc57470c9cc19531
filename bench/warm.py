"""A search whose state is slow to load: `python bench/warm.py [--plain]`. See journal/sticky-keys.md."""

import argparse
import time

import allback

LOAD_SECONDS, STEP_SECONDS, KEPT = 3, 0.02, 4


@allback.task
def step(cx, key, left, sticky):
    loaded = cx.kept.setdefault("loaded", {})
    if not loaded.pop(key, False):
        time.sleep(LOAD_SECONDS)
        cx.add("loads")
    loaded[key] = True
    if len(loaded) > KEPT:
        del loaded[next(iter(loaded))]
    time.sleep(STEP_SECONDS)
    if left > 1:
        cx.spawn(step.options(key=key, sticky=sticky), key, left - 1, sticky)


@allback.task
def begin(cx, keys, lines, steps, sticky):
    for key in [*range(keys)] * lines:
        cx.spawn(step.options(key=key, sticky=sticky), key, steps, sticky)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default in {"workers": 8, "keys": 16, "lines": 8, "steps": 50}.items():
        parser.add_argument(f"--{flag}", type=int, default=default)
    parser.add_argument("--plain", action="store_true", help="use keys that do not stick")
    flags = parser.parse_args()
    with allback.LocalCluster(flags.workers) as cluster:
        began = time.monotonic()
        outcome = cluster.run(begin, flags.keys, flags.lines, flags.steps, not flags.plain)
        print(f"{time.monotonic() - began:.1f} s, {outcome.counters['loads']} loads")
