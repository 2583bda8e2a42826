"""What a test is given: the programs, a folder of its own to work in, and whether it is the control."""

import os
import sys
from itertools import count
from pathlib import Path

BIN = Path(os.environ.get("TESSA_BIN") or Path(__file__).parents[3] / "target" / "system").absolute()
# Its programs start those of BIN as a plain user, with Debian's default socket buffers.
PLAIN = Path(os.environ.get("TESSA_PLAIN") or BIN)
# The commits of the releases that this one upgrades from. The first is 0.4.
RELEASES = "7ac72b3e", "b8d33ca1"
TESSA, LINE_CLIENT = str(PLAIN / "tessa"), str(PLAIN / "line_client")
# The one that a test which is marked `upgrade` is played with.
LAST_RELEASE = str(PLAIN / f"tessa-{os.environ.get('TESSA_RELEASE', RELEASES[0])}")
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
