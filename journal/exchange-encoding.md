# Exchange encoding

## Problem

A worker's link carries 75 MiB/s, which is 13 ns for each byte, and the worker has one vCPU. A two-level exchange of
2,000 workers also sends 179,000 slices, and after a partial aggregate most hold a few rows. So three numbers count:
bytes per row, CPU per row, and fixed bytes per slice.

## Options

`cargo run --release -p coldq-exchange --example compare_encodings -- FILE symbol`, on 2.1 million generated quotes with
all 8 columns, hashed into 45 slices and cut into frames of 4,096 rows. The machine was shared (load 110 on 32 cores),
so each time is the range of three runs, each the best of four. Byte counts are exact.

| Encoding | Bytes per row, sorted | Bytes per row, arrival order | Encode ns | Decode ns | Bytes for 10 rows |
|---|---|---|---|---|---|
| Arrow IPC | 104.3 | 104.3 | 14 to 17 | 25 to 34 | 2,504 |
| Arrow IPC, lz4 | 23.3 | 23.7 | 88 to 100 | 67 to 87 | 1,928 |
| Arrow IPC, zstd | 13.1 | 13.2 | 170 to 255 | 104 to 129 | 1,928 |
| Parquet, delta and dictionary | 15.4 | 18.5 | 102 to 133 | 22 to 32 | 2,732 |
| **Own frames** | **11.1** | **14.0** | **39 to 64** | **18 to 29** | **198** |
| Own frames, then zstd level 1 | 9.7 | 11.6 | 59 to 90 | 40 to 44 | 194 |

The IPC and Parquet sizes for 10 rows include a schema, which a custom container could drop.

The frames store every fixed-width type as 64-bit integers: divided by their common step, then bit-packed in blocks of
64 as values or as differences. Strings are a dictionary for each frame. Doubles that are decimal fractions become
integers. Nulls are removed first, so that the arbitrary values under them do not widen a block.

## Decisions

- **No general compressor on top.** zstd saves 1.4 to 2.4 bytes, or 18 to 31 ns of link time in each direction, and
  costs about 20 ns of CPU on each side. That is near break-even, and transfers overlap with other work while CPU time
  does not. Only string dictionaries above 4 KiB are compressed.
- **Encode while appending.** Rows are encoded once each slice has about a frame of them. By the sizes above, a 100 MB output needs
  about 125 MB of memory instead of 900 MB.
- **Group rows one column at a time.** The first version gathered each slice from all columns. With interleaved keys,
  every value was a cache miss in 18 MB of pending rows. Moving one whole column at a time keeps it in the cache:

  | Partitioning and encoding, ns per row (two runs) | By slice | By column |
  |---|---|---|
  | Sorted file, key `ts` | 157, 186 | 69, 89 |
  | Arrival order, key `symbol` | 100, 143 | 66, 105 |
  | Sorted file, key `symbol` | 51, 79 | 59, 78 |

## What did not help

- Frames of 2,048 rows instead of 4,096: no difference beyond the noise.
- Compiling the bit packing for AVX2 and BMI2: encoding went from 39 to 33 ns and decoding from 18 to 30 ns (best of
  three). It is not kept.
- The first comparison did not compact string views before IPC, and measured 335 to 3,870 bytes a row. That says
  nothing about IPC, but shows what one missing compaction costs. The frames cannot make that mistake: they only ever
  read the values of their own rows.

## Identifiers, and a faster bit packer

In `distinct_messages`, zstd took about 15% of all worker CPU time, on 27-byte keys that are all distinct. Such strings mostly have
one format, so they are now aligned at their ends, cut into 8-byte words, reduced to the bits that vary, and packed as
integers. Text that does not shrink to 45% this way still goes to zstd. Two runs each, at a load of 45:

| Rows | Bytes before, after | Encode ns before | After | Decode ns before | After |
|---|---|---|---|---|---|
| Keys, sorted | 7.7, 7.9 | 114, 139 | 42, 40 | 47, 34 | 32, 32 |
| Keys, arrival order | 8.6, 9.5 | 95, 123 | 41, 41 | 30, 39 | 32, 34 |
| Quotes, sorted | 10.6, 10.6 | 41, 55 | 49, 37 | 20, 31 | 15, 12 |
| Quotes, arrival order | 14.3, 14.3 | 65, 61 | 52, 36 | 31, 30 | 18, 13 |

The quotes' gain comes from one packing routine for each bit width, and from a flag instead of the upper words of small
decimals. `distinct_messages` went from 31 and 26 to 24 and 20 CPU seconds. Three numeric shuffles did not change beyond the noise.

**Wrong guess.** Separate loops for a block's minimum and maximum were meant to vectorize. Baseline x86-64 has no 64-bit
comparison of vectors, the compiler turned them into branches, and encoding quotes went from 42 to 70 ns.

## Trailing digits

With four bits per digit, a carry turns a small difference of two timestamps into a large one. Up to 16 digits at the end of all strings
are now one integer. The keys of `distinct_messages` went from 8.4 to 7.1 bytes in eight slices. I expected 6, and a larger gain in CPU time
than the 6% measured: reading each string's words costs more than packing them did.

## Forwarding at an intermediate level

A level that merges nothing could forward frames without decoding them, if producers cut frames for all 2,000 final consumers.
The cost of that was measured first, on a task's 524,000 rows, in ns per row:

| Rows | Slices | Partition and encode | Decode | Bytes |
|---|---|---|---|---|
| Keys | 45 | 110, 134 | 28, 29 | 7.7 |
| Keys | 2,000 | 203, 186 | 31, 38 | 8.9 |
| Quotes | 45 | 73, 53 | 17, 11 | 10.3 |
| Quotes | 2,000 | 163, 132 | 43, 31 | 12.7 |

Two levels as built cost twice the first figures, 300 ns for keys and 155 for quotes. Forwarding would cost the second, 230 and
185, and move 16 to 23% more bytes twice, at 11 ns each on small machines. It was not built.

## Huge pages

Page faults are a fifth of a shuffle's CPU time. Touching 400 MB took 290 to 430 ms in small pages. In huge pages it took
17 ms if they had just been freed, but 1,300 to 1,550 ms after a pause of 4 s, because this virtual machine returns free 2 MB
pages to its host. A cold worker is the second case, so they stay off.

Tests of whole queries with `MIMALLOC_ALLOW_THP=1` show nothing, because the allocator of the launcher disables huge pages for its process, and
workers inherit that. With the flag cleared in the workers, a two-level shuffle had 24,000 page faults instead of 834,000, and took 25.1 CPU seconds
instead of 19.5; 38% of its samples were in the kernel's clearing of pages. On 40 machines of two cores, `trade_bursts` took 195, 185 and 173 CPU seconds with them,
and then 167 and 157 without.
