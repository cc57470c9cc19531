# Tasks that each fitted in memory never finished

Sixteen slots each mapped one or two tables, found the budget full, waited two seconds, gave up together, and began again. A task whose
tables could never fit did the same alone, for ever. Running the main job with tables of their real size found both.

Tables that do not fit in memory now go to disk. If that is full too, the oldest reader waits and the others give way, and a set that
could never fit is an error. See [the cache](../machine-cache.md).
