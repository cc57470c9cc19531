"""Sweeps the logistic map, and plots it."""
import io, logging, time
import matplotlib
matplotlib.use("Agg")
import matplotlib.pyplot as plt
import numpy as np
from tqdm import tqdm
import allback

log = logging.getLogger(__name__)

@allback.task
def orbit(cx, rate):
    x = np.linspace(0.1, 0.9, 9)
    for _ in range(200):
        x = rate * x * (1 - x)
    log.debug("rate %s", rate)
    return rate, x

def main():
    logging.basicConfig(level=logging.WARNING)
    plt.rcParams["figure.dpi"] = 50
    started, client = time.perf_counter(), allback.Client()
    orbits = [client.run(orbit, rate).results[0] for rate in tqdm(np.arange(2, 2.6, 0.25), disable=True)]
    for rate, x in orbits:
        plt.plot([rate] * len(x), x, ".")
        assert np.allclose(x, 1 - 1 / rate)
    plt.savefig(io.BytesIO())
    log.info("took %s", time.perf_counter() - started)

if __name__ == "__main__":
    main()
