# Open faults that fixes left

Each is a case that a fix does not cover. The linked note has the finder, the cause and the rejected options. The tests are strict expected failures in `tests/known_issues/`.

| Note | Symptom | Test file |
|---|---|---|
| [ADM1](guesses-about-integer-times-removed-questions.md) | Times of day within 00:16:40 to 01:08:22 count as epoch times | `test_table_upkeep_issues.py` |
| [Load dates](load-date-directory-hid-a-redelivery.md) | Without `--day-column`, `ds=` hides a redelivery | the same |
| [FXI4](load-hour-beside-a-year-hides-a-redelivery.md) | After `--day-column date`, the next `hour=` of a day with deleted rows needs a decision | the same |
| [Temporary tables](later-write-of-a-text-lost-an-insertion.md) | A write from one of an earlier call removes an insertion | `test_temporary_table_issues.py` |
| [PYC5](naive-timestamp-zone-depended-on-its-digits.md) | Naive timestamps of different units get different zones | `test_parameter_issues.py` |
| [PYC7](uuids-and-zoned-times-lost-their-type-in-outputs.md) | A UUID partition key is read back as text | `test_export_issues.py` |
| [SPD1](asof-chains-overflow-and-exhaust-memory.md) | A timestamp without statistics overflows in a row that an inner ASOF join drops | `test_asof_chain_issues.py` |
| [LIM14](tied-ranks-run-in-one-task.md) | Some tied rows stay in one task | `test_band_and_rank_issues.py` |
| [SQL4, SQL5](bands-list-pairs-or-exhaust-memory.md) | Some band aggregates list their pairs | the same |
| [FIL5](csv-patterns-ignored-filters-and-limits.md) | A malformed CSV file fails a query that excludes it | `test_csv_issues.py` |
| [LIM9](csv-parsing-outside-the-timeout.md) | A local CSV file of 200,000 columns times out before its refusal | the same |

LIM9 was reproduced with `--timeout=10s`. That depends on the machine's speed, so its test shows the cause instead: inference precedes the check of the column count.

## Found by testing the fixes

| Finder | Symptom | Cause | Test file |
|---|---|---|---|
| The model that tested that fix, FXL2 | The files of one result have different types for a column of UUIDs and other text | `coldq-encoding/src/result_file.rs` changes the column to text at the first value that is no UUID, after earlier files are written | `test_uuid_output_issues.py` |
| The model that tested that fix, FXL3 | An analyst sees an overdue query of the writer functions as running, and `result` gives 403 | The template lets analysts store only the outcomes of the shared functions' IDs, and the client reports a timeout only after storing it. By reading, 15 of 16 IDs of earlier releases are denied too | `test_overdue_query_issues.py` |
| The model that tested that fix, FXL4 | A naive `pandas.Timestamp` with the unit `ns` fails beside 9999-12-31 | `inputs.py` binds it as a `TIMESTAMP_NS`, to which the column is cast. Only a direct comparison with the constant is narrowed | `test_parameter_issues.py` |
| The model that tested that fix, [FXL5](ibis-decimal-literal-overflowed-a-product.md) | `Decimal(0.1)` is rounded to 38 digits instead of being refused, and its comparison with a larger decimal fails | Ibis rounds a literal before the backend sees it. `DECIMAL(38, 38)` has no integer digit | `test_ibis_issues.py` |
| The model that tested that fix, FXL6 | pandas cannot read an Arrow output with a list of UUIDs | `coldq/src/output/arrow_file.rs` also marks list elements as `arrow.uuid`, which PyArrow 27 cannot convert | `test_uuid_output_issues.py` |
| The model that tested that fix, [FXJ4](bands-list-pairs-or-exhaust-memory.md) | A band's bound fails in a row whose key has no match | `band/index.rs` evaluates the bounds of all rows | `test_join_condition_issues.py` |
| The model that tested that fix, [FXJ2](asof-chains-overflow-and-exhaust-memory.md) | An ASOF join with `<>` on floats or decimals of few values is slow. The 5 to 10 times the CPU time were measured on a `BIGINT`, when it had the same plan | `binder/asof.rs` chooses the search of changes by type, not by the number of distinct values | the same; it checks the plan |
| The model that tested that fix, FXK2 | `COPY` and catalog commits repeat a 507 until their timeout, and a commit's outcome is unknown | A single 507 is `Transient`, so `conditional_create.rs` sets `may_be_stored`. Neither `versions/commit.rs` nor `write/export_requests.rs` limits its retries | `test_full_store_issues.py`, for a commit |
| The model that tested that fix, FXK3 | With the launching client's clock 40 s ahead and `--timeout 25s`, a query succeeded at about 54 s | `align_clock` in `coldq-runtime/src/platform.rs` takes that client's offset as a candidate, although the reader's clock and the store's agree | None yet: the reproduction depends on timing |

## Without a strict test

| Symptom | Why |
|---|---|
| [Deletions on a disk without a free byte can wait](../store-full-disks.md#evidence-and-limits) | It was seen once in six runs, under overload. Its likely cause depends on how many pages a replica has not yet written |
| An upload or a download times out on a slow link | It depends on timing, so the expected failures in `test_network_issues.py` are not strict |
| Queued wide queries time out | It depends on the load |
| [Superset rewrites custom SQL with a comment](superset-changed-texts-and-failed-writes.md); [an `INSERT` fails beside two changes of its columns](insertion-fails-beside-added-column.md); [a query without a record lacks its SQL in the history](query-without-a-record.md); [a view's step with 200,000 partitions fails](large-views-never-refreshed.md); [a distinct aggregate with `EXCLUDE` is quadratic](sliding-quantiles-read-each-frame.md) | No test has been written |

A windowed `quantile_disc` orders intervals by length, unlike DuckDB's. That is intended, and `docs/sql.md` lists it.
