"""A policy that extends one that forbids NORTH, and adds a denial of its own, lets no payment cross NORTH.

Control: it adds nothing.
"""

from harness.lab import NORTH, Network
from harness.setting import CONTROL, write
from harness.verdict import fault, held


def test_own_acl_never_lifts_an_inherited_denial() -> None:
    own = "" if CONTROL else ', acl: ["- 3", "+"]'
    policy = write("policy.yaml", f'sanctions: {{acl: ["- {NORTH}", "+"]}}\ndesk: {{extends: [sanctions]{own}}}\n')
    network = Network()
    sender = network.send(network.recv().address, write("payment.xml", "<payment/>"), "--policy", policy)
    code = sender.wait()
    (fault if code == 0 and NORTH in sender.said() else held)(f"exit {code}: {sender.said()}")
