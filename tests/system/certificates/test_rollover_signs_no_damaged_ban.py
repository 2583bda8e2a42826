"""A rollover does not sign a damaged ban with the new root (T7, O1).

One bit of a saved ban has flipped, so that it names another member and its signature is wrong. Control: the file is
whole.
"""

import base64
import time

from harness.commands import tessa
from harness.machines import Network
from harness.setting import CONTROL
from harness.verdict import judge_faults, need


def test_rollover_signs_no_damaged_ban() -> None:
    net = Network()
    house, rogue, bank = (net.member(name) for name in ("house", "rogue", "bank"))
    net.link(house, rogue)
    net.link(house, bank)
    net.enrol().start()
    house.pki("ban", rogue.ia)
    file = next(house.dir.glob("certs/*.ban"))
    first, *body, last = file.read_text().splitlines()
    raw = bytearray(base64.b64decode("".join(body)))
    name = 1 << 48 | 0xFF00 << 32 | rogue.number
    varint = bytes(name >> 7 * i & 0x7F | 0x80 * (i < 6) for i in range(7))
    place = max(raw.find(varint), raw.find(name.to_bytes(8, "little")))
    need(place >= 0, "the ban does not name the member as expected")
    raw[place] ^= 0 if CONTROL else rogue.number ^ bank.number
    file.write_text(f"{first}\n{base64.b64encode(raw).decode()}\n{last}\n")

    house.pki("cert", house.ia, "root", "--out", "root.crt")
    update = ["--after", "ISD1-S1.trc", "--grace", "1h", "--out", "S2.payload"]
    tessa("pki", "trc", "build", "root.crt", *update)
    house.pki("trc", "sign", "S2.payload", "--out", "S2.trc")
    house.apply(check=False)
    published = house.pki("trc", "publish", "S2.trc", check=False)
    time.sleep(3)
    banned = house.replicas[0].status()["banned"]
    judge_faults(
        bank.ia in banned and f"publish exited {published.returncode}, and now {banned} are banned",
        f"only {banned} is banned",
    )
