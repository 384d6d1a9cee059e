# Connectors that keep a value or refuse first

## Problem

pandas and Ibis change a value, or destroy a table, before coldq sees anything wrong. [An earlier entry](connectors.md) concluded that a driver cannot detect this, and
documented the losses. A model tester then lost a table through ADBC, and nanoseconds by following an error's advice. The options below were judged by reading
pandas 3.1.2 and Ibis 12.0.0. Only the chosen ones were built, and none was timed.

## `to_sql` through SQLAlchemy

| Option | Result |
|---|---|
| Guess from the declared types, as before | It missed new tables and reflected types, and refused exact appends |
| Refuse every timestamp | It refuses the most ordinary frame |
| Declare the exact type instead of text | A decimal's scale would come from the first frame, and round later appends. The values still lack their nanoseconds |
| Read the frame from pandas' `SQLTable` on the call stack | **Chosen.** `has_table` is pandas' first call, so the refusal precedes every change |

The cost is a dependence on that class, which pandas passes to a `method` function and so documents. The tests fail if it changes.

## `to_sql` through ADBC

| Option | Result |
|---|---|
| Add ingestion | A new feature, and not enough: pandas converts the frame after its `DROP TABLE`, and that can fail |
| Add transactions that span calls | A new feature, and not used with `autocommit=True` |
| Refuse every plain `DROP TABLE` and `DELETE FROM` | It refuses ordinary statements |
| Refuse them directly after a lookup of that table | **Chosen.** It is pandas' order of calls, and other programs have a spelling that always runs |

## Ibis literals

| Option | Result |
|---|---|
| Refuse a fraction beside a nanosecond column, as before | It missed `00:00:00.000000500`, parameters, and literals that are stored |
| Refuse every literal beside such a column | It refuses the most ordinary filter |
| Register a conversion with Ibis's dispatcher | The first plan. The dispatcher refuses a second function for a type |
| Replace the function in its two callers | **Chosen.** Values without nanoseconds still take Ibis's path |

The old refusal stays for a plain `datetime`, since it may have been cut before the backend was loaded.

## Literals that are built before connecting

The backend cannot fix these. With Ibis 12.0.0, in a process that has not connected:

- **The digits are gone.** The literals of `14:30:00.000000500` and of `14:30:00` are equal, and so are their pickled bytes, whether they come from a `pandas.Timestamp` or from a text.
  So are those of `Decimal(1)` and of 1 + 1e-41. A literal holds only its value and its type. The backend must therefore treat both alike: a refusal of the cut one refuses every timestamp, and the number 1.
- **No code of coldq runs earlier.** While Ibis was imported and built these literals and a filter, it read no entry point and tried to import no module of coldq.

That leaves a `.pth` file, which runs at the start of every Python process of the environment. A trial that installed the backend's two replacements that way kept the nanoseconds.
It also changed programs that never use coldq: on Ibis's SQLite backend, the comparison of those two timestamps changed from true to false. And it added 1.4 CPU seconds to the start, in one run;
a lazy import hook would avoid that, but not the changed answers. It was rejected. For a `pandas.Timestamp`, pandas warns that it discards the nanoseconds.
