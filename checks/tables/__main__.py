"""`python -m checks.tables`: runs sequences of table maintenance, and fails if one violates the model."""

from checks.sequences import run_sequences
from checks.tables.sequence import Sequence

if __name__ == "__main__":
    run_sequences("python -m checks.tables", __doc__, Sequence)
