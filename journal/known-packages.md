# A package that both sides use is known or declared

## The problem

A main block called `z3.RecAddDefinition`, and its task got `sat` for `unsat`. `mimetypes.init`, `copyreg.pickle`, `time.tzset`, `mock.patch`, sympy's `distribute(False)` and an assigned `Fraction.__str__` stayed behind in the same way.
We took a call for a change [only if it was named like a setter](effects-of-calls.md), and then compared what it could reach. So all that we did not recognise passed. The guess also failed sound jobs:
one whose setter never ran, one that registered with a dispatcher through an alias, and a driver with `networkx.set_node_attributes`.

## The options

| option | outcome |
|---|---|
| More names of setters | Each round had found new ones, and none sees compiled state. |
| Compare each package's variables | Ordinary use of sympy, mpmath, z3 and `re` changed 10 of their 5,934 variables. It cannot tell a setting from a cache, and z3's definition is in none. |
| Record calls with a profiler's hook | Not built. Python 3.11 would pay at each call, a debugger takes the hook, and a notebook may import allback last. |
| Refuse each package that both sides name | By reading, it refuses 19 of the 20 drivers below. |
| **The same, but for known packages** | 17 run unchanged, and 3 need one line. |
| Let no state travel | It is [`Program`](program-by-file.md), which each refusal names. |

## What was built

- **What the client may have run** (`_reach.py`) starts from the main block, the cells, and a script without tasks. It follows names through the user's functions, methods and the variables that a top has filled. It knows no conditions.
  Under a test runner, or after a lookup by name, each function counts that neither a task nor an import leads to. So does such a function with a decorator.
- **Lines after the `submit` do not count,** if no loop or second call can have run them. Many drivers check the answer with the same solver.
- **To name anything of an unknown package counts as a call.** A wrapper counts as what it imports, in both directions.
- **A known package has doors** (`_known.py`): the names that lead to state which does not travel. A list of its harmless names would have thousands for numpy. The doors come from our knowledge of these packages, and are model-labelled. **A missing door is a silent wrong answer,** so a package gets on the list only if its global state is small and documented.
- **z3 is not known.** Parsing a text or making a datatype can define things in its one context. Only `set_param` is exempt, since its whole effect travels.
- **An assignment counts in any package,** unless its plain value travels or the package's own code is still in that place. So does a call that spells a target, as `patch("math.pi")` does, a method of a package's container, and a module that is passed on.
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

The list of doors will never be whole. That is the price of running 17 drivers unchanged, and the reason to use a `Program`.

## The cost

On a busy machine, a project of 9,000 lines takes 0.9 s of processor time at its first `submit` and 0.3 s at each later one. d30d071b took 0.4 s and 0.1 s.
Texts are parsed once. Resolving each name once for all passes cut a later `submit` from 631,000 calls to 374,000.
The verdict is not kept: it rests on live values, such as whether a patch is still in place, and a loop may change those between two calls.

## Wrong guesses

- **That a local variable may be taken for its module's.** A test with a local `pickle` refused every job that pickled.
- **That the guess could be deleted.** Plans up to 7 have its digests, and the guard of single variables. Both stay for them, so the package has grown.
- **That a task which the client names has run there.** Then every helper of every task counted. Only a call counts.
- **That code without a text should count for all that is loaded.** The line to add then had 40 modules. It counts for what the user's modules hold.

## What is left

A plain value that is assigned in a known package is missed if no text shows that: `known/programs/assignment_without_a_text.sh`.
Code that is written out in a string now counts as a text, which covers `%%time`. To refuse each known package after any other would refuse `import math` at a prompt.
An unknown package that only the client uses may patch a known one, as `gevent.monkey` does. To refuse each of those would refuse every script that plots.
