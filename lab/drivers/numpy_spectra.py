"""Finds the largest eigenvalue among random matrices."""
import argparse
import numpy as np
import allback

@allback.task
def largest(cx, index):
    cx.offer_max("eigenvalue", float(np.linalg.eigvalsh(MATRICES[index])[-1]), index)

@allback.task
def start(cx):
    for index in range(len(MATRICES)):
        cx.spawn(largest, index)

if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--size", type=int, default=6)
    args = parser.parse_args()
    np.random.seed(0)
    np.set_printoptions(precision=3, suppress=True)
    noise = np.random.randn(5, args.size, args.size)
    MATRICES = noise + noise.transpose(0, 2, 1)
    best = allback.Client().run(start).best["eigenvalue"]
    assert np.isclose(best.value, np.linalg.eigvalsh(MATRICES).max())
