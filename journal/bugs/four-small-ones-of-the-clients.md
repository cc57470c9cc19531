# Four small bugs of the clients

**Found by** a model that tested the clients. **They are open,** and no fix was tried.

| how it shows | cause |
|---|---|
| A repeated `submit` of a list with one text twice is refused once that list was read from JSON. | A pickle shows which objects are one. |
| `allback wait` prints bytes for the result `{"tables": 3}`. | That key marks a pickled result, so a plain one may not have it at any depth. |
| The tag `:named` fails a prover's job. | A line is split at the first space and colon. |
| A script's second run finds its cluster's folder in use. | At exit, nobody waits for `up` to end. |

**Test.** `known/calls/four_small_ones.py`.
