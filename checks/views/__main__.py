"""`python -m checks.views`: runs sequences of changes, and fails if a materialized view differs from its query."""

from checks.sequences import run_sequences
from checks.views.sequence import Sequence

if __name__ == "__main__":
    run_sequences("python -m checks.views", __doc__, Sequence)
