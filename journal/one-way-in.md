# One way in

## The problem

A model that tested the clients found 18 wrong answers without any fault. Half were a second way to submit that lacked what the first had, and six were in `Program`, which the manual calls exact.
The contract's tests went only through a plain `submit`, from a script or a notebook.

## What is shared now

| | before | now |
|---|---|---|
| Layout | Whole paths for shipped tasks. The folder at the top for a file or a folder. | Whole paths for all, made by `crates/prover`. Only a single executable is at the top. |
| Loading | Two loaders | Both enter the copy, make paths equal and prepare for children by the same calls. One then restores variables, and the other calls the set-up. |
| Gathering | On the caller's thread, or on any for asyncio | `Client._gather` on the caller's. It returns the rest, which any thread may do. |
| Keywords | Two checks, which both asked a `Program`'s stand-in | `Task._keywords` |

`python/tests/forms.py` lists nine forms, and each case of `test_contract.py` goes through all of them or gives a reason. A case takes two client processes and one shared cluster.
Thirteen forms, one after another on one slot, took 647 s on three busy cores, and a case whose job must fail took 40 s. So the jobs of a case run side by side, and four forms went that only combined two others.

## Options for the layout

| option | outcome |
|---|---|
| Keep the folder at the top, and watch its parent | Nothing reports a search for a name that a folder lacks. |
| Whole paths for Python alone | A prover's `ls ../data` is the same wrong answer. |
| Lay stored programs out anew as they are unpacked | Their tasks and tables have paths into the old layout. |
| **Whole paths for new programs, told by `.allback-folder`** | No format number changes, and stored jobs run as they did. |

## Wrong guesses

- We took the layout for the submitter's business. But with the folder at the top, a program that was mended from another folder had the same paths, and with whole paths it has others. So has each mended job from before the upgrade. A tag with `__file__` would have run its task twice.
  The worker now spells tags as the job's first program did, and Python leads an argument's path from the old folder to the new. `bb87b84a-programs.tar.xz` has ten such jobs.
- We meant to count every file toward a repeat. A notebook beside the program saves itself, and would have refused every one.

## What the change broke

A model that had not written it found nine regressions within the hour.

| what showed | cause | now |
|---|---|---|
| A mended job of bb87b84a found none of its files. | Without a subfolder, its folders seemed to have stayed in place. The golden job has one. | Both copies must have the same layout. |
| It read an unmended file, if a task was given the folder itself. | The empty path counted as inside the copy. | It does not. |
| A prover in `józef/` or `My Proofs/` passed on dead paths. | The submitter's path had become part of its own, and JSON and shells change such signs. | A prover's folder is spelt in plain signs. |
| A prover waited 10 s for locks that its own earlier tables held. | Only their number had a bound. | It is replaced first if its task's tables would not fit under `ulimit -l`. It did not at first make room for [the tables that a task puts](bugs/prover-waited-for-its-earlier-locks.md). |
| `submit_async` held its loop through an outage. | To order a set of tables asks the cluster. | A thread asks first. |
| A `Program` with its parent folder on `sys.path` failed at any import. | Python lists each such folder. | A placeholder is listed only if it has the name. |
| A worker in a folder that it may not enter ran no Python. | It could not open that for its tasks' return. | It does without. |
| A function with a solver can no longer go to joblib. | It goes by value, as a script's does. | That stays, and is in the changelog. |

A claim also lapsed during a slow unpacking, and is now renewed by a thread of its own.
