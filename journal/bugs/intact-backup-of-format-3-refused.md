# An intact backup of format 3 was refused as two histories

**Found by** the model that tested the operator's tools, OPS11.

**Symptom.** `mixes two histories`, if the last writer had failed to store `latest`, and the backup had copied the older record a second after the newest.

**Cause.** Format 3 has no hashes. That order of modification times is the only sign of a shorter history that was copied over a longer one, and it was taken for proof.

**Fix.** The catalog is accepted if the next record names a write that the older one has added. A write belongs to one history, so that proves the descent, and no mixed catalog passes.
Deleting the comparison would have hidden confirmed writes. Comparing each record's time with its creation fails if both histories are copies.

**Limit.** If the older version added no written file, or the next one removed it, nothing proves the descent, and the backup is still refused. Deleting `catalog/latest` opens it.
Only a record's hash of its parent could prove it in every case, and format 3 has none. Equal manifests do not, since both histories may keep a table from before their fork.
Ascending commit times do not either, since the longer history may also be the later one.

**Test.** `tests/catalog/test_diverged_histories.py::test_intact_backup_of_format_3_opens_although_its_records_were_copied_out_of_order`.
