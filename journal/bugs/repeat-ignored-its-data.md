# A repeated `submit` answered for data that had since changed

**Who found it.** A model that read how a repeat is known.

**What happened.** A task read `goals/a.p`. After an edit of that file, the same script got the old job and its answer.

**Why.** Only code and what `data` names were in the digest, so that a log might grow.

**The fix.** Each file that travels counts, unless it is taken for output. A bank has only a digest, so nothing can ask what the first job has read.

| option | outcome |
|---|---|
| Count every file but logs, as a `Program` does | Every script that writes `results.json` is refused its job the second time. |
| Count the files that the job names | It misses an `include` in a problem, and all that a shell script reads. |
| Count those that are older than the job | It misses a problem that is added to a folder. |
| **Count all but output** | Built. |

Output is a log, a file that the client has open for writing, and one whose name only the client's own code spells. If the job lists folders or starts commands, that last counts all the same once this run of the client has written it. Nothing counts for a job that cannot read files.
So a repeat is now refused if output has a computed name, or came through `tee`. And it is still wrong if only the client names a file, which the job reaches in another way.

**Test.** `python/tests/test_repeats.py`.
