"""`pki` commands report success only once what they wrote is on the disk.

Every command that writes is traced. A file counts as safe if it was synced before it got its name, and its folder
afterwards, as was the parent of each folder that was made. Control: each command is followed by `sync -f`.
"""

import os
import re
from pathlib import Path

from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL
from harness.verdict import judge_faults, say

CALLS = "openat,mkdir,mkdirat,rename,renameat,renameat2,fsync,fdatasync,syncfs,sync"


def unsafe(trace):
    """The files whose contents, and those whose names, a power cut could take."""
    contents, names = set(), set()
    for line in trace.splitlines():
        call = re.match(r"\d+ +(\w+)\((.*)\) += \d", line)
        if not call:
            continue
        paths = [os.path.abspath(it) for it in re.findall(r'"([^"]*)"', call[2])]
        if call[1] == "openat" and "O_CREAT" in call[2]:
            contents.add(paths[0]), names.add(paths[0])
        elif call[1].startswith("mkdir"):
            names.add(paths[0])
        elif call[1].startswith("rename"):
            contents |= {paths[1]} if paths[0] in contents else set()
            contents.discard(paths[0]), names.discard(paths[0]), names.add(paths[1])
        elif call[1] in ("fsync", "fdatasync"):
            synced = re.search(r"<(.*)>", call[2])[1]
            contents.discard(synced)
            names = {it for it in names if os.path.dirname(it) != synced}
        elif call[1] in ("sync", "syncfs"):
            contents, names = set(), set()
    return [sorted(os.path.relpath(it) for it in each if os.path.exists(it)) for each in (contents, names)]


def test_pki_commands_sync_what_they_write() -> None:
    faults = {}

    def pki(command, check=True):
        then = ["sh", "-c", '"$@"; code=$?; sync -f .; exit $code', "sh"] if CONTROL else []
        tessa(
            "pki",
            *command.split(),
            before=["strace", "-fy", "-s999", "-o", "trace", f"-etrace={CALLS}", *then],
            check=check,
        )
        contents, names = unsafe(Path("trace").read_text())
        names = [it for it in names if it not in contents]
        say(f"pki {command}\n          not synced: {contents}; names not synced: {names}")
        # A file that is only passed on can be made again.
        kept = [it for it in contents + names if it.split("/")[0] in ("house", "bank", "abroad", "machine", "teller")]
        if kept:
            faults.setdefault(" ".join(re.match(r"((?:host |trc )?\w+)", command).groups()), []).extend(kept)

    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.link(house, bank)
    for name, ia in (("house", house.ia), ("abroad", "2-ff00:0:9")):
        pki(f"cert {ia} sensitive regular root --net {name} --out {name}.crt")
        pki(f"trc build {name}.crt --cores {ia} --out {name}.payload")
        pki(f"trc sign {name}.payload --net {name} --out {name}.trc")
    for it in (house, bank):
        pki(f"trc publish house.trc --net {it.name}")
        pki(f"keys --net {it.name}")
        pki(f"request {it.ia} --net {it.name} --out {it.name}.csr")
        pki(f"approve {it.name}.csr --net house --out {it.name}.pem")
        pki(f"accept {it.name}.pem --net {it.name}")
        it.describe()
    pki("keys --replace forwarding,internal,ca --net house")
    pki("export ca --net house --out machine")
    pki("host key --net teller --out teller.pub")
    pki("host grant teller.pub --ip 127.2.0.101 --net bank --out teller")
    net.start()
    pki("pull --net bank")
    pki("host revoke teller.pub --net bank")
    pki("admit abroad.trc --net house")
    pki("withdraw 2 --net house")
    digest = bank.pki("digests").stdout.splitlines()[-1].split()[0]
    for command in (f"retire {bank.ia}", f"revoke {bank.ia} {digest}", f"ban {bank.ia}", f"unenrol {bank.ia}"):
        pki(f"{command} --net house")
    keys = sorted({os.path.basename(it) for each in faults.values() for it in each if it.endswith((".key", ".json"))})
    judge_faults(
        faults and f"these commands exit 0 with files or folders not synced: {', '.join(faults)}; among them {keys}",
        "all that the commands keep was synced",
    )
