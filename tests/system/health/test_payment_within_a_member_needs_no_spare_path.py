"""The alert TessaNoSparePath is silent about a gateway's own member, to which payments cross no link.

Control: it pays another member, which has two ways.
"""

import re

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.pages import get
from harness.setting import BIN, CONTROL
from harness.timing import comes_true
from harness.verdict import judge, need


def test_payment_within_a_member_needs_no_spare_path() -> None:
    rules = (BIN / "checkout" / "deploy" / "monitoring" / "alerts.yml").read_text()
    need("expr: tessa_spare_paths == 0\n" in rules, "the rule has changed")
    start_network()
    alice, payee = Gateway("alice"), Gateway("bob" if CONTROL else "alice", Application())

    def firing() -> list[str]:
        alice.warm(payee)
        return re.findall(r"^tessa_spare_paths{.*} 0$", get(("127.0.0.1", alice.port), "metrics"), re.M)

    judge(not comes_true(8, lambda: not firing()), f"the rule matches {firing()}")
