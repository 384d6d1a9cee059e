# JDBC without the driver

## Problem

`coldq serve` had met only ADBC's driver, which is written in Go. The JDBC driver could not be obtained, so **it has still not been run.**
Instead we read its source (arrow-java 19.0.0 and a later snapshot), and repeated its calls with pyarrow's Flight client, which is C++.

## What would have failed

| Call | Cause | Change |
|---|---|---|
| Every query and metadata call | `FlightInfo` had no descriptor. Java's and C++'s clients reject that, and Go's ignores it | It repeats the request's |
| `cancel`, `setQueryTimeout` | They interrupt only `DoGet`, and the query ran inside `GetFlightInfo` | That call returns once the query is planned |
| `ResultSetMetaData.getScale` | It reads field metadata, so a price had the scale 0 | Decimals have that metadata |
| `supportsGroupBy`, `supportsOuterJoins` and others | A missing `SqlInfo` is false | They are listed |
| `setCatalog`, `getCrossReference` | Not implemented | Answered |
| `setInt` and other setters | The driver binds only the declared type, which is text | Open: it needs the binder to infer parameter types. `setString` works |

Reading the driver's classes missed the first row. The second client found it with its first call.

## When `GetFlightInfo` returns

| Option | Result |
|---|---|
| At once, without a schema | Rejected: for a result without rows, the driver never reads the stream's schema |
| After the query, or after one second | Rejected: timing would decide which call reports an error |
| After planning and any `PIVOT` queries | **Chosen.** ADBC now reports a worker's error when rows are fetched |

A write still ends inside its call, so that a client which fetches nothing learns its outcome. JDBC cannot cancel it. A query whose ticket is never used runs to its end or its timeout.
