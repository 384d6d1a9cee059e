# The prefetch window

**Problem.** A sorted day from pyarrow has 44,000 row groups of 1.2 MB in one prefix. An ASOF join needs half of each, and must end in 3 s on 500 cores.
[Rule 3](rate-shares.md#which-gaps-to-read) balanced requests against the measured link. But a scan measures only the speed that it asks for, so it never passed about 100 MB/s.

## Roofline for 500 cores

In `T` seconds a prefix gives a scan 4,950 (1 + `T`) requests, and each skips one gap of 0.62 MB. So the join reads about 54 - 3.1 `T` GB, where it needs 30.

| Limit (modelled) | `T` |
|---|---|
| Requests, without reading any gap | 7.9 s |
| 184 workers at 100 MB/s | 2.5 s |
| 9 ns per byte in the store, and 200 CPU seconds in workers | 1.3 s |
| The 51 MB/s per core that the machines below delivered to a running join | 1.9 s |

Launch adds 0.5 s and later stages 0.3 s, and the last task ends at 1.5 times the median's time. **So about 3.9 s is likely on these machines, and 3 s is not met.**
On AWS, reading a gap of 1 MB at the sustained link costs as much billed time as one GET, so merging costs no dollars.

## Design

A scan keeps a window of bytes full with the requests that its rate share has or will gain meanwhile. The window therefore sets the size of requests. It follows the delay
of units beyond their transfer at 55 MiB/s: it grows below 0.4 s, loses its gap bytes above that, and loses needed bytes above 0.7 s.

Seconds over the optimum, in the model of `coldq-scan/tests/pacing.rs`:

| Tasks on the prefix | Rule 3 at 20, 75, 130 and 250 MB/s | The window |
|---|---|---|
| 50 | 1.09, 1.03, 1.07, 1.52 | 1.21, 1.03, 1.19, 1.26 |
| 165 | 0.99, 1.03, 1.25, 2.13 | 1.06, 1.09, 1.06, 1.05 |
| 500 | 0.97, 0.96, 1.25, 2.31 | 1.14, 1.06, 1.02, 1.39 |
| 2,000 | 1.02, 1.06, 1.34, 1.34 | 1.21, 1.10, 1.34, 1.34 |

It gives up to a fifth on a slow link, because its first window is a guess, and up to halves the time on a fast one.

| Step | Result |
|---|---|
| A window that only grew | Up to 2.6 times the optimum at 20 MB/s: the share overflowed while merged requests queued. The model then also hedged requests by mistake, since it reported no progress |
| A first window of 12, 16 or 24 MiB | 1.09, 1.21 and 1.39 for 50 tasks at 20 MB/s, and little difference elsewhere. 16 was kept |
| Counting up to 2 s of future requests | 3% throttled on real machines, probably because the backlog made shares exceed their plan. The credit is now 0.45 s |
| Growth by one unit per stall | One worker on an idle link took 552 ms against 520 before. Growing by every unit that arrives during a stall gave 462 ms |
| Growth behind a single slow request | With every 25th request 1 s late, 14.6 s became 11.7 s, where the link needs 10 (modelled) |
| Dropping gap bytes on arrival, and read buffers of 64 KiB | Not measured alone. They remove the copy and the page faults of the gaps, and up to 6 MB of faults per worker |
| Faster recovery of a share after 8 answers without a 503 | A query beside three short ones took 14.5 s against 18.7 s, where the rate allows 11.4; eight queries were unchanged (modelled) |

## Real machines

40 worker machines of two cores, `standard`, 5.8 billion quotes in `sorted-pyarrow`. The runs are single and did not alternate, and the window did not yet shrink for needed bytes.
These 80 cores are bound by bytes, so they show that the window is no slower, but not what it gains.

| Query | Rule 3 | The window, with wider scans |
|---|---|---|
| `effective_spread` | 20.7 s while DuckDB computed references; 33 GB, 184 workers, 254 CPU s | 14.3 s, 37 GB, 252 workers, 193 CPU s |
| `spread_by_symbol` | 16.3 to 20.6 s in five runs; 42 to 46 GB, 213 workers, 2,500 billed s | 18.0 s, 47 GB, 418 workers, 5,000 billed s |
| `trade_value_histogram` | 1.6 to 2.6 s | 1.8 and 2.2 s |

### Width

That build counted the expected gap bytes in a scan's width. To stand for 320 cores, a patched client planned for a quarter of the rate, on days of a quarter of the size:

| Workers on 80 cores | ASOF join of one day: seconds, GB, dollars | Aggregate of two days |
|---|---|---|
| 46 | 5.2, 11.6, 0.011 | 6.6, 20.1, 0.014 |
| 80 | 5.2, 11.9, 0.016 | 6.0, 20.8, 0.019 |
| 160 | 5.5, 13.5, 0.027 | 6.5, 21.1, 0.034 |

I had expected one worker per core to be much faster. But about one per machine already uses both cores, so **wider scans only cost more, and were dropped**. On Lambda they
would keep each task within its burst of 300 MiB.

### Eight analysts

The phase `analysts` started 21 queries in 45 s on the same machines, with the wider scans. None failed, 19 were checked and right, and **none was throttled**.

| Queries | Seconds |
|---|---|
| Look-ups on one worker | 0.5 to 3.0 |
| Look-ups of popular symbols, on 7 to 27 workers | **12 to 52** |
| All | **p50 19, p95 83** |

The machines were 1% idle, with about 14 workers per core. Worker code had only a fifth of their time. Clearing fresh pages alone took 15%, and the store and the network about 45%.
So small queries starved in queues, not on the prefix's rate: 1,100 windows of 16 MiB take about 8 s to deliver. Hence the window now shrinks to 4 MiB under congestion.
In the model that keeps a link of 4 MB/s busy with a queue under 2 s. **It has not been run with eight analysts on real machines.** The same work would take a sixth of
the time on 500 cores, a p95 of about 13 s (extrapolated).

## `single-partition`

An aggregate of 24,000 one-row-group files in 24 prefixes, on 62 workers and one loaded machine, alternately. The bucket's rate allows 3.4 s after the launch.

| Build | Seconds | Longest task, s | Dollars |
|---|---|---|---|
| `3a963b2` | 5.6, 5.6, 5.8 | 4.5 to 4.8 | 0.022 |
| With faster recovery | 8.9, 4.4, 4.5; then 4.5 to 5.0 in five more runs | 3.6 to 4.0 | 0.017 to 0.020 |

Both have about 40% of their requests throttled. The run of 8.9 s had no long task, and was not explained.

## Filter columns first

One symbol in arrival order read 46 GB. In one venue's file of real density, a median symbol occurs in 52% of the row groups, and `symbol` is 14% of the needed bytes.
So two thirds of the bytes are the limit without a page index. The scan counted row groups without a match earlier than the others, and so kept leaving that mode.
MB for `ts`, `bid` and `ask` of 240 row groups on one worker:

| Row groups with the symbol | `3a963b2` | With the smaller first window | Counted without bias |
|---|---|---|---|
| 99% | 228 | 226 | 226 |
| 52% | 161, 170 | 162, 164 | 150 |
| 31% | 119 | 112 | 108 |

The scans already saved most of what is possible here, so why the real-size query saved so little is not known.
