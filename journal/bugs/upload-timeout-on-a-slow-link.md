# `--table` fails on an uplink of 1 Mbit/s

- Found by: an independent model tester of the runtime; listed as K39.
- Symptom: an upload of 1.9 MB failed with "no response within 15.65s", although bytes flowed. At 2 and 8 Mbit/s it succeeded.
- Cause: a request's timeout is 8 s plus its size over `MIN_UPLOAD_BYTES_PER_SECOND`, 256 KiB/s. It does not follow the upload's progress.
- Fix: open; none was tried, for lack of time.
- Test: `test_local_table_is_uploaded_over_a_slow_link` in `tests/known_issues/test_network_issues.py`, expected to fail at 0.8 Mbit/s. It passes at 8 Mbit/s.

## A slow download failed after two closed connections

A result download of about 24 s at 8 Mbit/s failed now and then, because the retry timeout of 15 s includes the time spent receiving the body.
Such a failure now uses only the first of a file's two tries, if bytes of a body had arrived. A store that sends none still fails the download after one retry timeout.
The test is `test_slow_download_succeeds_after_two_closed_connections` in `tests/faults/test_client_links.py`. Its proxy closes the connections; what ended them in the tester's runs was not traced.
