# A cluster that was half stopped opened under no release

**Found by** a model that tested the operator's tools.

**How it showed.** A second Ctrl-C to `up` left bank 0 stopped and bank 1 not. The new release converted bank 0, and then each release
could open only one bank. `restore` accepted such a backup, and refused a sound one that had a retired bank's folders.

**Cause.** A stop was taken to be atomic. `up` asked only the first bank, `restore` counted folders across all banks, and `stop` needed all of them.

**Fix.** `check_banks` judges each bank by itself, for both commands. It reads another bank's state to tell one that was removed.
`stop --bank` finishes a stop in a fleet, where nobody has all the folders.

| option | |
|---|---|
| Keep the portable state until every bank has vouched | A bank confirms work before that, and going back would undo it. |
| Have a removed replica mark its folder | Earlier releases left no mark, nor does a replica that was down. |
| Ask a bank's state | Taken. It is read only if some bank lacks a majority. |

**Cost.** One flag. A folder of `up` with a bank that an earlier release retired has its first bank read twice at each start.
Earlier releases have no `--bank`, so [this one's stops the banks of 6b514bc1 too](half-upgraded-fleet-needed-its-backup.md).

**Tests.** `end_to_end/upgrades.rs`, and `banks_can_be_stopped_one_by_one`.
