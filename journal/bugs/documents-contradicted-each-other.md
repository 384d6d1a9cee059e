# Fourteen contradictions in the manual, and promises that it had narrowed

**Found by** the model that listed the promises (CN1 to CN14), and the one that listed the known bugs (K68 to K72).
**Cause.** Each fact was stated in two places, and only one followed the code. No test compares prose; each row was checked against the code or its test.

| ID | Disagreement | Resolution |
|---|---|---|
| CN1 | The invocation format in `doctor`'s example and in the changelog | Both have the code's number |
| CN2 | `ATTACH` was not listed, and so refused | It is listed |
| CN3 | `gc` deletes only under `COLDQ_URL` | The promise also names `--catalog`, the scratch buckets and the uploads of `COPY`. It always cleaned those |
| CN4, K68 | `gc` is safe beside queries, or overlooks some | [The code was fixed](gc-overlooks-queries-of-another-installation.md). A query that is still planning when `--version-retention` expires its version fails explicitly |
| CN5, CN6, CN12 | `--help` on `--max-cost`, scripts and `--dry-run` | It follows the manual |
| CN7 | A macro lasts for one text, or is shared | The SQL page names the exception |
| CN8 | A table's order ignored `optimize` | It names it |
| CN9 | Concurrent insertions all succeed, or time out | They never conflict, and retry until their timeout |
| CN10 | A refresh never undoes `DELETE`, or a deleted day counts again | No contradiction remains: the rows of the same bytes stay deleted, and an [undetected redelivery](redelivered-day-counted-twice.md) is a new file and a listed bug |
| CN11 | Throttled requests repeat until the deadline, or for 120 s | [The code was fixed](throttled-table-reads-failed-the-query.md). The store client's 120 s are one round of that |
| CN13 | Replace everything together, or share a catalog | Two releases can share it until the new one changes a table |
| CN14 | Analysts could delete a saved result | [The template was fixed](analyst-replaces-saved-result.md) |
| K69, K72 | `--workers` limits only running tasks; a download outlasts the deadline | [Neither can be restored](../limits-without-a-fix.md#promises-that-stay-narrower-than-they-once-were). The result is saved by the deadline |
| K70 | Two exceptions in the store's manual | [A restore no longer leaves recoded blocks unreadable](sweep-deleted-the-only-copy.md). An invocation whose large response is lost still waits for its timeout, and is a listed bug |
| K71 | Three limits had left the manual | The watchdog's [lost claim is fixed](watchdog-claim-without-a-call.md). The late watchdog and the store's 0.2% are stated again |
