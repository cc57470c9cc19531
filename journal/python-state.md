# A Python job's state

## The problem

A task runs in another process than its client, and people expect it to see what the client sees: a setting that the script has changed, a notebook's class, the file as it was at `submit`.
We used to work that out from evidence. A `.pth` hook hashed modules as they loaded, a script's source was searched for assignments and setters, generators were sorted into seeded and unseeded,
and all of it decided whether to ship. That came to 3,630 lines. Each [bug](bugs/python-ran-other-code.md) [added](bugs/script-settings.md) [a rule](bugs/notebook-seeds.md), and 20 of the 24 known wrong answers were still Python's.
The cause was common to all: where no rule applied, the answer was "nothing has changed".

## The options

Each was tried as a prototype on 84 small programs, with a forked child as the judge. Many were written to break the old code, so they do not stand for ordinary use.

| | right | an error | silently wrong |
|---|---|---|---|
| the old code | 42 | 13 | 29 |
| Ray 2.61 | 46 | 3 | 35 |
| Dask 2027.1 | 36 | 3 | 45 |
| cloudpickle's `register_pickle_by_value` | 31 | 19 | 34 |
| all modules by value, and no import | 47 | 13 | 24 |
| compare with a clean import, and refuse a difference | 44 | 29 | 11 |
| **compare, and send or poison a difference** | 56 | 18 | 10 |
| an image of a forked process | 82 | 1 | 1 |

Without an import, all that an import does to other packages is lost, such as `mp.dps = 40`. To refuse every difference turns away `config.N = 9`, and saves no code, since notebooks need the same pickler. It lives on as `ship=False`.
The image wins the table and cannot be used: every process draws the same random numbers, a library that has started threads hangs, every key in the client's memory travels, and machines must be alike down to their kernels.

## What was built

Each variable is digested in the client, in a clean import on the client's machine, and in each of the job's processes. Where nothing is known about a value, the answer is now poison.

- **An object's place** is the variable that first reaches it. What is sent refers to the places of what is kept, so `is` holds, and a variable that shares an object with a changed or poisoned one shares its fate.
- **The walk is in Rust.** The prototype went through a pickler with a callback for each object, and needed 5.8 s for a million lists. It also overflowed the stack on deep values.
- **The hash secret travels** by a preloaded library that answers Python's first request for 24 random bytes. To overwrite the secret later breaks the interpreter. The library is a crate of its own, since the extension would have replaced `syscall` for its own threads too.
- **The clean import reads the original files,** which saves unpacking them. An edit in between cannot do harm: the job's process then differs from the clean import, and that is poison.
- **Notebooks send what the code names.** All else is poison and not missing, so an oversight is an error. To send everything would ship gigabytes and passwords.
- **A repeated `submit`** is known by a digest of code and variables, since the program's bytes now differ in each run. If any variable differs from the clean import, a second one tells a start time from a setting.

### Which files

| rule | why not |
|---|---|
| only imported modules | `glob("*.cnf")` is empty in a task, and nothing says so |
| the whole folder, with an error past a limit | a notebook in a home folder cannot run, or sends that folder |
| **a small folder whole, and otherwise its code** | a folder that grows past the limit starts to fail, but by name |

What stays behind has [placeholders](placeholders.md). At first hidden files and caches were simply left out, and a task took them for missing.
Root ignores modes, so a job's process gives up `CAP_DAC_OVERRIDE`. It cannot give up `CAP_DAC_READ_SEARCH`, since its Python may lie in another user's home. A read-only mount needs a right that containers lack and that `up --tls` takes away.

### What is compared

An object was first compared by its pickle. But `__getstate__` is written to leave things out, so a change to those was lost. The user's objects are now taken apart by their real attributes, and a package's by its pickle and its public attributes that hold plain data.
The user's `__reduce__` is asked only for an object that keeps its own hash. A container that a package's variable holds too must stay that object, so its contents are a variable of their own, and are put back in place.
Of 19 more cases that were then written against this, 8 were wrong. So what is added to `builtins`, and an object that stands in for a module, count as the user's variables too. A logger's level stays state inside a package.

### Which modules

A process once imported every module with `@task` that any function might import, in case it got such a task. Those imports then acted on a job that never asked for them.
Now it imports what the client had. A task of any other module carries that module's name after its arguments.

## What it costs

Seconds for a notebook's job of one task on a local cluster, on four cores of a busy machine. The later figures are medians of three. The old code's are from the trial of the prototypes, on other cores.

| its module has | the first `submit` | a later one, with the clean import remembered | the rest of the job | the old code's `submit` and rest |
|---|---|---|---|---|
| one list | 0.17 | 0.03 | 0.29 | 0.03 and 0.19 |
| an array of 200 MB | 0.77 | 0.24 | 0.77 | 0.21 and 0.95 |
| a million lists | 3.0 | 0.77 | 2.4 | 5.1 and 1.5 |

A job's interpreter starts twice, since the first one only reads the hash secret. The worker could set that itself.

## Wrong guesses

- **That `stat` of a folder which has stayed behind should fail.** Nearly every job failed, since paths are resolved through their parents. Our own search for installed packages listed those too.
- **That a program's digest in its task's name was enough for a repeat.** The payload also has each table's length, so a log that had grown made another job. Tests with equal lengths passed.
- **That poison is harmless until a task uses it.** A bound method of a poisoned generator is looked up as it is unpickled, and failed jobs that never drew.
- **That only values matter.** Code is restored before data, so `vars(cls)` and `globals()` came out in another order.
- **That code before data is order enough.** A hash may need a later variable, and from Python 3.14 on a method's annotations lead to its class's data. Sets then missed their own members, so each is now checked at the end.
- **That a module without a spec is a package's.** A user's hand-made module, a stand-in for another, or a file that was loaded under a second name went by name, so tasks found it as the import had left it. To send it by value would leave the old one in `sys.modules`. So its variables are now compared and sent like any module's. Cython and torch make such modules too, hence only those count that have one of the user's files, or that one of the user's variables holds.
- **That a base's pickle shows all of an object.** Those of `defaultdict` and `ndarray` drop a subclass's attributes, so a changed one compared as equal. They are now added to its parts.
- **That a package which a worker lacks fails its tasks by itself.** A function that catches `ImportError` took its other way, and gave another answer. A last finder now fails the task if the job's code imports a name that only the client has.

## What is left

- Of 42 cases that were written against this code to make a task differ from its client, 22 did. All are mended or under a stated rule.
- State inside an installed package does not travel. Ordinary use of sympy, mpmath, z3 and `re` changed 10 of their 5,934 variables, so a comparison would raise false alarms.
- Poison cannot see `is`, so [its name is guarded](values.md) too. Variables that only name a constant or another variable's object get the client's value.
- A random generator of a class that we do not know is copied like any other object.

## Details that the manual leaves out

[The manual](../docs/programs.md) has what a user must do. These details hold too.

- Arguments and results are copies, as `pickle` makes them, but sympy's objects are not evaluated again. A changed variable is copied with all attributes of your objects, whatever their `__getstate__` leaves out. Addresses, hashes of classes and of `None`, and the order of sets are not kept. **Give a class that stores its hash a `__reduce__`.** Without that, only a hash of texts and numbers is accepted, only within its job and its client, and slowly unless it is a plain `hash((name, args))`.
- A known package's variables, but for caches, are compared with those of a clean import, whichever code has changed them. For any other package, every loaded test counts as having run under pytest.
- Compiled code or a known package can sort a dictionary's values by `type` or `is`, and so pass over a value that could not travel.
- To see what you have changed, `submit` imports your modules once more, in a new process and a read-only copy on your machine. It does so again only after a change to your files or environment, or to check a known package that differs.
- The copy has one path on every machine. A `Path` into it equals yours to the same file, and so does its text in a tag or a statement. In a result you get yours.
- A variable of the environment that your code sets by name travels if the job's code names it, or if its value is a number below 1000 or is written out in a file that the workers import.
- Two tasks cannot have one name. Only a reload, or a notebook's new definition of the same function, replaces a task.
- Of a large folder, the code that travels is its Python files, compiled extensions and libraries, and each package by the same rule.
- When a task opens a placeholder, the job's other runs on that machine start again, uncharged.
- Every name in the client's folders and project travels as a placeholder, at any depth. Of hidden folders, virtual environments, caches, `node_modules` and all outside the project, only the nearest names travel. The rest are links, and to follow one fails the task too.
