# A lemma with a path in its statement was not found

**Found by** a model that fixed shipped programs, from a lead.

**How it showed.** `job.lemma(__file__)` gave `None` for a goal that had finished. A unique task counted twice if one parent had its path from the client, and another from `__file__`.

**Cause.** A file has [two paths](../two-paths-of-a-file.md), and a bank keeps only a hash of each key.

**Fix.** A worker takes the copy's folder out of each tag and statement. It does so only if the job's first program has the file `.allback-keys`, which clients now add. An older job's bank has the other keys, so its unique tasks would count twice.

**Cost.** A search of each key. Older jobs, and those of `submit --program`, keep the copy's spelling. So does a key that is a digest of a path.

**Test.** `test_a_tag_or_a_statement_is_the_same_by_either_path`.
