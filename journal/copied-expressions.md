# Copied expressions and plans

## Problem

The binder builds most functions and all subqueries from smaller parts, and copied an operand wherever a part needed it twice.
That is right only if two evaluations give the same bits. Comparisons with DuckDB showed where they do not:

| Query | Copy | Result |
|---|---|---|
| A count of the trades above each symbol's VWAP, as a correlated subquery | The outer plan, for the domain | 174 to 209 of 500 counts were 0: the two float sums differed in the last bit |
| `stddev(random())`, `coalesce`, `BETWEEN`, `sign`, `avg` | The operand | NaN, a quarter of the rows NULL, twice the selectivity |
| `getvariable('v')` of a sample; `x IN (sample)` | The subquery | Two samples |

## Options for expressions

| Option | Against | Built |
|---|---|---|
| A kernel for each function that copies | Over 50 functions, and the optimizer understands `CASE` and comparisons but not kernels | No |
| Project a volatile operand in each such function | Every later function must remember to | No |
| Bind `random()` itself as a column | Three places need the call back | Yes |

The three places: a key of `GROUP BY` or `ORDER BY` matches a select item by its text; a lambda would capture one value for all
elements, and refuses instead; and an outer join has no input that could hold a value for each pair. The test of the last one
found a further fault: `ON random() < 0.5` reads no column, so the optimizer moved it into one input, and it selected rows and not pairs.

## Options for plans

Joining on a row identifier needs the same identifier in both copies, which is the same problem. So a plan with an aggregate, a limit, a
window or `random()` is materialized before it is copied, by the rule that `WITH` tables already had. A filtered scan is still read twice.
Inside a nested subquery the plan has outer references, and cannot be materialized yet. It stays in place as a marked node, which
decorrelation rewrites once for all copies. As a side effect, 30 nested `IN` subqueries now plan in linear size, where they were refused.

## Finding further differences

- The dialect cases ran on DataFusion's operators. They now run as stages on the workers' operators, at two widths. No old case failed.
- About 6,900 generated calls, for each overload in `duckdb_functions()` with edge values, found silent differences in
  `list_contains` of an empty list, `nextafter` of a `FLOAT`, and splitting an empty string, which are fixed. These remain: NaN or
  infinite arguments of `bar`, `regr_intercept`, `regr_sxx` and `regr_syy`; `overlay` at a negative position; and zoned
  `date_diff('week', ..)` back to 1969. Outside the tie cases of `arg_min` and its kin, the other differences were explicit errors.
- Interpolated quantiles were documented as differing in the last bit. `fma(lower, 1 - weight, upper * weight)` matched DuckDB in 200 of 200
  random pairs; the formula without `fma` in 133, and with the other product fused in 125.
- `quantile_disc` rounded its fraction to 15 digits, which turns 2/3 into a larger number. It now subtracts two ulps before the ceiling.

## Left

`parquet_schema` needs the footers, which the binder does not have. Casts from text to lists, `mad` of times, and `date_trunc` to
`isoyear` or `dow` are refused. `equi_width_bins` with rounding may choose other bounds than DuckDB for negative integers.
