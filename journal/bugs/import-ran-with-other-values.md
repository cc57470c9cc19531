# A worker's import ran with other values

**Found** by a model that tested the Python clients, with ordinary programs and no fault.

**How it showed.** The main block set `config.STEP`, and then imported the module whose top gives z3 a definition by it. The job found sat for unsat.

**Cause.** A worker imports all modules before it restores variables. Each statement at a module's top was taken to do there what it had done in the client.

**Fix.** A top that reads a name which has changed in another module counts as the client's own code, so the usual check refuses its use of an unknown package. It goes by names, and does not know whether the change came before the import. A value that reaches the top only through a function is still missed, and is a known issue.

**Test.** The case "a variable before an import" in `test_other_imports.py`.
