# Warm solvers

**The problem.** A search races four tactics, and the winner cancels the rest. Each process keeps a solver that takes 3 s to load.
An abandoned prover was killed within 0.1 s, and a Python process within 1 s, whatever it had loaded. So twelve goals took 28 s and 26 loads
if the losers were cancelled, and 12 s and 4 loads if they were not. Cancelling made the search slower.

**The rule** is that of renting skis: wait for as long as a new process would cost, and then kill. That costs at most twice the better choice.
The hard part is the cost. A solver is loaded inside some task, and a long run that loads looks like a long run that searches.

| How to know the cost | Outcome |
|---|---|
| An option, or a call by which a task says so | Not built. The default would stay wrong. |
| The time until the process greets | It is right for a prover that loads first, and counts. It misses all that is loaded later. |
| The process's age | Not built. A process that has loaded nothing would hold its slot. |
| A first run's time less a later one's | Not built. Proof times have a heavy tail, so that is mostly noise. |
| Runs that leave more children or memory behind, and the time at which `cx.kept` is filled | 13 s, and 7, 7, 10 and 7 loads in four tries. |
| **Those, and a run that has found `cx.kept` empty and has grown since** | 10 to 11 s, and 4 loads in each of three tries. |

These are from an unoptimised build on four busy cores.

**A wrong guess.** We took the four first runs to load side by side, so that all would have a solver when the first one wins. But one worker has run the job's first task,
and is half a second ahead. The others were killed at 2.7 s of their 3 s. Hence the last row.
A process that is killed as it loads also tells its successors that loading takes longer than it had. Otherwise one that joins a race of warm ones would stay cold.

**A race.** At first the cost was worked out anew at each look. A loader's child exits just before its result is stored, and for that moment the process seemed to have nothing. Now a grace never shrinks.

**Why `cx.kept` reports only that it is empty.** A subclass of `dict` could report each store, but would slow every cache and change what a pickle of it holds.
In `cx.kept[key] = load()` Python asks for the dictionary after the load, so the last time that it is found empty is the time of the load.

**Runs that never end.** A search that splits at a time limit abandons only long runs, and each wait is lost. So a type's waits thin out after two misses, down to one in 32, until one pays.

**The worker must know.** It restarts for a run that is stuck for 2 s. A run that is waited for on purpose says so at each look. The cap of 20 s keeps both the minute for a slot and the 30 s for tables.

**What it gets wrong.** Memory that an allocator keeps after a long search passes for something loaded, and costs a wait of up to 20 s. A small value that takes long to compute, in a variable other than `cx.kept`, is not seen.
Nor is a prover's first load after its greeting, until one such run has ended on that worker. Nobody tells a worker that a job is done, so the last losers of a shipped job still get their grace.
