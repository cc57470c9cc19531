"""allback's side in Python: the rivals' tree and chain, as they are. Nothing is batched by hand."""

import allback
from forms import CORES, children, measure


@allback.task
def spawn(cx, node, size):
    for child in children(node, size):
        cx.spawn(spawn, child, size)


@allback.task
def scatter(cx, node, size):
    for child in children(node, size):
        cx.spawn(scatter.options(key=child), child, size)


@allback.task
def hop(cx, left):
    if left > 1:
        cx.spawn(hop.options(key=left), left - 1)


def nested_tree(size):
    return cluster.run(spawn, 0, size).tasks


def keyed_tree(size):
    """Each task goes to a random worker, so nearly all are logged and moved."""
    return cluster.run(scatter, 0, size).tasks


def keyed_chain(size):
    return cluster.run(hop, size).tasks


def warm_tree(size):
    """Jobs of a `Program` share their processes, as the rivals' do. The others each start their own."""
    return cluster.run(allback.Program(__file__).spawn, 0, size).tasks


def warm_chain(size):
    return cluster.run(allback.Program(__file__).hop, size).tasks


if __name__ == "__main__":
    with allback.LocalCluster(CORES) as cluster:
        measure(nested_tree, keyed_tree, keyed_chain, warm_tree, warm_chain)
