"""Bootstraps a mean, and writes the outcome."""
import json, tempfile
from pathlib import Path
import pandas as pd
from scipy import stats
import allback

@allback.task
def draw(cx, frame, seed):
    return stats.trim_mean(frame.sample(frac=1, replace=True, random_state=seed)["x"], 0.1)

def main():
    pd.options.display.max_rows = 500
    frame, client = pd.DataFrame({"x": range(100)}), allback.Client()
    means = pd.Series([client.run(draw, frame, seed).results[0] for seed in range(3)])
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "out.json").write_text(json.dumps(means.describe().to_dict()))
    assert 35 < means.mean() < 65

if __name__ == "__main__":
    main()
