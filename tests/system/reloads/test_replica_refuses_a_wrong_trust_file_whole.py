"""A replica takes no part of a reload that has a wrong trust file, and raises an alarm.

Each reload also drains link 2. The wrong files are a ban whose signature is damaged, and an update that contradicts the
trusted TRC. Control: the wrong file is a TRC that is cut short.
"""

import base64
import os
import shutil
import time

from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL, WORK
from harness.timing import wait
from harness.verdict import judge_faults, say


def rival_trc(folder, house, _):
    """The voters signed two drafts of one update, and published the second."""
    for draft, grace in (("first", "1h"), ("second", "2h")):
        house.pki("cert", house.ia, "regular", "--out", f"{draft}.crt")
        tessa("pki", "trc", "build", f"{draft}.crt", "--after", "ISD1-S1.trc", "--grace", grace, "--out", "payload")
        house.pki("trc", "sign", "payload", "--out", f"{draft}.trc")
    house.pki("trc", "publish", "second.trc")
    wait("the update", (folder / "certs/ISD1-B1-S2.trc").exists)
    shutil.copy("first.trc", folder / "certs/ISD1-B1-S2.trc")


def damaged_ban(folder, house, rogue):
    house.pki("ban", rogue.ia, offline=True, check=False)
    ban = next(house.dir.glob("certs/*.ban"))
    first, *body, last = ban.read_text().splitlines()
    raw = bytearray(base64.b64decode("".join(body)))
    raw[-3] ^= 1
    (folder / "certs" / ban.name).write_text(f"{first}\n{base64.encodebytes(raw).decode()}{last}\n")
    ban.unlink()


def cut_short(folder, *_):
    os.truncate(folder / "certs/ISD1-B1-S1.trc", 100)


def test_replica_refuses_a_wrong_trust_file_whole() -> None:
    net = Network()
    house, bank, rogue = net.member("house"), net.member("bank"), net.member("rogue")
    _, second, _ = net.link(house, bank), net.link(house, bank), net.link(house, rogue)
    net.enrol().start()
    bank.host().first_payment(house.host())
    replica, faults = bank.replicas[0], []
    for spoil in [cut_short] if CONTROL else [damaged_ban, rival_trc]:
        wait("a healthy replica", lambda: replica.is_ok() and not replica.status()["links_down"])
        shutil.copytree(replica.dir / "certs", WORK / spoil.__name__)
        bank.settings = {"drained": [second]}
        bank.describe()
        replica.export()
        spoil(replica.dir, house, rogue)
        replica.reload()
        time.sleep(3)
        status, health = replica.status(), replica.health()
        say(f"{spoil.__name__}: links down {status['links_down']}, banned {status['banned']}, /health {health!r}")
        if status["links_down"] or health == "ok":
            faults.append(
                f"with {spoil.__name__} the drain was {'taken' if status['links_down'] else 'not taken'}, "
                f"the file was not, and /health says {health!r}"
            )
        shutil.rmtree(replica.dir / "certs")
        shutil.copytree(WORK / spoil.__name__, replica.dir / "certs")
        bank.settings = {}
        bank.apply()
    judge_faults(faults, "the old configuration stayed, with an alarm")
