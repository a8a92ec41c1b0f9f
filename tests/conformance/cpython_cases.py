"""`--list MODULE...` names the cases of CPython's test modules, and `CASE...` runs some."""

import os
import select
import sys
import unittest
from unittest import mock

from test import support

# The host answers VSOCK from any network namespace, and these cases then wait for ever.
UNCONFINED = "VSOCK"
TIMED_POLLS = "test.test_epoll.TestEPoll.test_control_and_wait"
REAL_EPOLL = select.epoll
verdicts = os.dup(1)


def cases_in(suite):
    for item in suite:
        yield from cases_in(item) if isinstance(item, unittest.TestSuite) else [item]


def load(modules):
    cases = cases_in(unittest.defaultTestLoader.loadTestsFromNames(modules))
    return {case.id(): case for case in cases if UNCONFINED not in case.id()}


class ReadyEpoll:
    """An epoll that shows without a clock that a poll has no cause to wait, and doesn't wait for its timeout."""

    def __init__(self, size: int) -> None:
        self.real = REAL_EPOLL(size)

    def __getattr__(self, name: str) -> object:
        return getattr(self.real, name)

    def poll(self, timeout: float, maxevents: int) -> list[tuple[int, int]]:
        if timeout < 1:
            return self.real.poll(timeout, maxevents)
        assert select.select([self.real], [], [], 0)[0], "the events were not ready before the poll"
        return self.real.poll(3600, maxevents)


def without_its_clock(case: unittest.TestCase) -> None:
    """It gives each poll with a timeout of a second 10 ms, which one of our own restores can use up."""
    name = case.id().rsplit(".", 1)[1]
    with_our_epoll = mock.patch("select.epoll", ReadyEpoll)(getattr(case, name))
    setattr(case, name, mock.patch("time.monotonic", lambda: 0)(with_our_epoll))


class Verdicts(unittest.TestResult):
    def startTest(self, case):
        self.passed, self.printed = False, (len(self.errors), len(self.failures))

    def addSuccess(self, case):
        self.passed = True

    def addSkip(self, case, reason):
        print(f"{case} is skipped: {reason}", flush=True)

    def stopTest(self, case):
        for _, traceback in self.errors[self.printed[0] :] + self.failures[self.printed[1] :]:
            print(traceback, flush=True)
        os.write(verdicts, f"\nverdict {case.id()} {'passed' if self.passed else 'failed'}\n".encode())


if __name__ == "__main__":
    # No resources: nothing that needs the Internet, or gigabytes.
    support.use_resources, support.verbose = [], 0
    if sys.argv[1] == "--list":
        print("\n".join(load(f"test.test_{module}" for module in sys.argv[2:])))
    else:
        known = load({case.rsplit(".", 2)[0] for case in sys.argv[1:]})
        if os.environ.get("WAY") == "restored" and TIMED_POLLS in known:
            without_its_clock(known[TIMED_POLLS])
        unittest.TestSuite(known[case] for case in sys.argv[1:] if case in known).run(Verdicts())
