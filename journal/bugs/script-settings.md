# A script's settings and command line did not reach its job

**What happened.** A script set `work.DEPTH = 9`, and its job was `done` with the file's 1. So was that of a script whose top had `DEPTH = 9 if "--deep" in sys.argv else 1`.

**What found it.** A tester of the clients.

**The cause.** Only a notebook's modules were watched, and a worker imported a script with its own `sys.argv`.

**The fix.** `_script.py` finds the variables of modules that the script's text assigns to or adds to, and notes their plain data at the import. If one differs at `submit`, the job is shipped with it.
What the top of a script with tasks does is left to the worker's import. If the job cannot be shipped, the call raises. It only warns of what the script's top has set, since workers may have been given the script.
If the import of a job's files names `argv`, `parse_args` or `parse_known_args`, a `LocalCluster`'s workers and a shipped program get the script's arguments.

**Tests.** `test_script_values.py`.

**Cost.** Such a job is shipped, and so lacks the data files beside its modules, or is refused, even if no task needs the setting. `__stays_behind__` spares it that.
A `submit` is not the same as an earlier one if such a setting differs, or if it is shipped with another command line that its files read.

**What is left.** None of these was tried:

- A change through a function, or inside a class or an object, and a value that is not plain. To watch all, as in a notebook, would ship or refuse the job of every script that has filled a cache.
- A setting is made after the worker's imports, so what another module has made of it as it was imported is as before.
- The top of a script with tasks is taken to have run in the workers, though they may not have been given it.
- Workers that were started with `--python` keep their own command line. To ship or refuse every job of a script that reads one would harm those that read only the cluster's address there.
