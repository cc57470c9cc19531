# A package that both sides use is known or declared

## The problem

A main block called `z3.RecAddDefinition`, and its task got `sat` for `unsat`. `mimetypes.init`, `copyreg.pickle`, `time.tzset`, `mock.patch`, sympy's `distribute(False)` and an assigned `Fraction.__str__` stayed behind in the same way.
We took a call for a change [only if it was named like a setter](effects-of-calls.md), and then compared what it could reach. So all that we did not recognise passed. The guess also failed sound jobs:
one whose setter never ran, one that registered with a dispatcher through an alias, and a driver with `networkx.set_node_attributes`.

## The options

| option | outcome |
|---|---|
| More names of setters | Each round had found new ones, and none sees compiled state. |
| Compare each package's variables | Ordinary use of sympy, mpmath, z3 and `re` changed 10 of their 5,934 variables. It cannot tell a setting from a cache, and z3's definition is in none. We came back to it [for known packages](#from-doors-to-a-comparison). |
| Record calls with a profiler's hook | Not built. Python 3.11 would pay at each call, a debugger takes the hook, and a notebook may import allback last. |
| Refuse each package that both sides name | By reading, it refuses 19 of the 20 drivers below. |
| **The same, but for known packages** | 17 run unchanged, and 3 need one line. |
| Let no state travel | It is [`Program`](program-by-file.md), which each refusal names. |

## What was built

- **What the client may have run** (`_reach.py`) starts from the main block, the cells, and a script without tasks. It follows names through the user's functions, methods and the variables that a top has filled. It knows no conditions.
  Under a test runner, or after a lookup by name, each function counts that neither a task nor an import leads to. So does such a function with a decorator.
- **Lines after the `submit` do not count,** if no loop or second call can have run them. Many drivers check the answer with the same solver.
- **To name anything of an unknown package counts as a call.** A wrapper counts as what it imports, in both directions.
- **A known package is compared with a clean import** (`_package_state.py`), as told below.
- **z3 is not known.** Parsing a text or making a datatype can define things in its one context. Only `set_param` is exempt, since its whole effect travels.
- **Any seed counts.** We used to undo the generator's seeding to see whether it had a small seed and no draw. Now a task's draw fails after any `seed` that the client may have called.
- **A variable with a class that a package has made at run time** is poison. A changed `mp.clone()` used to fail even a job that never used it.

### The environment

No call shows what a child or compiled code reads. So a job fails if a changed variable differs on its worker, unless it uses only stateless modules of Python's.
The worker decides that as it loads the job, and not `submit`. Only there is it known whether an import sets the variable again, or the worker has the same value, as one of a `LocalCluster` has after an early `load_dotenv()`.
Variables that pytest, IPython and the like set for themselves are exempt, and so are counts of threads.

## Twenty drivers

`lab/drivers` has three each for numpy, scipy, sympy, pandas, z3 and python-sat, and two for networkx. A model wrote them once, knowing this design but before any had run, so they flatter it a little. The workers were started first.

| | unchanged | one line | failed |
|---|---|---|---|
| before | 19 | 0 | 1: `networkx_cliques`, for its `set_node_attributes` |
| now | 17 | 3 | 0 |

The lines are for `pandas.set_option`, for a formula that the main block builds with z3, and for `load_dotenv()`.

## Twenty more, and 68 attempts to break it

Another model wrote twenty drivers from the manual, before it had read this code or those drivers. Four draw plots, and two are for pytest. Each was compared with a run in one process.
**17 ran unchanged, 3 were refused with one line to add, and none was wrong.** The lines are for pandas' display options, for a formula that the main block builds with z3,
and for a unit test that uses z3 beside the test that submits. That test has really run first, and one line in `conftest.py` serves a whole suite. Our own 1,282 tests need one, for `ctypes`.

It then read the code, and wrote 68 scripts that leave state behind. 21 differed silently.

| cause | scripts | now |
|---|---|---|
| A task that is passed on was taken for one that is submitted. | 2 | `Task.__call__` records that it has run. |
| A function that is named once was taken for one that is called once, as in `map(main, ...)`. | 1 | That use must be a call. |
| A closure, a function that an import has registered, and a subclass were reached by no name. | 3 | They count. So do all functions of a module in which a name may be looked up. |
| Two imports under one name, and `getattr` with a written name, hid a door. | 2 | Each is followed. |
| A filter that makes an error of a package's warning was dropped, so `quad` returned a number for a divergent integral. | 2 | It is refused. |
| A door was missing: `os.putenv`, `set_start_method`, pandas' `options`, sympy's units, matplotlib's `rc`. | 5 | They are listed. |
| A private name, `numbers.Real.register`, `threading.stack_size`, sympy's sieve, and `tqdm.pandas()` | 6 | Open |

## From doors to a comparison

That table is of the first design. There a known package had *doors*, the names that lead to state which does not travel, and the user's texts were searched for those and for assignments.
All else passed, so the list could never be whole. And no text shows an assignment at a prompt, or what `tqdm.pandas()` does.

| option | outcome |
|---|---|
| List the harmless names of each package | numpy has thousands, and it needs a text too. |
| Refuse after code without a text, or after any unknown package | It refuses `import math` at a prompt, and each script that plots. |
| Take a snapshot when allback is imported | A notebook may import allback last, and later imports change other packages. |
| Compare on the worker | Each of a job's processes would pay up to 2 s, and another machine has other paths. |
| **Compare with the clean import that `submit` makes anyway** | Built. |

The clean import also imports the client's modules of known packages. Both sides then digest each variable and each attribute of a class, nine steps deep:
containers, objects, defaults, closures, buffers and what is registered with an abstract class. They do so only for the packages that the job uses, and those that these hold parts of, or a script that plots would pay 1 s for matplotlib.
If anything differs, a second clean import gets the settings that travel, and only what differs from both counts.

**The list is now of what may differ** (`HARMLESS`), so a name that it lacks costs a refusal with a line to add. We found the names by running the examples in the packages' own docstrings, but for those about settings, and then comparing:

| after | digests, with what it holds | differed without the list | with it | first time | again |
|---|---|---|---|---|---|
| 430 docstrings of sympy | 66,000 | 3,100 | 0 | 1.8 s | 0.09 s |
| 60 of scipy | 46,000 | 590 | 0 | 1.6 s | 0.08 s |
| 194 of pandas | 39,000 | 100 | 0 | 0.7 s | 0.05 s |
| 189 of networkx | 29,000 | 970 | 0 | 0.7 s | 0.05 s |
| 193 of numpy | 15,000 | 110 | 0 | 0.3 s | 0.02 s |
| 149 to 235 of mpmath | 21,000 | 450 | 0 | 0.5 s | 0.02 s |

Those are the runs that the list was fitted to, so other uses and other versions will meet refusals. The twenty drivers showed two more names, and a Jupyter kernel four. 17 drivers run unchanged, as before.
The times are processor time on a busy machine. A later `submit` only asks the collector whether each object that was met still refers to the same ones.

- **Compiled state** is asked for where a getter exists (`GETTERS`). Besides, a compiled function of `os`, `sys`, `codecs` and the like counts if the client names it, unless `COMPILED` lists it as harmless.
- **What a tool has put in place** is passed over: IPython, pytest, debuggers and `typing_extensions` all patch Python's modules. Our own wrappers in the clean import count as what they replaced, or a client's patch of `os.system` would pass.
- **An entry for a class of the user's or of an unknown package** is passed over in a registry, since each import of such a package registers some.

## The cost

On a busy machine, a project of 9,000 lines took 0.9 s of processor time at its first `submit` and 0.3 s at each later one. d30d071b took 0.4 s and 0.1 s.
To find what the client may have run is now skipped if the job uses only known packages, and no text names a seed or a compiled setter.
For another project of 9,000 lines, that cut the gathering of a later `submit` from 0.2 s to 0.1 s. A job with an unknown package still pays it.
The verdict is not kept: it rests on live values, such as whether a patch is still in place, and a loop may change those between two calls.

## Wrong guesses

- **That a local variable may be taken for its module's.** A test with a local `pickle` refused every job that pickled.
- **That the guess could be deleted.** Plans up to 7 have its digests, and the guard of single variables. Both stay for them, so the package has grown.
- **That the comparison would shrink the package.** It replaced the doors and the search for assignments, but is longer than they were. An unknown package still needs `_reach.py`.
- **That a task which the client names has run there.** Then every helper of every task counted. Only a call counts.
- **That code without a text should count for all that is loaded.** The line to add then had 40 modules. It counts for what the user's modules hold.

## What is left

A change is missed if neither a compared variable, a getter nor a text of the user's shows it. [A later check](what-became-a-rule.md) ended the seed and `os.putenv`, and made a rule of the rest.

- **A seed inside another package.** The client's generator and a clean import's always differ, since Python seeds each from the system. After a seed and one draw the state looks like any other.
  To fail every task that draws without a seed of its own would fail sound programs. To wrap `seed` misses a call before allback's import, and a reference that was taken earlier.
- **Compiled state without a getter,** changed inside another package, as by `os.putenv` or `codecs.register`. Only that package's code shows it, and to refuse each client that uses an unknown package refuses most.
- **A deliberate edit of what `HARMLESS` lists,** such as sympy's sieve, or of what lies over nine steps from any variable. The sieve grows at each `sympy.prime`, so to compare it refuses ordinary programs.
