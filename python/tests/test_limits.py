"""A job that makes too much of something fails and says so."""

import pytest
from tasks import call, count_to, nest_scopes

import allback


def test_the_most_counters_are_exact_and_one_more_fails_the_job(cluster):
    assert len(cluster.run(call, count_to, 1024).counters) == 1024
    with pytest.raises(allback.JobFailed, match="over the limit of 1,024 counters"):
        cluster.run(call, count_to, 1025)


def test_scopes_nest_in_one_task_only_so_deep(cluster):
    cluster.run(call, nest_scopes, 100)
    for scopes in [101, 200_000]:
        with pytest.raises(allback.JobFailed, match="ValueError: .* limit of 100 scopes"):
            cluster.run(call, nest_scopes, scopes)
