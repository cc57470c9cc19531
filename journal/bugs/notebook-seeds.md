# A notebook's seed stayed behind

**Found by** a tester of the [fix that has a notebook's changes travel](notebook-values.md#what-a-notebook-had-changed-in-a-module-stayed-behind).

**How it showed.** After `rules.RANDOM.seed(5)` a task drew as if from the file's seed, and its job was `done`.

**Cause.** A generator's state was left out on purpose: it does not show whether it was seeded or only drawn from, and all workers would draw alike from a copy.

**Fix.** At a prompt, `_chance.py` has `random.Random.seed` and `setstate` leave a mark. numpy's generators keep their seeds. So there are three cases:

- The system has seeded it, and nobody since. It is no change, and each worker has its own, also where the notebook has imported it by name.
- It has been seeded since its import. The worker's own generator gets the notebook's state.
- Its import has seeded it, and it has been drawn from. The worker's gets that state only if it began like the notebook's, so a seed from the time or a process's id stays each process's own.
  A `RandomState` does not show a second seeding, so there that job fails and says why.

**Tests.** `test_a_seeded_generator_goes_on_where_the_notebook_has_left_it`, and the three after it.

**Cost.** Draws from a seeded generator are a change like any other: a file's task is shipped or else refused, and a `submit` cannot be repeated after them. Two methods of `random.Random` are wrapped at a prompt.
A generator inside a list or a dictionary travels as a copy, whatever its import has seeded it with. So does one after `RandomState.seed()` without an argument.

**What is left.** A state that is assigned to an unseeded numpy generator looks like draws, unless it has a stream as `default_rng`'s has: `known/programs/notebook_sets_a_generators_state.sh`.
A seed of numpy's with over 96 bits is taken for the system's unless one of the user's modules spells it out, and then the notebook's draws stay behind.

## The fix lost draws that were made before `import allback`

**Found by** a tester of the fix. After `from rules import G`, `G.random()` and `import allback`, a task drew the first number again. Such a generator had travelled as a copy, and now stood for the worker's own.
One of a module that was imported first now gets the notebook's state if the notebook's own code names it: `test_a_generator_that_was_drawn_from_before_allback_goes_on`. If only the module does, those draws still stay behind.

A generator whose class needs arguments was refused once it had been drawn from, though no copy is made of it: `test_a_generator_of_the_users_own_class_goes_on`.
