"""A gateway refuses a log on any file system but those on which its promises were shown. `tessa pki` takes any local one.

A preloaded library has `fstatfs` name each kind for every file. Control: it leaves the answer alone.
"""

import os
import subprocess

from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, TESSA, WORK, write
from harness.verdict import judge_faults

SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fstatfs64(int file, long *found) {
    int result = syscall(SYS_fstatfs, file, found);
    if (getenv("KIND")) *found = strtol(getenv("KIND"), 0, 0);
    return result;
}
"""
# Each with its number, whether it takes a log, and whether it is local.
KINDS = {
    "ext4": (0xEF53, True, True),
    "XFS": (0x58465342, True, True),
    "overlayfs": (0x794C7630, True, True),
    "tmpfs": (0x01021994, True, True),
    "btrfs": (0x9123683E, False, True),
    "ZFS": (0x2FC12FC1, False, True),
    "eCryptfs": (0xF15F, False, False),
    # GFS2, which no list names.
    "0x1161970": (0x01161970, False, False),
}


def test_only_known_file_systems_are_allowed() -> None:
    start_network()
    run("cc", "-shared", "-fPIC", "-o", "kind.so", write("kind.c", SHIM))
    alice, faults = Gateway("alice", start=False), []
    for name, (number, takes_log, is_local) in KINDS.items():
        env = os.environ | {"LD_PRELOAD": str(WORK / "kind.so")} | ({} if CONTROL else {"KIND": str(number)})
        said = WORK / f"{name}.said"
        alice.launch(*alice.command, "--state", name, "--new-log", stdout=subprocess.PIPE, stderr=said, env=env)
        has_started = bool(alice.process.stdout.readline())
        alice.stop()
        if has_started != (takes_log or CONTROL) or not (has_started or f"{name}, where" in said.read_text()):
            faults.append(f"a log on {name}: {said.read_text()[-200:]}")
        done = subprocess.run([TESSA, "pki", "keys", "--net", f"{name}-keys"], env=env, capture_output=True)
        if (done.returncode == 0) != (is_local or CONTROL):
            faults.append(f"keys on {name}: {done.stderr}")
    judge_faults(faults, "each is taken or refused as the manual says")
