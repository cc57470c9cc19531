# Ready to publish

**The problem.** `cargo package` refused crates whose dependencies had only a path. The wheel had no licence, and was tagged `linux_x86_64`, which PyPI does not take.

**The crates** are packed together, and each is built from its package alone (`scripts/package.sh`). They depend on exactly each other's version, since they share a wire protocol.
Each has links to the licences, which cargo follows.

**The wheel** must run on the login nodes of Slurm sites, many of which have RHEL 8 and so glibc 2.28.

| option | |
|---|---|
| Build as usual, and tag it with what it needs | It would need the glibc of whatever machine built it, or nearly: ours has 2.36. |
| The manylinux container | The usual way, but the tests would need Docker. |
| A static command, with musl | The Python library cannot be static, and musl does not look names up as a site has configured. |
| **Link with zig, against glibc 2.28** | Chosen. zig comes from PyPI, and jemalloc, ring and BLAKE3 built with it unchanged. |

maturin checks only the library, and the command is a second binary that it takes for data. So `python/wheel.sh` builds that with zig too, and has `auditwheel` look at the whole.
The tests install this wheel. They do not run it on an older glibc.
