# Two waits whose cause `status` and `explain` did not give

**Found by** a tester of the operator's tools.

**How it showed.** With over 100 jobs whose type no worker had, nothing said why the later ones waited. And all that was said of a Python task that could reach no copy of its table was `Traceback (most recent call last):`.

**Cause.** A bank cut its list of waits short before the job's own were picked out. Of a hindered run's error it kept the first line.

**Fix.** `explain`, `status JOB` and `wait` ask for the waits of their job. Of a traceback, the error at its end is kept.

**Test.** `a_job_is_told_why_it_waits_however_many_others_do` and `a_hindrance_keeps_the_error_of_a_traceback`.

**Cost.** A new query.
