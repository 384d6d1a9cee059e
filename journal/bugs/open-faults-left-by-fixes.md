# Open faults that fixes left

Each is a case that a fix does not cover. The linked note has the finder, the cause and the rejected options. The tests are strict expected failures in `tests/known_issues/`.

| Note | Symptom | Test file |
|---|---|---|
| [Concurrent refreshes](insertion-fails-beside-added-column.md) | An `INSERT` fails beside two changes of its columns | `test_write_issues.py` |
| [LIM16](large-views-never-refreshed.md) | A view's step with 200,000 partitions fails | the same, marked `slow` |
| [HIS4](query-without-a-record.md) | A query without a record lacks its SQL in the history | `test_history_issues.py` |
| [LIM1](sliding-quantiles-read-each-frame.md) | A sliding `mad` or `mode`, or a distinct aggregate with `EXCLUDE`, reads each frame | `test_resource_issues.py` |
| [K12](lake-files-read-without-log.md) | Plainly named Iceberg files outside their table show deleted rows | `test_lake_issues.py` |
| [ADM1](guesses-about-integer-times-removed-questions.md) | Times of day within 00:16:40 to 01:08:22 count as epoch times | `test_table_upkeep_issues.py` |
| [UPG7](restore-and-backup-forgot-later-decisions.md), [OPR3](one-refusal-hid-another.md) | A backup's plain refresh adds a correction that no day column shows, or both deliveries of a later day | the same |
| [FXQ6, FXQ8](restore-and-backup-forgot-later-decisions.md) | An integer event time separates no hours. A slow clock makes a new catalog a copy | the same |
| [RVW2](one-refusal-hid-another.md) | A backup's plain refresh asks about a new day between the days of a part | the same |
| [FXY1 to FXY3](accept-answered-unasked-questions.md) | An earlier client ends the questions of a restored table in a backup. A second restore loses a day column. An archived source hides an overlap | `test_table_upkeep_issues.py` |
| [FXZ7](shell-statement-starts-after-ctrl-c.md) | Behind a long paste, Ctrl-] consumes the next Ctrl-C | `test_shell_issues.py` |
| [FXW6](accept-answered-unasked-questions.md) | The interval in which a change fails a restore grows with the number of later versions | the same |
| [Load dates](load-date-directory-hid-a-redelivery.md) | Without `--day-column`, `ds=` hides a redelivery | the same |
| [FXI4](load-hour-beside-a-year-hides-a-redelivery.md) | After `--day-column date`, the next `hour=` of a day with deleted rows needs a decision | the same |
| [SPD1](asof-chains-overflow-and-exhaust-memory.md) | A timestamp without statistics overflows in a row that an inner ASOF join drops | `test_asof_chain_issues.py` |
| [LIM14](tied-ranks-run-in-one-task.md) | Some tied rows stay in one task | `test_band_and_rank_issues.py` |
| [SQL4, SQL5](bands-list-pairs-or-exhaust-memory.md) | Some band aggregates list their pairs | the same |
| [USR1, USR2](estimates-chose-quadratic-joins.md) | An aggregate of disjoint intervals, of a band with fewer matches than horizons, or of a sparse self-join on a bucket is slower than its pairs | the same |
| [FXP5, FXP8](estimates-chose-quadratic-joins.md) | A band of strings is indexed although its key is unique, and not indexed in an `EXISTS` with a key or behind a possible guard | the same |
| [FXV4](csv-column-of-nans-was-text.md) | Numeric codes become floats after a CSV sample of only `nan` | `test_csv_issues.py` |
| [FXV5](exists-on-a-band-listed-all-pairs.md), [FXV6](asof-condition-blocked-pruning.md) | `EXISTS` on a wide band is quadratic in rows that never match. A right key's filter prunes no ASOF join with a condition on both inputs | `test_join_condition_issues.py` |
| [FXX2](gc-and-first-starts-trusted-one-source.md) | A store node of an earlier format exits on a disk without a free byte | `test_full_disk_issues.py` |
| [ANA7](connectors-lost-zones-and-nanoseconds.md) | Ibis refuses a pandas frame with nanoseconds | `test_ibis_issues.py` |
| [ANA10](string-aggregate-buffers-a-large-input.md) | A string aggregate of a bucket join buffers its large input | `test_join_condition_issues.py` |
| [FXN4](stored-naive-timestamp-lost-its-zone.md), [ANA5](connectors-lost-zones-and-nanoseconds.md) | A naive timestamp's unit decides its zone in a catalog table, and fails it beside the year 9999. ADBC cuts a parameter's nanoseconds | `test_parameter_issues.py` |

## Found by testing the fixes

| Finder | Symptom | Cause | Test file |
|---|---|---|---|
| The model that tested that fix, [FXJ4](bands-list-pairs-or-exhaust-memory.md) | A band aggregate's bound fails in a row whose key has no match | `band/aggregate/bounds.rs` evaluates the bounds of all rows | `test_join_condition_issues.py` |
| The model that tested that fix, [FXJ2](asof-chains-overflow-and-exhaust-memory.md) | An ASOF join with `<>` on floats or decimals of few values is slow. The 5 to 10 times the CPU time were measured on a `BIGINT`, when it had the same plan | `binder/asof.rs` always searches the changes of these types, because [statistics give no upper bound](estimates-chose-quadratic-joins.md) of the distinct count | the same; it checks the plan |
| The model that tested that fix, [FXK3](fast-client-clock-prolonged-a-query.md) | With the launching client's clock 40 s ahead and `--timeout 25s`, a query succeeded at about 54 s | `align_clock` in `coldq-runtime/src/platform.rs` takes that client's offset as a candidate, although the reader's clock and the store's agree | The simulation's `known_issues.rs` |
| The model that checked the core against its promises, [COR2](short-timeout-reports-half-its-cost.md) | A query that reaches a timeout of 2 s reports half of its cost | The last census precedes most heartbeats | The simulation's `known_issues.rs` |

## Under load or on a full disk

| Symptom | Expected failure |
|---|---|
| [Deletions on a disk without a free byte can wait](../store-full-disks.md#evidence-and-limits) | `test_full_disk_issues.py`, marked `slow` |
| [A running query whose outcome gets 507 waits for its timeout](full-store-left-a-commit-unknown.md#open-a-running-query-waits-for-its-timeout), FXU5 | `test_full_disk_issues.py` |
| [Queued wide queries time out](../admission.md#measurements) | `queued_query_is_answered_or_is_refused_before_its_start`, in the simulation |
| [Dozens of scans of one directory are throttled](throttled-scans-keep-small-requests.md) | `forty_scans_of_one_directory_are_seldom_throttled`, on a paused clock |

A windowed `quantile_disc` orders intervals by length, unlike DuckDB's. That is intended, and `docs/sql.md` lists it.
