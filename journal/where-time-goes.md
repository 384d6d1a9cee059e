# Where the time goes on 480 cores

## Before the speed work

An independent measurement of 75d8752 gave this table: five days with 6 billion quotes that pyarrow wrote, 240 machines of two cores whose network uses those cores, `standard`, default options,
41 model-written queries that are not in the benchmark, one run each. 48 machines sampled their counters.

The limit is 1 s for the launch (0.5 s below ten workers), plus the workers' CPU time, 15 ns for each scanned byte and 45 ns for each exchanged one, over 480 cores. The machines spent those 15 ns outside the workers for each byte sent.
The limit takes the plan's bytes and CPU time as given.

| | Sorted | Arrival order |
|---|---|---|
| p50; p95; worst | 3.5; 10.0; 13.0 s | 5.8; 25.5; 36.9 s |
| Their limits | 1.3; 3.7; 6.9 s | 1.7; 11.1; 18.9 s |
| Largest stage, mean: start; half ended; 90%; last; the query's end | 1.2; 2.7; 3.4; 4.5; 5.3 s | 2.4; 5.4; 6.6; 8.4; 10.0 s |
| Time: launch; wide stages to their 90%; their tails; the rest | 15; 47; 25; 13% | 8; 54; 22; 15% |
| Cores, to that 90%: workers and network; store; taken by the host; idle | 38; 4; 10; 48% | 45; 7; 13; 35% |
| Disks busy | 2% | 3% |
| Those tasks: CPU; waiting for a core; for producers | 47; 45; 4% | 24; 50; 20% |
| The last attempt: a piece; it waited for a core; a replacement or steal; more CPU time; other waits | 35; 21; 18; 11; 16% | 43; 11; 8; 15; 23% |

## Questions for many machines

One machine has no slow neighbors and no costly network, and the simulation has twice preferred a policy that real machines do not.

1. On 48 machines with a fifth of the data: what does each present rule for stragglers gain by itself, which width is fastest, and what delays the last tasks?
2. On 240 machines with all data: where does the time go before and after, and what did the changes gain on the held-out queries? Do earlier division and wider stages help where a stage has 300 tasks and several faults?
   What do eight analysts see while machines fail?
