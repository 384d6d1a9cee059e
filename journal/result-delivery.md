# Delivering results

## Problem

The client's link carries 50 MiB/s, which is about 5 million quotes a second at 10 bytes each. Any step that takes more
than 200 ns a row on one thread makes the client slower than its link. A result must also be readable without coldq.

Figures come from `python -m benchmarks.client_timing` under `standard`, on a shared 32-core machine. Those under
"Decisions" are single runs at a load average of 140 or more.

## Decisions

- **Results are Parquet files of about 8 MiB.** The client fetches a few ahead and decodes one, so 50 million rows need
  96 MB. The footer holds the exact schema, since Parquet lacks nanosecond intervals and repeated column names.
- **`--output x.parquet` copies row groups** instead of decoding and encoding them: 0.9 s of CPU for 50 million rows,
  and 97% of the link. Decoding alone, as for Arrow output, takes 5.4 s. Results in files of under 10,000 rows are
  encoded again, since 2,000 tiny row groups would be slow to read.
- **Text is formatted in parallel, one batch for each thread.** That was not enough. With Arrow's formatter, CSV and
  JSON took 1,100 ns of CPU a row and reached 47% and 36% of the link. The formatter builds a string and consults the
  calendar for every timestamp and decimal. Writing those types directly, with the day's text cached, gave 510 and
  550 ns. A test holds the output equal to Arrow's.

  The wall time did not follow: 38% and 49% of the link on 20 million rows. In that run Arrow output also fell to 68%,
  and CSV got one core in effect, which pointed at the loaded machine.
- **Other libraries get plain strings.** The engine uses string views, which many Arrow functions do not accept.

## Why text missed the link

The guess was that formatting did not overlap fetching. It was wrong. The unchanged binary, at `nice -n -10` and a load
average of 80, read 60 million rows (659 MB) at 95% of the link as CSV and 98% as JSON lines. But it used 29 s of CPU in
13 s, so it fell behind whenever it got fewer than 2.3 cores.

A profile of CSV put about a third of the time in Arrow's `fmt` path for integers and strings, a fifth in
timestamps, and 13% in `memmove` calls for a few bytes each. Integers and strings are now written directly, times use a
table of three digits, dates have a constant length, and decimals are written in place. The changes were measured only
together: `coldq result` on the same 60 million rows, limited to two cores with `taskset`, old and new alternately, at a
load average of 230 to 610.

| Format | CPU seconds before | After | Wall seconds before | After |
|---|---|---|---|---|
| CSV | 19.5, 22.0, 25.2 | 15.4, 16.9, 17.7 | 17.6, 17.9, 18.7 | 15.8, 15.4, 14.6 |
| JSON lines | 31.5, 24.7, 28.3 | 21.6, 30.6, 22.5 | 21.7, 17.7, 20.7 | 17.1, 20.1, 15.1 |

CSV gains a quarter. JSON gains in two pairs of three, so its gain is within the noise. The link allows 12.6 s.

Load still decides the share of the link, also at `nice -n -10`, which ranks processes only within one scheduler
autogroup. These are medians of three runs of the new binary on 50 million rows:

| Load average | Parquet | Arrow | CSV | JSON lines | Shell, CSV | Python | One row: command, shell, Python |
|---|---|---|---|---|---|---|---|
| 628 to 355 | 94% | 87% | 80% | 68% | 81% | 79% | 75, 42, 37 ms |
| 193 to 60 | 96% | 92% | 95% | 93% | 94% | 82% | 57, 32, 35 ms |

## A wrong measure

Client overhead was first taken as wall time minus the query's `elapsed_seconds`, under `standard`: 64 ms for the
command line, 39 ms for the shell and 44 ms for Python. But `elapsed_seconds` ends before the PUT of the manifest, whose
median is 41 ms, so this mostly measured the store. The benchmark now times a whole one-row query under
`zero-latency`, which is an upper bound. A command uses 23 ms of CPU, two thirds of it in the kernel, where mapping the
executable's pages is the largest item. A trace of its system calls shows no timer between the response and the exit.

The whole time of a command is still above 50 ms, so its parts were timed with `strace --seccomp-bpf`, which adds to
them. The medians of 40 runs at a load average of 230 were 25 ms from `execve` to the Invoke request, 25 ms of waiting
for its response, and 15 ms from there to the end of the process. The client's own time had a median of 40 ms, and of
62 ms at a load average of 610. Page faults take 40% of its CPU time.

## The overhead, measured directly

The launcher records each worker's spawn and exit, so the benchmark now subtracts that interval from the whole time. At
a load average of 45 this left medians of 26 ms for the command line and 11 ms for the shell and Python. A command
uses 2.5 ms of CPU for `--version` and 10 ms for `--dry-run`. In a profile of 40 commands the kernel had 62%, and no function
of the client had more than 1%, so the function registries and the session were not worth caching.

The worst cases were the real finding: 254, 229 and 373 ms in 20 runs each.

| Cause | Fix | Worst overhead after |
|---|---|---|
| A look-up is invoked twice. If the loser of the outcome's PUT responded first, its response had no outcome, and the client slept until its first poll at 250 ms | Poll as soon as a response arrives | 37 ms for the command line, 24 ms for the shell |
| `pyarrow.table(stream)` imports pandas to check its argument, once in each process | `RecordBatchReader.from_stream` | 18 ms for Python |

The second fix also took Python's 50 million rows from 82% to 90% of the link, and from 9.7 to 6.7 s of CPU. Those are
runs of different days on a shared machine.

## Text formats and client speed, at 0fd4ad3

In text, an infinite date or timestamp is `infinity` or `-infinity`. In CSV, a timestamp whose historical offset has seconds is written in UTC, and
strings inside nested values are quoted as by `::VARCHAR`. A table on a terminal cuts long text to the width, escapes control characters, and continues
columns that do not fit in a further table. The extensions `.txt`, `.ndjson` and `.feather` select `table`, `jsonl` and `arrow`.

A download is limited by the client's link. Text is formatted on up to 8 threads: at 50 MiB/s, CSV needs about two free cores and JSON three.
`python -m benchmarks.client_timing` times each interface and format ([results](component-figures.md#client-speed)).

## Retention, at 1bd77706

`gc --result-retention` counts from the query's end, and spares a result that a running query reads. A write's `result_ID` is an error.
