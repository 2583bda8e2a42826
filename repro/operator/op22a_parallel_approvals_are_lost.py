"""OP-22: `approve` runs side by side report members as enrolled that the register then lacks.

Breaks T4: the CA never renews them, and they drop out when their first certificate ends.
Trigger: six requests are approved at once, as `xargs -P` does. Control: one after another.
Cause: each command reads register.json, and later writes all of it back, with no lock.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Network, json, main, need, say, time, verdict

LIFETIME = 20


def script():
    net = Network()
    house = net.member("house")
    house.settings = {"segment_lifetime_s": 10}
    net.enrol()
    banks = [net.member(f"bank{i}") for i in range(6)]
    for bank in banks:
        net.link(house, bank)
        bank.pki("trc", "publish", "ISD1-S1.trc")
        bank.pki("keys")
        bank.pki("request", bank.ia, "--out", f"{bank.name}.csr")

    def approve(bank):
        words = [
            f"{bank.name}.csr",
            "--out",
            f"{bank.name}.pem",
            "--lifetime",
            f"{LIFETIME}s",
        ]
        return house.pki("approve", *words, check=False)

    began = time.monotonic()
    with ThreadPoolExecutor(1 if CONTROL else len(banks)) as pool:
        answers = list(pool.map(approve, banks))
    # A command may refuse while another is at work; its operator then runs it again.
    answers = [approve(bank) if it.returncode else it for bank, it in zip(banks, answers)]
    need(all(it.returncode == 0 for it in answers), "an approval failed twice")
    register = json.loads((house.dir / "crypto/ca/register.json").read_text())["members"]
    say(f"six approvals exited 0; the register has {sorted(register)}")
    for bank in banks:
        bank.pki("accept", f"{bank.name}.pem")
    for member in net.members:
        member.describe()
    net.start()
    time.sleep(max(0, began + LIFETIME + 3 - time.monotonic()))
    lapsed = [it.name for it in banks if not it.replicas[0].status()["certificate_trusted"]]
    verdict(
        lapsed
        and f"{lapsed} were reported as enrolled, but never renewed; "
        f"the CA's /health says {house.replicas[0].health()!r}",
        "all six were renewed",
    )


main(script)
