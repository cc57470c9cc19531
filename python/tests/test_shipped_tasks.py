"""Tests of what tasks can do, once more with the tasks shipped to workers that lack them."""

# ruff: noqa: F401

import pytest
from test_accounts import (
    test_a_file_is_removed_after_its_last_reference,
    test_a_scope_is_cancelled_alone,
    test_a_table_keeps_those_inside_it,
    test_continuations_add_up_a_recursion,
    test_scopes_nest_in_one_task,
)
from test_bounds import (
    test_integers_and_floats_meet_in_one_bound_and_keep_their_type,
    test_what_is_no_value_is_refused,
)
from test_shared import (
    test_a_ring_is_told_and_what_rests_on_it_is_provisional,
    test_a_table_in_a_result_is_shared_and_then_freed,
    test_misuse_is_named,
)
from test_tasks import (
    test_a_failed_verdict_has_the_traceback,
    test_a_reference_cannot_be_pickled_elsewhere,
    test_a_rerun_does_not_double_what_was_flushed,
    test_a_task_puts_tables_side_by_side,
    test_a_tree_is_counted_exactly,
    test_equal_keys_meet,
    test_no_exception_harms_the_worker,
    test_numpy_views_a_table_in_place,
    test_part_of_a_table_is_read,
    test_references_travel_inside_ordinary_arguments,
    test_results_come_back_as_they_were,
)

import allback


@pytest.fixture(scope="module")
def shared_cluster():
    with allback.LocalCluster(3) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    yield shared_cluster
    for job in shared_cluster.jobs():
        shared_cluster.job(job.name).delete()
