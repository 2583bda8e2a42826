"""Plays a test as a process in network, mount and process namespaces of its own. All that it starts ends with it."""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
from functools import cache
from pathlib import Path
from typing import NamedTuple

from .setting import BIN, RELEASES
from .verdict import EXIT_CODES

# The longest test stalls a reader for 400 s on older kernels. At full size, one waits 25 minutes for keys to expire.
LIMIT_SECONDS, FULL_LIMIT_SECONDS = 420, 1800
STRAINED_SYNC_MS = 50
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
# The shell stays as process 1, and reaps orphans. faketime names a file in /dev/shm by its pid, which other tests have too.
# In the caller's session, the kernel would wake every paused process once the shell that started pytest has exited.
INSIDE = (
    "ip link set lo up; for it in /run/netns /dev/shm; do mkdir -p $it; mount -t tmpfs none $it; done; "
    'stats=$1; shift; setsid --wait "$@"; code=$?; cat /proc/[0-9]*/stat >"$stats" 2>/dev/null; exit $code'
)


class Ending(NamedTuple):
    verdict: str
    words: str
    output: str
    cpu_seconds: float


@cache
def may_make_namespaces() -> bool:
    return subprocess.run([*NAMESPACES, "true"], stderr=subprocess.DEVNULL).returncode == 0


@cache
def plain_programs() -> Path:
    """A folder with plain.c, built under the name of each of the product's programs."""
    folder, source = Path(tempfile.mkdtemp(prefix="tessa-plain-")), Path(__file__).with_name("plain.c")
    atexit.register(shutil.rmtree, folder)
    library = folder / "plain.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    # It is static, so that a library which a test preloads acts only on the product.
    names = f'-DBIN="{BIN}"', f'-DLIBRARY="{library}"'
    subprocess.run(["cc", "-static", *names, "-o", folder / "tessa", source], check=True)
    for name in "line_client", *(f"tessa-{it}" for it in RELEASES):
        os.link(folder / "tessa", folder / name)
    folder.chmod(0o755)
    return folder


def cpu_seconds(stats: str) -> float:
    """What the processes with these lines of /proc/PID/stat have used, with the children that they waited for."""
    ticks = (int(it) for line in stats.splitlines() for it in line.rpartition(")")[2].split()[11:15])
    return sum(ticks) / os.sysconf("SC_CLK_TCK")


def play(module: str, function: str, flags: list[str], has_large_buffers: bool = False, release: str = "") -> Ending:
    test = [sys.executable, "-m", "harness", module, function, *flags]
    limit = FULL_LIMIT_SECONDS if "--full" in flags else LIMIT_SECONDS
    with (
        tempfile.TemporaryDirectory(prefix="tessa-") as folder,
        tempfile.TemporaryFile() as out,
        tempfile.NamedTemporaryFile("r", errors="replace") as stats,
    ):
        command = [*NAMESPACES, "sh", "-c", INSIDE, "sh", stats.name, *test]
        env = os.environ | {
            "TESSA_BIN": str(BIN),
            "TESSA_PLAIN": str(plain_programs()),
            "TMPDIR": folder,
            "PYTHONPATH": str(Path(__file__).parents[1]),
            "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONUNBUFFERED": "1",
        }
        env |= {"TESSA_TEST_LARGE_BUFFERS": "1"} if has_large_buffers else {}
        env |= {"TESSA_TEST_SYNC_MS": str(STRAINED_SYNC_MS)} if "--strain" in flags else {}
        env |= {"TESSA_RELEASE": release} if release else {}
        try:
            code = subprocess.run(
                command, stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=env, cwd=folder, timeout=limit
            ).returncode
        except subprocess.TimeoutExpired:
            code = None
        out.seek(0)
        output = out.read().decode(errors="replace").strip()
        used = cpu_seconds(stats.read())
    verdict, _, words = output.rpartition("\n")[2].partition(":")
    # Python has exit codes of its own, so a verdict needs its word as well.
    if (verdict, code) in EXIT_CODES.items():
        return Ending(verdict, words.strip(), output, used)
    return Ending("UNSURE", f"it ran for over {limit} s" if code is None else f"it exited with {code}", output, used)
