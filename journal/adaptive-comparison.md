# `ee8a928` against `8e10b77` on an idle machine

## Problem

Wall times from a loaded machine cannot show whether the new planner and the run-time decisions made queries faster. This
comparison covers all changes between `ee8a928` (old) and `8e10b77` (new), so it attributes nothing to a single change.

## Result

Sorted files gained nothing overall. In arrival order, the queries take 17% less time in total and cost 71% less. Of the 24 pairs
of query and layout, six are slower and five are faster, counting only those whose ranges do not overlap. All 144 answers equal DuckDB's.

| Sum of 12 queries, median (range) of three rounds | Old | New | Geometric mean of new over old |
|---|---|---|---|
| `sorted-pyarrow`, seconds | 13.8 (13.7–14.2) | 14.4 (14.0–14.6) | 1.02 |
| `sorted-pyarrow`, CPU seconds | 58.7 (58.3–62.0) | 65.1 (62.9–69.0) | 1.03 |
| `sorted-pyarrow`, $0.001 | 27.0 (26.5–27.3) | 25.7 (25.3–26.0) | 0.98 |
| `sorted-pyarrow`, requests | 25,705 (25,668–25,944) | 26,261 (25,850–26,308) | |
| `arrival-pyarrow`, seconds | 19.1 (19.1–20.2) | 15.8 (15.5–16.7) | 0.84 |
| `arrival-pyarrow`, CPU seconds | 106 (101–107) | 69.1 (65.4–73.6) | 0.66 |
| `arrival-pyarrow`, $0.001 | 87.4 (87.3–89.9) | 25.7 (25.6–27.4) | 0.52 |
| `arrival-pyarrow`, requests | 72,086 (71,895–72,942) | 27,633 (27,407–28,583) | |

## Method

The machine is an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB, on a shared host. The store is on tmpfs.
Each commit was built with `cargo build --release`, so both use `coldq worker`, not the separate worker binary. The harness and the
stand-ins are those of `8e10b77`. This command ran in its checkout three times per binary, alternately, the old one first:

```sh
.venv/bin/python -m benchmarks run --real-size 0.015 --layouts sorted-pyarrow arrival-pyarrow \
    --directory /dev/shm/comparison --profile standard --runs 1 --binaries CHECKOUT/target/release/coldq --output report.json \
    --queries symbol_bars symbol_closing_quotes symbol_trades_with_quotes daily_bid_bars most_traded effective_spread \
    same_microsecond_quotes bid_value_distribution quote_bursts closing_quotes order_arrival_prices trade_bursts
```

The data has 87 million quotes, half of them on the last day. It and the reference answers were prepared beforehand, and there was no
warm-up round. The 12 model-written queries have default options: three look-ups, two scans, two joins, two shuffles and three
studies. They were chosen before any timing, spread over each class's alphabetical list. None is held out.

Each cell below is a median and a range of three runs. CPU time and dollars come from the stand-ins' counters; CPU time is the workers'.

## Sorted files

| Query | Seconds, old | Seconds, new | New over old | CPU seconds, old | CPU seconds, new | $0.001, old | $0.001, new | Workers, old and new |
|---|---|---|---|---|---|---|---|---|
| `effective_spread` | 1.06 (1.05–1.48) | 1.38 (1.14–1.41) | 1.30 | 3.40 (3.19–3.46) | 3.57 (3.29–3.73) | 1.08 (1.05–1.23) | 1.30 (1.10–1.32) | 10, 12 |
| `same_microsecond_quotes` | 1.66 (1.60–1.71) | 2.33 (2.22–2.38) | 1.40 **slower** | 12.2 (11.1–12.2) | 12.6 (12.4–13.8) | 4.43 (4.39–4.55) | 4.65 (4.46–4.75) | 26, 23 |
| `symbol_bars` | 0.460 (0.333–0.467) | 0.346 (0.345–0.367) | 0.75 | 0.0356 (0.0351–0.0418) | 0.0341 (0.0313–0.0358) | 0.0238 (0.0237–0.0324) | 0.0221 (0.0215–0.0227) | 1, 1 |
| `symbol_closing_quotes` | 0.464 (0.426–0.491) | 0.453 (0.364–0.476) | 0.98 | 0.0316 (0.0269–0.0322) | 0.0346 (0.0332–0.0374) | 0.0248 (0.0229–0.0251) | 0.0304 (0.0251–0.0304) | 1, 1 |
| `symbol_trades_with_quotes` | 0.621 (0.552–0.644) | 0.561 (0.416–0.617) | 0.90 | 0.0452 (0.0390–0.0565) | 0.0411 (0.0338–0.0494) | 0.0369 (0.0271–0.108) | 0.0359 (0.0255–0.0388) | 1, 1 |
| `daily_bid_bars` | 1.25 (1.23–1.27) | 1.30 (1.17–1.36) | 1.04 | 5.77 (5.75–6.03) | 6.19 (6.15–6.46) | 2.85 (2.81–2.89) | 3.00 (2.98–3.09) | 22, 23 |
| `most_traded` | 0.526 (0.500–0.572) | 0.672 (0.640–0.702) | 1.28 **slower** | 0.179 (0.167–0.192) | 0.177 (0.167–0.205) | 0.0639 (0.0637–0.0648) | 0.0661 (0.0653–0.0669) | 1, 1 |
| `bid_value_distribution` | 2.06 (2.04–2.13) | 2.28 (2.28–2.31) | 1.11 **slower** | 8.39 (7.58–8.51) | 12.4 (12.0–13.4) | 8.61 (8.27–8.65) | 7.86 (7.76–7.92) | 29, 32 |
| `quote_bursts` | 1.78 (1.72–1.93) | 1.45 (1.45–1.52) | 0.81 faster | 11.2 (11.2–12.0) | 11.4 (11.1–12.1) | 4.69 (4.57–4.85) | 3.61 (3.53–3.62) | 37, 37 |
| `closing_quotes` | 0.959 (0.957–0.973) | 1.27 (1.02–1.37) | 1.32 **slower** | 3.60 (3.42–3.99) | 4.24 (3.66–4.42) | 1.45 (1.44–1.50) | 1.53 (1.41–1.59) | 13, 13 |
| `order_arrival_prices` | 1.81 (1.74–1.84) | 1.66 (1.64–1.77) | 0.92 | 12.8 (12.3–13.4) | 13.1 (12.1–13.2) | 2.47 (2.40–2.57) | 2.99 (2.90–3.11) | 37, 40 |
| `trade_bursts` | 1.08 (1.05–1.29) | 0.776 (0.728–0.786) | 0.72 faster | 2.13 (2.00–2.33) | 1.60 (1.56–1.72) | 1.14 (1.09–1.27) | 0.691 (0.689–0.695) | 9, 8 |

## Arrival order

| Query | Seconds, old | Seconds, new | New over old | CPU seconds, old | CPU seconds, new | $0.001, old | $0.001, new | Workers, old and new |
|---|---|---|---|---|---|---|---|---|
| `effective_spread` | 2.05 (2.02–2.24) | 1.33 (1.29–1.38) | 0.65 faster | 10.2 (9.70–10.3) | 8.35 (8.02–8.72) | 9.97 (9.73–11.0) | 1.56 (1.48–1.60) | 70, 14 |
| `same_microsecond_quotes` | 1.25 (1.24–1.26) | 1.35 (1.34–1.43) | 1.08 **slower** | 7.66 (7.53–7.85) | 9.31 (9.00–9.41) | 1.48 (1.47–1.57) | 2.10 (2.01–2.16) | 12, 17 |
| `symbol_bars` | 0.850 (0.457–0.926) | 0.650 (0.589–0.679) | 0.76 | 0.136 (0.132–0.140) | 0.125 (0.122–0.141) | 0.0582 (0.0471–0.0598) | 0.0522 (0.0488–0.0533) | 1, 1 |
| `symbol_closing_quotes` | 0.730 (0.666–0.742) | 0.677 (0.660–0.775) | 0.93 | 0.507 (0.482–0.524) | 0.537 (0.524–0.585) | 0.437 (0.419–0.475) | 0.445 (0.443–0.470) | 5, 5 |
| `symbol_trades_with_quotes` | 0.951 (0.906–1.05) | 1.03 (0.979–1.33) | 1.09 | 2.27 (2.26–2.40) | 2.89 (2.64–3.40) | 1.19 (1.16–1.22) | 1.42 (1.36–1.63) | 10, 13 |
| `daily_bid_bars` | 2.66 (2.60–2.74) | 1.70 (1.53–1.89) | 0.64 faster | 20.3 (20.3–21.4) | 11.2 (10.2–12.8) | 40.5 (40.0–40.6) | 3.59 (3.57–3.82) | 128, 24 |
| `most_traded` | 0.837 (0.672–0.869) | 0.762 (0.708–0.773) | 0.91 | 0.803 (0.774–0.871) | 0.467 (0.452–0.597) | 0.749 (0.692–0.761) | 0.380 (0.371–0.409) | 8, 4 |
| `bid_value_distribution` | 3.06 (2.99–3.07) | 2.44 (2.43–3.16) | 0.80 | 10.3 (10.1–10.9) | 14.0 (14.0–16.6) | 11.2 (10.9–11.5) | 8.23 (8.05–9.76) | 29, 32 |
| `quote_bursts` | 1.49 (1.48–1.52) | 1.62 (1.59–1.68) | 1.09 **slower** | 13.1 (12.7–13.6) | 12.6 (12.4–13.6) | 4.45 (4.36–4.46) | 3.81 (3.73–3.81) | 37, 37 |
| `closing_quotes` | 2.60 (2.60–2.65) | 1.03 (0.998–1.07) | 0.40 faster | 22.0 (21.0–22.5) | 5.49 (5.09–5.56) | 13.9 (13.9–14.3) | 1.46 (1.44–1.47) | 52, 14 |
| `order_arrival_prices` | 1.70 (1.36–2.32) | 1.75 (1.55–1.75) | 1.03 | 14.9 (14.2–15.9) | 0.586 (0.585–0.699) | 2.66 (2.51–3.60) | 1.27 (1.25–1.31) | 38, 11 |
| `trade_bursts` | 1.29 (1.16–1.39) | 1.37 (1.34–1.46) | 1.06 | 2.00 (1.98–2.16) | 2.56 (2.39–2.59) | 1.11 (1.00–1.18) | 1.38 (1.36–1.39) | 8, 9 |

Three queries account for most of the saving: `daily_bid_bars`, `closing_quotes` and `effective_spread`. They now run on 14 to 24 workers instead of 52 to 128.

## Limits

- Three runs with one seed are few. With equal distributions, two ranges of three are disjoint one time in ten, so two or three of the
  24 pairs would be marked by chance.
- At 1.5% of a real day, no query took over 3.2 s. These figures say nothing about plans, failures or times at full size.
- During the new binary's first round, the virtual CPUs waited 19 s in total for the host; during the other rounds, 0.5 to 6 s.

## Causes

| Query | Cause | Remedy |
|---|---|---|
| `same_microsecond_quotes`, sorted | The join started only after a decision that waited for 90% of the scan, and 104 slices instead of 26 took 14% more bytes | [An earlier decision](adaptive-execution.md#when-to-decide). The join now also runs in cells, without that exchange |
| `bid_value_distribution` | The final sort by a row number had the row's position as a tie breaker, which the window then exchanged and sorted: 81 MB instead of 49 | Keys after a row number are dropped: 13.4 to 7.5 CPU seconds |
| `closing_quotes`, `most_traded` | None found: the plans are alike, and neither takes a decision | |

The same queries on one day of 44 million quotes in the generator's files, alternately, on a machine at a load of 30 to 150. New is the main branch just after 669833d.
Medians and ranges of three runs, or of nine for `most_traded`; both builds printed the same answers.

| Query | Sorted, old s | New s | Arrival order, old s | New s |
|---|---|---|---|---|
| `same_microsecond_quotes` | 2.22 (1.84–2.40) | 1.58 (1.32–1.67) | 1.92 (1.64–2.63) | 1.49 (1.27–1.61) |
| `bid_value_distribution` | 2.02 (1.93–2.90) | 1.94 (1.88–2.14) | 2.81 (2.70–3.08) | 2.21 (2.07–2.55) |
| `quote_bursts` | 2.75 (2.62–4.23) | 2.22 (1.70–3.00) | 3.32 (3.02–4.87) | 2.42 (1.85–3.18) |
| `closing_quotes` | 0.96 (0.94–1.15) | 1.01 (0.99–1.21) | 1.24 (1.16–1.85) | 1.17 (1.10–1.30) |
| `most_traded` | 0.71 (0.56–0.95) | 0.57 (0.50–0.76) | 0.66 (0.46–1.29) | 0.64 (0.53–0.74) |

Three earlier runs of `most_traded` in arrival order gave 0.64 and 0.88 s, which shows the noise. So did sorted `stale_quotes` at 7de80d9: 1.45 and 2.69 s in three runs, and then
1.10 and 1.11 s in seven. A sorted look-up took 0.51 (0.46–0.62) and 0.55 s (0.47–0.70) in nine. The look-up `symbol_trades_with_quotes` in arrival order,
which went from $0.0012 to $0.0014, was not examined.
