"""Ray. No task blocks in `ray.get`, which would take a new worker process for each waiting parent."""

import ray

from rivals import CORES, children, measure

# The dashboard's record of each task costs Ray time, and nobody reads it here.
task = ray.remote(enable_task_events=False)


@task
def expand(node, size):
    return children(node, size)


@task
def spawn(node, size):
    return [spawn.remote(child, size) for child in children(node, size)]


@task
def step(done):
    return done + 1


@task
def hop(left):
    return [hop.remote(left - 1)] if left > 1 else []


def driven_tree(size):
    tasks, level = 0, [0]
    while level:
        tasks += len(level)
        replies = ray.get([expand.remote(node, size) for node in level])
        level = [child for reply in replies for child in reply]
    return tasks


def nested_tree(size):
    return count(spawn.remote(0, size))


def driven_chain(size):
    done = 0
    while done < size:
        done = ray.get(step.remote(done))
    return done


def nested_chain(size):
    return count(hop.remote(size))


def count(root):
    """Waits for a task and all its descendants, each of which returns its children's futures."""
    tasks, level = 0, [root]
    while level:
        tasks += len(level)
        level = [child for reply in ray.get(level) for child in reply]
    return tasks


if __name__ == "__main__":
    ray.init(
        address="local",
        num_cpus=CORES,
        include_dashboard=False,
        log_to_driver=False,
        object_store_memory=1 << 30,
        _node_ip_address="127.0.0.1",
    )
    measure(driven_tree, nested_tree, driven_chain, nested_chain)
    ray.shutdown()
