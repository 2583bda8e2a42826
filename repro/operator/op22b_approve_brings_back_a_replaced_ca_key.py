"""OP-22: an `approve` that waits for a hung replica undoes what other commands did meanwhile.

Breaks O11 and T4: the new CA key is lost, the replaced one is back, and so is an unenrolled member.
Trigger: `keys --replace ca` and `unenrol` run during that second. Control: they run after it.
Cause: `approve`, `retire` and `revoke` read the CA's key and register before they ask the replicas,
and write both back afterwards, with no lock.
"""

from harness import CONTROL, Network, json, main, signal, threading, time, verdict


def script():
    net = Network()
    house, bank, leaver = (net.member(name) for name in ("house", "bank", "leaver"))
    net.link(house, bank)
    net.link(house, leaver)
    net.enrol().start()
    house.replicas[0].process.send_signal(signal.SIGSTOP)
    key = house.dir / "crypto/ca/cp-ca.key"
    stolen = key.read_text()

    approval = threading.Thread(target=house.pki, args=["approve", "bank.csr", "--out", "bank.pem"])
    approval.start()
    approval.join() if CONTROL else time.sleep(0.3)
    commands = [("keys", "--replace", "ca"), ("unenrol", leaver.ia)]
    refused = [it for it in commands if house.pki(*it, check=False).returncode]
    approval.join()
    for words in refused:
        house.pki(*words)

    register = json.loads((house.dir / "crypto/ca/register.json").read_text())["members"]
    verdict(
        [
            key.read_text() == stolen and "`keys --replace ca` exited 0, but the old key is back",
            leaver.ia in register and "`unenrol` exited 0, but the member is enrolled again",
        ],
        "the CA has its new key, and the member stays out",
    )


main(script)
