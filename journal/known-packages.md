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

The search costs a project of 10,000 lines about 3 s at its first `submit` and 0.8 s at each later one, on a busy machine.

## Wrong guesses

- **That a local variable may be taken for its module's.** A test with a local `pickle` refused every job that pickled.
- **That the guess could be deleted.** Plans up to 7 have its digests, and the guard of single variables. Both stay for them, so the package has grown.
- **That a task which the client names has run there.** Then every helper of every task counted. Only a call counts.
- **That code without a text should count for all that is loaded.** The line to add then had 40 modules. It counts for what the user's modules hold.

## What is left

A plain value that is assigned in a known package is missed if no text shows that: `known/programs/assignment_without_a_text.sh`.
An unknown package that only the client uses may patch a known one, as `gevent.monkey` does. To refuse each of those would refuse every script that plots.
