"""Copies the lab's history as it grows, without its repeats, and frees the original's blocks."""

import select
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from audit.history import without_repeats

_FREE_BYTES = 64 << 20


def start(raw: Path, condensed: Path) -> subprocess.Popen[bytes]:
    command = [sys.executable, "-m", "audit.condense", str(raw), str(condensed)]
    return subprocess.Popen(command, stdin=subprocess.PIPE)


def finish(copier: subprocess.Popen[bytes]) -> None:
    """Call it once the lab has written its last line."""
    copier.communicate()
    if copier.returncode != 0:
        raise RuntimeError("the history could not be copied")


def _follow(raw: Path) -> Iterator[str]:
    """Until the end of the file, once standard input has ended."""
    rest, freed, last_round = b"", 0, False
    with raw.open("rb", buffering=0) as file:
        while (data := file.read(1 << 20)) or not last_round:
            if not data:
                last_round = bool(select.select([sys.stdin], [], [], 0.5)[0])
            whole, newline, rest = (rest + data).rpartition(b"\n")
            yield from (whole + newline).decode().splitlines(keepends=True)
            if file.tell() > freed + _FREE_BYTES:
                freed = file.tell()
                subprocess.run(["fallocate", "--punch-hole", "-l", str(freed), raw], check=False)


if __name__ == "__main__":
    original, copy = map(Path, sys.argv[1:])
    with copy.open("w") as output:
        output.writelines(without_repeats(_follow(original)))
    original.unlink()
