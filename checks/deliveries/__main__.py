"""`python -m checks.deliveries`: runs deliveries and corrections, and fails if the table differs from them."""

from checks.deliveries.sequence import Sequence
from checks.sequences import run_sequences

if __name__ == "__main__":
    run_sequences("python -m checks.deliveries", __doc__, Sequence)
