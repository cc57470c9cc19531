# Six wrong answers: what was ended, and what became a rule

Each was left with an argument that it could not be ended. A model that had written none of that code checked those arguments. A wrong answer may become a rule for users only if a real attempt has failed, and no cheap refusal ends it while 16 of the [twenty drivers](known-packages.md#twenty-drivers) run unchanged.
After the refusals below, 17 do, as before.

| what was left | the argument | the check | now |
|---|---|---|---|
| `/var/tmp` is a link on some machines | To refuse a link stops clusters that all have the same one, and stored jobs. | It fails. The submitter can name the link's target, and a format's number can spare stored jobs. | A worker to which the place is a link leaves the job to others, and says why. |
| `os.putenv` inside another package | It is compiled state without a getter. | It fails. C's `environ` is the getter. | It is compared with a clean import's. |
| `random.seed` inside another package | A seeded state looks like any other, and to fail each unseeded draw stops sound programs. | The first half holds: a state can be run backwards, but only for a number of draws that one must guess. But we know which packages the client has called. | It counts as a seed if such a package, or one that it imports, has that call in its text. |
| A package's `type` or `is` in a loop over a stand-in | A package's code is not searched for those words. | It need not be. | A job with an unknown package guards its loops. |
| `find` outside the project | [No outline ends it](silent-looks.md#why-no-outline-ends-it). | It holds. | A rule |
| An old job's stored hashes | [To check them fails sound jobs](kept-hashes.md#what-earlier-releases-have-stored). | It holds. | A rule |

## The rules, and why they stay

- **Relative paths reach only the project and `data`.** Four mechanisms were built, and we ran the table of stand-ins again. We looked for a way to notice the step `..` out of the project instead. But `..` is never a link, and a folder that refuses it gives `test` the same silent "no".
  To refuse a job below a folder that its user may not list would stop everyone whose `/home` has mode 711.
- **Do not rely on state that only a cache or compiled code has.** What remains is an edit of a cache such as sympy's sieve, and another package's `codecs.register` or seed under another name. The sieve grows at each `sympy.prime`, and Python lists no codecs.
  The one refusal that ends it, of each package that both sides name, stops 19 of the 20 drivers. `Program` is that design.
- **Keep what cannot travel out of a dictionary that a package goes through.** Compiled code takes a dictionary's values without any method, so no guard of `items` sees it. To lose the whole variable would let one open file take all of a command line's options along.
  Known packages are not guarded: `items()` would take five times as long throughout sympy.
- **A job that an earlier release has begun is not checked for stored hashes.** The check failed 4 of 18 sound jobs, and 10 more lost their results. Such a job is as right as it was under that release, and no new one can arise.

## What it costs

A submitter whose `/var/tmp` is a link names its target, which other machines may be unable to make. Their tasks then say so, and `ALLBACK_PROGRAM_DIR` cures it.
A task's unseeded draw fails after a call into a package that only could have seeded. Its error gives the line to add.
