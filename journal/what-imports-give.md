# What an import gives to a package

## The problem

A worker's import can read other values than its client's did: a variable that the main block had changed first, or the environment. A module's variables are put right afterwards, but a definition inside z3 is not.
Two checks searched the lines of a module's top. Testers got past them with one function call, and in six more ways.

## The options

| option | outcome |
|---|---|
| Refuse whenever a top uses an unknown package and any variable has changed | It refuses `x = z3.Int("x")` beside `settings.DEPTH = 9`, which is most drivers with two files. Not built. |
| Fail on each variable of the environment that an import reads | `OUT = os.getenv("OUT")` would fail each such job on a cluster. Not built. |
| Record an import's calls into packages, and compare them | The client's import is over before anything could record it. |
| More regular expressions | That is what had failed. |
| **Use the walk that exists, and what the processes really show** | Built. |

The statements at a top are grouped by the variables that they fill. A group with a call is followed through the user's functions. It *gives* if that reaches an unknown package, or is a bare call of a known one. Conditions and loops give if anything in their module does.

- **A changed variable** that any group of another module names has that module's top count as the client's own use.
- **The environment** is not searched for. The clean import notes each read with its line, and those of giving groups must be equal on the worker.
- **All else is the worker's comparison.** A value that came through any number of variables has made the last of them differ from the clean import. So the job fails if a giving group names such a one, whatever has made it differ. No flow is followed.

## What it costs

A job fails if a giving statement names a time or a count of cores, though the package may never have got it. The error has the line to add.
A package that reads the environment for the user, right inside the call that gives its value away, is still missed.

## A wrong guess

That names would do without their modules. A tester's unrelated `DEPTH` was refused. And our first cure took a local variable, which has no name in the walk, for its whole module.
