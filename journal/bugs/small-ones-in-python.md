# Small ones in Python and provers

**Found by** a tester of the Python client.

| what showed | cause | now |
|---|---|---|
| A put of `/proc/cpuinfo` made an empty table. | Such a file says that its size is 0. | An error at the call. |
| A result of 24 lists that share their parts took its worker to 2.3 GiB. | Plain data was written out in full before it was measured. | Beyond the size of a result it is pickled, which keeps what is shared. |
| A shipped prover that greeted with `go@2` and said `spawn go@2` waited for ever. | With its version, the name was not found among the program's own. | It is. |
| Inside `with cx.scope`, an oversized `spawn` raised only at the block's end. | Members are collected until then. | It raises at the call, unless it is only just over. |
| A forked child hung in a call of its parent's client, or as it asked for a table's size in a shipped task. | It lacks the threads that answer. | An error at the call. A tester of the fix found that that also refused tables that are cached, so `map` and `read` get 2 s to try. |
| After Ctrl-C, the job of a `run` on another thread went on for ever. | Only `KeyboardInterrupt` discarded it. | So do closing its client and the program's end. |
| A program that ended while a thread was in a call died of SIGSEGV. | Python unwinds a thread that comes back to it too late. | The end waits until those have left their calls. A tester of the fix still crashed it with one that was connecting: that call ends too, and a thread that would come back too late stays away. One that kept opening clients still crashed one end in ten, so from then on only the thread that ends the program may open one. |
| A `run` that another exception ended, as from an alarm, left its job running. | Only Ctrl-C and `SystemExit` discarded it. | Any does, until the job is done. |
| The job of a `LocalCluster` that was in no variable never ended. | The cluster was collected. | A job keeps its client. |
| A notebook's repeated `submit` was refused if its task used a class. | cloudpickle gives each class a random name. | They go without one. |

**Tests.** `python/tests/test_odd_uses.py`, and `programs::a_shipped_prover_may_spawn_its_own_type_with_its_version`. The crash at the end shows only with the wheel that is published.

**Cost.** A program's end waits up to 2 s for such jobs to be cancelled.
