# A worker's own output

## A pipe that nobody reads

Behind a stalled `ssh` or log collector, a task blocked in `print` for ever while its worker kept its lease. A job of 4 s had no verdict after 40 s, beside an idle worker.

| option | |
|---|---|
| A writer that drops, in our log and where we pass on a prover's output | It misses a Rust task's `println!`, a C library's `printf`, and child processes. |
| `O_NONBLOCK` | It is shared with every process that has the pipe or the terminal, and makes `println!` panic. |
| A pipe in place of descriptors 1 and 2, and a thread behind it | A crash kills the thread with the message still in the pipe, and that is the one line that anybody wants. |
| **The same with a process behind it** | Chosen. It also outlasts a restart. Output to a file gets none. |

To drop whenever a buffer is full would lose lines of any burst, even with a sound reader. To wait for a second at each write would let a reader of 4 KB a second set the job's pace.
So the relay has one second of patience, which waiting uses up and which each byte that is read renews by 4 µs. With a reader, 20 MB arrive whole. Without one, they cost a second.

## Logs beside a bank

Under `up`, 400 MB of printing filled a disk of 300 MB, and the bank on it stopped. A limit for each file does not bound the sum, with 4,000 workers or a log for every Slurm allocation. Pipes into `up` would
stop all nodes when it is paused, and miss Slurm's logs. So `up` watches the folder's total, and cuts the largest files in place. Its writers append, so they need not be told.
Between two looks, 50 ms apart, the total can overshoot by what tasks print in that time.

## The relay in figures

**Output that nobody reads stalls no task.** If a worker writes to a pipe, a socket or a terminal, a process called `output-relay` passes that on. It waits for up to 1 s, and then drops
  what the reader cannot take, and says how much. A reader that takes 250 KB a second misses nothing. Keep a log file of your own off a bank's disk.
