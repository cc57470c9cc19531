# A serde alias hid a changed enum

**Found by** a model that tested the Rust client. `Auto, Blast, Cases, Simp` became `#[serde(alias = "Blast")] Auto, Cases, Simp`. An old `Cases` ran as `Simp`, and the job was `done`.

**Cause.** Serde lists aliases among the variants, so both enums had the same shape.

**Fix.** Where an alias moves a later variant, the shape has the true positions.

| option for the tasks that are stored already | |
|---|---|
| Read both kinds by default | The old kind is that of the enum without the alias, so the bug would stay. |
| Give every type a new kind, and read both | Every worker's list of types doubles for good. |
| Add the positions to the payload | A stored task would fail, where it now waits. |
| **Read the old kind on request** | Chosen: `Worker::task_with_stored_aliases`. Only the user knows which enum wrote those tasks. |

**Cost.** Such a job waits after the upgrade until its workers make that call.

**Tests.** `every_change_that_would_be_misread_changes_the_shape`, and `a_worker_reads_the_kind_that_6b514bc1_gave_an_enum_with_aliases_only_if_it_is_asked_to`.
