# Faults of earlier releases without a file of their own

**Found by** the model that listed the known bugs of 75d8752, from its documents, tests and history. The linked notes have the causes and the attempts.
Test files are strict expected failures in `tests/known_issues/`; "simulation" is `known_issues.rs` of `coldq-simulation`.

| ID | Symptom | State | Test |
|---|---|---|---|
| K25, K26 | One timeout under `chaos`; one join that stayed at 57 of 58 tasks | [Never reproduced](../promise-check.md). A [likely cause](lost-workers-after-slow-reads.md) of the second is fixed | None |
| K29, K43 | Queries time out beside a wide one, or on saturated machines | Wide queries [queue](../admission.md). [No fair share](../limits-without-a-fix.md#no-fair-share-of-a-concurrency-limit) of a concurrency limit exists | Simulation |
| K32 | A join needs over 1.8 GB of a worker's disk | [Open](frequent-join-key-exceeds-disk.md) | `test_resource_issues.py` |
| K34 | Rare joins and subqueries take quadratic time | [One form is fixed](mixed-equality-join-is-quadratic.md), and [others are open](random-below-full-join-is-quadratic.md) | `test_join_issues.py`, `test_sql_issues.py` |
| K35 | One task sets the query's time | [Open for some ties](tied-ranks-run-in-one-task.md), and for tasks that [cannot be divided](../task-division.md) | `test_band_and_rank_issues.py` |
| K36 | Exchange downloads can get a worker killed for memory | [Fixed once without a reproduction](../memory-outside-the-pool.md) | None |
| K37, K38 | Missed targets of speed; slow planning | `docs/performance.md` has the figures. `optimize` [indexes once for each batch](../concurrent-optimize.md) | None: they need many machines |
| K40 | A late placeholder of a failed `COPY` blocks a refresh | [Open](paused-client-confirms-deleted-export.md). The error names the file to delete | `test_table_upkeep_issues.py` |
| K44 | A timeout's outcome is unknown | [No fix is possible](../limits-without-a-fix.md#an-unknown-outcome-if-the-store-is-slow-at-the-deadline) | `test_statement_report_issues.py` |
| K46, K47, K49, K50, K75, K76 | The cost limit's bounds are missed; extra watchdogs; a late scratch object | [Narrowed](cost-limit-missed-its-bounds.md), and [partly open](../limits-without-a-fix.md#workers-that-only-their-caller-can-see-k46-to-k48-k75-k76) | Simulation |
| K52 | JDBC cannot cancel a write | [Open](../jdbc-without-the-driver.md) | None: the driver has never been run |
| K53 | A `LIMIT` with a filter is refused for the cost of a whole scan | [Fixed up to 10,000 rows](small-limit-was-refused-for-a-whole-scan.md). The estimate is open. The filter may keep only the last rows | `test_estimate_issues.py` |
| K56, K57 | Rare SQL forms are refused | Open; no fix was tried. `docs/sql.md` lists those of K56 as refused. K57 needs a plan that [tells `NULL::TIME` from a NULL that took its type](zoned-time-in-other-session-zone.md) | `test_sql_issues.py`, `test_join_issues.py` |
| K58 | A cast fails in a row that DuckDB never evaluates | [A documented difference](documented-differences.md), which the [random check](../random-query-testing.md) counts | None |
| K60 | CSV timestamps with a label are refused | [Open](csv-timestamp-suffix-refused.md) | `test_startup_issues.py` |
| K62 | An archived file of catalog format 2 fails a query that excludes it | [Open](../catalog-conversion.md) | `test_table_upkeep_issues.py` |
| K63 | Parquet files need `--plain-files` if their logs cannot be listed | [Intended](../ambiguous-files.md): they may be a lake table's | None |
| K64 to K67, K74 | Bounds on invocations, costs and the timeout were widened | [Not restored](../limits-without-a-fix.md#promises-that-stay-narrower-than-they-once-were) | The simulation checks the present bounds |
| K78 | Two expected failures passed if any of several cases failed | That of the cost limit also bounds every seed, and that of the watchdog has one duration | Simulation |
| K87 | A store test was flaky | [Fixed](returning-replica-reported-as-ready.md) | The same test |
