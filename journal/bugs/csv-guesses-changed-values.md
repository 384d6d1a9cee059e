# CSV guesses changed values and row counts

Found by the model that tested input files: FIL1 to FIL3 and FIL9 to FIL12. K10 and K11 were known. The tests are in `tests/csv/test_csv_guesses.py`.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| FIL1 | One `101,5` among `101.250` and `99.875` made them 101250 and 99875, and `4.125` of another column 4125. The mirror image, `101.5` among `101,250`, did the same | A point in one value and a comma in another counted as proof of digit groups | Only a single value with two separators is proof. A point that could be a decimal point means thousands only between semicolons. Otherwise the file is refused |
| FIL2 | `BKNG,5,120.75,20,` under four columns was stored shifted | Any row could have empty surplus fields, to allow a trailing delimiter | All rows of a statement have the same number of them: the least among the first 100 rows of each sampled file |
| FIL3 | With `columns`, `count(*)` counted a later header | Only inferred layouts looked for headers. Others relied on a failed conversion, which needs the column to be read | A record with the header's or the declared names is skipped, or refused if all columns are text. A file's first line with words in all numeric columns is refused |
| FIL10 | `date,1,2,10` became a row; `IBM,\N` became the header | One convertible field made a row, and `nullstr` counted as a name | A row has no field that its type refuses, and a header no `nullstr`. A line that is neither is refused |
| FIL9 | `23:59:60.5` moved to the next day; `+442079460000` lost its sign | Arrow's cast accepts both | Such a column stays text. Signed integers stay numbers if one is negative, or none has seven digits |
| FIL11 | A literal `Z` in `timestampformat` was dropped; `%z` moved a `DATE`; `%Z` moved a `TIMESTAMP` | The parser returned only the UTC instant | It returns the written time and the offset, and each type takes what DuckDB does |
| FIL12 | The ticker `TOTAL` was refused beside any empty field | The rule "a label before an empty field" | It now needs a row without other text, and ignores columns that are always empty |
| K11 | `92343E102` was a number, `2026-01-15 09:30-12:00` a zoned timestamp, and a last row of totals beyond the sample data | The patterns matched; only the sample was checked | The first two stay text. Workers check each file's last row, unless the sample shows `Total` to be data |

**Choices.** Deleting every rule that looks at another column was tried on paper first. It refuses an ordinary file of a German spreadsheet, with `1.234,50` in one column and
`1.500` in the next. So between semicolons, which spreadsheets choose exactly where the comma separates decimals, other columns still count. With any other delimiter they can no longer
turn a point into a thousands separator.

That `--table` trims text and skips empty rows, while `read_csv` keeps them (K11), is no wrong answer: each is the documented reading, and `read_csv` has DuckDB's.

**Cost.** A pattern is refused if only some of its files end their rows with a delimiter that the header lacks. A file with `columns` now has each row's first field compared with the names.
The crate grew by about 150 lines instead of shrinking: the guesses were a few lines each, and most of the fixes add a check.

## What the first fix broke

An independent model tester of the fix found four regressions, FXA1 to FXA4. Each came from a new rule that matched too much.

| Symptom | Now |
|---|---|
| `%Y-%m-01` and a literal `MEZ` were taken for zones | A literal zone must directly follow the time |
| With FIL12's rule deleted outright, `Total,,450` above and below the rows counted as data | The narrower rule in the table above |
| One `250e3` made a column of numbers text | A code has a capital `E`, and no value of its column has a point or a sign |
| Refusals of concatenated files with trailing delimiters, of `00:00-05:00`, and of a last row `IBM,total,7` | Repeated headers do not count toward the surplus, a range ends at 09:00 or later, and the label must be the row's first value |

## Open: a file that is cut in its last field (K10)

`MSFT,1234\n` cut to `MSFT,12` has exactly the bytes of a complete file without a final line end, which RFC 4180 allows, and editors and many exporters write.
Refusing those refuses an ordinary input, and would still accept a cut after a line end or a gzip member. Comparing the files of a pattern with each other is another guess.
So no reader can tell; only `trailer` can. The expected failure is in `tests/known_issues/test_csv_issues.py`.

## Comparison with DuckDB

723 files of under 300 kB from `data/csv` of DuckDB's repository, without its fuzzing and crash sets, were each read by `FROM 'file'` in coldq and in DuckDB 2.0.1.

| | Equal | Different | Refused only by coldq | Refused by both | Refused only by DuckDB |
|---|---|---|---|---|---|
| 75d8752 | 232 | 30 | 403 | 50 | 8 |
| With these fixes | 233 | 28 | 404 | 50 | 8 |

Only `phonenumbers.csv` and `mixed_decimal.csv` changed. The 28 differences are in names or types, apart from one value: `'` quotes nothing in coldq, `#` starts no comment, a first line is a header, and regional numbers and dates get a type.
