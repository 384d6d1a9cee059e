# Journal

Each note records one design decision: the problem, the options that were tried, their numbers, and the choice.
[bugs/](bugs) has one note for each bug, with its cause and its fix. Notes describe the commit at which they were written.

## Launch, scheduling and recovery

- [Launch](launch.md)
- [Tasks in waves](waves.md)
- [Which queries start under overload](admission.md)
- [What breaks at the limits](limits-on-240-machines.md)
- [The checks after the bug round's last fixes](final-checks.md)
- [Who answers for a task when processes disagree about waves](answering-for-tasks.md)
- [Launch storms and the cost limit](launch-storms.md)
- [Stragglers and lost workers](stragglers.md)
- [Splitting a lagging task](task-splitting.md)
- [Dividing any task on its own rate](task-division.md)
- [Shared slowdowns and the cost of helpers](helper-accounting.md)
- [A simulation that can judge a scheduler](scheduler-simulation.md)
- [The tail of a large scan](tails.md)
- [Where five-day queries lose time in the runtime](stage-tails.md)
- [Where the time goes on 480 cores](where-time-goes.md)
- [Placing workers by the speed of their machines](placement-by-speed.md)
- [Stragglers on uneven machines](stragglers-on-uneven-machines.md)
- [Starting a task's scans together](early-scans.md)
- [Widths from committed sizes](adaptive-execution.md)
- [Plans from committed sizes, and tasks of bounded size](plans-from-committed-sizes.md)
- [Control traffic](control-traffic.md)
- [Leases, false replacements and short timeouts](leases.md)
- [A detached query that loses its machine](detached-watchdog.md)
- [The fixed latency of a narrow query](fixed-latency.md)
- [Limits, clocks and reused environments](limits-and-reuse.md)
- [Limits of deadlines and costs that no change removes](limits-without-a-fix.md)
- [Workers that cannot reach the store](store-outages.md)
- [Reported cost, the estimate and default widths](cost-accounting.md)
- [Where billed time goes](billed-time.md)

## Exchange

- [Exchange encoding](exchange-encoding.md)
- [Readiness and offsets in the exchange](exchange-offsets.md)
- [Requests and CPU time of large exchanges](large-exchanges.md)

## SQL and planning

- [A binder of our own instead of DataFusion's SQL planner](sql-binder.md)
- [One grammar for statements, and error kinds](one-statement-grammar.md)
- [One planner and one cost model](one-planner.md)
- [Cutting a plan into stages](plan-distribution.md)
- [Stages in sequence](critical-paths.md)
- [Scans that waited for each other](scans-in-sequence.md)
- [Copied expressions and plans](copied-expressions.md)
- [Ordering inner joins](join-order.md)
- [Small join inputs and self-joins](join-inputs.md)
- [Joins and distinct counts that exchanged every quote](smaller-exchanges.md)
- [Pruning by a join's small input, and joins chosen at run time](join-filters.md)
- [Pruning by computed bounds, and lists of tuples](computed-bounds.md)
- [Pruning before the manifests are read](deferred-manifests.md)
- [One order of rows at any width](row-order.md)

## Operators

- [The ASOF join](asof-join.md)
- [ASOF joins: long histories, large left inputs and small cells](asof-at-scale.md)
- [Windows and markouts at real size](cells-at-real-size.md)
- [Keeping quotes in their cells: sparse ASOF joins, chains of windows, and unions](rows-that-stay-in-cells.md)
- [More operators inside cells](cells-in-arrival-order.md)
- [Windows and band joins in cells](windows-and-band-joins.md)
- [Aggregates over bands, without pairs](band-aggregates.md)
- [Deferred ASOF rows, and the first look-back](asof-skew-and-look-back.md)
- [Sorting for windows, and more functions in cells](window-sort.md)
- [Running window states, and frames longer than a cell](running-window-states.md)
- [Windows in batches, and three attempts that failed](window-batches.md)
- [Any ASOF condition and any `EXCLUDE` frame](general-conditions-and-frames.md)
- [Hash joins](hash-join.md)
- [Aggregates, hash joins and sorts on word-encoded keys](word-keys.md)
- [A few order-insensitive aggregates](aggregate-kernels.md)
- [Aggregates and sorts that stay in the cache](aggregate-tables.md)
- [Counting values in quantiles, distinct counts and modes](counted-values.md)
- [Even buckets for distinct counts, and entropy-coded integers](distinct-buckets.md)
- [Quantiles and distinct counts of large groups](quantiles-and-distinct-counts.md)
- [Scalar kernels](scalar-kernels.md)
- [CPU time of aggregates, joins and kernels](operator-cpu-time.md)
- [Cache misses of workers at 26,000 symbols](cache-misses.md)
- [Memory outside the operators' pool](memory-outside-the-pool.md)
- [Statements that still exceed a worker](remaining-resource-limits.md)

## Scans

- [Pruning and fetching](scan-requests.md)
- [Bytes that are read more than once](read-amplification.md)
- [Filters on clock times, and buckets without their timestamps](clock-times.md)
- [Decoding Parquet](scan-decoding.md)
- [Reading CSV files on workers](csv-scans.md)
- [The prefetch window](prefetch-window.md)
- [Sharing a prefix's request rate](rate-shares.md)
- [Hedging and retrying store requests](request-hedging.md)
- [Types, statistics and paths of users' files](file-interpretation.md)

## Catalog and tables

- [Catalog format](catalog-format.md)
- [Converting catalog formats 1 to 3](catalog-conversion.md)
- [Telling two histories of a catalog apart](version-chain.md)
- [Expiry as a version](expiry-as-a-version.md)
- [The cost of commits, and their backoff](commit-backoff.md)
- [Reservations for writers that starve](commit-reservations.md)
- [Indexing and planning 14 TB](archive-catalog.md)
- [A benchmark of months and years](long-span-benchmark.md)
- [Writing tables exactly once](table-writes.md)
- [Transactions](transactions.md)
- [Materialized views](materialized-views.md)
- [Attached catalogs](attached-catalogs.md)
- [Base files, parts and the scan list](table-parts.md)
- [Concurrent steps of `table optimize`](concurrent-optimize.md)
- [The CPU time of `table optimize`](sort-cpu-time.md)
- [Deleting rows](deleting-rows.md)
- [Positions that survive a `DELETE`](stable-positions.md)
- [Redelivered files: which listings have two readings](redelivered-files.md)
- [One day column for each table](day-column.md)
- [What a cleanup must know before it deletes](cleanup-evidence.md)
- [Reading Delta Lake and Iceberg tables](lake-tables.md)
- [Files with two readings](ambiguous-files.md)
- [Publishing an export through multipart uploads](export-uploads.md)
- [Access rules by the digits of a query's ID](access-by-query-id.md)

## Clients

- [What an analyst hands to the clients](analyst-interfaces.md)
- [Deadlines, snapshots and credentials in the client](client-limits.md)
- [JDBC without the driver](jdbc-without-the-driver.md)
- [Delivering results](result-delivery.md)
- [Ibis, SQLAlchemy and Flight SQL](connectors.md)
- [Connectors that keep a value or refuse first](exact-connectors.md)

## Stand-ins

- [The store's index](store-index.md)
- [The store's data path](store-data-path.md)
- [The store's packets and queues](store-network-cost.md)
- [Erasure coding](store-erasure-coding.md)
- [Recoding blocks that were written during an outage](store-recoding.md)
- [Old and damaged disks](store-integrity.md)
- [Full disks](store-full-disks.md)
- [Telling index histories apart](store-index-histories.md)
- [Machines that partly fail](store-partial-failures.md)
- [One vCPU per worker: a quota, not affinity](worker-cpu-limit.md)
- [Worker placement: cells with soft-state schedulers](worker-placement.md)
- [Worker spawning: vfork from four threads](worker-spawning.md)
- [Conformance: telling a deviation from noise](conformance-measurement.md)
- [Tick generator: every row is a function of its coordinates](tick-generator.md)
- [One page encoder](page-encoder.md)

## Building and testing

- [Compiler settings](build-settings.md)
- [One build for the wheel, the binary and the function](packaging.md)
- [What a first deployment on AWS would meet](first-deployment.md)
- [Finding dialect gaps with analyst queries](analyst-queries.md)
- [Random queries against DuckDB](random-query-testing.md)
- [Comparing large inputs with DuckDB](large-input-testing.md)
- [Checking the promises from outside](promise-check.md)
- [Searching the source for wrong answers](wrong-answer-search.md)
- [Contradictions in the documents, and limits that stay](contradictions-and-limits.md)

## Measurements

- [What the benchmark measures, and where it first measured the wrong thing](benchmark-method.md)
- [Checking every timed answer](benchmark-reference.md)
- [A benchmark at the size of a real trading day](real-size-benchmark.md)
- [The baseline](baseline.md)
- [Measurements of components](component-figures.md)
- [Figures of `673c5e0` on one machine](one-machine-figures.md)
- [Comparisons on one idle machine](one-machine-comparisons.md)
- [`ee8a928` against `8e10b77` on an idle machine](adaptive-comparison.md)
- [The speed cost of the correctness fixes](cost-of-correctness-fixes.md)
- [The stand-ins on separate machines](real-machines.md)
- [Figures of builds up to `f2040c2` on many machines](many-machine-figures.md)
- [`0c74dba` on 480 cores](480-cores.md)
- [The second run on 1,000 machines](thousand-machines.md)
- [Queries over the whole archive](whole-archive.md)
- [The main number on 480 cores](main-number.md)
- [A fair Trino](trino-comparison.md)
