# A name forged a line, a watcher read cuts, and a byte order mark hid an address

Models found these: two by using the commands as a service would, and one by reading which queries check a role.

| how it showed | cause | fix | test |
|---|---|---|---|
| `delete` printed the newline in a job's name, and so a line of the submitter's. Errors that name a job did too. | Each place had to remember to escape. | `delete` does. Every error's later lines are indented, in the one place that prints them. | `a_name_forges_no_line_on_a_terminal` |
| A watcher or a worker could read the pages of a job that was being suspended, with every task's arguments. | The query checked no role. | Only those who may suspend a job may ask. | `only_those_who_may_suspend_a_job_may_read_its_cut` |
| `--join @FILE` said that 127.0.0.1 does not resolve, if Notepad had saved the file. The monitor's password and `.allback-ignore` had the mark in them too. | Only `submit @FILE` decoded what editors write. | All use one function. | `a_file_is_read_whole_or_not_at_all` |
