# Four small bugs of the clients

**Found by** a model that tested the clients. The first is open.

| how it showed | cause | fix | test |
|---|---|---|---|
| A repeated `submit` of a list with one text twice is refused once that list was read from JSON. | A pickle shows which objects are one. | None was tried. Other bytes would have the repeats of earlier jobs refused. | `known/calls/equal_arguments_are_refused.py` |
| `allback wait` printed bytes for the result `{"tables": 3}`. | That key marks a pickled result, so a plain one could not have it at any depth. | Only a dict with just the keys of such a result is pickled. | `test_a_result_with_the_key_tables_is_plain` |
| The tag `:named` failed a prover's job. | A line was split at the first space and colon. | The search starts inside a tag, statement, location or name. No valid line could be split before that. | `a_tag_or_a_name_may_begin_with_a_colon` |
| A script's second run found its cluster's folder in use. | At exit, nobody waited for `up` to end. | The script does, so its exit takes as long as `close`. One that is killed still cannot. | `test_a_cluster_that_is_left_open_has_ended_when_its_script_has` |
