"""What a test is given: the programs, a folder of its own to work in, and whether it is the control."""

import os
import sys
from itertools import count
from pathlib import Path

BIN = Path(os.environ.get("TESSA_BIN") or Path(__file__).parents[3] / "target" / "system").absolute()
TESSA, LAST_RELEASE = str(BIN / "tessa"), str(BIN / "tessa-last-release")
WORK = Path.cwd()
CONTROL = "--control" in sys.argv
# Whether the acceptance tests run at their full size.
FULL = "--full" in sys.argv
# The test has its network namespace to itself.
PORTS = count(22000)


def write(name: str, content: str | bytes) -> Path:
    path = WORK / name
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path
