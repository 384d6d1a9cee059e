# Positions that survive a `DELETE`

The manual promised gaps in `rowid`, but only a bitmap left one: [the bug](bugs/delete-renumbers-other-rows.md). The options were compared by reasoning; only the chosen ones were built.

## A file that loses all rows

| Option | Verdict |
|---|---|
| Keep it in the scan list with a full bitmap | Every scan would have to skip it unread, since the user may have removed it. The list would grow with each replaced day |
| A first position for each file in the manifests | A new manifest format, and an earlier change would rewrite all later manifests |
| **A list of gaps in the table's record** | One pair of numbers for each run of deleted files. `OFFSET` still skips files, because the position of a row index is known without a manifest |

Appended rows follow a last gap, so a saved `rowid` never names a newer row. A refresh or `table optimize` keeps the gaps before the first file that it changes, and
drops the others: those rows are renumbered anyway, and that bounds the list.

## A part that loses some rows

Dropping the part changed the order of its rows, and with it `rowid` and every tie. The two queries already found the rows in both the part and its sources, so both now get bitmaps.

The first design stopped there, and was wrong. A part stands where its first source does. With `venue=a/day=1` and `venue=b/day=1` in one part, deleting the first file
moved that part behind the part of day 2.

| Option | Verdict |
|---|---|
| Filter the stored scan list, and let the next commit recompute it | A refresh without any change would reorder the rows |
| Keep the emptied file as a source | Right for a written file. A listed one must be retired: the user may remove it, or accept it again |
| **The part keeps the key of a retired first source** | Chosen for listed files. Written ones have no key to sort by, and stay as sources |

A written source without rows returns to the scan list if a refresh drops its part. It yields no row, and `table optimize` skips a unit of only such files.
