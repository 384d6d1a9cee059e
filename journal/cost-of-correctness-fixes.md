# The speed cost of the correctness fixes

## Problem

Many fixes after `e11a78a` add a request or a check to queries and writes. They stay whatever they cost, but the cost must be known.

## Method

`e11a78a` and `e68267d` ran alternately on 32 AMD EPYC cores of a shared host: one warmup and three timed runs each, with the
profile `standard`, 4 nodes and a new cloud for each run.

- Queries: all 64 of the benchmark on both layouts, at `--real-size 0.005` (about 30 million ticks), once for each run. Four
  benchmark processes ran concurrently on 8 cores each. A run's figure is the geometric mean of the class.
- Statements and windows: 3 sorted days of 5 million quotes, alone on all cores. A run's figure is the median of 5 executions.

## Results

Each cell has the median and range of the three runs. "Start" is `e11a78a`. A bold ratio means that each run of the candidate was
slower than each run of the start. `*` means that the candidate's median is above the start's range, but the ranges overlap.

| Figure | Elapsed s, start | Elapsed s, candidate | Ratio | Worker CPU s, start | Worker CPU s, candidate | Ratio |
|---|---|---|---|---|---|---|
| sorted lookup | 0.523 (0.496–0.543) | 0.580 (0.559–0.586) | **1.11** | 0.039 (0.035–0.044) | 0.045 (0.040–0.050) | 1.16* |
| sorted scan | 0.851 (0.837–0.901) | 0.922 (0.859–0.978) | 1.08* | 1.26 (1.20–1.39) | 1.46 (1.34–1.61) | 1.16* |
| sorted join | 0.984 (0.979–0.997) | 1.024 (0.997–1.039) | 1.04* | 1.06 (1.03–1.13) | 1.23 (1.09–1.32) | 1.16* |
| sorted shuffle | 1.048 (1.017–1.054) | 1.101 (1.012–1.183) | 1.05* | 1.55 (1.53–1.73) | 1.86 (1.56–1.97) | 1.20* |
| sorted study | 0.841 (0.827–0.883) | 0.883 (0.865–0.938) | 1.05 | 0.56 (0.56–0.66) | 0.71 (0.61–0.78) | 1.26* |
| arrival lookup | 0.665 (0.616–0.698) | 0.648 (0.633–0.685) | 0.97 | 0.186 (0.186–0.221) | 0.233 (0.190–0.264) | 1.25* |
| arrival scan | 0.973 (0.919–0.980) | 0.988 (0.935–1.068) | 1.02* | 1.49 (1.46–1.72) | 1.88 (1.60–2.02) | 1.26* |
| arrival join | 1.293 (1.206–1.354) | 1.431 (1.292–1.470) | 1.11* | 2.19 (2.14–2.47) | 2.50 (2.19–2.80) | 1.14* |
| arrival shuffle | 1.278 (1.256–1.347) | 1.429 (1.229–1.472) | 1.12* | 2.45 (2.38–2.68) | 3.02 (2.47–3.10) | 1.23* |
| arrival study | 0.935 (0.923–0.967) | 0.990 (0.926–1.034) | 1.06* | 0.88 (0.85–1.00) | 1.05 (0.88–1.15) | 1.20* |
| CREATE TABLE AS | 1.007 (0.999–1.099) | 1.180 (1.096–1.296) | 1.17* | 0.62 (0.54–0.64) | 0.73 (0.60–0.81) | 1.18* |
| One-row INSERT | 0.702 (0.643–0.722) | 0.785 (0.773–0.802) | **1.12** | 0.03 (0.03–0.03) | 0.03 (0.03–0.03) | 1.00 |
| COPY, 105 files | 2.329 (2.305–2.397) | 2.655 (2.604–2.879) | **1.14** | 1.46 (1.31–1.50) | 1.43 (1.27–1.65) | 0.98 |
| table refresh | 0.370 (0.362–0.379) | 0.310 (0.273–0.324) | 0.84 | 0.00 (0.00–0.00) | 0.00 (0.00–0.00) | - |
| Window, 1 minute to 1 second | 0.846 (0.820–0.846) | 0.847 (0.829–0.884) | 1.00* | 1.74 (1.57–2.00) | 1.79 (1.77–2.22) | 1.03 |
| Window, 1 day, New York | 3.959 (3.642–4.426) | 3.443 (3.389–4.019) | 0.87 | 30.41 (24.52–32.75) | 25.53 (24.09–31.00) | 0.84 |

Over all 128 queries, the three ratios of the geometric means were 1.01, 1.12 and 1.03 in elapsed time, and 1.06, 1.32 and 1.07 in
worker CPU time. The host was contended during the candidate's second run (116 s of steal time, against at most 12 s in the
others), which is included. No query failed or answered wrongly. The statements' results were not compared with DuckDB.

## Second measurement: `f9f1820`

`e11a78a` and `f9f1820` ran with the same method and commands, on 32 AMD EPYC cores of a shared
host: alternately, with one warmup and three timed runs each. The cells and marks are as above.

| Figure | Elapsed s, start | Elapsed s, candidate | Ratio | Worker CPU s, start | Worker CPU s, candidate | Ratio |
|---|---|---|---|---|---|---|
| sorted lookup | 0.554 (0.554–0.573) | 0.527 (0.497–0.567) | 0.95 | 0.038 (0.037–0.043) | 0.040 (0.038–0.043) | 1.05 |
| sorted scan | 0.850 (0.833–0.879) | 0.855 (0.844–0.902) | 1.01 | 1.33 (1.32–1.36) | 1.24 (1.23–1.30) | 0.93 |
| sorted join | 0.974 (0.973–1.014) | 1.029 (0.999–1.089) | 1.06* | 1.03 (1.00–1.04) | 0.99 (0.95–1.06) | 0.96 |
| sorted shuffle | 1.075 (1.041–1.132) | 1.080 (1.072–1.082) | 1.00 | 1.55 (1.51–1.56) | 1.56 (1.42–1.63) | 1.00 |
| sorted study | 0.868 (0.860–0.878) | 0.867 (0.851–0.890) | 1.00 | 0.58 (0.57–0.61) | 0.57 (0.56–0.60) | 0.98 |
| arrival lookup | 0.686 (0.669–0.691) | 0.665 (0.659–0.674) | 0.97 | 0.186 (0.184–0.206) | 0.182 (0.174–0.198) | 0.98 |
| arrival scan | 0.922 (0.918–0.927) | 0.933 (0.933–0.967) | **1.01** | 1.44 (1.38–1.58) | 1.54 (1.42–1.65) | 1.07 |
| arrival join | 1.241 (1.236–1.244) | 1.223 (1.221–1.272) | 0.99 | 2.09 (2.02–2.18) | 2.00 (1.99–2.18) | 0.96 |
| arrival shuffle | 1.296 (1.271–1.318) | 1.267 (1.266–1.322) | 0.98 | 2.33 (2.32–2.60) | 2.33 (2.22–2.51) | 1.00 |
| arrival study | 0.932 (0.909–0.934) | 0.936 (0.933–0.944) | 1.00* | 0.86 (0.86–0.90) | 0.85 (0.83–0.92) | 0.99 |
| CREATE TABLE AS | 1.045 (0.979–1.175) | 1.192 (1.182–1.197) | **1.14** | 0.56 (0.51–0.62) | 0.51 (0.48–0.67) | 0.91 |
| One-row INSERT | 0.699 (0.615–0.716) | 0.782 (0.742–0.832) | **1.12** | 0.03 (0.02–0.03) | 0.03 (0.03–0.03) | 1.00 |
| COPY, 105 files | 2.369 (2.344–2.383) | 2.682 (2.623–2.816) | **1.13** | 1.33 (1.25–1.47) | 1.26 (1.16–1.61) | 0.95 |
| table refresh | 0.358 (0.337–0.388) | 0.273 (0.270–0.291) | 0.76 | 0.00 (0.00–0.00) | 0.00 (0.00–0.00) | - |
| Window, 1 minute to 1 second | 0.863 (0.825–0.864) | 0.829 (0.810–0.840) | 0.96 | 1.58 (1.46–1.61) | 1.74 (1.59–2.10) | 1.10* |
| Window, 1 day, New York | 3.711 (3.639–3.953) | 3.720 (3.304–4.193) | 1.00 | 24.35 (23.63–24.70) | 26.39 (22.07–30.95) | 1.08* |

Over all 128 queries, the three ratios of the geometric means were 1.02, 0.99 and 1.00 in elapsed time, and 1.06, 0.91 and 0.99 in
worker CPU time. Each commit had 0 failed, 0 wrong and 0 unchecked among its 384 timed query runs. No statement failed. The two
windows' sums are equal on both commits. The statements' results were not compared with DuckDB.

| Whole run | Start | Candidate |
|---|---|---|
| Elapsed s | 138.6 (137.9–139.4) | 137.9 (134.3–143.5) |
| Host CPU s | 574.8 (566.0–598.2) | 583.5 (539.7–644.2) |
| Steal time in s, by run | 0.4, 24.8, 1.1 | 29.7, 0.3, 0.8 |

The host was contended during the candidate's first run and the start's second run. Both are included.

`CREATE TABLE AS`, `INSERT` and `COPY` take 12 to 14% longer, and scans on the `arrival` layout 1% longer, with no overlap of the
ranges. The 11% cost of lookups on sorted files at `e68267d` did not recur. `e68267d` did not run in this measurement, so this does
not show whether the code or the host caused that difference. The cost was not attributed to single fixes, and commits after
`f9f1820` were not measured.

## Third measurement: `e060458`

`e11a78a3dc09` and `e06045885140` ran with the same method and commands, on 32 AMD EPYC cores of a shared host: alternately, with one
warmup and three timed runs each. The cells and marks are as above. `COMMANDS` in `time_statements.py` had two more entries, after `copy`:

```python
"asof":["query","CREATE TABLE a{0} AS SELECT t.*,bid,ask FROM trades t ASOF JOIN quotes USING(symbol,ts)"],
"group":["query","CREATE TABLE g{0} AS SELECT date,symbol,venue,count(*) n,avg(bid) b FROM quotes GROUP BY ALL"],
```

| Figure | Elapsed s, start | Elapsed s, candidate | Ratio | Worker CPU s, start | Worker CPU s, candidate | Ratio |
|---|---|---|---|---|---|---|
| sorted lookup | 0.524 (0.523–0.561) | 0.539 (0.526–0.556) | 1.03 | 0.043 (0.037–0.044) | 0.044 (0.042–0.050) | 1.02* |
| sorted scan | 0.852 (0.828–0.894) | 0.897 (0.872–0.907) | 1.05* | 1.40 (1.29–1.51) | 1.45 (1.33–1.50) | 1.04 |
| sorted join | 0.998 (0.960–0.999) | 1.041 (1.023–1.059) | **1.04** | 1.15 (1.05–1.18) | 1.15 (1.06–1.17) | 1.00 |
| sorted shuffle | 1.080 (1.078–1.097) | 1.100 (1.088–1.114) | 1.02* | 1.76 (1.61–1.82) | 1.76 (1.60–1.80) | 1.00 |
| sorted study | 0.879 (0.844–0.888) | 0.913 (0.896–0.915) | **1.04** | 0.66 (0.61–0.68) | 0.67 (0.61–0.68) | 1.01 |
| arrival lookup | 0.683 (0.643–0.685) | 0.643 (0.628–0.672) | 0.94 | 0.212 (0.205–0.228) | 0.219 (0.189–0.221) | 1.04 |
| arrival scan | 0.955 (0.906–1.000) | 0.964 (0.963–0.985) | 1.01 | 1.63 (1.50–1.79) | 1.75 (1.57–1.77) | 1.07 |
| arrival join | 1.285 (1.269–1.288) | 1.290 (1.264–1.356) | 1.00* | 2.40 (2.27–2.44) | 2.39 (2.24–2.45) | 0.99 |
| arrival shuffle | 1.309 (1.266–1.311) | 1.301 (1.291–1.344) | 0.99 | 2.66 (2.53–2.70) | 2.74 (2.48–2.76) | 1.03* |
| arrival study | 0.948 (0.940–0.985) | 0.976 (0.970–0.988) | 1.03 | 1.01 (0.91–1.03) | 1.01 (0.90–1.03) | 1.00 |
| CREATE TABLE AS | 1.006 (0.945–1.107) | 1.288 (1.073–1.322) | 1.28* | 0.54 (0.53–0.57) | 0.64 (0.56–0.67) | 1.19* |
| One-row INSERT | 0.721 (0.682–0.725) | 0.754 (0.738–0.836) | **1.05** | 0.03 (0.03–0.03) | 0.03 (0.03–0.04) | 1.00 |
| COPY, 105 files | 2.423 (2.395–2.527) | 2.769 (2.764–2.789) | **1.14** | 1.37 (1.36–1.44) | 1.53 (1.34–1.54) | 1.12* |
| CREATE TABLE of an ASOF join | 1.591 (1.559–1.625) | 2.016 (1.969–2.107) | **1.27** | 1.82 (1.73–1.96) | 3.07 (2.89–3.10) | **1.69** |
| CREATE TABLE of a GROUP BY | 1.145 (1.118–1.206) | 1.383 (1.350–1.421) | **1.21** | 0.78 (0.72–0.86) | 1.16 (0.92–1.18) | **1.49** |
| table refresh | 0.380 (0.339–0.381) | 0.291 (0.285–0.313) | 0.77 | 0.00 (0.00–0.00) | 0.00 (0.00–0.00) | - |
| Window, 1 minute to 1 second | 0.907 (0.809–0.921) | 0.841 (0.819–0.858) | 0.93 | 1.71 (1.66–1.72) | 1.91 (1.63–2.03) | 1.12* |
| Window, 1 day, New York | 4.226 (3.646–4.258) | 3.547 (3.511–3.672) | 0.84 | 27.65 (26.79–28.85) | 25.97 (25.40–30.11) | 0.94 |

Over all 128 queries, the three ratios of the geometric means were 1.01, 1.03, 1.04 in elapsed time, and 1.00, 1.02, 1.00 in
worker CPU time. Each commit had 0 failed, 0 wrong and 0 unchecked among its 384 timed query runs. No statement failed. The two
windows' sums are equal on both commits. The statements' results were not compared with DuckDB, and the created tables were not read.

| Whole run | Start | Candidate |
|---|---|---|
| Elapsed s | 162.4 (159.8–163.3) | 165.8 (163.1–165.8) |
| Host CPU s | 676.6 (646.1–698.5) | 692.9 (652.1–715.3) |
| Steal time in s, by run | 4.8, 13.7, 0.9 | 3.9, 2.0, 0.7 |

With no overlap of the ranges, `CREATE TABLE` of an ASOF join takes 27% longer and 69% more worker CPU time, and `CREATE TABLE` of a
`GROUP BY` 21% longer and 49% more worker CPU time. `COPY` takes 14% longer, `INSERT` 5% longer, and joins and studies on the `sorted`
layout 4% longer. The plain `CREATE TABLE AS` has a ratio of 1.28, but its ranges overlap.

Of the 15 timed executions of the ASOF statement, 6 took 3.2 to 3.5 s on the candidate, and the others 1.9 to 2.1 s. On the start, 2 took
2.4 to 2.6 s, and the others 1.4 to 1.7 s. The medians exclude these slow executions. The cost was not attributed to single fixes.

## Decision

The fixes stay. Writes take 5 to 28% longer, and queries 1 to 4% longer. The cost was not attributed to single fixes,
and commits after `e060458` were not measured.
