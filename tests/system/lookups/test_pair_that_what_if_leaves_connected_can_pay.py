"""A pair that `lab what-if` leaves connected can pay, from a host that starts after the failure (OA-3).

The payer and the payee are neighbours in each case, and their own link is up. Control: nothing fails.
"""

import json
import time

import pytest

from harness.commands import call, tessa
from harness.process import Program
from harness.setting import CONTROL, TESSA, WORK, write
from harness.verdict import Fault, judge

ONE_DOMAIN = """
ASes: {"1-1": {core: true}, "1-2": {cert_issuer: "1-1"}, "1-3": {cert_issuer: "1-1"}}
links:
  - {a: "1-1#1", b: "1-2#1", linkAtoB: CHILD}
  - {a: "1-1#2", b: "1-3#1", linkAtoB: CHILD}
  - {a: "1-2#2", b: "1-3#2", linkAtoB: PEER}
"""
TWO_DOMAINS = """
ASes: {"1-1": {core: true}, "2-1": {core: true}, "1-2": {cert_issuer: "1-1"}, "2-3": {cert_issuer: "2-1"}}
links:
  - {a: "1-1#1", b: "1-2#1", linkAtoB: CHILD}
  - {a: "2-1#2", b: "2-3#1", linkAtoB: CHILD}
  - {a: "1-1#3", b: "2-1#3", linkAtoB: CORE}
  - {a: "1-2#2", b: "2-3#2", linkAtoB: PEER}
"""


def check(topology: str, link: str, payer: str, payee: str) -> None:
    file, lab = write("net.topo", topology), WORK / "lab"
    tessa("lab", "up", file, "--dir", lab)
    address = Program("recv", "--net", lab / "networks" / payee).first_line()
    question = ["--from", payer, "--to", payee, "--json", *([] if CONTROL else ["--fail", link])]
    answer = json.loads(call(TESSA, "lab", "what-if", file, *question, check=False).stdout)
    has_path = not any(answer[it]["count"] for it in ("cut_off", "unreachable", "undecided"))
    if not CONTROL:
        tessa("lab", "fault", "--dir", lab, json.dumps({"do": "cut", "link": link}))
    time.sleep(12)
    payment = write("payment", "pay 100")
    sent = tessa("send", address, payment.name, "--net", lab / "networks" / payer, "--timeout", 15, check=False)
    words = f"what-if says that the pair has {'a' if has_path else 'no'} path; {sent.stdout}"
    judge(has_path and sent.returncode != 0, words)


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="OA-3: a new host needs a core to find its peer")
def test_payer_whose_only_parent_link_is_cut_pays_its_peer() -> None:
    check(ONE_DOMAIN, "1-1#1", "1-2", "1-3")


@pytest.mark.long
@pytest.mark.xfail(raises=Fault, strict=False, reason="OA-3: a new host needs a core to find its peer")
def test_peers_pay_while_the_core_link_between_their_domains_is_cut() -> None:
    check(TWO_DOMAINS, "1-1#3", "1-2", "2-3")
