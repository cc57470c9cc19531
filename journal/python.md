# Python: how thin a layer can be

The target was 20 times Ray's rate on a tree of empty tasks, from a package that needs nothing else installed.

## Against Ray

`compare/run --only ray allback-python --tasks 50000 --depth 1000`, on the same 16 cores, three runs in turns. The machine
was heavily loaded by other work (a load average of 90 to 200 on 32 cores), which is why Ray's runs differ so much. Run it
again on an idle machine before quoting a ratio.

| tree of empty tasks | every run, tasks a second |
|---|---|
| Ray 2.61, driven | 1,169; 331; 4,951 |
| Ray 2.61, nested | 2,104; 511; 560 |
| allback, nested | 1,488,117; 1,469,789; 1,375,488 |
| allback, every task keyed to a random worker | 471,681; 449,711; 270,294 |

Our worst run against Ray's best is 278 times, or 55 times when every task is keyed. On a chain the medians were 2.3 ms a
hop against 4.7 ms.

## One hook, and no second path

A Python task is one ordinary Rust task type, `DynamicTask`: a name, some bytes and some references. Giving each function a
kind of its own would save its name in each payload, but `spawn`, `submit`, `scope` and `put_object` would each need an
untyped twin. As it is, none of them changed. Provers use the same type.

The interpreter lives in the worker's process, one process for each core. The prover protocol would have given crashes to
their tasks for nothing, but an empty task in C costs about 22 µs over it (300,000 on one slot in 6.4, 6.6 and 8.1 s), against
4 µs of CPU for one in Python. The price is that a segfault in an extension is a lost worker, and is never charged. Leases are
safe either way, since the thread that keeps them never takes the interpreter's lock.

## The thread state

Entering Python from a Rust thread makes a thread state, and leaving destroys it. Keeping one for each slot took a task from
15 µs of the worker's CPU to between 3.6 and 4.0 (500,000 tasks on one worker; three runs without, six with).

## References inside pickles

`TableRef.__reduce__` always raises, so no other pickler can copy a reference. Ours must get past that. In µs for a task's
arguments, the best of seven:

| | 2 integers | and a reference | 100 integers | and a reference |
|---|---|---|---|---|
| `persistent_id`, which is called for every object | 2.3 | 2.4 | 9.4 | 9.7 |
| `reducer_override`, which is not called for built-in types | 2.0 | 3.9 | 3.5 | 5.0 |
| **plain `dumps`, and if that raises, `reducer_override`** | 0.5 | 4.7 | 1.6 | 5.3 |

The last loses on the smallest tasks with references, and never grows by a Python call for each object.

Python frees a reference in a dead cycle only when it next collects, and an idle worker never does. That would leave tables
live for ever, so a worker collects every 5 s, or less often if that would take over 1% of its time.

## The command in the wheel

A local cluster needs `allback up`. Linking the command into the extension would have run every bank inside an interpreter.
maturin builds either an extension or a binary, so a short build backend builds the binary first and puts it in the package.

## Ctrl-C

The Rust client's calls wait out any outage, so polling with timeouts would have needed a second form of each. Instead each
call runs on a thread of its own while the caller looks for signals. `run` cancels its job on Ctrl-C, but waits at most 2 s
for that: a stuck cluster is the usual reason to press it. A test stops every node with SIGSTOP first.

## Details that the manual leaves out

[The manual](../docs/python.md) has what a user must do. These details hold too.

- A client that you do not close leaves the cluster when the program exits, also at Ctrl-C.
- A `--python` worker has one slot unless you give it more.
- The processes that a task forks end with the worker.
