# Each of a prover's lines names its task

In version 1 of the protocol no line said which task it was for. A prover that said `error` and then `done`, as from a `finally`, so
[ended its next task](bugs/prover-late-line.md), and a job was `done` with work missing.

## What failed: finding out when a prover has said all

We did not want to change provers, so the worker tried to see that one could say no more. A tester broke each attempt.

| The fix | What got past it |
|---|---|
| Send the next task's first byte early, and wait until it is read | a filter or a thread that reads ahead |
| A second of silence after an `error`, and a look at a pipeline's stages | threads, event loops, `ssh` |
| See in `/proc` that every thread sleeps without a time limit; or else trust a new line, `begin` | an orphan, as from `system("solver &")`, and a handler of `SIGALRM` |
| Look for orphans among the children of the worker's ancestors, and replace their prover | that killed servers which later tasks needed |
| Let four provers' orphans live on | a successor waited for ever for a lock that an orphan had inherited |

That came to 600 lines. Java, Go and Node still got a new process for each task unless they said `begin`, and after `begin` an old child could still end the wrong task.

## The choice

A task begins `task N`, and each line about it begins with `N`. Every prover must change, by one sentence. An optional number would have kept all of the above.

Three cases need more than dropping the line. In each the prover is replaced:

- **A late question.** Whoever asked would take a line of the new task for its answer, and the bytes after a late `put` could be anything.
- **Half a late line.** A child with buffered output leaves `101 emit : "ab`, and `102 spawn …` is then the rest of that line. To drop it would lose a child in silence. So a dropped line must be a sound message, and must not have the running task's number in it. Numbers have nine digits, so that this hardly ever happens by chance.
- **A line without a number.**

Whose fault is that, or a crash? The worker used to work out whether the prover had read its task, which a filter hides. Now there is one rule: if a prover that has had another task fails before it says a line of this one, the task goes to a new prover uncharged.
There it is charged, if it was the cause. The price is one more run of a task that crashes without a word.

One look at `/proc` remains, on which no answer rests: whether [a pipeline has lost its last stage](bugs/prover-died-behind-a-filter.md).

No protocol can help a handler that takes the current number for an old task's line.

## What it gains

A binary tree of empty tasks in C, on one slot of a 32-core Xeon VM. Medians of three; the old build is a release and the new one is not.

| | µs a task |
|---|---|
| version 1 | 201 |
| version 1 with `begin`, which spares the looks at threads | 77 |
| version 2: no prompt, and no look for orphans | 21 |
| a bare round trip over a socket | 13 |
