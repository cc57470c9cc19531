import pytest
from eating import each, eat

import allback


@pytest.mark.parametrize("ship", [True, False])
def test_tasks_take_turns_and_only_one_that_fits_nowhere_fails(ship, monkeypatch):
    monkeypatch.setenv("ALLBACK_TASK_MEMORY", "300MiB")
    sizes = [180, 40, 180, 180, 40, 180]
    with allback.LocalCluster(1, slots=4, modules=["eating"], ship=ship) as cluster:
        fitting, hog = cluster.submit("fitting", each, sizes), cluster.submit("hog", eat, 1000)
        reason = hog.wait(check=False).reason
        assert "eat`" in reason and "a worker with 300 MiB" in reason
        assert fitting.wait().counters == {"mib": sum(sizes)}
