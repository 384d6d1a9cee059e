# Reading CSV files on workers

A vendor delivers a day as gzipped, bar-separated text with a trailer line. Only `--table` read CSV: on the client, whole,
uncompressed and up to 512 MiB. The target was 150 MB of text for each CPU second of a worker.

## Splitting

| Option | Result |
|---|---|
| DataFusion's CSV source, or `arrow-csv` | Not built. They split with `csv-core`, which does not report quoting and accepts an unclosed quote and `"A" shares`. `--table` refuses both, and reads a quote after a space |
| The splitter of `--table` alone | Strict, but it tests one character at a time |
| `simd-csv` alone | It takes the quote of `5" disk` for an opening one, and joins the following lines |
| `simd-csv`, checked | Chosen. It returns fields with their quotes, so counting quotes proves a record regular. From the first other record, the strict splitter reads the rest of the 256 KiB block. A test compares both on 200,000 random texts |

So text with doubled quotes is mostly read by the slower splitter, which was not timed. `async-compression` decompresses, and
`encoding_rs` decodes.

## One inference

Inference used to convert a whole column while it chose the type. Now it returns a type and a notation, such as "decimal comma,
with the separators `.,`", and one converter applies them on the client and on workers. A notation lists the separators of its
sample: after `1 000`, a later `1,500` may be 1.5 or 1500, so it fails. Vendors' usual spellings take parsers without
allocation, which a test compares with `CAST` and with inference on mutated values.

A wrong guess: `read_csv` at first also trimmed text and skipped rows of only separators, like `--table`. The comparison with
DuckDB lost two all-NULL rows of 25,062, and trimming would move the positional letters of a TAQ sale condition. Both now apply
only to `--table`.

## Dividing a file

A line break may be inside quotes, and a task cannot ask its neighbor.

| Option | Result |
|---|---|
| One task for each file | Needed for compressed files, but a large plain file would take minutes |
| Cut at any line, and let the earlier task fail if it ends inside quotes | A valid file fails at some widths, and under `LIMIT` a later task's false rows may win |
| Move the cut to a line that cannot be inside quotes | Chosen. If the line were, the next single quote would be within a record's maximum length and end a field. Both tasks test that on the same 2.25 MiB. If no line qualifies, the earlier task reads on |

A row's position is its file's index and its byte offset, since a task does not know how many rows precede it. The scan declares
that order, so a load is one stage without a sort. `OFFSET` cannot become a filter on such positions, and there is no `rowid`.
Only a failing task counts the lines before its range.

## Roofline

This is modelled, for a quote of 83 bytes and 23 fields on one 3 GHz core. The target allows 1,650 cycles for a row.

| Step | Cycles for a row |
|---|---|
| Inflating, at 4 cycles a byte | 330 |
| Receiving, validating, copying and counting lines, at 1 cycle a byte | 80 |
| Splitting, at 8 cycles a field | 180 |
| 7 numbers at 30 cycles, and 16 string views at 6 | 310 |
| Sum: 275 MB/s with gzip, and 435 MB/s without | 900 |

A worker's link delivers less plain text than that, so only compressed files are bound by the core.

## Measurements

`python -m benchmarks.csv_scan` at the commit that adds this note: 330 MB of text, `zero-latency`, one node of a shared 32-core
EPYC with a load average of 15 to 25. It was a dev build, with `opt-level=3`, one codegen unit and no debug checks for `coldq-csv`
and `simd-csv`. The figures are MB of text for a CPU second of whole worker processes, in
three runs.

| File | `count(*)` | All 23 columns | `CREATE TABLE AS` |
|---|---|---|---|
| Plain | 204, 200, 198 | 131, 128, 129 | 44, 40, 44 |
| gzip, 92 MB | 216, 250, 266 | 156, 132, 155 | 75, 86, 79 |
| Zstandard, 103 MB | 313, 302, 296 | 185, 185, 140 | 80, 81, 80 |

DuckDB with one thread read all columns of the local gzip file at 71, 80 and 62.

A later release build, with the same command and machine, read all columns at 131, 126 and 120 (plain), 197, 185 and 186 (gzip), and
165, 195 and 182 (Zstandard). `CREATE TABLE AS` reached 41 to 43, 87 to 98, and 74 to 84. So plain text misses the target of 150. Why it costs
more than compressed text is not known.

The plain file misses the target. It gets 12 workers, and `perf` shows 26% of their time on the thread that starts the process and
receives bytes. For gzip, a tenth of an earlier profile was in CRC and `memchr` intrinsics that the dev profile does not inline.

| Change, in this order | gzip, all columns |
|---|---|
| First version, at a load average of 40 to 110 | 103, 129, 100 |
| String views by masking instead of `StringViewBuilder`, which took 15% of the profile; eight digits at once; `simd-csv` in one codegen unit | 141, 150, 157 |
| Inlining the number parsers | 156, 132, 155: within the noise |

The load differed between these rows, and the three changes of the second were not timed separately.

One gzip file of 2.2 GB, with 7.9 GB of text and 96 million rows, was loaded into a table of six columns by one worker in 63 s.
Its resident memory, sampled every 4 s, stayed between 83 and 163 MiB.

## A second look at plain text

The same command with a release build of 1bd77706, on 12 cores of that machine while the other 20 were overloaded, read all columns at 126, 112 and 122 (plain),
120, 129 and 134 (gzip), and 136, 132 and 128 (Zstandard). All miss the target there.

Plain text costs more because it is divided. In another series on the overloaded cores, one worker read the 330 MB at 139 and 150. Four read it at 115 and 113, and
twelve at 104 to 106: they were 24 invocations, and fetched 390 MB, since both sides of each cut read 2.25 MiB. In `perf`, splitting takes 28% of the workers' samples,
string views 20%, numbers 17%, and the threads that start the process and receive bytes 20%.

Two changes gained nothing and were dropped. A test of the kernels alone gave these CPU seconds for the file, alternately, with `opt-level=3`:

| Change | Before | After |
|---|---|---|
| Writing the fields' offsets into a slice instead of extending the vector | 0.89, 0.91, 0.91 | 0.95, 0.97, 0.94 |
| String views from a table of masks, in a loop without calls | 0.51, 0.53, 0.54 | 0.56, 0.58, 0.56 |

What remains is a splitter for whole blocks, which `simd-csv` lacks, and a shorter probe at each cut.

At ae80399a, `python -m benchmarks.csv_scan` on 12 cores, beside a test run on the other 20, read all columns at 135, 145 and 107 (plain), 106, 107 and 109 (gzip), and 106, 98 and 102 (Zstandard).
