# The tests of slow exchange tasks depended on the random draws

**Found by** CI, which two of them failed after unrelated changes (K86).

**Cause.** In these tests each invocation is slow with a probability of 0.15, and a consumer must end within 5 s of the median one. In 120 seeds of the simulation:

| Backups | Seeds above 5 s | Why, from their traces |
|---|---|---|
| Never slow | 0; the longest tail is 4.2 s | |
| Slow with that probability | 7; up to 7.5 s | Two slow helpers in a row in six. One slow helper that started 1.5 s late in the seventh |

So about half of all sets of 12 seeds fail. An [earlier guess](../stage-tails.md#tests-that-depend-on-the-random-draws) had blamed the threshold of committed peers.

`slow_backup_of_an_exchange_task_is_backed_up` allows 2 s more for each slow backup, but it counted only replacements, and a consumer's backups had since become helpers.
`exchange_task_with_slow_backups_ends_within_5_seconds_of_its_peers` allowed nothing for a number of slow backups that had no bound. Both passed because their seeds had no two in a row.

**An attempt that was undone.** The first test was changed to count slow helpers, and the second to make a fixed number of backups slow. An independent model checker found both looser:
no test kept the flat 5 s on the random workload, and the seven seeds are slow backups of the system, not errors of the tests. Both are back as they were.
The version with a fixed number of slow backups, and with steals switched off so that backups decide, stays as a further test:

| Slow backups | Replacements | Seeds | Tail in seconds |
|---|---|---|---|
| 0 | On | 40 | 1.7 to 2.4 |
| 1 | On | 100 | 2.5 to 3.5 |
| 2 | On | 60 | 3.0 to 4.8 |
| 1 | Off | 60 | 3.2 to 4.0 |
| 2 | Off | 20 | 4.3 to 4.8 |
| 3 | Off | 24 | 12.4 to 14.3 |

**Open.** The system is unchanged, so a change of the random draws can still fail the two tests. Slow helpers in a row still delay a task: the third is called after 3.5 times the predicted duration, and there is no fourth. The last row is an expected failure.
A helper on a slow link could call its own copy, which was not tried.
