# What a call has set inside a package

**[Known packages](known-packages.md) have replaced the comparison and the test for an unused seed.**

A main block calls `mimetypes.add_type` or `random.seed`, and [the task does not see it](bugs/state-inside-a-package.md).

| option | outcome |
|---|---|
| **A getter and a setter for well-known state** | Added for the locale, filters that make warnings errors, `csv`'s limit and `socket`'s timeout. |
| **Compare what the called function can reach** | For a statement whose function is named like a setter, if the job's code names its package and does not make that call. A difference fails the job. |
| Compare all of each package | It cannot tell a setting from a cache. |
| Send what the function can reach | Whatever else holds those objects would keep the old ones. |
| Make the call again in the job | Nothing tells whether it has run, or with which arguments. |
| **Fail a draw after a seed that the client has not drawn from** | Such a seed can only be meant for the tasks. |
| Fail a draw after any seed | It stops a sound script that seeds its own instance, and whose tasks restart at random. |
| Send the generator | Every process would draw the same numbers. |

Calls with other names, calls whose value is used, and state in compiled code are still not seen.

## Wrong guesses

At first any generator without a draw counted as seeded. That failed a sound script whose `if args.seed:` was not taken. Now the state itself must show a seed of one word.
