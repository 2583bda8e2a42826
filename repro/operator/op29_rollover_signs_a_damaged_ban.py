"""OP-29: a rollover signs a damaged ban with the new root, and so bans a member that nobody banned.

Breaks T7 and O1. Trigger: one bit of a saved ban has flipped, so that it names another member and
its signature is wrong. Control: the file is whole.
Cause: `carry_over` signs the folder's decisions again without having checked their signatures.
"""

import base64
import time

from harness import CONTROL, Network, main, need, tessa, verdict


def script():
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
    verdict(
        bank.ia in banned and f"publish exited {published.returncode}, and now {banned} are banned",
        f"only {banned} is banned",
    )


main(script)
