# Work that is in the history, but not in the code

None of it has passed CI. `git cherry-pick` brings each back.

| commit | what it has |
|---|---|
| 5ad6e15e | Pools, sticky keys, costs, owners, and ids that outlast a resume. |
| 228927df | Flush names and versions, checksums of results, names after a write-off, golden data of 6b514bc1, and scripts for seven bugs in `finds/`. |
| 100a4349 | Releases, puts and repair. Three tests of the placer fail. |
| 192fc5fa | Drains. |
| 2b253d2b | Suspending and resuming. |
| 7afb7783 | Shipped programs. |
