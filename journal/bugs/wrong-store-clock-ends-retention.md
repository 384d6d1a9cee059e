# One wrong clock in the store made `gc` delete new data

**Found by** the model that tested the core, COR1.

**Symptom.** With one index node 40 days behind, or one store node 40 days ahead, `gc` with retentions of 30 days deleted a result and a dropped table that were seconds old.

**Cause.** An age was the difference of two times from single machines: the object's modification time, and the `Date` of one response.

**Fix.** A retention also needs the clients' clocks to agree: the local time, less the time in the version or in the query's ID, may fall short of it by at most an hour.
The other ages decide only when a write is abandoned, which then fails to commit.

**Cost.** `gc` reads up to 16 more version records. A client whose clock is more than an hour off prolongs a retention by the difference. A wrong clock in the store can still shorten one by an hour.

**Test.** `tests/catalog/test_garbage_collection.py::test_one_wrong_clock_of_the_store_ends_no_retention`.
