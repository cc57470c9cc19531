import math

import numpy as np
import pytest
from tasks import haggle, ranked

import allback


def test_integers_and_floats_meet_in_one_bound_and_keep_their_type(cluster):
    exact = -(2**62) - 1
    job = cluster.submit("mixed", haggle, [2.5, np.int64(3), float(exact), exact, math.inf])
    assert list(job.results()) == [(exact, None)]
    assert job.wait().bounds == {"least": exact, "most": math.inf}
    value, table = job.best("least")
    assert (type(value), bytes(cluster.map(table))) == (int, repr(exact).encode())
    assert job.best("other") is None
    assert cluster.run(haggle, [1, 0.5]).best["most"] == (1, None)


@pytest.mark.parametrize("value, words", [(math.nan, "ValueError.*NaN"), (2**63, "OverflowError")])
def test_what_is_no_value_is_refused(cluster, value, words):
    with pytest.raises(allback.JobFailed, match=words):
        cluster.run(haggle, [value])


def test_one_slot_runs_floats_and_integers_in_one_order_of_priority():
    priorities = [0.25, -1, 2, -0.5, math.inf, 1.5, 0, 1e-9, -math.inf]
    with allback.LocalCluster(1, modules=["tasks"], ship=False) as cluster:
        stamps = sorted(cluster.run(ranked, priorities).results)
    assert [priority for _, priority in stamps] == sorted(priorities, reverse=True)
