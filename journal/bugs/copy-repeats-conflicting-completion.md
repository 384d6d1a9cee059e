# `COPY` repeated a completion after a 409 until its timeout

- Found by: the model that tested the AWS interfaces, AWS5.
- Symptom: 143 requests in 15 s, and then an error that named only the timeout.
- Cause: a conflict counted as retryable, but S3 then requires a new upload.
- Fix: the client aborts the upload, and reads the key in case a duplicate of its request has completed it. Otherwise it removes the export as after any failure,
  and publishes the staged files again, up to three times. The statement's query does not run again.
- Test: `tests/exports/test_export_conflicts.py`.
