"""A gateway, a replica and `tessa pki` refuse a folder on NFS, where a lock can be lost unnoticed (PU-1).

A preloaded library has `fstatfs` name NFS for every file. Control: it leaves the answer alone.
"""

import os
import subprocess

from harness.commands import run
from harness.gateways import Gateway, start_network
from harness.process import daemon
from harness.setting import CONTROL, TESSA, WORK, write
from harness.verdict import judge_faults

SHIM = """
#include <sys/syscall.h>
#include <unistd.h>
int fstatfs64(int file, long *found) {
    int result = syscall(SYS_fstatfs, file, found);
    if (IS_NFS) *found = 0x6969;
    return result;
}
"""


def test_network_file_system_is_refused() -> None:
    start_network()["carol"].stop()
    run("cc", "-shared", "-fPIC", f"-DIS_NFS={int(not CONTROL)}", "-o", "nfs.so", write("nfs.c", SHIM))
    commands = {
        "gateway": Gateway("alice", start=False).command,
        "replica": daemon("control-1", "carol-1", TESSA),
        "pki": [TESSA, "pki", "keys", "--net", "new"],
    }
    faults, env = [], os.environ | {"LD_PRELOAD": str(WORK / "nfs.so")}
    for name, command in commands.items():
        try:
            done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=5)
            said = done.stderr if done.returncode else ""
        except subprocess.TimeoutExpired:
            said = ""
        if said if CONTROL else "on NFS" not in said:
            faults.append(f"{name}: {said or 'it ran'}")
    judge_faults(faults, "each does as its file system allows")
