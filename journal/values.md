# A value arrives as it was, or is refused

Eight known wrong answers had one cause: a value was copied by whatever its pickle said, and nothing asked whether the copy would behave alike. [Stored hashes](kept-hashes.md) and [paths](two-paths-of-a-file.md) have their own pages.

## What stayed behind fails at its name

`type(FACTS) is sqlite3.Connection` was false in a task, since Python calls no code of a value for `type`, `is` or `callable`. We had thought that nothing could be done. But to find a name, a dictionary must compare it with its key.
So the key of a poison is a subclass of `str` whose `==` fails the task, unless the instruction stores, deletes or only tests that name. That works for modules, instances and dictionaries. A class's poison is a descriptor. In any other container, it poisons the whole variable.

| option | why not |
|---|---|
| Delete the variable | `NameError` can be caught, and `globals().get` finds nothing. |
| Refuse the job | It stops each program that has an unused connection. |
| Poison every variable that has such a part | One open file among a command line's options would take all the others along. |
| Guard every poison | Python does not specialise lookups in a dictionary with such a key: a recursive `fib` took 14% longer. Nearly every script has an unused `cluster`. So only names that the job's code may look up are guarded. |

A loop over `values()` looks up no name, and one over the keys finds the very key, which is not compared. `isinstance` fails there, but `type(it) is Rule` was false, so a script that gathered its axioms from `globals()` had none.
Now the key's `__hash__` fails the task too, and a class's poison has such a key as well.

### Loops

We first judged loops by words: code with `type` and `values` lost each dictionary with poison, and each function with `globals`. That missed the `vars` of a module or a class, a helper that is handed the dictionary, `inspect.getmembers`, and the search for a name by `it is x`.
The wrong guess was that words must tell *which* dictionary a loop has. Only the running loop knows that.

So a job's process replaces `dict.values`, `items` and `popitem`. Each fails the task if its dictionary has poison under a guarded name. That covers modules, classes, instances and plain dictionaries alike, and their copies. A dictionary of which a view has travelled is lost whole.

Words decide only whether to guard: if the job's code has a way to examine a value without asking it. Those are `type`, `id`, `is` with anything but a constant, and a pattern of a sequence or a mapping. A package's code is not searched for them, so an unknown package counts as having them.
The methods stay as they are unless some name is guarded too, which an unused `cluster` is not. Otherwise `items()` takes 200 ns instead of 40, and 35 more for each further name.

| option | why not |
|---|---|
| No stand-in in the dictionary | A loop would pass over the value without a word. |
| Refuse by words | `vars(self).items()` in a `__repr__` looks like any other, and nearly every script has poison. |
| Give those dictionaries a subclass | `type(vars(it)) is dict` would be false, copies would escape, and Python would not specialise the module's lookups. |
| Fail every such loop | It stops each script that gathers its rules from `globals().items()` by their names, beside its `cluster`. |

## Views

cloudpickle copies the items of a `MappingProxyType` or a `keys()`. Their part is now the dictionary itself, so they share its fate. A subclass of `ndarray` is a view of its base, as a plain array was.
Any other view is opaque unless it alone holds what it shows, or that is read-only. To refuse all views would stop every dataclass, whose fields have proxies, and every array that compiled code has returned.
Digests of plans up to 7 lack these parts, so `Parts.knows_views` leaves them out there.

A plain result that has a list twice is pickled. An interned text in a variable is interned again. In arguments and results, views and interned texts are what `pickle` makes of them, as they are under `multiprocessing`: a `Pool` also parts an array from its slice, gives a text that is not interned, and refuses `keys()`.

## A script's name

A job imported `queens.py` as `queens`, so a table that was keyed by `cls.__module__` missed. To rename its classes afterwards would leave what the import had made of that name.
So the script runs with `__name__ == "__main__"`, and each test of `__name__` is compiled with the file's name instead. A guard that gets the name in another way, as `run(__name__)` does, runs its block up to the first `Client`, which refuses. A function with such a test then differs from the client's, and so is sent.
A result that names `__main__` has the script's name after its pickle, so another script still finds those classes by importing it.
