# Filters on clock times, and buckets without their timestamps

## Problem

`(ts AT TIME ZONE 'America/New_York')::TIME < '10:00'` and `hour(ts) = 15` pruned nothing, because neither function is monotonic. And a query for ten-minute bars fetched
every timestamp, although a real day's row group in arrival order spans seconds. [Five real days](whole-archive.md) of `parkinson_volatility` scanned 131 GB.

## Design

**Cyclic functions have bounds within one period.** The time of day and all date parts from the hour up never decrease within a day, and the minute within an hour. A container
whose bounds lie in one period gets the function's bounds; any other gets none. That serves files, row groups, pages and estimates. A cast from nanoseconds rounds 23:59:59.9999999
to midnight, so the period must also hold the next 500 ticks.

**A constant stands for the times of a row group within one bucket.** An aggregate passes its expressions to the scan below it. If bounds show that none of them depends on the time,
and no open conjunct reads it, the column is not fetched.

| Option | Verdict |
|---|---|
| Mark the column while planning | Not built: later passes merge scans and cut cells by the same column, and each would have to keep the mark right |
| Mark it when a worker decodes a projection | Not built: a self-join feeds one scan's rows to two projections |
| Mark it when the aggregate executes its input | Chosen. No other operator can see those rows |
| A stored column of whole seconds | Not built: it would serve only sorted copies, and change their format |

A row group that the client locates now carries its range in whole seconds, about 7 bytes. The estimate still counts the skipped bytes.

## Figures

`coldq query --workers 24 --stats FILE` under `fault-free`, release builds, 1bd77706 against the commit that adds this note, on a shared machine of 32 cores. The data is
`coldq generate --layout arrival --days 2 --quotes-per-day 300000000 --top-symbol-percent 8 --rows-per-row-group 122880`. Both builds ran at the same time, and their answers are equal.

| Change | Query | GB scanned | CPU s of the scan stage |
|---|---|---|---|
| Cyclic bounds | `opening_range_breakouts`, where one of three scans has the filter; one run | 0.86 to 0.66 | 1.0 to under 0.3 |
| Constant times | `parkinson_volatility`; two runs | 6.34 to 4.99, 6.31 to 4.88 | 54.3 to 48.2, 54.5 to 50.5 |

These files have delta-encoded times, and row groups that span twenty times as long as those of a real day. The gain on pyarrow's files at real size is unmeasured.
In the plan snapshot of `liquidity_deciles`, the estimated scan falls from 32.7 to 14.8 GB in arrival order, and to 29.1 GB on sorted files.

A join between the scan and the aggregate, or an aggregate without keys, still fetches every time.
