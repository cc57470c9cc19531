# A borrowed task ran anew, though nothing had failed

One of 30,000 simulator seeds with `--removals` (24777 at 350e077) saw a task run after its job was done, without any fault. It was a stray and did not count, but
there should be no strays until something is lost.

A bank's only worker took no new tasks for a moment. Other banks then shut their routes to it, which is meant to keep keyed tasks away from a bank that would not run them.
But a task that the worker had [claimed](../../docs/loans.md) needed the same route, and was placed anew instead, while its first run went on.

A route now says separately whether the bank can be reached, and a claim needs only that. With this change on that commit, the seed passes.
