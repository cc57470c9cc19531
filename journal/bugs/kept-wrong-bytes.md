# Wrong bytes of a cached table outlived the run that was voided for them

**Found by** a tester of an earlier fix.

**How it showed.** A table was cached on disk, and its file changed. A job was `done` with the wrong bytes if a task read them through a mapping in `cx.kept` or one that its prover had kept, or if the voided run
had left a copy of them in `cx.kept`. A client's second `map` gave them too.

**Cause.** A run answered only for the mappings that it had made itself, and to void it undid nothing that it had kept.

**Fix.** The store watches all mappings of copies on disk (`Watch` in `store/src/cache/reader.rs`).

- Before a run counts, it checks its own, those that have outlived their runs, and all others too once any task of the worker has used `cx.kept`.
- Once one has misled anybody, no run of that process counts, and the worker restarts. That empties `cx.kept`, statics, unpacked programs and provers alike.
- Before a prover gets a task, `/proc` says which of the copies that it was given it still maps. Those are watched during the task. If one has left the cache, the prover is replaced.
- A client's `map` checks all that has been paged in again before it returns.

**What is left.** A change while a client holds a mapping that is [too large for its memory](paged-in-unchecked.md): there is no run to void. A mapping in a `static` is checked for other runs only once the run that made it has ended.

**Tests.** `a_mapping_that_is_kept…` and `what_a_misled_run_has_kept…` in `reading.rs`, and `a_mapping_that_a_prover_has_kept…` in `provers.rs`, end to end; `cache::a_reader_outside_any_run…` in `crates/store`.

**Cost.** Only where tables are cached on disk. While such a mapping is kept, every run of that worker pays for its check, however tiny: about 0.7 ms for each 100 MB. Damage costs a restart of the worker, and not one run.
