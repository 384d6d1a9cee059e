# Even buckets for distinct counts, and entropy-coded integers

## Problem

`count(DISTINCT hash(venue_ts, bid))` took over 1 µs a row, and its last task 30 CPU s against a median of 0.2. The code showed three causes.

| Cause | Change |
|---|---|
| A `UBIGINT` above 2^63 switched the set to keys of 56 bytes | Its key is the value with the top bit inverted. Wide integers are sorted by their leading bits, and counted in a small table |
| About one bucket for each task was hashed to the tasks, so some got none and others several | A task has at least six buckets, on evenly spaced range partitions. A value drops the bits that its bucket implies. Relays merge lists |
| Bit packing gives 64 values the width of the largest | Huffman codes for bit lengths, or a dictionary, where a sample predicts a saving of 1.5 bits a value. The runs below required 2, with which short sorted lists stayed packed |

## Measurements

`coldq query --stats`, release builds of 5787e7ef and of the commit "Spread distinct counts evenly", `fault-free`, default options, 30 million quotes in `sorted-pyarrow`,
one shared machine of 32 cores. **One run each; the changes were not timed apart.** Both builds gave equal answers.

| Query | Worker CPU s | MB exchanged | Final tasks: median and longest CPU s |
|---|---|---|---|
| That count | 21.2 to 4.3 | 245 to 175 | 2.37 and 4.42, to 0.20 and 0.21 |
| The same by symbol | 8.0 to 2.8 | 0 | |
| `distinct_messages` | 11.4 to 12.4 | 253 to 168 | 0.17 and 0.18, to 0.23 and 0.25 |

The last pays 33 ns a row for 2.8 bytes, which cost 128 ns on the small test machines. The cost for other shuffles and for spills was not measured.

## Roofline (modelled)

A sorted set of a million random words has 64 - 20 + 1.44 = 45.4 bits for each. The exchange takes 46.7. Scanning, sorting, splitting, encoding and counting
need about 100 ns a row, against the measured 143.

Exchanging only fingerprints was rejected on paper: resolving their collisions needs a second scan and two more exchanges.

## At 7cf9bda6

The count of 600 million sorted quotes takes 115 CPU s and exchanges 3.4 GB. Its longest task has 1.3 CPU s, against a median of 1.2 (one run; before, 698 and 24).
Three alternating runs against 5787e7ef, as above but on `arrival-pyarrow` and under load:

| Query | Worker CPU s before | After | MB exchanged |
|---|---|---|---|
| That count | 20.4 to 21.2 | 5.1 to 5.6 | 245 to 172 |
| The same by symbol | 28.1 to 30.1 | 5.6 to 6.2 | 246 to 205 |
| `distinct_messages` | 10.3 to 11.7 | 10.9 to 11.8 | 256 to 220 |
| `latency_quantiles` | 4.8 to 5.6 | 5.0 to 5.4 | 35 to 33 |
