"""Polls a condition whose timeout is a result of the test, not an error."""

from harness.process import wait_until


def poll_condition(condition, timeout_seconds):
    """Returns whether `condition` became true within `timeout_seconds`."""
    try:
        wait_until(condition, "the condition is true", timeout_seconds, interval_seconds=0.1)
    except TimeoutError:
        return False
    return True
