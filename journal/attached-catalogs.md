# Attached catalogs

An analyst could keep a table or a view only with the right to change the archive's. A second `COLDQ_URL` gave them a catalog, but no
query could join it with the shared one.

## Invariants

1. A statement reads one version of each catalog and changes at most one. Each version equals a serial DuckDB run of its statement on its
   predecessor, and on a version of the other catalog that was the latest while the statement ran.
2. A version names only written files under its own root, so `gc` of one catalog needs nothing from another but the running queries.
3. A materialized view that can be read uses only objects of its own catalog.

No commit can be conditional on two catalogs. So a transaction reads a snapshot of the others and does not validate it: two transactions
that each read the catalog that the other writes can both commit. Validating before the commit would only narrow that window.

## Name resolution

| Option | Result |
|---|---|
| A binder scope for each catalog | Not built. References, the order of views, inlining, listings and materialized views would each need the catalog of a name |
| One merged version, with keys such as `mine.t` | Chosen. The names in an attached view are qualified in its text, at the parser's spans. The rest sees one catalog, as before |

The stored partitions of a view are found in its own catalog's version, so their fingerprints do not depend on the name of the attachment.

DuckDB 2.0.1 stores `CREATE VIEW mine.v AS FROM mine.t` as `FROM t`. After `DROP TABLE mine.t` the view silently reads the default
catalog's `t`, and beside a `WITH t` it reads that. coldq stores `main.main.t`, which earlier releases also read as the catalog's own `t`, and
which never falls back. As before, a stored view sees no temporary table.

Refused, because each has two readings: a macro of an attached catalog; a shared macro that names a table of the calling view's catalog;
a recursive table with the name of such a table; and a shared object whose name starts with `mine.`.

## What was wrong at first

- The larger `Connection` grew the statements' futures, and a dev build of `coldq serve` overflowed its threads' stacks of 2 MiB. They now
  have 8 MiB, and the largest futures are boxed.
- An independent test found that `CREATE TABLE mine.t` without `ATTACH` stored a shared table `mine.t`, which then kept everyone from
  using that name. A new name with a dot now needs quotes.
- It also found that a catalog under a table's URL doubled the table at its next refresh, since a listing refused only its own catalog's
  written files; and that a catalog under `catalog/versions/` of an unattached one made that unreadable. Both are refused.

## Random sequences

Dev build of 7d88b460, one node of a shared 32-core EPYC with a load average above 200. Each command had
`--profile chaos --sequences 16 --steps 30`, and none found a violation.

| `python -m` | Reference | Changes | Killed | Succeeded after a pause with other writers |
|---|---|---|---|---|
| `checks.catalogs` | A serial DuckDB run of the committed statements; 654 comparisons of all tables and views | 693 | 54 | 76 |
| `checks.views` | DuckDB on each version's tables; 2,179 comparisons of a view | 707 | 56 | 72 |
| `checks.tables` | The model of the table rules; 403 comparisons | 514 | 15 | 47 |

`checks.catalogs` has no listed files, which the other two cover.
