# Tables of formats 1 and 2 gave misread values without the refusal

**Found by** the model that tested the operator's tools, OPR4 to OPR7.

**Symptom.** After `table restore` of a table that e11a78a had removed, a rounded copy was read as exact, even after a refresh (OPR4).
A sorted table with a file under `_copy/` counted its rows twice, and the refresh's remedy made that permanent (OPR5).
Three other misreadings had no rule (OPR7): integers under a floating-point type of format 1, a copied column `δ` beside `Δ`, and a directory `K=` with a time beside `k=` with a date.
A `DELETE` called an intact original of a copy of format 2 corrupt (OPR6).

**Cause.** The first two checks overlooked their evidence. The history of a table was discarded at its removal, although the removed record was in use again.
Hidden names were sought only among the scanned files, and not among the originals of copies. The `DELETE` read a source whose size was never recorded.

**Fix.** The history ends at a removal that follows the record, and a restore converts the table first. The originals' names are checked too.
If such a copy is promoted, the table stays refused until the user accepts it, or removes it and adds it again.
The three misreadings are refused until a refresh; the first only if the bounds reach the mantissa's limit. That `DELETE` asks for a refresh.

**Cost.** A query of an unconverted table of format 2 reads the records of its writes.

**Tests.** The last four of `tests/upgrade/test_misread_columns.py`.
