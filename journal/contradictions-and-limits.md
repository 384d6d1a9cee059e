# Contradictions in the documents, and limits that stay

An independent model reviewer listed the promises of commit e11a78a. It found sixteen places where two documents disagreed, and twenty
limits that weaken the promises. This file covers those without a journal file of their own.

## Contradictions

| Disagreement | Resolution |
|---|---|
| The SQL page refused what it did not list, and omitted writes, shared definitions and lake tables | It lists them |
| Quantiles and `mode` beyond memory fail, or spill | They spill, except for nested types. The SQL page links to the one table that says so |
| A write whose client is lost changes nothing, or may be stored | It changes nothing before its commit, and is stored once after it |
| Nothing deletes manifests, or `gc` does | `gc --version-retention` deletes those that name an expired file. The template now allows that |
| An outcome is never deleted, but small results inside it can be | A deletion replaces the outcome by a record of the deletion |
| `gc` is safe beside queries, but deleted their local tables and versions | The code was at fault, and now spares what a running query reads |
| An overwritten pinned file is always an error | Not in a versioned bucket, and not once `table optimize` has replaced it |
| A temporary table stores nothing, or is a saved result | It is a saved result whenever it runs as a query of its own |
| Two disks for every write, but single-copy buckets exist | The promise names that option. A restart of a second index node counts as a second fault |
| What `CatalogWriterPolicyArn` adds, and which `COLDQ_URL` the template covers | The AWS page states both |
| 2 GB or 1.8 GB of spill; two float tolerances; `DECIMAL(38, 0)` | The disk has 2 GB, of which spills may take 1.8. The benchmark's tolerance is the stricter one. The SQL page names the stored exception |

## Limits that stay

| Limit | Why |
|---|---|
| A killed `COPY` leaves its marker and some files | S3 has no atomic write of several keys. Readers fail on the marker, so no subset reads as complete |
| A pattern over a result's directory can match files of crashed attempts until `gc` | An attempt must store its file before it can commit it. The manifest, `result --urls` and `result_ID` name only committed files |
| Overwriting or deleting a user's pinned file fails the query | The only alternative is to copy the 14 TB. The failure names the file, and a versioned bucket avoids it |
| Leftovers of crashes stay until `gc`, and results until their retention | No process runs between queries. The template expires scratch after a day |
| Two lost disks of a small cloud lose data, as does `accept-index-loss` | Two copies survive one loss, and twelve nodes survive three. The command exists to accept such a loss |
| An index group waits when a replica restarts while another is down | The replica cannot tell its disk from an old copy, so its vote could lose writes |
| Every analyst can read every result | They all can read the whole archive. The template no longer lets them overwrite outcomes, results or table files |
| The stand-ins do not encrypt, authorize by key or sandbox workers | They replace S3 and Lambda for tests, and bind to loopback by default. Those would be features |
| 14 TB was never queried, and nothing ran on AWS | Neither was available. The README says so |
