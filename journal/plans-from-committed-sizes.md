# Plans from committed sizes

**Not merged.** The code is commit `ecb8acd6`, on the branch `sizes`.

## Problem

On 6 billion quotes, a join with 647 rows sent its other input to 2,000 nearly idle tasks, and a window above a join ran in one task.
Cells are part of a scan's program, so they keep their estimate, and an exchange of at most 16 producers is never measured.

## Options

| Option | Verdict |
|---|---|
| Merge adjacent cells at run time | Not built. Band and window cells depend on their tree and their task index |
| Compile a join of a table for two sizes of its computed input | Built. Conditions become a list, so that alternatives nest |
| Bound the distinct values of several keys by the inputs that they come from | Built |
| Measure an exchange whose high estimate is far above the expected one | Built |
| Charge a relay level 57 ns for each encoded byte, on 500 cores (modelled) | Built, with a fan-in of at most 1,024 |
| Up to 100,000 tasks of about 400 MB of scan or 16 million rows; decisions from 2,048 commits | Written, but never run: the planner caps a stage at one wave until the runtime has waves |

## Results

`slow_shapes.py`, 600 million quotes, `fault-free`, 32 shared cores, the workspace at opt-level 1, and the branch's first commit on d8b7a4c1.
These are single runs with unchecked answers, and no change was measured alone. The earlier figures are from a separate run of 75e2dba on 20 cores.

| Shape | Before | After |
|---|---|---|
| `small_join_input` | Fails, with thousands of invocations | Passes: 1.8 s, 26 workers, 1 CPU s. Its computed input is empty on this data |
| `window_above_join` | 22.6 CPU s in one task | Fails: 21.7 CPU s in one task |
| `selective_large_join` | 9.4 GB exchanged | Fails: 9.4 GB, against a limit of 5.1 |

## Wrong guesses

- The 9.4 GB are not two levels. The exchange is direct, 77 x 171, with 15 bytes for each quote. Only a filter before the exchange, or smaller rows, can meet the limit.
- Assuming a frequent key in the join's high estimate did not widen the window. An unnested list such as `range(20)` counts as one row, so by arithmetic that estimate
  is 3 million rows, against 49 million actual ones and a threshold of 4 million. The branch lowers the threshold to 2 million, which was not measured. The list's length belongs in the estimate.
