# Work that is in the history, but not in the code

CI refused 5ad6e15e, which has pools, sticky keys, costs and owners. `git cherry-pick` brings it back. Its ids that outlast a resume [are in the code](table-ids.md).

228927df, 100a4349, 192fc5fa, 2b253d2b and 7afb7783 are early drafts of fixes that are in the code too.
