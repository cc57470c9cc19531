# A notebook's subclasses, cleared caches and changes to a database stayed behind

A tester of the clients found each of these jobs `done` with another answer than the notebook's. The tests are in `test_script_values.py`.

**Subclasses.** `__subclasses__` was looked for only in the notebook's code, and only its own classes counted as bases. Now the job's files and their classes count too.
What is registered with a module's abstract class is now one of its attributes. The cost is that a subclass which cannot be pickled has more jobs refused.
Left, and not tried: a task in a file, a subclass in a module that no task imports, and `register` of an abstract class that is Python's own.

**`cache_clear()`.** The worker's import filled a `functools.cache` with results of the old setting. Those that the notebook no longer has are now dropped there.
That goes for numbers and texts under plain keys, in a cache without a limit, in a job that is shipped. Other results may be objects that the import has interned.
A tester found that the search for caches compared types by `==`. With a metaclass whose `__eq__` raises, no change of that module travelled. It now compares by identity: `test_no_value_harms_the_import_of_its_module`.

**An object that cannot be pickled** was known by its identity alone. Now the rows changed in an SQLite database in memory count, and so do the numbers and texts that an import has put in a `threading.local` and that no module's function assigns.
Such a change has the job refused, also if that database is only a cache and not in `__stays_behind__`.
So do the assertions of a z3 `Solver` or `Optimize`, the number or text in a `ContextVar`, and a generator's place with the numbers and texts in its variables.
That too refuses jobs which would not have needed the change, and those whose solver rewrites its assertions when it is only asked, as z3's for `QF_FD` does.
Left: all others, such as other solvers, z3's options and objectives, and a generator that has only moved within what it draws from. Nothing general can read them, and to refuse every one that a notebook has reached would refuse locks, connections and solvers that were only asked.

**Not tried.** A module's list that is made of a set of texts has another order in each process with another `PYTHONHASHSEED`. To compare the worker's plain data with the client's would fail jobs whose modules note a time, a path or a host.
A constant that is hashed by its value arrives as a copy inside a notebook's variable, and a numpy view comes apart from its array.
