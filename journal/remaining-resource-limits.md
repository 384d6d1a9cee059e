# Statements that still exceed a worker

Independent model testers found these. None gives a wrong answer, and the first four paragraphs have an expected failure in
`tests/known_issues/test_resource_issues.py`. The designs below come from reading the code; none was built.

**A sort of an `unnest`** exceeds the disk of one task. Its worker was killed; now the query fails with `Resources exhausted`
and the disk's size. Dividing it needs a measured width, which the scheduler skips for at most 16 producers so that small
queries have one phase. Estimating the length of a series would cover only constant bounds, and no list column.

**`list` of a huge group, and a frame to `UNBOUNDED FOLLOWING`,** fail with `Resources exhausted`, as docs/architecture.md
and docs/asof.md state. A list is one value, so spilling its state would not make the result fit. The frame needs a backward
pass over the spilled partition.

**An ASOF join of one key beyond memory** takes one pass over the right rows for each chunk of left rows, as docs/asof.md
states, and ends at the query's timeout. It does not fail at once, because the number of passes is unknown until the left
input ends. Both inputs could be divided on disk by time, with each chunk reading its own ranges and then earlier ones until
its keys have a match. That would make a join of two scans without keys need disk, and so fail where it now finishes slowly.

**An ASOF condition on both times** repeats each left row for each distinct right value, as docs/asof.md states, and ends at
the timeout. A linear method would search backward from each match until the condition holds, which the matcher cannot do: it
keeps one right row for each left row.

**`EXISTS` with a second condition** still tests every row of a key for an outer row without a match, and nearly so if a
smaller outer input meets sorted inner rows. DuckDB exceeded 3 s on all six such joins of 200,000 and 2 million rows that
were tried.

**An expression that makes a whole batch long** is not accounted for, since its size is known only after it was allocated. It
has no test.
