"""Minimises from several starts, and polishes the best."""
import numpy as np
from scipy import optimize, stats
import allback

@allback.task
def descend(cx, start):
    found = optimize.minimize(optimize.rosen, start, method="Nelder-Mead")
    cx.offer_min("value", float(found.fun), found.x)

@allback.task
def fan(cx, starts):
    for start in starts:
        cx.spawn(descend, start)

if __name__ == "__main__":
    starts = stats.qmc.Sobol(2, seed=3).random(4) * 4 - 2
    best = allback.Client().run(fan, starts).best["value"]
    assert np.allclose(optimize.minimize(optimize.rosen, best.result).x, 1, atol=1e-2)
