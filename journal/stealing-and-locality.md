# Stealing against pushing, and where tables are

Both were measured with `lab/scheduling/run`: `search` with 600,000 tasks of 10 ms and depth 250, on 200 workers of 4
slots and 2 banks, on 16 cores of a machine that was busy with other work. The slots allow 80,000 tasks a second. Three
seeds, the variants in turn. Differences of a few percent are noise there.

## Stealing or pushing

One goal has to spread over every worker. **Stealing:** children stay where they were born; the bank sees who is short
and asks those furthest above their target to shed their shallowest tasks. **Pushing:** every child but the last goes to
the bank, which deals them out, and nobody is ever asked.

| | `search`, thousand tasks/s | logged | moved | `uts` T3, million tasks/s |
|---|---|---|---|---|
| stealing | 58, 69, 66 | 83% | 32% | 21.7, 21.4, 20.1 |
| pushing | 70, 70, 69 | 90% | 66% | 14.7, 14.6, 17.5 |

We expected pushing to lose everywhere. It did not: with 10 ms tasks it was a little faster and steadier, since most tasks
are logged anyway and nobody waits a round for a request to shed. It loses a quarter on tiny tasks, where a commit costs
thousands of tasks' time. It also moves twice as many tasks, and without shedding, whatever is queued behind a task that
takes an hour stays there. We keep stealing. Pushing only when tasks are long might get the best of both; we did not try it.

With one 43 ms task at a time on each of 400 workers, stealing kept 92.6% of the slots' time on first runs, over a run of
only 29 s including its start and its tail.

## Table locality

The starting design moves tasks "to where their tables already are". We built the cheap form: a spare task goes to the
worker that its newest table's id maps to, if that worker wants more, so that tasks which share a table meet.

| | MB fetched, by seed | thousand tasks/s |
|---|---|---|
| no affinity | 106, 134, 106 | 58, 69, 66 |
| affinity | 106, 130, 105 | 66, 60, 66 |

It saves at most 3%. Only 2 of the 32 points of moved tasks are the scheduler's to place; the other 30 go where their key
says. And one task in 1,000 reads a table, so the bank cannot know which references will be read. We left it out. A
program that wants locality can key by its table, and the runtime then does what it asks.
