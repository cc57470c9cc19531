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

## The fix lost draws that were made before `import allback`

**Found by** a tester of the fix. After `from rules import G`, `G.random()` and `import allback`, a task drew the first number again. Such a generator had travelled as a copy, and now stood for the worker's own.
One of a module that was imported first now gets the notebook's state if the notebook's own code names it: `test_a_generator_that_was_drawn_from_before_allback_goes_on`. If only the module does, those draws still stay behind.

A generator whose class needs arguments was refused once it had been drawn from, though no copy is made of it: `test_a_generator_of_the_users_own_class_goes_on`.

## Long seeds and assigned states

A state that was assigned to an unseeded `RandomState`, `Philox` or `SFC64` looked like draws. A seed of over 96 bits was taken for the system's unless a module spelt it out. Both stayed behind.

**Fix.** Once such an unseeded generator is met in a module, its class's `state` counts the assignments to it. And a prompt notes a hash of each long number that `secrets` gets from the system, as numpy's seeds are.
Any other seed of a generator that an import has made is treated like a short one: the worker goes on from the notebook's state if its own import began alike.

**Tests.** More cases of `test_a_seeded_generator_goes_on_where_the_notebook_has_left_it`, and `test_draws_from_a_long_seed_that_no_text_has_go_on`.

**Cost.** A prompt replaces an attribute of a compiled class, behind Python's back, and wraps a private function of `random`.
A seed from `os.urandom` or `uuid` now counts like one from a process's id: draws are a change.
A tester found that hashing made `secrets.token_bytes` of 200 MB five times as slow, with four times the memory. Over 4 KiB are no longer taken for a seed: `test_a_prompt_makes_no_copies_of_much_data_from_the_system`.

**What is left.** A generator in a list or a dictionary travels as a copy, so no worker can compare how it began. If a long seed counted there, one from `os.urandom` would have all workers draw alike: `known/programs/notebook_draws_from_a_long_seed.sh`.
The old rule also holds for a module that was imported before `allback`, and after 100,000 numbers from the system. A state that a module's own import assigns is not seen.

## That fix took a restored state for a seed

**Found by** a tester of the fix. After `G.set_state(G.get_state())` on a module's unseeded `RandomState`, two workers drew the same numbers. And draws from a `RandomState` that each import seeds from a `uuid` failed the job.

**Cause.** Every assignment counted. And a `RandomState` with a long seed was refused like one with a short seed, which does not show a second seeding.

**Fix.** A prompt keeps a hash of each state that is read from an unseeded generator. To give one back to that generator is no seeding, also for `random.Random`, where it had always been one.
Assignments to a generator with a long seed are counted too, so it shows every seeding and need not be refused.

**Tests.** More cases of `test_workers_do_not_draw_alike_from_a_generator_that_nobody_has_seeded` and `test_a_seeded_generator_goes_on_where_the_notebook_has_left_it`.

**Cost.** Each such reading hashes the state, and keeps a number. To rewind an unseeded generator does not have a task repeat the notebook's draws: seed it for that.
Any other state still counts as a seed, even one from a copy of the generator, and so does any for a `random.Random` that was made before `import allback`.
So does restoring a `RandomState` that was seeded meanwhile: `known/programs/notebook_seeds_for_a_while.sh`.

**A tester of that fix** found a wrong answer. If a module gave its generator a fixed state, and a notebook assigned that again and drew, the task repeated those draws. The prompt's own look at the state had made it one of the generator's own.
Now only the state that its seed gives, and those that the user reads, are. The test is another case of `test_a_seeded_generator_goes_on_where_the_notebook_has_left_it`.
