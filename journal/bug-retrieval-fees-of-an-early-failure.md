# A query that fails at once can report too little of its retrieval fees

- Found by: an independent model tester of the AWS interfaces. Its script fails now and then despite the earlier fix.
- Symptom: in eight runs on a loaded machine, the median of five queries reported 0.61 to 0.98 of the fees for the delivered bytes.
- Cause: not traced.
- Fix: open; none was tried for this remainder, for lack of time.
- Test: none.
