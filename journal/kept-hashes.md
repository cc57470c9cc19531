# Objects that store their hashes

## The problem

A prover's terms often have `self._hash = hash((name, args))`. Pickle copies that number, but hashes of texts, of classes and of `None` differ between processes.
The copy is then [found in no set](bugs/kept-hashes-were-overlooked.md), and [to mend it by its constructor](bugs/mending-changed-sound-objects.md) has effects.

## What we tried

Commit 5584c620 cut out of a class's source the statements that the number depends on. A pickle's writer ran this formula, and only if it gave the very number that the object had did each reader run it too.
Ten kinds of term were then found in a child, a result and a later client, where one had been. Each took 18 µs to write instead of 2.4.

## Why it was undone

A model that tested it found five kinds of silent wrong answer within half an hour, and one sound program that was refused.

| case | what happened |
|---|---|
| `uid = hash((name, id(self)))`, or a hash that other objects have as a key | Copies of one object became unequal, and references dangled. |
| A hash of an owner's name, in a circle | The reader used the default of an owner that was half read. |
| The same, if that raised | The stale number stayed, where `submit` had refused it before. |
| A helper that draws or counts | Each spawn advanced it. |
| `self.row = row - 1`, beside `hash((row, col))` | A later client spoilt a sound hash. |
| `hash(self.key())` | A later client could no longer read the result. |

## The wrong guess

That a formula which fits in the writer proves the number to be a cache. It may as well be an identity, which must not change, and only its class's author knows which. A `__reduce__` says so.
To refuse every such number instead stops sound programs: serial numbers and masks of bits equal their hashes too.

## What was built: the reader checks, and changes nothing

Whoever reads a pickle looks at the objects that it has made. A stored hash counts as sound only if it is, **in that process,** the hash of some of the object's other attributes. So it does not matter whether it was made of a text, of `None` or of an address, nor who made it.
Otherwise a task fails, a variable is poison, and a client gets the object with poison for that number. Each error has the `__reduce__` to add. That also opens a pickle from before it was added.

- **Which attribute is a stored hash** is read from the bytecode: those to which a statement passes what it has from `hash`, through variables and helpers, and those that a `__hash__` hands out. So a mask or a serial number is none. Numbers below 65,536 count only if both hold.
- **Only a number that came with the pickle counts.** One that a `__setstate__` has made anew is another object, so no method has to be trusted.
- **It fails closed.** `31 * hash(a) + hash(b)` cannot be worked out, so its class is asked, as below.
- A job that an earlier release has begun is not checked, since it may be running on such sound numbers.

| option | why not |
|---|---|
| The writer checks, as `submit` did | It cannot know its reader, and had to guess which parts hash alike. It never saw a child's arguments. |
| Refuse every stored hash | The usual `hash((name, args))` is sound in a job, and would need the line too. |
| Mend every pickle by the constructor, in a forked child | A term that numbers its name in a table of symbols was then found in no set. 1,000 terms took 4 s instead of 0.3. |
| Replace `hash`, to see its arguments | The client has made its objects before that. Not built. |

On a busy machine, a term that stores its hash takes about 7 µs to read instead of 1, and a pickle with any other class 2 µs more.

A class without its own `__hash__` is judged by a handwritten `__eq__`, and a main block's `hash` counts too. Both gave wrong answers while they were overlooked.
A number that neither method reads, or that is made by `id`, is a number like any other. A `multiprocessing` pool that spawns copies it alike.

## What earlier releases have stored

With that check alone, data of d30d071b with six kinds of term, each shipped, with `--program` and with `ship=False`, gave this: none of 18 sets in results opened, and 6 of 18 running jobs failed.

So where the number is no plain `hash`, a forked child reads the pickle again, and calls each class with the attributes. If an equal object has the same number, it is sound. That holds for new jobs too, and costs a fork for each pickle.
That left 3 sets and 2 jobs, with a class that takes a line of text and keeps its numbers. To take such a number as it is would also take a stale one.

That data had not been kept. `python/tests/stopped_hashes.py` has six kinds again, now with a table of symbols and a mask of bits. Of its 18 finished jobs, 7 did not open. Of the 18 running ones, 4 failed, and 10 more gave results that did not open.
**One set opened with wrong members:** `Vertices(mask=0)` was called without its mask, and the default replaced it. The wrong guess was that old data can be judged as new data is, if only the judge is good enough. Now all 36 open, by these rules:

| rule | what needs it |
|---|---|
| A job that an earlier release has begun takes numbers as they are, and writes its results as that did. A shipped one has plan 7 or less. A new `--program` has a slash after its origin, which no digest covers. A new worker ends a first task's children in `+`, where it was `?`. | All 14 running jobs. |
| In an earlier result, a number is judged only if it is seen to come from `hash` and to go into the object's own. | The mask. |
| If its class gives another number there, and no plain `hash`, the reader calls the class itself, as d30d071b did. This replaced a search for the constructor's effects. A number too small for a hash replaces none. | The table of symbols. |
| If the class cannot be called, the child runs the statements of its `__init__` one by one on the attributes, and passes over those that fail. The same number proves it sound. Another proves nothing, and is never used. New jobs have this too. | The line of text. |

| option | why not |
|---|---|
| Read it again under its writer's secret | A result has only one hash of that, and a pickle's number is copied under any secret. |
| Let the client mark a job with `ship=False` | A repeated `submit` compares those bytes, so no script could find its job again after the upgrade. |
| Take an earlier number if the object has only numbers, as d30d071b did | `hash(line)` of a line that is not kept would be stale without a word. |

[What is left](../known/programs/sound_stored_hash_is_refused.sh) is refused, and opens with a `__reduce__`:

- An earlier result whose number comes from `hash` of something that the object does not keep. `Made(1, hash((2, 3)))` is sound and `Made(1, hash("x"))` is stale, but their classes are one, and their pickles differ only in a number that says nothing.
- A job with `ship=False` counts as new if its first task runs after the upgrade, or if its client had no code for that task. Nothing in such a task tells its age.

Without a plan, a job of 411e3a28 cannot be told from one of d30d071b, and so goes on unchecked too.

The error's line was wrong at first: it passed `*args` as one argument, and handed a class its stale hash back. Either made another object without a word.

## A job's new program

The worker passes on how the job's first program was started, and a new one takes that secret. So tags and tables still fit.
A first try failed on a module's `GOAL = hash("goal")`, which then differed from the new client's. Now such a process also imports the program once with that client's secret. A variable that agrees there differs only by its hashes, and keeps the process's value.
A variable that the new client sends is poison if its code gives it something from `hash`, or if it has a number of over 48 bits. To send the secret to the client would spare the import, but no call reads a job's program.
