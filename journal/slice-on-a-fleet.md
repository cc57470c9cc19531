# The slice on many machines

## The questions

On 32 cores the main job's shape uses 89 to 91% of its slots, but its tables cross no link there, and its 600 workers share one cache. Only machines can say:

1. With full-size tables on 118 machines, how long does each chain spend making, saving and queueing, and does the largest of those yield? That is the fleet on which fac8da89 used 70%.
2. Does the whole slice keep its slots busy on about 1,000 machines, under faults? allback had never run on more than 250.
