# A copy that replaces a catalog whole removes confirmed writes (open)

**Found by** an earlier model tester (K1), and reproduced by the model that tested the operator's tools.

**Symptom.** After `aws s3 sync --delete`, or a copy over a catalog without a head for its last commit, queries succeed without the destination's writes.
A head is missing if only earlier releases wrote the catalog, or if the client was killed before it confirmed the write, or was denied the head's PUT.

**Cause.** The copy leaves `catalog/versions/` exactly as in an honest copy of the source.

**Attempts.** These were worked through against the code and its tests, and none was built.

| Idea | Why it is no fix |
|---|---|
| Anything stored under `COLDQ_URL` | `--delete` makes the destination equal to the source, so no program can tell it from a first copy |
| A marker before each commit | A client that loses the race and is killed leaves the same marker as a winner whose record was replaced. It would refuse healthy catalogs, and add a round trip to each commit |
| Compare the reported outcomes with the versions at the first use after a copy | A backup in key order during a write has the same mismatch, and must open. `history` and `gc` already compare them: the write is `unknown`, and its files stay |
| A bucket policy that requires `If-None-Match` on version records, and denies their deletion | `aws s3 sync` sends no such header by default, so it would also forbid restoring into an empty bucket |

**What could detect it.** Under `COLDQ_URL`, only `Last-Modified` changes. That [shows a copy](restored-backup-dropped-a-promoted-day.md), but not what the destination held, and a restore into an empty location must open.
In a versioned bucket, the noncurrent records under `catalog/versions/` are the lost history. Comparing them would refuse each intended restore there too, and needs `s3:ListBucketVersions` in every query. It was not built.

**Test.** `tests/known_issues/test_replaced_catalog.py`, an expected failure.
