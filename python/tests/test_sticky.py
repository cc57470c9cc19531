from collections import Counter

import pytest
from warm import lines, tactic

import allback


@pytest.mark.parametrize("ship", [True, False], ids=["shipped", "installed"])
def test_each_environment_has_one_worker_and_each_worker_as_many(ship, monkeypatch):
    # A few keys lie evenly only within a bank, and a large machine would get several.
    monkeypatch.setenv("ALLBACK_BANKS", "1")
    with allback.LocalCluster(3, modules=["warm"], ship=ship) as cluster:
        counters = dict(cluster.run(lines).counters)
        del counters["loads"]
        homes = dict(map(str.split, counters))
        assert ([*counters.values()], [*Counter(homes.values()).values()]) == ([70] * 6, [2] * 3)
        for env, worker in homes.items():
            later = cluster.run(tactic.options(key=env, sticky=True), env, 0).counters
            # A shipped job has processes of its own.
            assert f"{env} {worker}" in later and (ship or "loads" not in later)


def test_a_sticky_task_needs_a_key():
    with pytest.raises(ValueError, match="needs a key"):
        tactic.options(sticky=True)
