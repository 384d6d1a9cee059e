# The shell printed dataset versions among its rows

- Found by: the model that tested clients, CLI19.
- Symptom: `coldq shell < script > out.csv` had a version number above the header.
- Cause: The shell shared the code with which `coldq query` prints the version of its last statement.
- Fix: Only `coldq query` prints it to stdout. The summary on stderr has it in both.
- Cost: A script that read versions from the shell's stdout must use `coldq query`.
- Tests: `test_shell_prints_no_version_among_its_rows` in `tests/client/test_transactions.py`.
