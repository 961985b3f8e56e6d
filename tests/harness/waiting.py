"""Waiting for a condition, and failing a test."""
import time

HANG_SECONDS = 120  # only a hang takes this long


class Failed(AssertionError):
    """The system broke a promise, or the test did not do what it claims."""


class TimedOut(Failed):
    """A condition that the test waited for never held."""


def expect(condition, complaint):
    if not condition:
        raise Failed(complaint)


def until(condition, what, seconds=HANG_SECONDS, interval=0.01):
    """Polls `condition` and returns its first true value. `what` is a text, or a function that gives one."""
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimedOut(f"waited {seconds:g} s in vain for {what() if callable(what) else what}")
        time.sleep(interval)
    return result


def sleep_until(unix_time):
    """For a fault whose length is part of the test. Anything else should wait with `until`."""
    time.sleep(max(0, unix_time - time.time()))
