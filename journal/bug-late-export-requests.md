# Late requests of a COPY changed the destination after it had ended

- Found by: an independent model tester of writes, who paused one store node while it held a request.
- Symptom: the deletion of an interrupted COPY removed the confirmed file of the next one. A marker reappeared in a confirmed export, and its text said to delete the files. A placeholder appeared after "interrupted before the statement changed anything".
- Cause: the deletion of the marker or the only file was unconditional, and the retries hid that an attempt had no response. A repeated `If-None-Match` PUT holds again once its key is deleted. Also, a rejected retry made the client forget an earlier attempt, so its marker stayed.
- Fix: that deletion has the ETag of the marker or placeholder, whose body is unique. The client counts its unanswered attempts, and reports those that no condition prevents. The marker names its query, and says to delete only the marker if that succeeded.
- Still open: S3 has no condition that prevents a late PUT from creating a deleted key, so a marker or placeholder can still appear, after a warning or an unknown outcome. A published single file has the ETag of any identical one, so its unanswered deletion is an unknown outcome. MinIO ignores the ETag of a deletion (minio/minio#21677).
- Cost: a failed COPY with an unanswered PUT now has an unknown outcome. Deleting a published single file takes one more deletion and one GET. A conditional deletion needs `s3:GetObject`, which the template grants.
- Test: `tests/test_late_export_requests.py`, and `tests/known_issues/test_export_issues.py` for the late marker.
