"""After a restore, `pull` saves the revocations of hosts, so that they outlast a change of keys.

Control: the folder is not restored.
"""

import shutil

from harness.commands import tessa
from harness.machines import start_house_and_bank
from harness.setting import CONTROL, WORK
from harness.timing import wait, within
from harness.verdict import Unsure, judge_faults, say


def answer_a_stolen_replica(house, bank):
    """Steps 1 to 3 of docs/operate/runbooks.md."""
    (router,), (replica,) = bank.routers, bank.replicas

    def digests():
        return {it.split()[0] for it in tessa("pki", "digests", "--net", replica.dir).stdout.splitlines()}

    stolen = digests()
    bank.pki("keys", "--replace", "forwarding,internal")
    router.export(), replica.export("--next")
    router.restart(), replica.restart()
    wait("paths", lambda: bank.paths(house))
    for digest in stolen:
        house.pki("revoke", bank.ia, digest)
    wait("the next key", lambda: bank.pki("pull") and replica.export() and not digests() & stolen)
    wait("paths", lambda: bank.paths(house))
    (bank.dir / "keys/master1.key").unlink()
    router.export(), router.reload(), replica.reload()


def test_pull_saves_the_revocations_of_hosts() -> None:
    house, bank = start_house_and_bank()
    payee, good, stolen = house.host(), bank.host(), bank.host()
    stolen.first_payment(payee)
    bank.pki("pull")
    bank.back_up()
    bank.pki("host", "revoke", stolen.key)
    bank.apply()
    wait("the revoked host to be shut out", lambda: not stolen.pays(payee), 10)
    stolen.stop()
    if not CONTROL:
        bank.restore()
    for node in bank.nodes:
        node.stop()
        shutil.rmtree(node.dir)
        node.export()
        node.start()
    wait("paths after the restore", lambda: bank.paths(house))
    wait("the replica to hold the revocation", lambda: bank.replicas[0].status()["revoked_keys"])
    say(bank.pki("pull").stdout)
    granted = stolen.grant(out=WORK / "granted-again", check=False).returncode == 0

    answer_a_stolen_replica(house, bank)
    payee.stop()
    good.first_payment(payee.start())
    try:
        paid = within(15, lambda host=stolen.start(): host.pays(payee))
    except Unsure:
        paid = False
    judge_faults(
        [
            granted and "after restore and `pull`, `host grant` accepts the revoked key",
            paid
            and "after the stolen-replica runbook the revoked host, with its old folder, pays a host that has started since",
        ],
        "the revoked host stayed shut out, and another one paid",
    )
