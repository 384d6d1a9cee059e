# Local tables delayed the timeout and Ctrl-C, and a wide one aborted the client

- Found by: an independent model tester of the core (K45), and the models that tested clients (CLI15) and limits (LIM9).
- Symptom: a FIFO in `--table` hung the command. With a frame of 1.2 GB, a timeout of 1 s took effect after 18 to 20 s. A CSV file of 200,000 columns aborted the client.
- Cause: the files were read with blocking calls before the deadline started. A table was encoded without an await point. The Parquet writer allocates 74 kB for each column.
- Fix: a thread reads the files while the statement waits for it, its timeout or Ctrl-C. The reads are serialized, so that an abandoned one cannot take a part of a FIFO's text.
  The encoding yields after each 8,192 rows. A local table may have 16,384 columns.
- Inferring 200,000 columns took over 20 s of CPU time, so that file could still time out before it was refused. The columns are now counted before their types are inferred.
- Cost: a file whose reading takes longer than the timeout now fails its statement.
- Tests: `tests/client/test_local_table_limits.py`.
