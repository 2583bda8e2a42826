"""A gateway behind NAT whose --bind has an IP address and no port keeps its Tessa address through a restart.

Control: it has no --bind.
"""

from harness.machines import start_house_and_bank
from harness.nat import INSIDE_IP, Nat, grant
from harness.process import Program
from harness.setting import CONTROL
from harness.verdict import judge


def test_gateway_keeps_its_port_when_it_binds_an_interface() -> None:
    (_, bank), nat, addresses = start_house_and_bank(), Nat(memory=30), []
    grant("branch", bank.dir)
    bind = [] if CONTROL else ["--bind", f"{INSIDE_IP}:0"]
    for _ in range(3):
        with nat.inside():
            gateway = Program("gateway", "--net", "branch", "--listen", "127.0.0.1:8000", *bind)
        addresses.append(gateway.first_line())
        gateway.stop()
    words = f"it had the addresses {addresses}, and warned: {'new Tessa address' in gateway.said()}"
    judge(len(set(addresses)) > 1, words, words)
