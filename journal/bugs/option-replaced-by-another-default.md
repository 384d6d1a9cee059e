# `None` and a URL without a bucket selected other defaults

- Found by: the model that tested clients, CLI7, and its lead about URLs.
- Symptom: `time_zone=None` meant UTC and `max_cost=None` $5, despite the connection and the environment. `coldq:///bucket/prefix` used `COLDQ_URL`.
- Cause: `None` overwrote the setting. A URL's path was ignored without a host.
- Fix: `None` is the same as omitting the option. The URL is refused, with its right spelling.
- Cost: `dataset_version=None` no longer reads the latest version on a connection that is pinned to one.
- Tests: `test_none_option_keeps_the_default_of_the_connection_and_the_environment` and both `test_url_with_a_path_needs_a_bucket` in `tests/client/`.
