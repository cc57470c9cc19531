"""Estimates pi from seeded streams."""
import numpy as np
import allback

@allback.task
def sample(cx, seed, n):
    points = np.random.default_rng(seed).random((n, 2))
    return int((np.linalg.norm(points, axis=1) < 1).sum())

@allback.task
def start(cx, seeds):
    for seed in seeds:
        cx.spawn(sample, seed, 20_000)

if __name__ == "__main__":
    seeds = np.random.default_rng(1).integers(1 << 30, size=8).tolist()
    with allback.Client() as client:
        hits = np.array(client.run(start, seeds).results)
    assert abs(4 * hits.mean() / 20_000 - np.pi) < 0.05
