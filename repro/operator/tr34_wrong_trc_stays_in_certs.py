"""TR-34: the house admits the wrong TRC for a domain, and then the right one again. The bank's replica keeps the wrong one in certs/.

joining.md: "An admitted TRC displaces a saved one that contradicts it". Trigger: the replica has read its folder with the
right TRC in it, as after any restart or reload. Control: it has not.
"""

import time

from harness import CONTROL, Network, main, tessa, verdict, wait, within


def digest(path):
    return tessa("pki", "trc", "digest", path, check=False).stdout.split()[-1]


def script():
    net = Network()
    house, bank, abroad = net.member("house"), net.member("bank"), net.member("abroad", isd=2)
    net.link(house, bank), net.link(house, abroad)
    net.enrol().start(healthy=False)
    wait("the replicas", lambda: all(it.health() for it in net.nodes))
    house.pki("admit", "ISD2-S1.trc"), abroad.pki("admit", "ISD1-S1.trc")
    net.settle()
    tessa("pki", "cert", abroad.ia, "sensitive", "regular", "root", "--net", "trial", "--out", "trial.crt")
    tessa("pki", "trc", "build", "trial.crt", "--cores", abroad.ia, "--out", "trial.payload")
    tessa("pki", "trc", "sign", "trial.payload", "--net", "trial", "--out", "trial.trc")
    saved = bank.replicas[0].dir / "certs/ISD2-B1-S1.trc"
    wait("the right TRC to be saved", saved.exists)
    if not CONTROL:
        bank.replicas[0].reload()
    time.sleep(1)

    house.pki("admit", "trial.trc")
    wait("the wrong TRC to be saved", lambda: digest(saved) == digest("trial.trc"))
    house.pki("admit", "ISD2-S1.trc")
    took = within(30, lambda: digest(saved) == digest("ISD2-S1.trc"), 0.5)
    health = bank.replicas[0].health()
    verdict(
        not took and f"30 s later certs/ still has the wrong TRC, and /health says {health}", "the right one is saved"
    )


main(script)
