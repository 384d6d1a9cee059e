# Throttled scans keep their small requests

**Found by** the model that tested limits, LIM15. Forty scans of one prefix each sent as many requests as one alone, and waited for the prefix's rate.

**Causes.** The report blamed the first requests, which a task plans before its first 503. That was the smaller cause. The larger one showed only on a paused clock: the lower the rate, the *more* requests a task made.
The prefetch window took the delay of throttled requests for a congested link, and shrank. A small window cannot hold a request that spans row groups.

**Fix.** The window counts a unit's delay only from the latest 503. A fetch whose rate has halved abandons its open requests, and plans them again for the new rate (`paced_fetch.rs`). An abandoned request gives up its position in the rate share's queue.

**Test.** `a_throttled_task_makes_larger_requests`. Modelled, for one task with 600 row groups, a link of 75 MB/s, and a planned rate of 825 requests a second:

| Needed of each row group | Rate that the store allows | Least time | Before: time, requests | After |
|---|---|---|---|---|
| 200 kB of 1.4 MB | 10 | 9.5 s | 48.0 s, 489 | 10.9 s, 114 |
| | 23 | 7.9 s | 13.0 s, 321 | 10.4 s, 237 |
| | 100 | 3.7 s | 4.3 s, 480 | **4.8 s**, 458 |
| 4 kB of 28 kB | 10 | 0.3 s | 9.5 s, 104 | 1.8 s, 27 |
| | 100 | 0.2 s | 1.2 s, 213 | 0.8 s, 179 |

**Cost.** Mild throttling now takes a tenth longer where the link is saturated too. The two changes were not measured separately.

**Still open.** In the tester's script, one run on 32 cores, the longest of forty scans took 13.7 s, and each needed 2,670 served GETs; the report had 26 s and 4,306. That narrowly misses the script's bound, three quarters of one scan's GETs, and 44% of the requests are still throttled.
The expected failure is `forty_scans_of_one_directory_are_seldom_throttled`, on a paused clock. In that model 81% of the requests are throttled. It shows only that half of the script's condition: its tasks need 56 served GETs each, instead of 495 alone.
