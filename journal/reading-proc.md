# Reading `/proc`

This study is from [5ad6e15e](unlanded-work.md), whose conversions were not ported. It is kept for whoever makes them.

**The problem.** Several crates split the lines of `/proc` by hand, each in its own way. One of them looked only at the children of a prover's first thread.

The crate `procfs` now reads `stat`, `maps`, `children`, `cgroup` and the machine's figures for the status page. It is stricter than our code was, and its source showed where that would harm:

| | why it is not a plain call |
|---|---|
| A prover's `maps` | One mapped file whose name is not UTF-8 fails the whole list, and the worker would stop guarding tables that the prover still maps. The crate is given text with such bytes replaced. |
| `meminfo`, for the cache | The crate demands 17 figures. If a sandbox left one out, the cache would see no free memory, and lock nothing. Three are read by the function that reads a control group's `memory.stat` anyway. |
| Lists of threads, processes and descriptors | There is nothing to parse. Some are read after a fork, where nothing may allocate. The crate also opens each thread's folder, and silently leaves out those that it cannot. |
| `ip_local_port_range`, `uid_map` | The crate does not know them. |
| Python's list of its own libraries | It is two lines, and `psutil` would be the package's only compiled dependency. |
