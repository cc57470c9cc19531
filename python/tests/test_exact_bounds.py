"""A bound's value is the one that was offered, or else the offer fails."""

from decimal import Decimal
from fractions import Fraction

import numpy as np
import pytest
from tasks import Structural, call

import allback


@pytest.mark.parametrize("value", [Fraction(2**60 + 100), Decimal("0.1")])
def test_a_value_that_no_float_has_is_refused(cluster, value):
    with pytest.raises(allback.JobFailed, match="would be rounded"):
        cluster.run(call, allback.Context.offer_min, "cost", value, "tour")


@pytest.mark.parametrize(
    "value", [Fraction(1, 4), Decimal("0.25"), np.float32(0.25), Structural(1, 4)]
)
def test_a_value_that_a_float_has_is_taken(cluster, value):
    job = cluster.submit(f"exact-{value!r}", call, allback.Context.offer_min, "cost", value, "tour")
    job.wait()
    assert job.best("cost").value == 0.25
