# A fair Trino

## Problem

A comparison with an always-on cluster is easy to win by accident. Trino 434 has no ASOF join, no exact quantile and no
`epoch_ns`, and it rounds a quotient of decimals to the input's scale. A mechanical translation would be slow or wrong.

## Decisions

Each doubt was settled in Trino's favour. The alternatives were not timed.

| Topic | Choice |
|---|---|
| Times | Declared as `BIGINT`. A `TIMESTAMP(9)` takes 12 bytes, and `to_unixtime` returns a float that loses nanoseconds |
| ASOF joins | One window over a union, sorted by the single key `2 * ts + is_trade`. Three horizons share one pass. Of earlier days, only each symbol's last quote enters the window |
| Exact quantiles | Equal values are counted in parallel before the window |
| Planning | Statistics from `ANALYZE`, and cached metadata and file lists |
| The store | The loader's credentials, without a worker's bandwidth limit, and four threads per core to hide the latency |
| Timeouts | Count as the timeout's length |

Trino cannot see a row's position in its file, so it cannot break ASOF ties as the reference does. Those five answers
get the loose check of the other peers, and the other 21 the exact one.

## Check on one machine

Two Trino workers of two cores each, on four days of 4 million quotes, passed all 52 checks. The same queries took 1.5
to over 5 s in the warm-up and mostly 1 to 4 s after it, so a cold Trino would have flattered coldq. The times of that run say
nothing about the target: the machine was shared, and the data was a fifth of the size for four cores.
