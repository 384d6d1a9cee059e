# One page encoder

## Problem

The [generator](tick-generator.md) and the [table writer](sort-cpu-time.md) had each replaced the library's page encoders. Both had a delta encoder, a run encoder, bit packing,
a page index and chunk metadata. A clone scan does not report them.

## Options

| Option | Result |
|---|---|
| The generator builds Arrow arrays for the table writer | Rejected before building: it would hash each string, where it now indexes an array by a code |
| Keep the table writer's encodings | Rejected before building: its runs start at 24 values, and the library's at 8. Generated files stand for users' files, so every benchmark's input would change |
| Keep the generator's encodings, and let each writer keep its dictionary | **Chosen:** `coldq-pages` |

The generator's bit packing took at most 56 bits. Wider deltas now take a slow path, and deltas wrap. The table writer's test, which compares 72 random files with the library's, covers both.

## Result

`coldq generate DIR --days 1 --quotes-per-day 3000000 --threads 1` before and after, in both layouts: pyarrow reads equal rows, and all bytes before the page index are equal.
Footers grow by 0.001 to 0.004% of a file, since integer chunks now also have the deprecated bounds, as the library's do.

The generator's speed is unchanged within the noise. The crates of 1bd77706 and 8266b009 were compiled at optimization level 3 over the development profile's dependencies, and ran alternately
with `--days 1 --threads 1` on one 32-core machine, at a load average of 500.

| Measure | Sorted: before; after | Arrival: before; after |
|---|---|---|
| Instructions (Callgrind), `--quotes-per-day 3000000 --symbols 400` | 2.99; 3.01 billion | 3.44; 3.48 billion |
| CPU seconds of six runs, `--quotes-per-day 20000000` | 3.0 to 3.7; 3.2 to 3.7 | 3.8 to 4.6; 4.1 to 5.0 |

With the shorter runs, a `COPY` of those 3 million quotes has 0.1 to 0.2% more bytes. Its CPU time was not measured.
