# Deferred ASOF rows, and the first look-back

## One task resolved a frequent key

On five real days in arrival order, markouts deferred 380 million rows, and one of 104 resolving tasks took 25 CPU s against a median of 1.1. That does not
reproduce on 600 million quotes, so the cause is inferred from the planner's formula. Each cell's latest rows were copied to all later periods, and a high estimate of
the key count made those copies look so costly that one period was chosen.

| Option | Verdict |
|---|---|
| Several tasks share the key's left rows | Each reads all its matches, three for each row. Kept for rows that are resolved by key, which have few candidates |
| Hash by key and time | Every task reads every cell, which [failed before](cells-at-real-size.md) |
| Copy no latest rows, and resolve what remains in a third stage | Chosen where the copies are estimated to cost more. A wrong estimate then costs a stage, not skew |

The first version gave the third stage only each period's latest rows. That is wrong, because such a row may be a copy from the next period, which hides the
period's own. The stage now also reads the cells' latest rows.

Markouts at 1, 30 and 300 s on two generated days of 300 million quotes in arrival order took 132 CPU s at 5787e7ef and 123 at the parent of b02f623c, with equal answers.
The longest resolving task took 0.7 and 0.8 s. These are single runs of `coldq query --stats` under `fault-free` on 32 shared cores. Neither plan has the third
stage, so they show only that this size did not regress. **The gain at real size is not measured.**

## The first window of an event study

It was 1/2,048 of the period: 48 minutes for a year. It is now at most 64 mean gaps between a key's rows, or 10 s at 150,000 rows for each key and day. The last
window keeps its length, because the round after it has no bound. A long period gets one more round between them. The constant is a guess, and the saved bytes are
not measured.
