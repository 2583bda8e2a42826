"""What a test is given: the programs, a folder of its own to work in, and whether it is the control."""

import os
import sys
from itertools import count
from pathlib import Path

BIN = Path(os.environ.get("TESSA_BIN") or Path(__file__).parents[3] / "target" / "system").absolute()
# Its programs start those of BIN as a plain user, with Debian's default socket buffers.
PLAIN = Path(os.environ.get("TESSA_PLAIN") or BIN)
TESSA, LAST_RELEASE, LINE_CLIENT = (str(PLAIN / it) for it in ("tessa", "tessa-last-release", "line_client"))
TESSA_AS_ROOT = str(BIN / "tessa")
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
