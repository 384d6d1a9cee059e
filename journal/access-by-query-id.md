# Access rules by the digits of a query's ID

## Problem

The model that tested the AWS interfaces replaced another analyst's saved result with only the analyst policy (AWS4). By reading the
template, any analyst could also delete results and exports, and create the commits or the outcome of any running query. For a catalog
writer's `INSERT`, that chooses rows of a shared table.

IAM decides by the caller and the key. The workers' role is as weak as the least trusted analyst, because each can invoke the workers with
any plan. So the key has to tell who may write it. None of this has run on AWS: proxies enforce the template's statements.

## Options for the key

| Option | Why not, or its cost |
|---|---|
| `outcomes/NAME/ID`, and likewise results and scratch | `result ID`, `FROM result_ID`, `cancel` and `gc` would first read the record to find the name, or try two layouts. Backups and older clients depend on the layout |
| A deletion marker under `users/NAME/`, which `gc` executes | One more GET for each result that is opened, and `result --delete` would no longer remove the rows |
| A `Deny` of one pattern of IDs in the analysts' policy | Catalog writers have that policy too, and a `Deny` wins |
| **Fixed digits in the ID, which `Allow` statements match with `?`** | Chosen. No key moves and no request is added |

An ID keeps its 24 digits and its time. One digit names the set of functions, and four are the start of the SHA-256 of `COLDQ_USER`.

- Two queries of one user in one millisecond now differ in 32 random bits instead of 52. The record's conditional PUT detects a repeated ID, and
  the query fails. The ID of an uploaded table has no such check, so it keeps 48.
- Two of 40 names share their four digits with a probability of 1.2%. The operator sees that when setting the tags.
- An earlier ID matches a given deleter's pattern with a probability of 2^-20. For 15 of 16 earlier IDs, only a catalog writer can commit an overdue timeout.

## Options for a writer's running query

| Option | Why not, or its cost |
|---|---|
| Conditional PUTs alone | They protect the first writer, who may be the forger |
| Sign each commit with a secret of the query | The record stores the payload, so that any client can resume the query. Deletion and a forged outcome would remain |
| Send the caller's temporary keys in each payload | It would also separate analysts. It needs an STS call, a trust policy for each identity provider, and an end of detached queries after an hour. Not tried |
| **A second set of functions with its own role** | Chosen. 16 more functions, whose warm environments serve only writes |

The client uses that set for each query whose output it commits to the shared catalog, with its uploaded tables and its `PIVOT` queries. So the shared
role has lost the right to create that catalog's files. A temporary table is computed before the client knows of the write; `COLDQ_FUNCTIONS=writer` covers those.

## Result files

Nobody but a deleter or a writer may delete one, so workers leave the files of lost attempts to `gc`. Anybody may create one, since a reader stores the
inline files of a result that it queries. That left two holes:

- A worker accepts an existing object at its file's key as its own repeated PUT, and an attempt's second file name followed from its first. Each file now has a random name.
- An inline file's name is public. The reader used to delete an object with other bytes. Failing instead would let any analyst block `FROM result_ID`, so it stores a copy under another name.

BLAKE3 was chosen over SHA-256, because DataFusion already links it and it needs no SHA instructions. The CRC-32 stays in the outcome for earlier clients.

`coldq result --output FILE.parquet` of a 265 MB result, which verifies and copies its files, took 0.19 to 0.24 s of user CPU time instead of 0.14 to 0.18 s at ec86c2ed
(three alternating release runs on a busy x86-64 machine with AVX-512). System time was 0.30, 0.32 and once 1.14 s instead of 0.23 to 0.25 s; the writer now also buffers each row group.
The workers hash the same bytes once, beside the 2.4 s of CPU time of that query.

The first version put the hash into `coldq-protocol`. A new dependency there discards the incremental build of every crate, so it moved to `coldq-runtime`.

## What remains

Analysts can forge each other's running queries, and read everything. Only the third option above, or a stack for each group, closes that.
`tests/known_issues/test_access_issues.py` shows it.

IAM alone was tried once more, for K21 to K23. The template let an analyst write only the scratch and outcomes with the digits of their tag `ColdqUserHash`, and the shared role kept all.
Alice's PUT of Bob's commit was then denied, but the role's was allowed, and Alice can invoke that role with a plan that has Bob's query ID. All four expected failures remained.
The change also denied `doctor`'s check, and would deny every query of an analyst without that tag, so it was dropped.

| Other means | Why it does not help |
|---|---|
| [`lambda:SourceFunctionArn`](https://docs.amazonaws.cn/en_us/lambda/latest/dg/permissions-source-function-arn.html) | It names the function, not its caller, so each analyst would need 16 functions |
| [Tenant isolation](https://docs.aws.amazon.com/lambda/latest/dg/tenant-isolation.html) | It separates execution environments by an identifier that the caller chooses |
| Denying analysts the reads of others' results, records and catalogs | The shared role reads them for any query, such as `FROM result_ID`. Reading another's result is also a documented feature |
