# The wrong answers that had become rules

The manual had four rules that nothing checked, and the journal a dozen more limits that were wrong answers by another name. We tried those of Python again on real processes, each as a small program whose job was compared with its own process.
The rules are gone from the manual. What is still wrong is a [known issue](../docs/known-issues.md#wrong-answers), or is the same without allback.

| case | what we saw | what came of it |
|---|---|---|
| A retry sees what a failed run left in `cx.kept` or a global | Not in Python, whose process ends after a failed run. | Rust's `cx.kept` is shared by runs that are still going, so it cannot be dropped for one. Not tried there, and unchanged. |
| A solver is stopped by a signal, and its task takes that for "no proof" | [The same without allback](a-programs-own-bugs.md). | Unchanged. A sound task that stops its own solver looks the same. |
| A known package's cache is edited | An assignment was refused, but not a call such as `update`. | Both are refused. |
| The same, by a package that only the client uses | One factor for two. | [Open](../known/state/package_fills_a_cache.py). To compare that cache refuses each client that has called `factorint`. |
| sympy's sieve is edited | The job failed, and named it. To extend it changes no answer. | Nothing to do. |
| A package registers a codec | The task raised `LookupError`. | Nothing to do. |
| A package seeds under another name | `import seed as` was not searched for. | It is, and a draw fails. A computed name is still missed. |
| Compiled code passes over poison | null for a path. | [Fails now](bugs/json-passed-over-poison.md). |
| An earlier release's job has a stale hash | "no proof". | [Made anew, or named in the log](bugs/old-job-kept-a-stale-hash.md). |
| Two variants under `untagged` write the same | Not run. | Unchanged. Their bytes are equal, so only a new format could tell them apart. |
| A prover's timer says `done` for a later task | [The same without allback](a-programs-own-bugs.md). | Unchanged. |
| An array and its slice are arguments, or a number is made by `id` | They are parted, and it is stale, as with `pickle`. | Unchanged. To refuse views refuses each row that is passed beside its matrix, and only a later write would be wrong. |
| With `ship=False`, a worker has another text of a third module | The tests of `test_right_code.py` and `test_long_lived_workers.py` have it refused. | We wrote no new case. |
| A `Program` does not get `mp.dps = 40` from its client | It had 15 digits. | Unchanged: that is what a `Program` is for. A refusal would stop each client that checks an answer at a higher precision. |
| Under `ulimit -v`, a task is charged for earlier ones' memory | Not in Python. All 80 goals that leaked 30 MB each under 700 MB were done, since the retry has a new process. | Not tried for provers. |
| A task's own `du` from above its copy | Not run. | Unchanged. |
| Serde code reorders a list | Not run. | Unchanged. |

## Refusals that stay

| case | why |
|---|---|
| A variable that differs at each import, though the main block has replaced it | A time that was replaced cannot be told from one that was not, but by a new search of the user's code. To send it always would also send `hash(Term)`. |
| A mask that `__hash__` hands out | It cannot be told from a stale hash. |
| A list that is made of a set, in a repeated flush or `submit` | Its order may mean something. |
| A crashed worker comes back into an edit | To keep its old texts would also undo a restart that is meant to load the edit. |

A small folder still travels whole, with any secret in it that is neither hidden nor a private key, and so does the command line. To leave files behind by their names would fail sound jobs and still miss most secrets.
