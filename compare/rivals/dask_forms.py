"""Dask. The tree is only driven: one `map` for a whole level is its cheapest way to submit tasks."""

import uuid

import dask
from distributed import Client, Queue, fire_and_forget, get_client
from forms import CORES, children, measure


def step(done):
    return done + 1


def hop(done, size, mailbox):
    if done == size:
        Queue(mailbox).put(done)
    else:
        fire_and_forget(get_client().submit(hop, done + 1, size, mailbox))


def driven_tree(size):
    client, tasks, level = get_client(), 0, [0]
    while level:
        tasks += len(level)
        replies = client.gather(client.map(children, level, size=size, pure=False))
        level = [child for reply in replies for child in reply]
    return tasks


def driven_chain(size):
    client, done = get_client(), 0
    while done < size:
        done = client.submit(step, done, pure=False).result()
    return done


def nested_chain(size):
    mailbox = Queue(uuid.uuid4().hex)
    fire_and_forget(get_client().submit(hop, 1, size, mailbox.name))
    return mailbox.get()


if __name__ == "__main__":
    # Holding tasks back at the scheduler saves memory, which empty tasks do not need.
    dask.config.set({"distributed.scheduler.worker-saturation": float("inf")})
    with Client(n_workers=CORES, threads_per_worker=1, dashboard_address=None):
        measure(driven_tree, driven_chain, nested_chain)
