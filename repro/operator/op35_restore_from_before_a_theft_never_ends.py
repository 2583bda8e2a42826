"""OP-35: the runbook for a restore never ends if the backup is from before a stolen replica was answered.

O9, T1: docs/runbooks.md says that such a backup only brings back the stolen forwarding and internal keys. But `export` reaches
no replica, so it hands out the revoked signing key alone, and `until tessa paths` waits for ever.
Control: the backup is from after the theft was answered.
"""

import shutil

from harness import CONTROL, Network, main, say, tessa, verdict, wait, within


def script():
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.link(house, bank)
    net.enrol().start()
    (router,), (replica,) = bank.routers, bank.replicas
    bank.pki("pull")
    if not CONTROL:
        bank.back_up()

    def keys():
        return tessa("pki", "digests", "--net", replica.dir).stdout

    def has_moved_on():
        bank.pki("pull"), replica.export()
        return stolen not in keys()

    stolen = keys().split()[0]
    bank.pki("keys", "--replace", "forwarding,internal")
    router.export(), replica.export("--next")
    router.restart(), replica.restart()
    wait("paths", lambda: bank.paths(house))
    house.pki("revoke", bank.ia, stolen)
    wait("the next key", has_moved_on)
    replica.reload()
    wait("paths", lambda: bank.paths(house))
    if CONTROL:
        bank.back_up()

    for node in bank.nodes:
        node.stop()
        shutil.rmtree(node.dir)
    bank.restore()
    for node in bank.nodes:
        node.export()
    for node in bank.nodes:
        node.start()
    has_paths = within(35, lambda: bank.paths(house))
    if not has_paths:
        say(f"/health: {replica.health()}")
        replica.export(), replica.reload()
        say(f"paths after a second export: {bool(within(10, lambda: bank.paths(house)))}")
    verdict(not has_paths and "no path 35 s after the restore, so the runbook never gets to `pull`", "paths are back")


main(script)
