# A script's class has another `__module__` in its job

**Found by** a model that tested the Python client.

**How it shows.** A table that is keyed by `cls.__module__` finds no rule in a task.

**Cause.** The script is `__main__` in its client, and has its file's name in a job. The table is sent with the client's texts.

**Fix.** The script [runs as `__main__`](../values.md#a-scripts-name), and only its guards see another name.

**Regression tests.** `python/tests/test_as_it_was.py`.
