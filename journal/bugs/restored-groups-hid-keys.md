# Listings omitted keys after the restore of a rolling backup

- Found by: the model that tested the store, STO10.
- Symptom: five index nodes were copied one at a time and restored together. Objects that GET returned were missing from listings.
- Cause: a listing visits only the groups that its directory's row names. The groups returned to different times, so one had keys that another's row did not name yet.
- Fix: no replica can tell a restore from a restart. So after each start it has listings visit all groups, until it has fetched the enclosing directories of the other groups' keys and added the missing rows.
  Visiting all groups always, as after an accepted loss, would multiply the index's work for a listing by the number of groups for good.
- Cost: a start of an index node makes the other groups scan their keys three times, in pages of 2,000. Until then its listings need every group.
- Test: `listing_shows_all_readable_keys_after_one_group_has_returned_to_an_earlier_time`.
