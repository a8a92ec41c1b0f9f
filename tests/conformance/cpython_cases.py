"""`--list MODULE...` names the cases of CPython's test modules, and `CASE...` runs some."""

import os
import sys
import unittest

from test import support

# The host answers VSOCK from any network namespace, and these cases then wait for ever.
UNCONFINED = "VSOCK"
verdicts = os.dup(1)


def cases_in(suite):
    for item in suite:
        yield from cases_in(item) if isinstance(item, unittest.TestSuite) else [item]


def load(modules):
    cases = cases_in(unittest.defaultTestLoader.loadTestsFromNames(modules))
    return {case.id(): case for case in cases if UNCONFINED not in case.id()}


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
        unittest.TestSuite(known[case] for case in sys.argv[1:] if case in known).run(Verdicts())
