# What a notebook had changed before `import allback` stayed behind

**Found by** a tester of the [fix that has a notebook's changes travel](notebook-values.md#what-a-notebook-had-changed-in-a-module-stayed-behind).

**How it showed.** After `import rules`, `rules.N = 1000` and `import allback`, a task read the file's `1 + 1`, and its job was `done`. Only a variable with a literal was compared.

**Cause.** Python keeps nothing that says how a module began.

**Fix.** At a prompt, `_allback_early` notes a number for each variable at the end of each import of the user's, and for each attribute of the user's classes, functions and objects there.
It keeps no object and pickles none. What differs at `import allback` counts as changed. A fresh import in a child process would repeat the module's effects, and take each process id or time for a change. A refusal would meet every notebook that imports `allback` in a later cell.

**Tests.** `test_what_was_changed_before_allback_was_imported_travels`, and the one after it.

**Cost.** A prompt, a notebook or `python -c` of that environment spends up to about a second in all on this, even if it never imports `allback`. Scripts spend nothing.

**What is left.** The insides of an installed package's object are not looked at, since they may change by themselves. After a million objects, after a reload, and without the `.pth` file, only literals are compared.
Changes to installed packages stay behind, since nothing tells them from those packages' own state, which has their threads and files: `known/programs/notebook_changes_a_module.sh`.

**A tester of the fix** found that, in programs that never import `allback`, the survey ran a lazy proxy's `__dict__` property, and copied arrays of up to 256 MB. It now does neither, unless an array is not in C's order: `test_a_prompt_without_allback_neither_runs_a_proxy_nor_copies_an_array`.
