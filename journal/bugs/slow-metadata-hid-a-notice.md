# A slow metadata service hid a cloud's notice

**Found by** a model that tested the operator's tools, with a mock on loopback that took 3 s for each answer.

**How it showed.** `allback-notice` never ran its command, so the machine would have gone without handing its tables over.

**Cause.** Each request had 2 s, so that one which hung would not keep the next from being asked. A request that ran out of time looked like "no notice".

| option | |
|---|---|
| A longer limit | One request that hangs then hides the notice for that long, and a notice may be 30 s. |
| A limit that grows after each time-out | The same, once it has grown. |
| A quick loop beside patient ones | It triples the requests in calm times, and clouds limit their rate. |
| **Begin a question each second, and wait for none** | Chosen. The rate is as before, whatever the service does. |

The question that hears the notice signals the script. That signal is `URG`, which programs ignore, since a second answer may come after the script has become the command.

**Cost.** A request now has 60 s, so a service that hangs has 60 of them open.

**Test.** `the_handler_hears_a_slow_answer_while_other_questions_hang`.
