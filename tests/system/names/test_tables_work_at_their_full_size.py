"""With every domain's BICs given and 100,000 hosts revoked, commands work, names are paid and a revocation binds.

Six domains have 4,096 BICs each, and 98 members that do not run have revoked 1,021 hosts each. The payer's parent and
the cores are a round trip of 150 ms apart. The receiver's domain gets a new root, the payer's replicas are killed, and a
host is revoked. Control: there are 420 BICs and no earlier revocations.
"""

import signal
import threading
import time

import pytest

from harness import joining
from harness.commands import pki, tell, tessa
from harness.domains import Network
from harness.pages import get
from harness.process import Program
from harness.setting import CONTROL, write
from harness.timing import wait
from harness.verdict import Fault, judge_faults, need, rule_out, say
from revocation.long_list import write_revocations

from .branches import give_first, write_gifts
from .far_apart import BANK, NAME, SHOP, World

REVOKERS, EACH = (0, 0) if CONTROL else (98, 1021)


def fill_tables(world: World) -> None:
    for root in world.roots:
        # With ROOTDE and BANKDEFF, and 70 times 58 branches.
        write_gifts(root, ((f"RESTDE0{root.isd}{n:03}", root.isd_as) for n in range(34 if root.isd == "1" else 35)))
        give_first(root)
    world.give_branches(1 if CONTROL else 58)
    pki("host key --net old --out old.pub")
    absent, house = Network(), world.roots[2]
    for n in range(REVOKERS):
        member = absent.add(f"absent{n}", f"3-ff00:2:{n + 1:x}")
        joining.enrol(member, house, f"{house.name}/certs/ISD3-B1-S1.trc")
        pki(f"host revoke old.pub --force --net {member.name}", check=False)
    for member in absent.members:
        write_revocations(member, EACH, into=house.name)
    world.signal_replicas(house.isd_as, signal.SIGHUP)
    replicas = [it for it in world.manifest["nodes"] if "/control" in it["name"]]

    def pieces(replica) -> float:
        lines = get(replica["metrics"], "metrics").splitlines()
        return sum(float(it.split()[1]) for it in lines if it.startswith("tessa_trust_pieces"))

    wait("the revocations", lambda: all(pieces(it) > REVOKERS * EACH for it in replicas), 900, 5)


def failures(*lines: str) -> list[str]:
    failed = []
    for line in lines:
        began, done = time.monotonic(), tessa(line, check=False)
        say(f"`{' '.join(line.split()[:3])}` took {time.monotonic() - began:.1f} s")
        failed += [f"`{line}` says: {done.stdout.strip()[-150:]}"] if done.returncode else []
    return failed


def refusals(world: World, seconds: float, when: str) -> list[str]:
    refused = [it for results in world.keep_paying(seconds).values() for it in results if it[1] != 200]
    return [f"{len(refused)} payments were refused {when}, first {refused[0]}"] if refused else []


@pytest.mark.full_only
@pytest.mark.xfail(raises=Fault, reason="SV-8, SV-10: a host starts slowly, and a new root can cost a few seconds")
def test_tables_work_at_their_full_size() -> None:
    world = World(shop_ms=75, core_ms=75)
    fill_tables(world)
    say("the tables are full")
    house, bank, shop = world.roots[0], world.net(BANK), world.net(SHOP)
    ip = world.address.split(",")[1].split(":")[0]
    pki("host key --net stolen --out stolen.pub")
    rule_out(
        *failures(
            f"name show {NAME} --net {shop}",
            f"name publish other@BANKDEFF {world.address} --net {bank}",
            f"name withdraw RESTDE01000 --net {house.name}",
            f"pki pull --net {bank}",
            f"pki host grant stolen.pub --ip {ip} --net {bank} --out stolen",
            f"paths {BANK} --net {shop}",
        )
    )
    payment = write("payment", "pay")
    faults = failures(*(f"send {to} {payment} --net {shop}" for to in (world.address, NAME)))
    stolen = Program("recv", "--net", "stolen", "--bind", f"{ip}:31500").first_line()
    world.start_gateway()

    after = f"--after {house.name}/certs/ISD1-B1-S1.trc"
    pki(f"cert {house.isd_as} root --net {house.name} --out root.crt")
    world.signal_replicas(house.isd_as, signal.SIGHUP)
    time.sleep(2)
    pki(f"trc build root.crt --grace 2h {after} --out payload")
    pki(f"trc sign payload {after} --net {house.name} --out signed")
    pki("trc combine signed --out S2.trc")
    publishing = threading.Thread(target=tell, args=(f"trc publish S2.trc --net {house.name}",))
    publishing.start()
    faults += refusals(world, 30, "for the new root")
    publishing.join()

    need(world.pay(stolen)[0] == 200, "the host cannot be paid")
    world.kill_replicas(SHOP)
    rule_out(*refusals(world, 10, "without replicas"))
    began = last_paid = time.monotonic()
    tell(f"host revoke stolen.pub --net {bank}")
    while (now := time.monotonic()) < began + 30 and world.pay(stolen)[0] == 200:
        last_paid = now
    words = f"the host was last paid {last_paid - began:.1f} s after `host revoke` was started"
    rule_out(last_paid - began > 5 and words)
    judge_faults(faults, words)
