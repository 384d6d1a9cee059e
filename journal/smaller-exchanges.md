# Joins and distinct counts that exchanged every quote

## Problem

On five real days, an equi-join of trades and quotes exchanged 74 GB with 1.8 million GETs, and several distinct counts 53 GB. An exchanged byte costs the
cluster three times a scanned one. To find the classes of such queries, I planned 32 new, model-written joins and aggregates against footers of 5.8 billion
quotes. Joins on a time, or on a millisecond or a second, already ran in cells. The others failed for five different reasons.

| Class | Example | Why every quote moved | Change |
|---|---|---|---|
| Time buckets | Quotes with their five-minute bars | A cell had whole buckets, and needed ten of them | Quotes are cut by their exact time. A bar goes to each cell that has a part of its bucket |
| Keys with few values | `(symbol, date, price)` | Cells needed a time, since the top symbol has 8% | Several tasks share a large cell. Each gets its rows of the small input |
| NULL matches NULL | `INTERSECT`, `EXCEPT` | Cells leave out rows with a NULL | Allowed if statistics show that the large input has none |
| No clustered key | `hash(t.ts) = hash(q.ts)` | Nothing to cut by | A Bloom filter before the exchange. Columns that the join does not read become NULL |
| Several distinct counts | `count(DISTINCT ts), count(DISTINCT bid)` | Only a lone count became a `GROUP BY` in cells | Cells of the counted time have disjoint sets, and send their sizes. A second clock gets a second, narrow scan |

## Measurements

`coldq query --stats`, incremental release builds of 588448e6 and of 65a0194a before its last rebase, `zero-latency`, default options, two generated days of
50 million quotes in row groups of 65,536. One shared machine of 32 cores had a load of about 100, so wall times are left out. Each range is three alternating
runs, and the answers of both builds are equal. Each row uses one change, except where it names two.

| Change and query | Layout | MB exchanged | Worker CPU s before | After | GETs before | After |
|---|---|---|---|---|---|---|
| Cleared columns: a full join on `(symbol, hash(ts))` | Arrival | 1,555 to 1,168 | 32.9 to 35.1 | 32.5 to 33.3 | 11,142 to 12,433 | 10,037 to 11,291 |
| Those and the Bloom filter: the inner join | Arrival | 1,554 to 109 | 31.8 to 33.7 | 11.9 to 13.5 | 10,853 to 14,005 | 6,884 to 7,038 |
| Shared cells: the same | Sorted | 1,372 to 69 | 25.8 to 26.6 | 8.8 to 9.8 | 9,479 to 11,635 | 3,269 to 3,612 |
| Shared cells: quotes with the volume at their bid | Sorted | 137 to 3 | 22.9 to 24.7 | 7.2 to 9.1 | 9,049 to 10,488 | 3,133 to 3,404 |
| The same query, whose plan stays | Arrival | 315 | 28.0 to 30.1 | 26.5 to 30.3 | 9,069 to 11,162 | 9,099 to 10,176 |
| Buckets: one day with each venue's ten-minute bars | Sorted | 234 to 0 | 15.9 to 19.3 | 4.1 to 5.4 | 4,556 to 6,638 | 1,193 to 1,437 |
| The same, which was a broadcast | Arrival | 5 to 0 | 9.0 to 11.0 | 6.5 to 8.0 | 2,454 to 2,935 | 3,428 to 3,614 |
| `INTERSECT` on `(symbol, ts)` | Arrival | 674 to 0 | 28.1 to 31.7 | 13.0 to 13.9 | 7,708 to 8,267 | 3,901 to 4,184 |
| Distinct venues, bids and times of each symbol | Arrival | 433 to 12 | 30.8 to 33.2 | 18.7 to 21.9 | 4,891 to 6,965 | 5,102 to 5,995 |
| | Sorted | 364 to 2 | 16.6 to 18.5 | 9.3 to 11.1 | 4,992 to 5,655 | 3,360 to 4,234 |
| Distinct `ts`, `venue_ts` and seconds of each symbol and day | Arrival | 918 to 2 | 43.2 to 50.6 | 22.8 to 25.7 | 9,239 to 9,994 | 6,494 to 7,370 |

Cells read their boundaries twice, and a second scan its keys: the rows of distinct counts in arrival order scan 9 and 27% more bytes, and the bars 23%.
None of this was timed at real size. No plan snapshot of the benchmark's queries changed.

## Options for a join without a clustered key

The costs are **modelled**, for 350 million trades, 5.8 billion quotes and 600 tasks, in cluster CPU time for each quote.

| Option | ns | Verdict |
|---|---|---|
| Exchange all rows | 1,140 | The old plan |
| Broadcast a Bloom filter of 10 bits a key | Over 700 | Every task would read 440 MB |
| Broadcast a filter whose size minimizes the bytes read plus the false matches exchanged | 580; for one day, 270 | Chosen. The builders size it from their true key counts: 3 or 4 bits a key here, up to 16 for fewer keys |
| Partition the filter by the tasks' ranges | | Needs a clustered key. With one, sending the rows themselves to the cells saves the large exchange altogether |
| Exchange sorted fingerprints of the quotes, return the matches, and scan again | 340 | Not built. It needs a second scan and two more stages, and gains only beyond about 100 million keys |

The hashes are a side output of the small input's own exchange, so that input need not be deterministic. A segment that exceeds a builder's or a reader's
memory passes all rows. The builders are at most 32 and not elastic, since every task of the large input reads each of them.

## What went wrong

- The first rule planned a filter whenever the small input had few keys. Statistics take `(symbol, date, bid)` to be unique, so it filtered the join with
  price levels, in which most quotes match: 315 to 286 MB, and 32 to 34 CPU seconds (one run). Without a nearly unique key, it now needs an estimate of 2%.
- Shared cells were refused on sorted files with row groups of 65,536, because the estimate of wasted time charges 50,000 rows for every opened row group, also
  for one that a single cell reads.
- Giving cells of large groups up to twice the tasks changed no plan: a median by symbol and minute has too few buckets. It was removed.

## Left

- Distinct times by venue or by hour on sorted files still exchange every value, 3.7 bytes a quote. No cell of those files has a short period.
- A distinct count of a tuple, beside other counts, takes 1.2 to 1.9 µs a row, in cells or not.
- A Bloom filter does not help a join that preserves its large input. Each piece of a divided task reads the whole filter again.
- `UNION` of trades and quotes, and quantiles by symbol and minute, still exchange their values.
