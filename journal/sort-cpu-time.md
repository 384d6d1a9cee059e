# The CPU time of `table optimize`

## Problem

Sorting 6 billion quotes on 480 cores took 147 s, against a target of 60. The days then ran one at a time; [they no longer do](concurrent-optimize.md).
The [largest day](480-cores.md) took 2.2 µs of the workers' CPU time for each row, and moved 85 bytes: 29 scanned, 24 exchanged each way in two levels, and 8 written.
At the store's 15 ns for each byte, the **modelled** roofline of all days is 27 s for the workers and 16 s for the store, on the same cores. So both the CPU time and the tails must shrink.

## Method

`coldq table optimize q --partition-by date --sort-by symbol,ts` on `coldq generate --days 1 --quotes-per-day 30000000 --symbols 800`: 29.8 million quotes, in 8 tasks of the size that a real day has.
Release builds ran alternately under `fault-free`, on one shared 32-core machine with a load average of 100 to 350. The figures are `perf record -F 499` samples of the workers' compute threads.
A sum of hashes of all columns and `rowid` was equal after every run. The baseline is a build from before these changes, after 7b12378c. The builds also differ in unrelated commits.

| ns for each row | Arrival order | Already sorted (one run) |
|---|---|---|
| Baseline | 1,488, 1,595, 1,317 | 1,008; 249 MB exchanged |
| No constant sort key, d6b13398 | 1,114, 1,218, 1,090 | 577; nothing exchanged |
| Also the page encoder, e8b683ce | 933, 1,022, 894 | 361; nothing exchanged |

## What each change gains

**The constant key: 330 ns.** A step sorted by `date, symbol, ts`, although it has one date. That had three costs.

- Range partitioning compares a prefix of the first key, so every row tied with every boundary and took the slow path: 60 ns, and 35 ns of `memcmp`.
- The key's 8 bytes for each row pushed tasks over their memory budget, so they spilled: 65 ns, and more copying.
- The planner reads sorted files in cells only if the first key is their key. My first plan was a special path for sorted files; it was not needed.

The key is omitted if the bounds of all files are equal and have no NULL, or are all NULL. Floats keep it, since their bounds omit NaN.

**The page encoder: 190 ns.** The library converted string views to offsets, and then hashed, compared and bit-packed one value at a time. Ours converts a page to integers,
where a string of up to 12 bytes is one 128-bit integer, and encodes that in a few loops. Files have the same size: 274.5 against 275.1 MB.
The figure includes one small change: the size of a string column without buffers no longer reads every view.

| Option for long strings | Result |
|---|---|
| Encode them too | Rejected before building: needs truncated bounds, and pages limited by bytes |
| Keep a row group's arrays, to replay them into the library | Rejected before building: over 100 MB outside the memory pool |
| End the row group at a column's first long string, and use the library from there | **Chosen.** It costs at most one short row group for each column of a file |

## What is left

| ns for each row, of 933 | |
|---|---|
| Page faults and other kernel time | 182 |
| Encoding and decoding the exchange | 181 |
| Gathering and copying rows | 185 |
| Sorting keys | 76 |
| Zstandard | 66 |
| Scan and ranges | 38 |
| The page encoder, and all else | 205 |

The sort holds 116 bytes for each row, and concatenates them before it gathers, so it touches twice that. Gathering from the batches would save an estimated 90 ns, and rows packed into 64 bytes
an estimated 240 ns. Neither was built. **Extrapolated,** 36% less CPU time moves the roofline from 43 s to 34 s.
