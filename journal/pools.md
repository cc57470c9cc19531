# Pools, and tasks by name

## The problem

A search on eight CPU workers asks a model on a ninth. To spawn that task, Python had to import it, and then every worker served it: two jobs of two failed with "no GPU here".
With a shipped program there was no way round at all, since all its tasks have one type. Nor could Python spawn a Rust task.

## Where the pool goes

| | costs | |
|---|---|---|
| a field of the label | a byte on the wire for every task, and a test wherever kinds are matched now | |
| `--only TYPE` on workers | nothing | It cannot divide a shipped program, and each CPU worker must list all other types. |
| **part of the kind** | nothing | A type in a pool is one more type, which only that pool's workers list. |

So loans, retries, strays, the disk, stops and suspensions needed no change. A checkpoint did, since its rest gets a new kind.

A kind is a hash, and a bank cannot read the pool from it. So the type's listed name has it, as in `score (pool gpu)`, and a bank keeps the last 256 such names of workers that have gone.
Without that, a pool that had shrunk to nothing would vanish from the gauge that is to grow it again. A suspended copy has no such names.

## A pool's workers run nothing else

In Ray a GPU node takes ordinary tasks too. Here a model's worker may have 64 slots on few cores, and a child stays with its parent, so it would soon hold most of the search.
`--pool gpu,default` gives the other behaviour. For the same reason children do not inherit a pool. The first test of a Rust task by name tripped over that: its leaves waited for a worker in `default`, and the warning said so.

One such worker makes a cluster mixed, which used to cost the main job two things. Batches of children were unpacked unless every worker knew their type, and workers passed each other no tasks for priority or fairness.
The first now needs only some worker, and the second only that the workers of `default` are alike.

## What crossing costs

A task for another pool goes through its bank. In a line of empty tasks that changes pools at every step, one takes 2.0 ms in Rust and 1.7 ms in Python. With many lines, one bank passes 270,000 a second.
A beam search that made its own batches of 59 took 5.1 s, of which its model slept 3.4. All are single runs of the dev profile, on four cores of a busy machine.
The main job was not timed beside a pool.

## Tasks by name

Rust's shape is a hash of a traced type, which Python cannot make. JSON names its fields, and every worker already read it strictly for first tasks, so any task may now be in JSON.
One that has flushed is kept to its reader's version at any depth. A prover's arguments are no JSON and say nothing of themselves, so that is named with its version.

## What the port had to add

These figures are from [5ad6e15e](unlanded-work.md). Since then a repeated flush is compared with the first by its children's values, and the worker chose how to read a child by its kind.
A pooled Rust task would have passed for a dynamic one, JSON for postcard, and a pooled shipped child's program would have counted as one of its tables.
To match the 16 bits of a kind's name would mistake one type in 65,536. So a thread notes each kind's form when it first spawns that kind.
