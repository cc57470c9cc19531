"""A beam search that a model guides. Run it with `python examples/guided.py`.

It sorts a stack of pancakes by flipping its top. Any worker makes the moves, and only those of the
pool "model" judge them. A pass of a model takes as long for one stack as for many, so each of its
tasks has a batch. On a cluster, start those workers with `--allow-programs --pool model --slots 1`.
"""

import random
import time
from itertools import pairwise

import allback

PANCAKES, BEAM, BATCH = 16, 16, 64


def load_model():
    """Stands for a network on a GPU. It counts the neighbours that a flip must still part."""
    time.sleep(0.5)

    def model(stacks):
        time.sleep(0.05)
        return [sum(abs(a - b) > 1 for a, b in pairwise([*it, len(it)])) for it in stacks]

    return model


@allback.task
def search(cx, beam):
    """`beam` has the best stacks so far, each with the flips that led to it."""
    for stack, flips in beam:
        if stack == sorted(stack):
            return flips
    parents = BATCH // PANCAKES
    with cx.scope(choose):
        for at in range(0, len(beam), parents):
            cx.spawn(expand, beam[at : at + parents])


@allback.task
def expand(cx, parents):
    children = [
        (stack[:n][::-1] + stack[n:], [*flips, n])
        for stack, flips in parents
        for n in range(2, len(stack) + 1)
    ]
    cx.spawn(judge.options(pool="model"), children)


@allback.task
def judge(cx, batch):
    if "model" not in cx.kept:
        cx.kept["model"] = load_model()
    scores = cx.kept["model"]([stack for stack, _ in batch])
    cx.add("passes")
    cx.add("stacks", len(batch))
    return [(score, *child) for score, child in zip(scores, batch, strict=True)]


@allback.task
def choose(cx):
    ranked = sorted(child for batch in cx.results() for child in batch)
    distinct = {tuple(stack): (stack, flips) for _, stack, flips in ranked}
    cx.spawn(search, [*distinct.values()][:BEAM])


if __name__ == "__main__":
    start = random.Random(1).sample(range(PANCAKES), PANCAKES)
    with allback.LocalCluster(2, pools={"model": 1}) as cluster:
        began = time.monotonic()
        outcome = cluster.run(search, [(start, [])])
        seconds = time.monotonic() - began
    print(f"{start} is sorted by {outcome.results[0]}")
    print("{stacks} stacks in {passes} passes,".format(**outcome.counters), f"{seconds:.1f} s")
