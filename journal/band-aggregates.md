# Aggregates over bands, without pairs

A grouped band join listed its pairs, so its time grew with the band's width. Five seconds around each of 30 million trades timed out with 729 tasks.

## Options

Only the chosen ones were built. The other verdicts are reasoned, not measured.

| In one task | Verdict |
|---|---|
| A window over the union of both tables | Sorts and holds the quotes, and needs a fixed width |
| Differences of prefix sums | No extremes, and a large float outside a band would change its sum |
| Slots between the bands' ends, and a segment tree of their states | Chosen. Quotes stream in any order, and the existing accumulators serve every function. Adjacent bands share their upper nodes |

| Across cells | Verdict |
|---|---|
| Each cell also reads the band before it | Chosen up to a fifth of a cell: one stage. Wider bands would read each quote many times |
| A first pass summarizes each cell | Scans the quotes twice |
| Slot states, exchanged by key | One task gets the frequent symbol |
| Both end cells emit states, and a second stage adds the summaries of the cells between | Chosen for wider bands. A key has few summaries, so tasks can share its deferred rows |

A summary evaluates arguments on rows that may be in no band. Such a row's error is stored with its slot, and raised only by a band that has the slot.

## Figures

`usage.cpu_seconds` of `coldq query --stats` under `fault-free`, with default options, on two generated days of 300 million quotes with an 8% symbol. One shared
machine of 32 cores. The query is `avg(max(q.ask) - min(q.bid))` by trade, for a band of plus and minus the given time. The first figure is from the parent of
b02f623c at a load of about 25, the second from b02f623c at a load of up to 200. A third run is missing. Answers were not compared with DuckDB at this size,
but all layouts and forms of one width gave the same digits.

| Query | Sorted | Over ASOF | Arrival order | Over ASOF |
|---|---|---|---|---|
| Plain ASOF join | 33.3, 30.0 | | 81.9, 82.0 | |
| 1 second | 55.9, 53.1 | 1.7, 1.8 | 108.5, 113.3 | 1.3, 1.4 |
| 5 seconds | 55.9 | 1.7 | | |
| 5 minutes | 57.9, 66.4 | 1.7, 2.2 | 180.3 | 2.2 |
| 1 hour | 51.9, 65.9 | 1.6, 2.2 | 191.9 | 2.3 |
| 5 minutes as a subquery; as a lateral join | 68.2; 73.5 | 2.0; 2.2 | | |

The bands read one more column than the ASOF join: 3.0 to 3.6 GB against 2.6 on sorted files. Scaling that join by bytes gives a floor of about 45 s
sorted and 110 s in arrival order (modelled). Wide bands in arrival order are 1.7 times above it, and exchange 1.2 to 1.8 GB. No profile was taken.

## Wrong guesses

- The second stage cut its slots only at the bands' ends, not at the edges of the cells between, and so lost summaries. The comparison with listed pairs found it.
- A masked `count` state was NULL, which its schema forbids. Three of 500 random queries found it.
- `ts < end_ts OR end_ts IS NULL` was first recognized only with keys. Without them, a projection below the join has already computed the test.

## Left

- One cell of the hour's band in arrival order took 10 CPU s, against a median of 1.9. The cause is unconfirmed: a day's first and last cells receive every band
  that starts or ends outside the session. Cells with summaries cannot be divided.
- An argument that reads both inputs, a group key of the aggregated input, and `abs(a.ts - b.ts) < c` still list pairs.
- A subquery still computes the distinct outer keys, and joins its results back.
