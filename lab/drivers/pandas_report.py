"""Resamples a series, and prints a wide report."""
import numpy as np
import pandas as pd
import allback

@allback.task
def resample(cx, rule):
    return SERIES.resample(rule).sum()

if __name__ == "__main__":
    pd.set_option("display.width", 200)
    SERIES = pd.Series(np.ones(48), pd.date_range("2020-01-01", periods=48, freq="h"))
    [days] = allback.Client().run(resample, "D").results
    assert "24.0" in days.to_string()
