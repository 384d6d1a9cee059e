"""`python -m checks.catalogs`: runs statements on two catalogs, and fails if they differ from a serial DuckDB run."""

from checks.catalogs.sequence import Sequence
from checks.sequences import run_sequences

if __name__ == "__main__":
    run_sequences("python -m checks.catalogs", __doc__, Sequence)
