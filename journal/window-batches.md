# Windows in batches, and three attempts that failed

## Problem

On [five real days](whole-archive.md), windows were the three costliest of 14 queries. `largest_one_second_drop` took 1,531 CPU s on sorted files. Its timeline shows two kinds of task:
about 2 s, and 8 to 29 s for those with few symbols. That fits a partition beyond the memory budget, which ran row by row in that build.
A median or `arg_max` over a `RANGE` frame still did, and at real size about half of the tasks have such a partition.

Figures are the CPU seconds of the window's stage, from `coldq query --workers 24 --stats FILE` under `fault-free`, with release builds of 1bd77706 and the commit that adds this note.
The data is a day of 300 million quotes from `coldq generate --top-symbol-percent 8 --rows-per-row-group 122880`. The machine of 32 cores was at a load of 100 to 300, and equal runs differ by
up to 20%, so **small differences are within the noise**. The answers equal the earlier build's.

## Profile

Summed over 13 of the 14 queries, no function of coldq has more than about 5%.

| Percent of samples | Sorted | Arrival |
|---|---|---|
| Kernel, mostly in window queries | 13.6 | 10.3 |
| `memmove`, over half in `consolidated_spread_duration` | 6.6 | 5.9 |
| The ASOF matcher | 3.3 | 8.2 |
| Key look-ups in interleaved rows | | 6.9 |
| zstd's sequences | 3.9 | 3.3 |
| Widening decimals | 2.6 | 2.2 |

## Changes

- The sort gathers batches of 8,192 rows instead of chunks of up to 50,000, and clustered input gets small chunks.
- A partition that is four times as long as its `RANGE` frames is evaluated in overlapping parts, instead of being copied whole. That now holds for every function with a bounded frame and a flat result.
- `arg_min` and `arg_max` share the sliding kernel of `min` and `max`, which compares one integer. Frame bounds advance without a branch for each row.
- Boundary rows are sliced off, and a batch waits whole for its last peer. Both had copied every column.
- A cell's string comparisons are evaluated once for a batch of one symbol.

| Query | Before | After |
|---|---|---|
| `largest_one_second_drop`, sorted | 45.5, 57.9 | 34.6, 47.3 |
| The same in arrival order | 54.8, 74.6 | 55.7, 76.2 |
| `consolidated_spread_duration`, sorted | 61.9, 75.9 | 55.7, 65.5 |
| The same in arrival order | 119.5 | 114.8 |
| Median over 100 ms of one symbol's first 2.5 hours, `--workers 1`; answer not checked | timeout | 4.4 |
| `arg_max` over the same frames; answer not checked | timeout | 1.6 |

The last two rows come from the second and third change; their task had about a seventh of a core. The others were measured only together.
`count(DISTINCT ..)` over those frames still timed out, and a frame to `UNBOUNDED FOLLOWING` took 6.9 s.

## What failed

| Attempt | Guess | Result |
|---|---|---|
| A stack of the last freed column buffers in front of mimalloc | Simple loops take 2 ns a value because each new buffer is cold | `parkinson_volatility`: 25.8 with it, 25.7 without |
| The ASOF matcher offers interleaved rows one by one, with prefetching and without branches | Grouping by key misses the cache | The matcher's share rose from 20 to 28% for few left rows. For many, the stage rose from 46.8 to 52.4 s |
| A search without branches for a larger left input | Mispredictions | Its share rose from 18 to 22% in arrival order, and from 9 to 17% on sorted files |

All three added instructions to save misses, and the busy machine was probably short of instruction slots instead. None was kept.

## Left

The sort still holds a task's rows, although sorted files need none: page faults remain 12%. Streaming them needs a restart when the hint proves wrong, since the bounds of a row group with
several symbols cannot show the order. In arrival order, merging eight venues takes 8% and grouping rows by chunk as much.

The effective spread against the best of eight venues gained nothing: 223 and 226 CPU s on 600 million sorted quotes with default options, against 31 for the plain ASOF join.
That ratio of 7.3 misses its target of 5. The kernel has 18% of its samples, gathering the eight results 7%, and `greatest` 5%.
