"""Summarises each group of a table."""
import io
import pandas as pd
import allback

@allback.task
def summarise(cx, name, frame):
    return {"solver": name, "median": frame["seconds"].median()}

@allback.task
def start(cx, frame):
    for name, group in frame.groupby("solver"):
        cx.spawn(summarise, name, group)

if __name__ == "__main__":
    runs = pd.read_csv(io.StringIO("solver,ms\na,1000\na,3000\nb,5000"))
    runs["seconds"] = runs["ms"] / 1000
    table = pd.DataFrame(allback.Client().run(start, runs).results).set_index("solver")
    assert table.loc["a", "median"] == 2
