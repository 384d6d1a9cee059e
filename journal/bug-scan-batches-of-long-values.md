# Long values and wide row groups killed the workers that scanned them

**Found by** an independent model tester of pruning.

**Symptom.** 8,192 values of 280 kB killed a default worker, as did a small list column beside 600 MB of flat columns without
a page index on a 512 MB worker.

**Cause.** A scan decoded and coalesced 8,192 rows whatever their bytes. It gave up dividing a row group once the chunks
without page locations exceeded 24 MiB, and held a row group of up to 256 MiB whole on any size of worker.

**Fix.** The scan reads the page headers of text, binary and repeated leaves, and sizes a row group's batches to 16 MiB by
its densest run of pages. The catalog has only compressed sizes, which bound nothing, and measuring decoded batches would
come too late for the first one. A row group with large unindexed chunks is divided into parts of their size. The size that
is held whole follows the worker's memory.

**Cost.** Each part fetches the unindexed nested chunks again, which at most doubles the bytes. Workers below the default
size fetch more row groups twice. The headers do not reveal values that `DELTA_BYTE_ARRAY` rebuilds from long shared
prefixes.

**Test.** `tests/test_scan_memory.py`.
