# Redelivered files: which listings have two readings

**Problem.** Models that followed the manual lost a corrected day's rows in five ways, and doubled them in two, always with exit status 0. The model test had passed, because it
had a copy of the rules. Each rule looked at one file, while the mistakes were about pairs: a retired file and the one that took its key, or a skipped copy and its original.

## Design

A refresh still compares no rows. It asks in three cases, all in `state/decisions.rs`:

| File | Why it has two readings |
|---|---|
| New, and like a remembered one | It may repeat, replace or extend those rows |
| Retired with rows that the table may lack, while its day or directory is accepted | It may be an unchanged file of the delivery, or superseded |
| Such a file, while a base file that it overlaps disappears | It may be the only copy now, or a stale one |

Almost nothing new is stored, so the rules also hold for catalogs that exist, and the format number stays.

- Whether promoted files still have a retired file's rows follows from row counts and bitmaps. A flag that `DELETE` sets would have been exact, but old catalogs lack it.
  The counts err towards asking: a part with inserted rows counts as having lost some, once the table has had any `DELETE`.
- The ranges of a file that `--retire` named come from its footer, when they are needed. Storing them would have left old entries and corrupt files without any, and a flat
  table that drops its oldest day would then have needed a decision each night.
- The one new field is the bitmap of a file that has disappeared. An earlier release refuses to load a state with it, and so cannot drop it.

## What the new check changed

`checks/deliveries` holds only the vendor's true rows. Its operator reads the vendor's notices and the errors. Two rules of the first design failed it within 60 sequences.

| First rule | Failure | Present rule |
|---|---|---|
| A listed file with the ETag of a base file that disappears replaces it, even if it was retired | A reverted file had the bytes of a superseded one. When it was corrected under a new name, the superseded file returned beside the correction | A retired file needs `--accept`, which then keeps the bitmap |
| `--missing-files drop` confirms that `--retire` removes rows | The operator had given it already, as the answer to the error about the missing originals, and then skipped their copies. The day was gone | It still does, but the error about the copies names the files whose rows go, and says to accept their copies |

A third change came from the older model's last step, which must always succeed: `--accept DIRECTORY/ --retire DIRECTORY/` was an error, so nothing short said
"add the new files, and keep skipping the others".

## Options that were not taken

- **`--accept DIRECTORY/` adds retired files too.** That doubles a day whose superseded files are still there.
- **The files of a day are those whose times overlap.** A morning file and an afternoon file do not. A timestamp stands for its UTC date instead. A margin of 24 hours would also
  cover an evening file on the next UTC date, but would ask about both adjacent days, and accepting one of their files by mistake doubles its rows.
- **An option that names the event time.** The stored order says it already.
- **A test of whether a narrower type is exact for promoted values.** It depends on the source's type, the stored type and the cast. Keeping the stored type needs no such table.

## Results

`python -m checks.deliveries --steps 6 --jobs 8`, in batches of 100 sequences, with a dev build on 12 cores that other tests shared:

| Build | Seeds | Failures |
|---|---|---|
| 7a9c5a6b, before it was rebased on d09dc2f5 | 0 to 999 | None |
| dcc00463, before it was rebased on 70e31d9a | 1,000 to 1,199 | None |

The first 1,000 sequences had 5,786 successful refreshes. The operator decided 1,490 times about new files, 640 times about retired files, 378 times about missing sources,
and 87 times about rows that `--retire` would remove. Each sequence ends with an ordinary night, and none needed a decision.

The vendor never has two deliveries with different row counts at a promotion, and always stores the event's time. [Those cases](bugs/redelivered-day-counted-twice.md) remain open.
