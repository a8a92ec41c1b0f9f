"""Suites that Debian ships only as source."""

import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


def debian_source(package):
    subprocess.check_call([REPOSITORY / "scripts/debian-source", package])
    return REPOSITORY / "target/sources" / package
