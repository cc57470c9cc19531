# A status page that costs the banks next to nothing

## The problem

The page has to show each job's frontier and where its credit is, the latest fences, and 4,000 workers. A bank's leader
is the scarce part of the system, and every question to it waits for a log entry, so that the answer is not stale.

## Where it runs

| option | why not, or why |
|---|---|
| In each replica | A bank knows only its own part, so each would have to ask all the others. It also puts an HTTP server on the process that must never stall. |
| In the browser, through a proxy | Each open tab would cost the banks as much again, and the history would end with the tab. |
| **In a client that samples** | Chosen. It uses only the public API, costs the same for any number of readers, and can die without harm. `up` runs one on a thread. |

Only the last was built. The metrics come from the same sample, so Prometheus has one target instead of 4,000. The price
is that nothing is exported for a single worker, and that all metrics go stale together when the first bank is silent.

## What is asked, and how often

Measured on a shared 32-core machine under other load, with a development build (`opt-level = 2`) and without TLS. CPU time
is that of a bank's three replicas together.

- **Status and jobs, every 2 s.** One monitor is lost in the noise, so 40 were run against an idle bank of 250 workers. Its
  CPU went from 70 to 167 ms a second, and in a second run from 83 to 189. That is 2.5 ms a second for each monitor, or a
  quarter of a percent of one core.
- **Explanations.** A bank reads all its books for one. With 239,993 tasks queued, `allback explain` cost 14.7 ms and
  `allback status JOB` 5.4 ms (means of 30), so about 40 ns a task. Ten million would stop a leader for 0.4 s. So the
  monitor looks at the size of the fullest bank's books first, and rations itself to 10,000 entries a second. Above 250,000,
  about 10 ms at a time, it does not ask, and the page says how old its last answer is.
- **The frontier of one job.** A count for each job in the bank would be exact, but would be updated at every move of every
  task, whether or not anyone looks. Instead a job that runs alone gets the cluster's frontier, which banks know anyway, and
  several jobs get theirs from their explanations. That leaves out tasks in scopes, which hold the scope's credit.
- **Fences.** The first plan was to follow the banks' events. But most events are freed tables, and each page of them is
  another question. A bank now keeps its last eight fences apart, and sends them with its status.

The rate of a running job with and without a monitor was not measured.

## At 4,000 workers

With 4,000 real workers in 20 banks on that machine, the page's data was 187 kB and took 24 ms to fetch, and the metrics
were 462 lines. [The screenshot](../docs/images/status.png) is from that run: `search` with 200 ms tasks, and ten workers
killed every 8 s.

One mark for each worker, in a row for each bank, shows at once which banks are hoarding tasks. The first layout let the
marks wrap freely, which left ragged rows that were hard to compare; they are now a grid with as many columns in every bank.

## Known gaps

The cluster's rate is added up job by job, so a job that begins, ends and is deleted between two samples is never counted.

## What the monitor asks

The monitor asks each bank every 2 s, and answers browsers and scrapers from that sample, so they cost the banks nothing.
It does not ask where a job's credit is while a bank's state is very large. `allback explain` always asks.
