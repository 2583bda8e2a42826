"""A running gateway raises an alarm once `dispatched_ports` leave out its port.

Control: the narrower range still has the port.
"""

import json
import subprocess

from harness.machines import Network
from harness.pages import fetch, get
from harness.setting import CONTROL, TESSA
from harness.timing import comes_true, wait
from harness.verdict import judge


def test_host_outside_dispatched_ports_says_so() -> None:
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.link(house, bank)
    net.enrol().start()
    payer, payee = bank.host(start=False), house.host()
    pages = f"{payer.ip}:8000"
    words = "gateway", "--net", payer.dir, "--listen", pages, "--bind", f"{payer.ip}:31000"
    payer.launch(TESSA, *words, stderr=subprocess.DEVNULL)

    def pay():
        return fetch(pages, f"/v1/messages?to={payee.address}&timeout=1", "pay 100", 10)[0]

    wait("the gateway", lambda: get(pages, "health"))
    wait("a first payment", lambda: pay() == 200)
    file = bank.dir / "topology.json"
    ports = "30000-31999" if CONTROL else "30000-30999"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"dispatched_ports": ports}))
    for node in bank.nodes:
        node.export()
        node.reload()
    payer.grant()
    has_alarm = comes_true(5 if CONTROL else 40, lambda: pay() != 200 and "dispatched_ports" in get(pages, "health"))
    judge(has_alarm == CONTROL, f"/health says {get(pages, 'health')!r}")
