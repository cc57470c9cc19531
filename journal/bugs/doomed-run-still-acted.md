# A run that was bound to fail still flushed, offered and took checkpoints

**What happened.** A task caught the error of a missing package and flushed. Its children were accepted, and the sound run's were dropped: `done` with 72 of 80 cases. A checkpoint inside `except` erased the use of poison. And a retry saw the states that a failed run had marked as seen.

**What found it.** A model that tested the clients.

**The cause.** Only `checkpoint` looked at the note that dooms a run, and looking cleared it. A process outlived its failed runs.

**The fix.** One check comes before each call whose effect may outlast the run. Nothing clears the note, and the process ends after the run. An unshipped process stays only if a new one would load other code. `limit` checks only for poison: with the whole check, a task that had edited its own file could set no limit.

**Cost.** An import after each run that fails.

**Regression tests.** `test_doomed_runs.py`.

**It also cured** a job that never ended, since views in `cx.kept` had filled the cache and each refused run was tried again in the same process.
