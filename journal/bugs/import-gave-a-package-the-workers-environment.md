# An import gave a package the worker's environment

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** `STEP=5 python main.py` gave that number to z3 and an assumption to sympy. The workers lacked it, and the job had sat and `Abs(x)`. So had one whose main block set the variable before an import.

**Cause.** The worker poisoned the name `STEP`, which the import had already used. A variable of the environment that travels was set only after the imports.

**Fix.** The job fails where a variable differs that a top reads, if the statement or what it fills is used by a top that also uses one of the job's packages. A read inside a function, or by a computed name, is still missed.

| option | outcome |
|---|---|
| Fail for any variable that differs between imports and that a top reads | An unseeded `default_rng()` would fail every job of its script. |
| Give the clean import the environment from before the main block | A `LocalCluster` that is started after the change would then differ from it, and sound jobs would fail. |

The checks that waited for a task to read or expand a changed variable are gone, about 60 lines. Since plan 8 they served only tools' variables. A job now fails at its start if it names one. So a job of d30d071b no longer notices a read by a computed name.

**Test.** The cases "the environment before an import" and "an environment that the worker lacks" in `test_other_imports.py`. Two more there pass it through a module, and keep it to the client.
