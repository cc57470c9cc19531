"""Where the slots' time goes, and traces."""

import json
import time

import pytest

import allback


@allback.task
def put_and_nap(cx: allback.Context) -> None:
    cx.emit(cx.put(bytes(100_000)))
    time.sleep(0.05)
    cx.spawn(put_and_nap)


def test_a_chain_has_one_slot_and_its_trace_has_its_runs_and_saves() -> None:
    with allback.LocalCluster(3) as cluster:
        job = cluster.submit("chain", put_and_nap)
        while not (slots := job.status().slots) or slots.measured_seconds < 6:
            time.sleep(0.2)
        own = sum(part for use, part in slots.now.items() if use != "idle")
        assert 0.5 < own < 1.5 and slots.now["idle"] > 1 and slots.now["other_jobs"] == 0
        assert job.explain().startswith("It is limited by ")
        events = json.loads(job.trace(seconds=2))["traceEvents"]
        names = {(event["cat"], event["name"].split(".")[-1]) for event in events if "cat" in event}
        assert names >= {("run", "put_and_nap"), ("wait", "saving")}
        with pytest.raises(allback.AllbackError, match="600 seconds"):
            job.trace(-1)
