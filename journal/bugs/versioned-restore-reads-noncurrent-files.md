# A restore in a versioned bucket reads noncurrent files

**Found by** the model that tested the operator's tools, OPR11.

**Symptom.** `table restore` succeeds without a warning although a file was deleted or overwritten. The next refresh removes those rows again.

**Cause.** Its probe falls back to earlier object versions, as scans do.

**Not fixed.** The restored rows are right, so docs/versions.md now states the rule. No test shows it.
