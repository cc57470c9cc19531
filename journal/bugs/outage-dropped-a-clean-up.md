# A short outage had a clean-up given up

**How it showed.** An object's store was down for 5 s just as the object was freed. The object stayed for good.

**Cause.** A task's tries span as long as its job has run. A clean-up's job begins with it, so it had one second.

| option | |
|---|---|
| Give it the longest span, 10 minutes | Its event would come as late, and it would be tried every 2 s meanwhile. |
| Park it until an operator retries it | It has no job to name, and after most outages nobody would look. |
| Try it for ever | One with a bug would keep its tables for ever, and in the end have `put_object` refused. |
| **Report it as before, and then try it ever more rarely for a day** | Chosen. The pauses double from 2 s to an hour: 34 more tries. |

A clean-up that is put off does not count as waiting work, or Slurm would keep an allocation for it. One that crashes its worker is not put off.

At first `status` then told the operator, for a whole day, to cancel a job that no command knows. Such a wait now has words of its own.

**What is left.** An outage of over a day still leaves the object, with a second event. `cx.excuse()` outlasts any. The children of a clean-up have only their second.

**Test.** `a_cleanup_outlasts_an_outage_of_hours_and_is_given_up_after_a_day`.
