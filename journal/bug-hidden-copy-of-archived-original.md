# A hidden copy of an archived original counted twice

**Found.** By a model developer, as the remainder of bug-hidden-copy-without-bounds.md. `_SAVED/0.parquet` was read as a symbol if it had another ETag than its archived, optimized original.

**Cause.** No index hash is recorded for the new ETag of a restored original, or for the originals of a format 2 copy, and an archived footer cannot be read.

**Fix.** A restored original has the hash of its copied ETag, since a refresh has compared both files. Without that hash, the index comes from the earlier dataset versions.

**Cost.** If a file under a hidden symbol has the size of such an original without a hash, each refresh reads the dataset versions back to the one that has its index. No time was measured.

**Open.** If `gc` has deleted every manifest with that index, only the size and the ETag remain. Refusing every file of that size would refuse real symbols.

**Test.** `test_hidden_copy_of_a_restored_and_archived_original_is_refused` in `tests/test_hidden_copies.py`, and `tests/test_ambiguous_format_2_copies.py`.
