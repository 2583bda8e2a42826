"""A member reaches a domain whose TRC it has installed, although its parent has not.

house > carrier > bank. The house and the bank install domain 8's TRC. Control: the carrier installs it too.
"""

from harness.commands import pki, tessa
from harness.domains import Network
from harness.setting import CONTROL
from harness.verdict import judge, say


def test_installed_domain_is_reached_through_a_parent_without_it() -> None:
    net = Network()
    house, abroad = net.add("house", "7-ff00:0:1", core=True), net.add("abroad", "8-ff00:0:1", core=True)
    carrier, bank = net.add("carrier", "7-ff00:0:10"), net.add("bank", "7-ff00:0:20")
    net.link(house, "core", abroad)
    net.link(house, "child", carrier)
    net.link(carrier, "child", bank)
    own, foreign = net.found(house), net.found(abroad)
    pki(f"trc publish {own} --net abroad")
    for member in [house, bank] + [carrier] * CONTROL:
        pki(f"trc publish {foreign} --net {member.name}")
    net.start()
    stranger, clerk, teller = abroad.host("stranger").recv(), house.host("clerk").recv(), bank.host("teller")
    teller.must_pay(clerk)
    house.host("cashier").must_pay(stranger)

    paid = teller.pays(stranger, 40)
    say(f"the bank trusts {bank.status()['trcs']}; its /health: {bank.page('/health').strip()}")
    say(f"paths: {tessa(f'paths {abroad.isd_as} --net bank', check=False).stdout.strip()}")
    say(f"doctor: {tessa('doctor --net bank', check=False).stdout.strip()}")
    judge(
        not paid,
        f"the bank and its core have installed domain 8, and the core pays there; for 40 s the bank cannot ({teller.said})",
        "the bank paid domain 8",
    )
