# Another cloud's index made sweeps delete all blocks

- Found by: the model that tested the operator's tools again, OPR9, from a lead of the model that tested the store.
- Symptom: after the index backup of another cloud was restored by mistake, sweeps deleted 18 of 24 block files, so that restoring the right backup no longer helped.
- Cause: a sweep took any index's word that it does not know a file. Directories had no identity of their cloud.
- Fix: a group's identity is the random Raft ID of its founder, which every backup keeps. A store node's founding marker records each identity that it meets, with the last epoch of the files that it had by then.
  That index's sweeps leave those epochs alone. Refusing the other index was not chosen, because an accepted loss of a whole group also gives a new identity.
- Format: the marker, which was empty, now holds JSON. Earlier builds check only that it exists.
- Cost: garbage from before a change of identity stays until the earlier index returns. A node that meets a foreign index at its first start after the upgrade is not protected.
- Test: `index_of_another_cloud_sweeps_none_of_this_clouds_blocks`.
