# Another cloud's index made sweeps delete all blocks

- Found by: the model that tested the operator's tools again, OPR9, from a lead of the model that tested the store.
- Symptom: after the index backup of another cloud was restored by mistake, sweeps deleted 18 of 24 block files, so that restoring the right backup no longer helped.
- Cause: a sweep took any index's word that it does not know a file. Directories had no identity of their cloud.
- Fix: a group's identity is the random Raft ID of its founder, which every backup keeps. A store node's founding marker records the identity at each sweep, and after a change also the last epoch of the files that it has.
  Sweeps leave those epochs alone. Refusing the other index was not chosen, because an accepted loss of a whole group also gives a new identity.
- Format: the marker, which was empty, now holds JSON. Earlier builds check only that it exists.
- Cost: a file from before a change of identity stays for good if its own deletion is lost. A node that meets a foreign index at its first start after the upgrade is not protected.
- The first fix kept one epoch for each identity, so that the right index would sweep everything again. An independent model tester of it found that a second wrong restore then deleted the blocks written in between (FXB1),
  and that a damaged marker stopped all sweeps (FXB2). Now every change counts, and a marker that cannot be parsed is written anew.
- Tests: `index_of_another_cloud_sweeps_none_of_this_clouds_blocks` and `sweeps_continue_after_a_founding_marker_is_damaged`.
